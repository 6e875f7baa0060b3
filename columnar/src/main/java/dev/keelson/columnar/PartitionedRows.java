package dev.keelson.columnar;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packed rows of one layout, ordered by partition. A range of them is unpacked, or encoded by
 * {@link PackedBlockEncoder}.
 */
public final class PartitionedRows implements AutoCloseable {
  private final int[] startRows;
  private final PackedBatch rows;
  private final int rowBitCount;

  /** The dense string columns, whose size limits the rows of a block. */
  private final RowBatch strings;

  private final List<PackedColumn.Sparse> sparseStrings = new ArrayList<>();

  private byte @Nullable [] encodedLayout;

  PartitionedRows(int[] startRows, PackedBatch rows) {
    this.startRows = startRows;
    this.rows = rows;
    this.rowBitCount = rows.getRowBitCount();
    List<Column> stringColumns = new ArrayList<>();
    for (int index = 0; index < rows.getColumnCount(); index++) {
      switch (rows.getColumn(index)) {
        case PackedColumn.Dense(BytesColumn values) -> stringColumns.add(values);
        case PackedColumn.Sparse sparse when sparse.values() instanceof BytesColumn ->
            sparseStrings.add(sparse);
        default -> {}
      }
    }
    this.strings = new RowBatch(rows.getRowCount(), stringColumns.toArray(Column[]::new));
  }

  static PartitionedRows createEmpty(int partitionCount) {
    return new PartitionedRows(
        new int[partitionCount + 1], new PackedBatch(0, new RowWords(0), new PackedColumn[0]));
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
    return rows.getRetainedBytes() + (long) Integer.BYTES * startRows.length;
  }

  /** Returns roughly the size of all partitions as blocks. */
  public long estimateEncodedBytes() {
    long separateBytes = rows.getRetainedBytes() - rows.getRows().getRetainedBytes();
    return separateBytes + BitPacking.getPackedBytes(getRowCount(), rowBitCount);
  }

  /** Returns how many of the rows {@code [start, end)} belong in one batch or block. */
  public int countBatchRows(int start, int end) {
    int count = (end - start) / Math.ceilDiv(end - start, RowBatch.TARGET_ROW_COUNT);
    for (PackedColumn.Sparse sparse : sparseStrings) {
      BytesColumn values = (BytesColumn) sparse.values();
      if ((long) values.getMaxLength() * count > RowBatch.TARGET_BYTE_COUNT) {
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
    PackedBatch slice = rows.slice(offset, count, new RowWords(count));
    RowBatch batch = slice.unpackRows(arena);
    slice.releaseArrays();
    return batch;
  }

  /** Like {@link #unpackRows}, but the rows stay packed; see {@link PackedBatch#createView}. */
  public RowBatch copyPackedRows(int offset, int count, ArrayArena arena) {
    return rows.slice(offset, count, new RowWords(count, arena)).createView(arena);
  }

  /** Returns the {@link RowLayout} as all blocks of these rows store it. */
  byte[] getEncodedLayout(BatchEncoder encoder) {
    if (encodedLayout == null) {
      encodedLayout = RowLayout.encodeLayout(rows, encoder);
    }
    return encodedLayout;
  }

  PackedBatch getRows() {
    return rows;
  }

  int getRowBitCount() {
    return rowBitCount;
  }

  /** Passes the rows' arrays to {@link ArrayPool}. */
  @Override
  public void close() {
    rows.releaseArrays();
  }
}
