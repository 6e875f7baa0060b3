package dev.keelson.master.scheduler;

import dev.keelson.master.membership.Exclusion;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Copies outputs off the workers that are leaving, or that are excluded with {@link
 * Exclusion.OutputAccess#COPIED}. A worker may be killed at any moment of its drain, so its most
 * valuable outputs go first. See journal/preemptible-workers.md.
 */
final class OutputEvacuator {
  // The copies from one worker share its bandwidth, so with all in flight none might finish.
  private static final long MAX_IN_FLIGHT_BYTES = 256 << 20;
  private static final int MIN_IN_FLIGHT_COUNT = 2;
  // Outputs stay readable while they are copied, whereas readers wait for a recovery, whose
  // estimate also omits its transfers. See journal/gray-failures.md.
  private static final double MAX_COPY_TO_RECOVERY_RATIO = 3;

  /**
   * An output without a copy on a worker that retains it.
   *
   * @param isLive whether an unfinished task or a later plan step reads it
   * @param secondsPerByte the task time that a byte of its copy saves
   * @param recoverySeconds how long its readers wait if it is lost
   */
  private record Output(
      ScheduledTask task,
      OutputCopy copy,
      boolean isLive,
      double secondsPerByte,
      double recoverySeconds) {}

  private static final Comparator<Output> VALUE_ORDER =
      Comparator.comparing((Output output) -> !output.task().canDownload())
          .thenComparing(Output::isLive)
          .thenComparing(output -> output.task().stage.needsChosenOutputs())
          .thenComparingDouble(Output::secondsPerByte)
          .reversed();

  private final WorkerPool workers;
  private final OutputCopier copier;
  private final LineageCheckpointer checkpointer;

  OutputEvacuator(WorkerPool workers, OutputCopier copier, LineageCheckpointer checkpointer) {
    this.workers = workers;
    this.copier = copier;
    this.checkpointer = checkpointer;
  }

  /**
   * Starts the next copies, and decides which workers are drained. The lineage must be up to date.
   */
  void evacuateOutputs(Collection<ScheduledJob> jobs, long nowMillis) {
    Map<ScheduledWorker, List<Output>> outputsBySource = new LinkedHashMap<>();
    BitSet sourceIndexes = new BitSet();
    for (ScheduledWorker worker : workers.getWorkers()) {
      if (worker.isAlive() && !worker.retainsOutputs()) {
        outputsBySource.put(worker, new ArrayList<>());
        sourceIndexes.set(worker.index);
      }
    }
    if (outputsBySource.isEmpty()) {
      return;
    }
    boolean hasSpace =
        workers.getUsableWorkers().stream().anyMatch(worker -> !worker.disk.isUnderPressure());
    BitSet undrainedWorkers = new BitSet();
    for (ScheduledJob job : jobs) {
      for (Output output : listOutputs(job, sourceIndexes, hasSpace)) {
        Objects.requireNonNull(outputsBySource.get(output.copy().worker())).add(output);
      }
      // Such a result has neither an attempt nor a copy until the log has its digest.
      job.stages.stream()
          .filter(stage -> !stage.isDiscarded())
          .flatMap(stage -> stage.undecidedResults.values().stream())
          .flatMap(List::stream)
          .forEach(reported -> undrainedWorkers.set(reported.copy().worker().index));
      checkpointer.logDrainingSinkResults(job, undrainedWorkers);
    }
    outputsBySource.forEach(
        (source, outputs) -> {
          outputs.sort(VALUE_ORDER);
          if (workers.getSlotCount() == 0 && source.status.lifecycle().isExitAnnounced()) {
            outputs.removeIf(output -> !needsUpload(output));
            startUploads(source, outputs, nowMillis);
          } else if (isRecomputationFaster(source, outputs, nowMillis)) {
            workers.setOutputAccess(source, Exclusion.OutputAccess.NONE);
            outputs.forEach(output -> copier.cancelReplications(output.task()));
          } else {
            startReplications(source, outputs, hasSpace, nowMillis);
          }
          outputs.forEach(
              output ->
                  output
                      .task()
                      .getCopies()
                      .forEach(copy -> undrainedWorkers.set(copy.worker().index)));
        });
    for (ScheduledWorker source : outputsBySource.keySet()) {
      source.isDrained =
          source.status.isLeaving()
              && source.attempts.isEmpty()
              && !undrainedWorkers.get(source.index);
    }
  }

  /** Omits the outputs that only a recovery would read, unless they can stay on their targets. */
  private List<Output> listOutputs(ScheduledJob job, BitSet sourceIndexes, boolean hasSpace) {
    List<Output> outputs = new ArrayList<>();
    List<ScheduledStage> stages =
        job.stages.stream()
            .filter(
                stage ->
                    stage.mayBeNeeded && stage.outputs.getSourceWorkers().intersects(sourceIndexes))
            .toList();
    if (stages.isEmpty()) {
      return outputs;
    }
    Predicate<ScheduledTask> liveOutputs = Lineage.findLiveOutputs(job);
    RecoveryCosts costs = new RecoveryCosts(job, workers);
    for (ScheduledStage stage : stages) {
      double secondsPerByte =
          costs.getLineageSeconds(stage)
              / Math.max(1, stage.estimateOutputBytes(stage.tasks.length));
      for (ScheduledTask task : stage.tasks) {
        OutputCopy copy = task.findReachableCopy();
        if (copy == null || copy.worker().retainsOutputs()) {
          continue;
        }
        boolean isLive = liveOutputs.test(task);
        if (task.getCopies().stream()
            .anyMatch(other -> other.isReachable() && other.worker().retainsOutputs())) {
          if (copy.worker().isPartlyReachable()) {
            stage.outputs.removeCopies(task, copy::equals);
          }
        } else if (isLive
            || (copy.worker().status.isLeaving() && hasSpace && !stage.hasEvictedOutputs)) {
          // The loss of a nondeterministic output may restart all its descendants.
          double recoverySeconds =
              stage.needsChosenOutputs() && !task.canDownload()
                  ? Double.POSITIVE_INFINITY
                  : costs.getWallSeconds(stage);
          outputs.add(new Output(task, copy, isLive, secondsPerByte, recoverySeconds));
        }
      }
    }
    return outputs;
  }

  /**
   * Returns whether to give up the {@code outputs} of a slow worker. The time that the copies have
   * taken counts too, so a wrong rate costs a bounded multiple of the recomputation.
   */
  private static boolean isRecomputationFaster(
      ScheduledWorker source, List<Output> outputs, long nowMillis) {
    if (outputs.isEmpty() || !source.status.isSlow()) {
      source.evacuationStartMillis = Attempt.NEVER;
      return false;
    }
    if (source.evacuationStartMillis == Attempt.NEVER) {
      source.evacuationStartMillis = nowMillis;
    }
    double copySeconds =
        (nowMillis - source.evacuationStartMillis) / 1e3
            + outputs.stream().mapToLong(output -> output.task().stage.estimateOutputBytes(1)).sum()
                / source.status.exclusion().orElseThrow().outputBytesPerSecond();
    return outputs.stream()
        .allMatch(output -> MAX_COPY_TO_RECOVERY_RATIO * output.recoverySeconds() < copySeconds);
  }

  private void startReplications(
      ScheduledWorker source, List<Output> outputs, boolean hasSpace, long nowMillis) {
    long inFlightBytes = 0;
    for (int index = 0;
        index < outputs.size()
            && (index < MIN_IN_FLIGHT_COUNT || inFlightBytes < MAX_IN_FLIGHT_BYTES);
        index++) {
      Output output = outputs.get(index);
      inFlightBytes += output.task().stage.estimateOutputBytes(1);
      copier.startReplication(
          output.task(),
          output.copy(),
          target ->
              !source.disconnectedReaders.get(target.index)
                  && !(hasSpace && target.disk.isUnderPressure()),
          nowMillis);
    }
  }

  private static boolean needsUpload(Output output) {
    ScheduledStage stage = output.task().stage;
    return output.isLive()
        && output.task().storedOutput == null
        && stage.job.options.allowsCheckpoints()
        && stage.checkpointState != ScheduledStage.CheckpointState.OBSOLETE;
  }

  /** While no worker can take the outputs, durable storage keeps them for the next workers. */
  private void startUploads(ScheduledWorker source, List<Output> outputs, long nowMillis) {
    if (outputs.isEmpty()) {
      return;
    }
    ScheduledStage stage = outputs.getFirst().task().stage;
    if (stage.checkpointState == ScheduledStage.CheckpointState.NONE) {
      stage.checkpointState = ScheduledStage.CheckpointState.PAUSED;
    }
    copier.startUpload(
        stage,
        source,
        outputs.stream()
            .map(Output::task)
            .filter(task -> task.stage.equals(stage))
            .map(task -> task.index)
            .toList(),
        nowMillis);
  }
}
