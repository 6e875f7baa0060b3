package dev.keelson.master.scheduler;

import dev.keelson.master.membership.WorkerStatus;
import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptFailure;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.AttemptStatus;
import dev.keelson.protocol.control.BatchReport;
import dev.keelson.protocol.control.PartitionHistogram;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.control.SubscriptionStatus;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Applies what workers report, and what the failure detector concludes about them. */
final class ReportHandler {
  private final Map<String, ScheduledJob> jobs;
  private final WorkerPool workers;
  private final AttemptTracker attempts;
  private final ResultRecorder results;
  private final SubscriptionTracker subscriptions;
  private final FailurePolicy failurePolicy;
  private final Outbox outbox;

  ReportHandler(
      Map<String, ScheduledJob> jobs,
      WorkerPool workers,
      AttemptTracker attempts,
      ResultRecorder results,
      SubscriptionTracker subscriptions,
      FailurePolicy failurePolicy,
      Outbox outbox) {
    this.subscriptions = subscriptions;
    this.jobs = jobs;
    this.workers = workers;
    this.attempts = attempts;
    this.results = results;
    this.failurePolicy = failurePolicy;
    this.outbox = outbox;
  }

  /** Replaces everything that is known about the worker with {@code state}. */
  void registerWorker(WorkerStatus status, BatchReport state, long nowMillis) {
    ScheduledWorker worker = workers.getOrAddWorker(status);
    if (!worker.status.hasIncarnationOf(status.descriptor())) {
      endAttempts(worker, status.descriptor().getFollowsOrderlyStop());
      worker.disconnectedReaders.clear();
    }
    setStatus(worker, status);
    worker.registrationNumber++;
    worker.isDrained = false;
    worker.hasEnded = false;
    workers.recordChange();
    workers.getUploadRate().recordUpload(state.getSlowUpload(), nowMillis);
    outbox.discardWorkerCommands(worker.index);
    for (ScheduledJob job : jobs.values()) {
      for (ScheduledStage stage : job.stages) {
        stage.definitionRecipients.clear(worker.index);
        stage.sourceRecipients.clear(worker.index);
        stage.broadcastEvictionRecipients.clear(worker.index);
      }
    }
    Set<Attempt> unreportedAttempts = new LinkedHashSet<>(worker.attempts.values());
    state
        .getStatusesList()
        .forEach(reported -> unreportedAttempts.remove(worker.attempts.get(reported.getAttempt())));
    restoreAttempts(worker, state, nowMillis);
    // Their assignments, or their failures, were lost with the previous connection.
    unreportedAttempts.stream()
        .filter(attempt -> worker.attempts.containsKey(attempt.id))
        .forEach(attempts::removeAttempt);
  }

  /** Adds the running and finished attempts of a registration's {@code state}. */
  void restoreAttempts(ScheduledWorker worker, BatchReport state, long nowMillis) {
    for (AttemptStatus status : state.getStatusesList()) {
      AttemptId id = status.getAttempt();
      ScheduledTask task = findTask(worker, id);
      if (task != null && !worker.attempts.containsKey(id)) {
        Attempt attempt =
            new Attempt(id, status.getKind(), task, worker, task.getAttemptReason(), 0);
        attempts.trackAttempt(attempt, nowMillis);
        task.stage.job.failureLog.recordReport(attempt);
      }
    }
    for (ScheduledJob job : jobs.values()) {
      job.failureLog.recordRegistration(worker.status.getWorkerId());
      if (worker.status.descriptor().getFollowsOrderlyStop()) {
        job.failureLog.recordOrderlyStop(worker.status.getWorkerId());
      }
    }
    applyReport(worker, state, true, nowMillis);
  }

  void updateWorker(WorkerStatus status) {
    ScheduledWorker worker = workers.getOrAddWorker(status);
    WorkerStatus previous = worker.status;
    setStatus(worker, status);
    if (previous.isExcluded() && !status.isExcluded()) {
      worker.evacuationStartMillis = Attempt.NEVER;
      worker.disconnectedReaders.clear();
    }
    if (status.liveness().hasExited() || status.isLost()) {

      endAttempts(worker, false);
    }
    if (status.isLost()) {
      worker.registrationNumber++;
    }
    // A short silence changes nothing for batch tasks, and a change costs a lineage pass per job.
    if (!previous.isAvailable() || !status.isAvailable()) {
      workers.recordChange();
    }
  }

  private void setStatus(ScheduledWorker worker, WorkerStatus status) {
    if (worker.isAlive() && !status.isAlive() && !worker.isDrained) {
      worker.lossMillis = status.lastContactMillis();
      workers.getLossRate().recordLoss(worker.lossMillis);
    } else if (status.isAlive() && worker.lossMillis != Attempt.NEVER) {
      if (status.hasIncarnationOf(worker.status.descriptor())) {
        workers.getLossRate().retractLoss(worker.lossMillis);
      }
      worker.lossMillis = Attempt.NEVER;
    }
    worker.status = status;
  }

