package dev.keelson.master.state;

import dev.keelson.protocol.log.KnownWorker;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Stream;

/** The latest record of each worker, without the lost workers beyond a limit. Not thread-safe. */
public final class KnownWorkers {
  static final int MAX_LOST_WORKER_COUNT = 1_000;

  private final Map<String, KnownWorker> remainingWorkers = new LinkedHashMap<>();
  // In the order of their losses.
  private final SequencedMap<String, KnownWorker> lostWorkers = new LinkedHashMap<>();

  /** Adds or replaces a record, and returns the id of the lost worker that it displaces, if any. */
  public Optional<String> putWorker(KnownWorker worker) {
    String workerId = worker.getWorker().getWorkerId();
    removeWorker(workerId);
    (worker.hasLossTimeMillis() ? lostWorkers : remainingWorkers).put(workerId, worker);
    return lostWorkers.size() > MAX_LOST_WORKER_COUNT
        ? Optional.of(lostWorkers.pollFirstEntry().getKey())
        : Optional.empty();
  }

  void removeWorker(String workerId) {
    remainingWorkers.remove(workerId);
    lostWorkers.remove(workerId);
  }

  public Optional<KnownWorker> findWorker(String workerId) {
    return Optional.ofNullable(remainingWorkers.getOrDefault(workerId, lostWorkers.get(workerId)));
  }

  public List<KnownWorker> listWorkers() {
    return Stream.concat(remainingWorkers.values().stream(), lostWorkers.values().stream())
        .toList();
  }
}
