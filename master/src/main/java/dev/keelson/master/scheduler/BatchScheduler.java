package dev.keelson.master.scheduler;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.master.admission.ResourceGroups;
import dev.keelson.master.membership.SlowWorkerDetector;
import dev.keelson.master.membership.WorkerRegistry;
import dev.keelson.master.membership.WorkerStatus;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.BatchReport;
import dev.keelson.protocol.control.ChosenOutputs;
import dev.keelson.protocol.control.Registration;
import dev.keelson.protocol.control.ResultOutput;
import dev.keelson.protocol.control.SchedulerDecision;
import dev.keelson.protocol.control.SinkOutput;
import dev.keelson.protocol.plan.ExchangeStatistics;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.protocol.plan.PlanStep;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * Schedules the batch jobs of one leader epoch: a single-threaded state machine without a clock,
 * socket or disk. The host passes it events, and then calls {@link #schedule} for the commands.
 *
 * <p>Its state is soft. A new leader starts every live job from the log, and the workers'
 * registrations then restore the finished and running tasks. Times come from one monotonic clock.
 */
public final class BatchScheduler {
  // How long a new leader waits for the workers of its predecessor before it reruns their tasks.
  private static final long REGISTRATION_TIMEOUT_MILLIS = 3_000;
  // It waits longer while they keep arriving at least this often.
  private static final long REGISTRATION_GAP_MILLIS = 1_000;
  // A new job of at most this estimated task time runs on the workers that have registered so far.
  private static final double MAX_EARLY_JOB_SECONDS = 5;
  private static final long MAINTENANCE_INTERVAL_MILLIS = 200;
  private static final long REBALANCE_INTERVAL_MILLIS = 5;
  // A pass visits every worker, so a large cluster has fewer passes.
  private static final int REBALANCED_WORKERS_PER_MILLI = 150;

  private final Map<String, ScheduledJob> jobs = new LinkedHashMap<>();
  private final WorkerPool workers;
  private final ResourceGroups groups;
  private final Outbox outbox = new Outbox();
  private final InheritedJobs inheritedJobs = new InheritedJobs();
  private final NetworkCosts networkCosts = new NetworkCosts();
  private final AttemptTracker attempts;
  private final Lineage lineage;
  private final ResultRecorder results;
  private final ReportHandler reports;
  private final Dispatcher dispatcher;
  private final AttemptMonitor monitor;
  private final StuckReaderResolver stuckReaders;
  private final AttemptEvacuator attemptEvacuator;
  private final OutputEvacuator outputEvacuator;
  private final OutputEvictor evictor;
  private final PushPlanner pushPlanner;
  private final LineageCheckpointer checkpointer;
  private final ProgressReporter progressReporter;

  // The largest cluster size that a registering worker remembers.
  private int expectedWorkerCount = 1;
  private boolean isAwaitingRegistrations = true;
  private boolean isRecovering = true;
  private long registrationDeadlineMillis;
  private long analyzedWorkerVersion;
  private long nowMillis;
  private long nextMaintenanceMillis;
  private long nextRebalanceMillis;

  /** The host passes the changes of {@code registry} to {@link #updateWorker} as they happen. */
  public BatchScheduler(
      long epoch,
      WorkerRegistry registry,
      SlowWorkerDetector slowWorkers,
      ResourceGroups groups,
      long nowMillis) {
    this.groups = groups;
    workers = new WorkerPool(registry, slowWorkers);
    this.nowMillis = nowMillis;
    registrationDeadlineMillis = nowMillis + REGISTRATION_TIMEOUT_MILLIS;
    attempts = new AttemptTracker(epoch, workers, outbox);
    SubscriptionTracker subscriptions = new SubscriptionTracker(epoch, outbox);
    pushPlanner = new PushPlanner(workers, subscriptions, outbox);
    lineage = new Lineage(workers, attempts, pushPlanner, outbox);
    evictor = new OutputEvictor(workers, outbox);
    FailurePolicy failurePolicy = new FailurePolicy(jobs.values(), workers, evictor, epoch);
    results = new ResultRecorder(attempts, failurePolicy, lineage, networkCosts, outbox);
    reports =
        new ReportHandler(jobs, workers, attempts, results, subscriptions, failurePolicy, outbox);
    dispatcher = new Dispatcher(workers, attempts);
    monitor = new AttemptMonitor(workers, attempts, outbox);
    stuckReaders = new StuckReaderResolver(workers, attempts, failurePolicy, outbox);
    OutputCopier copier = new OutputCopier(workers, attempts);
    checkpointer = new LineageCheckpointer(workers, copier, outbox);
    attemptEvacuator = new AttemptEvacuator(workers, attempts);
    outputEvacuator = new OutputEvacuator(workers, copier, checkpointer);
    progressReporter = new ProgressReporter(workers, dispatcher);
  }

  /**
   * Names the live jobs of earlier epochs, before the first registration. The host then reads their
   * plans, starts them, and calls {@link #markInheritedJobsStarted}.
   */
  public void expectInheritedJobs(Collection<String> jobIds) {
    inheritedJobs.addJobs(jobIds);
  }

  public void markInheritedJobsStarted() {
    inheritedJobs.markPlansRead();
  }

  /** Returns whether the host should call {@link #schedule} again without waiting for an event. */
  public boolean hasDeferredReports() {
    return inheritedJobs.hasApplicableReports();
  }

  /**
   * Sets the time of the following events, which is otherwise that of the last {@link #schedule}.
   */
  public void setTime(long nowMillis) {
    this.nowMillis = nowMillis;
  }

  /** Starts a job with its logged steps and decisions, each in log order. */
  public void startJob(
      String jobId, JobSettings settings, List<PlanStep> steps, List<SchedulerDecision> decisions) {
    ScheduledJob job =
        new ScheduledJob(jobId, settings, groups.getGroup(settings.getOptionsMap()), nowMillis);
    job.isRecovered = isRecovering;
    job.isInherited = inheritedJobs.containsJob(jobId);
    steps.forEach(job::addPlanStep);
    decisions.forEach(decision -> results.applyDecision(job, decision, nowMillis));
    jobs.put(jobId, job);
  }

  /** Forgets a job. The host tells the workers, once the job's end is in the log. */
  public void removeJob(String jobId) {
    ScheduledJob job = jobs.remove(jobId);
    if (job != null) {
      job.isRemoved = true;
      for (ScheduledStage stage : job.stages) {
        for (int index = 0; stage.attemptCount > 0 && index < stage.tasks.length; index++) {
          stage.tasks[index].attempts.forEach(attempts::cancelAttempt);
        }
      }
    }
  }

  public boolean hasJob(String jobId) {
    return jobs.containsKey(jobId);
  }

  /** Adds a step that is in the log, or whose stages have a planning epoch. */
  public void addPlanStep(String jobId, PlanStep step) {
    ScheduledJob job = jobs.get(jobId);
    if (job != null) {
      job.isPlanning = false;
      job.addPlanStep(step);
      job.needsPlanning |= job.areRetainedStagesFinished();
    }
  }

  /** Records that the planner waits for more stages to finish. */
  public void skipPlanStep(String jobId) {
    ScheduledJob job = jobs.get(jobId);
    if (job == null) {
      return;
    }
    job.isPlanning = false;
    if (!job.needsPlanning && job.areRetainedStagesFinished()) {
      job.failJob(
          FailureCodec.createFailure(
              ErrorCode.INTERNAL_ERROR, "The planner added no stage although all have finished"));
    }
  }

  /** Applies a decision that is in the log. */
  public void applyDecision(String jobId, SchedulerDecision decision) {
    ScheduledJob job = jobs.get(jobId);
    // The failure counts in memory are at least as new as those that this leader has logged.
    if (job != null && !decision.hasTaskFailures()) {
      results.applyDecision(job, decision, nowMillis);
    }
  }

  public void registerWorker(WorkerStatus status, Registration registration) {
    expectedWorkerCount = Math.max(expectedWorkerCount, registration.getKnownWorkerCount());
    if (workers.findWorker(status.index()) == null) {
      registrationDeadlineMillis =
          Math.max(registrationDeadlineMillis, nowMillis + REGISTRATION_GAP_MILLIS);
    }

    reports.registerWorker(
        status,
        inheritedJobs.deferRegistration(status.index(), registration.getBatchState()),
        nowMillis);
  }

  public void updateWorker(WorkerStatus status) {
    reports.updateWorker(status);
  }

  /** Applies a report from the connection of the worker's latest registration. */
  public void applyReport(int workerIndex, BatchReport report) {
    ScheduledWorker worker = workers.findWorker(workerIndex);
    if (worker != null && !worker.status.isLost()) {
      reports.applyReport(worker, inheritedJobs.deferReport(workerIndex, report), false, nowMillis);
    }
  }

  /** Forgets a lost worker, so that another can have its index. */
  public void removeWorker(int workerIndex) {
    inheritedJobs.discardReports(workerIndex);
    workers.removeWorker(workerIndex);
  }

  /** Sets the time by which overload has lengthened the suspect timeout. */
  public void setOverloadDelayMillis(long delayMillis) {
    stuckReaders.setOverloadDelayMillis(delayMillis);
  }

  /** Names the workers that host stream tasks; see {@link WorkerPool#reserveWorkers}. */
  public void setStreamWorkers(Set<String> workerIds) {
    workers.setStreamWorkers(workerIds);
  }

  /** Returns whether a draining worker can stop without causing a recomputation. */
  public boolean isWorkerDrained(int workerIndex) {
    ScheduledWorker worker = workers.findWorker(workerIndex);
    return worker != null && worker.isDrained;
  }

  /** Returns the number of unfinished attempts on the worker, queued ones included. */
  public int getAttemptCount(int workerIndex) {
    ScheduledWorker worker = workers.findWorker(workerIndex);
    return worker == null ? 0 : worker.attempts.size();
  }

  public Optional<JobProgress> getProgress(String jobId) {
    return Optional.ofNullable(jobs.get(jobId))
        .map(job -> progressReporter.createProgress(job, nowMillis));
  }

  /** Returns the time that a byte takes between two workers, or 0 if all have one address. */
  public double getByteSeconds() {
    long hostCount =
        workers.getUsableWorkers().stream()
            .map(worker -> worker.status.descriptor().getDataAddress())
            .map(address -> address.substring(0, address.lastIndexOf(':') + 1))
            .distinct()
            .limit(2)
            .count();
    return hostCount > 1 ? networkCosts.getByteSeconds() : 0;
  }

  /** Returns whether workers of the previous epoch may still be about to register. */
  public boolean isAwaitingRegistrations() {
    return isAwaitingRegistrations;
  }

  /** Acts on the events since the previous call. The host calls it at least every 100 ms. */
  public List<SchedulerCommand> schedule(long nowMillis) {
    this.nowMillis = nowMillis;
    isAwaitingRegistrations &=
        workers.getWorkers().size() < expectedWorkerCount && nowMillis < registrationDeadlineMillis;
    if (isRecovering) {
      inheritedJobs.applyReports(workers, reports, nowMillis);
      if (isAwaitingRegistrations || !inheritedJobs.tryFinishRecovery()) {
        scheduleEarlyJobs();
        return outbox.drainCommands();
      }
      isRecovering = false;
      jobs.values().stream()
          .filter(job -> job.isRecovered)
          .flatMap(job -> job.stages.stream())
          .forEach(InheritedJobs::markLostTasks);
    }
    boolean isMaintenanceDue = nowMillis >= nextMaintenanceMillis;
    if (isMaintenanceDue) {
      nextMaintenanceMillis = nowMillis + MAINTENANCE_INTERVAL_MILLIS;
      workers.reserveWorkers();
      workers.readmitLastWorkers();
      workers.avoidFullWorkers();
      stuckReaders.resolveStuckAttempts(nowMillis);
      monitor.markStragglers(nowMillis);
      jobs.values().forEach(job -> AttemptMonitor.markSlowUploads(job, nowMillis));
      attemptEvacuator.evacuateAttempts(nowMillis);
      jobs.values().forEach(this::logFailures);
      jobs.values().forEach(job -> EarlyReadPolicy.updateStages(job, workers, nowMillis));
    }
    boolean hasAnalyzed = advanceJobs(List.copyOf(jobs.values()));
    if (isMaintenanceDue) {
      evictor.evictOutputs(jobs.values(), nowMillis);
    }
    if (hasAnalyzed || isMaintenanceDue) {
      monitor.announceOutputs();
    }
    dispatcher.dispatchTasks(jobs.values(), nowMillis);
    if ((nowMillis >= nextRebalanceMillis && !jobs.isEmpty())
        || dispatcher.hasDeferredSlackTasks()) {
      nextRebalanceMillis =
          nowMillis
              + Math.max(
                  REBALANCE_INTERVAL_MILLIS,
                  workers.getWorkers().size() / REBALANCED_WORKERS_PER_MILLI);
      dispatcher.rebalanceQueues(networkCosts, nowMillis);
      dispatcher.dispatchSlackTasks();
    }
    if (isMaintenanceDue) {

      jobs.values().forEach(job -> FinishedTaskLog.logProgress(job, outbox, nowMillis));
      jobs.values().forEach(job -> pushPlanner.advanceTransfers(job, nowMillis));
      jobs.values().forEach(job -> checkpointer.advanceCheckpoints(job, nowMillis));
      outputEvacuator.evacuateOutputs(jobs.values(), nowMillis);
    }
    return outbox.drainCommands();
  }

  private void logFailures(ScheduledJob job) {
    FailurePolicy.expireUnreportedAttempts(job, nowMillis);
    job.failureLog
        .pollDecision()
        .ifPresent(
            decision -> outbox.addCommand(new SchedulerCommand.LogDecision(job.id, decision)));
  }

  /** Runs the small jobs of this epoch while the inherited jobs are being restored. */
  private void scheduleEarlyJobs() {
    List<ScheduledJob> earlyJobs = new ArrayList<>(jobs.values());
    earlyJobs.removeIf(
        job ->
            inheritedJobs.containsJob(job.id) || job.getEstimatedSeconds() > MAX_EARLY_JOB_SECONDS);
    var _ = advanceJobs(earlyJobs);
    earlyJobs.removeIf(job -> job.isRemoved);
    dispatcher.dispatchTasks(earlyJobs, nowMillis);
    dispatcher.dispatchSlackTasks();
  }

  /** Returns whether the lineage of one of {@code activeJobs} was stale. */
  private boolean advanceJobs(List<ScheduledJob> activeJobs) {
    monitor.markSmallJobStragglers(activeJobs, nowMillis);
    if (analyzedWorkerVersion != workers.getVersion()) {
      analyzedWorkerVersion = workers.getVersion();
      jobs.values().forEach(job -> job.isLineageStale = true);
    }
    boolean hasAnalyzed = false;
    for (ScheduledJob job : activeJobs) {
      FailurePolicy.releaseDelayedTasks(job, nowMillis);
      hasAnalyzed |= job.isLineageStale;
      advanceJob(job);
    }
    return hasAnalyzed;
  }

  private void advanceJob(ScheduledJob job) {
    job.isRecovered = false;
    Failure failure = job.failure;
    if (failure != null) {
      removeJob(job.id);
      outbox.addCommand(
          new SchedulerCommand.FailJob(
              job.id, failure, progressReporter.createProgress(job, nowMillis)));
      return;
    }
    if (!job.proposedOutputs.isEmpty()) {
      ChosenOutputs.Builder outputs = ChosenOutputs.newBuilder().addAllEntries(job.proposedOutputs);
      job.proposedOutputs.clear();
      outbox.addCommand(
          new SchedulerCommand.LogDecision(
              job.id, SchedulerDecision.newBuilder().setChosenOutputs(outputs).build()));
    }
    if (job.isLineageStale && job.isComplete()) {
      completeJob(job);
      return;
    }
    if (job.isLineageStale) {
      lineage.analyzeJob(job, workers.getUsableWorkers(), networkCosts, nowMillis);
    }
    if ((job.needsPlanning || job.isRestarting) && job.canPlan() && workers.getSlotCount() > 0) {
      requestPlanStep(job);
    }
  }

  private void requestPlanStep(ScheduledJob job) {
    job.needsPlanning = false;
    job.isPlanning = true;
    List<ExchangeStatistics> statistics = new ArrayList<>();
    for (ScheduledStage stage : job.stages) {
      if (job.isRetained(stage) && stage.isFinished()) {
        statistics.addAll(stage.statistics.listExchangeStatistics(stage.tasks));
      }
    }
    // Suspect workers count, so that a pause does not shrink the plan.
    int workerCount = 0;
    int slotCount = 0;
    long memoryBytesPerSlot = Long.MAX_VALUE;
    for (ScheduledWorker worker : workers.getWorkers()) {
      if (!worker.status.isLost() && !worker.status.isLeaving() && !worker.isReserved) {
        workerCount++;
        slotCount += worker.getSlotCount();
        long memoryBytes = worker.status.descriptor().getTaskMemoryBytes();
        memoryBytesPerSlot =
            Math.min(memoryBytesPerSlot, memoryBytes / Math.max(1, worker.getSlotCount()));
      }
    }
    if (isAwaitingRegistrations) {
      // The workers that have yet to register are assumed to resemble the others.
      slotCount = slotCount * expectedWorkerCount / workerCount;
      workerCount = expectedWorkerCount;
    }
    outbox.addCommand(
        new SchedulerCommand.RequestPlanStep(
            job.id,
            statistics,
            workerCount,
            slotCount,
            memoryBytesPerSlot,
            job.isRestarting ? OptionalInt.of(job.stages.size()) : OptionalInt.empty()));
  }

  private void completeJob(ScheduledJob job) {
    List<SinkOutput> sinkOutputs = new ArrayList<>();
    List<ResultOutput> resultOutputs = new ArrayList<>();
    for (ScheduledStage stage : job.stages) {
      for (ScheduledTask task : stage.tasks) {
        if (task.sinkResult != null && !stage.isDiscarded()) {
          sinkOutputs.addAll(task.sinkResult.getSinkOutputsList());
          resultOutputs.addAll(task.sinkResult.getResultOutputsList());
        }
      }
    }
    removeJob(job.id);
    outbox.addCommand(
        new SchedulerCommand.CompleteJob(
            job.id, sinkOutputs, resultOutputs, progressReporter.createProgress(job, nowMillis)));
  }
}
