package dev.keelson.worker.shuffle;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Limits one thread's recovery work to a quarter of its time while another job has tasks. */
public final class RecoveryThrottle {
  private static final int PAUSE_FACTOR = 3;

  /** A shorter pause would mostly consist of the timer's delay. */
  private static final long MIN_WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Far below the interval in which a reader expects a split to make progress. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private final BooleanSupplier isContended;
  private final LongSupplier nanoClock;
  private final LongConsumer pauseAction;
  private long workStartNanos;

  public RecoveryThrottle(
      BooleanSupplier isContended, LongSupplier nanoClock, LongConsumer pauseAction) {
    this.isContended = isContended;
    this.nanoClock = nanoClock;
    this.pauseAction = pauseAction;
    this.workStartNanos = nanoClock.getAsLong();
  }

  /** Pauses in proportion to the time since the last pause, which includes waits for the disk. */
  public void pauseIfDue() {
    long workNanos = nanoClock.getAsLong() - workStartNanos;
    if (workNanos >= MIN_WORK_NANOS) {
      if (isContended.getAsBoolean()) {
        pauseAction.accept(Math.min(MAX_PAUSE_NANOS, PAUSE_FACTOR * workNanos));
      }
      workStartNanos = nanoClock.getAsLong();
    }
  }
}
