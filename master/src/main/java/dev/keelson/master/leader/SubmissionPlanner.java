package dev.keelson.master.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.master.admission.ResourceGroup;
import dev.keelson.master.catalog.WarehouseLocation;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.PinnedTables;
import dev.keelson.master.commit.ReadIsolation;
import dev.keelson.master.commit.SinkProfiles;
import dev.keelson.master.migration.stream.PlannedResume;
import dev.keelson.master.planning.ConcurrentWriters;
import dev.keelson.master.planning.FirstStepPlanner;
import dev.keelson.master.planning.PlanSizes;
import dev.keelson.master.planning.PlanningSupervisor;
import dev.keelson.master.savepoint.SavepointTakeover;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.stream.resume.ResumedStream;
import dev.keelson.master.stream.resume.StatefulOperator;
import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.ResumeContext;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.Session;
import dev.keelson.planner.access.Users;
import dev.keelson.planner.catalog.Catalog;
import dev.keelson.planner.job.PlanCache;
import dev.keelson.planner.migration.StoredJob;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.BatchCommit;
import dev.keelson.protocol.log.Blob;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.CommitDecision;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.CatalogTransaction;
import dev.keelson.protocol.plan.ComputedResults;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TablePins;
import dev.keelson.spi.option.CommonOptions;
import dev.keelson.spi.option.ResumeOptions;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Plans a submission, pins its inputs and verifies its sinks, on the caller's thread. Thread-safe.
 */
final class SubmissionPlanner {
  private static final ClusterShape ASSUMED_SHAPE = new ClusterShape(1, 8, 1L << 30);
  private static final long MAX_SHAPE_AGE_MILLIS = 50;

  /** Such a plan needs no storage call and no share of the {@link PlanBudget}. */
  private static final long MAX_DEFERRED_PLAN_BYTES = PlanBudget.MAX_EXEMPT_BYTES;

  private record RecentShape(ClusterShape shape, long expiryMillis) {}

  private final LeaderContext context;
  private final EventLoop loop;
  private final WorkerManager workers;
  private final CommitManager commits;
  private final StreamAdmission streamAdmission;
  private final PlanningSupervisor planning;
  private final InputPinner inputPinner;
  private final RequestDigests digests;
  private final PlanBudget planBudget;
  private final PlanCache plans = new PlanCache(Runtime.getRuntime().maxMemory() / 64);
  private volatile @Nullable RecentShape recentShape;

  SubmissionPlanner(
      LeaderContext context,
      EventLoop loop,
      WorkerManager workers,
      CommitManager commits,
      StreamAdmission streamAdmission,
      ReadIsolation readIsolation,
      PlanningSupervisor planning) {
    this.context = context;
    this.loop = loop;
    this.workers = workers;
    this.commits = commits;
    this.streamAdmission = streamAdmission;
    this.planning = planning;
    this.inputPinner = new InputPinner(loop, workers.getTableCopies(), readIsolation);
    this.digests = new RequestDigests(context.blobs().getKey());
    this.planBudget = new PlanBudget(context.state(), Runtime.getRuntime().maxMemory());
  }

  PlannedSubmission planSubmission(
      SubmitJobRequest request, Instant now, SubmissionRequester requester)
      throws InterruptedException {
    return planSubmission(request, now, requester, false, Optional.empty());
  }

  /** Plans a script that resumes no job, and continues the savepoint of {@code takeover}. */
  PlannedSubmission planTakeover(
      SubmitJobRequest request,
      Instant now,
      SubmissionRequester requester,
      SavepointTakeover takeover)
      throws InterruptedException {
    return planSubmission(request, now, requester, false, Optional.of(takeover));
  }

  /**
   * Plans a script that resumes another job, without adapting it to that job's checkpoint or
   * verifying its sinks.
   */
  PlannedSubmission planEdit(SubmitJobRequest request, Instant now, SubmissionRequester requester)
      throws InterruptedException {
    return planSubmission(request, now, requester, true, Optional.empty());
  }

  private PlannedSubmission planSubmission(
      SubmitJobRequest request,
      Instant now,
      SubmissionRequester requester,
      boolean isEdit,
      Optional<SavepointTakeover> takeover)
      throws InterruptedException {
    String jobId = context.jobIds().reserveId(now);
    PinnedTables.Session pins = context.pinnedTables().openSession();
    try {
      return planSubmission(jobId, now, request, requester, pins, isEdit, takeover);
    } catch (InterruptedException | RuntimeException | Error e) {
      releaseReservations(jobId, pins);
      throw e;
    }
  }

