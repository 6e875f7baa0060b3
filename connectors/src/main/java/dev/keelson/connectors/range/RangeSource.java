package dev.keelson.connectors.range;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Generates {@code [start, end)}. A split is its first value and its row count. */
record RangeSource(Field column, long start, long end) implements TableSource.Bounded {
  private static final long MIN_SPLIT_ROW_COUNT = 1 << 16;
  private static final long MAX_SPLIT_COUNT = 1 << 16;

  @Override
  public List<Field> getColumns() {
    return List.of(column);
  }

  @Override
  public List<Split> listSplits(int[] columns, List<Expression> conditions) {
    long splitRowCount = Math.max(MIN_SPLIT_ROW_COUNT, Math.ceilDiv(end - start, MAX_SPLIT_COUNT));
    List<Split> splits = new ArrayList<>();
    for (long offset = 0; offset < end - start; offset += splitRowCount) {
      long rowCount = Math.min(splitRowCount, end - start - offset);
      ByteBuffer descriptor =
          ByteBuffer.allocate(2 * Long.BYTES).putLong(start + offset).putLong(rowCount).flip();
      splits.add(new Split(ByteString.copyFrom(descriptor), rowCount, rowCount * Long.BYTES));
    }
    return splits;
  }

  @Override
  public void readSplit(ByteString split, int[] columns, BatchConsumer output) {
    ByteBuffer descriptor = split.asReadOnlyByteBuffer();
    long firstValue = descriptor.getLong();
    long rowCount = descriptor.getLong();
    for (long offset = 0; offset < rowCount; offset += RowBatch.TARGET_ROW_COUNT) {
      long[] values = new long[(int) Math.min(RowBatch.TARGET_ROW_COUNT, rowCount - offset)];
      for (int index = 0; index < values.length; index++) {
        values[index] = firstValue + offset + index;
      }
      RowBatch batch = new RowBatch(values.length, new LongColumn(values.length, values, null));
      output.addBatch(batch.selectColumns(columns));
    }
  }
}
