package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.ArrayGrowth;

/** The minimum or maximum of 128-bit decimals. */
final class Int128ExtremumAccumulator implements SingleValueAccumulator {
  private final boolean isMaximum;
  private long[] highWords = new long[0];
  private long[] lowWords = new long[0];
  private final ValueFlags valueFlags = new ValueFlags();

  Int128ExtremumAccumulator(boolean isMaximum) {
    this.isMaximum = isMaximum;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    highWords = ArrayGrowth.ensureLength(highWords, groupCount);
    lowWords = ArrayGrowth.ensureLength(lowWords, groupCount);
    valueFlags.ensureCapacity(groupCount);
  }

  @Override
  public void addRows(int[] groupIndexes, RowBatch arguments) {
    Int128Column column = (Int128Column) arguments.getColumn(0);
    for (int row = 0; row < column.getRowCount(); row++) {
      int groupIndex = groupIndexes[row];
      long high = column.getHighWords()[row];
      long low = column.getLowWords()[row];
      boolean isGreater =
          high == highWords[groupIndex]
              ? Long.compareUnsigned(low, lowWords[groupIndex]) > 0
              : high > highWords[groupIndex];
      if ((isGreater == isMaximum || !valueFlags.hasValue(groupIndex)) && !column.isNull(row)) {
        highWords[groupIndex] = high;
        lowWords[groupIndex] = low;
        valueFlags.markValue(groupIndex);
      }
    }
  }

  @Override
  public Column gatherResults(int[] groupIndexes, int count) {
    return new Int128Column(
        count,
        StateColumns.gatherLongs(highWords, groupIndexes, count, ArrayArena.NO_REUSE),
        StateColumns.gatherLongs(lowWords, groupIndexes, count, ArrayArena.NO_REUSE),
        valueFlags.gatherNulls(groupIndexes, count));
  }

  @Override
  public long getRetainedBytes() {
    return (2L * Long.BYTES + 1) * highWords.length;
  }
}
