package dev.keelson.master.leader;

import static java.util.Objects.requireNonNull;

import dev.keelson.api.client.StreamStatus;
import dev.keelson.api.client.TaskTotals;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.master.catalog.CatalogInputs;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.ReadIsolation;
import dev.keelson.master.commit.Retrier;
import dev.keelson.master.garbage.CheckpointGarbage;
import dev.keelson.master.migration.stream.StoredStreams;
import dev.keelson.master.raft.LeaderLog;
import dev.keelson.master.savepoint.CommitRecorder;
import dev.keelson.master.savepoint.Savepoints;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.stream.PublicationMonitor;
import dev.keelson.master.stream.StreamAction;
import dev.keelson.master.stream.StreamCoordinator;
import dev.keelson.master.stream.StreamJobDefinition;
import dev.keelson.master.stream.StreamJobStatus;
import dev.keelson.master.stream.VersionRanges;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.Backfill;
import dev.keelson.protocol.control.MasterMessage;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Blob;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.CommitDecision;
import dev.keelson.protocol.log.Garbage;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.plan.CatalogTransaction;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.StreamPlan;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Gives stream jobs to the coordinator and performs its actions. Barriers, snapshot reports and
 * decisions pass through {@code streamLoop}, so a leader loop that is busy with batch jobs does not
 * delay them. The blocking part of an action runs in the {@link JobExecutor}. Thread-safe.
 */
final class StreamJobManager {
  /** Keeps storage, which a batch job may saturate, off the path from a barrier to the sinks. */
  private static final int MAX_INLINE_CHECKPOINT_BYTES = LeaderLog.MAX_RECORD_BYTES / 4 * 3;

  private static final long IDLE_TICK_MILLIS = 100;

  /**
   * The figures that the manager keeps beside the coordinator's, which end with its last action.
   */
  private static final long MAX_UNKNOWN_LAG_MILLIS = 15_000;

  /** Runs backfills in the batch scheduler. Only the event loop calls it. */
  interface BackfillRunner {
    void startBackfill(String jobId, Backfill backfill);

    void endBackfill(String jobId);
  }

  private static final class ManagedJob {
    // An earlier leader may have sent the barrier of the next checkpoint.
    long firstMeasuredCheckpointId;
    long publicationTimeMillis;
    // The inherited lag is too high until that checkpoint, but a stalled job must not hide it for
    // long.
    long unknownLagEndMillis;
    int loggedRestartCount;
    JobSummary lastSummary = JobSummary.EMPTY;
    StreamPlan plan = StreamPlan.getDefaultInstance();
    StreamPlan deployedPlan = StreamPlan.getDefaultInstance();
    Optional<CatalogInputs> catalogInputs = Optional.empty();
    Optional<CommitRecorder> commitRecorder = Optional.empty();
    boolean isViewStatement;

    /**
     * The job is not yet in the log, so its first decision or its failure waits in {@code
     * trialResult}.
     */
    boolean isTrial;

    Optional<StreamAction> trialResult = Optional.empty();
  }

  private final LeaderContext context;
  private final EventLoop loop;
  private final EventLoop streamLoop;
  private final StreamCoordinator coordinator;
  private final WorkerSessions sessions;
  private final JobExecutor executor;
  private final ReadIsolation readIsolation;
  private final BackfillRunner backfills;
  private final Savepoints savepoints;
  private final Map<String, ManagedJob> jobs = new HashMap<>();
  private final Map<String, StreamAction.DecideCheckpoint> deferredDecisionsByJobId =
      new HashMap<>();

  StreamJobManager(
      LeaderContext context,
      StateMachines machines,
      JobExecutor executor,
      ReadIsolation readIsolation,
      BackfillRunner backfills,
      Savepoints savepoints) {
    this.backfills = backfills;
    this.savepoints = savepoints;
    this.readIsolation = readIsolation;
    this.context = context;
    this.loop = machines.loop();
    this.streamLoop = machines.streamLoop();
    this.coordinator = machines.coordinator();
    this.sessions = machines.sessions();
    this.executor = executor;
  }

