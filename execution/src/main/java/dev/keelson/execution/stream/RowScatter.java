package dev.keelson.execution.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import java.util.Arrays;
import java.util.List;

/** Divides rows among consumers, and passes them on in full batches. */
final class RowScatter {
  /** Copying this many bytes into a larger array costs more than sending another batch. */
  private static final long MAX_BATCH_BYTES = 192 << 10;

  private final List<BatchConsumer> consumers;
  private final int batchRowCount;
  private final long maxBatchBytes;
  private final RowBatchBuilder[] buffers;
  private int[] rowIndexes = new int[0];

  /** {@code maxBufferedBytes} applies to all consumers together. */
  RowScatter(
      List<DataType> types,
      List<BatchConsumer> consumers,
      int batchRowCount,
      long maxBufferedBytes) {
    this.consumers = consumers;
    this.batchRowCount = batchRowCount;
    this.maxBatchBytes = Math.min(MAX_BATCH_BYTES, maxBufferedBytes / consumers.size());
    this.buffers = new RowBatchBuilder[consumers.size()];
    Arrays.setAll(buffers, _ -> RowBatchBuilder.forTypes(types, 0));
  }

  /** Adds all rows for one consumer. */
  void addRows(RowBatch batch, int consumerIndex) {
    buffers[consumerIndex].appendBatch(batch);
    sendIfFull(consumerIndex);
  }

  /** Adds row {@code r} for the consumer {@code consumerIndexes[r]}. */
  void addRows(RowBatch batch, int[] consumerIndexes) {
    int rowCount = batch.getRowCount();
    if (rowIndexes.length < rowCount) {
      rowIndexes = new int[rowCount];
    }
    int[] positions = new int[buffers.length + 1];
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      positions[consumerIndexes[rowIndex] + 1]++;
    }
    for (int index = 0; index < buffers.length; index++) {
      positions[index + 1] += positions[index];
    }
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      rowIndexes[positions[consumerIndexes[rowIndex]]++] = rowIndex;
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

  void flushRows() {
    for (int index = 0; index < buffers.length; index++) {
      if (!buffers[index].isEmpty()) {
        consumers.get(index).addBatch(buffers[index].build());
      }
    }
  }

  private void sendIfFull(int index) {
    RowBatchBuilder buffer = buffers[index];
    if (buffer.getRowCount() >= batchRowCount
        || (!buffer.isEmpty() && buffer.getRetainedBytes() > maxBatchBytes)) {
      consumers.get(index).addBatch(buffer.build());
    }
  }
}
