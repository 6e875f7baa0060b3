package dev.keelson.connectors.table.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.connectors.table.format.FileEntry;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.metadata.ReferencedFiles;
import dev.keelson.storage.ChunkBuffer;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Deletes files of a table, unless a live file, an unexpired tombstone or a later version refers to
 * them.
 */
final class ExpiredFileDeleter implements AutoCloseable {
  private final TableTarget target;
  private final TableLog log;
  private final FileIntents intents;
  private final ReferencedFiles retainedFiles;
  private final ChunkBuffer<String> deletions =
      new ChunkBuffer<>(ObjectStore.DELETION_CHUNK_SIZE, this::deleteChunk);

  /** The latest version whose added files are retained. */
  private long checkedVersion;

  ExpiredFileDeleter(TableTarget target, TableLog log) {
    this.target = target;
    this.log = log;
    intents = new FileIntents(target);
    checkedVersion = log.getSnapshot().getVersion();
    retainedFiles = new ReferencedFiles(target.context().createMemoryReservation());
  }

  /**
   * Retains the files of all entries of the log's snapshot, except the tombstones that match {@code
   * isExpired}. Entries with different deletion vectors share a data file, and those of different
   * data files share a file of vectors.
   */
  void retainFiles(Predicate<FileEntry> isExpired) {
    log.getSnapshot()
        .forEachEntry(
            entry -> {
              if (entry.isAdd() || !isExpired.test(entry)) {
                retainedFiles.addFiles(entry);
              }
            });
  }

  boolean isDeletable(String uri) {
    return target.format().containsUri(uri) && !retainedFiles.containsUri(uri);
  }

  /** Deletes {@code uri} if that is allowed, at the latest in {@link #flushDeletions}. */
  void deleteFile(String uri) {
    if (isDeletable(uri)) {
      deletions.accept(uri);
    }
  }

  void flushDeletions() {
    deletions.flush();
    intents.removeFinishedDeletions();
  }

  @Override
  public void close() {
    retainedFiles.close();
  }

  private void deleteChunk(List<String> candidates) {
    ObjectStore store = target.getStore();
    String intentUri = intents.recordDeletion(candidates);
    try {
      retainRestoredFiles();
    } catch (KeelsonException e) {
      store.deleteObject(intentUri);
      throw e;
    }
    List<String> uris = candidates.stream().distinct().filter(this::isDeletable).toList();
    // After a failure the intent stays, because the request can still take effect.
    store.deleteObjects(uris);
    store.deleteObject(intentUri);
    uris.stream().map(ObjectUris::getParentUri).distinct().forEach(this::deleteEmptyDirectories);
  }

  /** Throws if a RESTORE that has not seen this deletion's intent can still commit. */
  private void retainRestoredFiles() {
    Map<String, Long> versionsByIntentUri = intents.listRestores();
    retainLaterFiles();
    versionsByIntentUri.forEach(
        (uri, version) -> {
          if (version == checkedVersion + 1) {
            throw new KeelsonException(
                ErrorCode.INPUT_CHANGED,
                "A RESTORE that is creating version %d may need the expired files"
                    .formatted(version));
          }
          if (version <= checkedVersion) {
            target.getStore().deleteObject(uri);
          }
        });
  }

  /** A RESTORE after the snapshot, or a restored backup, can make a removed file live again. */
  private void retainLaterFiles() {
    checkedVersion =
        target
            .format()
            .getHistory()
            .forEachSuccessor(
                checkedVersion,
                Long.MAX_VALUE,
                commit ->
                    commit.forEachEntry(
                        entry -> {
                          if (entry.isAdd()) {
                            retainedFiles.addFiles(entry);
                          }
                        }));
    if (!log.isSnapshotStored()) {
      throw new KeelsonException(
          ErrorCode.INPUT_CHANGED,
          "Version %d of %s was deleted or replaced during the deletion of expired files"
              .formatted(log.getSnapshot().getVersion(), target.getDisplayName()));
    }
  }

  private void deleteEmptyDirectories(String directoryUri) {
    for (String uri = directoryUri;
        target.format().containsUri(uri);
        uri = ObjectUris.getParentUri(uri)) {
      StagedFiles.deleteEmptyDirectory(uri);
    }
  }
}
