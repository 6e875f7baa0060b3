package dev.keelson.connectors.table.publish;

import com.google.common.base.Preconditions;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.hash.HashCode;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.connectors.table.format.FileCodec;
import dev.keelson.connectors.table.format.FileEntry;
import dev.keelson.connectors.table.format.LogCommit;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import dev.keelson.connectors.table.read.PositionedFile;
import dev.keelson.connectors.table.read.TableFileReader;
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
  private record CompactedFile(TableFile tombstone, int state) {}

  private final TableTarget target;
  private final FingerprintMap statesByFile;
  private final MemoryReservation vectorMemory;
  private final List<AddedVector> addedVectors = new ArrayList<>();
  private final List<CompactedFile> restoredFiles = new ArrayList<>();
  private long removedCount;

  CorrectedFiles(TableTarget target) {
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
  void followCompaction(LogCommit compaction) {
    List<FileEntry> entries = new ArrayList<>();
    compaction.forEachEntry(entries::add);
    if (entries.stream().noneMatch(file -> !file.isAdd() && isRemoved(file))) {
      return;
    }
    for (FileEntry file : entries) {
      HashCode key = RowSetKeys.computeKey(file);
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

  boolean isRemoved(TableFile file) {
    return getState(file) >= REMOVED;
  }

  /** Returns the removed {@code file} with a larger deletion vector, if the commit adds that. */
  Optional<TableFile> findSuccessor(TableFile file) {
    int state = getState(file);
    return state >= FIRST_VECTOR ? Optional.of(addVector(file, state)) : Optional.empty();
  }

  /** Returns false if another writer has moved the rows of a file that the commit must remove. */
  boolean areAllLive(TableSnapshot snapshot) {
    AtomicLong liveCount = new AtomicLong();
    if (removedCount > 0) {
      snapshot.forEachFile(file -> liveCount.addAndGet(isRemoved(file) ? 1 : 0));
    }
    return liveCount.get() == removedCount;
  }

  /** Returns the inputs of reversed compactions. Throws if one is missing. */
  List<TableFile> listRestoredFiles(TableSnapshot snapshot) {
    if (restoredFiles.isEmpty()) {
      return List.of();
    }
    FileCodec codec = snapshot.getCodec();
    return ParallelRequests.mapInParallel(restoredFiles, file -> restoreFile(file, codec));
  }

  @Override
  public void close() {
    statesByFile.close();
    vectorMemory.close();
  }

  private int getState(TableFile file) {
    return removedCount == 0
        ? FingerprintMap.ABSENT
        : statesByFile.getValue(RowSetKeys.computeKey(file));
  }

  private TableFile addVector(TableFile file, int state) {
    AddedVector added = addedVectors.get(state - FIRST_VECTOR);
    return file.withDeletionVector(added.vector, added.storedRowCount);
  }

  private TableFile restoreFile(CompactedFile file, FileCodec codec) {
    TableFileReader reader = new TableFileReader(target.format(), target.layout().columns());
    long rowCount = PositionedFile.openFile(reader, codec.describeFile(file.tombstone)).rowCount();
    return file.state >= FIRST_VECTOR
        ? addVector(file.tombstone, file.state)
        : file.tombstone.withRowCount(rowCount);
  }
}
