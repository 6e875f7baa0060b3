package dev.keelson.master.leader;

import com.google.protobuf.ByteString;
import dev.keelson.master.admission.AdmissionQueue;
import dev.keelson.master.admission.ResourceGroups;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.Retrier;
import dev.keelson.master.scheduler.BatchScheduler;
import dev.keelson.master.scheduler.JobProgress;
import dev.keelson.master.scheduler.SchedulerCommand;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.stream.BackfillPlanner;
import dev.keelson.master.stream.StreamCoordinator;
import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.stage.StagePlanner;
import dev.keelson.protocol.Backfills;
import dev.keelson.protocol.LineageCheckpointUris;
import dev.keelson.protocol.control.AttemptFailure;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.SchedulerDecision;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.log.Blob;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.JobSample;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.protocol.plan.Stage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits batch jobs and the backfills of stream jobs to the scheduler, and performs its commands.
 * Only the event loop calls it; the blocking part of a command runs in the {@link JobExecutor}.
 */
final class BatchJobManager {
  private static final Logger logger = LoggerFactory.getLogger(BatchJobManager.class);
  private static final int MAX_LOGGED_FAILURE_COUNT = 10;

  /** A step of this size is in its log record, also after its encryption. */
  private static final int MAX_UNLOGGED_STEP_BYTES = BlobStore.MAX_TRANSIENT_INLINE_BYTES / 2;

  /** The logged state of a live batch job, with its blobs read. */
  record BatchJob(JobPlan plan, List<PlanStep> steps, List<SchedulerDecision> decisions) {}

  private static final class AdmittedJob {
    final ByteString initialPlannerState;
    ByteString plannerState;
    final long planBytes;
    int loggedFailureCount;
    // The last figures, for the time between the scheduler's last command and the job's end.
    JobSummary finalSummary = JobSummary.EMPTY;

    AdmittedJob(ByteString initialPlannerState, ByteString plannerState, long planBytes) {
      this.planBytes = planBytes;
      this.initialPlannerState = initialPlannerState;
      this.plannerState = plannerState;
    }
  }

  private final LeaderContext context;
  private final Map<String, JobSample> inheritedSamples;
  private final EventLoop loop;
  private final BatchScheduler scheduler;
  private final StreamCoordinator coordinator;
  private final WorkerSessions sessions;
  private final JobExecutor executor;
  private final CommitManager commits;
  private final AdmissionQueue admissionQueue;
  private final Map<String, AdmittedJob> admittedJobs = new HashMap<>();
  private final Map<String, BatchJob> queuedJobs = new HashMap<>();
  private final PlanBudget planBudget;
  private long admittedPlanBytes;

  BatchJobManager(
      LeaderContext context,
      StateMachines machines,
      JobExecutor executor,
      CommitManager commits,
      ResourceGroups groups) {
    this.context = context;
    inheritedSamples = context.state().getObservations().getLastSamples();
    this.loop = machines.loop();
    this.scheduler = machines.scheduler();
    this.coordinator = machines.coordinator();
    this.sessions = machines.sessions();
    this.executor = executor;
    this.commits = commits;
    this.planBudget = new PlanBudget(context.state(), Runtime.getRuntime().maxMemory());
    this.admissionQueue = new AdmissionQueue(groups);
  }

  /** Reserves the admission of the live jobs of earlier epochs, until {@link #addInheritedJobs}. */
  void expectInheritedJobs(List<JobRecord> jobs) {
    jobs.forEach(
        job -> admissionQueue.addUnreadJob(job.getJobId(), job.getSubmission().getGroupName()));
    scheduler.expectInheritedJobs(jobs.stream().map(JobRecord::getJobId).toList());
  }

  /** Adds the expected jobs that are still live, ahead of the queued jobs of this epoch. */
  void addInheritedJobs(SequencedMap<String, BatchJob> inheritedJobs) {
    inheritedJobs.forEach(
        (jobId, job) -> {
          if (context.state().getJobs().isJobLive(jobId)) {
            queueJob(jobId, job);
          }
        });
    admitQueuedJobs();
    scheduler.markInheritedJobsStarted();
  }

  void addJob(String jobId, BatchJob job) {
    queueJob(jobId, job);
    admitQueuedJobs();
  }

  private void queueJob(String jobId, BatchJob job) {
    queuedJobs.put(jobId, job);
    admissionQueue.addJob(jobId, job.plan().getSettings().getOptionsMap());
  }

  /**
   * Admits jobs in log order, so that a new leader admits those that its predecessor ran. Only jobs
   * with small plans overtake one that waits for the plan budget.
   */
  private void admitQueuedJobs() {
    if (queuedJobs.isEmpty()) {
      return;
    }
    boolean isBudgetAwaited = false;
    for (String jobId : admissionQueue.listAdmissibleJobIds()) {
      BatchJob job = queuedJobs.get(jobId);
      if (job == null) {
        continue;
      }
      long planBytes = planBudget.getCountedBytes(jobId);
      if (planBytes == 0
          || (!isBudgetAwaited && planBudget.fitsBeside(admittedPlanBytes, planBytes))) {
        admitJob(jobId, job, planBytes);
        queuedJobs.remove(jobId);
      } else {
        isBudgetAwaited = true;
      }
    }
  }

