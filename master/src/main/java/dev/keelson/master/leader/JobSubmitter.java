package dev.keelson.master.leader;

import com.google.protobuf.ByteString;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.PinnedTables;
import dev.keelson.master.commit.ReadIsolation;
import dev.keelson.master.commit.SinkProfiles;
import dev.keelson.master.planning.PlanSizes;
import dev.keelson.master.planning.PlanningSupervisor;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.stream.resume.ResumedStream;
import dev.keelson.master.stream.resume.StatefulOperator;
import dev.keelson.master.stream.resume.StoredStreams;
import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.job.ScriptPlanner;
import dev.keelson.planner.job.TablePaths;
import dev.keelson.planner.script.CreatedColumns;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.JobEvent;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TablePins;
import dev.keelson.spi.function.SqlVersions;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans, verifies and logs submissions, on the caller's thread. Thread-safe. */
public final class JobSubmitter {
  private static final Logger logger = LoggerFactory.getLogger(JobSubmitter.class);

  private final LeaderContext context;
  private final EventLoop loop;
  private final WorkerManager workers;
  private final JobManager jobs;
  private final InputPinner inputPinner;
  private final int maxUnfinishedJobCount;
  private final PlanningSupervisor planning;
  private final RequestDigests digests;
  private final Map<String, CompletableFuture<Void>> submissionsByRequestId =
      new ConcurrentHashMap<>();
  private final StreamAdmission streamAdmission;
  private final PlanBudget planBudget;

  JobSubmitter(
      LeaderContext context,
      EventLoop loop,
      WorkerManager workers,
      JobManager jobs,
      ReadIsolation readIsolation,
      PlanningSupervisor planning,
      int maxUnfinishedJobCount) {
    this.planning = planning;
    this.digests = new RequestDigests(context.blobs().getKey());
    this.context = context;
    this.loop = loop;
    this.workers = workers;
    this.jobs = jobs;
    this.planBudget = new PlanBudget(context.state(), Runtime.getRuntime().maxMemory());
    this.streamAdmission = new StreamAdmission(context);
    this.inputPinner = new InputPinner(loop, workers.getTableCopies(), readIsolation);
    this.maxUnfinishedJobCount = maxUnfinishedJobCount;
  }

  /**
   * Returns the id of the request's job once its submission is durable.
   *
   * @param isClientDisconnected cancels the planning when it returns true
   * @throws LeadershipLostException if it is unknown whether the job exists
   */
  public String submitJob(SubmitJobRequest request, BooleanSupplier isClientDisconnected)
      throws InterruptedException {
    CompletableFuture<Void> submission = new CompletableFuture<>();
    CompletableFuture<Void> concurrentSubmission;
    while ((concurrentSubmission =
            submissionsByRequestId.putIfAbsent(request.requestId(), submission))
        != null) {
      concurrentSubmission.join();
    }
    try {
      if (context.state().getJobs().findJobByRequestId(request.requestId()).isEmpty()) {
        refuseExpiredRequest(request.requestId());
        SubmissionRequester requester =
            new SubmissionRequester(
                context,
                request.requestId(),
                digests.computeRequestDigest(request),
                isClientDisconnected);
        requester.refuseRetryAfterLeaderFailure();
        Instant now = Instant.now();
        String jobId = context.jobIds().reserveId(now);
        try (PinnedTables.Session pins = context.pinnedTables().openSession()) {
          createJob(jobId, now, request, requester, pins);
        } finally {
          context.jobIds().releaseId(jobId);
          planBudget.releaseJob(jobId);
        }
      }
      return getSubmittedJobId(request);
    } finally {
      var _ = submissionsByRequestId.remove(request.requestId());
      submission.complete(null);
    }
  }

  private void refuseExpiredRequest(String requestId) {
    context
        .state()
        .getRequests()
        .findExpiredRequest(requestId)
        .ifPresent(
            expired -> {
              throw new RequestRefusedException(
                  Reason.INVALID_STATE,
                  "Request id '%s' belongs to job %s, which ended as %s and has left the history"
                      .formatted(requestId, expired.getJobId(), expired.getOutcome()));
            });
  }

