package dev.keelson.formats.parquet;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.io.RangeInput;
import dev.keelson.formats.parquet.encoding.PageInput;
import java.io.IOException;
import java.util.function.IntConsumer;
import java.util.zip.CRC32;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** Reads pages from a file, verifies them, and decompresses them into one buffer. */
final class StoredPages implements PageSource {
  private final RangeInput input;
  private final CompressionCodec codec;
  private final IntConsumer pageReserver;
  private byte[] pageBuffer = BufferPool.EMPTY_BUFFER;

  /**
   * Takes ownership of {@code input}. {@code pageReserver} gets the size of each page buffer before
   * its allocation.
   */
  StoredPages(RangeInput input, CompressionCodec codec, IntConsumer pageReserver) {
    this.input = input;
    this.codec = codec;
    this.pageReserver = pageReserver;
  }

  long getRemainingBytes() {
    return input.getRemainingBytes();
  }

  @Override
  public void prefetchBytes() {
    input.prefetchBytes((int) Math.min(1, input.getRemainingBytes()));
  }

  @Override
  public PageHeader readHeader() {
    if (input.getRemainingBytes() == 0) {
      throw PageInput.createFormatError(
          "the column chunk has fewer values than its metadata declares");
    }
    try {
      return Util.readPageHeader(input);
    } catch (KeelsonException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw PageInput.createFormatError("a page header is invalid: " + e.getMessage());
    }
  }

  @Override
  public PageBody readBody(PageHeader header) {
    PageInput body = readVerifiedBytes(header);
    int length = header.getUncompressed_page_size();
    if (header.isSetDictionary_page_header() || header.isSetData_page_header()) {
      PageBody page = new PageBody(body.consumeSection(0), decompress(body, length));
      if (!page.content().equals(body) && input.getRemainingBytes() == 0) {
        // Lets the next column use the buffer, when each chunk is one large page.
        input.close();
      }
      return page;
    }
    if (!header.isSetData_page_header_v2()) {
      return new PageBody(body.consumeSection(0), body.consumeSection(0));
    }
    DataPageHeaderV2 page = requireNonNull(header.getData_page_header_v2());
    PageInput levels =
        body.consumeSection(
            page.getRepetition_levels_byte_length() + page.getDefinition_levels_byte_length());
    return new PageBody(
        levels,
        page.isIs_compressed() ? decompress(body, length - levels.getRemainingBytes()) : body);
  }

  @Override
  public void skipBody(PageHeader header) {
    input.consumeBytes(header.getCompressed_page_size());
  }

  @Override
  public void releaseBody() {
    BufferPool.releaseBuffer(pageBuffer);
    pageBuffer = BufferPool.EMPTY_BUFFER;
  }

  @Override
  public long getRetainedBytes() {
    return (long) pageBuffer.length + input.getRetainedBytes();
  }

  @Override
  public void close() {
    input.close();
    releaseBody();
  }

  private PageInput readVerifiedBytes(PageHeader header) {
    int size = header.getCompressed_page_size();
    int offset = input.consumeBytes(size);
    if (header.isSetCrc()) {
      CRC32 checksum = new CRC32();
      checksum.update(input.getBuffer(), offset, size);
      if ((int) checksum.getValue() != header.getCrc()) {
        throw PageInput.createFormatError("a page does not match its checksum");
      }
    }
    return new PageInput(input.getBuffer(), offset, size);
  }

  private PageInput decompress(PageInput body, int length) {
    if (codec == CompressionCodec.UNCOMPRESSED || length == 0) {
      return body;
    }
    if (length < 0 || length > pageBuffer.length) {
      releaseBody();
      pageReserver.accept(length);
    }
    pageBuffer = BufferPool.ensureCapacity(pageBuffer, PageCodecs.getOutputCapacity(codec, length));
    PageCodecs.decompressPage(codec, body, pageBuffer, length);
    return new PageInput(pageBuffer, 0, length);
  }
}
