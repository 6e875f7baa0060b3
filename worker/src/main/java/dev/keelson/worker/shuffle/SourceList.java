package dev.keelson.worker.shuffle;

import dev.keelson.protocol.control.OutputSources;
import dev.keelson.worker.runtime.WorkerDirectory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The workers that hold outputs of one stage; see {@link OutputSources}. */
record SourceList(List<String> workerIds, Map<String, Integer> versions) {
  static final SourceList EMPTY = new SourceList(List.of(), Map.of());

  private static final int UNKNOWN_VERSION = -1;

  static SourceList resolveSources(OutputSources sources, WorkerDirectory workers) {
    Map<String, Integer> versions = new LinkedHashMap<>();
    for (int index = 0; index < sources.getWorkerIndexesCount(); index++) {
      String workerId = workers.findWorkerId(sources.getWorkerIndexes(index));
      if (workerId != null) {
        versions.put(workerId, sources.getVersions(index));
      }
    }
    return new SourceList(List.copyOf(versions.keySet()), versions);
  }

  SourceList addWorkers(List<String> addedIds) {
    Map<String, Integer> allVersions = new LinkedHashMap<>(versions);
    addedIds.forEach(workerId -> allVersions.putIfAbsent(workerId, UNKNOWN_VERSION));
    return new SourceList(List.copyOf(allVersions.keySet()), allVersions);
  }

  boolean isFromLeader() {
    return versions.values().stream().anyMatch(version -> version != UNKNOWN_VERSION);
  }

  /** Returns the workers that have outputs which they lacked in {@code previous}. */
  List<String> listChangedSources(SourceList previous) {
    return workerIds.stream()
        .filter(id -> !Objects.equals(versions.get(id), previous.versions.get(id)))
        .toList();
  }
}
