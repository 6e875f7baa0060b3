package dev.keelson.execution.aggregation;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.ArrayGrowth;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;

/** The sum of 128-bit decimals, which is {@code sum + wrapCount * 2^128}. */
final class Int128SumAccumulator extends SumAccumulator {
  private final int scale;
  private final WrapCounts wrapCounts = new WrapCounts();

  /** The high word, then the low word, of each group. */
  private long[] words = new long[0];

  Int128SumAccumulator(DataType argumentType, DataType resultType) {
    super(resultType);
    this.scale = argumentType.scale();
  }

  @Override
  public void ensureCapacity(int groupCount) {
    super.ensureCapacity(groupCount);
    words = ArrayGrowth.ensureLength(words, 2L * groupCount);
  }

  @Override
  void addValues(int[] groupIndexes, Column column) {
    long[] highWords = ((Int128Column) column).getHighWords();
    long[] lowWords = ((Int128Column) column).getLowWords();
    for (int row = 0; row < column.getRowCount(); row++) {
      addValue(groupIndexes[row], highWords[row], lowWords[row]);
    }
  }

  @Override
  void subtractValues(int[] groupIndexes, Column column) {
    long[] highWords = ((Int128Column) column).getHighWords();
    long[] lowWords = ((Int128Column) column).getLowWords();
    for (int row = 0; row < column.getRowCount(); row++) {
      addValue(groupIndexes[row], ~highWords[row] + (lowWords[row] == 0 ? 1 : 0), -lowWords[row]);
    }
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
    long[] highWords = new long[count];
    long[] lowWords = new long[count];
    for (int index = 0; index < count; index++) {
      highWords[index] = words[2 * groupIndexes[index]];
      lowWords[index] = words[2 * groupIndexes[index] + 1];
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
    if (wrapCounts.isEmpty()
        && resultType.equals(DataType.ofDecimal(DataType.MAX_DECIMAL_PRECISION, scale))) {
      Int128Column sums = (Int128Column) gatherStates(groupIndexes, count).getFirst();
      long usedBits = 0;
      for (long high : sums.getHighWords()) {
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
    long high = words[2 * groupIndex];
    long low = words[2 * groupIndex + 1];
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
  public long getRetainedBytes() {
    return (long) Long.BYTES * words.length + words.length / 2 + wrapCounts.getRetainedBytes();
  }
}
