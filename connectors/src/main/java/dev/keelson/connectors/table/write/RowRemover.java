package dev.keelson.connectors.table.write;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.table.format.TableFormat;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.read.RowIdSource;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.spi.RowIds;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.spi.write.TaskServices;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Collects {@link RowIds}, and removes their rows at the end of its input. It must receive all ids
 * of a file.
 */
public final class RowRemover implements SinkWriter {
  private static final int FILE_OVERHEAD_BYTES = 600;

  /** The two bitmaps need at most this much per position, and 2 bits where positions are dense. */
  private static final int MAX_POSITION_BYTES = 4;

  private final TableFormat format;
  private final FileEditor editor;
  private final PartitionedWriter remainingRows;
  private final @Nullable ChangeDataWriter changeData;
  private final Map<ByteString, FileEditor.Removal> removalsByFile =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  private final List<StagedFile> changes = new ArrayList<>();
  private MemoryReservation memory = new FixedReservation();
  private long positionBytes;

  /** {@code target} must have all columns of the stored table. */
  public RowRemover(TableTarget target, String jobId, String writerName, TaskServices task) {
    FileWriterFactory writers = FileWriterFactory.createForTask(target);
    editor = new FileEditor(writers, target.getStagingUri(jobId), task);
    format = target.format();
    remainingRows = writers.createFileWriter(target.getStagingUri(jobId), writerName);
    remainingRows.assumeSinglePartition();
    changeData =
        writers.format().getHasChangeData()
            ? new ChangeDataWriter(
                writers, target.getChangeStagingUri(jobId), writerName, task.reservations().get())
            : null;
  }

  @Override
  public void setMemoryReservation(MemoryReservation reservation) {
    memory = reservation;
  }

  @Override
  public void addBatch(RowBatch rowIds) {
    BytesColumn files = (BytesColumn) rowIds.getColumn(0);
    LongColumn positions = rowIds.getLongColumn(1);
    IntPredicate isUpdated =
        changeData == null ? _ -> false : RowIds.getUpdateFlags(rowIds, RowIds.COLUMNS.size());
    for (int rowIndex = 0; rowIndex < rowIds.getRowCount(); ) {
      byte[] file = files.getBytes(rowIndex);
      FileEditor.Removal removal =
          removalsByFile.computeIfAbsent(
              ByteString.copyFrom(file),
              key -> new FileEditor.Removal(RowIdSource.decodeFile(key)));
      positionBytes += removal.positions().isEmpty() ? estimateFileBytes(file.length) : 0;
      do {
        removal.addRow(positions.getLong(rowIndex), isUpdated.test(rowIndex));
      } while (++rowIndex < rowIds.getRowCount()
          && Arrays.equals(
              file,
              0,
              file.length,
              files.getData(),
              files.getStart(rowIndex),
              files.getEnd(rowIndex)));
    }
    positionBytes += (long) MAX_POSITION_BYTES * rowIds.getRowCount();
    if (!memory.tryResize(positionBytes)) {
      positionBytes =
          removalsByFile.entrySet().stream()
              .mapToLong(
                  entry ->
                      estimateFileBytes(entry.getKey().size())
                          + entry.getValue().getRetainedBytes())
              .sum();
      memory.resize(positionBytes);
    }
  }

  /** A file is held both encoded and parsed. */
  private static long estimateFileBytes(int encodedLength) {
    return FILE_OVERHEAD_BYTES + 3L * encodedLength;
  }

  @Override
  public void finishInput() {
    removalsByFile.values().stream()
        .collect(Collectors.groupingBy(removal -> removal.file().getPartitionValuesList()))
        .values()
        .forEach(this::editPartition);
    changes.addAll(editor.completeVectorFiles());
    removalsByFile.clear();
    memory.resize(0);
  }

  @Override
  public List<ByteString> prepareCommit() {
    Preconditions.checkState(removalsByFile.isEmpty(), "finishInput must precede prepareCommit");
    return changes.stream().map(StagedFile::toByteString).toList();
  }

  @Override
  public void close() {
    editor.close();
    remainingRows.close();
    if (changeData != null) {
      changeData.close();
    }
    memory.close();
  }

  private void editPartition(List<FileEditor.Removal> removals) {
    changes.addAll(
        editor.removeRows(
            removals, remainingRows, changeData == null ? null : changeData::addOldRows));
    List<FileSplit> originals = removals.stream().map(FileEditor.Removal::file).toList();
    remainingRows
        .completeFiles()
        .forEach(file -> changes.add(FileEditor.describeCopy(file, format, originals).build()));
    if (changeData != null) {
      changes.addAll(changeData.completeCopies(format, originals));
    }
  }
}
