package dev.keelson.master.leader;

import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.master.admission.ResourceGroups;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.ReadIsolation;
import dev.keelson.master.commit.Retrier;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.savepoint.Savepoints;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.DeferredSubmission;
import dev.keelson.master.state.JobRecords;
import dev.keelson.planner.migration.StoredJob;
import dev.keelson.planner.migration.StoredPlans;
import dev.keelson.planner.migration.StoredSinkLoops;
import dev.keelson.protocol.control.AttemptFailure;
import dev.keelson.protocol.control.Backfill;
import dev.keelson.protocol.control.SchedulerDecision;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.spi.ConnectorRegistry;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts logged jobs, new or inherited, in the batch or stream manager. Only the event loop calls
 * it.
 */
public final class JobManager {
  private static final Logger logger = LoggerFactory.getLogger(JobManager.class);
  private static final int MAX_CONCURRENT_READ_COUNT = 16;

  private final LeaderContext context;
  private final StateMachines machines;
  private final EventLoop loop;
  private final JobExecutor executor;
  private final WorkerSessions sessions;
  private final ReadIsolation readIsolation;
  private final CommitManager commits;
  private final BatchJobManager batchJobs;
  private final StreamJobManager streamJobs;
  private final Savepoints savepoints;

  JobManager(
      LeaderContext context,
      StateMachines machines,
      JobExecutor executor,
      ReadIsolation readIsolation,
      ResourceGroups groups) {
    this.context = context;
    this.machines = machines;
    this.loop = machines.loop();
    this.executor = executor;
    this.sessions = machines.sessions();
    this.readIsolation = readIsolation;
    savepoints =
        new Savepoints(
            context,
            (submission, request) -> getCommits().callPublisher(submission, request),
            executor.getThreads());
    streamJobs =
        new StreamJobManager(
            context, machines, executor, readIsolation, new ScheduledBackfills(), savepoints);
    commits = new CommitManager(context, machines, executor, readIsolation, streamJobs);
    batchJobs = new BatchJobManager(context, machines, executor, commits, groups);
  }

  CommitManager getCommits() {
    return commits;
  }

  Savepoints getSavepoints() {
    return savepoints;
  }

  StreamJobManager getStreamJobs() {
    return streamJobs;
  }

  /**
   * Continues the jobs of earlier epochs, and precedes all events. Blocks until the stream jobs are
   * read; batch jobs are read in the background.
   */
  public void recoverJobs() throws InterruptedException {
    List<JobRecord> jobs = context.state().getJobs().listUnfinishedJobs();
    for (JobRecord job : jobs) {
      // A suspended batch commit has changed no table, and blocks reads again before it does.
      boolean isUnsent = !JobRecords.isStream(job) && job.getPublicationProgress().getIsSuspended();
      if (job.getPendingCommitsCount() > 0 && !isUnsent) {
        // No submission has started, so this succeeds.
        var _ = readIsolation.tryBeginPublication(job);
      }
    }
    List<JobRecord> liveJobs = jobs.stream().filter(JobRecords::isLive).toList();
    List<JobRecord> liveBatchJobs = liveJobs.stream().filter(JobRecords::hasBatchTasks).toList();

    if (!liveBatchJobs.isEmpty()) {
      batchJobs.expectInheritedJobs(liveBatchJobs);
      executor.executeConcurrently(
          liveBatchJobs.getFirst().getJobId(), () -> recoverBatchJobs(liveBatchJobs));
    }
    readJobs(liveJobs.stream().filter(JobRecords::isStream).toList(), this::recoverStreamJob);
  }

  private void recoverBatchJobs(List<JobRecord> jobs) throws InterruptedException {
    SequencedMap<String, BatchJobManager.BatchJob> jobsById = new LinkedHashMap<>();
    try {
      readJobs(jobs, job -> jobsById.put(job.getJobId(), readBatchJob(job)));
      loop.execute(() -> batchJobs.addInheritedJobs(jobsById));
    } catch (RuntimeException | Error e) {
      // The scheduler would wait for these jobs forever, so the failure ends the epoch.
      loop.execute(
          () -> {
            throw e;
          });
    }
  }

  private void readJobs(List<JobRecord> jobs, Consumer<JobRecord> reader)
      throws InterruptedException {
    for (JobRecord job : jobs) {
      try {
        Retrier.createForOutages(context, job.getJobId())
            .run("Reading the job's plan", () -> reader.accept(job));
      } catch (CancellationException _) {
        // The job was cancelled during a storage outage.
      } catch (LeadershipLostException e) {
        throw e;
      } catch (RuntimeException | StackOverflowError e) {
        // Every later leader would fail in the same way. A stream job stays resumable.
        executor.executeConcurrently(job.getJobId(), () -> executor.failJob(job.getJobId(), e));
      }
    }
  }

  private JobPlan readPlan(JobRecord job) {
    return StoredPlans.removeMarkers(
        context
            .blobs()
            .takePrefetchedBlob(job.getSubmission().getPlan(), JobPlan.class, JobPlan.parser()));
  }

