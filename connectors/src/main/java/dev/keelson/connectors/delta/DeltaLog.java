package dev.keelson.connectors.delta;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.io.ParallelRequests;
import dev.keelson.connectors.parquet.ParquetFormat;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and extends the {@code _delta_log} of a table. Not thread-safe.
 *
 * <p>Invariant: no commit file is ever deleted here. Otherwise its version could be created again,
 * and the put-if-absent of a long-paused leader would succeed.
 */
final class DeltaLog {
  private static final int MAX_READ_AHEAD_COUNT = 32;

  private final ObjectStore store;
  private final String tableUri;
  private final String logUri;
  private final DeltaCheckpoints checkpoints;
  private DeltaSnapshot snapshot;
  private long checkpointVersion = -1;

  /** The content of the commit file of the snapshot's version, if it has one. */
  private byte @Nullable [] lastCommit;

  DeltaLog(ObjectStore store, ParquetFormat format, String tableUri) {
    this.store = store;
    this.tableUri = tableUri;
    this.logUri = tableUri + "/_delta_log";
    this.checkpoints = new DeltaCheckpoints(store, format, logUri);
    this.snapshot = new DeltaSnapshot(tableUri);
  }

  /** Returns the latest state, which later calls modify. */
  DeltaSnapshot refreshSnapshot() {
    // The table may have been deleted, restored from a backup or cleaned up since the last call.
    if (lastCommit == null
        || !Arrays.equals(lastCommit, readCommit(snapshot.getVersion()).orElse(null))) {
      loadSnapshot();
    } else {
      replayCommits();
    }
    return snapshot;
  }

  /** Creates the version after the snapshot's. Returns false if another writer did so first. */
  boolean tryCommit(String operation, List<ObjectNode> entries) {
    ObjectNode information =
        DeltaJson.createObject()
            .put("timestamp", System.currentTimeMillis())
            .put("operation", operation)
            .put("engineInfo", "Keelson")
            .put("txnId", UUID.randomUUID().toString());
    byte[] content =
        Stream.concat(Stream.of(DeltaJson.createEntry("commitInfo", information)), entries.stream())
            .map(entry -> entry + "\n")
            .collect(Collectors.joining())
            .getBytes(UTF_8);
    if (!store.putIfAbsent(getCommitUri(snapshot.getVersion() + 1), content)) {
      return false;
    }
    applyCommit(content);
    return true;
  }

  void writeCheckpoint() {
    checkpoints.writeCheckpoint(snapshot);
    checkpointVersion = snapshot.getVersion();
  }

  /** Returns the version of the last checkpoint that this instance read or wrote, or -1. */
  long getCheckpointVersion() {
    return checkpointVersion;
  }

  private void loadSnapshot() {
    lastCommit = null;
    snapshot = new DeltaSnapshot(tableUri);
    // Without the hint file, a listing is the only way to see checkpoints and gaps.
    List<ObjectMetadata> logFiles =
        checkpoints.readHintedCheckpoint(snapshot) ? List.of() : store.listObjects(logUri);
    checkpoints.readListedCheckpoint(logFiles, snapshot);
    checkpointVersion = snapshot.getVersion();
    replayCommits();
    if (lastCommit == null && snapshot.exists()) {
      lastCommit = readCommit(snapshot.getVersion()).orElse(null);
    }
    for (ObjectMetadata file : logFiles) {
      if (file.uri().matches(".*/_delta_log/\\d{20}\\.json")
          && file.uri().compareTo(getCommitUri(snapshot.getVersion())) > 0) {
        lastCommit = null;
        throw new KeelsonException(
            ErrorCode.MALFORMED_INPUT,
            "The Delta log has %s but lacks %s"
                .formatted(file.uri(), getCommitUri(snapshot.getVersion() + 1)));
      }
    }
  }

  private void replayCommits() {
    for (int count = 1; ; count = Math.min(2 * count, MAX_READ_AHEAD_COUNT)) {
      long firstVersion = snapshot.getVersion() + 1;
      List<Long> versions = LongStream.range(firstVersion, firstVersion + count).boxed().toList();
      for (Optional<byte[]> commit : ParallelRequests.mapInParallel(versions, this::readCommit)) {
        if (commit.isEmpty()) {
          return;
        }
        applyCommit(commit.get());
      }
    }
  }

  private void applyCommit(byte[] content) {
    String uri = getCommitUri(snapshot.getVersion() + 1);
    // A failure part-way through leaves the snapshot invalid, and the next refresh reloads it.
    lastCommit = null;
    new String(content, UTF_8)
        .lines()
        .forEach(line -> snapshot.applyEntry(DeltaJson.parseJson(line, uri)));
    snapshot.setVersion(snapshot.getVersion() + 1);
    lastCommit = content;
  }

  private Optional<byte[]> readCommit(long version) {
    return store.readObject(getCommitUri(version));
  }

  private String getCommitUri(long version) {
    return String.format(Locale.ROOT, "%s/%020d.json", logUri, version);
  }
}
