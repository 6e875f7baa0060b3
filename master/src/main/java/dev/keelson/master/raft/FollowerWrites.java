package dev.keelson.master.raft;

import java.util.concurrent.TimeUnit;

/**
 * Tracks the calls of a leader that wait for this member's disk. A leader sends no heartbeat during
 * a call, so that time is no silence of either member. Thread-safe.
 */
final class FollowerWrites {
  /** After this time without a finished call, the disk counts as failed. */
  private static final long MAX_WRITE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private int pendingCount;
  private long lastProgressNanos;

  synchronized void startWrite() {
    if (pendingCount++ == 0) {
      lastProgressNanos = System.nanoTime();
    }
  }

  synchronized void finishWrite() {
    pendingCount--;
    lastProgressNanos = System.nanoTime();
  }

  synchronized boolean isWriting() {
    return pendingCount > 0 && System.nanoTime() - lastProgressNanos < MAX_WRITE_NANOS;
  }
}
