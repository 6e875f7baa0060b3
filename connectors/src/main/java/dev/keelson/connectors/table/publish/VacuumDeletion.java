package dev.keelson.connectors.table.publish;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.connectors.table.format.FileEntry;
import dev.keelson.connectors.table.format.LogWriter;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableMarkers;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.connector.VacuumCandidates;
import dev.keelson.spi.publish.SinkCommit;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The second step of VACUUM: deletes the files that had expired at the version that its job has
 * committed.
 */
final class VacuumDeletion {
  private final TableTarget target;
  private final TableLog log;
  private final long pinCutoffMillis;
  private final Set<String> retainingJobIds = new TreeSet<>();
  private long pinnedFileCount;

  /** Is present if the retention is zero. */
  private Optional<Predicate<String>> isTableFile = Optional.empty();

  /**
   * The deleted files that the log has named, and whose paths do not show that they are the
   * table's.
   */
  private final Set<String> foreignUris = new HashSet<>();

  /** Loads an earlier version into {@code log}. */
  VacuumDeletion(TableTarget target, TableLog log) {
    this.target = target;
    this.log = log;
    pinCutoffMillis = target.getReaderCutoffMillis();
  }

  /** Returns warnings about the expired files that stay. */
  List<String> deleteFiles(SinkCommit commit) {
    TableMarkers.VersionMarker marker =
        log.refreshSnapshot()
            .getMarkers()
            .findVersionMarker(commit)
            .orElseThrow(this::createLostCommitError);
    // A job that began after the pins were collected may read a file that a later version removes.
    TableSnapshot snapshot =
        log.loadVersion(marker.version()).orElseThrow(this::createLostCommitError);
    long cutoffMillis = target.computeVacuumCutoffMillis(snapshot, marker.timeMillis());
    if (cutoffMillis == Long.MAX_VALUE) {
      isTableFile = Optional.of(target.format().createTableFileFilter(snapshot));
    }
    Predicate<FileEntry> isExpired =
        entry -> !entry.isAdd() && entry.getDeletionMillis() <= cutoffMillis;
    Predicate<FileEntry> isDeleted =
        isExpired.and(entry -> entry.getDeletionMillis() <= pinCutoffMillis);
    try (ExpiredFileDeleter deleter = new ExpiredFileDeleter(target, log)) {
      deleter.retainFiles(isDeleted);
      snapshot.forEachEntry(
          entry -> {
            if (isDeleted.test(entry)) {
              entry.listUris().forEach(uri -> deleteFile(uri, deleter));
            } else if (isExpired.test(entry)) {
              pinnedFileCount++;
            }
          });
      for (StagedFile file :
          StagedFiles.parseFiles(commit.pendingWrites(), StagedFile.Content.VACUUM_CANDIDATES)) {
        readCandidates(file)
            .forEach((uri, removalMillis) -> deleteCandidate(uri, removalMillis, deleter));
      }
      deleter.flushDeletions();
    }
    try (LogWriter logWriter = target.format().createLogWriter(log)) {
      logWriter.compactLog(isDeleted);
    }
    return listWarnings();
  }

  private Map<String, Long> readCandidates(StagedFile file) {
    byte[] content =
        target
            .context()
            .objectStore()
            .readObject(file.getUri())
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.PATH_NOT_FOUND,
                        "Staged file %s is missing".formatted(file.getUri())));
    return Messages.parseMessage(VacuumCandidates.parser(), ByteString.copyFrom(content))
        .getRemovalMillisMap();
  }

  private void deleteCandidate(String uri, long removalMillis, ExpiredFileDeleter deleter) {
    if (!deleter.isDeletable(uri)) {
      return;
    }

    Optional<String> jobId =
        target.definition().getRetainedJobIdsList().stream()
            .filter(
                id ->
                    uri.startsWith(target.getStagingUri(id) + "/")
                        || uri.startsWith(target.getChangeStagingUri(id) + "/"))
            .findFirst();
    if (jobId.isPresent()) {
      retainingJobIds.add(jobId.get());
    } else if (removalMillis > pinCutoffMillis) {
      pinnedFileCount++;
    } else {
      deleteFile(uri, deleter);
    }
  }

  private void deleteFile(String uri, ExpiredFileDeleter deleter) {
    if (deleter.isDeletable(uri) && isTableFile.filter(filter -> !filter.test(uri)).isPresent()) {
      foreignUris.add(uri);
    }
    deleter.deleteFile(uri);
  }

  /**
   * Without a retention, erases what a bucket with versioning keeps of the deleted data and log
   * files, also of those that an earlier cleanup has deleted. It follows {@link #deleteFiles}. The
   * old version of a file that the table still needs may be its only copy, so it stays.
   */
  void eraseOldVersions() {
    if (!(isTableFile.orElse(null) instanceof Predicate<String> filter)) {
      return;
    }
    var _ = log.refreshSnapshot();
    String metadataPrefix = target.format().getMetadataDirectoryUri() + "/";
    try (ExpiredFileDeleter deleter = new ExpiredFileDeleter(target, log)) {
      deleter.retainFiles(_ -> true);
      target
          .getStore()
          .eraseOldVersions(
              target.getTableUri(),
              uri ->
                  uri.startsWith(metadataPrefix)
                      || (deleter.isDeletable(uri)
                          && (foreignUris.contains(uri) || filter.test(uri))));
    }
  }

  private List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    if (pinnedFileCount > 0) {
      warnings.add(
          "VACUUM has kept up to %d expired files of %s that were removed after %s, because an unfinished or resumable job may read them. Run it again when that job has ended"
              .formatted(
                  pinnedFileCount, target.getDisplayName(), Instant.ofEpochMilli(pinCutoffMillis)));
    }
    if (!retainingJobIds.isEmpty()) {
      warnings.add(
          "VACUUM has kept files of %s that the jobs %s may still commit"
              .formatted(target.getDisplayName(), retainingJobIds));
    }
    return warnings;
  }

  private KeelsonException createLostCommitError() {
    return new KeelsonException(
        ErrorCode.INPUT_CHANGED,
        "The log of %s no longer has the job's version".formatted(target.getDisplayName()));
  }
}
