package dev.keelson.formats.parquet;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.MemoryBudget;
import dev.keelson.columnar.RowBatch;
import dev.keelson.formats.FormatWriter;
import dev.keelson.protocol.connector.ColumnStatistics;
import dev.keelson.storage.ObjectUpload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/** Writes one Parquet file, buffering one compressed row group. */
final class ParquetWriter implements FormatWriter {
  static final String WRITER_NAME = "keelson version 1";

  private static final long MAX_BUFFER_BYTES =
      MemoryBudget.getProcessBudget().getMaxFileBufferBytes();
  private static final long ROW_GROUP_BYTES = Math.min(8 << 20, MAX_BUFFER_BYTES);
  private static final int MIN_PAGE_BYTES = 16 << 10;
  private static final int MAX_PAGE_BYTES = 512 << 10;
  private static final long ROW_GROUP_ROW_COUNT = 1 << 19;

  private final List<Field> tableColumns;
  private final ParquetWriteOptions options;
  private final List<Field> columns;
  private final List<SchemaElement> schema;
  private final SchemaNode root;
  private final int leafCount;
  private final CompressionCodec codec;
  private final ObjectUpload output;
  private final ChunkWriter.PageBuffers buffers =
      new ChunkWriter.PageBuffers(new ByteWriter(0), new ByteWriter(0));
  private final List<RowGroup> rowGroups = new ArrayList<>();
  private final List<Consumer<Column>> columnWriters = new ArrayList<>();
  private final List<ChunkWriter> chunks = new ArrayList<>();
  private long bufferedRowCount;
  private long filePosition;

  ParquetWriter(
      List<Field> tableColumns,
      CompressionCodec codec,
      ParquetWriteOptions options,
      ObjectUpload output) {
    this.tableColumns = tableColumns;
    this.options = options;
    this.columns = tableColumns.stream().map(options.columnRenamer()).toList();
    this.schema = LogicalTypes.createSchema(columns);
    this.root = SchemaNode.parseSchema(schema);
    options.assignFieldIds(root, "");
    this.leafCount = root.getLeaves().size();
    this.codec = codec;
    this.output = output;
    writeInt(ParquetFooter.MAGIC);
  }

  @Override
  public void addBatch(RowBatch batch) {
    for (int offset = 0; offset < batch.getRowCount(); ) {
      // Slices end at multiples of the batch size, where pages end too.
      int capacity =
          RowBatch.TARGET_ROW_COUNT - (int) (bufferedRowCount % RowBatch.TARGET_ROW_COUNT);
      int count = Math.min(capacity, batch.getRowCount() - offset);
      addRows(batch.slice(offset, count));
      offset += count;
    }
  }

  @Override
  public long getWrittenBytes() {
    return filePosition + getBufferedBytes();
  }

  @Override
  public void finishFile() {
    flushRowGroup();
    long rowCount = rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum();
    FileMetaData metadata =
        new FileMetaData(1, schema, rowCount, rowGroups)
            .setCreated_by(WRITER_NAME)
            .setColumn_orders(
                Collections.nCopies(leafCount, ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
    SparkIntervals.recordLeaves(columns, metadata);
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    try {
      Util.writeFileMetaData(metadata, footer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteWriter tail = new ByteWriter(footer.size() + Long.BYTES);
    tail.writeBytes(footer.toByteArray(), 0, footer.size());
    tail.writeInt(footer.size());
    tail.writeInt(ParquetFooter.MAGIC);
    output.write(tail.getArray(), 0, tail.getSize());
  }

  @Override
  public List<ColumnStatistics> listStatistics() {
    List<ColumnStatistics> statistics = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      SchemaNode node = root.children().get(index);
      Field column = tableColumns.get(index);
      if (node.isFlat() && options.isIndexedColumn().test(column.name())) {
        statistics.add(
            StatisticsBounds.mergeChunks(
                column,
                rowGroups.stream()
                    .map(
                        group ->
                            requireNonNull(group.getColumns()).get(node.leafIndex()).getMeta_data())
                    .toList()));
      }
    }
    return statistics;
  }

  private void addRows(RowBatch rows) {
    if (columnWriters.isEmpty()) {
      startRowGroup();
    }
    for (int index = 0; index < columns.size(); index++) {
      columnWriters.get(index).accept(rows.getColumn(index));
    }
    bufferedRowCount += rows.getRowCount();
    if (bufferedRowCount >= ROW_GROUP_ROW_COUNT || getBufferedBytes() >= ROW_GROUP_BYTES) {
      flushRowGroup();
    }
  }

  private long getBufferedBytes() {
    long byteCount = 0;
    for (ChunkWriter chunk : chunks) {
      byteCount += chunk.getBufferedBytes();
    }
    return byteCount;
  }

  private void startRowGroup() {
    for (int index = 0; index < columns.size(); index++) {
      ColumnShape shape =
          ColumnShape.resolveShape(root.children().get(index), columns.get(index).type());
      columnWriters.add(
          shape.isLeaf()
              ? createChunk(shape)::addRows
              : new NestedColumnWriter(shape, this::createChunk)::addRows);
    }
  }

  private ChunkWriter createChunk(ColumnShape leaf) {
    // Each column holds a page and a dictionary, in arrays that grow by doubling.
    int pageBytes = Math.clamp(MAX_BUFFER_BYTES / 2 / leafCount, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    chunks.add(new ChunkWriter(leaf, codec, pageBytes, buffers));
    return chunks.getLast();
  }

  private void flushRowGroup() {
    if (bufferedRowCount == 0) {
      return;
    }
    List<ColumnChunk> writtenChunks = new ArrayList<>();
    long uncompressedBytes = 0;
    for (ChunkWriter chunk : chunks) {
      ColumnMetaData written = chunk.writeChunk(output, filePosition);
      writtenChunks.add(new ColumnChunk(0).setMeta_data(written));
      filePosition += written.getTotal_compressed_size();
      uncompressedBytes += written.getTotal_uncompressed_size();
    }
    rowGroups.add(new RowGroup(writtenChunks, uncompressedBytes, bufferedRowCount));
    chunks.clear();
    columnWriters.clear();
    bufferedRowCount = 0;
  }

  private void writeInt(int value) {
    byte[] bytes = new byte[Integer.BYTES];
    LittleEndian.setInt(bytes, 0, value);
    output.write(bytes, 0, bytes.length);
    filePosition += bytes.length;
  }
}