  void applyReport(
      ScheduledWorker worker, BatchReport report, boolean isRegistration, long nowMillis) {
    if (report.hasDiskUsage()
        && worker.disk.updateUsage(report.getDiskUsage(), worker.getSlotCount())) {
      workers.readmitWorker(worker);
    }
    for (AttemptStatus status : report.getStatusesList()) {
      Attempt attempt = worker.attempts.get(status.getAttempt());
      if (attempt != null) {
        boolean hadSlot = worker.slotAttempts.contains(attempt);
        attempts.updateStatus(attempt, status, nowMillis);
        if (hadSlot && attempt.isUploading()) {
          recordVacancy(attempt);
        }
      }
    }
    for (PartitionHistogram histogram : report.getHistogramsList()) {
      ScheduledJob job = jobs.get(histogram.getStage().getJobId());
      ScheduledStage stage = job == null ? null : job.findStage(histogram.getStage());
      if (stage != null) {
        stage.statistics.addHistogram(histogram);
      }
    }
    for (AttemptResult result : report.getResultsList()) {
      applyResult(worker, result, isRegistration, nowMillis);
    }
    for (AttemptFailure failure : report.getFailuresList()) {
      Attempt attempt = worker.attempts.get(failure.getAttempt());
      if (attempt != null) {
        attempts.removeAttempt(attempt);
        failurePolicy.recordFailure(attempt, failure.getFailure(), nowMillis);
      }
    }
    for (SubscriptionStatus status : report.getSubscriptionsList()) {
      StageKey key = status.getSubscription().getStage();
      ScheduledJob job = jobs.get(key.getJobId());
      if (job != null && job.findStage(key) instanceof ScheduledStage stage) {
        subscriptions.applyStatus(stage, worker, status, isRegistration, nowMillis);
      } else if (job != null) {
        outbox.releaseStage(worker.index, key);
      }
    }
    for (AttemptId id : report.getLostOutputsList()) {
      ScheduledTask task = findTask(worker, id);
      if (task != null) {
        Predicate<OutputCopy> isLost =
            copy -> copy.worker().equals(worker) && copy.attemptId().equals(id);
        task.stage.outputs.removeCopies(task, isLost);
        task.stage
            .undecidedResults
            .getOrDefault(task, new ArrayList<>())
            .removeIf(reported -> isLost.test(reported.copy()));
      }
    }
  }

  private void applyResult(
      ScheduledWorker worker, AttemptResult result, boolean isRegistration, long nowMillis) {
    Attempt attempt = worker.attempts.get(result.getAttempt());
    boolean isNew = attempt == null ? !isRegistration : !attempt.hasReportedExchanges;
    if (attempt != null && result.getPrecedesSinks() && attempt.isUploading()) {
      attempt.hasReportedExchanges = true;
    } else if (attempt != null) {
      attempts.removeAttempt(attempt);
      if (attempt.isUploading()) {
        attempt.task.stage.uploads.recordUpload(attempt, nowMillis);
      } else if (attempt.isProducer()) {
        recordVacancy(attempt);
      }
    }
    if (result.getKind() == Assignment.Kind.UPLOAD) {
      workers.getUploadRate().recordUpload(result, nowMillis);
    }
    ScheduledTask task = findTask(worker, result.getAttempt());
    if (task != null) {
      if (attempt != null
          && isNew
          && attempt.kind == Assignment.Kind.COMPUTE
          && task.stage.statistics.getFinishedTaskCount() > 0) {
        workers.recordRunTime(worker, task, result.getRunTimeMicros() / 1e6);
        FinishEstimator.recordResult(attempt, result);
      }
      results.recordResult(task, worker, result, isNew, nowMillis);
    }
  }

  private static void recordVacancy(Attempt attempt) {
    if (attempt.worker.slotAttempts.size() >= attempt.worker.getSlotCount()) {
      attempt.task.stage.job.vacatedWorkers.add(attempt.worker);
    }
  }

  /** Returns the task of {@code id}. If its generation is outdated, the worker deletes the data. */
  private @Nullable ScheduledTask findTask(ScheduledWorker worker, AttemptId id) {
    ScheduledJob job = jobs.get(id.getStage().getJobId());
    if (job == null) {
      return null;
    }
    ScheduledStage stage = job.findStage(id.getStage());
    if (stage == null) {
      outbox.getWorkerCommand(worker).addCancellations(id).addReleases(id.getStage());
      return null;
    }
    return stage.tasks[id.getTaskIndex()];
  }

  private void endAttempts(ScheduledWorker worker, boolean isOrderlyStop) {
    List<Attempt> endedAttempts = List.copyOf(worker.attempts.values());
    if (isOrderlyStop) {
      endedAttempts.forEach(failurePolicy::recordLoss);
    } else if (!worker.hasEnded || !endedAttempts.isEmpty()) {
      failurePolicy.recordCrash(worker, endedAttempts);
    }
    worker.hasEnded = true;
    endedAttempts.forEach(attempts::removeAttempt);
  }
}
