package dev.keelson.master.leader;

import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.state.ReplicatedState;
import java.util.HashMap;
import java.util.Map;

/**
 * Refuses a large plan that, beside those of the unfinished jobs, could exhaust the leader's heap.
 * A plan grows with its input splits, and so do the tasks that the scheduler keeps. Thread-safe.
 */
final class PlanBudget {
  /** The limit on the number of jobs bounds the plans up to this size. */
  static final long MAX_EXEMPT_BYTES = 64 << 10;

  // A parsed plan and its tasks take several times its serialized size, and planning needs the
  // rest.
  private static final int HEAP_BYTES_PER_PLAN_BYTE = 24;

  private final ReplicatedState state;
  private final long maxBytes;
  private final Map<String, Long> reservedBytesByJobId = new HashMap<>();

  PlanBudget(ReplicatedState state, long heapBytes) {
    this.state = state;
    this.maxBytes = heapBytes / HEAP_BYTES_PER_PLAN_BYTE;
  }

  /** Counts the plan until {@link #releaseJob}. The only large plan is accepted at any size. */
  synchronized void reserveJob(String jobId, long planBytes) {
    if (planBytes <= MAX_EXEMPT_BYTES) {
      return;
    }
    Map<String, Long> bytesByJobId = new HashMap<>(reservedBytesByJobId);
    state
        .getJobs()
        .listUnfinishedJobs()
        .forEach(job -> bytesByJobId.put(job.getJobId(), job.getSubmission().getPlanBytes()));
    long usedBytes =
        bytesByJobId.values().stream()
            .mapToLong(Long::longValue)
            .filter(bytes -> bytes > MAX_EXEMPT_BYTES)
            .sum();
    if (usedBytes > 0 && usedBytes + planBytes > maxBytes) {
      throw new RequestRefusedException(
          Reason.TOO_MANY_JOBS,
          "The plan has %d bytes and those of the unfinished jobs have %d; the leader's --memory allows %d. Retry when a job has ended"
              .formatted(planBytes, usedBytes, maxBytes));
    }
    reservedBytesByJobId.put(jobId, planBytes);
  }

  /** The job is now in the log, where it still counts, or its submission has failed. */
  synchronized void releaseJob(String jobId) {
    reservedBytesByJobId.remove(jobId);
  }
}
