package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptStatus;
import dev.keelson.protocol.control.BatchCommand;
import dev.keelson.protocol.control.ProxyRange;
import dev.keelson.protocol.control.SliceHint;
import dev.keelson.protocol.plan.ExchangeSlice;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Starts and ends attempts, and keeps the counts that depend on them. */
final class AttemptTracker {
  // A slice of at most this many maps is located map by map.
  static final int MAX_HINTED_MAP_COUNT = 16;

  private final long epoch;
  private final WorkerPool workers;
  private final Outbox outbox;
  private final Set<Attempt> blockedAttempts = new LinkedHashSet<>();
  private long nextSequenceNumber;
  private int recoveryAttemptCount;

  AttemptTracker(long epoch, WorkerPool workers, Outbox outbox) {
    this.epoch = epoch;
    this.workers = workers;
    this.outbox = outbox;
  }

  /** Returns the number of attempts that run or queue for a slot and are not first runs. */
  int getRecoveryAttemptCount() {
    return recoveryAttemptCount;
  }

  List<Attempt> listBlockedAttempts() {
    return List.copyOf(blockedAttempts);
  }

  /** Completes {@code assignment}, which has its kind and options, and sends it. */
  void startAttempt(
      ScheduledTask task,
      ScheduledWorker worker,
      AttemptReason reason,
      Assignment.Builder assignment,
      long nowMillis) {
    ScheduledStage stage = task.stage;
    AttemptId id =
        AttemptId.newBuilder()
            .setStage(stage.key)
            .setTaskIndex(task.index)
            .setEpoch(epoch)
            .setSequenceNumber(nextSequenceNumber++)
            .build();
    outbox.sendDefinition(stage, worker);
    if (assignment.getKind() == Assignment.Kind.COMPUTE) {
      outbox.sendInputSources(stage, worker);
      assignment.setTask(task.getDefinition()).setSkipsSinks(stage.hasSinks && !task.needsSinks());
      assignment
          .setJobWeight(stage.job.options.weight())
          .setGroupName(stage.job.group.name())
          .setGroupPercent(stage.job.group.guaranteedPercent());
      addSliceHints(task, assignment);
      assignment.setEstimatedInputBytes(stage.inputs.estimateBytes(task));
      stage.statistics.recordAssignment(nowMillis);
      // Any worker may cache a broadcast again, as a relay for this task.
      stage.broadcastProducers.forEach(producer -> producer.broadcastEvictionRecipients.clear());
    } else if (assignment.getKind() == Assignment.Kind.DOWNLOAD) {
      assignment.setStoredOutput(Objects.requireNonNull(task.storedOutput));
    }
    outbox.getWorkerCommand(worker, assignment.getTask()).addAssignments(assignment.setAttempt(id));
    Attempt attempt =
        new Attempt(id, assignment.getKind(), task, worker, reason, assignment.getPriority());
    new FinishEstimator(nowMillis).recordAssignment(attempt);
    attempt.isIsolated = assignment.getIsIsolated();
    if (attempt.isIsolated) {
      stage.job.failureLog.recordChange(task);
    }
    trackAttempt(attempt, nowMillis);
  }

  /** Records an attempt that its worker already has. */
  void trackAttempt(Attempt attempt, long nowMillis) {
    ScheduledTask task = attempt.task;
    task.attempts = ScheduledTask.appendElement(task.attempts, attempt);
    attempt.assignmentMillis = nowMillis;
    task.stage.attemptCount++;
    task.stage.involvedWorkers.set(attempt.worker.index);
    attempt.worker.attempts.put(attempt.id, attempt);
    setNeedsSlot(attempt, attempt.isProducer());
    if (attempt.worker.slotAttempts.size() <= attempt.worker.getSlotCount()) {
      attempt.startMillis = nowMillis;
    }
  }

  void updateStatus(Attempt attempt, AttemptStatus status, long nowMillis) {
    boolean isBlocked = status.getState() == AttemptStatus.State.BLOCKED;
    attempt.blockedStatus = isBlocked ? status : null;
    attempt.startMillis = Attempt.NEVER;
    if (status.getState() == AttemptStatus.State.UPLOADING && !attempt.isUploading()) {
      attempt.uploadStartMillis = nowMillis;
      attempt.task.stage.uploads.addAttempt(attempt);
    }
    setNeedsSlot(attempt, attempt.isProducer() && !isBlocked && !attempt.isUploading());
    setBlocked(attempt, isBlocked);
    if (!isBlocked) {
      attempt.stuckSinceMillis = Attempt.NEVER;
      return;
    }

    ScheduledStage stage = attempt.task.stage;
    if (!attempt.task.readsSources && stage.pushedInputs.readsStage(status.getMissingStage())) {
      attempt.task.readsSources = true;
      stage.job.isLineageStale = true;
    }
    if (!attempt.hasMissedBroadcast
        && stage.broadcastProducers.contains(stage.job.findStage(status.getMissingStage()))) {
      attempt.hasMissedBroadcast = true;
      stage.job.isLineageStale = true;
    }
    attempt.needsAnnouncement |=
        !attempt.hasBeenBlocked
            || stage.getProducers().stream().anyMatch(producer -> producer.allowsEarlyReads);
    if (!attempt.hasBeenBlocked) {
      attempt.hasBeenBlocked = true;
      stage.job.isLineageStale = true;
    }
  }

