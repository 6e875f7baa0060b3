package dev.keelson.connectors.table.publish;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.table.format.PartitionValueCheck;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.format.TableUpdate;
import dev.keelson.connectors.table.write.ChangeDataWriter;
import dev.keelson.connectors.table.write.FileEditor;
import dev.keelson.connectors.table.write.FileWriterFactory;
import dev.keelson.connectors.write.RowChanges;
import dev.keelson.connectors.write.RowStagingWriter;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.write.TaskServices;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies upserts: it removes the rows of the changed keys, and adds their new versions. Without
 * deletion vectors, surviving rows are written before changed ones, so rows that no longer change
 * end up in files that are not rewritten again. An instance merges one commit.
 */
final class UpsertMerger implements AutoCloseable {
  /** Bounds what one changed key rewrites: its file, or that file's deletion vector. */
  static final long FILE_ROW_COUNT = 1 << 17;

  private final TableTarget target;
  private final FileWriterFactory writers;
  private final TableSnapshot snapshot;
  private final SinkCommit commit;
  private final RowConstraints constraints;
  private final RewrittenFiles rewrittenFiles;
  private final OmittedColumns omittedColumns;
  private final ChangedRowFinder finder;
  private final FileEditor editor;
  private final int[] jobColumns;
  private final boolean mayHaveStoredRows;
  private final Predicate<TableFile> hasAmbiguousPartition;

  /**
   * The layout of {@code writers} has the job's columns, followed by those that only the table has.
   */
  UpsertMerger(
      FileWriterFactory writers,
      TableSnapshot snapshot,
      SinkCommit commit,
      RowConstraints constraints,
      RewrittenFiles rewrittenFiles) {
    this.writers = writers;
    this.snapshot = snapshot;
    this.commit = commit;
    this.constraints = constraints;
    this.rewrittenFiles = rewrittenFiles;
    target = writers.target();
    omittedColumns = new OmittedColumns(target, writers.layout());
    finder = new ChangedRowFinder(target, snapshot.getCodec(), snapshot::forEachMatchingFile);
    editor =
        new FileEditor(
            writers,
            rewrittenFiles.getVectorDirectoryUri(),
            new TaskServices(target.context()::createMemoryReservation, () -> {}));
    jobColumns = IntStream.range(0, target.layout().columns().size()).toArray();
    mayHaveStoredRows = snapshot.mayHaveFiles();
    hasAmbiguousPartition =
        target.format().getPartitionValueCheck().createAmbiguityFilter(snapshot.getMetadata());
  }

  /** Reads all that {@link #mergeChanges} would, because a file may be missing or corrupt. */
  void verifyChanges() {
    List<FileEditor.Removal> removals =
        Lists.transform(findChangedFiles(), ChangedRowFinder.ChangedFile::removal);
    editor.readRows(
        removals,
        writers.format().getHasDeletionVectors() ? null : _ -> {},
        createRemovedRowConsumer((_, _) -> {}));
    emitNewRows(removals, (_, _) -> {});
  }

  /**
   * Emits the updates of the changed files to {@code output}, and passes the new data and change
   * files to {@code addedFiles}.
   */
  void mergeChanges(Consumer<TableUpdate> output, Consumer<StagedFile> addedFiles) {
    List<ChangedRowFinder.ChangedFile> changedFiles = findChangedFiles();
    List<FileEditor.Removal> removals =
        Lists.transform(changedFiles, ChangedRowFinder.ChangedFile::removal);
    // Readers take all rows of a commit that only adds files as insertions.
    boolean writesChangeData = writers.format().getHasChangeData() && !changedFiles.isEmpty();
    try (PartitionedWriter writer = rewrittenFiles.createWriter(writers);
        ChangeDataWriter changeData = rewrittenFiles.createChangeDataWriter(writers)) {
      writer.setTargetFileRowCount(FILE_ROW_COUNT);
      boolean copiesRows = writesChangeData || !writers.format().getHasDeletionVectors();
      Map<Boolean, List<ChangedRowFinder.ChangedFile>> filesByNeedsOwnCopy =
          changedFiles.stream()
              .collect(
                  Collectors.partitioningBy(
                      changed -> copiesRows && hasAmbiguousPartition.test(changed.file())));
      removeRows(requireNonNull(filesByNeedsOwnCopy.get(false)), writer, changeData, output);
      for (ChangedRowFinder.ChangedFile changed : requireNonNull(filesByNeedsOwnCopy.get(true))) {
        try (PartitionedWriter copyWriter = rewrittenFiles.createWriter(writers);
            ChangeDataWriter oldRows = rewrittenFiles.createChangeDataWriter(writers)) {
          removeRows(List.of(changed), copyWriter, oldRows, output);
          List<FileSplit> originals = List.of(changed.removal().file());
          for (StagedFile copy : copyWriter.completeFiles()) {
            addedFiles.accept(FileEditor.describeCopy(copy, target.format(), originals).build());
          }
          oldRows.completeCopies(target.format(), originals).forEach(addedFiles);
        }
      }
      emitNewRows(
          removals,
          (rows, isUpdated) -> {
            writer.addBatch(rows);
            if (writesChangeData) {
              changeData.addNewRows(rows, isUpdated);
            }
          });
      writer.completeFiles().forEach(addedFiles);
      changeData.completeFiles().forEach(addedFiles);
    }
  }

