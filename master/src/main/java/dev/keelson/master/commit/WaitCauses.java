package dev.keelson.master.commit;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Why the leader's blocking work for a job is not advancing, for the job's status. Thread-safe. */
public final class WaitCauses {
  private final Set<Wait> waits = ConcurrentHashMap.newKeySet();

  /** One wait of one thread. It is invisible until it has a cause, and again once it is closed. */
  final class Wait implements AutoCloseable {
    private final String jobId;
    private volatile String cause = "";

    private Wait(String jobId) {
      this.jobId = jobId;
    }

    void setCause(String newCause) {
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

  public List<String> listCauses(String jobId) {
    return waits.stream()
        .filter(wait -> wait.jobId.equals(jobId))
        .map(wait -> wait.cause)
        .sorted()
        .toList();
  }
}
