package dev.keelson.worker.stream;

import dev.keelson.protocol.control.Barrier;

/**
 * The leader's latest instructions to an execution's sources. The worker's event loop writes it.
 */
final class SourceControl {
  private volatile Barrier barrier = Barrier.getDefaultInstance();
  private volatile boolean isThrottled;

  Barrier getBarrier() {
    return barrier;
  }

  void setBarrier(Barrier barrier) {
    this.barrier = barrier;
  }

  boolean isThrottled() {
    return isThrottled;
  }

  void setThrottled(boolean isThrottled) {
    this.isThrottled = isThrottled;
  }
}
