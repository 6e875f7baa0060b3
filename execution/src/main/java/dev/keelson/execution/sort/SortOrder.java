package dev.keelson.execution.sort;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.ValueOrder;
import dev.keelson.protocol.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A list of sort keys, resolved against the types of the rows. Immutable. */
public final class SortOrder {
  /** One key. {@code flipMask} is that of {@link ValueOrder}. */
  record Key(int columnIndex, boolean isDescending, boolean nullsFirst, long flipMask) {
    /** Returns a long that never decreases in the order of this 64-bit key. */
    long normalizeValue(LongColumn column, int row) {
      if (column.isNull(row)) {
        return nullsFirst ? Long.MIN_VALUE : Long.MAX_VALUE;
      }
      return ValueOrder.toOrderedLong(column.getLong(row), flipMask) ^ (isDescending ? -1 : 0);
    }
  }

  private final Key[] keys;

  public SortOrder(List<SortKey> sortKeys, List<DataType> types) {
    keys = new Key[sortKeys.size()];
    for (int index = 0; index < keys.length; index++) {
      SortKey key = sortKeys.get(index);
      long flipMask = ValueOrder.getFlipMask(types.get(key.getColumnIndex()));
      keys[index] =
          new Key(key.getColumnIndex(), key.getIsDescending(), key.getNullsFirst(), flipMask);
    }
  }

  private SortOrder(Key[] keys) {
    this.keys = keys;
  }

  /** Returns this order with the integer column {@code columnIndex} for its first keys. */
  SortOrder replaceLeadingKeys(int keyCount, int columnIndex) {
    Key[] result = new Key[keys.length - keyCount + 1];
    result[0] = new Key(columnIndex, false, false, 0);
    System.arraycopy(keys, keyCount, result, 1, result.length - 1);
    return new SortOrder(result);
  }

  /** Returns the order that makes partitions adjacent and sorts the rows of each. */
  public static SortOrder forPartitions(
      List<Integer> partitionColumns,
      List<SortKey> order,
      List<SortKey> tieBreakers,
      List<DataType> types) {
    List<SortKey> sortKeys = new ArrayList<>();
    for (int columnIndex : partitionColumns) {
      sortKeys.add(SortKey.newBuilder().setColumnIndex(columnIndex).build());
    }
    sortKeys.addAll(order);
    sortKeys.addAll(tieBreakers);
    return new SortOrder(sortKeys, types);
  }

  /** Returns the column of each of {@code sortKeys}. */
  public static int[] getColumnIndexes(List<SortKey> sortKeys) {
    int[] columnIndexes = new int[sortKeys.size()];
    for (int index = 0; index < columnIndexes.length; index++) {
      columnIndexes[index] = sortKeys.get(index).getColumnIndex();
    }
    return columnIndexes;
  }

  int getKeyCount() {
    return keys.length;
  }

  Key getKey(int keyIndex) {
    return keys[keyIndex];
  }

  public int compareRows(RowBatch left, int leftRow, RowBatch right, int rightRow) {
    return compareRows(left, leftRow, right, rightRow, 0);
  }

  /** Compares rows whose keys before {@code firstKeyIndex} are equal. */
  int compareRows(RowBatch left, int leftRow, RowBatch right, int rightRow, int firstKeyIndex) {
    for (int index = firstKeyIndex; index < keys.length; index++) {
      Key key = keys[index];
      Column leftColumn = left.getColumn(key.columnIndex());
      Column rightColumn = right.getColumn(key.columnIndex());
      boolean isLeftNull = leftColumn.isNull(leftRow);
      if (isLeftNull != rightColumn.isNull(rightRow)) {
        return isLeftNull == key.nullsFirst() ? -1 : 1;
      }
      int order =
          ValueOrder.compareValues(leftColumn, leftRow, rightColumn, rightRow, key.flipMask());
      if (order != 0) {
        return key.isDescending() ? -order : order;
      }
    }
    return 0;
  }

  /**
   * Writes the indexes of the rows that may precede row 0 of {@code bound}, and returns their
   * count. It excludes only what a quick test of the first key can.
   */
  int selectByFirstKey(Column column, @Nullable RowBatch bound, int[] rowIndexes) {
    long[] boundKeys = bound == null ? null : findFirstKeys(bound);
    int count = 0;
    for (int row = 0; row < column.getRowCount(); row++) {
      if (boundKeys == null || keys[0].normalizeValue((LongColumn) column, row) <= boundKeys[0]) {
        rowIndexes[count++] = row;
      }
    }
    return count;
  }

  /**
   * Returns for each row of {@code bounds} the number of rows of {@code sorted} that do not follow
   * it.
   */
  long[] findUpperBounds(RowBatch sorted, RowBatch bounds) {
    long[] results = new long[bounds.getRowCount()];
    long[] sortedKeys = findFirstKeys(sorted);
    long[] boundKeys = findFirstKeys(bounds);
    for (int row = 0; row < results.length; row++) {
      if (sortedKeys == null || boundKeys == null) {
        results[row] = findUpperBound(sorted, 0, bounds, row);
      } else {
        int start = countSmallerKeys(sortedKeys, boundKeys[row]);
        boolean isTied = start < sortedKeys.length && sortedKeys[start] == boundKeys[row];
        results[row] = isTied ? findUpperBound(sorted, start, bounds, row) : start;
      }
    }
    return results;
  }

  /** Returns for each row a long that never decreases in this order. */
  public long[] computePrefixes(RowBatch batch) {
    long[] prefixes = findFirstKeys(batch);
    return prefixes == null ? new long[batch.getRowCount()] : prefixes;
  }

  /**
   * Returns longs that never decrease in the order of a 64-bit first key, or null for another key.
   */
  private long @Nullable [] findFirstKeys(RowBatch batch) {
    if (keys.length == 0
        || !(batch.getColumn(keys[0].columnIndex()) instanceof LongColumn column)) {
      return null;
    }
    Key key = keys[0];
    long[] result = new long[batch.getRowCount()];
    for (int row = 0; row < result.length; row++) {
      result[row] = key.normalizeValue(column, row);
    }
    return result;
  }

  /** A binary search without an unpredictable branch. */
  private static int countSmallerKeys(long[] sortedKeys, long key) {
    int base = 0;
    for (int length = sortedKeys.length; length > 1; length -= length >>> 1) {
      int middle = base + (length >>> 1);
      base = sortedKeys[middle - 1] < key ? middle : base;
    }
    return base < sortedKeys.length && sortedKeys[base] < key ? base + 1 : base;
  }

  /** Returns the index of the first row of {@code sorted}, from {@code start}, after the bound. */
  int findUpperBound(RowBatch sorted, int start, RowBatch bound, int boundRow) {
    return findBound(sorted, start, bound, boundRow, true);
  }

  /** Like {@link #findUpperBound}, but stops at an equal row unless {@code skipsEqualRows}. */
  public int findBound(
      RowBatch sorted, int start, RowBatch bound, int boundRow, boolean skipsEqualRows) {
    int low = start;
    int high = sorted.getRowCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = compareRows(sorted, middle, bound, boundRow);
      if (order < 0 || (order == 0 && skipsEqualRows)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
