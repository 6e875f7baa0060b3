package dev.keelson.master.stream;

import dev.keelson.protocol.control.StreamTaskStatus;
import dev.keelson.protocol.plan.StreamSettings;
import java.util.Collections;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Sizes a job whose script sets no parallelism. The job starts small, doubles while a stage is
 * short of CPU and the backlog will not drain soon, and halves again after a long time of low load.
 */
final class ParallelismPolicy {
  static final int INITIAL_SLOT_COUNT = 4;
  static final long GROWTH_DELAY_MILLIS = 30_000;
  static final long SHRINK_DELAY_MILLIS = 10 * 60_000;

  private static final double HIGH_UTILIZATION = 0.7;
  private static final double LOW_UTILIZATION = 0.2;

  /** A backlog that drains within this time at the current rate is not worth a restore. */
  private static final long MIN_DRAIN_TIME_MILLIS = 60_000;

  private final StreamSettings settings;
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
    if (overloadMillis >= GROWTH_DELAY_MILLIS) {
      double drainedPerMillisecond = (double) (overloadStartBacklog - backlog) / overloadMillis;
      int limit = Math.max(INITIAL_SLOT_COUNT, usableSlotCount / 2);
      if (backlog > drainedPerMillisecond * MIN_DRAIN_TIME_MILLIS
          && slotCount < Math.min(limit, usableSlotCount)) {
        targetSlotCount = Math.min(2 * slotCount, limit);
        return true;
      }
    } else if (nowMillis - underloadStartMillis >= SHRINK_DELAY_MILLIS
        && slotCount > INITIAL_SLOT_COUNT) {
      targetSlotCount = Math.max(INITIAL_SLOT_COUNT, slotCount / 2);
      return true;
    }
    return false;
  }
}
