package dev.keelson.worker.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MonitoredOperation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.protocol.control.Barrier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The producer's end of a channel. A batch needs a credit from the consumer, so a channel that the
 * consumer has blocked holds up no other channel on the same connection. Thread-safe.
 */
final class OutputChannel implements BatchConsumer {
  /** Larger batches are divided, so that they fit a frame. */
  private static final long MAX_BATCH_BYTES = 16 << 20;

  private @Nullable Consumer<ChannelItem> destination;
  private int creditCount;

  /** Adds credits. The first call connects the channel to {@code newDestination}. */
  synchronized void addCredits(int count, Consumer<ChannelItem> newDestination) {
    destination = newDestination;
    creditCount += count;
    notifyAll();
  }

  @Override
  public void addBatch(RowBatch batch) {
    int rowCount = batch.getRowCount();
    if (rowCount > 1 && batch.getRetainedBytes() > MAX_BATCH_BYTES) {
      addBatch(RowBatches.compact(batch.slice(0, rowCount / 2)));
      addBatch(RowBatches.compact(batch.slice(rowCount / 2, rowCount - rowCount / 2)));
    } else {
      acquireCredits(1).accept(new ChannelItem.Rows(batch));
    }
  }

  void addBarrier(Barrier barrier) {
    acquireCredits(0).accept(new ChannelItem.CheckpointBarrier(barrier));
  }

  private synchronized Consumer<ChannelItem> acquireCredits(int count) {
    try {
      while (destination == null || creditCount < count) {
        try (var _ = MonitoredOperation.awaitOtherOperation()) {
          wait();
        }
      }
    } catch (InterruptedException e) {
      throw createInterruptionError(e);
    }
    creditCount -= count;
    return destination;
  }

  static KeelsonException createInterruptionError(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new KeelsonException(ErrorCode.CANCELLED, "The stream task was cancelled", cause);
  }
}
