package dev.keelson.columnar;

import java.util.Arrays;

/** Builds a {@link LongColumn}. */
public final class LongColumnBuilder extends ColumnBuilder {
  private static final long[] NO_VALUES = {};

  long[] values = NO_VALUES;

  public LongColumnBuilder(int expectedRowCount) {
    super(expectedRowCount);
  }

  public void appendLong(long value) {
    reserveRows(1);
    values[rowCount++] = value;
  }

  public void appendDouble(double value) {
    appendLong(LongColumn.encodeDouble(value));
  }

  @Override
  public ColumnLayout getLayout() {
    return ColumnLayout.LONG;
  }

  @Override
  public void appendNull() {
    appendLong(0);
    getWritableNulls()[rowCount - 1] = true;
  }

  @Override
  public void appendRow(Column source, int rowIndex) {
    if (source.isNull(rowIndex)) {
      appendNull();
    } else {
      appendLong(((LongColumn) source).getLong(rowIndex));
    }
  }

  @Override
  public void appendRange(Column source, int offset, int count) {
    reserveRows(count);
    System.arraycopy(((LongColumn) source).getValues(), offset, values, rowCount, count);
    copyNulls(source, offset, count);
    rowCount += count;
  }

  @Override
  public void appendRows(Column source, int[] rowIndexes, int offset, int count) {
    reserveRows(count);
    long[] sourceValues = ((LongColumn) source).getValues();
    for (int index = 0; index < count; index++) {
      values[rowCount + index] = sourceValues[rowIndexes[offset + index]];
    }
    gatherNulls(source, rowIndexes, offset, count);
    rowCount += count;
  }

  @Override
  public LongColumn build() {
    LongColumn column = new LongColumn(rowCount, values, finishRows());
    values = NO_VALUES;
    return column;
  }

  @Override
  public long getRetainedBytes() {
    return (long) Long.BYTES * values.length + getNullBytes();
  }

  @Override
  void resizeArrays(int newCapacity) {
    if (values.length < newCapacity) {
      values = Arrays.copyOf(values, newCapacity);
    }
  }

  @Override
  void reserveCapacity(int totalRowCount, ArrayArena arena) {
    if (values.length == 0) {
      values = arena.allocateLongs(totalRowCount);
    }
    reserveCapacity(totalRowCount);
  }

  @Override
  void appendEmptyValues(int count) {
    Arrays.fill(values, rowCount, rowCount + count, 0);
    rowCount += count;
  }
}
