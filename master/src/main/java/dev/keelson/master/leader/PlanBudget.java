package dev.keelson.master.leader;

import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.protocol.plan.Stage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the large plans of the unfinished jobs from exhausting the leader's heap: a batch job that
 * does not fit is queued. A plan grows with its input splits, and so do the tasks that the
 * scheduler keeps. Thread-safe.
 */
final class PlanBudget {
  /** The limit on the number of jobs bounds the plans up to this size. */
  static final long MAX_EXEMPT_BYTES = 64 << 10;

  // A parsed plan and its tasks take several times its serialized size, and planning needs the
  // rest.
  private static final int HEAP_BYTES_PER_PLAN_BYTE = 24;

  /** The scheduler's state of a task takes as much heap as a plan of this size. */
  private static final int BYTES_PER_TASK = 64;

  /** A queued job has only its serialized plan. */
  private static final int QUEUED_BYTES_FACTOR = 6;

  private final ReplicatedState state;
  private final long maxBytes;
  private final Map<String, Reservation> reservationsByJobId = new HashMap<>();

  private record Reservation(long planBytes, boolean canWait) {}

  PlanBudget(ReplicatedState state, long heapBytes) {
    this.state = state;
    this.maxBytes = heapBytes / HEAP_BYTES_PER_PLAN_BYTE;
  }

  static long computePlanBytes(JobPlan plan, List<PlanStep> steps) {
    long taskCount =
        steps.stream()
            .flatMap(step -> step.getStagesList().stream())
            .mapToLong(Stage::getTasksCount)
            .sum();
    long serializedBytes =
        plan.getSerializedSize() + steps.stream().mapToLong(PlanStep::getSerializedSize).sum();
    return serializedBytes <= MAX_EXEMPT_BYTES
        ? serializedBytes
        : serializedBytes + taskCount * BYTES_PER_TASK;
  }

  /**
   * Counts the plan until {@link #releaseJob}, and returns whether it fits beside all unfinished
   * jobs.
   *
   * @param canWait false for a stream job, which is refused if it does not fit beside the other
   *     ones
   */
  synchronized boolean reserveJob(String jobId, long planBytes, boolean canWait) {
    if (planBytes <= MAX_EXEMPT_BYTES) {
      return true;
    }
    Map<String, Reservation> reservations = new HashMap<>(reservationsByJobId);
    state.getJobs().listUnfinishedJobs().stream()
        .filter(job -> job.getSubmission().getPlanBytes() > MAX_EXEMPT_BYTES)
        .forEach(
            job ->
                reservations.put(
                    job.getJobId(),
                    new Reservation(
                        job.getSubmission().getPlanBytes(), !job.getSubmission().getIsStream())));
    long countedBytes =
        reservations.values().stream()
            .filter(other -> canWait || !other.canWait())
            .mapToLong(Reservation::planBytes)
            .sum();
    long limitBytes = canWait ? QUEUED_BYTES_FACTOR * maxBytes : maxBytes;
    if (countedBytes > 0 && countedBytes + planBytes > limitBytes) {
      throw new RequestRefusedException(
          Reason.TOO_MANY_JOBS,
          "The plan has %d bytes and those of the unfinished jobs have %d; the leader's --memory allows %d. Retry when a job has ended"
              .formatted(planBytes, countedBytes, limitBytes));
    }
    reservationsByJobId.put(jobId, new Reservation(planBytes, canWait));
    return fitsBeside(countedBytes, planBytes);
  }

  /** Returns what a logged job counts, which is 0 for a small plan. */
  long getCountedBytes(String jobId) {
    return state
        .getJobs()
        .findJob(jobId)
        .map(job -> job.getSubmission().getPlanBytes())
        .filter(bytes -> bytes > MAX_EXEMPT_BYTES)
        .orElse(0L);
  }

  /** The only large plan fits at any size. */
  boolean fitsBeside(long runningBytes, long planBytes) {
    return runningBytes == 0 || runningBytes + planBytes <= maxBytes;
  }

  /** The job is now in the log, where it still counts, or its submission has failed. */
  synchronized void releaseJob(String jobId) {
    reservationsByJobId.remove(jobId);
  }
}
