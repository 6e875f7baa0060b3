package dev.keelson.master.leader;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.stream.StreamAction;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.plan.JobPlan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hands a running stream job over to its successor. One thread calls it, and it may block that
 * thread.
 *
 * <ol>
 *   <li>The job takes one more checkpoint, publishes it, and suspends its tasks.
 *   <li>The successor runs a trial: it restores that checkpoint and takes the snapshots of the
 *       next.
 *   <li>One log record stops the job and starts the successor, whose checkpoint is then decided.
 * </ol>
 *
 * <p>Invariant: nothing before that record is in the log. After a failure or a failover, the job
 * therefore continues from its last checkpoint.
 */
public final class JobHandover implements AutoCloseable {
  private static final long STEP_TIMEOUT_MILLIS = 45_000;
  private static final int MAX_TRIAL_RESTART_COUNT = 3;

  /** A job that is not yet in the log, and the checkpoint from which it starts. */
  public record Successor(
      String jobId, Submission submission, JobPlan plan, StreamCheckpoint checkpoint) {}

  /** The blocking steps of a handover. */
  public interface Steps {
    /** Adapts the successor to the last checkpoint of {@code predecessor}, or throws. */
    Successor createSuccessor(JobRecord predecessor);

    /** Throws unless the sinks accept the successor. It runs during the trial. */
    void verifySinks(Successor successor);

    /** Appends the successor's {@code submission} to the log. */
    void logSubmission(Submission submission);
  }

  private final LeaderContext context;
  private final StateMachines machines;
  private final StreamJobManager streamJobs;
  private final String jobId;
  private final Steps steps;
  private long deadlineMillis;
  private boolean hasSuspendedJob;
  private @Nullable Successor successor;

  JobHandover(
      LeaderContext context,
      StateMachines machines,
      StreamJobManager streamJobs,
      String jobId,
      Steps steps) {
    this.context = context;
    this.machines = machines;
    this.streamJobs = streamJobs;
    this.jobId = jobId;
    this.steps = steps;
    deadlineMillis = machines.loop().getNowMillis() + STEP_TIMEOUT_MILLIS;
  }

  /**
   * Takes the next step if it is due, and throws if the handover has failed. Returns true once the
   * successor's submission is in the log, where it has no effect if the job or the catalog has
   * changed meanwhile.
   */
  public boolean advanceHandover() {
    machines.loop().checkRunning();
    // The coordinator learns of a decision after the log, so this order gives the final record.
    boolean isSuspended = machines.coordinator().isSuspended(jobId);
    JobRecord job = StatusReporter.getJob(context, jobId);
    if (!JobRecords.isLive(job) || job.getIsStopRequested()) {
      throw new RequestRefusedException(
          Reason.INVALID_STATE,
          "Job %s cannot be replaced: it has ended or is stopping".formatted(jobId));
    }
    if (successor != null) {
      return tryFinishTrial(successor);
    }
    if (!hasSuspendedJob) {
      hasSuspendedJob = machines.coordinator().trySuspend(jobId);
    } else if (isSuspended && job.getPendingCommitsCount() == 0) {
      startTrial(steps.createSuccessor(job));
      return false;
    }
    checkDeadline(jobId, "it has not published a checkpoint");
    return false;
  }

  private void startTrial(Successor next) {
    successor = next;
    streamJobs.startTrial(
        JobRecord.newBuilder().setJobId(next.jobId()).setSubmission(next.submission()).build(),
        next.plan(),
        next.checkpoint());
    steps.verifySinks(next);
    deadlineMillis = machines.loop().getNowMillis() + STEP_TIMEOUT_MILLIS;
  }

  private boolean tryFinishTrial(Successor next) {
    StreamAction result = streamJobs.findTrialResult(next.jobId()).orElse(null);
    if (result instanceof StreamAction.FailJob(_, Failure failure)) {
      throw createError(
          FailureCodec.getErrorCode(failure), "the new script has failed: " + failure.getMessage());
    }
    if (result == null) {
      machines
          .coordinator()
          .getStatus(next.jobId(), machines.loop().getNowMillis())
          .filter(status -> status.restartCount() > MAX_TRIAL_RESTART_COUNT)
          .ifPresent(
              status -> {
                throw createError(
                    ErrorCode.SERVICE_UNAVAILABLE,
                    "the tasks of the new script keep restarting: " + status.lastRestartCause());
              });
      checkDeadline(next.jobId(), "the new script has not completed a checkpoint");
      return false;
    }
    JobEnd.Builder end =
        JobEnd.newBuilder()
            .setOutcome(JobOutcome.STOPPED)
            .setSummaryJson(streamJobs.getSummary(jobId).encode());
    steps.logSubmission(next.submission().toBuilder().setReplacedJobEnd(end).build());
    return true;
  }

  private void checkDeadline(String awaitedJobId, String problem) {
    if (machines.loop().getNowMillis() >= deadlineMillis) {
      List<String> causes = new ArrayList<>(streamJobs.getSummary(awaitedJobId).waitCauses());
      causes.addAll(context.waitCauses().listCauses(awaitedJobId));
      throw createError(
          ErrorCode.SERVICE_UNAVAILABLE,
          "%s within %d s %s".formatted(problem, STEP_TIMEOUT_MILLIS / 1000, causes));
    }
  }

  private KeelsonException createError(ErrorCode code, String cause) {
    return new KeelsonException(
        code, "Job %s is not replaced and keeps running, because %s".formatted(jobId, cause));
  }

  /** Lets the successor continue if it is in the log, and otherwise the job. */
  @Override
  public void close() {
    if (successor != null) {
      String successorId = successor.jobId();
      if (context.state().getJobs().findJob(successorId).isPresent()) {
        streamJobs.finishTrial(successorId);
        return;
      }
      streamJobs.removeJob(successorId);
      machines.loop().execute(() -> machines.sessions().releaseJob(successorId));
    }
    if (hasSuspendedJob) {
      machines.coordinator().endSuspension(jobId);
    }
  }
}