  /** Starts a live job. {@code checkpoint} is the content of its last commit. */
  synchronized void addJob(
      JobRecord job, JobPlan plan, StreamCheckpoint checkpoint, boolean isRecovered) {
    addToCoordinator(job, plan, checkpoint, isRecovered);
    coordinator.enableBackfills(job.getJobId(), JobRecords.hasBatchTasks(job));
  }

  private void addToCoordinator(
      JobRecord job, JobPlan plan, StreamCheckpoint checkpoint, boolean isRecovered) {
    String jobId = job.getJobId();
    JobPlan deployedPlan = applyFreshness(StoredStreams.createDeployedPlan(job, plan, checkpoint));
    String directory = context.connectorContext().getJobDirectory(jobId);
    long publishedCheckpointId = checkpoint.getCheckpointId() - job.getPendingCommitsCount();
    ManagedJob managedJob = new ManagedJob();
    managedJob.catalogInputs = Optional.of(new CatalogInputs(context, jobId, plan.getStream()));
    managedJob.firstMeasuredCheckpointId = checkpoint.getCheckpointId() + 2;
    managedJob.unknownLagEndMillis =
        checkpoint.getCheckpointId() == 0 ? 0 : loop.getNowMillis() + MAX_UNKNOWN_LAG_MILLIS;
    managedJob.plan = plan.getStream();
    managedJob.deployedPlan = deployedPlan.getStream();
    managedJob.commitRecorder = savepoints.addJob(job, deployedPlan);
    managedJob.isViewStatement = plan.hasViewJob() && !plan.getViewJob().hasFreshnessMillis();
    jobs.put(jobId, managedJob);
    Set<String> tableUris = VersionRanges.listFollowedTables(plan.getStream());
    coordinator.addJob(
        new StreamJobDefinition(
            jobId,
            deployedPlan,
            directory,
            StoredStreams.upgradeCheckpoint(
                plan, StoredStreams.recordRelease(job, plan, checkpoint), Instant.now()),
            publishedCheckpointId,
            isRecovered,
            job.getStreamFailures()),
        tableUris.size() > 1 ? readIsolation.addMonitor(jobId, tableUris) : PublicationMonitor.NONE,
        loop.getNowMillis());
    if (!isRecovered) {
      warnAboutUnboundedState(jobId, plan);
    }
    if (job.getIsStopRequested()) {
      requestStop(jobId);
    }
    streamLoop.execute(this::runCoordinator);
  }

  private static JobPlan applyFreshness(JobPlan plan) {
    JobPlan.Builder result = plan.toBuilder();
    if (plan.getViewJob().hasFreshnessMillis()) {
      result
          .getStreamBuilder()
          .getSettingsBuilder()
          .setCheckpointIntervalMillis(plan.getViewJob().getFreshnessMillis());
    }
    return result.build();
  }

  /** Runs a job that is not in the log until it has the snapshots of one checkpoint, or fails. */
  synchronized void startTrial(JobRecord job, JobPlan plan, StreamCheckpoint checkpoint) {
    addToCoordinator(job, plan, checkpoint, false);
    requireNonNull(jobs.get(job.getJobId())).isTrial = true;
  }

  /** Returns the {@code DecideCheckpoint} or the {@code FailJob} with which the trial has ended. */
  synchronized Optional<StreamAction> findTrialResult(String jobId) {
    return Optional.ofNullable(jobs.get(jobId)).flatMap(job -> job.trialResult);
  }

  /** Decides the checkpoint of a successful trial, whose job is now in the log. */
  synchronized void finishTrial(String jobId) {
    if (jobs.get(jobId) instanceof ManagedJob job) {
      job.isTrial = false;
      coordinator.enableBackfills(jobId, false);
      job.trialResult.ifPresent(this::performAction);
      job.trialResult = Optional.empty();
    }
  }