  private PlannedSubmission planSubmission(
      String jobId,
      Instant now,
      SubmitJobRequest request,
      SubmissionRequester requester,
      PinnedTables.Session pins,
      boolean isEdit,
      Optional<SavepointTakeover> takeover)
      throws InterruptedException {
    Optional<ClusterShape> shape = findClusterShape();
    StreamCheckpoint checkpoint = streamAdmission.readResumedCheckpoint(request);
    long finishedWriteCount = context.state().getCatalog().getFinishedWriteCount();
    ScriptRequest script =
        new ScriptRequest(
            jobId,
            request.script(),
            new Session(request.options(), getBaseDirectory(request), requester.user()),
            ChronoUnit.MICROS.between(Instant.EPOCH, now),
            Optional.empty(),
            new Catalog(
                context.state().getCatalog().getSnapshot(),
                context.blobs().getKey(),
                Optional.of(WarehouseLocation.resolveWarehouse(context))));
    PlannedResume resume =
        request.resumeJobId() == null
            ? null
            : planResume(request, script, checkpoint, pins, requester);
    FirstStepPlanner stepPlanner = new FirstStepPlanner(planning, shape.orElse(ASSUMED_SHAPE));
    Consumer<JobPlan> stepPreparer =
        planned -> {
          if (shape.isPresent() && isSmallQuery(planned, jobId)) {
            stepPlanner.prepareStep(planned.getBatchPlannerState());
          }
        };
    JobPlan plan =
        resume == null ? planAndPinInputs(script, pins, requester, stepPreparer) : resume.plan();
    CatalogTransaction transaction = plan.getCatalogTransaction();
    if (transaction.getRemovedTablesCount() > 0) {
      transaction = transaction.toBuilder().setFinishedWriteCount(finishedWriteCount).build();
    }
    plan = plan.toBuilder().clearCatalogTransaction().build();
    if (!plan.hasStream()) {
      plan = addRandomSeed(plan);
    }
    PlanSizes.checkPlan(plan, shape.map(ClusterShape::workerCount).orElse(1));
    // Without a step, the plan of a scan with a manifest would not show its size.
    boolean needsStep =
        plan.hasBatchPlannerState() && (shape.isPresent() || refersToJobDirectory(plan, jobId));
    List<PlanStep> steps =
        needsStep
            ? stepPlanner.planStep(plan.getBatchPlannerState(), requester).stream().toList()
            : List.of();
    long planBytes = PlanBudget.computePlanBytes(plan, steps);
    if (!planBudget.reserveJob(jobId, planBytes, !plan.hasStream()) || shape.isEmpty()) {
      steps = List.of();
    }
    Submission.Builder submission =
        StoredJob.createSubmission()
            .setRequestId(request.requestId())
            .setRequestDigest(requester.requestDigest())
            .setBaseDirectory(getBaseDirectory(request))
            .setIsStream(plan.hasStream())
            .setSqlVersion(script.getRules().sqlVersion())
            .setPlanBytes(planBytes)
            .putAllPinMillis(pins.getPinMillisByTable())
            .addAllResults(plan.getResultsList());
    if (!requester.user().equals(Users.UNNAMED)) {
      submission.setUser(
          plan.hasStream()
              ? requester.user()
              : requester.user().toBuilder().clearRoleNames().clearIssueTimeMillis().build());
    }
    if (plan.hasViewJob()) {
      submission.setViewJob(plan.getViewJob());
    }
    if (plan.hasStream()) {
      submission.setScriptDigest(digests.computeScriptDigest(request));
      StreamAdmission.addStateDescription(plan.getStream(), submission);
      StreamAdmission.addRejectedRowPolicy(plan, submission);
    }

    CommonOptions.GROUP
        .getValue(plan.getSettings())
        .filter(name -> !name.equals(ResourceGroup.DEFAULT_NAME))
        .ifPresent(submission::setGroupName);
    CommonOptions.NAME
        .getValue(plan.getSettings())
        .or(
            () ->
                context
                    .state()
                    .getJobs()
                    .findJob(Objects.toString(request.resumeJobId(), ""))
                    .map(job -> job.getSubmission().getName()))
        .ifPresent(submission::setName);
    submission.putAllLinesByRelation(plan.getLinesByRelationMap());
    SinkProfiles.addProfiles(plan.getSinksList(), context.sinkFactory(), submission);

    context
        .blobs()
        .writeSinks(
            ConcurrentWriters.checkSinks(plan.getSinksList(), submission.build(), context),
            submission);
    if (resume != null && isEdit) {
      return new PlannedSubmission(
          jobId,
          submission.build(),
          transaction,
          plan,
          steps,
          checkpoint,
          Optional.of(resume),
          false,
          () -> releaseReservations(jobId, pins));
    }
    if (resume != null) {
      ResumedStream resumed = streamAdmission.addResumedCommit(jobId, resume, submission, commits);
      plan = plan.toBuilder().setStream(resumed.plan()).addAllWarnings(resumed.warnings()).build();
      checkpoint = resumed.checkpoint();
      if (ResumeOptions.ALLOW_NEW_STATE.getValue(plan.getSettings())) {
        commits.addColumns(
            jobId, submission.build(), StreamEditor.listMissingColumns(context, plan));
      }
    }
    if (takeover.isPresent()) {
      ResumedStream resumed =
          streamAdmission.addSavepointCommit(jobId, plan.getStream(), takeover.get(), submission);
      plan = plan.toBuilder().setStream(resumed.plan()).build();
      checkpoint = resumed.checkpoint();
    }
    commits.verifySinks(jobId, submission.build(), checkpoint);
    boolean hasNoFiles = plan.getSinksCount() == 0 && !refersToJobDirectory(plan, jobId);
    boolean isDeferred =
        hasNoFiles
            && planBytes <= MAX_DEFERRED_PLAN_BYTES
            && canDeferSubmission(plan, steps, transaction);
    if (plan.hasComputedResults()) {
      submission
          .setImmediateCommit(storeResults(jobId, plan))
          .addAllWarnings(plan.getWarningsList());
    } else if (!isDeferred) {
      storePlan(jobId, plan, steps, submission);
    }
    submission.setHasNoFiles(hasNoFiles && submission.getPlan().getUri().isEmpty());
    return new PlannedSubmission(
        jobId,
        submission.build(),
        transaction,
        plan,
        steps,
        checkpoint,
        Optional.empty(),
        isDeferred,
        () -> releaseReservations(jobId, pins));
  }

