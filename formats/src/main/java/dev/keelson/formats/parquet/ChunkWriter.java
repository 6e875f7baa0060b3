package dev.keelson.formats.parquet;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import dev.keelson.formats.parquet.encoding.HybridEncoder;
import dev.keelson.storage.ObjectUpload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;

/** Buffers the compressed pages of a leaf column for one row group at a time. */
final class ChunkWriter {
  /** A multiple of the batch size, so that a reader's batches do not span pages. */
  private static final int PAGE_ENTRY_COUNT = 4 * RowBatch.TARGET_ROW_COUNT;

  private final ColumnShape leaf;
  private final CompressionCodec codec;
  private final int pageBytes;
  private final PageBuffers buffers;
  private final HybridEncoder repetitionLevels = new HybridEncoder();
  private final HybridEncoder definitionLevels = new HybridEncoder();
  private final List<byte[]> pages = new ArrayList<>();
  private final Set<Encoding> encodings = new TreeSet<>(Set.of(Encoding.RLE));
  private final ValueEncoder values;
  private int pageEntryCount;
  private long entryCount;
  private long nullCount;
  private long compressedBytes;
  private long uncompressedBytes;

  /** Scratch space that the columns of a file share. */
  record PageBuffers(ByteWriter plain, ByteWriter compressed) {}

  ChunkWriter(ColumnShape leaf, CompressionCodec codec, int pageBytes, PageBuffers buffers) {
    this.leaf = leaf;
    this.codec = codec;
    this.pageBytes = pageBytes;
    this.buffers = buffers;
    this.values =
        ValueEncoder.createEncoder(leaf.type(), leaf.node().getPhysicalType(), pageBytes / 2);
  }

  long getBufferedBytes() {
    return compressedBytes + values.getPageBytes();
  }

  /** Adds rows of a top-level column. */
  void addRows(Column column) {
    boolean[] nulls = column.getNulls();
    if (nulls == null) {
      definitionLevels.addRun(1, column.getRowCount());
    } else {
      for (int index = 0; index < column.getRowCount(); index++) {
        definitionLevels.addValue(nulls[index] ? 0 : 1);
        nullCount += nulls[index] ? 1 : 0;
      }
    }
    addEntries(column);
  }

  /** Adds the levels of an entry of a nested column, whose value {@link #addEntries} adds later. */
  void addLevels(int repetitionLevel, int definitionLevel) {
    if (leaf.node().repetitionLevel() > 0) {
      repetitionLevels.addValue(repetitionLevel);
    }
    definitionLevels.addValue(definitionLevel);
    nullCount += definitionLevel < leaf.node().definitionLevel() ? 1 : 0;
  }

  /** Adds one value or NULL for each entry whose levels were added. They end with a whole row. */
  void addEntries(Column entries) {
    values.addValues(entries);
    pageEntryCount += entries.getRowCount();
    if (pageEntryCount >= PAGE_ENTRY_COUNT || values.getPageBytes() >= pageBytes) {
      flushPage();
    }
  }

  /** Writes the chunk, which starts at {@code filePosition}. This writer cannot be used again. */
  ColumnMetaData writeChunk(ObjectUpload output, long filePosition) {
    flushPage();
    long dataBytes = compressedBytes;
    int dictionaryEntryCount = values.writeDictionary(buffers.plain());
    if (dictionaryEntryCount > 0) {
      PageHeader header = new PageHeader().setType(PageType.DICTIONARY_PAGE);
      header.setDictionary_page_header(
          new DictionaryPageHeader(dictionaryEntryCount, Encoding.PLAIN));
      encodings.add(Encoding.PLAIN);
      pages.addFirst(sealPage(header));
    }
    pages.forEach(page -> output.write(page, 0, page.length));
    Statistics statistics = new Statistics().setNull_count(nullCount);
    values.setBounds(statistics);
    ColumnMetaData metadata =
        new ColumnMetaData()
            .setType(leaf.node().getPhysicalType())
            .setEncodings(List.copyOf(encodings))
            .setPath_in_schema(leaf.node().path())
            .setCodec(codec)
            .setNum_values(entryCount)
            .setTotal_uncompressed_size(uncompressedBytes)
            .setTotal_compressed_size(compressedBytes)
            .setData_page_offset(filePosition + compressedBytes - dataBytes)
            .setStatistics(statistics);
    if (dictionaryEntryCount > 0) {
      metadata.setDictionary_page_offset(filePosition);
    }
    return metadata;
  }

  private void flushPage() {
    if (pageEntryCount == 0) {
      return;
    }
    if (leaf.node().repetitionLevel() > 0) {
      repetitionLevels.flushLevels(leaf.node().repetitionLevel(), buffers.plain());
    }
    definitionLevels.flushLevels(leaf.node().definitionLevel(), buffers.plain());
    Encoding encoding = values.flushPage(buffers.plain());
    encodings.add(encoding);
    PageHeader header = new PageHeader().setType(PageType.DATA_PAGE);
    header.setData_page_header(
        new DataPageHeader(pageEntryCount, encoding, Encoding.RLE, Encoding.RLE));
    pages.add(sealPage(header));
    entryCount += pageEntryCount;
    pageEntryCount = 0;
  }

  /** Returns {@code header} and the compressed content of the plain buffer, which it empties. */
  private byte[] sealPage(PageHeader header) {
    ByteWriter body = buffers.compressed();
    body.setSize(0);
    PageCodecs.compressPage(codec, buffers.plain(), body);
    CRC32 checksum = new CRC32();
    checksum.update(body.getArray(), 0, body.getSize());
    header
        .setUncompressed_page_size(buffers.plain().getSize())
        .setCompressed_page_size(body.getSize())
        .setCrc((int) checksum.getValue());
    ByteArrayOutputStream headerBytes = new ByteArrayOutputStream();
    try {
      Util.writePageHeader(header, headerBytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] page = Arrays.copyOf(headerBytes.toByteArray(), headerBytes.size() + body.getSize());
    System.arraycopy(body.getArray(), 0, page, headerBytes.size(), body.getSize());
    compressedBytes += page.length;
    uncompressedBytes += headerBytes.size() + buffers.plain().getSize();
    buffers.plain().setSize(0);
    return page;
  }
}
