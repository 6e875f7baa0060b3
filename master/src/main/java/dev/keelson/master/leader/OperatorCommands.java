package dev.keelson.master.leader;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SavepointStatus;
import dev.keelson.master.commit.CommitRecords;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.raft.RaftMember;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.state.JobRecords;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.MasterReplacement;
import dev.keelson.protocol.log.WorkerDrain;
import java.time.Duration;

/**
 * Cancels, stops and resolves jobs and drains workers. Each command is idempotent. Thread-safe;
 * blocks.
 */
public final class OperatorCommands {
  // Long enough for a last checkpoint, so that the response usually shows the final state.
  private static final Duration STOP_WAIT = Duration.ofSeconds(10);
  // Long enough to probe the tables that are reachable.
  private static final Duration PROBE_WAIT = Duration.ofSeconds(2);

  private final LeaderContext context;
  private final EventLoop loop;
  private final WorkerManager workers;
  private final JobManager jobs;
  private final StatusReporter statusReporter;

  OperatorCommands(
      LeaderContext context,
      EventLoop loop,
      WorkerManager workers,
      JobManager jobs,
      StatusReporter statusReporter) {
    this.context = context;
    this.loop = loop;
    this.workers = workers;
    this.jobs = jobs;
    this.statusReporter = statusReporter;
  }

  /** Cancels a decided batch commit only if it stalls before any of its tables has changed. */
  public JobStatus cancelJob(String jobId) throws InterruptedException {
    JobRecord job = statusReporter.getJob(jobId);
    if (JobRecords.isLive(job)) {
      JobSummary summary = loop.tryCall(() -> jobs.getSummary(job)).orElse(JobSummary.UNKNOWN);
      context
          .log()
          .appendJobEnd(
              jobId,
              JobEnd.newBuilder()
                  .setOutcome(JobOutcome.CANCELLED)
                  .setSummaryJson(summary.encode()));
    } else if (!JobRecords.isFinished(job)) {
      context.log().appendRecord(LogRecord.newBuilder().setJobId(jobId).setIsCancelRequested(true));
    }
    return statusReporter.awaitJobStatus(
        jobId,
        JobRecords.isProbingLostCommit(statusReporter.getJob(jobId)) ? PROBE_WAIT : Duration.ZERO);
  }

  public JobStatus stopJob(String jobId) throws InterruptedException {
    if (!JobRecords.isStream(statusReporter.getJob(jobId))) {
      throw new RequestRefusedException(
          Reason.INVALID_REQUEST, "Job %s is a batch job; cancel it instead".formatted(jobId));
    }
    context.log().appendRecord(LogRecord.newBuilder().setJobId(jobId).setIsStopRequested(true));
    loop.execute(() -> jobs.requestStop(jobId));
    return statusReporter.awaitJobStatus(jobId, STOP_WAIT);
  }

  public SavepointStatus requestSavepoint(String jobId, String requestId)
      throws InterruptedException {
    return jobs.getSavepoints()
        .requestSavepoint(statusReporter.getJob(jobId).getJobId(), requestId);
  }

  public JobStatus deleteJob(String jobId) throws InterruptedException {
    JobStatus status = statusReporter.awaitJobStatus(jobId, Duration.ZERO);
    context.log().appendRecord(LogRecord.newBuilder().setJobId(jobId).setIsDeletion(true));
    JobRecord job = context.state().getJobs().findJob(jobId).orElse(null);
    if (job != null && !job.getIsDeleted()) {
      String reason =
          StreamAdmission.findResumeRejectionReason(job)
              .orElse(
                  JobRecords.holdsViewState(job)
                      ? "it holds the state of a materialized view; drop the view"
                      : "it has unpublished checkpoints; resume it, or give them up with 'job resolve'");
      throw new RequestRefusedException(
          Reason.INVALID_STATE, "Job %s cannot be deleted: %s".formatted(jobId, reason));
    }
    return status;
  }

  public JobStatus resolveJob(String jobId) throws InterruptedException {
    JobRecord job = statusReporter.getJob(jobId);
    JobState state = JobRecords.getState(job);
    if (state != JobState.COMMITTING
        && !job.getIsResolved()
        && job.getUnpublishedCommitsCount() == 0) {
      throw new RequestRefusedException(
          Reason.INVALID_STATE, "Job %s is %s; expected COMMITTING".formatted(jobId, state));
    }
    context
        .log()
        .appendRecord(CommitRecords.createResolution(job, context.waitCauses().listCauses(jobId)));
    var _ = context.state().getJobs().awaitTableOutcomes(jobId, PROBE_WAIT);
    return statusReporter.awaitJobStatus(jobId, Duration.ZERO);
  }

  /** Makes the workers look for the leader at the address of {@code newMaster} too. */
  public void announceReplacement(String oldNodeId, RaftMember newMaster) {
    MasterReplacement.Builder replacement =
        MasterReplacement.newBuilder()
            .setOldNodeId(oldNodeId)
            .setNewNodeId(newMaster.nodeId())
            .setNewAddress(newMaster.address().toString());
    context.log().appendRecord(LogRecord.newBuilder().setMasterReplacement(replacement));
  }

  /** Drains the worker's current incarnation; a restart ends the drain. */
  public void drainWorker(String workerId) {
    WorkerDescriptor worker =
        loop.call(() -> workers.getWorkerLog().findWorker(workerId))
            .orElseThrow(
                () ->
                    new RequestRefusedException(
                        Reason.NOT_FOUND, "Worker '%s' is not registered".formatted(workerId)));
    WorkerDrain.Builder drain =
        WorkerDrain.newBuilder().setWorkerId(workerId).setIncarnation(worker.getIncarnation());
    context.log().appendRecord(LogRecord.newBuilder().setWorkerDrain(drain));
    loop.execute(() -> workers.applyLoggedDrain(workerId));
  }
}