  private String getSubmittedJobId(SubmitJobRequest request) {
    JobRecord job =
        context
            .state()
            .getJobs()
            .findJobByRequestId(request.requestId())
            .orElseThrow(
                () ->
                    new RequestRefusedException(
                        Reason.NOT_FOUND,
                        "Job %s has left the history".formatted(request.resumeJobId())));
    if (!digests.isSameRequest(request, job.getSubmission())) {
      throw new RequestRefusedException(
          Reason.INVALID_REQUEST,
          "Request id '%s' belongs to job %s, which has another script or other options"
              .formatted(request.requestId(), job.getJobId()));
    }
    String jobDirectory = job.getSubmission().getBaseDirectory();
    if (!jobDirectory.isEmpty() && !hasSameTables(request, jobDirectory)) {
      throw new RequestRefusedException(
          Reason.INVALID_REQUEST,
          "Request id '%s' belongs to job %s, whose relative paths are in %s instead of %s"
              .formatted(
                  request.requestId(), job.getJobId(), jobDirectory, getBaseDirectory(request)));
    }
    return job.getJobId();
  }

  private static boolean hasSameTables(SubmitJobRequest request, String jobDirectory) {
    String baseDirectory = getBaseDirectory(request);
    return baseDirectory.equals(jobDirectory)
        || TablePaths.resolveTables(request.script(), request.options(), baseDirectory)
            .equals(TablePaths.resolveTables(request.script(), request.options(), jobDirectory));
  }

  private static String getBaseDirectory(SubmitJobRequest request) {
    return Objects.requireNonNullElse(request.baseDirectory(), "/");
  }

  private int getSqlVersion(SubmitJobRequest request) {
    String resumedJobId = request.resumeJobId();
    return resumedJobId == null
        ? SqlVersions.CURRENT
        : StoredStreams.getSqlVersion(StatusReporter.getJob(context, resumedJobId).getSubmission());
  }

  private void createJob(
      String jobId,
      Instant now,
      SubmitJobRequest request,
      PlanningSupervisor.Requester requester,
      PinnedTables.Session pins)
      throws InterruptedException {
    int unfinishedJobCount =
        context.state().getJobs().listUnfinishedJobs().size() + submissionsByRequestId.size() - 1;
    if (unfinishedJobCount >= maxUnfinishedJobCount) {
      throw new RequestRefusedException(
          Reason.TOO_MANY_JOBS,
          "%d jobs are unfinished; the master option jobs.max-unfinished is %d"
              .formatted(unfinishedJobCount, maxUnfinishedJobCount));
    }

    // The loop runs only after recovery, so this call also waits until `readIsolation` knows the
    // inherited publications.
    Optional<ClusterShape> shape = loop.call(workers::findClusterShape);
    StreamCheckpoint checkpoint = streamAdmission.readResumedCheckpoint(request);
    ScriptRequest script =
        new ScriptRequest(
            jobId,
            request.script(),
            request.options(),
            getBaseDirectory(request),
            ChronoUnit.MICROS.between(Instant.EPOCH, now),
            StatefulOperator.listIds(checkpoint),
            checkpoint.getSourcesList().stream().map(SourcePositions::getSourceId).toList(),
            streamAdmission.resumesUnchangedScript(request),
            getSqlVersion(request));
    JobPlan plan =
        streamAdmission.planJob(
            request,
            checkpoint,
            (columns, conditions) ->
                inputPinner.pinInputs(
                    session ->
                        planJob(
                            script.withKeptTables(columns, conditions), session, pins, requester),
                    requester));
    if (!plan.hasStream()) {
      plan = addRandomSeed(plan);
    }
    PlanSizes.checkPlan(plan, shape.map(ClusterShape::workerCount).orElse(1));
    List<PlanStep> steps =
        plan.hasStream() || shape.isEmpty()
            ? List.of()
            : planning
                .planNextStep(plan.getBatchPlannerState(), List.of(), shape.get(), requester)
                .stream()
                .toList();
    long planBytes =
        plan.getSerializedSize() + steps.stream().mapToLong(PlanStep::getSerializedSize).sum();
    planBudget.reserveJob(jobId, planBytes);
    Submission.Builder submission =
        Submission.newBuilder()
            .setRequestId(request.requestId())
            .setRequestDigest(digests.computeRequestDigest(request))
            .setBaseDirectory(getBaseDirectory(request))
            .setIsStream(plan.hasStream())
            .setSqlVersion(script.sqlVersion())
            .setPlanBytes(planBytes)
            .putAllPinMillis(pins.getPinMillisByTable())
            .addAllResults(plan.getResultsList());
    if (plan.hasStream()) {
      submission.setScriptDigest(digests.computeScriptDigest(request));
      StreamAdmission.addStateDescription(plan.getStream(), submission);
      StreamAdmission.addRejectedRowPolicy(plan, submission);
    }
    context.blobs().writeSinks(plan.getSinksList(), submission);
    SinkProfiles.addProfiles(plan.getSinksList(), context.sinkFactory(), submission);
    if (request.resumeJobId() != null) {
      ResumedStream resumed =
          streamAdmission.addResumedCommit(jobId, request, plan, checkpoint, submission);
      plan = plan.toBuilder().setStream(resumed.plan()).addAllWarnings(resumed.warnings()).build();
      checkpoint = resumed.checkpoint();
    }
    jobs.getCommits().verifySinks(jobId, submission.build(), checkpoint);
    logAndStartJob(jobId, submission, plan, steps, checkpoint);
    logger.info(
        "Job {} is submitted after {} ms", jobId, ChronoUnit.MILLIS.between(now, Instant.now()));
  }

