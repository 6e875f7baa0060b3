package dev.keelson.execution.stream;

import com.google.common.primitives.Ints;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.stream.state.KeyGroupRange;
import java.util.List;

/**
 * Routes rows to the tasks that own their key groups, or, without hash columns, all to one task.
 * Nothing is visible before the next barrier, so it sends only full batches until then.
 */
public final class PartitionOperator implements Operator {
  private static final int MAX_BUFFERED_ROW_COUNT = 8 * RowBatch.TARGET_ROW_COUNT;
  private static final int MIN_BATCH_ROW_COUNT = 64;
  private static final long MAX_BUFFERED_BYTES = 4 << 20;

  private final int[] hashColumns;
  private final int consumerCount;
  private final int defaultConsumerIndex;
  private final RowScatter scatter;
  private long[] hashes = new long[0];
  private int[] consumerIndexes = new int[0];

  /** Creates the writer of task {@code taskIndex}, with one consumer per task of the next stage. */
  public PartitionOperator(
      OperatorSpecification specification, int taskIndex, List<BatchConsumer> consumers) {
    hashColumns = Ints.toArray(specification.node().getExchangeWrite().getHashColumnsList());
    consumerCount = consumers.size();
    defaultConsumerIndex = taskIndex % consumerCount;
    scatter =
        new RowScatter(
            specification.inputTypes().getFirst(),
            consumers,
            Math.clamp(
                MAX_BUFFERED_ROW_COUNT / consumerCount,
                MIN_BATCH_ROW_COUNT,
                RowBatch.TARGET_ROW_COUNT),
            MAX_BUFFERED_BYTES);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    if (hashColumns.length == 0 || consumerCount == 1) {
      scatter.addRows(batch, defaultConsumerIndex);
      return;
    }
    int rowCount = batch.getRowCount();
    if (hashes.length < rowCount) {
      hashes = new long[rowCount];
      consumerIndexes = new int[rowCount];
    }
    RowHasher.hashRows(batch, hashColumns, hashes);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      consumerIndexes[rowIndex] = KeyGroupRange.getTaskIndex(hashes[rowIndex], consumerCount);
    }
    scatter.addRows(batch, consumerIndexes);
  }

  @Override
  public void flushOutput() {
    scatter.flushRows();
  }
}
