package dev.keelson.connectors.delta.metadata;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.formats.parquet.ParquetFormat;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUris;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@code _delta_log} of a table. Not thread-safe.
 *
 * <p>Cleanup lets the put-if-absent of a long-paused writer create a version again, below the
 * checkpoint at which readers start. Invariant: commit files are deleted oldest first, so a new
 * version is part of the table if its predecessor still exists after the write.
 */
public final class DeltaLog implements AutoCloseable {
  private static final int MAX_READ_AHEAD_COUNT = 32;
  private static final int MAX_LOAD_ATTEMPT_COUNT = 3;
  private static final Pattern V2_CHECKPOINT_URI =
      Pattern.compile(".*\\.checkpoint\\.[\\p{XDigit}-]{36}\\.(json|parquet)");

  private final String tableUri;
  private final DeltaLogFiles files;
  private final ParquetFormat format;
  private final Supplier<MemoryReservation> reservations;
  private DeltaSnapshot snapshot;
  private long checkpointVersion = -1;

  /** The commit file of the snapshot's version, if it has one. */
  private @Nullable CommitFile lastCommit;

  public DeltaLog(ConnectorContext context, ParquetFormat format, String tableUri) {
    this.tableUri = tableUri;
    this.files = DeltaLogFiles.ofTable(context.objectStore(), tableUri);
    this.format = format;
    this.reservations = context::createMemoryReservation;
    this.snapshot = new DeltaSnapshot(tableUri, reservations);
  }

  /** Returns the latest state, which later calls modify or invalidate. */
  public DeltaSnapshot refreshSnapshot() {
    long nextVersion = snapshot.getVersion() + 1;
    // Reading a small file from a file system takes less time than starting a thread for it.
    Future<Optional<CommitFile>> nextCommit =
        lastCommit == null || ObjectUris.isFileUri(tableUri)
            ? null
            : ParallelRequests.startRequest(() -> files.readCommit(nextVersion));
    // The table may have been deleted, restored from a backup or cleaned up since the last call.
    if (!holdsLastCommit()) {
      loadSnapshot();
    } else if (nextCommit == null) {
      replayCommits();
    } else if (ParallelRequests.getResult(nextCommit).orElse(null) instanceof CommitFile commit) {
      applyCommit(commit);
      replayCommits();
    }
    return snapshot;
  }

  /** Returns the state at {@code version}, or nothing if the log cannot reconstruct it. */
  public Optional<DeltaSnapshot> loadVersion(long version) {
    clearSnapshot();
    List<ObjectMetadata> logFiles = files.listFilesOfVersion(version);
    List<DeltaLogFiles.Checkpoint> candidates = files.findCheckpoints(logFiles);
    if (!candidates.isEmpty()) {
      applyCheckpoint(candidates.getLast());
    }
    replayListedCommits(logFiles);
    if (lastCommit == null) {
      lastCommit = files.readCommit(version).orElse(null);
    }
    if (snapshot.getVersion() != version) {
      clearSnapshot();
      return Optional.empty();
    }
    return Optional.of(snapshot);
  }

  /**
   * Advances the snapshot by {@code commit}, which the caller has just created as the next version.
   * After false, only a refreshed snapshot tells whether the commit is part of the table.
   */
  public boolean confirmCommit(CommitFile commit) {
    if (!holdsLastCommit()) {
      return false;
    }
    applyCommit(commit);
    return true;
  }

  /** Replaces the snapshot by an equal one that starts from a checkpoint of its version. */
  public void restartFromCheckpoint(ObjectMetadata checkpoint) {
    CommitFile commit = lastCommit;
    long version = snapshot.getVersion();
    clearSnapshot();
    applyCheckpoint(new DeltaLogFiles.Checkpoint(version, List.of(checkpoint)));
    lastCommit = commit;
  }

  /** Returns the state at the last version that this instance has read or confirmed. */
  public DeltaSnapshot getSnapshot() {
    return snapshot;
  }

  /** Makes the next refresh read the log from its latest checkpoint. */
  public void clearSnapshot() {
    close();
    lastCommit = null;
    checkpointVersion = -1;
    snapshot = new DeltaSnapshot(tableUri, reservations);
  }

  @Override
  public void close() {
    snapshot.getFiles().close();
  }

  /** Returns the version of the last checkpoint that this instance read or wrote, or -1. */
  public long getCheckpointVersion() {
    return checkpointVersion;
  }

  /** Returns the commit file of the snapshot's version, if it has one. */
  public Optional<CommitFile> findLastCommit() {
    return Optional.ofNullable(lastCommit);
  }

  public DeltaLogFiles getFiles() {
    return files;
  }

  /**
   * Returns false if the snapshot's commit has been cleaned up, or the table deleted or replaced.
   */
  public boolean holdsLastCommit() {
    return lastCommit != null && lastCommit.isStored();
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
    clearSnapshot();
    long hintedVersion = files.readHintedVersion();
    List<ObjectMetadata> logFiles = files.listFiles(hintedVersion);
    if (hintedVersion != 0 && files.findCheckpoints(logFiles).isEmpty()) {
      logFiles = files.listFiles(0);
    }
    List<DeltaLogFiles.Checkpoint> candidates = files.findCheckpoints(logFiles);
    if (!candidates.isEmpty()) {
      applyCheckpoint(candidates.getLast());
    }
    replayListedCommits(logFiles);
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
    // A log with only unknown files is not an empty log.
    if (!snapshot.exists() || file.uri().equals(files.getCommitUri(files.getVersion(file)))) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "The Delta log has %s but lacks %s"
              .formatted(file.uri(), files.getCommitUri(snapshot.getVersion() + 1)));
    }
  }

  /** The listing has the metadata of these files, which spares one request for each of them. */
  private void replayListedCommits(List<ObjectMetadata> logFiles) {
    List<ObjectMetadata> commits = new ArrayList<>();
    for (ObjectMetadata file : logFiles) {
      if (file.uri().equals(files.getCommitUri(snapshot.getVersion() + 1 + commits.size()))) {
        commits.add(file);
      }
    }
    CommitCache.readCommits(files.store(), tableUri, commits, this::applyCommit);
  }

  private void replayCommits() {
    for (int count = 1; ; count = Math.min(2 * count, MAX_READ_AHEAD_COUNT)) {
      long firstVersion = snapshot.getVersion() + 1;
      List<Long> versions = LongStream.range(firstVersion, firstVersion + count).boxed().toList();
      for (Optional<CommitFile> commit :
          ParallelRequests.mapInParallel(versions, files::readCommit)) {
        if (commit.isEmpty()) {
          return;
        }
        applyCommit(commit.get());
      }
    }
  }

  private void applyCheckpoint(DeltaLogFiles.Checkpoint checkpoint) {
    snapshot.applyCheckpoint(checkpoint.version(), new DeltaCheckpoint(format, checkpoint.parts()));
    checkpointVersion = checkpoint.version();
  }

  private void applyCommit(CommitFile commit) {
    // A failure part-way through leaves the snapshot invalid, and the next refresh reloads it.
    lastCommit = null;
    snapshot.applyCommit(commit);
    lastCommit = commit;
  }
}
