package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongRanges;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.ArrayGrowth;
import java.util.Arrays;

/**
 * The minimum or maximum of 64-bit values. It maps them to keys of which it keeps the signed
 * maximum, so one loop serves both directions and floating-point values, with NaN as the largest.
 */
final class LongExtremumAccumulator implements SingleValueAccumulator {
  private final long directionMask;
  private final long negativeMask;
  private long[] keys = new long[0];

  /** Decides only for groups whose key is {@code Long.MIN_VALUE}, so most batches do not set it. */
  private final ValueFlags valueFlags = new ValueFlags();

  LongExtremumAccumulator(boolean isMaximum, boolean isFloatingPoint) {
    this.directionMask = isMaximum ? 0 : -1;
    this.negativeMask = isFloatingPoint ? Long.MAX_VALUE : 0;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    reserveCapacity(groupCount);
    valueFlags.ensureCapacity(groupCount);
  }

  @Override
  public void reserveCapacity(int groupCount) {
    int previousLength = keys.length;
    keys = ArrayGrowth.ensureLength(keys, groupCount);
    Arrays.fill(keys, previousLength, keys.length, Long.MIN_VALUE);
  }

  /** Maps floating-point bits to an integer of the same order. It is its own inverse. */
  private long orderBits(long value) {
    return value ^ ((value >> 63) & negativeMask);
  }

  @Override
  public void addRows(int[] groupIndexes, RowBatch arguments) {
    LongColumn column = arguments.getLongColumn(0);
    long[] target = keys;
    long[] values = column.getValues();
    boolean[] nulls = column.getNulls();
    if (nulls == null) {
      for (int row = 0; row < column.getRowCount(); row++) {
        long key = orderBits(values[row]) ^ directionMask;
        target[groupIndexes[row]] = Math.max(target[groupIndexes[row]], key);
      }
    } else {
      // The value of a NULL row is zero, so this mask turns its key into Long.MIN_VALUE.
      long nullMask = directionMask ^ Long.MIN_VALUE;
      for (int row = 0; row < column.getRowCount(); row++) {
        long key = orderBits(values[row]) ^ directionMask ^ (nullMask & -(nulls[row] ? 1L : 0L));
        target[groupIndexes[row]] = Math.max(target[groupIndexes[row]], key);
      }
    }
    if (containsValue(values, column.getRowCount(), orderBits(Long.MIN_VALUE ^ directionMask))) {
      valueFlags.markValues(groupIndexes, column);
    }
  }

  @Override
  public void addRowsOfFewGroups(GroupTotals totals, RowBatch arguments) {
    LongColumn column = arguments.getLongColumn(0);
    if (totals.getGroupCount() > 1 || column.getNulls() != null || negativeMask != 0) {
      addRows(totals.getGroupIndexes(), arguments);
      return;
    }
    long[] range = {Long.MAX_VALUE, Long.MIN_VALUE};
    LongRanges.extendRange(column.getValues(), 0, column.getRowCount(), range);
    addRows(
        totals.getGroupIndexes(),
        new RowBatch(range.length, new LongColumn(range.length, range, null)));
  }

  private static boolean containsValue(long[] values, int count, long value) {
    long signs = 0;
    for (int index = 0; index < count; index++) {
      long difference = values[index] ^ value;
      signs |= (difference - 1) & ~difference;
    }
    return signs < 0;
  }

  @Override
  public Column gatherResults(int[] groupIndexes, int count) {
    return gatherResults(groupIndexes, count, ArrayArena.NO_REUSE);
  }

  @Override
  public Column gatherResults(int[] groupIndexes, int count, ArrayArena arena) {
    long[] values = arena.allocateLongs(count);
    boolean[] nulls = new boolean[count];
    long usedMask = -1;
    for (int index = 0; index < count; index++) {
      long key = keys[groupIndexes[index]];
      long difference = (key ^ Long.MIN_VALUE) | (valueFlags.hasValue(groupIndexes[index]) ? 1 : 0);
      long valueMask = (difference | -difference) >> 63;
      values[index] = orderBits(key ^ directionMask) & valueMask;
      nulls[index] = valueMask == 0;
      usedMask &= valueMask;
    }
    return new LongColumn(count, values, usedMask == 0 ? nulls : null);
  }

  @Override
  public boolean tryClear() {
    Arrays.fill(keys, Long.MIN_VALUE);
    valueFlags.clear();
    return true;
  }

  @Override
  public long getRetainedBytes() {
    return (Long.BYTES + 1L) * keys.length;
  }
}
