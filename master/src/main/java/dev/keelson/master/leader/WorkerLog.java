package dev.keelson.master.leader;

import dev.keelson.api.client.NodeStatus;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.membership.Member;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.control.WorkerState;
import dev.keelson.protocol.log.KnownWorker;
import dev.keelson.protocol.log.LogRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Logs the workers' registrations and losses, so that the status also lists the workers that have
 * not registered in this epoch. Nothing is scheduled from it. Thread-safe.
 */
final class WorkerLog {
  private final LeaderContext context;
  private final long lostTimeoutMillis;
  // The latest record of each worker, which may not be applied yet.
  private final Map<String, KnownWorker> workers = new HashMap<>();
  private final Map<String, KnownWorker> unregisteredWorkers = new LinkedHashMap<>();
  private long lossDeadlineMillis = Long.MAX_VALUE;

  WorkerLog(LeaderContext context, long lostTimeoutMillis) {
    this.context = context;
    this.lostTimeoutMillis = lostTimeoutMillis;
    for (KnownWorker worker : context.state().getWorkers().listKnownWorkers()) {
      unregisteredWorkers.put(worker.getWorker().getWorkerId(), worker);
    }
    workers.putAll(unregisteredWorkers);
  }

  synchronized void updateWorker(Member member) {
    unregisteredWorkers.remove(member.getWorkerId());
    KnownWorker.Builder worker = KnownWorker.newBuilder().setWorker(member.descriptor());
    if (member.state() == WorkerState.LOST) {
      worker.setLossTimeMillis(member.stateSinceMillis());
    }
    logWorker(worker.build());
  }

  /** The first call starts the timeout, because no registration is handled before it. */
  synchronized void advanceTime(long nowMillis) {
    lossDeadlineMillis = Math.min(lossDeadlineMillis, nowMillis + lostTimeoutMillis);
    if (nowMillis <= lossDeadlineMillis) {
      return;
    }
    for (Map.Entry<String, KnownWorker> entry : unregisteredWorkers.entrySet()) {
      if (!entry.getValue().hasLossTimeMillis()) {
        entry.setValue(entry.getValue().toBuilder().setLossTimeMillis(nowMillis).build());
        logWorker(entry.getValue());
      }
    }
  }

  private void logWorker(KnownWorker worker) {
    if (!worker.equals(workers.put(worker.getWorker().getWorkerId(), worker))) {
      context.log().startAppend(LogRecord.newBuilder().setKnownWorker(worker));
    }
  }

  synchronized Optional<WorkerDescriptor> findWorker(String workerId) {
    return Optional.ofNullable(workers.get(workerId)).map(KnownWorker::getWorker);
  }

  synchronized List<NodeStatus> listUnregisteredWorkers() {
    return unregisteredWorkers.values().stream().map(this::createStatus).toList();
  }

  private NodeStatus createStatus(KnownWorker knownWorker) {
    WorkerDescriptor worker = knownWorker.getWorker();
    String stateName = "UNKNOWN";
    if (knownWorker.hasLossTimeMillis()) {
      stateName =
          context
                  .state()
                  .getWorkers()
                  .isWorkerDraining(worker.getWorkerId(), worker.getIncarnation())
              ? "REMOVED"
              : "LOST";
    }
    return new NodeStatus(
        worker.getWorkerId(),
        NodeStatus.WORKER_ROLE,
        worker.getRack(),
        worker.getDataAddress(),
        stateName,
        false,
        worker.getSlotCount(),
        0);
  }
}
