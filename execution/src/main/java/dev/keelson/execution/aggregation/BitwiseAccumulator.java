package dev.keelson.execution.aggregation;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.spi.function.BuiltInAggregate;

/** {@code bit_or}, {@code bit_xor}, and {@code bit_and} as the OR of the complements. */
final class BitwiseAccumulator implements SingleValueAccumulator {
  private final boolean isExclusive;
  private final long complementMask;
  private final ValueFlags valueFlags = new ValueFlags();
  private long[] bits = new long[0];

  BitwiseAccumulator(BuiltInAggregate function) {
    this.isExclusive = function == BuiltInAggregate.BIT_XOR;
    this.complementMask = function == BuiltInAggregate.BIT_AND ? -1 : 0;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    bits = ArrayGrowth.ensureLength(bits, groupCount);
    valueFlags.ensureCapacity(groupCount);
  }

  @Override
  public void addRows(int[] groupIndexes, RowBatch arguments) {
    LongColumn column = arguments.getLongColumn(0);
    for (int row = 0; row < column.getRowCount(); row++) {
      long value = column.isNull(row) ? 0 : column.getLong(row) ^ complementMask;
      long previous = bits[groupIndexes[row]];
      bits[groupIndexes[row]] = isExclusive ? previous ^ value : previous | value;
    }
    valueFlags.markValues(groupIndexes, column);
  }

  @Override
  public Column gatherResults(int[] groupIndexes, int count) {
    long[] values = new long[count];
    for (int index = 0; index < count; index++) {
      int groupIndex = groupIndexes[index];
      values[index] = valueFlags.hasValue(groupIndex) ? bits[groupIndex] ^ complementMask : 0;
    }
    return new LongColumn(count, values, valueFlags.gatherNulls(groupIndexes, count));
  }

  @Override
  public long getRetainedBytes() {
    return (Long.BYTES + 1L) * bits.length;
  }
}
