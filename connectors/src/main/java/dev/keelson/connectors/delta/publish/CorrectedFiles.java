package dev.keelson.connectors.delta.publish;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Preconditions;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.hash.HashCode;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.delta.metadata.CommitFile;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.delta.metadata.FileActionCodec;
import dev.keelson.connectors.delta.metadata.FingerprintMap;
import dev.keelson.connectors.delta.read.DeltaFileReader;
import dev.keelson.connectors.delta.read.PositionedFile;
import dev.keelson.connectors.delta.statistics.StatisticsEncoder;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.DeletionVector;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.spi.publish.SinkCommit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
  // The values of statesByFile. A value from FIRST_VECTOR on is that plus an index into
  // addedVectors.
  private static final int COMPACTED = 0;
  private static final int REMOVED = 1;
  private static final int FIRST_VECTOR = 2;

  /** The vectors of one file share its URI. */
  private static final int VECTOR_BYTES = 100;

  private record AddedVector(DeletionVector vector, long storedRowCount) {}

  /** {@code state} is that of the file before the compaction. */
  private record CompactedFile(FileAction tombstone, int state) {}

  private final DeltaTarget target;
  private final FingerprintMap statesByFile;
  private final MemoryReservation vectorMemory;
  private final List<AddedVector> addedVectors = new ArrayList<>();
  private final List<CompactedFile> restoredFiles = new ArrayList<>();
  private long removedCount;

  CorrectedFiles(DeltaTarget target) {
    this.target = target;
    statesByFile = new FingerprintMap(target.context().createMemoryReservation(), 0);
    vectorMemory = target.context().createMemoryReservation();
  }

  void addRemovals(SinkCommit commit) {
    Interner<String> vectorUris = Interners.newStrongInterner();
    for (StagedFile removal : StagedFiles.parseRemovals(commit.pendingWrites())) {
      HashCode key = RowSetKeys.computeKey(removal);
      // Each of two tasks would have kept the rows that the other one removes.
      Preconditions.checkState(
          !statesByFile.containsKey(key),
          "Two tasks have rewritten file %s",
          removal.getRemovedUri());
      statesByFile.putValue(
          key, removal.hasAddedVector() ? FIRST_VECTOR + addedVectors.size() : REMOVED);
      removedCount++;
      if (removal.hasAddedVector()) {
        DeletionVector vector = removal.getAddedVector();
        addedVectors.add(
            new AddedVector(
                vector.toBuilder().setUri(vectorUris.intern(vector.getUri())).build(),
                removal.getRowCount()));
        vectorMemory.resize((long) VECTOR_BYTES * addedVectors.size());
      }
    }
  }

  /** Takes the compactions after the version that the job has read, oldest first. */
  void followCompaction(CommitFile compaction) {
    List<FileAction> actions = new ArrayList<>();
    compaction.forEachEntry(
        entry -> FileAction.parseEntry(target.tableUri(), entry).ifPresent(actions::add));
    if (actions.stream().noneMatch(file -> !file.isAdd() && isRemoved(file))) {
      return;
    }
    for (FileAction file : actions) {
      HashCode key = RowSetKeys.computeKey(target.tableUri(), file);
      int state = statesByFile.getValue(key);
      if (file.isAdd()) {
        statesByFile.putValue(key, REMOVED);
        removedCount++;
        continue;
      }
      statesByFile.putValue(key, COMPACTED);
      removedCount -= state >= REMOVED ? 1 : 0;
      if (state != REMOVED) {
        restoredFiles.add(new CompactedFile(file, state));
      }
    }
  }

  boolean isRemoved(FileAction file) {
    return getState(file) >= REMOVED;
  }

  /**
   * Returns the action that adds the removed {@code file} again with a larger deletion vector, if
   * the commit does.
   */
  Optional<FileAction> findSuccessor(FileAction file) {
    int state = getState(file);
    return state >= FIRST_VECTOR ? Optional.of(addVector(file, state)) : Optional.empty();
  }

  /** Returns false if another writer has moved the rows of a file that the commit must remove. */
  boolean areAllLive(DeltaSnapshot snapshot) {
    AtomicLong liveCount = new AtomicLong();
    if (removedCount > 0) {
      snapshot.getFiles().forEachFile(file -> liveCount.addAndGet(isRemoved(file) ? 1 : 0));
    }
    return liveCount.get() == removedCount;
  }

  /** Returns the actions that add the inputs of reversed compactions. Throws if one is missing. */
  List<FileAction> listRestoredFiles(DeltaSnapshot snapshot) {
    if (restoredFiles.isEmpty()) {
      return List.of();
    }
    FileActionCodec codec = snapshot.getCodec();
    return ParallelRequests.mapInParallel(restoredFiles, file -> restoreFile(file, codec));
  }

  @Override
  public void close() {
    statesByFile.close();
    vectorMemory.close();
  }

  private int getState(FileAction file) {
    return removedCount == 0
        ? FingerprintMap.ABSENT
        : statesByFile.getValue(RowSetKeys.computeKey(target.tableUri(), file));
  }

  private FileAction addVector(FileAction file, int state) {
    AddedVector added = addedVectors.get(state - FIRST_VECTOR);
    return file.createAddAction(true)
        .withDeletionVector(target.tableUri(), added.vector, added.storedRowCount);
  }

  private FileAction restoreFile(CompactedFile file, FileActionCodec codec) {
    DeltaFileReader reader =
        new DeltaFileReader(target.getStore(), target.format(), target.layout().columns());
    long rowCount = PositionedFile.openFile(reader, codec.describeFile(file.tombstone)).rowCount();
    if (file.state >= FIRST_VECTOR) {
      return addVector(file.tombstone, file.state);
    }
    FileAction action = file.tombstone.createAddAction(true);
    ((ObjectNode) action.action())
        .put(
            "stats",
            action.getDeletedRowCount() > 0
                ? StatisticsEncoder.markWideBounds("", rowCount)
                : new StatisticsEncoder(rowCount, 0).formatJson());
    return action;
  }
}