  private void warnAboutUnboundedState(String jobId, JobPlan plan) {
    List<StreamNode> nodes =
        plan.getStream().getStagesList().stream()
            .flatMap(stage -> stage.getFragment().getNodesList().stream())
            .map(PlanNode::getStream)
            .toList();
    List<String> operatorIds =
        nodes.stream()
            .filter(node -> !node.hasHold())
            .filter(node -> !node.hasKeyExpiry() && !node.getIncremental().hasListExpiry())
            .map(StreamNode::getOperatorId)
            .filter(id -> !id.isEmpty())
            .toList();
    if (!operatorIds.isEmpty()
        && nodes.stream().anyMatch(node -> node.getSource().hasTimeColumn())) {
      context
          .log()
          .appendWarning(
              jobId,
              "The state of the operators %s never expires, because none of their keys is an event time"
                  .formatted(operatorIds));
    }
  }

  synchronized void removeJob(String jobId) {
    jobs.remove(jobId);
    deferredDecisionsByJobId.remove(jobId);
    readIsolation.removeMonitor(jobId);
    savepoints.removeJob(jobId);
    coordinator.removeJob(jobId);
  }

  void requestStop(String jobId) {
    coordinator.requestStop(jobId, loop.getNowMillis());
  }

  synchronized void handlePublication(String jobId, long checkpointId) {
    coordinator.handlePublication(jobId, checkpointId, loop.getNowMillis());
    ManagedJob job = jobs.get(jobId);
    if (job == null) {
      return;
    }
    job.publicationTimeMillis = loop.getNowMillis();
    Optional<StreamJobStatus> status = coordinator.getStatus(jobId, loop.getNowMillis());
    if (status.isPresent()) {
      job.lastSummary = createSummary(jobId, job, status.get());
      // Restarts under an earlier leader have no cause here, and that leader has logged them.
      if (status.get().restartCount() > job.loggedRestartCount
          && status.get().lastRestartCause() != null) {
        job.loggedRestartCount = status.get().restartCount();
        context
            .log()
            .appendWarning(
                jobId,
                "The tasks were restored from a checkpoint: " + status.get().lastRestartCause());
      }
    }
  }

  synchronized JobSummary getSummary(String jobId) {
    ManagedJob job = jobs.get(jobId);
    return job == null
        ? JobSummary.EMPTY
        : coordinator
            .getStatus(jobId, loop.getNowMillis())
            .map(status -> createSummary(jobId, job, status))
            .orElse(job.lastSummary);
  }

  private JobSummary createSummary(String jobId, ManagedJob job, StreamJobStatus status) {
    List<String> unknownFields = new ArrayList<>();
    if (job.publicationTimeMillis == 0) {
      unknownFields.add("checkpointTimeMillis");
    }
    if (status.recordsPerSecond().isEmpty()) {
      unknownFields.add("eventsPerSecond");
    }
    if (status.publishedCheckpointId() < job.firstMeasuredCheckpointId) {
      unknownFields.add("checkpointDurationMillis");
      if (loop.getNowMillis() < job.unknownLagEndMillis) {
        unknownFields.add("lagMillis");
      }
    }
    StreamStatus stream =
        new StreamStatus(
            status.publishedCheckpointId(),
            job.publicationTimeMillis,
            status.checkpointDurationMillis(),
            status.recordCount(),
            status.recordsPerSecond().orElse(0),
            status.lagMillis(),
            status.restartCount(),
            status.workerIds(),
            status.parallelism(),
            status.backlogRecordCount().isPresent()
                ? status.backlogRecordCount().getAsLong()
                : null,
            status.unreachableReaderCount(),
            status.deadLetterCount(),
            status.stateBytes(),
            status.partitions(),
            unknownFields);
    String waitCause =
        status.isThrottled() && deferredDecisionsByJobId.containsKey(jobId)
            ? "checkpoint %d is waiting for a script that changes an input of the job in the catalog, or for the job that continues the view after that change"
                .formatted(status.checkpointId() + 1)
            : status.waitCause();
    return new JobSummary(
        0, Optional.ofNullable(waitCause).stream().toList(), TaskTotals.EMPTY, List.of(), stream);
  }

