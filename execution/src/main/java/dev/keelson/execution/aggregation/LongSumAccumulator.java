package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongRanges;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.hash.ArrayGrowth;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;

/** The sum of 64-bit integers or decimals, which is {@code sum + wrapCount * 2^64}. */
final class LongSumAccumulator extends SumAccumulator {
  private final int scale;
  private final WrapCounts wrapCounts = new WrapCounts();
  private long[] sums = new long[0];

  /** An upper bound on the sum of the magnitudes of all values so far. */
  private double magnitudeBound;

  LongSumAccumulator(DataType argumentType, DataType resultType) {
    super(resultType);
    this.scale = argumentType.scale();
  }

  @Override
  public void ensureCapacity(int groupCount) {
    super.ensureCapacity(groupCount);
    reserveCapacity(groupCount);
  }

  @Override
  public void reserveCapacity(int groupCount) {
    sums = ArrayGrowth.ensureLength(sums, groupCount);
  }

  @Override
  void addValues(int[] groupIndexes, Column column) {
    long[] target = sums;
    long[] values = ((LongColumn) column).getValues();
    int rowCount = column.getRowCount();
    if (!canWrap(values, rowCount)) {
      for (int row = 0; row < rowCount; row++) {
        target[groupIndexes[row]] += values[row];
      }
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      int groupIndex = groupIndexes[row];
      long value = values[row];
      long previous = target[groupIndex];
      long sum = previous + value;
      target[groupIndex] = sum;
      if (((previous ^ sum) & (value ^ sum)) < 0) {
        wrapCounts.addCount(groupIndex, value < 0 ? -1 : 1);
      }
    }
  }

  @Override
  public void addRowsOfFewGroups(GroupTotals totals, RowBatch arguments) {
    LongColumn column = arguments.getLongColumn(0);
    if (canWrap(column.getValues(), column.getRowCount())) {
      addRows(totals.getGroupIndexes(), arguments);
    } else {
      totals.addSums(column.getValues(), sums);
      valueFlags.markValues(totals.getGroupIndexes(), column);
    }
  }

  /** Adds {@code values} to the bound, and returns whether any sum may now exceed 64 bits. */
  private boolean canWrap(long[] values, int rowCount) {
    magnitudeBound += LongRanges.computeMagnitudeBound(values, rowCount);
    return magnitudeBound > LongRanges.MAX_SAFE_MAGNITUDE;
  }

  @Override
  void subtractValues(int[] groupIndexes, Column column) {
    magnitudeBound = Double.POSITIVE_INFINITY;
    long[] values = ((LongColumn) column).getValues();
    for (int row = 0; row < column.getRowCount(); row++) {
      long previous = sums[groupIndexes[row]];
      long difference = previous - values[row];
      sums[groupIndexes[row]] = difference;
      if (((previous ^ values[row]) & (previous ^ difference)) < 0) {
        wrapCounts.addCount(groupIndexes[row], values[row] < 0 ? 1 : -1);
      }
    }
  }

  @Override
  public void mergeStates(int[] groupIndexes, RowBatch states) {
    addRows(groupIndexes, states);
    wrapCounts.mergeCounts(groupIndexes, states.getLongColumn(1));
  }

  @Override
  public List<Column> gatherStates(int[] groupIndexes, int count) {
    return gatherStates(groupIndexes, count, ArrayArena.NO_REUSE);
  }

  @Override
  public List<Column> gatherStates(int[] groupIndexes, int count, ArrayArena arena) {
    return List.of(
        gatherSums(groupIndexes, count, arena), wrapCounts.gatherCounts(groupIndexes, count));
  }

  private LongColumn gatherSums(int[] groupIndexes, int count, ArrayArena arena) {
    return new LongColumn(
        count,
        StateColumns.gatherLongs(sums, groupIndexes, count, arena),
        valueFlags.gatherNulls(groupIndexes, count));
  }

  @Override
  public List<Column> createRowStates(RowBatch arguments) {
    return List.of(arguments.getColumn(0), StateColumns.createZeros(arguments.getRowCount()));
  }

  @Override
  public Column gatherResults(int[] groupIndexes, int count) {
    return gatherResults(groupIndexes, count, ArrayArena.NO_REUSE);
  }

  @Override
  public Column gatherResults(int[] groupIndexes, int count, ArrayArena arena) {
    if (wrapCounts.isEmpty() && scale == resultType.scale()) {
      if (resultType.kind() == TypeKind.BIGINT) {
        return gatherSums(groupIndexes, count, arena);
      }
      if (resultType.precision() > DataType.MAX_LONG_DECIMAL_PRECISION) {
        LongColumn column = gatherSums(groupIndexes, count, arena);
        return Int128Column.widenValues(count, column.getValues(), column.getNulls(), arena);
      }
    }
    return super.gatherResults(groupIndexes, count);
  }

  @Override
  void appendQuotient(int groupIndex, long divisor, ColumnBuilder results) {
    long wrapCount = wrapCounts.getCount(groupIndex);
    if (wrapCount == 0) {
      ExactNumbers.appendQuotient(sums[groupIndex], scale, divisor, resultType, results);
      return;
    }
    BigInteger sum =
        BigInteger.valueOf(wrapCount)
            .shiftLeft(Long.SIZE)
            .add(BigInteger.valueOf(sums[groupIndex]));
    ExactNumbers.appendQuotient(new BigDecimal(sum, scale), divisor, resultType, results);
  }

  @Override
  public boolean tryClear() {
    Arrays.fill(sums, 0);
    valueFlags.clear();
    wrapCounts.clear();
    magnitudeBound = 0;
    return true;
  }

  @Override
  public long getRetainedBytes() {
    return (Long.BYTES + 1L) * sums.length + wrapCounts.getRetainedBytes();
  }
}
