package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongRanges;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.ArrayGrowth;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;

/** The sum of 128-bit decimals, which is {@code sum + wrapCount * 2^128}. */
final class Int128SumAccumulator extends SumAccumulator {
  private final int scale;
  private final WrapCounts wrapCounts = new WrapCounts();

  /** The sum of each group while {@link #isNarrow}, and then its high word and its low word. */
  private long[] words = new long[0];

  private boolean isNarrow = true;

  /** An upper bound on the sum of the magnitudes of all values while {@link #isNarrow}. */
  private double magnitudeBound;

  Int128SumAccumulator(DataType argumentType, DataType resultType) {
    super(resultType);
    this.scale = argumentType.scale();
  }

  @Override
  public void ensureCapacity(int groupCount) {
    super.ensureCapacity(groupCount);
    words = ArrayGrowth.ensureLength(words, (isNarrow ? 1L : 2L) * groupCount);
  }

  @Override
  void addValues(int[] groupIndexes, Column column) {
    if (isNarrow && tryAddNarrowValues(groupIndexes, (Int128Column) column)) {
      return;
    }
    widenSums();
    long[] highWords = ((Int128Column) column).getHighWords();
    long[] lowWords = ((Int128Column) column).getLowWords();
    for (int row = 0; row < column.getRowCount(); row++) {
      addValue(groupIndexes[row], highWords[row], lowWords[row]);
    }
  }

  @Override
  void subtractValues(int[] groupIndexes, Column column) {
    widenSums();
    long[] highWords = ((Int128Column) column).getHighWords();
    long[] lowWords = ((Int128Column) column).getLowWords();
    for (int row = 0; row < column.getRowCount(); row++) {
      addValue(groupIndexes[row], ~highWords[row] + (lowWords[row] == 0 ? 1 : 0), -lowWords[row]);
    }
  }

  private boolean tryAddNarrowValues(int[] groupIndexes, Int128Column column) {
    long[] values = column.tryNarrowValues();
    int rowCount = column.getRowCount();
    if (values == null) {
      return false;
    }
    magnitudeBound += LongRanges.computeMagnitudeBound(values, rowCount);
    if (magnitudeBound > LongRanges.MAX_SAFE_MAGNITUDE) {
      return false;
    }
    long[] sums = words;
    for (int row = 0; row < rowCount; row++) {
      sums[groupIndexes[row]] += values[row];
    }
    return true;
  }

  private void widenSums() {
    if (isNarrow) {
      long[] sums = words;
      words = ArrayGrowth.ensureLength(new long[0], 2L * sums.length);
      for (int index = 0; index < sums.length; index++) {
        words[2 * index] = sums[index] >> 63;
        words[2 * index + 1] = sums[index];
      }
      isNarrow = false;
    }
  }

  private long getHighWord(int groupIndex) {
    return isNarrow ? words[groupIndex] >> 63 : words[2 * groupIndex];
  }

  private long getLowWord(int groupIndex) {
    return words[isNarrow ? groupIndex : 2 * groupIndex + 1];
  }

  private void addValue(int groupIndex, long high, long low) {
    long previousHigh = words[2 * groupIndex];
    long previousLow = words[2 * groupIndex + 1];
    long sumLow = previousLow + low;
    long carry = ((previousLow & low) | ((previousLow | low) & ~sumLow)) >>> 63;
    long sumHigh = previousHigh + high + carry;
    words[2 * groupIndex] = sumHigh;
    words[2 * groupIndex + 1] = sumLow;
    if (((previousHigh ^ sumHigh) & (high ^ sumHigh)) < 0) {
      wrapCounts.addCount(groupIndex, high < 0 ? -1 : 1);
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
    long[] highWords = arena.allocateLongs(count);
    long[] lowWords = arena.allocateLongs(count);
    for (int index = 0; index < count; index++) {
      highWords[index] = getHighWord(groupIndexes[index]);
      lowWords[index] = getLowWord(groupIndexes[index]);
    }
    boolean[] nulls = valueFlags.gatherNulls(groupIndexes, count);
    return List.of(
        new Int128Column(count, highWords, lowWords, nulls),
        wrapCounts.gatherCounts(groupIndexes, count));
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
    if (wrapCounts.isEmpty()
        && resultType.equals(DataType.ofDecimal(DataType.MAX_DECIMAL_PRECISION, scale))) {
      Int128Column sums = (Int128Column) gatherStates(groupIndexes, count, arena).getFirst();
      long usedBits = 0;
      for (int index = 0; index < count; index++) {
        long high = sums.getHighWords()[index];
        usedBits |= high ^ (high >> 63);
      }
      // 2^126 has fewer than 39 digits.
      if (usedBits < 1L << 62) {
        return sums;
      }
    }
    return super.gatherResults(groupIndexes, count);
  }

  @Override
  void appendQuotient(int groupIndex, long divisor, ColumnBuilder results) {
    long high = getHighWord(groupIndex);
    long low = getLowWord(groupIndex);
    long wrapCount = wrapCounts.getCount(groupIndex);
    if (wrapCount == 0 && high == low >> 63) {
      ExactNumbers.appendQuotient(low, scale, divisor, resultType, results);
      return;
    }
    BigInteger sum =
        new Int128Column(1, new long[] {high}, new long[] {low}, null)
            .getBigInteger(0)
            .add(BigInteger.valueOf(wrapCount).shiftLeft(2 * Long.SIZE));
    ExactNumbers.appendQuotient(new BigDecimal(sum, scale), divisor, resultType, results);
  }

  @Override
  public boolean tryClear() {
    Arrays.fill(words, 0);
    valueFlags.clear();
    wrapCounts.clear();
    isNarrow = true;
    magnitudeBound = 0;
    return true;
  }

  @Override
  public long getRetainedBytes() {
    return (long) Long.BYTES * words.length
        + words.length / (isNarrow ? 1 : 2)
        + wrapCounts.getRetainedBytes();
  }
}