  private static JobPlan addRandomSeed(JobPlan plan) {
    return plan.toBuilder()
        .setSettings(
            plan.getSettings().toBuilder()
                .setRandomSeed(ByteString.copyFromUtf8(UUID.randomUUID().toString())))
        .build();
  }

  private void logAndStartJob(
      String jobId,
      Submission.Builder submission,
      JobPlan plan,
      List<PlanStep> steps,
      StreamCheckpoint checkpoint) {
    int maxInlineBytes =
        plan.hasStream()
            ? BlobStore.MAX_RETAINED_INLINE_BYTES
            : BlobStore.MAX_TRANSIENT_INLINE_BYTES;
    submission.setPlan(context.blobs().writeEncryptedBlob(jobId, plan, maxInlineBytes));
    steps.forEach(step -> submission.addPlanSteps(context.blobs().writeEncryptedBlob(jobId, step)));
    LogRecord.Builder record = LogRecord.newBuilder().setJobId(jobId).setSubmission(submission);
    if (plan.hasStream()) {
      streamAdmission.appendSubmission(record);
    } else {
      context.log().appendRecord(record);
    }
    plan.getWarningsList().forEach(warning -> appendEvent(jobId, "WARN", warning));
    CreatedColumns.formatMessages(plan).forEach(message -> appendEvent(jobId, "INFO", message));
    loop.execute(() -> jobs.startJob(jobId, plan, steps, checkpoint));
  }

  /** Blocks, so that the client finds {@code message} as soon as it has the job's id. */
  private void appendEvent(String jobId, String level, String message) {
    context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setJobId(jobId)
                .setJobEvent(JobEvent.newBuilder().setLevel(level).setMessage(message)));
  }

  private JobPlan planJob(
      ScriptRequest script,
      ReadIsolation.ReadSession session,
      TablePins pins,
      PlanningSupervisor.Requester requester)
      throws InterruptedException {
    ConnectorContext shared = context.connectorContext();
    ConnectorContext observed =
        new ConnectorContext(
            new ObservedObjectStore(shared.objectStore(), session::beginRead),
            shared.storageUri(),
            shared.environment(),
            session.observePins(pins));
    return planning.runPlanner(() -> ScriptPlanner.planScript(script, observed), requester);
  }
}
