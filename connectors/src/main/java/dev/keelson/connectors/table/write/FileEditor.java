package dev.keelson.connectors.table.write;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.table.format.DeletionVectorWriter;
import dev.keelson.connectors.table.format.TableFormat;
import dev.keelson.connectors.table.read.PositionedFile;
import dev.keelson.connectors.table.read.TableFileReader;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.spi.write.TaskServices;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Removes rows from data files: by deletion vectors if the table enables them, and otherwise by
 * copying the other rows.
 */
public final class FileEditor implements AutoCloseable {
  /** The footers and vectors of this many files are read at once. */
  private static final int PARALLEL_FILE_COUNT = 16;

  /** {@code updatedPositions} are those of {@code positions} whose rows get a new version. */
  public record Removal(FileSplit file, RoaringBitmap positions, RoaringBitmap updatedPositions) {
    public Removal(FileSplit file) {
      this(file, new RoaringBitmap(), new RoaringBitmap());
    }

    public void addRow(long position, boolean isUpdated) {
      positions.add(Math.toIntExact(position));
      if (isUpdated) {
        updatedPositions.add((int) position);
      }
    }

    public long getRetainedBytes() {
      return positions.getLongSizeInBytes() + updatedPositions.getLongSizeInBytes();
    }
  }

  private final TableFileReader reader;
  private final int[] dataColumns;
  private final boolean writesVectors;
  private final DeletionVectorWriter vectors;
  private final TaskServices task;

  /** The layout of {@code writers} must have all columns of the stored table. */
  public FileEditor(FileWriterFactory writers, String vectorDirectoryUri, TaskServices task) {
    this.task = task;
    reader = writers.createReader();
    dataColumns = IntStream.range(0, reader.columns().size()).toArray();
    writesVectors = writers.format().getHasDeletionVectors();
    vectors = reader.format().createVectorWriter(vectorDirectoryUri);
  }

  /**
   * Describes a file of rows that are copied from {@code originals}, which are of one partition. It
   * usually keeps the text of their partition values, which another engine may read differently.
   */
  public static StagedFile.Builder describeCopy(
      StagedFile file, TableFormat format, List<FileSplit> originals) {
    StagedFile.Builder copy = file.toBuilder().setHasRemainingRows(true);
    return format.getPartitionValueCheck().keepsValuesInCopy(originals)
        ? copy.clearPartitionValues()
            .addAllPartitionValues(originals.getFirst().getPartitionValuesList())
        : copy;
  }

  /** Returns the pending write that removes {@code file} from its table. */
  public static StagedFile.Builder describeRemoval(FileSplit file) {
    StagedFile.Builder removal = StagedFile.newBuilder().setRemovedUri(file.getUri());
    return file.hasDeletionVector() ? removal.setRemovedVector(file.getDeletionVector()) : removal;
  }

  /**
   * Returns one pending write for each of {@code removals}, which is valid after {@link
   * #completeVectorFiles}.
   *
   * @param copiedRows gets the rows that the caller must add in new files
   * @param removedRows if not null, gets the removed rows, and by index whether each is updated
   */
  public List<StagedFile> removeRows(
      List<Removal> removals,
      BatchConsumer copiedRows,
      @Nullable BiConsumer<RowBatch, IntPredicate> removedRows) {
    List<StagedFile> changes = new ArrayList<>();
    forEachFile(
        removals,
        (removal, file) -> {
          readFile(removal, file, writesVectors ? null : copiedRows, removedRows);
          StagedFile.Builder change = describeRemoval(removal.file);
          RoaringBitmap remaining = RoaringBitmap.andNot(file.livePositions(), removal.positions);
          if (writesVectors && !remaining.isEmpty()) {
            change
                .setRowCount(file.rowCount())
                .setAddedVector(
                    vectors.addVector(
                        removal.file.getUri(), RoaringBitmap.flip(remaining, 0L, file.rowCount())));
          }
          changes.add(change.build());
        });
    return changes;
  }

  /**
   * Reads the rows that {@code removals} keep or remove, for each consumer that is not null, and
   * writes nothing.
   */
  public void readRows(
      List<Removal> removals,
      @Nullable BatchConsumer remainingRows,
      @Nullable BiConsumer<RowBatch, IntPredicate> removedRows) {
    forEachFile(removals, (removal, file) -> readFile(removal, file, remainingRows, removedRows));
  }

  public List<StagedFile> completeVectorFiles() {
    return vectors.completeFiles();
  }

  @Override
  public void close() {
    vectors.close();
  }

  private void forEachFile(List<Removal> removals, BiConsumer<Removal, PositionedFile> action) {
    for (List<Removal> chunk : Lists.partition(removals, PARALLEL_FILE_COUNT)) {
      task.progressReporter().run();
      List<PositionedFile> files =
          ParallelRequests.mapInParallel(
              chunk, removal -> PositionedFile.openFile(reader, removal.file));
      Streams.forEachPair(chunk.stream(), files.stream(), action);
    }
  }

  /** Skips the values below {@code position}, and returns whether the next one equals it. */
  private static boolean advanceTo(PeekableIntIterator positions, int position) {
    while (positions.hasNext() && positions.peekNext() < position) {
      positions.next();
    }
    return positions.hasNext() && positions.peekNext() == position;
  }

  private void readFile(
      Removal removal,
      PositionedFile file,
      @Nullable BatchConsumer remainingRows,
      @Nullable BiConsumer<RowBatch, IntPredicate> removedRows) {
    RoaringBitmap neededPositions =
        remainingRows == null
            ? new RoaringBitmap()
            : RoaringBitmap.andNot(file.livePositions(), removal.positions);
    if (removedRows != null) {
      neededPositions.or(removal.positions);
    }
    if (neededPositions.isEmpty()) {
      return;
    }
    PeekableIntIterator removedPositions = removal.positions.getIntIterator();
    file.readRowGroups(
        neededPositions,
        task.reservations().get(),
        batch -> {
          long[] positions = batch.getLongColumn(dataColumns.length).getValues();
          // The indexes of the remaining rows, and those of the removed ones.
          int[][] rowIndexes = new int[2][batch.getRowCount()];
          int[] counts = new int[2];
          for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
            int side = advanceTo(removedPositions, (int) positions[rowIndex]) ? 1 : 0;
            rowIndexes[side][counts[side]++] = rowIndex;
          }
          RowBatch rows = batch.selectColumns(dataColumns);
          if (remainingRows != null && counts[0] > 0) {
            remainingRows.addBatch(
                counts[1] == 0 ? rows : rows.gather(rowIndexes[0], 0, counts[0]));
          }
          if (removedRows != null && counts[1] > 0) {
            removedRows.accept(
                rows.gather(rowIndexes[1], 0, counts[1]),
                index -> removal.updatedPositions.contains((int) positions[rowIndexes[1][index]]));
          }
          task.progressReporter().run();
        });
  }
}
