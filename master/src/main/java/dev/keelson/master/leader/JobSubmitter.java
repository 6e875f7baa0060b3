package dev.keelson.master.leader;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.keelson.api.client.EditReport;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.admission.HistoryBudget;
import dev.keelson.master.admission.ResourceGroups;
import dev.keelson.master.admission.SubmissionLimiter;
import dev.keelson.master.catalog.CatalogAdmission;
import dev.keelson.master.catalog.DecidedNames;
import dev.keelson.master.catalog.RemovalLock;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.ReadIsolation;
import dev.keelson.master.planning.PlanningSupervisor;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.request.LoadKeyArchive;
import dev.keelson.master.request.LoadKeys;
import dev.keelson.master.request.RequestGate;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.savepoint.SavepointTakeover;
import dev.keelson.master.state.CatalogConflict;
import dev.keelson.master.state.DecisionLog;
import dev.keelson.master.state.DeferredSubmission;
import dev.keelson.master.state.JobRecords;
import dev.keelson.planner.analysis.ScriptOptions;
import dev.keelson.planner.job.TablePaths;
import dev.keelson.planner.script.CreatedColumns;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.log.JobEvent;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.CatalogTransaction;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.spi.option.BatchOptions;
import dev.keelson.spi.option.CommonOptions;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and starts the job of a submission, on the caller's thread. Thread-safe. */
public final class JobSubmitter {
  private static final Logger logger = LoggerFactory.getLogger(JobSubmitter.class);

  /**
   * How long the acknowledgement of a short query waits for its result, which saves log records.
   */
  private static final Duration MAX_DEFERRAL = Duration.ofMillis(250);

  private static final double MAX_SHORT_QUERY_TASK_SECONDS = 1;

  private final LeaderContext context;
  private final EventLoop loop;
  private final JobManager jobs;
  private final SubmissionLimiter limiter;
  private final HistoryBudget historyBudget = HistoryBudget.createForThisProcess();
  private final RequestDigests digests;
  private final RequestGate gate;
  private final LoadKeys loadKeys;
  private final StreamAdmission streamAdmission;
  private final CatalogAdmission catalogAdmission;
  private final RemovalLock removalLock;
  private final PlanningSupervisor planning;
  private final SubmissionPlanner planner;
  private final StreamEditor streamEditor;
  private final ViewRefresher views;

  JobSubmitter(
      LeaderContext context,
      EventLoop loop,
      WorkerManager workers,
      JobManager jobs,
      ReadIsolation readIsolation,
      PlanningSupervisor planning,
      ResourceGroups groups) {
    this.digests = new RequestDigests(context.blobs().getKey());
    this.context = context;
    this.gate = new RequestGate(context);
    this.loadKeys = new LoadKeys(context);
    this.loop = loop;
    this.jobs = jobs;
    this.planning = planning;
    this.catalogAdmission = new CatalogAdmission(context);
    this.removalLock = new RemovalLock(catalogAdmission);
    this.streamAdmission = new StreamAdmission(context);
    this.planner =
        new SubmissionPlanner(
            context, loop, workers, jobs.getCommits(), streamAdmission, readIsolation, planning);
    this.streamEditor = new StreamEditor(context, jobs, streamAdmission, planner);
    this.views = new ViewRefresher(context, planner, streamEditor);
    this.limiter = new SubmissionLimiter(groups, context.state().getJobs());
  }

  /**
   * Returns the id of the request's job once its submission is durable.
   *
   * @param generation see {@link RequestGate#runAttempt}
   * @param isClientDisconnected cancels the planning when it returns true
   * @throws LeadershipLostException if it is unknown whether the job exists
   */
  public String submitJob(
      SubmitJobRequest request,
      UserIdentity user,
      OptionalLong generation,
      BooleanSupplier isClientDisconnected)
      throws InterruptedException {
    long digest = digests.computeRequestDigest(request);
    JobRecord job =
        gate.runAttempt(
            request.requestId(),
            generation,
            isClientDisconnected,
            () -> createJob(request, user, digest, isClientDisconnected));
    if (!JobRecords.getUserName(job).equals(user.getName())) {
      throw new RequestRefusedException(
          Reason.INVALID_REQUEST,
          "Request id '%s' belongs to a job of another user".formatted(request.requestId()));
    }
    checkSameRequest(request, digest, job);
    return job.getJobId();
  }

