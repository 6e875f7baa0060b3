package dev.keelson.execution.hash;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import java.util.Arrays;
import java.util.List;

/**
 * The row count and value ranges of a set of rows, from which a {@link GroupTable} or {@link
 * PackedRows} for them is sized once.
 */
public final class RowBounds {
  /** Up to this row count, repacking is cheap enough to discover the count of distinct strings. */
  private static final int MAX_REPACKED_ROW_COUNT = 1 << 14;

  private final List<DataType> types;
  private final KeySchema schema;
  private final long[] minimums;
  private final long[] maximums;
  private final long[] entryCounts;
  private int rowCount;

  public RowBounds(List<DataType> types) {
    this.types = types;
    this.schema = new KeySchema(types);
    this.minimums = new long[schema.getComponentCount()];
    this.maximums = new long[minimums.length];
    this.entryCounts = new long[types.size()];
    Arrays.fill(minimums, Long.MAX_VALUE);
    Arrays.fill(maximums, Long.MIN_VALUE);
    for (int column = 0; column < types.size(); column++) {
      addRange(schema.getFlagIndex(column), 0, 0);
    }
  }

  public void addBatch(RowBatch batch) {
    rowCount = Math.addExact(rowCount, batch.getRowCount());
    for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
      Column column = batch.getColumn(columnIndex);
      int index = schema.getFlagIndex(columnIndex);
      addRange(index, 0, hasNull(column) ? 1 : 0);
      switch (column) {
        case LongColumn longs -> addValues(index + 1, longs.getValues(), column);
        case Int128Column decimals -> {
          addValues(index + 1, decimals.getHighWords(), column);
          addValues(index + 2, decimals.getLowWords(), column);
        }
        case BytesColumn bytes -> {
          entryCounts[columnIndex] += Math.min(bytes.getEntryCount(), bytes.getRowCount());
          if (rowCount > MAX_REPACKED_ROW_COUNT) {
            addRange(index + 1, 0, entryCounts[columnIndex]);
          }
        }
      }
    }
  }

  private static boolean hasNull(Column column) {
    boolean[] nulls = column.getNulls();
    boolean hasNull = false;
    for (int row = 0; nulls != null && row < column.getRowCount() && !hasNull; row++) {
      hasNull = nulls[row];
    }
    return hasNull;
  }

  private void addValues(int componentIndex, long[] values, Column column) {
    KeyComponent.Bounds bounds =
        new KeyComponent(values, column.getNulls()).computeBounds(column.getRowCount());
    addRange(componentIndex, bounds.min(), bounds.max());
  }

  private void addRange(int componentIndex, long min, long max) {
    minimums[componentIndex] = Math.min(minimums[componentIndex], min);
    maximums[componentIndex] = Math.max(maximums[componentIndex], max);
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the size of the rows once they are packed, without their byte strings. */
  public long computePackedBytes() {
    return types.isEmpty() ? 0 : (long) Long.BYTES * createLayout().getWordCount() * rowCount;
  }

  /** Returns the size of a {@link GroupTable} of these keys, without their dictionaries. */
  public long computeGroupTableBytes() {
    return computePackedBytes() + GroupTable.computeIndexBytes(createLayout(), rowCount);
  }

  boolean hasByteStrings() {
    return schema.hasDictionary();
  }

  List<DataType> getTypes() {
    return types;
  }

  KeyLayout createLayout() {
    ValueRange[] ranges = new ValueRange[minimums.length];
    for (int index = 0; index < ranges.length; index++) {
      ranges[index] = ValueRange.UNSET.widenRange(minimums[index], maximums[index]);
    }
    return new KeyLayout(ranges);
  }
}