  /** Returns the longest time in milliseconds until the next call. */
  synchronized long runCoordinator() {
    List<StreamAction.DecideCheckpoint> decisions = List.copyOf(deferredDecisionsByJobId.values());
    deferredDecisionsByJobId.clear();
    decisions.forEach(this::startDecision);
    coordinator.advanceTime(loop.getNowMillis()).forEach(this::performAction);
    return jobs.isEmpty() ? IDLE_TICK_MILLIS : StreamCoordinator.TICK_MILLIS;
  }

  private boolean tryHoldTrialResult(StreamAction action) {
    String jobId =
        switch (action) {
          case StreamAction.DecideCheckpoint decision -> decision.jobId();
          case StreamAction.FailJob failure -> failure.jobId();
          case StreamAction.RestoreState restore -> restore.jobId();
          default -> "";
        };
    if (jobs.get(jobId) instanceof ManagedJob job && job.isTrial) {
      job.trialResult =
          Optional.of(
              action instanceof StreamAction.RestoreState restore
                  ? new StreamAction.FailJob(jobId, restore.cause())
                  : action);
      return true;
    }
    return false;
  }

  private void performAction(StreamAction action) {
    if (tryHoldTrialResult(action)) {
      return;
    }
    switch (action) {
      case StreamAction.SendCommand send ->
          sessions.sendWithoutDirectory(
              send.workerId(), MasterMessage.newBuilder().setStreamCommand(send.command()));
      case StreamAction.DecideCheckpoint decision -> startDecision(decision);
      case StreamAction.StartBackfill start ->
          loop.execute(() -> backfills.startBackfill(start.jobId(), start.backfill()));
      case StreamAction.EndBackfill end -> loop.execute(() -> backfills.endBackfill(end.jobId()));
      case StreamAction.RestoreState restore -> startRestore(restore);
      case StreamAction.LogFailures request ->
          context
              .log()
              .startAppend(
                  LogRecord.newBuilder()
                      .setJobId(request.jobId())
                      .setStreamFailures(request.failures()));
      case StreamAction.FailJob failure -> failJob(failure.jobId(), failure.failure());
      case StreamAction.CompleteJob completion ->
          endJob(completion.jobId(), JobEnd.newBuilder().setOutcome(JobOutcome.SUCCEEDED));
      case StreamAction.StopJob stop -> stopJob(stop.jobId());
    }
  }

  private void startDecision(StreamAction.DecideCheckpoint decision) {
    String jobId = decision.jobId();
    switch (findCatalogInputs(jobId)
        .map(CatalogInputs::checkInputs)
        .orElseGet(CatalogInputs.Current::new)) {
      case CatalogInputs.Current _ ->
          executor.executeSequentially(jobId, createDecisionTask(decision));
      case CatalogInputs.Changing _ -> deferredDecisionsByJobId.put(jobId, decision);
      case CatalogInputs.Replaced(Failure failure) -> failJob(jobId, failure);
    }
  }

  private void startRestore(StreamAction.RestoreState action) {
    if (jobs.get(action.jobId()) instanceof ManagedJob job) {
      executor.executeSequentially(
          action.jobId(),
          () -> {
            StreamAction.DecideCheckpoint decision =
                savepoints.restoreState(action, job.deployedPlan);
            if (decision.checkpoint().getCheckpointId() > action.checkpoint().getCheckpointId()) {
              logCheckpoint(decision, Map.of());
            }
            continueFromCheckpoint(decision);
          });
    }
  }

  private void continueFromCheckpoint(StreamAction.DecideCheckpoint decision) {
    streamLoop.execute(
        () ->
            coordinator.handleRestore(
                decision.jobId(), decision.checkpoint(), loop.getNowMillis()));
  }

