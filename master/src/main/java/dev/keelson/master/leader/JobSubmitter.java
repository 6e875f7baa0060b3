package dev.keelson.master.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.keelson.api.client.ApiJson;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.master.commit.JobSinks;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.PinnedTables;
import dev.keelson.master.commit.ReadIsolation;
import dev.keelson.master.leader.RequestRefusedException.Reason;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.ScriptPlanner;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.StagePlanner;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TablePins;
import dev.keelson.spi.publish.SinkCommit;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans, verifies and logs submissions, on the caller's thread. Thread-safe. */
public final class JobSubmitter {
  private static final Logger logger = LoggerFactory.getLogger(JobSubmitter.class);

  // Bounds the memory and the CPU that planning takes from the rest of the leader.
  private static final int MAX_CONCURRENT_PLAN_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / (320 << 20), 2, 8);

  private final LeaderContext context;
  private final EventLoop loop;
  private final WorkerManager workers;
  private final JobManager jobs;
  private final ReadIsolation readIsolation;
  private final int maxUnfinishedJobCount;
  private final Semaphore planPermits = new Semaphore(MAX_CONCURRENT_PLAN_COUNT, true);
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
      int maxUnfinishedJobCount) {
    this.context = context;
    this.loop = loop;
    this.workers = workers;
    this.jobs = jobs;
    this.planBudget = new PlanBudget(context.state(), Runtime.getRuntime().maxMemory());
    this.streamAdmission = new StreamAdmission(context);
    this.readIsolation = readIsolation;
    this.maxUnfinishedJobCount = maxUnfinishedJobCount;
  }

  /**
   * Returns the id of the request's job once its submission is durable.
   *
   * @throws LeadershipLostException if it is unknown whether the job exists
   */
  public String submitJob(SubmitJobRequest request) {
    CompletableFuture<Void> submission = new CompletableFuture<>();
    CompletableFuture<Void> concurrentSubmission;
    while ((concurrentSubmission =
            submissionsByRequestId.putIfAbsent(request.requestId(), submission))
        != null) {
      concurrentSubmission.join();
    }
    try {
      if (context.state().findJobByRequestId(request.requestId()).isEmpty()) {
        refuseExpiredRequest(request.requestId());
        Instant now = Instant.now();
        String jobId = context.jobIds().reserveId(now);
        try (PinnedTables.Session pins = context.pinnedTables().openSession()) {
          createJob(jobId, now, request, pins);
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
            .findJobByRequestId(request.requestId())
            .orElseThrow(
                () ->
                    new RequestRefusedException(
                        Reason.NOT_FOUND,
                        "Job %s has left the history".formatted(request.resumeJobId())));
    long digest = job.getSubmission().getRequestDigest();
    // Log format version 1 has digests without a key.
    if (digest != computeDigest(request)
        && digest != Hashing.sha256().hashString(formatRequest(request), UTF_8).asLong()) {
      throw new RequestRefusedException(
          Reason.INVALID_REQUEST,
          "Request id '%s' belongs to job %s, which has another script or other options"
              .formatted(request.requestId(), job.getJobId()));
    }
    return job.getJobId();
  }

  private long computeDigest(SubmitJobRequest request) {
    return context.blobs().getKey().computeDigest("request", formatRequest(request)).asLong();
  }

  private static String formatRequest(SubmitJobRequest request) {
    return ApiJson.format(
        Arrays.asList(request.script(), new TreeMap<>(request.options()), request.resumeJobId()));
  }

  private void createJob(
      String jobId, Instant now, SubmitJobRequest request, PinnedTables.Session pins) {
    int unfinishedJobCount =
        context.state().listUnfinishedJobs().size() + submissionsByRequestId.size() - 1;
    if (unfinishedJobCount >= maxUnfinishedJobCount) {
      throw new RequestRefusedException(
          Reason.TOO_MANY_JOBS,
          "%d jobs are unfinished; the master option jobs.max-unfinished is %d"
              .formatted(unfinishedJobCount, maxUnfinishedJobCount));
    }

    // The loop runs only after recovery, so this call also waits until `readIsolation` knows the
    // inherited publications.
    Optional<ClusterShape> shape = loop.call(workers::findClusterShape);
    JobPlan plan;
    List<PlanStep> steps;
    planPermits.acquireUninterruptibly();
    try {
      plan = planJob(jobId, request, now, pins);
      steps =
          shape
              .filter(_ -> !plan.hasStream())
              .flatMap(
                  known -> StagePlanner.planNextStep(plan.getBatchPlannerState(), List.of(), known))
              .stream()
              .toList();
    } finally {
      planPermits.release();
    }
    long planBytes =
        plan.getSerializedSize() + steps.stream().mapToLong(PlanStep::getSerializedSize).sum();
    planBudget.reserveJob(jobId, planBytes);
    Submission.Builder submission =
        Submission.newBuilder()
            .setRequestId(request.requestId())
            .setRequestDigest(computeDigest(request))
            .setIsStream(plan.hasStream())
            .setPlanBytes(planBytes)
            .putAllPinMillis(pins.getPinMillisByTable())
            .addAllResults(plan.getResultsList());
    context.blobs().writeSinks(plan.getSinksList(), submission);
    plan.getSinksList()
        .forEach(
            sink ->
                submission.addTableIdentities(
                    context.sinkFactory().apply(sink).getTableIdentity()));
    StreamCheckpoint checkpoint =
        request.resumeJobId() == null
            ? StreamCheckpoint.getDefaultInstance()
            : streamAdmission.addResumedCommit(jobId, request.resumeJobId(), plan, submission);
    verifySinks(jobId, submission.build(), checkpoint);
    submission.setPlan(context.blobs().writeEncryptedBlob(jobId, plan));
    steps.forEach(step -> submission.addPlanSteps(context.blobs().writeEncryptedBlob(jobId, step)));
    LogRecord.Builder record = LogRecord.newBuilder().setJobId(jobId).setSubmission(submission);
    if (plan.hasStream()) {
      streamAdmission.appendSubmission(record);
    } else {
      context.log().appendRecord(record);
    }
    logger.info(
        "Job {} is submitted after {} ms", jobId, ChronoUnit.MILLIS.between(now, Instant.now()));
    loop.execute(() -> jobs.startJob(jobId, plan, steps, checkpoint));
  }

  private JobPlan planJob(String jobId, SubmitJobRequest request, Instant now, TablePins pins) {
    ConnectorContext shared = context.connectorContext();
    ScriptRequest script =
        new ScriptRequest(
            jobId,
            request.script(),
            request.options(),
            Objects.requireNonNullElse(request.baseDirectory(), "/"),
            ChronoUnit.MICROS.between(Instant.EPOCH, now));

    try (ReadIsolation.ReadSession session = readIsolation.openSession()) {
      ObservedObjectStore store = new ObservedObjectStore(shared.objectStore(), session::beginRead);
      return ScriptPlanner.planScript(
          script,
          new ConnectorContext(
              store, shared.storageUri(), shared.environment(), session.observePins(pins)));
    }
  }

  /** Refuses a job whose first commit could not be published, before it does any work. */
  private void verifySinks(String jobId, Submission submission, StreamCheckpoint checkpoint) {
    String ownerId = checkpoint.getOwnerId().isEmpty() ? jobId : checkpoint.getOwnerId();
    try (JobSinks sinks = new JobSinks(context, submission)) {
      for (int sinkIndex = 0; sinkIndex < submission.getSinksCount(); sinkIndex++) {
        long commitCount =
            sinkIndex < checkpoint.getSinksCount()
                ? checkpoint.getSinks(sinkIndex).getSequenceNumber()
                : 0;
        sinks
            .getCommitter(sinkIndex)
            .verifyCommit(
                new SinkCommit(ownerId, commitCount + 1, submission.getIsStream(), List.of()));
      }
    }
  }
}
