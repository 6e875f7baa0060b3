package dev.keelson.formats.parquet;

import static java.util.Objects.requireNonNull;

import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.parquet.PageSource.PageBody;
import dev.keelson.formats.parquet.encoding.PageInput;
import org.apache.parquet.format.PageHeader;

/** An immutable decompressed page, which readers decode in place. */
final class CachedPage {
  /** The objects of the header, and the padding. */
  static final int OVERHEAD_BYTES = 256;

  private final PageHeader header;
  private final byte[] bytes;
  private final int levelLength;
  private final long endPosition;

  /** Copies {@code body}. The page ends at {@code endPosition} of its file. */
  CachedPage(PageHeader header, PageBody body, long endPosition) {
    if (header.isSetData_page_header()) {
      requireNonNull(header.getData_page_header()).unsetStatistics();
    }
    if (header.isSetData_page_header_v2()) {
      requireNonNull(header.getData_page_header_v2()).unsetStatistics();
    }
    this.header = header;
    this.endPosition = endPosition;
    levelLength = body.levels().getRemainingBytes();
    bytes = new byte[levelLength + body.content().getRemainingBytes() + BufferPool.PADDING_BYTES];
    copySection(body.levels(), 0);
    copySection(body.content(), levelLength);
  }

  PageHeader getHeader() {
    return header;
  }

  PageBody openBody() {
    PageInput input = new PageInput(bytes, 0, bytes.length - BufferPool.PADDING_BYTES);
    return new PageBody(input.consumeSection(levelLength), input);
  }

  long getEndPosition() {
    return endPosition;
  }

  long getRetainedBytes() {
    return (long) bytes.length - BufferPool.PADDING_BYTES + OVERHEAD_BYTES;
  }

  private void copySection(PageInput section, int offset) {
    int length = section.getRemainingBytes();
    System.arraycopy(section.getArray(), section.consumeBytes(length), bytes, offset, length);
  }
}
