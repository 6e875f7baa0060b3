package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.StoredOutput;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The scheduler's state of one task. A stage may have 300,000, so the lists are immutable. */
final class ScheduledTask {

  private static final int ISOLATION_CRASH_COUNT = 2;

  final ScheduledStage stage;
  final int index;
  List<Attempt> attempts = List.of();
  // The sizes from the first accepted result; null if the task is not known to have finished.
  long @Nullable [] exchangeRowCounts;
  // The result whose sink and result outputs the job commits.
  @Nullable AttemptResult sinkResult;
  // The worker that would report `sinkResult` to a new leader; null once the log has that result.
  @Nullable ScheduledWorker sinkWorker;
  boolean isLoggingSinkResult;
  // Whether the task probably finished under an earlier leader, or did in an earlier generation.
  boolean hasFinishedEarlier;
  // Whether an unfinished task or a later plan step reads the output.
  boolean isOutputNeeded;
  // Whether the task is in its job's ready tasks, runnable or watching an input.
  boolean isQueued;
  boolean hasHadStraggler;
  // Whether a backup of the first run is dispatched like a first run.
  boolean isBackupUrgent;
  // The worker from whose queue the task was moved, and its registration number then.
  @Nullable ScheduledWorker formerWorker;
  int formerRegistrationNumber;
  // Whether an attempt has failed to read runs, so that the next ones need the sources.
  boolean readsSources;
  // Where durable storage has the output.
  @Nullable StoredOutput storedOutput;
  boolean isUploadCorrupt;
  // The logged digest of a nondeterministic task.
  @Nullable Long chosenDigest;
  @Nullable FailureHistory failures;

  ScheduledTask(ScheduledStage stage, int index) {
    this.stage = stage;
    this.index = index;
  }

  Task getDefinition() {
    return stage.definition.getTasks(index);
  }

  /** Returns the mean run time of the stage's tasks, or more for a task with more input. */
  double estimateRunSeconds() {
    return stage.getMeanTaskSeconds() * Math.max(1, stage.getRelativeSize(this));
  }

  FailureHistory getOrCreateFailures() {
    if (failures == null) {
      failures = new FailureHistory();
    }
    return failures;
  }

  /** Includes a failed worker from which the task was moved, since it may have started there. */
  int countCrashes() {
    boolean hasFormerWorkerFailed =
        formerWorker != null
            && !formerWorker.status.lifecycle().isExitAnnounced()
            && (!formerWorker.isAlive()
                || formerWorker.registrationNumber != formerRegistrationNumber);
    return (failures == null ? 0 : failures.crashCount) + (hasFormerWorkerFailed ? 1 : 0);
  }

  /** Returns the unresponsive workers of the attempts that preceded an isolated one. */
  List<String> listSuspectWorkerIds() {
    if (attempts.stream().noneMatch(attempt -> attempt.isIsolated)) {
      return List.of();
    }
    return attempts.stream()
        .filter(
            attempt ->
                !attempt.isIsolated && !attempt.worker.isAlive() && attempt.mayHaveStoppedWorker())
        .map(attempt -> attempt.worker.status.getWorkerId())
        .toList();
  }

  /** Includes attempts on suspect workers, because a crash first appears as a disconnection. */
  int countPossibleCrashes() {
    int crashCount = countCrashes();
    for (Attempt attempt : attempts) {
      if (attempt.kind == Assignment.Kind.COMPUTE
          && !attempt.worker.isAlive()
          && !attempt.worker.status.lifecycle().isExitAnnounced()) {
        crashCount++;
      }
    }
    if (failures != null && failures.requiresIsolation) {
      return Math.max(crashCount, ISOLATION_CRASH_COUNT);
    }
    // A moved task can crash two workers at once, and their disconnections arrive one by one.
    return crashCount == 1 && formerWorker != null ? 2 : crashCount;
  }

  /** Returns whether the next attempt must run alone on its worker. */
  boolean requiresIsolation() {
    return (failures != null && failures.requiresIsolation)
        || countPossibleCrashes()
            >= ISOLATION_CRASH_COUNT + stage.job.failureLog.countExtraCrashes();
  }

  boolean hasFailedOn(ScheduledWorker worker) {
    return failures != null && failures.failedWorkers.contains(worker);
  }

  boolean hasCrashedOn(ScheduledWorker worker) {
    return failures != null && failures.crashedWorkerIds.contains(worker.status.getWorkerId());
  }

  boolean isOutputAvailable() {
    return stage.outputs.isAvailable(this);
  }

  List<OutputCopy> getCopies() {
    return stage.outputs.getCopies(this);
  }