  private void recoverStreamJob(JobRecord job) {
    JobPlan plan = readPlan(job);
    StreamCheckpoint checkpoint =
        context.blobs().readBlob(job.getLastCommit().getContent(), StreamCheckpoint.parser());
    List<StreamCheckpoint> earlierCheckpoints =
        job.getPendingCommitsList().stream()
            .filter(commit -> commit.getCheckpointId() < checkpoint.getCheckpointId())
            .map(commit -> context.blobs().readBlob(commit.getContent(), StreamCheckpoint.parser()))
            .toList();
    streamJobs.addJob(job, plan, checkpoint, true);
    // An earlier leader may have decided these without storing their records.
    earlierCheckpoints.forEach(earlier -> streamJobs.recordCommit(job.getJobId(), earlier));
    streamJobs.recordCommit(job.getJobId(), checkpoint);
    // The check may wait for a broker, which must not delay the recovery of other jobs.
    executor.executeConcurrently(
        job.getJobId(),
        () ->
            Retrier.createForOutages(context, job.getJobId())
                .run(
                    "Comparing the job's sources with its sinks",
                    () ->
                        StoredSinkLoops.rejectDiscoveredSinks(
                            new StoredJob(job.getSubmission(), plan, checkpoint, false),
                            new ConnectorRegistry(context.connectorContext()))));
  }

  private BatchJobManager.BatchJob readBatchJob(JobRecord job) {
    BlobStore blobs = context.blobs();
    return new BatchJobManager.BatchJob(
        JobRecords.isStream(job)
            ? readPlan(job)
            : StoredPlans.selectBatchKernels(readPlan(job), job.getSubmission()),
        BackgroundThreads.mapConcurrently(
            "plan-read",
            MAX_CONCURRENT_READ_COUNT,
            job.getPlanStepsList(),
            step -> blobs.takePrefetchedBlob(step, PlanStep.class, PlanStep.parser())),
        job.getSchedulerDecisionsList().stream()
            .map(decision -> blobs.readBlob(decision, SchedulerDecision.parser()))
            .toList());
  }

  /** Starts a job that this leader has logged, unless it was cancelled meanwhile. */
  public void startJob(
      String jobId, JobPlan plan, List<PlanStep> steps, StreamCheckpoint resumedCheckpoint) {
    context
        .state()
        .getJobs()
        .findJob(jobId)
        .filter(JobRecords::isLive)
        .ifPresent(
            job -> {
              if (plan.hasStream()) {
                streamJobs.addJob(job, plan, resumedCheckpoint, false);
              } else {
                sessions.trackBatchJob(jobId);
                batchJobs.addJob(jobId, new BatchJobManager.BatchJob(plan, steps, List.of()));
              }
            });
  }

  /** Returns a handover of the running stream job {@code jobId}. Any thread may call it. */
  public JobHandover createHandover(String jobId, JobHandover.Steps steps) {
    return new JobHandover(context, machines, streamJobs, jobId, steps);
  }

  /**
   * Starts a query whose submission is not in the log yet. Any thread may call it.
   *
   * @param maxDelay how long the query may wait to share a scheduler pass and the messages to the
   *     workers with others
   */
  public void startDeferredJob(
      DeferredSubmission submission, JobPlan plan, List<PlanStep> steps, Duration maxDelay) {
    String jobId = submission.getJobId();
    loop.executeBatched(
        () -> {
          sessions.trackBatchJob(jobId);
          batchJobs.addJob(jobId, new BatchJobManager.BatchJob(plan, steps, List.of()));
        },
        maxDelay);
    // This event must follow the one above, so it takes the same queue.
    submission.addListener(
        () ->
            loop.executeBatched(
                () -> {
                  // No outcome is reported for a job that the log has refused, or has added as
                  // finished.
                  if (batchJobs.hasJob(jobId) && !context.state().getJobs().isJobLive(jobId)) {
                    removeQuery(jobId);
                  }
                },
                Duration.ZERO));
  }

  private void removeQuery(String jobId) {
    batchJobs.removeJob(jobId);
    sessions.releaseQuery(jobId);
  }

  void retireJob(JobRecord job) {
    String jobId = job.getJobId();
    if (JobRecords.isQuery(job) && job.getOutcome() == JobOutcome.SUCCEEDED) {
      if (batchJobs.hasJob(jobId)) {
        removeQuery(jobId);
      }
      return;
    }
    logger.info("Job {} has ended as {}", jobId, job.getOutcome());
    batchJobs.removeJob(jobId);
    streamJobs.removeJob(jobId);
    sessions.releaseJob(jobId);
  }

  void logTaskFailure(String workerId, AttemptFailure failure) {
    batchJobs.logTaskFailure(workerId, failure);
  }

  public void requestStop(String jobId) {
    streamJobs.requestStop(jobId);
  }

  /** A stream job whose backfill is queued has started nevertheless. */
  boolean isQueued(String jobId) {
    return batchJobs.isQueued(jobId) && !machines.coordinator().hasJob(jobId);
  }

  /** Runs on the stream loop. Returns the longest time in milliseconds until the next call. */
  public long runCoordinators() {
    return Math.min(commits.runCoordinator(), streamJobs.runCoordinator());
  }

  public JobSummary getSummary(JobRecord job) {
    return JobRecords.isStream(job)
        ? streamJobs.getSummary(job.getJobId()).addBackfill(batchJobs.getSummary(job.getJobId()))
        : batchJobs.getSummary(job.getJobId());
  }

  void advanceTime(long nowMillis) {
    batchJobs.runScheduler(nowMillis);
  }

  private final class ScheduledBackfills implements StreamJobManager.BackfillRunner {
    @Override
    public void startBackfill(String jobId, Backfill backfill) {
      if (context.state().getJobs().isJobLive(jobId)) {
        JobPlan plan =
            JobPlan.newBuilder()
                .setSettings(backfill.getDeployment().getSettings())
                .setBatchPlannerState(backfill.toByteString())
                .build();
        batchJobs.addJob(jobId, new BatchJobManager.BatchJob(plan, List.of(), List.of()));
      }
    }

    @Override
    public void endBackfill(String jobId) {
      batchJobs.removeJob(jobId);
      sessions.releaseBackfill(jobId);
    }
  }
}
