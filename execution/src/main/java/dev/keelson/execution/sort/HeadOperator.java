package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.protocol.plan.HeadNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Emits the first rows of a scan with their positions, and then lets the scan end. */
public final class HeadOperator implements Operator {
  /** A position is the task's index, followed by this many bits of the row's index. */
  public static final int ROW_INDEX_BITS = 36;

  private final BatchConsumer output;
  private final long endPosition;
  private long position;

  public HeadOperator(HeadNode node, int taskIndex, BatchConsumer output) {
    this.output = output;
    this.position = (long) taskIndex << ROW_INDEX_BITS;
    this.endPosition = position + node.getLimit();
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    int count = (int) Math.min(batch.getRowCount(), endPosition - position);
    List<Column> columns = new ArrayList<>(batch.slice(0, count).getColumns());
    columns.add(
        new LongColumn(count, LongStream.range(position, position + count).toArray(), null));
    position += count;
    output.addBatch(new RowBatch(count, columns.toArray(Column[]::new)));
  }

  @Override
  public boolean needsMoreRows() {
    return position < endPosition;
  }
}