  @Override
  public void close() {
    editor.close();
    finder.close();
    omittedColumns.close();
  }

  private void removeRows(
      List<ChangedRowFinder.ChangedFile> changedFiles,
      BatchConsumer copiedRows,
      ChangeDataWriter changeData,
      Consumer<TableUpdate> output) {
    List<StagedFile> changes =
        editor.removeRows(
            Lists.transform(changedFiles, ChangedRowFinder.ChangedFile::removal),
            copiedRows,
            createRemovedRowConsumer(changeData::addOldRows));
    var _ = editor.completeVectorFiles();
    for (int index = 0; index < changes.size(); index++) {
      TableFile file = changedFiles.get(index).file();
      StagedFile change = changes.get(index);
      output.accept(new TableUpdate.RemoveFile(file, true, commit.isStream()));
      if (change.hasAddedVector()) {
        output.accept(
            new TableUpdate.AddFile(
                file.withDeletionVector(change.getAddedVector(), change.getRowCount()), true));
      }
    }
  }

  private List<ChangedRowFinder.ChangedFile> findChangedFiles() {
    if (mayHaveStoredRows) {
      readChanges(
          finder::addKeys,
          numberedRows -> {
            // The key of a rejected row keeps its former values.
            RowBatch rows = constraints.selectAcceptedRows(numberedRows);
            finder.addKeys(rows, rowIndex -> getOrdinal(rows, rowIndex));
          });
    }
    List<ChangedRowFinder.ChangedFile> changedFiles = List.copyOf(finder.findChangedFiles());
    checkPartitionValues(changedFiles);
    finder.findRepeatedKey().ifPresent(this::rejectRepeatedKey);
    return changedFiles;
  }

  /**
   * An upsert compares the keys of all files, and writes the omitted values of {@code
   * changedFiles}. Another engine can add a file with ambiguous partition values after the job's
   * planning.
   */
  private void checkPartitionValues(List<ChangedRowFinder.ChangedFile> changedFiles) {
    PartitionValueCheck check = target.format().getPartitionValueCheck();
    List<Field> columns = target.layout().columns();
    var _ = check.checkTable(snapshot, Lists.transform(target.keyIndexes(), columns::get));
    Consumer<FileSplit> fileCheck =
        check.createFileCheck(
            snapshot.getMetadata(),
            Lists.transform(target.definition().getOmittedColumnsList(), columns::get));
    changedFiles.forEach(changed -> fileCheck.accept(changed.removal().file()));
  }

  /** Returns null if nothing needs the values of the removed rows. */
  private @Nullable BiConsumer<RowBatch, IntPredicate> createRemovedRowConsumer(
      BiConsumer<RowBatch, IntPredicate> changeData) {
    BiConsumer<RowBatch, IntPredicate> valueSaver = (rows, _) -> omittedColumns.saveValues(rows);
    if (writers.format().getHasChangeData()) {
      return valueSaver.andThen(changeData);
    }
    return omittedColumns.isEmpty() ? null : valueSaver;
  }

  /**
   * Emits the accepted rows with all columns of the table, and by index whether each replaces a
   * row.
   */
  private void emitNewRows(
      List<FileEditor.Removal> removals, BiConsumer<RowBatch, IntPredicate> output) {
    omittedColumns.forEachPartition(
        () -> editor.readRows(removals, null, (rows, _) -> omittedColumns.saveValues(rows)),
        () ->
            readChanges(
                _ -> {},
                numberedRows -> {
                  RowBatch rows =
                      constraints.rejectRows(omittedColumns.selectPartition(numberedRows));
                  output.accept(
                      omittedColumns.addValues(rows.selectColumns(jobColumns)),
                      rowIndex -> finder.isFound(getOrdinal(rows, rowIndex)));
                }));
  }

  /**
   * {@code numberedRows} gets the rows that are not deleted, each followed by its ordinal in the
   * commit.
   */
  private void readChanges(BatchConsumer deletedRows, BatchConsumer numberedRows) {
    AtomicLong rowCount = new AtomicLong();
    RowStagingWriter.readRows(
        target.context().objectStore(),
        commit.pendingWrites(),
        changes -> {
          deletedRows.addBatch(RowChanges.selectRows(changes, true));
          RowBatch rows = RowChanges.selectRows(changes, false);
          long firstOrdinal = rowCount.getAndAdd(rows.getRowCount());
          Column[] columns = rows.getColumns().toArray(new Column[jobColumns.length + 1]);
          columns[jobColumns.length] =
              new LongColumn(
                  rows.getRowCount(),
                  LongStream.range(firstOrdinal, rowCount.get()).toArray(),
                  null);
          numberedRows.addBatch(new RowBatch(rows.getRowCount(), columns));
        });
  }

  /** Only the change data feed tells updates from insertions. */
  private int getOrdinal(RowBatch numberedRows, int rowIndex) {
    return writers.format().getHasChangeData()
        ? Math.toIntExact(numberedRows.getLongColumn(jobColumns.length).getLong(rowIndex))
        : -1;
  }

  private void rejectRepeatedKey(String key) {
    throw new KeelsonException(
        ErrorCode.SINK_CONFLICT,
        "%s has several rows with the primary key (%s), which an upsert would replace by one. Declare a key that is unique in the table, or delete the duplicates"
            .formatted(target.getDisplayName(), key));
  }
}
