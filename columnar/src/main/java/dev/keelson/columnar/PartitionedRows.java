package dev.keelson.columnar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Packed rows of one layout, ordered by partition. A range of them is unpacked, or copied into
 * blocks in the format of {@link BatchCodec}. Not thread-safe.
 */
public final class PartitionedRows implements AutoCloseable {
  /** The padding before the rows that {@link RowWords#loadRows} needs. */
  static final int FIRST_ROW_OFFSET = Long.BYTES;

  private static final byte[] NO_BYTES = {};

  private final int[] startRows;
  private final int rowBytes;
  private final PackedColumn[] columns;
  private final BatchEncoder encoder = new BatchEncoder();

  /** The dense string columns, whose size limits the rows of a block. */
  private final RowBatch strings;

  // The bodies of the inline columns, which all blocks share, and the offset of each column's.
  private final ByteWriter inlineBodies = new ByteWriter(0);
  private final int[] inlineBodyOffsets;
  private byte[] bytes;
  private long[] integers = {};

  PartitionedRows(int[] startRows, byte[] bytes, int rowBytes, PackedColumn[] columns) {
    this.startRows = startRows;
    this.bytes = bytes;
    this.rowBytes = rowBytes;
    this.columns = columns;
    this.inlineBodyOffsets = new int[columns.length + 1];
    List<Column> stringColumns = new ArrayList<>();
    for (int index = 0; index < columns.length; index++) {
      if (columns[index] instanceof PackedColumn.Inline inline) {
        writeInlineBody(inline);
      } else if (columns[index] instanceof PackedColumn.Dense(BytesColumn values)) {
        stringColumns.add(values);
      }
      inlineBodyOffsets[index + 1] = inlineBodies.getSize();
    }
    this.strings = new RowBatch(getRowCount(), stringColumns.toArray(Column[]::new));
  }

  public int getPartitionCount() {
    return startRows.length - 1;
  }

  public int getRowCount() {
    return startRows[startRows.length - 1];
  }

  public int getRowCount(int partition) {
    return startRows[partition + 1] - startRows[partition];
  }

  /** Returns the number of rows before {@code partition}, which may be the partition count. */
  public int getStartRow(int partition) {
    return startRows[partition];
  }

  public long getRetainedBytes() {
    long byteCount = bytes.length + (long) Integer.BYTES * startRows.length;
    for (PackedColumn column : columns) {
      byteCount += column.getRetainedBytes();
    }
    return byteCount;
  }

  /** Returns how many of the rows {@code [start, end)} belong in one batch or block. */
  public int countBatchRows(int start, int end) {
    int count = (end - start) / Math.ceilDiv(end - start, RowBatch.TARGET_ROW_COUNT);
    for (PackedColumn column : columns) {
      if (column instanceof PackedColumn.Sparse sparse
          && sparse.values() instanceof BytesColumn values
          && (long) values.getMaxLength() * count > RowBatch.TARGET_BYTE_COUNT) {
        int endValue =
            sparse.countValuesBefore(start)
                + Math.max(1, RowBatch.TARGET_BYTE_COUNT / values.getMaxLength());
        if (endValue < values.getRowCount()) {
          count = Math.min(count, sparse.rowIndexes()[endValue] - start);
        }
      }
    }
    return RowBatches.countRowsWithinTargetBytes(strings, start, count);
  }

  /** Returns the rows {@code [offset, offset + count)}. */
  public RowBatch unpackRows(int offset, int count, ArrayArena arena) {
    RowWords rows = new RowWords(count);
    rows.loadRows(bytes, FIRST_ROW_OFFSET + offset * rowBytes, rowBytes, 0, count);
    PackedColumn[] slices = new PackedColumn[columns.length];
    Arrays.setAll(slices, index -> columns[index].slice(offset, count));
    RowBatch batch = new PackedBatch(count, rows, slices).unpackRows(arena);
    rows.releaseArrays();
    return batch;
  }

