package dev.keelson.connectors.table.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.connectors.table.metadata.TableFileList;
import dev.keelson.connectors.table.read.RowIdSource;
import dev.keelson.connectors.table.read.TableFileReader;
import dev.keelson.formats.FileRange;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.spi.read.VersionedReader.Step;
import dev.keelson.storage.ObjectMetadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Reads the inserted and deleted rows of data files, each followed by its weight. */
record FileChangeReader(TableFileReader reader, Supplier<MemoryReservation> reservations) {
  /**
   * Returns a step for each row group with a changed row whose middle is among the bytes {@code
   * [start, end)} of the file.
   */
  List<Step> listSteps(
      Optional<FileSplit> removed, Optional<FileSplit> added, long start, long end) {
    FileSplit file = added.or(() -> removed).orElseThrow();
    ObjectMetadata object =
        TableFileList.resolveFiles(reader.format(), List.of(file)).getFirst().object();
    boolean hasChangedVector = removed.isPresent() && added.isPresent();
    RoaringBitmap livePositions = new RoaringBitmap();
    RoaringBitmap changedPositions = new RoaringBitmap();
    if (hasChangedVector) {
      livePositions.or(
          RowIdSource.listPositions(reader.getStore(), selectBytes(file, object, start, end)));
      changedPositions.or(
          RoaringBitmap.xor(
              livePositions,
              RowIdSource.listPositions(
                  reader.getStore(), selectBytes(removed.get(), object, start, end))));
    }
    List<Step> steps = new ArrayList<>();
    long endRow = 0;
    for (FileRange range :
        reader.format().getFileFormat().listRanges(object, List.of(), _ -> true)) {
      long firstRow = endRow;
      endRow += range.rowCount();
      if (range.start() < start || range.start() >= end || range.rowCount() == 0) {
        continue;
      }
      FileSplit rowGroup = selectBytes(file, object, range.start(), range.end());
      if (!hasChangedVector) {
        long weight = added.isPresent() ? 1 : -1;
        steps.add(
            output -> readRows(rowGroup, rows -> output.addBatch(addWeights(rows, _ -> weight))));
      } else if (changedPositions.intersects(firstRow, endRow)) {
        steps.add(
            output ->
                readChangedRows(rowGroup, (int) firstRow, changedPositions, livePositions, output));
      }
    }
    return steps;
  }

  private static FileSplit selectBytes(
      FileSplit file, ObjectMetadata object, long start, long end) {
    return file.toBuilder().setVersion(object.version()).setStart(start).setEnd(end).build();
  }

  private void readChangedRows(
      FileSplit rowGroup,
      int firstRow,
      RoaringBitmap changedPositions,
      RoaringBitmap livePositions,
      BatchConsumer output) {
    int[] nextRow = {firstRow};
    readRows(
        rowGroup.toBuilder().clearDeletionVector().build(),
        rows -> {
          int startRow = nextRow[0];
          nextRow[0] += rows.getRowCount();
          int[] rowIndexes =
              changedPositions.selectRange(startRow, nextRow[0]).stream()
                  .map(position -> position - startRow)
                  .toArray();
          if (rowIndexes.length > 0) {
            output.addBatch(
                addWeights(
                    RowBatches.compact(rows.gather(rowIndexes, 0, rowIndexes.length)),
                    index -> livePositions.contains(startRow + rowIndexes[index]) ? 1 : -1));
          }
        });
  }

  private void readRows(FileSplit rowGroup, BatchConsumer output) {
    try (MemoryReservation memory = reservations.get();
        SplitReader rows =
            reader
                .openFiles(List.of(rowGroup))
                .openSplits(
                    List.of(rowGroup.toByteString()),
                    IntStream.range(0, reader.columns().size()).toArray(),
                    memory)) {
      rows.readNextSplit(output);
    }
  }

  private static RowBatch addWeights(RowBatch rows, IntToLongFunction weightByRowIndex) {
    long[] weights = new long[rows.getRowCount()];
    Arrays.setAll(weights, weightByRowIndex);
    return RowBatches.appendColumns(rows, new LongColumn(weights.length, weights, null));
  }
}
