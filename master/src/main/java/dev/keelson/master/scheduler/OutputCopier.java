package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.Assignment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Starts the attempts that copy outputs in the background, to storage or to other workers. */
final class OutputCopier {
  // Outputs share an object up to these limits, because an object costs milliseconds of CPU time.
  private static final long MAX_OBJECT_BYTES = 64 << 20;
  private static final int MAX_OBJECT_OUTPUT_COUNT = 1024;
  // Smaller objects measure an unknown upload rate sooner.
  private static final long MAX_FIRST_OBJECT_BYTES = 12 << 20;
  private static final int COPY_PRIORITY = 4;

  private final WorkerPool workers;
  private final AttemptTracker attempts;

  OutputCopier(WorkerPool workers, AttemptTracker attempts) {
    this.workers = workers;
    this.attempts = attempts;
  }

  /**
   * Starts an upload of {@code stage} on each worker that has none, and returns whether the stage
   * is complete.
   */
  boolean uploadOutputs(ScheduledStage stage, long nowMillis) {
    Map<ScheduledWorker, List<Integer>> taskIndexesByWorker = new LinkedHashMap<>();
    boolean isComplete = true;
    for (ScheduledTask task : stage.tasks) {
      isComplete &= task.storedOutput != null;
      OutputCopy copy = task.storedOutput == null ? task.findReachableCopy() : null;
      if (copy != null) {
        taskIndexesByWorker.computeIfAbsent(copy.worker(), _ -> new ArrayList<>()).add(task.index);
      }
    }
    taskIndexesByWorker.forEach(
        (worker, taskIndexes) -> startUpload(stage, worker, taskIndexes, nowMillis));
    return isComplete;
  }

  private static boolean isUploading(ScheduledWorker worker, ScheduledStage stage) {
    return worker.attempts.values().stream()
        .anyMatch(
            attempt -> attempt.kind == Assignment.Kind.UPLOAD && attempt.task.stage.equals(stage));
  }

  /** Uploads the first of {@code taskIndexes}, unless {@code worker} has an upload of the stage. */
  void startUpload(
      ScheduledStage stage, ScheduledWorker worker, List<Integer> taskIndexes, long nowMillis) {
    if (isUploading(worker, stage)) {
      return;
    }
    long meanBytes = stage.estimateOutputBytes(1);
    long objectBytes =
        workers.getUploadRate().isMeasured(nowMillis) || stage.needsChosenOutputs()
            ? MAX_OBJECT_BYTES
            : MAX_FIRST_OBJECT_BYTES;
    int outputCount = Math.clamp(objectBytes / Math.max(1, meanBytes), 1, MAX_OBJECT_OUTPUT_COUNT);
    List<Integer> group = taskIndexes.subList(0, Math.min(outputCount, taskIndexes.size()));
    startCopy(
        stage.tasks[group.getFirst()],
        worker,
        Assignment.newBuilder().setKind(Assignment.Kind.UPLOAD).addAllUploadTaskIndexes(group),
        nowMillis);
  }

  void cancelReplications(ScheduledTask task) {
    task.attempts.stream()
        .filter(attempt -> attempt.kind == Assignment.Kind.REPLICATE)
        .forEach(attempts::cancelAttempt);
  }

  void cancelUploads(ScheduledStage stage) {
    Arrays.stream(stage.tasks)
        .flatMap(task -> task.attempts.stream())
        .filter(attempt -> attempt.kind == Assignment.Kind.UPLOAD)
        .forEach(attempts::cancelAttempt);
  }

  /**
   * Copies an output to a worker that satisfies {@code condition}, unless a copy is in progress.
   */
  void startReplication(
      ScheduledTask task, OutputCopy source, Predicate<ScheduledWorker> condition, long nowMillis) {
    if (isReplicating(task)) {
      return;
    }
    ScheduledWorker target = workers.findNextWorker(condition);
    if (target != null) {
      Assignment.Builder assignment =
          Assignment.newBuilder()
              .setKind(Assignment.Kind.REPLICATE)
              .addSourceWorkerIndexes(source.worker().index);
      startCopy(task, target, assignment, nowMillis);
    }
  }

  private void startCopy(
      ScheduledTask task, ScheduledWorker worker, Assignment.Builder assignment, long nowMillis) {
    if (nowMillis >= task.stage.copyRetryMillis) {
      attempts.startAttempt(
          task, worker, AttemptReason.FIRST_RUN, assignment.setPriority(COPY_PRIORITY), nowMillis);
    }
  }

  private static boolean isReplicating(ScheduledTask task) {
    return task.attempts.stream()
        .anyMatch(attempt -> attempt.kind == Assignment.Kind.REPLICATE && attempt.worker.isAlive());
  }
}
