package dev.keelson.connectors.delta.publish;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.delta.read.DeltaFileReader;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.write.RowChanges;
import dev.keelson.connectors.write.RowStagingWriter;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Applies upserts by copy-on-write: it rewrites the files that hold a changed key, so the table
 * needs no reader feature. Surviving rows are written before changed ones, so rows that no longer
 * change end up in files that are not rewritten again. An instance merges one commit.
 */
final class DeltaMerger implements AutoCloseable {
  static final long FILE_ROW_COUNT = 1 << 17;

  private final DeltaTarget target;
  private final DeltaFileReader reader;
  private final OmittedColumns omittedColumns;

  DeltaMerger(DeltaTarget target, TableLayout tableLayout) {
    this.target = target;
    reader = new DeltaFileReader(target.getStore(), target.format(), tableLayout.columns());
    omittedColumns = new OmittedColumns(target, tableLayout);
  }

  /** Passes the rows of the files that replace {@code removedFiles} to {@code output}. */
  void mergeChanges(
      DeltaSnapshot snapshot,
      Iterable<ByteString> pendingWrites,
      RowConstraints constraints,
      Consumer<FileAction> removedFiles,
      BatchConsumer output) {
    try (ChangedRowFinder finder = new ChangedRowFinder(target, snapshot.getFiles()::forEachFile)) {
      if (snapshot.exists()) {
        RowStagingWriter.readRows(
            target.getStore(),
            pendingWrites,
            changes -> {
              finder.addKeys(RowChanges.selectRows(changes, true));
              // The key of a rejected row keeps its former values.
              finder.addKeys(constraints.selectAcceptedRows(RowChanges.selectRows(changes, false)));
            });
      }
      Collection<ChangedRowFinder.ChangedFile> changedFiles = finder.findChangedFiles();
      finder.findRepeatedKey().ifPresent(this::rejectRepeatedKey);
      for (ChangedRowFinder.ChangedFile changed : changedFiles) {
        readChangedFile(changed, output);
        removedFiles.accept(changed.file());
      }
      omittedColumns.forEachPartition(
          () -> changedFiles.forEach(changed -> readChangedFile(changed, _ -> {})),
          () ->
              RowStagingWriter.readRows(
                  target.getStore(),
                  pendingWrites,
                  changes -> {
                    RowBatch rows =
                        omittedColumns.selectPartition(RowChanges.selectRows(changes, false));
                    output.addBatch(omittedColumns.addValues(constraints.rejectRows(rows)));
                  }));
    }
  }

  @Override
  public void close() {

    omittedColumns.close();
  }

  private void rejectRepeatedKey(String key) {
    throw new KeelsonException(
        ErrorCode.SINK_CONFLICT,
        "%s has several rows with the primary key (%s), which an upsert would replace by one. Declare a key that is unique in the table, or delete the duplicates"
            .formatted(target.getDisplayName(), key));
  }

  /** Saves the omitted values of the replaced rows, and emits the other rows. */
  private void readChangedFile(ChangedRowFinder.ChangedFile changed, BatchConsumer survivingRows) {
    AtomicInteger rowCount = new AtomicInteger();
    reader.readFiles(
        List.of(DeltaFileReader.describeFile(changed.file())),
        target.context().createMemoryReservation(),
        batch -> {
          int firstRow = rowCount.getAndAdd(batch.getRowCount());
          BitSet replaced = changed.rowIndexes().get(firstRow, firstRow + batch.getRowCount());
          replaced.stream().forEach(row -> omittedColumns.saveValues(batch, row));
          int[] rows =
              IntStream.range(0, batch.getRowCount()).filter(row -> !replaced.get(row)).toArray();
          survivingRows.addBatch(batch.gather(rows, 0, rows.length));
        });
  }
}
