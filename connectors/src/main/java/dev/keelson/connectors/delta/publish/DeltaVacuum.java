package dev.keelson.connectors.delta.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.CommitFile;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.delta.metadata.DeltaRetention;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.delta.metadata.FingerprintMap;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.storage.ChunkBuffer;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;

/**
 * Deletes the data files that were removed longer ago than their retention and than any job's pin.
 */
final class DeltaVacuum {
  /** The paths of staged and of rewritten files, relative to the table. */
  private static final Pattern KEELSON_PATH =
      Pattern.compile("/(job-[^/=]+|merged)/(.*/)?part-[^/]+");

  private final DeltaTarget target;
  private final RewrittenFiles rewrittenFiles;
  private final boolean hasShortHistory;
  private final long cutoffMillis;
  private final long supersededCutoffMillis;

  /** The latest version whose added files are known. */
  private long checkedVersion;

  /** Files that were removed after {@code maxCutoffMillis} stay. */
  DeltaVacuum(
      DeltaTarget target,
      DeltaSnapshot snapshot,
      RewrittenFiles rewrittenFiles,
      long maxCutoffMillis) {
    this.target = target;
    this.rewrittenFiles = rewrittenFiles;
    checkedVersion = snapshot.getVersion();
    hasShortHistory = DeltaRetention.hasShortHistory(snapshot);
    cutoffMillis = Math.min(maxCutoffMillis, computeCutoffMillis(snapshot, false));
    supersededCutoffMillis = Math.min(maxCutoffMillis, computeCutoffMillis(snapshot, true));
  }

  /**
   * Returns whether {@code action} is the tombstone of a file that this deletes. Other engines need
   * the rest.
   */
  boolean isExpired(FileAction action) {
    if (action.isAdd()
        || action.action().hasNonNull("deletionVector")
        || !isInsideTable(action.uri())) {
      return false;
    }
    boolean isOwnFile =
        KEELSON_PATH.matcher(action.uri().substring(target.tableUri().length())).matches();
    boolean expiresEarly =
        action.isSuperseded() && (hasShortHistory || rewrittenFiles.containsUri(action.uri()));
    return (isOwnFile || target.retention().vacuumOption().isPresent())
        && action.action().path("deletionTimestamp").asLong(Long.MAX_VALUE)
            <= (expiresEarly ? supersededCutoffMillis : cutoffMillis);
  }

  /**
   * Returns whether a file that the log's snapshot does not refer to is needed by no pin and no
   * retention. Otherwise another engine's checkpoint may have dropped the tombstone of such a file.
   */
  static boolean hasAllRequiredTombstones(DeltaTarget target, DeltaLog log) {
    Duration tombstoneRetention = DeltaRetention.getTombstoneRetention(log.getSnapshot());
    return log.getCheckpointVersion() < 0
        || (target.getPinCutoffMillis()
                >= System.currentTimeMillis() - tombstoneRetention.toMillis()
            && target
                .retention()
                .findVacuumRetention(log.getSnapshot(), false)
                .filter(retention -> retention.compareTo(tombstoneRetention) <= 0)
                .isPresent());
  }

  /** Returns whether a file has expired. */
  boolean deleteExpiredFiles(DeltaLog log) {
    DeltaSnapshot snapshot = log.getSnapshot();
    AtomicBoolean hasExpiredFiles = new AtomicBoolean();
    snapshot
        .getFiles()
        .forEachAction(action -> hasExpiredFiles.compareAndSet(false, isExpired(action)));
    if (!hasExpiredFiles.get()) {
      return false;
    }
    // A removed file can be live under another spelling of its path, as after a shallow clone.
    try (FingerprintMap liveNames =
        new FingerprintMap(target.context().createMemoryReservation(), 0)) {
      snapshot
          .getFiles()
          .forEachFile(file -> liveNames.addKey(RewrittenFiles.hashName(file.uri())));
      ChunkBuffer<String> deletions =
          new ChunkBuffer<>(
              ObjectStore.DELETION_CHUNK_SIZE,
              uris -> {
                addLaterFiles(log, liveNames);
                deleteFiles(
                    uris.stream()
                        .filter(uri -> !liveNames.containsKey(RewrittenFiles.hashName(uri)))
                        .toList());
              });
      snapshot
          .getFiles()
          .forEachAction(
              action -> {
                if (isExpired(action)) {
                  deletions.accept(action.uri());
                }
              });
      deletions.flush();
    }
    return true;
  }

  /** A RESTORE after the snapshot, or a restored backup, can make a removed file live again. */
  private void addLaterFiles(DeltaLog log, FingerprintMap liveNames) {
    for (Optional<CommitFile> commit;
        (commit = log.getFiles().readCommit(checkedVersion + 1)).isPresent();
        checkedVersion++) {
      commit
          .get()
          .forEachEntry(
              entry ->
                  FileAction.parseEntry(target.tableUri(), entry)
                      .filter(FileAction::isAdd)
                      .ifPresent(file -> liveNames.addKey(RewrittenFiles.hashName(file.uri()))));
    }
    if (!log.holdsLastCommit()) {
      throw new KeelsonException(
          ErrorCode.INPUT_CHANGED,
          "%s was deleted or replaced during the deletion of expired files"
              .formatted(log.getFiles().getCommitUri(log.getSnapshot().getVersion())));
    }
  }

  private long computeCutoffMillis(DeltaSnapshot snapshot, boolean isStreamRewrite) {
    return target
        .retention()
        .findVacuumRetention(snapshot, isStreamRewrite)
        .map(retention -> System.currentTimeMillis() - retention.toMillis())
        .orElse(Long.MIN_VALUE);
  }

  private void deleteFiles(List<String> uris) {
    target.getStore().deleteObjects(uris);
    uris.stream().map(ObjectUris::getParentUri).distinct().forEach(this::deleteEmptyDirectories);
  }

  private void deleteEmptyDirectories(String directoryUri) {
    for (String uri = directoryUri; isInsideTable(uri); uri = ObjectUris.getParentUri(uri)) {
      StagedFiles.deleteEmptyDirectory(uri);
    }
  }

  /** A log can refer to files of other tables. */
  private boolean isInsideTable(String uri) {
    return uri.startsWith(target.tableUri() + "/") && !uri.contains("/../");
  }
}
