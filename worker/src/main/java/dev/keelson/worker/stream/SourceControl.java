package dev.keelson.worker.stream;

import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.RecordLimit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The leader's latest instructions to an execution's sources. The worker's event loop writes it.
 */
final class SourceControl {
  private record Receipt(Barrier barrier, long timeNanos) {}

  private final List<Runnable> barrierListeners = new CopyOnWriteArrayList<>();
  private volatile Receipt receipt = new Receipt(Barrier.getDefaultInstance(), 0);
  private volatile RecordLimit raisedLimit = RecordLimit.getDefaultInstance();
  private volatile boolean isThrottled;
  private volatile List<String> positionWarnings = List.of();

  Barrier getBarrier() {
    return receipt.barrier();
  }

  synchronized void setBarrier(Barrier barrier) {
    receipt = new Receipt(barrier, System.nanoTime());
    barrierListeners.forEach(Runnable::run);
    notifyAll();
  }

  /** Waits at most {@code timeout} for a barrier after that of {@code checkpointId}. */
  @SuppressWarnings("WaitNotInLoop") // The caller checks the barrier again.
  synchronized void awaitBarrier(long checkpointId, Duration timeout) throws InterruptedException {
    if (getBarrier().getCheckpointId() <= checkpointId) {
      wait(timeout.toMillis());
    }
  }

  /** Runs {@code listener}, which must not block, after each new barrier. */
  void addBarrierListener(Runnable listener) {
    barrierListeners.add(listener);
  }

  /** Returns when the command for {@code barrier} arrived, or the current time if it has not. */
  long getReceiptTimeNanos(Barrier barrier) {
    Receipt latest = receipt;
    return latest.barrier().getCheckpointId() == barrier.getCheckpointId()
        ? latest.timeNanos()
        : System.nanoTime();
  }

  /** Returns 0 unless the leader has raised the limit of the barrier of {@code checkpointId}. */
  long getRaisedRecordLimit(long checkpointId) {
    RecordLimit limit = raisedLimit;
    return limit.getCheckpointId() == checkpointId ? limit.getRecordCount() : 0;
  }

  void raiseRecordLimit(RecordLimit limit) {
    raisedLimit = limit;
  }

  boolean isThrottled() {
    return isThrottled;
  }

  void setThrottled(boolean isThrottled) {
    this.isThrottled = isThrottled;
  }

  /** Sets why the last report of visible positions failed. */
  void setPositionWarning(String warning) {
    positionWarnings = List.of(warning);
  }

  List<String> getPositionWarnings() {
    return positionWarnings;
  }
}
