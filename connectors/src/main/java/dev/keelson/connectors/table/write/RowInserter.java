package dev.keelson.connectors.table.write;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.metadata.StoredNameHashes;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.RowIds;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.storage.spool.DeferredUploads;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stages a task's new rows as Parquet files, in a directory of the table that belongs to its job.
 * It also stages invalid rows, so that they never block a stream's input, and marks the files for
 * the committer.
 */
public final class RowInserter implements SinkWriter {
  private final PartitionedWriter files;
  private final @Nullable ChangeDataWriter changeData;
  private final RowValidator validator;
  private final int[] dataColumns;
  private final long storedNamesHash;
  private final boolean reportsEmptyOutput;
  private boolean hasViolation;

  public RowInserter(
      TableTarget target,
      String jobId,
      String writerName,
      Supplier<MemoryReservation> reservations) {
    FileWriterFactory writers = FileWriterFactory.createForTask(target);
    files = writers.createFileWriter(target.getStagingUri(jobId), writerName);
    // Readers derive the changes of a commit from its added and removed files, unless it has change
    // files.
    changeData =
        writers.format().getHasChangeData() && target.mode() == Mode.ROW_CHANGES
            ? new ChangeDataWriter(
                writers, target.getChangeStagingUri(jobId), writerName, reservations.get())
            : null;
    validator = new RowValidator(target.definition().getTable());
    dataColumns = IntStream.range(0, target.layout().columns().size()).toArray();
    storedNamesHash = StoredNameHashes.computeHash(writers.format(), target.layout().columns());
    reportsEmptyOutput = target.mode() == Mode.OVERWRITE;
  }

  @Override
  public void setMemoryReservation(MemoryReservation memory) {
    files.setMemoryReservation(memory);
  }

  @Override
  public void deferUploads(DeferredUploads uploads) {
    files.deferUploads(uploads);
  }

  @Override
  public void addBatch(RowBatch batch) {
    RowBatch rows = batch.selectColumns(dataColumns);
    hasViolation = hasViolation || !validator.findViolations(rows).isEmpty();
    files.addBatch(rows);
    if (changeData != null) {
      changeData.addNewRows(rows, RowIds.getUpdateFlags(batch, dataColumns.length));
    }
  }

  @Override
  public List<ByteString> prepareCommit() {
    List<ByteString> writes = new ArrayList<>();
    for (StagedFile file : files.completeFiles()) {
      writes.add(
          file.toBuilder()
              .setMayViolateConstraints(hasViolation)
              .setRowChecksHash(validator.hashChecks())
              .setStoredNamesHash(storedNamesHash)
              .build()
              .toByteString());
    }
    hasViolation = false;
    if (changeData != null) {
      changeData.completeFiles().forEach(file -> writes.add(file.toByteString()));
    }
    // The committer must tell an empty result from the verification at submission, which has no
    // writes.
    return writes.isEmpty() && reportsEmptyOutput ? List.of(ByteString.EMPTY) : writes;
  }

  @Override
  public void close() {
    files.close();
    if (changeData != null) {
      changeData.close();
    }
  }
}
