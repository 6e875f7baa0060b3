package dev.keelson.benchmarks;

import dev.keelson.api.client.ClusterStatus;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.systemtests.harness.FaultSchedule;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Records which faults the cluster noticed, since a fault command can succeed and do nothing. */
final class FaultObserver {
  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  /** After an election every worker is absent for a sample or two. */
  private static final int MIN_ABSENT_SAMPLE_COUNT = 4;

  /** A worker that is excluded as slow still answers. */
  private static final Set<String> RESPONSIVE_STATES = Set.of(NodeStatus.ALIVE_STATE, "EXCLUDED");

  private final Map<String, Integer> absentSampleCounts = new HashMap<>();
  private final Set<String> returnedWorkerIds = new HashSet<>();
  private final long firstEpoch;
  private long lastEpoch;

  FaultObserver(ClusterStatus initialStatus) {
    findAliveWorkers(initialStatus).forEach(id -> absentSampleCounts.put(id, 0));
    firstEpoch = initialStatus.epoch();
    lastEpoch = firstEpoch;
  }

  private static Set<String> findAliveWorkers(ClusterStatus status) {
    return status.nodes().stream()
        .filter(node -> node.role().equals(NodeStatus.WORKER_ROLE))
        .filter(node -> RESPONSIVE_STATES.contains(node.state()))
        .map(NodeStatus::id)
        .collect(Collectors.toSet());
  }

  synchronized void addSample(ClusterStatus status) {
    lastEpoch = Math.max(lastEpoch, status.epoch());
    Set<String> aliveIds = findAliveWorkers(status);
    absentSampleCounts.replaceAll(
        (id, count) -> {
          if (aliveIds.contains(id) && count >= MIN_ABSENT_SAMPLE_COUNT) {
            returnedWorkerIds.add(id);
          }
          return aliveIds.contains(id) ? 0 : count + 1;
        });
  }

  synchronized String describeObservations() {
    return "Observed: %d workers were silent and returned, the leader %s, and %d workers are gone."
        .formatted(
            returnedWorkerIds.size(),
            lastEpoch > firstEpoch ? "changed" : "did not change",
            countAbsentWorkers());
  }

  /** Returns those of {@code kinds} that left no evidence. */
  synchronized List<FaultSchedule.Kind> listUnobservedFaults(Set<FaultSchedule.Kind> kinds) {
    return kinds.stream()
        .filter(
            kind ->
                switch (kind) {
                  case RACK_PAUSE -> returnedWorkerIds.isEmpty();
                  case LEADER_ISOLATION -> lastEpoch == firstEpoch;
                  case WORKER_LOSS -> countAbsentWorkers() == 0;
                })
        .sorted()
        .toList();
  }

  private long countAbsentWorkers() {
    return absentSampleCounts.values().stream().filter(count -> count > 0).count();
  }
}
