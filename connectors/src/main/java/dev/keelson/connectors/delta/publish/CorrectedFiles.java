package dev.keelson.connectors.delta.publish;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Preconditions;
import dev.keelson.connectors.delta.metadata.CommitFile;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.delta.metadata.FingerprintMap;
import dev.keelson.connectors.delta.read.DeltaFileReader;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.spi.Split;
import dev.keelson.spi.publish.SinkCommit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The files that a ROW_CHANGES commit removes, at the version of the log's snapshot. The job names
 * files of the version that it has read, and {@link ConflictDetector} has ruled out that another
 * writer changed their rows since.
 *
 * <p>A stream job may still have compacted one of them. The outputs of a compaction hold the same
 * rows as its inputs, so the commit then reverses it: it removes the outputs, and adds the other
 * inputs again. The job's pin has kept those in storage.
 */
final class CorrectedFiles implements AutoCloseable {
  // The values of statesByUri.
  private static final int COMPACTED = 0;
  private static final int REMOVED = 1;

  private final DeltaTarget target;
  private final FingerprintMap statesByUri;
  private final List<FileAction> restoredFiles = new ArrayList<>();
  private long removedCount;

  CorrectedFiles(DeltaTarget target) {
    this.target = target;
    statesByUri = new FingerprintMap(target.context().createMemoryReservation(), 0);
  }

  void addRemovals(SinkCommit commit) {
    for (String uri : StagedFiles.parseRemovedUris(commit.pendingWrites())) {
      // Each of two tasks would have kept the rows that the other one removes.
      Preconditions.checkState(!isRemoved(uri), "Two tasks have rewritten file %s", uri);
      markRemoved(uri);
    }
  }

  /** Takes the compactions after the version that the job has read, oldest first. */
  void followCompaction(CommitFile compaction) {
    List<FileAction> actions = new ArrayList<>();
    compaction.forEachEntry(
        entry -> FileAction.parseEntry(target.tableUri(), entry).ifPresent(actions::add));
    if (actions.stream().noneMatch(file -> !file.isAdd() && isRemoved(file.uri()))) {
      return;
    }
    for (FileAction file : actions) {
      if (file.isAdd()) {
        markRemoved(file.uri());
      } else if (isRemoved(file.uri())) {
        statesByUri.putValue(FingerprintMap.hashText(file.uri()), COMPACTED);
        removedCount--;
      } else {
        restoredFiles.add(file);
      }
    }
  }

  boolean isRemoved(String uri) {
    return removedCount > 0 && statesByUri.getValue(FingerprintMap.hashText(uri)) == REMOVED;
  }

  /** Returns false if another writer has moved the rows of a file that the commit must remove. */
  boolean areAllLive(DeltaSnapshot snapshot) {
    AtomicLong liveCount = new AtomicLong();
    if (removedCount > 0) {
      snapshot.getFiles().forEachFile(file -> liveCount.addAndGet(isRemoved(file.uri()) ? 1 : 0));
    }
    return liveCount.get() == removedCount;
  }

  /** Returns the actions that add the inputs of reversed compactions. Throws if one is missing. */
  List<FileAction> listRestoredFiles() {
    return ParallelRequests.mapInParallel(restoredFiles, this::createAddAction);
  }

  private FileAction createAddAction(FileAction tombstone) {
    long rowCount =
        new DeltaFileReader(target.getStore(), target.format(), target.layout().columns())
                .openFiles(List.of(DeltaFileReader.describeFile(tombstone)))
                .listSplits(new int[0], List.of())
                .stream()
                .mapToLong(Split::rowCount)
                .sum();
    ObjectNode action = tombstone.action().deepCopy();
    action
        .retain("path", "partitionValues", "size", "deletionVector")
        .put("modificationTime", System.currentTimeMillis())
        .put("dataChange", true)
        .put("stats", DeltaJson.createObject().put("numRecords", rowCount).toString());
    return new FileAction(tombstone.uri(), action, true);
  }

  @Override
  public void close() {
    statesByUri.close();
  }

  private void markRemoved(String uri) {
    statesByUri.putValue(FingerprintMap.hashText(uri), REMOVED);
    removedCount++;
  }
}
