package dev.keelson.systemtests.history;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.keelson.systemtests.history.Event.DeltaAudit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/** Follows the files that a Delta log removes, and compares them with the files in storage. */
final class DeltaFileAuditor {
  static final Duration RETENTION = Duration.ofSeconds(40);

  /** The shortest retention of a table without options. */
  static final Duration DEFAULT_RETENTION = Duration.ofMinutes(15);

  /** The cleanup runs at a checkpoint of the log, and a failover may skip one. */
  private static final int MAX_CLEANUP_VERSION_COUNT = 300;

  private final Duration retention;
  private final Map<String, Long> removalMicrosByUri = new HashMap<>();
  private final List<Long> versionMicros = new ArrayList<>();

  DeltaFileAuditor(Duration retention) {
    this.retention = retention;
  }

  void addVersion(long micros) {
    versionMicros.add(micros);
  }

  void addRemoval(String uri, long micros) {
    removalMicrosByUri.put(uri, micros);
  }

  DeltaAudit auditFiles(String table, Set<String> liveUris, Set<String> storedUris, long micros) {
    long retentionMicros = retention.toMillis() * 1000;
    long cleanupMicros =
        versionMicros.size() < MAX_CLEANUP_VERSION_COUNT
            ? 0
            : versionMicros.get(versionMicros.size() - MAX_CLEANUP_VERSION_COUNT);
    // A removal is seen some time after its commit, so only half of the retention is certain.
    Set<String> requiredUris =
        Sets.union(liveUris, selectRemovals(time -> time > micros - retentionMicros / 2));
    // A correction that reverses a compaction adds removed files again.
    Set<String> expiredUris =
        Sets.difference(selectRemovals(time -> time < cleanupMicros - retentionMicros), liveUris);
    return new DeltaAudit(
        table,
        removalMicrosByUri.size(),
        Sets.difference(removalMicrosByUri.keySet(), storedUris).size(),
        List.copyOf(Sets.difference(requiredUris, storedUris)),
        List.copyOf(Sets.intersection(expiredUris, storedUris)));
  }

  private Set<String> selectRemovals(LongPredicate condition) {
    return Maps.filterValues(removalMicrosByUri, condition::test).keySet();
  }
}