  /**
   * Returns whether the first step of a job without sinks has no effect if the job is never logged.
   */
  private static boolean canDeferSubmission(
      JobPlan plan, List<PlanStep> steps, CatalogTransaction transaction) {
    return !steps.isEmpty()
        && !transaction.getHasDdl()
        && plan.getWarningsCount() == 0
        && steps.getFirst().getStagesList().stream().noneMatch(Stage::getIsNondeterministic);
  }

  private boolean isSmallQuery(JobPlan plan, String jobId) {
    return plan.hasBatchPlannerState()
        && plan.getSinksCount() == 0
        && plan.getSerializedSize() <= MAX_DEFERRED_PLAN_BYTES
        && !refersToJobDirectory(plan, jobId);
  }

  private Optional<ClusterShape> findClusterShape() {
    long nowMillis = loop.getNowMillis();
    if (recentShape instanceof RecentShape recent && nowMillis < recent.expiryMillis()) {
      return Optional.of(recent.shape());
    }
    // The loop runs only after recovery, so this call also waits until `readIsolation` knows the
    // inherited publications.
    Optional<ClusterShape> shape = loop.call(workers::findClusterShape);
    shape.ifPresent(
        value -> recentShape = new RecentShape(value, loop.getNowMillis() + MAX_SHAPE_AGE_MILLIS));
    return shape;
  }

  /** Returns whether {@code plan} names a file that planning has stored, such as a table copy. */
  private boolean refersToJobDirectory(JobPlan plan, String jobId) {
    byte[] directory = context.connectorContext().getJobDirectory(jobId).getBytes(UTF_8);
    return Bytes.indexOf(plan.toByteArray(), directory) >= 0;
  }

  private void releaseReservations(String jobId, PinnedTables.Session pins) {
    pins.close();
    context.jobIds().releaseId(jobId);
    planBudget.releaseJob(jobId);
  }

