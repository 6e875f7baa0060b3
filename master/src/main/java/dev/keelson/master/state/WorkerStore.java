package dev.keelson.master.state;

import dev.keelson.protocol.log.KnownWorker;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.StateSnapshot;
import dev.keelson.protocol.log.WorkerDrain;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The workers that have registered, and those that the operator drains. Thread-safe. */
public final class WorkerStore implements StateComponent {
  private static final Duration LOST_WORKER_RETENTION = Duration.ofDays(1);

  private final Map<String, WorkerDrain> workerDrains = new LinkedHashMap<>();
  private KnownWorkers knownWorkers = new KnownWorkers();

  /**
   * Returns the workers that have registered. It omits those that were lost a day before the epoch,
   * and all but the latest {@link KnownWorkers#MAX_LOST_WORKER_COUNT} lost ones.
   */
  public synchronized List<KnownWorker> listKnownWorkers() {
    return knownWorkers.listWorkers();
  }

  public synchronized boolean isWorkerDraining(String workerId, long incarnation) {
    WorkerDrain drain = workerDrains.get(workerId);
    return drain != null && drain.getIncarnation() == incarnation;
  }

  @Override
  public synchronized void applyRecord(LogRecord record) {
    switch (record.getKindCase()) {
      case KNOWN_WORKER -> putWorker(record.getKnownWorker());
      case WORKER_DRAIN -> putDrain(record.getWorkerDrain());
      case LEADER ->
          removeWorkersLostBefore(record.getTimeMillis() - LOST_WORKER_RETENTION.toMillis());
      default -> {}
    }
  }

  private void removeWorkersLostBefore(long timeMillis) {
    for (KnownWorker worker : knownWorkers.listWorkers()) {
      if (worker.hasLossTimeMillis() && worker.getLossTimeMillis() < timeMillis) {
        knownWorkers.removeWorker(worker.getWorker().getWorkerId());
        workerDrains.remove(worker.getWorker().getWorkerId());
      }
    }
  }

  private void putWorker(KnownWorker worker) {
    knownWorkers.putWorker(worker).ifPresent(workerDrains::remove);
  }

  private void putDrain(WorkerDrain drain) {
    workerDrains.put(drain.getWorkerId(), drain);
  }

  @Override
  public synchronized void writeSnapshot(StateSnapshot.Builder snapshot) {
    snapshot
        .addAllKnownWorkers(knownWorkers.listWorkers())
        .addAllWorkerDrains(workerDrains.values());
  }

  @Override
  public synchronized void restoreSnapshot(StateSnapshot snapshot) {
    knownWorkers = new KnownWorkers();
    workerDrains.clear();
    snapshot.getKnownWorkersList().forEach(this::putWorker);
    snapshot.getWorkerDrainsList().forEach(this::putDrain);
  }
}
