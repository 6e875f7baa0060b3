package dev.keelson.master.stream;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Decides when the next barrier starts. An event that just misses a barrier becomes visible one
 * barrier period plus one checkpoint duration later, so the period is the checkpoint interval minus
 * a multiple of the longest recent duration.
 */
final class BarrierSchedule {
  /** Slow checkpoints come in groups, such as one per shuffle of a batch job. */
  private static final double PEAK_DURATION_HALF_LIFE_MILLIS = 60_000;

  /** The part of the interval that is left for the delay from an append to the source's read. */
  private static final double READ_DELAY_FRACTION = 0.1;

  private static final double DURATION_SAFETY_FACTOR = 3;

  /** Leaves room for a checkpoint that is much slower than all recent ones. */
  private static final double MAX_PERIOD_FRACTION = 0.5;

  /** Bounds the checkpoint rate when checkpoints take most of the interval. */
  private static final double MIN_PERIOD_FRACTION = 0.25;

  /** The delay of an execution's first barrier, which lets the sources connect and read. */
  private static final long FIRST_BARRIER_DELAY_MILLIS = 100;

  /** Only a checkpoint resets the count of crashes, so it must not wait for a long interval. */
  private static final long MAX_PERIOD_AFTER_CRASHES_MILLIS = 2000;

  private static final int EARLY_BARRIER_COUNT = 3;

  private static final class Barrier {
    final long checkpointId;
    final long startTimeMillis;
    long decisionTimeMillis = Long.MAX_VALUE;

    Barrier(long checkpointId, long startTimeMillis) {
      this.checkpointId = checkpointId;
      this.startTimeMillis = startTimeMillis;
    }
  }

  private final long intervalMillis;
  private final Deque<Barrier> unpublishedBarriers = new ArrayDeque<>();
  private long lastDurationMillis;

  /** The longest duration so far, each halved per half-life of its age. */
  private double peakDurationMillis;

  private long lastStartTimeMillis;
  private long publishedStartTimeMillis;
  private long publicationTimeMillis;

  /** The time that the sinks took for the last checkpoint. */
  private long publicationDurationMillis;

  /** How many more barriers start after {@link #earlyPeriodMillis}. */
  private int earlyBarrierCount;

  private long earlyPeriodMillis;
  private boolean followsCrashes;

  BarrierSchedule(long intervalMillis, long nowMillis) {
    this.intervalMillis = intervalMillis;
    this.publishedStartTimeMillis = nowMillis;
  }

  /** Checkpoints early, so that a job makes progress even if its executions keep failing. */
  void handleExecutionStart(boolean followsCrashes, long nowMillis) {
    this.followsCrashes = followsCrashes;
    earlyPeriodMillis =
        followsCrashes
            ? Math.min(getMinPeriodMillis(), MAX_PERIOD_AFTER_CRASHES_MILLIS)
            : getMinPeriodMillis();
    lastStartTimeMillis = nowMillis + FIRST_BARRIER_DELAY_MILLIS - earlyPeriodMillis;
    earlyBarrierCount = EARLY_BARRIER_COUNT;
  }

  /** Returns whether the job needs its next checkpoint to show that it makes progress. */
  boolean isRecoveringFromCrashes() {
    return followsCrashes && earlyBarrierCount > 0;
  }

  /** Returns whether the execution has had exactly one barrier. */
  boolean isAfterFirstBarrier() {
    return earlyBarrierCount == EARLY_BARRIER_COUNT - 1;
  }

  boolean isBarrierDue(long nowMillis) {
    return nowMillis - lastStartTimeMillis >= getPeriodMillis() && !wouldWaitForSinks(nowMillis);
  }

  /**
   * Returns whether a checkpoint that starts now would be decided before the sinks have the
   * previous one. Its wait would add to the lag of its own events, without shortening that of later
   * ones.
   */
  private boolean wouldWaitForSinks(long nowMillis) {
    Barrier previous = unpublishedBarriers.peekLast();
    if (previous == null || previous.decisionTimeMillis > nowMillis) {
      return false;
    }
    long sinksFreeTimeMillis =
        Math.max(previous.decisionTimeMillis, publicationTimeMillis) + publicationDurationMillis;
    return nowMillis + (previous.decisionTimeMillis - previous.startTimeMillis)
        < sinksFreeTimeMillis;
  }

  void recordDecision(long nowMillis) {
    if (!unpublishedBarriers.isEmpty()) {
      unpublishedBarriers.getLast().decisionTimeMillis = nowMillis;
    }
  }

  void recordBarrier(long checkpointId, long nowMillis) {
    unpublishedBarriers.removeIf(barrier -> barrier.checkpointId >= checkpointId);
    unpublishedBarriers.addLast(new Barrier(checkpointId, nowMillis));
    lastStartTimeMillis = nowMillis;
    earlyBarrierCount = Math.max(0, earlyBarrierCount - 1);
  }

  void recordPublication(long checkpointId, long nowMillis) {
    while (!unpublishedBarriers.isEmpty()
        && unpublishedBarriers.getFirst().checkpointId <= checkpointId) {
      Barrier barrier = unpublishedBarriers.removeFirst();
      publicationDurationMillis =
          Math.max(0, nowMillis - Math.max(barrier.decisionTimeMillis, publicationTimeMillis));
      publicationTimeMillis = nowMillis;
      long startTimeMillis = barrier.startTimeMillis;
      double decay =
          Math.pow(
              0.5, (startTimeMillis - publishedStartTimeMillis) / PEAK_DURATION_HALF_LIFE_MILLIS);
      publishedStartTimeMillis = startTimeMillis;
      lastDurationMillis = nowMillis - startTimeMillis;
      // An outage must not shorten the period for longer than one slow checkpoint does.
      peakDurationMillis =
          Math.max(
              peakDurationMillis * decay, (double) Math.min(lastDurationMillis, intervalMillis));
    }
  }

  long getTimeSinceBarrierMillis(long nowMillis) {
    return nowMillis - lastStartTimeMillis;
  }

  long getLastDurationMillis() {
    return lastDurationMillis;
  }

  long getPublicationDurationMillis() {
    return publicationDurationMillis;
  }

  private long getPeriodMillis() {
    if (earlyBarrierCount > 0) {
      return earlyPeriodMillis;
    }
    double periodMillis =
        intervalMillis * (1 - READ_DELAY_FRACTION)
            - peakDurationMillis * DURATION_SAFETY_FACTOR
            - StreamCoordinator.TICK_MILLIS;
    return Math.clamp(
        (long) periodMillis, getMinPeriodMillis(), (long) (intervalMillis * MAX_PERIOD_FRACTION));
  }

  private long getMinPeriodMillis() {
    return (long) (intervalMillis * MIN_PERIOD_FRACTION);
  }
}