  private void admitJob(String jobId, BatchJob job, long planBytes) {
    ByteString plannerState =
        job.steps().isEmpty()
            ? job.plan().getBatchPlannerState()
            : job.steps().getLast().getPlannerState();
    admittedJobs.put(
        jobId, new AdmittedJob(job.plan().getBatchPlannerState(), plannerState, planBytes));
    admittedPlanBytes += planBytes;
    scheduler.setTime(loop.getNowMillis());
    try {
      scheduler.startJob(jobId, job.plan().getSettings(), job.steps(), job.decisions());
    } catch (RuntimeException e) {
      // The scheduler has not added the job, and every later leader would fail in the same way.
      executor.executeConcurrently(jobId, () -> executor.failJob(jobId, e));
    }
  }

  void removeJob(String jobId) {
    queuedJobs.remove(jobId);
    if (admittedJobs.remove(jobId) instanceof AdmittedJob job) {
      admittedPlanBytes -= job.planBytes;
    }
    scheduler.removeJob(jobId);
    admissionQueue.removeJob(jobId);
    admitQueuedJobs();
  }

  /** Adds the job's first failed attempts to its log, also those that a retry repairs. */
  void logTaskFailure(String workerId, AttemptFailure failure) {
    AttemptId attempt = failure.getAttempt();
    AdmittedJob job = admittedJobs.get(attempt.getStage().getJobId());
    if (job != null && job.loggedFailureCount++ < MAX_LOGGED_FAILURE_COUNT) {
      context
          .log()
          .appendWarning(
              attempt.getStage().getJobId(),
              "Task %d of stage %d failed on %s: %s: %s"
                  .formatted(
                      attempt.getTaskIndex(),
                      attempt.getStage().getStageId(),
                      workerId,
                      failure.getFailure().getCode(),
                      failure.getFailure().getMessage()));
    }
  }

  boolean hasJob(String jobId) {
    return isQueued(jobId) || admittedJobs.containsKey(jobId);
  }

  boolean isQueued(String jobId) {
    return queuedJobs.containsKey(jobId);
  }

  JobSummary getSummary(String jobId) {
    AdmittedJob job = admittedJobs.get(jobId);
    return scheduler
        .getProgress(jobId)
        .map(progress -> createSummary(jobId, progress))
        .orElse(
            job != null
                ? job.finalSummary
                : isQueued(jobId) ? JobSummary.EMPTY : JobSummary.UNKNOWN);
  }

  void runScheduler(long nowMillis) {
    scheduler.setStreamWorkers(coordinator.getReservedWorkerIds());
    for (SchedulerCommand command : scheduler.schedule(nowMillis)) {
      switch (command) {
        case SchedulerCommand.SendCommand send ->
            sessions.sendBatchCommand(send.workerIndex(), send.command());
        case SchedulerCommand.RequestPlanStep request -> requestPlanStep(request);
        case SchedulerCommand.LogDecision request ->
            executor.executeSequentially(request.jobId(), () -> logDecision(request));
        case SchedulerCommand.CompleteJob completion -> completeJob(completion);
        case SchedulerCommand.FailJob failure -> failJob(failure);
      }
    }
  }

  private void requestPlanStep(SchedulerCommand.RequestPlanStep request) {
    AdmittedJob job = admittedJobs.get(request.jobId());
    if (job != null) {
      ByteString plannerState =
          request.restartStageId().isPresent()
              ? StagePlanner.setFirstStageId(
                  job.initialPlannerState, request.restartStageId().getAsInt())
              : job.plannerState;
      ClusterShape shape =
          new ClusterShape(
              request.workerCount(),
              request.slotCount(),
              request.taskMemoryBytesPerSlot(),
              scheduler.getByteSeconds());
      executor.executeSequentially(
          request.jobId(), () -> planStep(request, job, plannerState, shape));
    }
  }

