package dev.keelson.master.scheduler;

/** How many of a queue's tasks each slot should have waiting behind its running task. */
final class QueueDepth {
  private static final double MAX_QUEUED_SECONDS = 4;
  private static final int MAX_DEPTH = 32;
  private static final int MAX_REQUEST_BOUND_DEPTH = 128;
  private static final double DURATION_PRECISION = 0.01;

  private final boolean isRequestBound;
  private final int maxDepth;
  // The time until all tasks have finished, as a multiple of a task's time on an average worker.
  private final double duration;

  /** Computes the depths after the first waiting task has been taken from {@code queue}. */
  QueueDepth(TaskQueue queue, WorkerPool workers) {
    int taskCount = queue.getSize() + 1;
    isRequestBound = queue.stage.workerLimit.isRequestBound();
    double timeLimit = MAX_QUEUED_SECONDS / Math.max(1e-3, queue.stage.getMeanTaskSeconds());
    maxDepth = (int) Math.clamp(timeLimit, 1, isRequestBound ? MAX_REQUEST_BOUND_DEPTH : MAX_DEPTH);
    // Normally the remainder of the division goes to the workers that finish first. If that would
    // cost more in requests than it gains, all tasks are divided at once by the workers' speeds.
    duration =
        isRequestBound
            ? findMinDuration(taskCount, queue.stage, workers)
            : 1 + (double) taskCount / workers.getSlotCount();
  }

  int getDepth(ScheduledWorker worker) {
    return computeDepth(worker, duration);
  }

  private int computeDepth(ScheduledWorker worker, double candidateDuration) {
    double slowdown = isRequestBound ? worker.speed.getSlowdown() : 1;
    return (int) Math.clamp(candidateDuration / slowdown - 1, 1, maxDepth);
  }

  private double findMinDuration(int taskCount, ScheduledStage stage, WorkerPool workers) {
    double low = 0;
    double high = 2.0 * (maxDepth + 1);
    while (high - low > DURATION_PRECISION) {
      double middle = (low + high) / 2;
      long capacity = 0;
      for (ScheduledWorker worker : workers.getUsableWorkers()) {
        if (stage.workerLimit.admitsWorker(worker.index)) {
          capacity += (long) worker.getSlotCount() * computeDepth(worker, middle);
        }
      }
      if (capacity >= taskCount) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return high;
  }
}
