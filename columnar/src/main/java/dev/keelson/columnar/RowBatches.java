package dev.keelson.columnar;

import java.util.List;

/** Operations on whole batches and columns. */
public final class RowBatches {
  private RowBatches() {}

  /** Returns the rows of {@code batches}, in order. The list must not be empty. */
  public static RowBatch concatenate(List<RowBatch> batches) {
    if (batches.size() == 1) {
      return batches.getFirst();
    }
    int rowCount = batches.stream().map(RowBatch::getRowCount).reduce(0, Math::addExact);
    RowBatchBuilder builder = RowBatchBuilder.forBatch(batches.getFirst(), rowCount);
    batches.forEach(builder::appendBatch);
    return builder.build();
  }

  /** Returns a copy of {@code batch} that keeps no unreferenced bytes reachable. */
  public static RowBatch compact(RowBatch batch) {
    RowBatchBuilder builder = RowBatchBuilder.forBatch(batch, batch.getRowCount());
    builder.appendBatch(batch);
    return builder.build();
  }

  public static RowBatch appendColumns(RowBatch batch, Column... columns) {
    int columnCount = batch.getColumnCount();
    Column[] result = batch.getColumns().toArray(new Column[columnCount + columns.length]);
    System.arraycopy(columns, 0, result, columnCount, columns.length);
    return new RowBatch(batch.getRowCount(), result);
  }

  public static RowBatch createEmpty(List<DataType> types) {
    return RowBatchBuilder.forTypes(types, 0).build();
  }

  public static Column createNullColumn(ColumnLayout layout, int rowCount) {
    ColumnBuilder builder = ColumnBuilder.create(layout, 1);
    builder.appendNull();
    return repeatRow(builder.build(), 0, rowCount);
  }

  /** Returns a column of {@code count} copies of row {@code rowIndex}. */
  public static Column repeatRow(Column column, int rowIndex, int count) {
    return column.slice(rowIndex, 1).gather(new int[count], 0, count);
  }

  /** Returns an upper bound on the total length of the byte strings in one row. */
  public static long computeMaxRowBytes(RowBatch batch) {
    PackedView view = batch.findPackedView();
    if (view != null) {
      return view.getRows().computeMaxRowBytes();
    }
    long byteCount = 0;
    for (int index = 0; index < batch.getColumnCount(); index++) {
      byteCount += batch.getColumn(index) instanceof BytesColumn column ? column.getMaxLength() : 0;
    }
    return byteCount;
  }

  /**
   * Returns how many of the rows {@code [offset, offset + maxCount)} have at most {@link
   * RowBatch#TARGET_BYTE_COUNT} bytes of strings once they are copied, but at least 1.
   */
  public static int countRowsWithinTargetBytes(RowBatch batch, int offset, int maxCount) {
    if (computeMaxRowBytes(batch) * maxCount <= RowBatch.TARGET_BYTE_COUNT) {
      return maxCount;
    }
    long byteCount = 0;
    for (int count = 0; count < maxCount; count++) {
      for (int index = 0; index < batch.getColumnCount(); index++) {
        byteCount +=
            batch.getColumn(index) instanceof BytesColumn column
                ? column.getLength(offset + count)
                : 0;
      }
      if (byteCount > RowBatch.TARGET_BYTE_COUNT) {
        return Math.max(1, count);
      }
    }
    return maxCount;
  }

  /** Passes {@code batch} to {@code consumer} in pieces of at most the target row count. */
  public static void emitInPieces(RowBatch batch, BatchConsumer consumer) {
    for (int offset = 0; offset < batch.getRowCount(); offset += RowBatch.TARGET_ROW_COUNT) {
      int count = Math.min(RowBatch.TARGET_ROW_COUNT, batch.getRowCount() - offset);
      consumer.addBatch(batch.slice(offset, count));
    }
  }
}
