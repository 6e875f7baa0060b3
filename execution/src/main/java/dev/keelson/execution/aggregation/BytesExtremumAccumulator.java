package dev.keelson.execution.aggregation;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.ValueOrder;
import dev.keelson.execution.hash.ArrayGrowth;

/**
 * The minimum or maximum of byte strings, in unsigned order. All values are in one array, from
 * which replaced values are removed when it is full.
 */
final class BytesExtremumAccumulator implements SingleValueAccumulator {
  private static final int CACHED_DATA_BYTES = 1 << 19;

  private final int direction;

  /** Each group's start in the high half and its length in the low half, or 0 for no value. */
  private long[] locations = new long[0];

  /** Byte 0 is unused, so that no value has location 0. */
  private byte[] data = new byte[64];

  private int dataLength = 1;
  private int unusedByteCount;
  private long[] loadedWords = new long[0];

  BytesExtremumAccumulator(boolean isMaximum) {
    this.direction = isMaximum ? 1 : -1;
  }

  private static int getStart(long location) {
    return (int) (location >>> Integer.SIZE);
  }

  private static int getLength(long location) {
    return (int) location;
  }

  private static long createLocation(int start, int length) {
    return (long) start << Integer.SIZE | length;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    locations = ArrayGrowth.ensureLength(locations, groupCount);
  }

  @Override
  public void addRows(int[] groupIndexes, RowBatch arguments) {
    BytesColumn column = arguments.getBytesColumn(0);
    column.prefetchValues();
    if (data.length > CACHED_DATA_BYTES) {
      prefetchValues(groupIndexes, column.getRowCount());
    }
    for (int row = 0; row < column.getRowCount(); row++) {
      addValue(groupIndexes[row], column, row);
    }
  }

  /** With a small dictionary, compares each entry only once per group. */
  @Override
  public void addRowsOfFewGroups(GroupTotals totals, RowBatch arguments) {
    int[] groupIndexes = totals.getGroupIndexes();
    BytesColumn column = arguments.getBytesColumn(0);
    int[] entryIndexes = column.getEntryIndexes();
    if (entryIndexes == null || column.getEntryCount() > Long.SIZE) {
      addRows(groupIndexes, arguments);
      return;
    }
    long[] seenEntries = new long[totals.getGroupCount()];
    for (int row = 0; row < column.getRowCount(); row++) {
      long entryBit = 1L << entryIndexes[row];
      if ((seenEntries[groupIndexes[row]] & entryBit) == 0 && !column.isNull(row)) {
        seenEntries[groupIndexes[row]] |= entryBit;
        addValue(groupIndexes[row], column, row);
      }
    }
  }

  private void addValue(int groupIndex, BytesColumn column, int row) {
    long location = locations[groupIndex];
    int start = column.getStart(row);
    int end = column.getEnd(row);
    if (!column.isNull(row)
        && (location == 0 || isBetter(column.getData(), start, end, location))) {
      storeValue(groupIndex, column.getData(), start, end - start);
    }
  }

  private void prefetchValues(int[] groupIndexes, int rowCount) {
    loadedWords = ArrayGrowth.ensureLength(loadedWords, rowCount);
    for (int row = 0; row < rowCount; row++) {
      loadedWords[row] = locations[groupIndexes[row]];
    }
    for (int row = 0; row < rowCount; row++) {
      loadedWords[row] = data[getStart(loadedWords[row])];
    }
  }

  private boolean isBetter(byte[] source, int start, int end, long location) {
    int currentStart = getStart(location);
    int currentEnd = currentStart + getLength(location);
    return direction * ValueOrder.compareBytes(source, start, end, data, currentStart, currentEnd)
        > 0;
  }

  private void storeValue(int groupIndex, byte[] source, int sourceStart, int length) {
    long location = locations[groupIndex];
    int start = getStart(location);
    if (location == 0 || length > getLength(location)) {
      locations[groupIndex] = 0;
      unusedByteCount += getLength(location);
      start = allocateBytes(length);
    } else {
      unusedByteCount += getLength(location) - length;
    }
    System.arraycopy(source, sourceStart, data, start, length);
    locations[groupIndex] = createLocation(start, length);
  }

  private int allocateBytes(int length) {
    // One byte stays free, so that the start of an empty value is a valid index.
    if (length >= data.length - dataLength) {
      if (unusedByteCount > dataLength / 2 && unusedByteCount > locations.length) {
        removeUnusedBytes();
      }
      data = ArrayGrowth.ensureLength(data, dataLength + length + 1L);
    }
    dataLength += length;
    return dataLength - length;
  }

  private void removeUnusedBytes() {
    byte[] source = data;
    data = new byte[source.length];
    dataLength = 1;
    unusedByteCount = 0;
    for (int groupIndex = 0; groupIndex < locations.length; groupIndex++) {
      long location = locations[groupIndex];
      if (location != 0) {
        System.arraycopy(source, getStart(location), data, dataLength, getLength(location));
        locations[groupIndex] = createLocation(dataLength, getLength(location));
        dataLength += getLength(location);
      }
    }
  }

  @Override
  public Column gatherResults(int[] groupIndexes, int count) {
    int[] offsets = new int[count + 1];
    boolean[] nulls = new boolean[count];
    boolean hasNull = false;
    for (int index = 0; index < count; index++) {
      long location = locations[groupIndexes[index]];
      offsets[index + 1] = Math.addExact(offsets[index], getLength(location));
      nulls[index] = location == 0;
      hasNull |= nulls[index];
    }
    byte[] values = new byte[offsets[count]];
    for (int index = 0; index < count; index++) {
      long location = locations[groupIndexes[index]];
      System.arraycopy(data, getStart(location), values, offsets[index], getLength(location));
    }
    return new BytesColumn(count, values, offsets, hasNull ? nulls : null);
  }

  @Override
  public long getRetainedBytes() {
    return (long) Long.BYTES * locations.length + data.length;
  }
}
