package dev.keelson.execution.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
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

  /** Copying this many bytes into a larger array costs more than sending another batch. */
  private static final long MAX_BATCH_BYTES = 192 << 10;

  private final int[] hashColumns;
  private final List<BatchConsumer> consumers;
  private final int defaultConsumerIndex;
  private final int batchRowCount;
  private final RowBatchBuilder[] buffers;
  private long[] hashes = new long[0];
  private int[] rowIndexes = new int[0];

  /** Creates the writer of task {@code taskIndex}, with one consumer per task of the next stage. */
  public PartitionOperator(
      OperatorSpecification specification, int taskIndex, List<BatchConsumer> consumers) {
    this.hashColumns =
        specification.node().getExchangeWrite().getHashColumnsList().stream()
            .mapToInt(Integer::intValue)
            .toArray();
    this.consumers = consumers;
    this.defaultConsumerIndex = taskIndex % consumers.size();
    this.batchRowCount =
        Math.clamp(
            MAX_BUFFERED_ROW_COUNT / consumers.size(),
            MIN_BATCH_ROW_COUNT,
            RowBatch.TARGET_ROW_COUNT);
    this.buffers = new RowBatchBuilder[consumers.size()];
    for (int index = 0; index < buffers.length; index++) {
      buffers[index] = RowBatchBuilder.forTypes(specification.inputTypes().getFirst(), 0);
    }
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    if (hashColumns.length == 0 || buffers.length == 1) {
      buffers[defaultConsumerIndex].appendBatch(batch);
      sendIfFull(defaultConsumerIndex);
      return;
    }
    int rowCount = batch.getRowCount();
    if (hashes.length < rowCount) {
      hashes = new long[rowCount];
      rowIndexes = new int[rowCount];
    }
    RowHasher.hashRows(batch, hashColumns, hashes);
    int[] positions = new int[buffers.length + 1];
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      positions[KeyGroupRange.getTaskIndex(hashes[rowIndex], buffers.length) + 1]++;
    }
    for (int index = 0; index < buffers.length; index++) {
      positions[index + 1] += positions[index];
    }
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      rowIndexes[positions[KeyGroupRange.getTaskIndex(hashes[rowIndex], buffers.length)]++] =
          rowIndex;
    }
    for (int index = 0, start = 0; index < buffers.length; start = positions[index++]) {
      appendRows(batch, index, start, positions[index]);
    }
  }

  /** Fills each batch exactly, because one more row would double the capacity of its arrays. */
  private void appendRows(RowBatch batch, int consumerIndex, int startIndex, int endIndex) {
    RowBatchBuilder buffer = buffers[consumerIndex];
    for (int index = startIndex; index < endIndex; ) {
      int count = Math.min(endIndex - index, batchRowCount - buffer.getRowCount());
      buffer.appendRows(batch, rowIndexes, index, count);
      sendIfFull(consumerIndex);
      index += count;
    }
  }

  @Override
  public void flushOutput() {
    for (int index = 0; index < buffers.length; index++) {
      if (!buffers[index].isEmpty()) {
        consumers.get(index).addBatch(buffers[index].build());
      }
    }
  }

  private void sendIfFull(int index) {
    RowBatchBuilder buffer = buffers[index];
    if (buffer.getRowCount() >= batchRowCount
        || (!buffer.isEmpty()
            && buffer.getRetainedBytes()
                > Math.min(MAX_BATCH_BYTES, MAX_BUFFERED_BYTES / buffers.length))) {
      consumers.get(index).addBatch(buffer.build());
    }
  }
}