  boolean needsSinks() {
    return stage.hasSinks && sinkResult == null && !stage.isDiscarded();
  }

  /** Returns whether the job cannot finish unless an attempt of this task finishes. */
  boolean isOutstanding() {
    return needsSinks() || (isOutputNeeded && !isOutputAvailable());
  }

  /** Returns whether the task needs a new attempt. */
  boolean needsAttempt() {
    if (!isOutstanding()
        || stage.undecidedResults.containsKey(this)
        || stage.job.failureLog.hasUnreportedAttempt(this)) {
      return false;
    }
    for (Attempt attempt : attempts) {
      // An isolated attempt on a suspect worker may have caused the crash that fails the job.
      if (attempt.isReliable()
          || (attempt.isIsolated && !attempt.worker.isAlive() && attempt.mayHaveStoppedWorker())) {
        return false;
      }
    }
    // A backup with the chosen digest replaces a suspect worker's copy. With another digest it
    // would discard the descendants, which a pause must not cause.
    return !stage.hasDivergentRerun || canDownload() || needsSinks() || !hasCopyOnSuspectWorker();
  }

  /** Returns whether an attempt that computes this task will still have to fetch inputs. */
  boolean needsInputs() {
    for (Attempt attempt : attempts) {
      if (attempt.isReliable() && attempt.kind == Assignment.Kind.COMPUTE) {
        return attempt.hasBeenBlocked && isOutstanding();
      }
    }
    return needsAttempt() && !canDownload();
  }

  boolean canDownload() {
    return storedOutput != null && !isUploadCorrupt && !needsSinks();
  }

  AttemptReason getAttemptReason() {
    if (isBackupUrgent && exchangeRowCounts == null) {
      return AttemptReason.FIRST_RUN;
    }
    // Until the stage has finished, suspect workers may return before anything waits for them. A
    // single one is probably restarting or collecting garbage.
    boolean isUrgent = stage.isFinished() && stage.outputs.countSuspectSources() > 1;
    if ((hasCopyOnSuspectWorker() && !isUrgent)
        || attempts.stream().anyMatch(Attempt::isProducer)) {
      return AttemptReason.BACKUP;
    }
    return exchangeRowCounts == null && storedOutput == null && !hasFinishedEarlier
        ? AttemptReason.FIRST_RUN
        : AttemptReason.RECOVERY;
  }

  @Nullable OutputCopy findReachableCopy() {
    for (OutputCopy copy : getCopies()) {
      if (copy.isReachable()) {
        return copy;
      }
    }
    return null;
  }

  /** Returns a task with an unavailable output for which this task has to wait before it starts. */
  @Nullable ScheduledTask findUnavailableInput() {
    for (ScheduledStage producer : stage.getRequiredBroadcastProducers()) {
      ScheduledTask input = producer.findAwaitedOutput(0, producer.tasks.length);
      if (input != null) {
        return input;
      }
    }
    for (ExchangeSlice slice : getDefinition().getSlicesList()) {
      ScheduledTask input =
          stage.getProducer(slice).findAwaitedOutput(slice.getMapStart(), slice.getMapEnd());
      if (input != null && stage.pushedInputs.findOwnership(this, slice) == null) {
        return input;
      }
    }
    return null;
  }

  /** Returns the single outputs that this task and few others read, the largest first. */
  List<ScheduledTask> listForwardedInputs() {
    List<ScheduledTask> inputs = new ArrayList<>();
    for (ExchangeSlice slice : getDefinition().getSlicesList()) {
      ScheduledStage producer = stage.getProducer(slice);
      if (slice.getMapEnd() - slice.getMapStart() == 1
          && stage.tasks.length <= 2 * producer.tasks.length) {
        inputs.add(producer.tasks[slice.getMapStart()]);
      }
    }
    inputs.sort(Comparator.comparingLong(input -> -input.stage.statistics.getByteCount()));
    return inputs;
  }

  String describeTask() {
    return "task %d of stage %d (%s)".formatted(index, stage.id, stage.definition.getName());
  }

  private boolean hasCopyOnSuspectWorker() {
    for (OutputCopy copy : getCopies()) {
      if (copy.isRegistered() && !copy.worker().isAlive()) {
        return true;
      }
    }
    return false;
  }

  static <T> List<T> appendElement(List<T> list, T element) {
    return list.isEmpty()
        ? List.of(element)
        : Stream.concat(list.stream(), Stream.of(element)).toList();
  }

  static <T> List<T> removeElements(List<T> list, Predicate<T> condition) {
    if (list.size() <= 1) {
      return list.isEmpty() || condition.test(list.getFirst()) ? List.of() : list;
    }
    return list.stream().filter(condition.negate()).toList();
  }
}