  /**
   * Appends the rows of the partitions {@code [startPartition, endPartition)} as blocks. If those
   * are several partitions, the blocks have a further column with each row's partition.
   */
  public void writeBlocks(int startPartition, int endPartition, ByteWriter output) {
    boolean hasPartitionColumn = endPartition - startPartition > 1;
    for (int row = startRows[startPartition]; row < startRows[endPartition]; ) {
      int count = countBatchRows(row, startRows[endPartition]);
      int blockStart = output.getSize();
      int headersStart =
          BatchEncoder.startBlock(count, columns.length + (hasPartitionColumn ? 1 : 0), output);
      if (inlineBodies.getSize() > 0) {
        output.writeVarint(rowBytes);
        output.writeBytes(bytes, FIRST_ROW_OFFSET + row * rowBytes, count * rowBytes);
      }
      for (int index = 0; index < columns.length; index++) {
        int header = writeColumn(index, row, count, output);
        output.getArray()[headersStart + index] = (byte) header;
      }
      if (hasPartitionColumn) {
        writePartitionColumn(startPartition, endPartition, row, count, output);
        output.getArray()[headersStart + columns.length] = BatchCodec.LONG_ENCODING;
      }
      BatchEncoder.finishBlock(blockStart, output);
      row += count;
    }
  }

  /** Writes the body of a column and returns its header. */
  private int writeColumn(int columnIndex, int offset, int count, ByteWriter output) {
    return switch (columns[columnIndex]) {
      case PackedColumn.Inline inline -> {
        int start = inlineBodyOffsets[columnIndex];
        output.writeBytes(
            inlineBodies.getArray(), start, inlineBodyOffsets[columnIndex + 1] - start);
        yield BatchCodec.IS_INLINE
            | (inline.isNullable() ? BatchCodec.HAS_NULLS : 0)
            | getEncoding(inline.getLayout());
      }
      case PackedColumn.Dense dense -> encoder.writeColumn(dense.values(), offset, count, output);
      case PackedColumn.Sparse sparse ->
          BatchCodec.IS_SPARSE | writeSparseColumn(sparse, offset, count, output);
    };
  }

  private static int getEncoding(ColumnLayout layout) {
    return switch (layout) {
      case LONG -> BatchCodec.LONG_ENCODING;
      case INT128 -> BatchCodec.INT128_ENCODING;
      case BYTES -> BatchCodec.DICTIONARY_ENCODING;
    };
  }

  private void writeInlineBody(PackedColumn.Inline inline) {
    BytesColumn dictionary = inline.dictionary();
    if (dictionary != null) {
      encoder.writeAllEntries(dictionary, inlineBodies);
    }
    for (PackedField field : inline.fields()) {
      field.writeHeader(inlineBodies);
    }
  }

  private int writeSparseColumn(
      PackedColumn.Sparse column, int offset, int count, ByteWriter output) {
    int firstValue = column.countValuesBefore(offset);
    int[] rowIndexes = column.rowIndexes();
    long[] blockRows = reserveIntegers(count);
    int valueCount = 0;
    for (int index = firstValue;
        index < rowIndexes.length && rowIndexes[index] < offset + count;
        index++) {
      blockRows[valueCount++] = (long) rowIndexes[index] - offset;
    }
    output.writeVarint(valueCount);
    if (valueCount == 0) {
      return getEncoding(column.values().getLayout());
    }
    IntegerCodec.writeBounded(blockRows, valueCount, 0, count - 1, output);
    return encoder.writeColumn(column.values(), firstValue, valueCount, output);
  }

  private void writePartitionColumn(
      int startPartition, int endPartition, int offset, int count, ByteWriter output) {
    long[] partitions = reserveIntegers(count);
    int row = 0;
    for (int partition = startPartition; row < count; partition++) {
      for (int end = Math.min(count, startRows[partition + 1] - offset); row < end; row++) {
        partitions[row] = partition;
      }
    }
    IntegerCodec.writeBounded(partitions, count, startPartition, endPartition - 1, output);
  }

  private long[] reserveIntegers(int count) {
    if (integers.length < count) {
      integers = new long[count + count / 4];
    }
    return integers;
  }

  /** Passes the rows' array to {@link ArrayPool}. */
  @Override
  public void close() {
    ArrayPool.BYTES.releaseArray(bytes);
    bytes = NO_BYTES;
  }
}