  static String getBaseDirectory(SubmitJobRequest request) {
    return Objects.requireNonNullElse(request.baseDirectory(), "");
  }

  private PlannedResume planResume(
      SubmitJobRequest request,
      ScriptRequest script,
      StreamCheckpoint checkpoint,
      TablePins pins,
      SubmissionRequester requester)
      throws InterruptedException {
    List<String> operatorIds = StatefulOperator.listIds(checkpoint);
    List<String> sourceIds =
        checkpoint.getSourcesList().stream().map(SourcePositions::getSourceId).toList();
    boolean hasSameText = streamAdmission.resumesSameText(request);
    boolean isScriptUnchanged = streamAdmission.resumesUnchangedScript(request);
    Map<String, List<FieldDescriptor>> sinkColumns =
        streamAdmission.indexResumedSinkColumns(request);
    Map<String, List<FieldDescriptor>> inputColumns =
        streamAdmission.indexResumedInputColumns(request);
    return streamAdmission.planResume(
        request,
        checkpoint,
        (rules, columns, conditions) -> {
          ResumeContext resume =
              new ResumeContext(
                  operatorIds,
                  sourceIds,
                  hasSameText,
                  isScriptUnchanged,
                  rules,
                  columns,
                  conditions,
                  sinkColumns,
                  inputColumns);
          return planAndPinInputs(script.withResume(resume), pins, requester, _ -> {});
        });
  }

  /** {@code planListener} runs on the planner's thread, in each attempt. */
  private JobPlan planAndPinInputs(
      ScriptRequest script,
      TablePins pins,
      SubmissionRequester requester,
      Consumer<JobPlan> planListener)
      throws InterruptedException {
    return inputPinner.pinInputs(
        session -> planJob(script, session, pins, requester, planListener), requester);
  }

  private static JobPlan addRandomSeed(JobPlan plan) {
    return plan.toBuilder()
        .setSettings(
            plan.getSettings().toBuilder()
                .setRandomSeed(ByteString.copyFromUtf8(UUID.randomUUID().toString())))
        .build();
  }

  private CommitDecision storeResults(String jobId, JobPlan plan) {
    ComputedResults results = plan.getComputedResults();
    BatchCommit.Builder commit = BatchCommit.newBuilder();
    for (int index = 0; index < results.getFilesCount(); index++) {
      commit
          .addResultsBuilder()
          .setResultIndex(index)
          .setRowCount(results.getRowCounts(index))
          .setContent(results.getFiles(index));
    }
    Blob content =
        context
            .blobs()
            .writeEncryptedBlob(jobId, commit.build(), BlobStore.MAX_RETAINED_INLINE_BYTES);
    return CommitDecision.newBuilder()
        .setCommit(Commit.newBuilder().setCheckpointId(1).setContent(content))
        .setSummaryJson(JobSummary.EMPTY.encode())
        .setHasNoFiles(content.getUri().isEmpty() && !refersToJobDirectory(plan, jobId))
        .build();
  }

  void storePlan(String jobId, JobPlan plan, List<PlanStep> steps, Submission.Builder submission) {
    int maxInlineBytes =
        plan.hasStream()
            ? BlobStore.MAX_RETAINED_INLINE_BYTES
            : BlobStore.MAX_TRANSIENT_INLINE_BYTES;

    submission.setPlan(context.blobs().writeEncryptedBlob(jobId, plan, maxInlineBytes));
    steps.forEach(step -> submission.addPlanSteps(context.blobs().writeEncryptedBlob(jobId, step)));
  }

  private JobPlan planJob(
      ScriptRequest script,
      ReadIsolation.ReadSession session,
      TablePins pins,
      SubmissionRequester requester,
      Consumer<JobPlan> planListener)
      throws InterruptedException {
    ConnectorContext shared = context.connectorContext();
    ConnectorContext observed =
        new ConnectorContext(
            new ObservedObjectStore(shared.objectStore().withLowPriority(), session::beginRead),
            shared.storageUri(),
            shared.environment(),
            session.observePins(pins));
    return planning.runPlanner(
        () -> {
          JobPlan plan = plans.planScript(script, observed);
          planListener.accept(plan);
          return plan;
        },
        requester);
  }
}
