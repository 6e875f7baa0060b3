package dev.keelson.master.leader;

import dev.keelson.api.client.NodeStatus;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.membership.WorkerStatus;
import dev.keelson.master.state.KnownWorkers;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.log.KnownWorker;
import dev.keelson.protocol.log.LogRecord;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Logs the workers' registrations and losses, so that the status also lists the workers that are
 * lost or have not registered in this epoch. Nothing is scheduled from it. Thread-safe.
 */
final class WorkerLog {
  private final LeaderContext context;
  private final long lostTimeoutMillis;
  // The latest record of each worker, which may not be applied yet.
  private final KnownWorkers workers = new KnownWorkers();
  // The workers of earlier epochs that have neither registered nor timed out.
  private final Set<String> unknownWorkerIds = new LinkedHashSet<>();
  private long lossDeadlineMillis = Long.MAX_VALUE;

  WorkerLog(LeaderContext context, long lostTimeoutMillis) {
    this.context = context;
    this.lostTimeoutMillis = lostTimeoutMillis;
    for (KnownWorker worker : context.state().getWorkers().listKnownWorkers()) {
      var _ = workers.putWorker(worker);
      if (!worker.hasLossTimeMillis()) {
        unknownWorkerIds.add(worker.getWorker().getWorkerId());
      }
    }
  }

  synchronized void recordRegistration(WorkerDescriptor worker) {
    unknownWorkerIds.remove(worker.getWorkerId());
    logWorker(KnownWorker.newBuilder().setWorker(worker).build());
  }

  synchronized void recordLoss(WorkerStatus worker, long nowMillis) {
    logWorker(
        KnownWorker.newBuilder()
            .setWorker(worker.descriptor())
            .setIsExitAnnounced(worker.lifecycle().isExitAnnounced())
            .setLossTimeMillis(nowMillis)
            .build());
  }

  /** The first call starts the timeout, because no registration is handled before it. */
  synchronized void advanceTime(long nowMillis) {
    lossDeadlineMillis = Math.min(lossDeadlineMillis, nowMillis + lostTimeoutMillis);
    if (nowMillis <= lossDeadlineMillis) {
      return;
    }
    for (String workerId : unknownWorkerIds) {
      logWorker(
          workers.findWorker(workerId).orElseThrow().toBuilder()
              .setLossTimeMillis(nowMillis)
              .build());
    }
    unknownWorkerIds.clear();
  }

  private void logWorker(KnownWorker worker) {
    if (!workers.findWorker(worker.getWorker().getWorkerId()).equals(Optional.of(worker))) {
      var _ = workers.putWorker(worker);
      context.log().startAppend(LogRecord.newBuilder().setKnownWorker(worker));
    }
  }

  synchronized Optional<WorkerDescriptor> findWorker(String workerId) {
    return workers.findWorker(workerId).map(KnownWorker::getWorker);
  }

  synchronized List<NodeStatus> listUnregisteredWorkers() {
    return workers.listWorkers().stream()
        .filter(
            worker ->
                worker.hasLossTimeMillis()
                    || unknownWorkerIds.contains(worker.getWorker().getWorkerId()))
        .map(this::createStatus)
        .toList();
  }

  private NodeStatus createStatus(KnownWorker knownWorker) {
    WorkerDescriptor worker = knownWorker.getWorker();
    String stateName = "UNKNOWN";
    if (knownWorker.hasLossTimeMillis()) {
      stateName =
          knownWorker.getIsExitAnnounced()
                  || context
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