  private void planStep(
      SchedulerCommand.RequestPlanStep request,
      AdmittedJob job,
      ByteString plannerState,
      ClusterShape shape)
      throws InterruptedException {
    String jobId = request.jobId();
    long startMillis = loop.getNowMillis();
    Optional<PlanStep> step =
        (isBackfill(jobId)
                ? BackfillPlanner.planNextStep(
                    plannerState, request.statistics(), request.slotCount())
                : executor.getPlanner().planNextStep(plannerState, request.statistics(), shape))
            .map(
                planned ->
                    planned.toBuilder()
                        .setRestartsJob(request.restartStageId().isPresent())
                        .build());
    if (step.isEmpty()) {
      loop.execute(() -> scheduler.skipPlanStep(jobId));
      return;
    }
    if (canRunUnlogged(jobId, step.get())) {
      PlanStep.Builder builder = step.get().toBuilder();
      builder.getStagesBuilderList().forEach(stage -> stage.setPlanningEpoch(context.epoch()));
      PlanStep markedStep = builder.build();
      context
          .log()
          .startStepAppend(jobId, () -> context.blobs().writeEncryptedBlob(jobId, markedStep));
      addStep(jobId, job, markedStep);
      return;
    }
    long plannedMillis = loop.getNowMillis();
    context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setJobId(jobId)
                .setPlanStep(
                    retryWrite(
                        jobId, () -> context.blobs().writeEncryptedBlob(jobId, step.get()))));
    logger.debug(
        "Job {}: a step of {} bytes was planned in {} ms and logged in {} ms",
        jobId,
        step.get().getSerializedSize(),
        plannedMillis - startMillis,
        loop.getNowMillis() - plannedMillis);
    addStep(jobId, job, step.get());
  }

  /**
   * Returns whether the step's stages may start while its record is in flight. If that is lost, the
   * next leader discards their outputs, and they have had no other effect.
   */
  private boolean canRunUnlogged(String jobId, PlanStep step) {
    return findJob(jobId).filter(JobRecords::isQuery).isPresent()
        && !step.getRestartsJob()
        && step.getSerializedSize() <= MAX_UNLOGGED_STEP_BYTES
        && step.getStagesList().stream().noneMatch(Stage::getIsNondeterministic);
  }

  private boolean isBackfill(String jobId) {
    return findJob(jobId).filter(JobRecords::isStream).isPresent();
  }

  private Optional<JobRecord> findJob(String jobId) {
    return context.log().findDeferredJob(jobId).or(() -> context.state().getJobs().findJob(jobId));
  }

  private void addStep(String jobId, AdmittedJob job, PlanStep step) {
    loop.execute(
        () -> {
          job.plannerState = step.getPlannerState();
          scheduler.addPlanStep(jobId, step);
        });
  }

  private void logDecision(SchedulerCommand.LogDecision request) throws InterruptedException {
    String jobId = request.jobId();
    Blob decision =
        retryWrite(jobId, () -> context.blobs().writeEncryptedBlob(jobId, request.decision()));
    LogRecord.Builder record =
        LogRecord.newBuilder().setJobId(jobId).setSchedulerDecision(decision);
    String jobDirectory = context.connectorContext().getJobDirectory(jobId);
    for (StageKey stage : request.decision().getObsoleteCheckpoints().getStagesList()) {
      record
          .getObsoleteCheckpointsBuilder()
          .addDirectoryUris(LineageCheckpointUris.getDirectory(jobDirectory, stage));
    }
    context.log().appendRecord(record);
    loop.execute(() -> scheduler.applyDecision(jobId, request.decision()));
  }

  private Blob retryWrite(String jobId, Supplier<Blob> write) throws InterruptedException {
    return Retrier.createForOutages(context, jobId).call("Storing a scheduling decision", write);
  }

  private JobSummary createSummary(String jobId, JobProgress progress) {
    return JobSummary.createForBatch(
        progress,
        findJob(jobId).map(job -> job.getSubmission().getLinesByRelationMap()).orElse(Map.of()),
        inheritedSamples.getOrDefault(jobId, JobSample.getDefaultInstance()));
  }

  private void completeJob(SchedulerCommand.CompleteJob completion) {
    JobSummary summary =
        retainSummary(completion.jobId(), createSummary(completion.jobId(), completion.progress()));
    if (isBackfill(completion.jobId())
        && admittedJobs.get(completion.jobId()) instanceof AdmittedJob backfill) {
      coordinator.completeBackfill(
          Backfills.decodeBackfill(backfill.plannerState).getExecution(),
          completion.resultOutputs().stream().map(Backfills::decodeSnapshot).toList(),
          loop.getNowMillis());
      return;
    }
    findJob(completion.jobId())
        .filter(JobRecords::isLive)
        .ifPresent(job -> commits.startBatchCommit(job, completion, summary));
  }

  private void failJob(SchedulerCommand.FailJob failure) {
    if (isBackfill(failure.jobId())) {
      coordinator.failBackfill(failure.jobId(), failure.failure(), loop.getNowMillis());
      return;
    }
    JobSummary summary =
        retainSummary(failure.jobId(), createSummary(failure.jobId(), failure.progress()));
    JobEnd.Builder end =
        JobEnd.newBuilder().setOutcome(JobOutcome.FAILED).setFailure(failure.failure());
    executor.executeConcurrently(
        failure.jobId(),
        () -> context.log().appendJobEnd(failure.jobId(), end.setSummaryJson(summary.encode())));
  }

  private JobSummary retainSummary(String jobId, JobSummary summary) {
    AdmittedJob job = admittedJobs.get(jobId);
    if (job != null) {
      job.finalSummary = summary;
    }
    return summary;
  }
}
