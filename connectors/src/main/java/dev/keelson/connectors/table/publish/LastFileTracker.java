package dev.keelson.connectors.table.publish;

import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableUpdate;
import dev.keelson.connectors.table.metadata.ReferencedFiles;
import java.util.Optional;

/**
 * Names a successor if a commit removes the file that a stream job has added last. Without one, a
 * job that resumes after the log has expired would suspect a rollback.
 */
final class LastFileTracker {
  private final long lastFileId;
  private boolean isRemoved;
  private long newestFileId;
  private long newestOrder = Long.MIN_VALUE;

  LastFileTracker(TableSnapshot snapshot) {
    lastFileId = snapshot.getMarkers().getLastFileId();
  }

  /** Returns a positive number that identifies a data file, wherever its table is. */
  static long computeFileId(String uri) {
    return ReferencedFiles.hashName(uri).asLong() >>> 1 | 1;
  }

  void recordRemovedFile(TableFile file) {
    isRemoved |= lastFileId != 0 && computeFileId(file.getUri()) == lastFileId;
  }

  /**
   * The newest live file becomes the successor, because a rollback that removes any other removes
   * it too.
   */
  void recordLiveFile(TableFile file) {
    long creationOrder = file.getCreationOrder();
    if (lastFileId != 0 && creationOrder >= newestOrder) {
      newestOrder = creationOrder;
      newestFileId = computeFileId(file.getUri());
    }
  }

  boolean isLastFileRemoved() {
    return isRemoved;
  }

  /** Returns 0 if no file is live. */
  long getNewestFileId() {
    return newestFileId;
  }

  Optional<TableUpdate> createSuccessorUpdate() {
    return isRemoved ? Optional.of(new TableUpdate.RecordLastFile(newestFileId)) : Optional.empty();
  }
}
