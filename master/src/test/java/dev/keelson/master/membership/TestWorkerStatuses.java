package dev.keelson.master.membership;

import dev.keelson.protocol.control.WorkerDescriptor;
import java.util.HashMap;
import java.util.Map;

/** The statuses of workers, for tests that drive a coordinator without a registry. */
public final class TestWorkerStatuses {
  private final Map<String, WorkerStatus> statuses = new HashMap<>();

  public WorkerStatus registerWorker(WorkerDescriptor worker) {
    WorkerStatus status = WorkerStatus.createForRegistration(0, worker, 0);
    statuses.put(worker.getWorkerId(), status);
    return status;
  }

  public WorkerStatus getStatus(String workerId) {
    return statuses.get(workerId);
  }

  public WorkerStatus setLiveness(String workerId, Liveness liveness, long nowMillis) {
    return statuses.compute(
        workerId, (_, status) -> status.withLiveness(liveness, nowMillis, nowMillis));
  }

  public WorkerStatus setLifecycle(String workerId, Lifecycle lifecycle) {
    return statuses.compute(workerId, (_, status) -> status.withLifecycle(lifecycle));
  }
}
