package dev.keelson.connectors.delta.publish;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.FileAction;
import java.util.Optional;

/**
 * Names a successor if a commit removes the file that a stream job has added last. Without one, a
 * job that resumes after the log has expired would suspect a rollback.
 */
final class LastFileTracker {
  private final long lastFileId;
  private boolean isRemoved;
  private long newestFileId;
  private long newestMillis = Long.MIN_VALUE;

  LastFileTracker(DeltaSnapshot snapshot) {
    lastFileId = DeltaTransactions.getLastFileId(snapshot);
  }

  void recordRemovedFile(FileAction file) {
    isRemoved |= lastFileId != 0 && DeltaTransactions.computeFileId(file.uri()) == lastFileId;
  }

  /**
   * The newest live file becomes the successor, because a rollback that removes any other removes
   * it too.
   */
  void recordLiveFile(FileAction file) {
    long timeMillis = file.action().path("modificationTime").asLong();
    if (lastFileId != 0 && timeMillis >= newestMillis) {
      newestMillis = timeMillis;
      newestFileId = DeltaTransactions.computeFileId(file.uri());
    }
  }

  boolean isLastFileRemoved() {
    return isRemoved;
  }

  /** Returns 0 if no file is live. */
  long getNewestFileId() {
    return newestFileId;
  }

  Optional<ObjectNode> createSuccessorEntry() {
    return isRemoved
        ? Optional.of(DeltaTransactions.createLastFileEntry(newestFileId))
        : Optional.empty();
  }
}