  /** Stores the source positions of a decided checkpoint in the background. */
  synchronized void recordCommit(String jobId, StreamCheckpoint checkpoint) {
    if (jobs.get(jobId) instanceof ManagedJob job
        && checkpoint.getExecution().getJobId().equals(jobId)) {
      job.commitRecorder.ifPresent(recorder -> recorder.addCheckpoint(checkpoint));
    }
  }

  private Optional<CatalogInputs> findCatalogInputs(String jobId) {
    return Optional.ofNullable(jobs.get(jobId)).flatMap(job -> job.catalogInputs);
  }

  /** See {@link CatalogInputs#acceptSuccessor}. */
  synchronized void acceptSuccessor(String jobId, CatalogTransaction transaction) {
    findCatalogInputs(jobId).ifPresent(inputs -> inputs.acceptSuccessor(transaction));
  }

  private void stopJob(String jobId) {
    JobEnd.Builder end = JobEnd.newBuilder().setOutcome(JobOutcome.STOPPED);
    if (jobs.get(jobId) instanceof ManagedJob job && job.isViewStatement) {
      end.setFailure(
          FailureCodec.createFailure(
              ErrorCode.CANCELLED,
              "The job was stopped before the materialized view had all changes of its inputs"));
    }
    endJob(jobId, end);
  }

  private JobExecutor.JobTask createDecisionTask(StreamAction.DecideCheckpoint decision) {
    Map<String, Long> pins =
        jobs.get(decision.jobId()) instanceof ManagedJob job
            ? VersionRanges.computePins(decision.checkpoint(), job.plan)
            : Map.of();
    return () -> decideCheckpoint(decision, pins);
  }

  private void decideCheckpoint(StreamAction.DecideCheckpoint action, Map<String, Long> pins)
      throws InterruptedException {
    String jobId = action.jobId();
    if (action.checkpoint().hasReplay()) {
      StreamAction.DecideCheckpoint completed =
          Retrier.createForOutages(context, jobId)
              .call(
                  "Reading the commit records",
                  () -> savepoints.getReplays().completeDecision(action));
      logCheckpoint(completed, pins);
      continueFromCheckpoint(completed);
    } else {
      logCheckpoint(action, pins);
      streamLoop.execute(
          () ->
              coordinator.handleDecision(
                  jobId, action.checkpoint().getCheckpointId(), loop.getNowMillis()));
    }
  }

  private void logCheckpoint(StreamAction.DecideCheckpoint action, Map<String, Long> pins)
      throws InterruptedException {
    String jobId = action.jobId();
    StreamCheckpoint checkpoint = action.checkpoint();
    Blob content =
        Retrier.createForOutages(context, jobId)
            .call(
                "Storing the checkpoint",
                () ->
                    context
                        .blobs()
                        .writeCheckpoint(
                            jobId,
                            checkpoint,
                            MAX_INLINE_CHECKPOINT_BYTES,
                            context.state().getCluster()));
    Garbage garbage =
        Retrier.createForOutages(context, jobId)
            .call("Storing the checkpoint", () -> CheckpointGarbage.createGarbage(context, action));
    Commit.Builder commit =
        Commit.newBuilder().setCheckpointId(checkpoint.getCheckpointId()).setContent(content);
    context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setJobId(jobId)
                .setCommitDecision(
                    CommitDecision.newBuilder()
                        .setCommit(commit)
                        .setGarbage(garbage)
                        .putAllPinMillis(pins)));
    // The record has had no effect if the job had ended.
    if (context
        .state()
        .getJobs()
        .findJob(jobId)
        .filter(job -> job.getLastCommit().getCheckpointId() == checkpoint.getCheckpointId())
        .isPresent()) {
      recordCommit(jobId, checkpoint);
    }
  }

  private void failJob(String jobId, Failure failure) {
    endJob(jobId, JobEnd.newBuilder().setOutcome(JobOutcome.FAILED).setFailure(failure));
  }

  private void endJob(String jobId, JobEnd.Builder end) {
    JobSummary summary = getSummary(jobId);
    executor.executeSequentially(
        jobId, () -> context.log().appendJobEnd(jobId, end.setSummaryJson(summary.encode())));
  }
}
