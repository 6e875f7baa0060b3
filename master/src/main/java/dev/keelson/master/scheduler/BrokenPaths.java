package dev.keelson.master.scheduler;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The pairs of ALIVE workers between which fetches are blocked at one moment. */
final class BrokenPaths {
  /** One side of broken paths: {@code worker} cannot read from, or be read by, {@code peers}. */
  record Endpoint(ScheduledWorker worker, boolean isSource, Set<ScheduledWorker> peers) {
    /** Includes the readers that were moved away from a source earlier. */
    int countPeers() {
      if (!isSource) {
        return peers.size();
      }
      return worker.disconnectedReaders.cardinality()
          + (int)
              peers.stream().filter(peer -> !worker.disconnectedReaders.get(peer.index)).count();
    }
  }

  // Of a single pair, the reader is chosen, because moving it loses no output.
  private static final Comparator<Endpoint> BLAME_ORDER =
      Comparator.comparingInt(Endpoint::countPeers).thenComparing(endpoint -> !endpoint.isSource());

  private final Map<ScheduledWorker, Endpoint> readers = new LinkedHashMap<>();
  private final Map<ScheduledWorker, Endpoint> sources = new LinkedHashMap<>();

  void addPath(ScheduledWorker reader, ScheduledWorker source) {
    readers
        .computeIfAbsent(reader, _ -> new Endpoint(reader, false, new LinkedHashSet<>()))
        .peers()
        .add(source);
    sources
        .computeIfAbsent(source, _ -> new Endpoint(source, true, new LinkedHashSet<>()))
        .peers()
        .add(reader);
  }

  /**
   * Removes and returns at most {@code maxCount} endpoints that together explain all paths. If more
   * are needed, the network is congested rather than broken, and the result is empty.
   */
  List<Endpoint> takeFaultyEndpoints(int maxCount) {
    List<Endpoint> faultyEndpoints = new ArrayList<>();
    while (!readers.isEmpty()) {
      if (faultyEndpoints.size() == maxCount) {
        return List.of();
      }
      Endpoint endpoint =
          Stream.concat(readers.values().stream(), sources.values().stream())
              .max(BLAME_ORDER)
              .orElseThrow();
      faultyEndpoints.add(endpoint);
      (endpoint.isSource() ? sources : readers).remove(endpoint.worker());
      (endpoint.isSource() ? readers : sources)
          .values()
          .removeIf(other -> other.peers().remove(endpoint.worker()) && other.peers().isEmpty());
    }
    return faultyEndpoints;
  }
}
