package dev.keelson.execution.aggregation;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.ArrayGrowth;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The minimum or maximum of byte strings, in unsigned order. */
final class BytesExtremumAccumulator implements ExtremumAccumulator {
  private static final int ARRAY_OVERHEAD_BYTES = 24;

  private final int direction;
  private byte[] @Nullable [] values = new byte[0][];
  private long valueBytes;

  BytesExtremumAccumulator(boolean isMaximum) {
    this.direction = isMaximum ? 1 : -1;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    if (groupCount > values.length) {
      values = Arrays.copyOf(values, ArrayGrowth.growLength(values.length, groupCount));
    }
  }

  @Override
  public void addRows(int[] groupIndexes, RowBatch arguments) {
    BytesColumn column = arguments.getBytesColumn(0);
    byte[] data = column.getData();
    for (int row = 0; row < column.getRowCount(); row++) {
      if (column.isNull(row)) {
        continue;
      }
      int start = column.getStart(row);
      int end = column.getEnd(row);
      byte[] current = values[groupIndexes[row]];
      if (current == null
          || direction * Arrays.compareUnsigned(data, start, end, current, 0, current.length) > 0) {
        valueBytes += end - start + (current == null ? ARRAY_OVERHEAD_BYTES : -current.length);
        values[groupIndexes[row]] = Arrays.copyOfRange(data, start, end);
      }
    }
  }

  @Override
  public Column gatherResults(int[] groupIndexes, int count) {
    BytesColumnBuilder builder = new BytesColumnBuilder(count);
    for (int index = 0; index < count; index++) {
      byte[] value = values[groupIndexes[index]];
      if (value == null) {
        builder.appendNull();
      } else {
        builder.appendBytes(value);
      }
    }
    return builder.build();
  }

  @Override
  public long getRetainedBytes() {
    return (long) Integer.BYTES * values.length + valueBytes;
  }
}