  /**
   * Returns the id of the job of {@code requestId}, once its running attempt has ended. Without a
   * job it logs a refusal, so that no attempt with an earlier generation creates one.
   */
  public Optional<String> fenceRequest(String requestId) throws InterruptedException {
    KeelsonException refusal =
        new KeelsonException(ErrorCode.CANCELLED, "The request was cancelled");
    try {
      return Optional.of(
          gate.runAttempt(
                  requestId,
                  OptionalLong.empty(),
                  () -> {
                    throw refusal;
                  })
              .getJobId());
    } catch (KeelsonException e) {
      if (!e.equals(refusal)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Returns what {@code request} would do with the job that it replaces or resumes. */
  public EditReport checkEdit(
      SubmitJobRequest request, UserIdentity user, BooleanSupplier isClientDisconnected)
      throws InterruptedException {
    try (SubmissionLimiter.Permit permit = limiter.acquirePermit(request, user);
        PlannedSubmission planned =
            planner.planEdit(
                request,
                Instant.now(),
                new SubmissionRequester(
                    context,
                    user,
                    request.requestId(),
                    digests.computeRequestDigest(request),
                    permit.getGroup().name(),
                    isClientDisconnected))) {
      return streamEditor.checkEdit(planned);
    }
  }

  private void checkSameRequest(SubmitJobRequest request, long digest, JobRecord job) {
    if (digest != job.getSubmission().getRequestDigest()
        && !digests.isSameRequest(request, job.getSubmission())) {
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
                  request.requestId(),
                  job.getJobId(),
                  jobDirectory,
                  SubmissionPlanner.getBaseDirectory(request)));
    }
  }

  private static boolean hasSameTables(SubmitJobRequest request, String jobDirectory) {
    String baseDirectory = SubmissionPlanner.getBaseDirectory(request);
    return baseDirectory.equals(jobDirectory)
        || TablePaths.resolveTables(request.script(), request.options(), baseDirectory)
            .equals(TablePaths.resolveTables(request.script(), request.options(), jobDirectory));
  }

  private Optional<JobRecord> createJob(
      SubmitJobRequest request,
      UserIdentity user,
      long digest,
      BooleanSupplier isClientDisconnected)
      throws InterruptedException {
    try (SubmissionLimiter.Permit permit = limiter.acquirePermit(request, user)) {
      SubmissionRequester requester =
          new SubmissionRequester(
              context,
              user,
              request.requestId(),
              digest,
              permit.getGroup().name(),
              isClientDisconnected);
      requester.refuseRetryAfterLeaderFailure();
      String loadKey =
          ScriptOptions.findValue(BatchOptions.LOAD_KEY, request.script(), request.options())
              .orElse(null);
      if (loadKey == null) {
        logJob(request, requester, permit, _ -> {});
        return Optional.empty();
      }
      Lock lock = loadKeys.getLock(loadKey);
      lock.lockInterruptibly();
      try {
        return createLoad(request, requester, permit, loadKey);
      } finally {
        lock.unlock();
      }
    }
  }

  /** Does not plan a load that has committed, because its input may be gone. */
  private Optional<JobRecord> createLoad(
      SubmitJobRequest request,
      SubmissionRequester requester,
      SubmissionLimiter.Permit permit,
      String loadKey)
      throws InterruptedException {
    LoadKeys.Holder holder = loadKeys.findHolder(loadKey).orElse(null);
    if (holder == null) {
      logJob(
          request,
          requester,
          permit,
          submission -> submission.setLoadKey(submission.getSinksCount() > 0 ? loadKey : ""));
      return Optional.empty();
    }
    String description = "Load key '%s' belongs to job %s".formatted(loadKey, holder.jobId());
    // Otherwise a user could make the load of another one succeed without its rows.
    if (!holder.userName().equals(requester.user().getName())) {
      throw new KeelsonException(ErrorCode.SINK_CONFLICT, description + " of another user");
    }
    if (holder.outcome() == JobOutcome.SUCCEEDED) {
      SubmitJobRequest emptyRequest =
          new SubmitJobRequest(
              request.requestId(),
              "SET '%s' = 'committed'".formatted(BatchOptions.LOAD_KEY),
              Maps.filterKeys(request.options(), CommonOptions.GROUP.key()::equals),
              request.baseDirectory(),
              null);
      logJob(
          emptyRequest,
          requester,
          permit,
          submission ->
              submission
                  .setRequestDigest(requester.requestDigest())
                  .addWarnings(description + ", which has committed, so this script is not run"));
      return Optional.empty();
    }
    if (holder.outcome() != JobOutcome.UNDECIDED) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          description
              + ", which is %s and may have changed tables; check them, and use another key"
                  .formatted(holder.outcome()));
    }
    return Optional.of(
        context
            .state()
            .getJobs()
            .findJob(holder.jobId())
            .filter(
                job ->
                    digests.isSameRequest(request, job.getSubmission())
                        && hasSameTables(request, job.getSubmission().getBaseDirectory()))
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.SINK_CONFLICT,
                        description + ", which is running with another script or other options")));
  }

  private void logJob(
      SubmitJobRequest request,
      SubmissionRequester requester,
      SubmissionLimiter.Permit permit,
      Consumer<Submission.Builder> editor)
      throws InterruptedException {
    catalogAdmission.runAttempts(
        () ->
            DecidedNames.trySubmit(
                context.state().getCatalog(),
                () -> tryCreateJob(request, requester, permit, editor)));
  }

  private Optional<CatalogConflict> tryCreateJob(
      SubmitJobRequest request,
      SubmissionRequester requester,
      SubmissionLimiter.Permit permit,
      Consumer<Submission.Builder> editor)
      throws InterruptedException {
    Instant now = Instant.now();
    if (SavepointTakeover.isSavepointUri(request.resumeJobId())) {
      SavepointTakeover takeover =
          jobs.getSavepoints().createTakeover(requireNonNull(request.resumeJobId()));
      SubmitJobRequest resume = request.withResumeJobId(takeover.findLastJobId().orElse(null));
      if (resume.resumeJobId() != null) {
        return tryCreateJob(resume, requester, permit, editor);
      }
      try (PlannedSubmission planned = planner.planTakeover(resume, now, requester, takeover)) {
        return trySubmit(planned, now, permit, editor);
      }
    }
    views.checkResume(request);
    try (PlannedSubmission planned =
        request.replacesRunningJob()
            ? planner.planEdit(request, now, requester)
            : planner.planSubmission(request, now, requester)) {
      if (planned.plan().hasViewJob() && request.resumeJobId() != null) {
        throw new RequestRefusedException(
            Reason.INVALID_REQUEST,
            "A script with a materialized view cannot resume or replace a job");
      }
      if (planned.plan().getViewJob().getIsUnresolved()) {
        Consumer<Submission.Builder> requestEditor =
            submission ->
                submission.setRequestDigest(requester.requestDigest()).clearBaseDirectory();
        return views.refreshView(
            request,
            planned.plan(),
            requester,
            refresh -> trySubmit(refresh, now, permit, requestEditor));
      }
      return views.submitJob(
          planned, request, requester, job -> trySubmit(job, now, permit, editor));
    }
  }

  private Optional<CatalogConflict> trySubmit(
      PlannedSubmission planned,
      Instant now,
      SubmissionLimiter.Permit permit,
      Consumer<Submission.Builder> editor)
      throws InterruptedException {
    permit.updateGroup(planned.plan().getSettings().getOptionsMap());
    // The submission of an edit does not name the resumed job yet.
    if (planned.edit().isEmpty()) {
      historyBudget.checkSubmission(planned.submission(), context.state().getJobs());
    }
    CatalogTransaction transaction = planned.catalogTransaction();
    transaction.getImportedClusterUrisList().forEach(new LoadKeyArchive(context)::importKeys);
    if (catalogAdmission.findConflict(transaction).isPresent()
        || !tryLogSubmission(planned, editor)) {
      // The conflicting job may have finished since.
      return catalogAdmission
          .findConflict(transaction)
          .or(
              () ->
                  Optional.of(
                      new CatalogConflict(
                          "Other jobs keep changing the script's catalog entries", "", false)));
    }
    if (planned.isDeferred()) {
      return Optional.empty();
    }
    startJob(planned);
    logger.info(
        "Job {} is submitted after {} ms",
        planned.jobId(),
        ChronoUnit.MILLIS.between(now, Instant.now()));
    context
        .state()
        .getJobs()
        .findJob(planned.jobId())
        .flatMap(JobRecords::describeSubmitter)
        .ifPresent(description -> logger.info("Job {}: {}", planned.jobId(), description));
    return Optional.empty();
  }

  /**
   * Returns false if the record has no effect, because the catalog or the resumed job has changed.
   */
  private boolean tryLogSubmission(PlannedSubmission planned, Consumer<Submission.Builder> editor)
      throws InterruptedException {
    if (planned.edit().isPresent()) {
      streamEditor.replaceJob(
          planned, submission -> logSubmission(planned, submission.toBuilder(), editor));
    } else {
      logSubmission(planned, planned.submission().toBuilder(), editor);
    }
    return context.state().getJobs().findJob(planned.jobId()).isPresent();
  }

  private void logSubmission(
      PlannedSubmission planned,
      Submission.Builder submission,
      Consumer<Submission.Builder> editor) {
    editor.accept(submission);
    removalLock.appendSubmission(
        planned.catalogTransaction(), () -> appendSubmission(planned, submission));
  }

  private void appendSubmission(PlannedSubmission planned, Submission.Builder submission) {
    LogRecord.Builder record =
        LogRecord.newBuilder()
            .setJobId(planned.jobId())
            .setSubmission(
                catalogAdmission.attachTransaction(
                    planned.jobId(), submission.build(), planned.catalogTransaction()));
    if (planned.plan().hasStream()) {
      streamAdmission.appendSubmission(record);
    } else if (planned.isDeferred()) {
      startAndLogQuery(planned, record.getSubmission());
    } else {
      context.log().appendRecord(record);
    }
  }

  private void startAndLogQuery(PlannedSubmission planned, Submission submission) {
    DeferredSubmission deferred =
        context
            .log()
            .deferSubmission(
                planned.jobId(),
                submission,
                builder ->
                    planner.storePlan(planned.jobId(), planned.plan(), planned.steps(), builder),
                planning::getBatchingDelay);
    jobs.startDeferredJob(deferred, planned.plan(), planned.steps(), planning.getBatchingDelay());
    PlanStep step = planned.steps().getFirst();
    double taskSeconds =
        step.getRemainingCost()
            + step.getStagesList().stream().mapToDouble(Stage::getEstimatedCost).sum();
    deferred.waitUntilApplied(
        taskSeconds <= MAX_SHORT_QUERY_TASK_SECONDS ? MAX_DEFERRAL : Duration.ZERO);
  }

  private void startJob(PlannedSubmission planned) {
    String jobId = planned.jobId();
    JobPlan plan = planned.plan();
    try {
      plan.getWarningsList()
          .forEach(
              warning ->
                  context.log().appendRecord(DecisionLog.createStatusWarning(jobId, warning)));
      CreatedColumns.formatMessages(plan).forEach(message -> appendEvent(jobId, "INFO", message));
    } finally {
      // The tasks of a replacement run since its trial.
      if (planned.edit().isEmpty()) {
        loop.execute(
            () -> jobs.startJob(jobId, plan, planned.steps(), planned.resumedCheckpoint()));
      }
    }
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
}
