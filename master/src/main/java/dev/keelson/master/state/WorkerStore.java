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
  private final Map<String, KnownWorker> knownWorkers = new LinkedHashMap<>();

  /**
   * Returns the workers that have registered, without those that were lost a day before the epoch.
   */
  public synchronized List<KnownWorker> listKnownWorkers() {
    return List.copyOf(knownWorkers.values());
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
    knownWorkers
        .values()
        .removeIf(worker -> worker.hasLossTimeMillis() && worker.getLossTimeMillis() < timeMillis);
  }

  private void putWorker(KnownWorker worker) {
    knownWorkers.put(worker.getWorker().getWorkerId(), worker);
  }

  private void putDrain(WorkerDrain drain) {
    workerDrains.put(drain.getWorkerId(), drain);
  }

  @Override
  public synchronized void writeSnapshot(StateSnapshot.Builder snapshot) {
    snapshot.addAllKnownWorkers(knownWorkers.values()).addAllWorkerDrains(workerDrains.values());
  }

  @Override
  public synchronized void restoreSnapshot(StateSnapshot snapshot) {
    knownWorkers.clear();
    workerDrains.clear();
    snapshot.getKnownWorkersList().forEach(this::putWorker);
    snapshot.getWorkerDrainsList().forEach(this::putDrain);
  }
}
