package dev.keelson.master.commit;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Why the leader's work for a job is not advancing, and its sinks' warnings, for the job's status.
 * Thread-safe.
 */
public final class WaitCauses {
  private final Set<Wait> waits = ConcurrentHashMap.newKeySet();
  private volatile Map<String, String> commitCausesByJobId = Map.of();
  private volatile Map<String, List<String>> sinkWarningsByJobId = Map.of();

  /** One wait of one thread. It is invisible until it has a cause, and again once it is closed. */
  final class Wait implements AutoCloseable {
    private final String jobId;
    private volatile String cause = "";
    private volatile long visibleFromNanos;

    private Wait(String jobId) {
      this.jobId = jobId;
    }

    void setCause(String newCause) {
      setCause(newCause, Duration.ZERO);
    }

    /** Shows {@code newCause} if the wait lasts for another {@code delay}. */
    void setCause(String newCause, Duration delay) {
      visibleFromNanos = System.nanoTime() + delay.toNanos();
      cause = newCause;
      waits.add(this);
    }

    @Override
    public void close() {
      waits.remove(this);
    }
  }

  Wait startWait(String jobId) {
    return new Wait(jobId);
  }

  /** Replaces the causes that {@link CommitCoordinator#getWaitCauses} returned earlier. */
  public void setCommitCauses(Map<String, String> causesByJobId) {
    commitCausesByJobId = causesByJobId;
  }

  public void setSinkWarnings(Map<String, List<String>> warningsByJobId) {
    sinkWarningsByJobId = warningsByJobId;
  }

  public List<String> listSinkWarnings(String jobId) {
    return sinkWarningsByJobId.getOrDefault(jobId, List.of());
  }

  public List<String> listCauses(String jobId) {
    return Stream.concat(
            Stream.ofNullable(commitCausesByJobId.get(jobId)),
            waits.stream()
                .filter(
                    wait ->
                        wait.jobId.equals(jobId) && System.nanoTime() - wait.visibleFromNanos >= 0)
                .map(wait -> wait.cause))
        .sorted()
        .toList();
  }
}
