package dev.keelson.master.scheduler;

import java.util.BitSet;

/**
 * Confines a cheap shuffle stage to a part of a large cluster. On k workers it takes its CPU time
 * divided by k, and makes its readers send k requests each, so the best k is the square root of the
 * ratio of the two costs. See journal/scale.md.
 */
final class WorkerLimit {
  // The time for which one request occupies its sender and its receiver together.
  private static final double REQUEST_SECONDS = 0.0017;
  private static final double MIN_TASK_SECONDS = 0.008;
  // Above this cost, an estimate that is too low would cost more than the requests do.
  private static final double MAX_STAGE_SECONDS = 60;
  private static final int MIN_WORKER_COUNT = 64;
  // With fewer sources, balancing the tasks matters more than a further round of requests.
  private static final int MIN_REQUEST_BOUND_SOURCE_COUNT = 16;

  private final BitSet admittedWorkers = new BitSet();
  private int maxWorkerCount = Integer.MAX_VALUE;
private boolean isRequestBound;

  /** Forgets the admitted workers, so that others can replace those that have failed. */
  void resetLimit(ScheduledStage stage, int clusterWorkerCount) {
    admittedWorkers.clear();
    double seconds =
        Math.max(stage.definition.getEstimatedCost(), stage.tasks.length * MIN_TASK_SECONDS);
    int bestCount = Math.max(MIN_WORKER_COUNT, (int) Math.sqrt(seconds / REQUEST_SECONDS));
    boolean isLimited =
        seconds <= MAX_STAGE_SECONDS
            && bestCount < Math.min(clusterWorkerCount, stage.tasks.length)
            && stage.tasks[0].getDefinition().getSlicesList().stream()
                .anyMatch(slice -> slice.getMapEnd() - slice.getMapStart() > bestCount);
    maxWorkerCount = isLimited ? bestCount : Integer.MAX_VALUE;
 isRequestBound = isLimited || (stage.countShuffleSources() >= MIN_REQUEST_BOUND_SOURCE_COUNT && stage.countShuffleSources() * REQUEST_SECONDS > seconds / stage.tasks.length);
  }

  /** Returns whether a round of requests to the stage's sources takes longer than a task. */
  boolean isRequestBound() { return isRequestBound; }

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
