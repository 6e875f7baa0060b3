package dev.keelson.connectors.delta;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.PartitionedWriter;
import dev.keelson.connectors.io.ParallelRequests;
import dev.keelson.connectors.proto.PartitionValue;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a table quick to read: compacts small files, writes log checkpoints and, if the table opts
 * in, deletes removed files. None of it changes the rows, so a failure is only logged.
 */
final class DeltaMaintenance {
  /** Bounds a checkpoint when no {@code vacuum.retention} makes tombstones expire. */
  static final int MAX_TOMBSTONE_COUNT = 10_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(DeltaMaintenance.class);
  private static final int CHECKPOINT_INTERVAL = 100;
  private static final int COMPACTION_FILE_COUNT = 16;
  private static final long MAX_COMPACTED_INPUT_BYTES = 1 << 20;
  private static final long SMALLEST_TIER_BYTES = 64 * 1024;

  /** A file's deletion time precedes its commit, and may come from another master's clock. */
  private static final Duration PIN_MARGIN = Duration.ofHours(1);

  private final DeltaSink sink;
  private final DeltaLog log;

  /** Files are merged with others of about their size, so a row is rewritten only a few times. */
  private record Tier(List<PartitionValue> partitionValues, boolean isSmallest) {}

  DeltaMaintenance(DeltaSink sink, DeltaLog log) {
    this.sink = sink;
    this.log = log;
  }

  /** Runs right after this leader has created the version of {@code snapshot}. */
  void maintainTable(DeltaSnapshot snapshot, boolean compactsFiles) {
    try {
      if (compactsFiles) {
        compactFiles(snapshot);
      }
      if (snapshot.getVersion() - log.getCheckpointVersion() >= CHECKPOINT_INTERVAL) {
        expireTombstones(snapshot);
        log.writeCheckpoint();
      }
    } catch (KeelsonException e) {
      LOGGER.warn(
          "Maintenance of Delta table {} failed and follows a later commit", sink.tableUri(), e);
    }
  }

  private void compactFiles(DeltaSnapshot snapshot) {
    Optional<List<AddedFile>> candidates =
        snapshot.getFiles().stream()
            .filter(file -> file.getSize() < MAX_COMPACTED_INPUT_BYTES)
            .collect(
                Collectors.groupingBy(
                    file ->
                        new Tier(file.getPartitionValues(), file.getSize() < SMALLEST_TIER_BYTES)))
            .values()
            .stream()
            .filter(files -> files.size() >= COMPACTION_FILE_COUNT)
            .max(Comparator.comparingInt(List::size));
    if (candidates.isEmpty()) {
      return;
    }
    List<AddedFile> files = selectBoundedPrefix(candidates.get());
    try (PartitionedWriter writer = sink.createRewriter()) {
      files.forEach(file -> sink.readFile(file, writer));
      FileChanges changes = new FileChanges(writer.completeFiles(), files);
      if (!log.tryCommit("OPTIMIZE", changes.createEntries(sink.tableUri(), false))) {
        changes.deleteAddedFiles(sink.getStore());
      }
    }
  }

  /** Bounds the time for which a compaction delays the next commit. */
  private static List<AddedFile> selectBoundedPrefix(List<AddedFile> files) {
    long byteCount = 0;
    int fileCount = 0;
    while (fileCount < files.size()
        && byteCount < COMPACTION_FILE_COUNT * MAX_COMPACTED_INPUT_BYTES) {
      byteCount += Math.max(files.get(fileCount++).getSize(), SMALLEST_TIER_BYTES);
    }
    return files.subList(0, fileCount);
  }

  private void expireTombstones(DeltaSnapshot snapshot) {
    Map<String, JsonNode> tombstones = snapshot.getTombstones();
    List<String> expiredUris;
    if (sink.vacuumRetention().isPresent()) {
      long cutoffMillis =
          Math.min(
              System.currentTimeMillis() - sink.vacuumRetention().get().toMillis(),
              sink.context().pins().findOldestPinMillis(sink.tableUri()).orElse(Long.MAX_VALUE)
                  - PIN_MARGIN.toMillis());
      expiredUris =
          tombstones.entrySet().stream()
              .filter(
                  entry ->
                      entry.getValue().path("deletionTimestamp").asLong(Long.MAX_VALUE)
                          <= cutoffMillis)
              .map(Map.Entry::getKey)
              .toList();
      ParallelRequests.runInParallel(
          expiredUris.stream().filter(this::isInsideTable).toList(), sink.getStore()::deleteObject);
    } else {
      expiredUris =
          tombstones.keySet().stream()
              .limit(Math.max(0, tombstones.size() - MAX_TOMBSTONE_COUNT))
              .toList();
    }
    expiredUris.forEach(tombstones::remove);
  }

  /** A log can refer to files of other tables. */
  private boolean isInsideTable(String uri) {
    return uri.startsWith(sink.tableUri() + "/") && !uri.contains("/../");
  }
}
