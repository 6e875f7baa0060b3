package dev.keelson.master.stream;

import dev.keelson.protocol.control.StreamTaskStatus;
import dev.keelson.protocol.plan.StreamSettings;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Sizes a job whose script sets no parallelism. The job starts small, doubles while a stage is
 * short of CPU and the backlog either will not drain soon or keeps returning, and halves again
 * after a long time of low load.
 */
final class ParallelismPolicy {
  static final int INITIAL_SLOT_COUNT = 4;
  static final long GROWTH_DELAY_MILLIS = 30_000;
  static final long SHRINK_DELAY_MILLIS = 10 * 60_000;

  private static final double HIGH_UTILIZATION = 0.7;
  private static final double LOW_UTILIZATION = 0.2;

  /** A backlog that drains within this time at the current rate is not worth a restore. */
  private static final long MIN_DRAIN_TIME_MILLIS = 60_000;

  /**
   * A job that keeps up only on average falls behind this often within {@link #LAG_WINDOW_MILLIS}.
   */
  private static final int MIN_LAG_EPISODE_COUNT = 3;

  private static final long LAG_WINDOW_MILLIS = 120_000;

  private final StreamSettings settings;
  private final Deque<Long> lagStartTimesMillis = new ArrayDeque<>();
  private boolean hasCaughtUp;
  private int targetSlotCount;
  private long overloadStartMillis;
  private long overloadStartBacklog;
  private long underloadStartMillis;

  /** Creates a policy that continues at {@code checkpointSlotCount}, which is 0 for a new job. */
  ParallelismPolicy(StreamSettings settings, int checkpointSlotCount) {
    this.settings = settings;
    this.targetSlotCount = Math.max(INITIAL_SLOT_COUNT, checkpointSlotCount);
  }

  /** Returns the slot count of a new execution. Requires {@code usableSlotCount} above 0. */
  int chooseSlotCount(int usableSlotCount) {
    int slotCount =
        settings.getParallelism() > 0
            ? settings.getParallelism()
            : Math.min(targetSlotCount, usableSlotCount);
    return Math.min(slotCount, Collections.max(settings.getMaxStageParallelismsList()));
  }

  void handleExecutionStart(long nowMillis) {
    overloadStartMillis = nowMillis;
    overloadStartBacklog = 0;
    lagStartTimesMillis.clear();
    hasCaughtUp = false;
    underloadStartMillis = nowMillis;
  }

  /** Records that the tasks wait for a source or a sink, so their CPU use understates the load. */
  void recordWait(long nowMillis) {
    underloadStartMillis = nowMillis;
  }

  /**
   * Takes a sample of the load, and returns whether a new execution should replace the current one.
   *
   * @param usableSlotCount a job grows to at most half of it, or to its initial size
   */
  boolean sampleLoad(Execution execution, int usableSlotCount, long nowMillis) {
    if (settings.getParallelism() > 0) {
      return false;
    }
    int slotCount = execution.getPlacement().getSlotsCount();
    Map<Integer, Double> utilizationsByStage =
        execution.getStatuses().stream()
            .collect(
                Collectors.groupingBy(
                    status -> status.getTask().getStageId(),
                    Collectors.averagingDouble(StreamTaskStatus::getCpuUtilization)));
    // The tasks of a slot may share one core, so their utilizations add up.
    double scalableUtilization =
        utilizationsByStage.entrySet().stream()
            .filter(stage -> settings.getMaxStageParallelisms(stage.getKey()) > slotCount)
            .mapToDouble(Map.Entry::getValue)
            .sum();
    long backlog = execution.getKnownBacklogRecordCount();
    if (scalableUtilization < HIGH_UTILIZATION || backlog == 0 || overloadStartBacklog == 0) {
      overloadStartMillis = nowMillis;
      overloadStartBacklog = backlog;
    }
    if (utilizationsByStage.values().stream().mapToDouble(Double::doubleValue).sum()
        > LOW_UTILIZATION) {
      underloadStartMillis = nowMillis;
    }
    long overloadMillis = nowMillis - overloadStartMillis;
    if (countLagEpisodes(execution, scalableUtilization, nowMillis) >= MIN_LAG_EPISODE_COUNT) {
      return tryGrow(slotCount, usableSlotCount);
    } else if (overloadMillis >= GROWTH_DELAY_MILLIS) {
      double drainedPerMillisecond = (double) (overloadStartBacklog - backlog) / overloadMillis;
      return backlog > drainedPerMillisecond * MIN_DRAIN_TIME_MILLIS
          && tryGrow(slotCount, usableSlotCount);
    } else if (nowMillis - underloadStartMillis >= SHRINK_DELAY_MILLIS
        && slotCount > INITIAL_SLOT_COUNT) {
      targetSlotCount = Math.max(INITIAL_SLOT_COUNT, slotCount / 2);
      return true;
    }
    return false;
  }

  /**
   * Counts the recent times at which a source has fallen half an interval behind for lack of CPU.
   * With the barrier period, the lag then exceeds the interval.
   */
  private int countLagEpisodes(Execution execution, double utilization, long nowMillis) {
    long unreadAgeMillis =
        execution.getStatuses().stream()
            .mapToLong(status -> status.getSource().getUnreadAgeMillis())
            .max()
            .orElse(0);
    if (unreadAgeMillis <= settings.getCheckpointIntervalMillis() / 2) {
      hasCaughtUp = true;
    } else if (hasCaughtUp && utilization >= HIGH_UTILIZATION) {
      hasCaughtUp = false;
      lagStartTimesMillis.addLast(nowMillis);
    }
    lagStartTimesMillis.removeIf(startMillis -> nowMillis - startMillis > LAG_WINDOW_MILLIS);
    return lagStartTimesMillis.size();
  }

  private boolean tryGrow(int slotCount, int usableSlotCount) {
    int limit = Math.max(INITIAL_SLOT_COUNT, usableSlotCount / 2);
    if (slotCount >= Math.min(limit, usableSlotCount)) {
      return false;
    }
    targetSlotCount = Math.min(2 * slotCount, limit);
    return true;
  }

  /** Returns whether every slot is computing, and so none waits for a slow worker or resource. */
  static boolean areAllSlotsBusy(Collection<StreamTaskStatus> statuses, int slotCount) {
    Map<Integer, Double> utilizationsBySlot =
        statuses.stream()
            .collect(
                Collectors.groupingBy(
                    status -> status.getTask().getTaskIndex(),
                    Collectors.summingDouble(StreamTaskStatus::getCpuUtilization)));
    return utilizationsBySlot.values().stream().filter(value -> value >= HIGH_UTILIZATION).count()
        == slotCount;
  }
}
