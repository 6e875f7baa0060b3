package dev.keelson.connectors.iceberg.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.MoreExecutors;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.protocol.connector.DeletionVector;
import dev.keelson.storage.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.DataFileSet;
import org.apache.iceberg.util.DeleteFileSet;

/**
 * Collects the files that one commit adds and removes, and lets the library write their snapshot.
 */
final class SnapshotStager implements AutoCloseable {
  /** The heap size of an entry, and of the statistics of one of its columns. */
  private static final int FILE_BYTES = 600;

  private static final int COLUMN_BYTES = 250;

  private final ObjectStore store;
  private final MemoryReservation memory;
  private final List<DataFile> addedFiles = new ArrayList<>();
  private final Map<String, IcebergFile> removedFilesByLocation = new LinkedHashMap<>();

  /** The live files whose deletes a new vector replaces. */
  private final List<IcebergFile> editedFiles = new ArrayList<>();

  private boolean changesData;
  private long retainedBytes;

  /** Closing the stager closes {@code memory}. */
  SnapshotStager(ObjectStore store, MemoryReservation memory) {
    this.store = store;
    this.memory = memory;
  }

  void removeFile(IcebergFile file, boolean isDataChange) {
    changesData |= isDataChange;
    reserveMemory(file);
    if (removedFilesByLocation.put(file.data().location(), file) != null) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "The table has two entries of the data file %s; expected one".formatted(file.getUri()));
    }
  }

  /** A file with a new vector must have been removed before. */
  void addFile(IcebergFile file, boolean isDataChange) {
    changesData |= isDataChange;
    reserveMemory(file);
    if (file.stagedVector() == null) {
      // An earlier file would get a new sequence number, to which its deletes do not apply.
      Preconditions.checkArgument(
          file.data().dataSequenceNumber() == null, "%s is no staged file", file.getUri());
      addedFiles.add(file.data());
    } else {
      Preconditions.checkArgument(
          removedFilesByLocation.remove(file.data().location()) != null,
          "%s is not live",
          file.getUri());
      editedFiles.add(file);
    }
  }

  private void reserveMemory(IcebergFile file) {
    Map<Integer, Long> counts = file.data().valueCounts();
    retainedBytes += FILE_BYTES + (counts == null ? 0 : (long) COLUMN_BYTES * counts.size());
    memory.resize(retainedBytes);
  }

  /**
   * Returns {@code base} with one more snapshot on its main branch, whose manifests are durable.
   */
  TableMetadata stageSnapshot(TableMetadata base, Map<String, String> summary) {
    StagedTable staged = new StagedTable(base, store);
    SnapshotUpdate<?> update = createUpdate(staged.openTable());
    summary.forEach(update::set);
    update.scanManifestsWith(MoreExecutors.newDirectExecutorService());
    update.commit();
    return staged.current();
  }

  /**
   * The kind of the update determines the snapshot's operation, by which streams select their
   * input.
   */
  private SnapshotUpdate<?> createUpdate(Table table) {
    if (removedFilesByLocation.isEmpty() && editedFiles.isEmpty()) {
      AppendFiles append = addedFiles.isEmpty() ? table.newFastAppend() : table.newAppend();
      addedFiles.forEach(append::appendFile);
      return append;
    }
    long headId = table.currentSnapshot().snapshotId();
    DataFileSet removedFiles =
        DataFileSet.of(Iterables.transform(removedFilesByLocation.values(), IcebergFile::data));
    DeleteFileSet obsoleteDeletes =
        DeleteFileSet.of(
            Stream.concat(removedFilesByLocation.values().stream(), editedFiles.stream())
                .flatMap(file -> file.deletes().stream())
                .filter(file -> file.referencedDataFile() != null)
                .toList());
    if (!editedFiles.isEmpty()) {
      RowDelta delta = table.newRowDelta().validateFromSnapshot(headId).validateDeletedFiles();
      addedFiles.forEach(delta::addRows);
      removedFiles.forEach(delta::removeRows);
      obsoleteDeletes.forEach(delta::removeDeletes);
      Map<String, Long> lengthsByUri = new HashMap<>();
      editedFiles.forEach(file -> delta.addDeletes(describeVector(table, file, lengthsByUri)));
      return delta;
    }
    if (!changesData) {
      RewriteFiles rewrite = table.newRewrite().validateFromSnapshot(headId);
      addedFiles.forEach(rewrite::addFile);
      removedFiles.forEach(rewrite::deleteFile);
      obsoleteDeletes.forEach(rewrite::deleteFile);
      return rewrite;
    }
    // Of these validations, only that each removed file exists has an effect.
    OverwriteFiles overwrite =
        table
            .newOverwrite()
            .validateFromSnapshot(headId)
            .validateNoConflictingData()
            .deleteFiles(removedFiles, obsoleteDeletes);
    addedFiles.forEach(overwrite::addFile);
    return overwrite;
  }

  private DeleteFile describeVector(Table table, IcebergFile file, Map<String, Long> lengthsByUri) {
    DeletionVector vector = requireNonNull(file.stagedVector());
    long fileLength =
        lengthsByUri.computeIfAbsent(
            vector.getUri(),
            uri ->
                store
                    .getMetadata(uri)
                    .orElseThrow(
                        () ->
                            new KeelsonException(
                                ErrorCode.PATH_NOT_FOUND,
                                "Staged file %s does not exist".formatted(uri)))
                    .length());
    return FileMetadata.deleteFileBuilder(table.specs().get(file.data().specId()))
        .ofPositionDeletes()
        .withFormat(FileFormat.PUFFIN)
        .withPath(MetadataFiles.formatLocation(vector.getUri(), table.location()))
        .withPartition(file.data().partition())
        .withFileSizeInBytes(fileLength)
        .withReferencedDataFile(file.data().location())
        .withContentOffset(vector.getOffset())
        .withContentSizeInBytes(vector.getLength() + 2L * Integer.BYTES)
        .withRecordCount(vector.getCardinality())
        .build();
  }

  @Override
  public void close() {
    memory.close();
  }
}
