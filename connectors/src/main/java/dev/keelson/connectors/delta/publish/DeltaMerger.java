package dev.keelson.connectors.delta.publish;

import com.google.protobuf.ByteString;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.delta.read.DeltaFileReader;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.write.RowChanges;
import dev.keelson.connectors.write.RowStagingWriter;
import dev.keelson.protocol.connector.StagedFile;
import java.util.BitSet;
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
  private static final long FILE_ROW_COUNT = 1 << 17;

  private final DeltaTarget target;
  private final DeltaFileReader reader;
  private final OmittedColumns omittedColumns;
  private final PartitionedWriter writer;
  private final Consumer<StagedFile> addedFiles;

  /** Closing the merger closes {@code writer}, which has {@code tableLayout}. */
  DeltaMerger(
      DeltaTarget target,
      TableLayout tableLayout,
      PartitionedWriter writer,
      Consumer<StagedFile> addedFiles) {
    this.target = target;
    this.writer = writer;
    this.addedFiles = addedFiles;
    reader = new DeltaFileReader(target.getStore(), target.format(), tableLayout.columns());
    omittedColumns = new OmittedColumns(target, tableLayout);
    writer.setTargetFileRowCount(FILE_ROW_COUNT);
  }

  void mergeChanges(
      DeltaSnapshot snapshot,
      Iterable<ByteString> pendingWrites,
      RowConstraints constraints,
      Consumer<FileAction> removedFiles) {
    if (snapshot.exists()) {
      try (ChangedRowFinder finder = new ChangedRowFinder(target, snapshot)) {
        RowStagingWriter.readRows(
            target.getStore(),
            pendingWrites,
            changes -> {
              finder.addKeys(RowChanges.selectRows(changes, true));
              // The key of a rejected row keeps its former values.
              finder.addKeys(constraints.selectAcceptedRows(RowChanges.selectRows(changes, false)));
            });
        for (ChangedRowFinder.ChangedFile changed : finder.findChangedFiles()) {
          copySurvivingRows(changed.file(), changed.rowIndexes());
          removedFiles.accept(changed.file());
        }
      }
    }
    RowStagingWriter.readRows(
        target.getStore(),
        pendingWrites,
        changes ->
            writer.addBatch(
                omittedColumns.appendValues(
                    constraints.rejectRows(RowChanges.selectRows(changes, false)))));
    writer.completeFiles().forEach(addedFiles);
  }

  @Override
  public void close() {
    writer.close();
    omittedColumns.close();
  }

  private void copySurvivingRows(FileAction file, BitSet replacedRows) {
    AtomicInteger rowCount = new AtomicInteger();
    reader.readFiles(
        List.of(DeltaFileReader.describeFile(file)),
        target.context().createMemoryReservation(),
        batch -> {
          int firstRow = rowCount.getAndAdd(batch.getRowCount());
          BitSet replaced = replacedRows.get(firstRow, firstRow + batch.getRowCount());
          replaced.stream().forEach(row -> omittedColumns.saveValues(batch, row));
          int[] rows =
              IntStream.range(0, batch.getRowCount()).filter(row -> !replaced.get(row)).toArray();
          writer.addBatch(batch.gather(rows, 0, rows.length));
        });
  }
}
