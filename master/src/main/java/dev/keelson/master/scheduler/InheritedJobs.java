package dev.keelson.master.scheduler;

import com.google.common.collect.Iterables;
import dev.keelson.protocol.control.BatchReport;
import dev.keelson.protocol.control.StageKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The jobs of earlier epochs, until their tasks are restored. What workers report about them is
 * deferred until their plans are read, and is then applied in small steps, so that stream jobs and
 * new small jobs need not wait for it.
 *
 * <p>Invariant: the reports of one worker about inherited jobs are applied in their order.
 */
final class InheritedJobs {
  /** Bounds the time for which one step delays the leader's other events. */
  private static final int ATTEMPTS_PER_STEP = 250;

  private final Set<String> jobIds = new HashSet<>();
  // The first report of each worker is from its latest registration.
  private final SequencedMap<Integer, List<BatchReport>> deferredReportsByWorkerIndex =
      new LinkedHashMap<>();

  private boolean hasUnreadPlans;

  void addJobs(Collection<String> inheritedJobIds) {
    jobIds.addAll(inheritedJobIds);
    hasUnreadPlans = true;
  }

  void markPlansRead() {
    hasUnreadPlans = false;
  }

  boolean containsJob(String jobId) {
    return jobIds.contains(jobId);
  }

  /** Returns the part of a registration's {@code state} that is not deferred. */
  BatchReport deferRegistration(int workerIndex, BatchReport state) {
    if (!jobIds.isEmpty()) {
      deferredReportsByWorkerIndex.put(workerIndex, new ArrayList<>());
    }
    return deferReport(workerIndex, state);
  }

  /** Returns the part of {@code report} that is not deferred. */
  BatchReport deferReport(int workerIndex, BatchReport report) {
    List<BatchReport> deferredReports = deferredReportsByWorkerIndex.get(workerIndex);
    if (deferredReports == null) {
      return report;
    }
    Predicate<StageKey> isInherited = stage -> jobIds.contains(stage.getJobId());
    deferredReports.add(filterReport(report, isInherited).clearDiskUsage().build());
    return filterReport(report, isInherited.negate()).build();
  }

  void discardReports(int workerIndex) {
    deferredReportsByWorkerIndex.remove(workerIndex);
  }

  boolean hasApplicableReports() {
    return !hasUnreadPlans && !deferredReportsByWorkerIndex.isEmpty();
  }

  /** Applies the deferred reports of the next few workers. */
  void applyReports(WorkerPool workers, ReportHandler handler, long nowMillis) {
    int attemptCount = 0;
    while (attemptCount < ATTEMPTS_PER_STEP && hasApplicableReports()) {
      Map.Entry<Integer, List<BatchReport>> entry = deferredReportsByWorkerIndex.pollFirstEntry();
      ScheduledWorker worker = Objects.requireNonNull(workers.findWorker(entry.getKey()));
      BatchReport state = entry.getValue().removeFirst();
      handler.restoreAttempts(worker, state, nowMillis);
      entry.getValue().forEach(report -> handler.applyReport(worker, report, false, nowMillis));
      if (!worker.isAlive()) {
        // Ends the restored attempts if the worker has exited or is lost.
        handler.updateWorker(worker.status);
      }
      attemptCount += state.getStatusesCount() + state.getResultsCount();
    }
  }

  /** Ends the deferral of reports, unless a plan is unread or a report is not yet applied. */
  boolean tryFinishRecovery() {
    if (!hasUnreadPlans && deferredReportsByWorkerIndex.isEmpty()) {
      jobIds.clear();
    }
    return jobIds.isEmpty();
  }

  /**
   * Marks the tasks whose results were probably lost with a worker, so that their reruns count
   * toward the recovery budget. The log lacks the latest finished tasks, but all except large ones
   * start roughly in order, so a few gaps among the reported tasks are losses.
   */
  static void markLostTasks(ScheduledStage stage) {
    List<ScheduledTask> missingTasks = new ArrayList<>();
    int gapCount = 0;
    for (ScheduledTask task : stage.tasks) {
      if (task.exchangeRowCounts == null && task.attempts.isEmpty()) {
        missingTasks.add(task);
      } else if (task.exchangeRowCounts != null && !ReadyTasks.startsEarly(task)) {
        gapCount = missingTasks.size();
      }
    }
    if (gapCount <= stage.statistics.getFinishedTaskCount()) {
      int lostCount = missingTasks.size() <= 2 * gapCount ? missingTasks.size() : gapCount;
      missingTasks.subList(0, lostCount).forEach(task -> task.hasFinishedEarlier = true);
    }
  }

  private static BatchReport.Builder filterReport(
      BatchReport report, Predicate<StageKey> condition) {
    return report.toBuilder()
        .clearStatuses()
        .addAllStatuses(
            Iterables.filter(
                report.getStatusesList(), status -> condition.test(status.getAttempt().getStage())))
        .clearResults()
        .addAllResults(
            Iterables.filter(
                report.getResultsList(), result -> condition.test(result.getAttempt().getStage())))
        .clearFailures()
        .addAllFailures(
            Iterables.filter(
                report.getFailuresList(),
                failure -> condition.test(failure.getAttempt().getStage())))
        .clearLostOutputs()
        .addAllLostOutputs(
            Iterables.filter(
                report.getLostOutputsList(), attempt -> condition.test(attempt.getStage())))
        .clearSubscriptions()
        .addAllSubscriptions(
            Iterables.filter(
                report.getSubscriptionsList(),
                status -> condition.test(status.getSubscription().getStage())))
        .clearHistograms()
        .addAllHistograms(
            Iterables.filter(
                report.getHistogramsList(), histogram -> condition.test(histogram.getStage())));
  }
}
