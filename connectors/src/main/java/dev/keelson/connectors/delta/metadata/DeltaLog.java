package dev.keelson.connectors.delta.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.formats.parquet.ParquetFormat;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and extends the {@code _delta_log} of a table. Not thread-safe.
 *
 * <p>Cleanup lets the put-if-absent of a long-paused writer create a version again, below the
 * checkpoint at which readers start. Invariant: commit files are deleted oldest first, so a new
 * version is part of the table if its predecessor still exists after the write.
 */
public final class DeltaLog {
  private static final int MAX_READ_AHEAD_COUNT = 32;
  private static final int MAX_LOAD_ATTEMPT_COUNT = 3;
  private static final Pattern V2_CHECKPOINT_URI =
      Pattern.compile(".*\\.checkpoint\\.[\\p{XDigit}-]{36}\\.(json|parquet)");

  private final String tableUri;
  private final DeltaLogFiles files;
  private final DeltaCheckpoints checkpoints;
  private DeltaSnapshot snapshot;
  private long checkpointVersion = -1;

  /** The content of the commit file of the snapshot's version, if it has one. */
  private byte @Nullable [] lastCommit;

  public DeltaLog(ObjectStore store, ParquetFormat format, String tableUri) {
    this.tableUri = tableUri;
    this.files = new DeltaLogFiles(store, tableUri + "/_delta_log");
    this.checkpoints = new DeltaCheckpoints(files, format);
    this.snapshot = new DeltaSnapshot(tableUri);
  }

  /** Returns the latest state, which later calls modify. */
  public DeltaSnapshot refreshSnapshot() {
    // The table may have been deleted, restored from a backup or cleaned up since the last call.
    if (!holdsLastCommit()) {
      loadSnapshot();
    } else {
      replayCommits();
    }
    return snapshot;
  }

  /**
   * Tries to create the version after the snapshot's. After false, only a refreshed snapshot tells
   * whether the table has {@code entries}.
   */
  public boolean tryCommit(String operation, List<ObjectNode> entries) {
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
    if (!files.store().putIfAbsent(files.getCommitUri(snapshot.getVersion() + 1), content)
        || !holdsLastCommit()) {
      return false;
    }
    applyCommit(content);
    return true;
  }

  public void writeCheckpoint() {
    checkpoints.writeCheckpoint(snapshot);
    checkpointVersion = snapshot.getVersion();
  }

  /** Returns the version of the last checkpoint that this instance read or wrote, or -1. */
  public long getCheckpointVersion() {
    return checkpointVersion;
  }

  public DeltaLogFiles getFiles() {
    return files;
  }

  private boolean holdsLastCommit() {
    return lastCommit != null
        && Arrays.equals(lastCommit, files.readCommit(snapshot.getVersion()).orElse(null));
  }

  private void loadSnapshot() {
    for (int attempt = 1; ; attempt++) {
      try {
        loadListedFiles();
        return;
      } catch (KeelsonException e) {
        lastCommit = null;
        // A cleanup may have deleted listed files, once a later checkpoint existed.
        boolean isMissingFile =
            e.getErrorCode() == ErrorCode.INPUT_CHANGED
                || e.getErrorCode() == ErrorCode.MALFORMED_INPUT;
        if (!isMissingFile || attempt == MAX_LOAD_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private void loadListedFiles() {
    lastCommit = null;
    snapshot = new DeltaSnapshot(tableUri);
    long hintedVersion = checkpoints.readHintedVersion();
    List<ObjectMetadata> logFiles = files.listFiles(hintedVersion);
    if (hintedVersion != 0 && files.findCheckpoints(logFiles).isEmpty()) {
      logFiles = files.listFiles(0);
    }
    List<DeltaLogFiles.Checkpoint> candidates = files.findCheckpoints(logFiles);
    if (!candidates.isEmpty()) {
      checkpoints.readCheckpoint(candidates.getLast(), snapshot);
    }
    checkpointVersion = snapshot.getVersion();
    replayCommits();
    if (lastCommit == null && snapshot.exists()) {
      lastCommit = files.readCommit(snapshot.getVersion()).orElse(null);
    }
    logFiles.stream()
        .filter(file -> files.getVersion(file) > snapshot.getVersion())
        .forEach(this::rejectLaterFile);
  }

  private void rejectLaterFile(ObjectMetadata file) {
    if (V2_CHECKPOINT_URI.matcher(file.uri()).matches()) {
      throw DeltaProtocol.createFeatureError(tableUri, "read", List.of("v2Checkpoint"));
    }
    if (file.uri().equals(files.getCommitUri(files.getVersion(file)))) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "The Delta log has %s but lacks %s"
              .formatted(file.uri(), files.getCommitUri(snapshot.getVersion() + 1)));
    }
  }

  private void replayCommits() {
    for (int count = 1; ; count = Math.min(2 * count, MAX_READ_AHEAD_COUNT)) {
      long firstVersion = snapshot.getVersion() + 1;
      List<Long> versions = LongStream.range(firstVersion, firstVersion + count).boxed().toList();
      for (Optional<byte[]> commit : ParallelRequests.mapInParallel(versions, files::readCommit)) {
        if (commit.isEmpty()) {
          return;
        }
        applyCommit(commit.get());
      }
    }
  }

  private void applyCommit(byte[] content) {
    // A failure part-way through leaves the snapshot invalid, and the next refresh reloads it.
    lastCommit = null;
    DeltaJson.parseLines(content, files.getCommitUri(snapshot.getVersion() + 1))
        .forEach(snapshot::applyEntry);
    snapshot.setVersion(snapshot.getVersion() + 1);
    lastCommit = content;
  }
}
