package dev.keelson.master.scheduler;

import java.util.BitSet;

/**
 * Confines a shuffle stage to a part of a large cluster. On k workers it takes its CPU time divided
 * by k, and makes its readers send k requests each, so the best k is the square root of the ratio
 * of the two costs. See journal/stage-latency.md.
 */
final class WorkerLimit {

  private static final double MIN_TASK_SECONDS = 0.008;
  // A more expensive stage is confined only if it has little input and needs at most a third of the
  // workers, because its estimate may be too low.
  private static final double MAX_CHEAP_STAGE_SECONDS = 60;
  // Tasks that take this many times longer than assumed double the best worker count.
  private static final double MAX_ESTIMATE_ERROR = 4;
  private static final int MIN_WORKER_COUNT = 64;

  private final BitSet admittedWorkers = new BitSet();
  private int maxWorkerCount = Integer.MAX_VALUE;
  private boolean isRequestBound;
  private double taskSeconds;

  /** Forgets the admitted workers, so that others can replace those that have failed. */
  void resetLimit(ScheduledStage stage, int clusterWorkerCount, double requestSeconds) {
    admittedWorkers.clear();
    taskSeconds = Math.max(stage.getMeanTaskSeconds(), MIN_TASK_SECONDS);
    double seconds = taskSeconds * stage.tasks.length;
    int bestCount = Math.max(MIN_WORKER_COUNT, (int) Math.sqrt(seconds / requestSeconds));
    int unlimitedCount = Math.min(clusterWorkerCount, stage.tasks.length);
    boolean isLimited =
        bestCount < unlimitedCount
            && (seconds <= MAX_CHEAP_STAGE_SECONDS
                || (bestCount <= unlimitedCount / 3
                    && RequestCost.hasSmallAnswers(stage, unlimitedCount)))
            && stage.tasks[0].getDefinition().getSlicesList().stream()
                .anyMatch(slice -> slice.getMapEnd() - slice.getMapStart() > bestCount);
    maxWorkerCount = isLimited ? bestCount : Integer.MAX_VALUE;
    int sourceCount = stage.countShuffleSources();
    isRequestBound =
        isLimited
            || (sourceCount >= RequestCost.MIN_SOURCE_COUNT
                && sourceCount * requestSeconds > taskSeconds);
  }

  /** Returns whether the finished tasks show that the stage deserves many more workers. */
  boolean isTooLow(ScheduledStage stage) {
    return isLimited() && stage.getMeanTaskSeconds() > MAX_ESTIMATE_ERROR * taskSeconds;
  }

  /** Returns whether a round of requests to the stage's sources takes longer than a task. */
  boolean isRequestBound() {
    return isRequestBound;
  }

  boolean isLimited() {
    return maxWorkerCount != Integer.MAX_VALUE;
  }

  int getMaxWorkerCount() {
    return maxWorkerCount;
  }

  boolean admitsWorker(int workerIndex) {
    return !isLimited()
        || admittedWorkers.get(workerIndex)
        || admittedWorkers.cardinality() < maxWorkerCount;
  }

  void addWorker(int workerIndex) {
    admittedWorkers.set(workerIndex);
  }
}