  /** Forgets an attempt that has ended on its worker. */
  void removeAttempt(Attempt attempt) {
    ScheduledTask task = attempt.task;
    ScheduledWorker worker = attempt.worker;
    task.attempts = ScheduledTask.removeElements(task.attempts, attempt::equals);
    task.stage.attemptCount--;
    task.stage.uploads.removeAttempt(attempt);
    if (attempt.isComputing() && (worker.hasEnded || !worker.isAlive())) {
      task.stage.job.lostTaskMillis +=
          Math.max(0, worker.status.lastContactMillis() - attempt.startMillis);
    }
    worker.attempts.remove(attempt.id);
    setBlocked(attempt, false);
    setNeedsSlot(attempt, false);
    if (attempt.isIsolated) {
      worker.isolatedTask = null;
      task.stage.job.failureLog.recordChange(task);
    }
  }

  void cancelAttempt(Attempt attempt) {
    BatchCommand.Builder command = outbox.getWorkerCommand(attempt.worker);
    if (command.getAssignmentsCount() > 0) {
      // A worker applies cancellations before assignments, and this attempt may be among them.
      outbox.closeWorkerCommand(attempt.worker.index);
    }
    outbox.getWorkerCommand(attempt.worker).addCancellations(attempt.id);
    removeAttempt(attempt);
  }

  void cancelProducers(ScheduledTask task) {
    for (Attempt attempt : task.attempts) {
      if (attempt.isProducer()) {
        cancelAttempt(attempt);
      }
    }
  }

  private void setBlocked(Attempt attempt, boolean isBlocked) {
    if (isBlocked ? blockedAttempts.add(attempt) : blockedAttempts.remove(attempt)) {
      int producerChange = attempt.isProducer() ? (isBlocked ? 1 : -1) : 0;
      attempt.task.stage.blockedAttemptCount += producerChange;
      attempt.task.stage.job.blockedAttemptCount += producerChange;
      attempt.worker.blockedCounts.merge(
          attempt.task.stage,
          isBlocked ? 1 : -1,
          (count, change) -> count + change == 0 ? null : count + change);
    }
  }

  private void setNeedsSlot(Attempt attempt, boolean needsSlot) {
    Set<Attempt> slotAttempts = attempt.worker.slotAttempts;
    if (needsSlot ? slotAttempts.add(attempt) : slotAttempts.remove(attempt)) {
      int change = needsSlot ? 1 : -1;
      attempt.task.stage.job.slotAttemptCount += change;
      if (attempt.reason != AttemptReason.FIRST_RUN) {
        recoveryAttemptCount += change;
        attempt.task.stage.job.recoveryAttemptCount += change;
      }
      attempt.worker.recoveryAttemptCount += attempt.reason == AttemptReason.RECOVERY ? change : 0;
      workers.recordLoadChange(attempt.worker);
    }
  }

  private static void addSliceHints(ScheduledTask task, Assignment.Builder assignment) {
    for (ExchangeSlice slice : task.getDefinition().getSlicesList()) {
      if (task.stage.pushedInputs.findOwnership(task, slice) instanceof Ownership ownership) {
        SliceHint.Builder hint =
            assignment.addSliceHintsBuilder().setNodeIndex(slice.getNodeIndex()).setHasRuns(true);
        ownership.listOwners().forEach(owner -> hint.addWorkerIndexes(owner.index));
        continue;
      }
      ProxyRange range = task.stage.placement.findProxyRange(slice);
      if (range != null) {
        assignment.addSliceHints(
            SliceHint.newBuilder().setNodeIndex(slice.getNodeIndex()).setProxyRange(range));
        continue;
      }
      // A share of a hot partition has its maps on only a part of the sources.
      int sourceCount = task.stage.getProducer(slice).outputs.countSources();
      if (slice.getMapEnd() - slice.getMapStart()
          > Math.max(MAX_HINTED_MAP_COUNT, sourceCount / 2)) {
        continue;
      }
      Set<Integer> workerIndexes = new TreeSet<>();
      ScheduledTask[] maps = task.stage.getProducer(slice).tasks;
      for (int map = slice.getMapStart(); map < slice.getMapEnd(); map++) {
        OutputCopy copy = maps[map].findReachableCopy();
        if (copy != null) {
          workerIndexes.add(copy.worker().index);
        }
      }
      assignment.addSliceHints(
          SliceHint.newBuilder()
              .setNodeIndex(slice.getNodeIndex())
              .addAllWorkerIndexes(workerIndexes));
    }
  }
}
