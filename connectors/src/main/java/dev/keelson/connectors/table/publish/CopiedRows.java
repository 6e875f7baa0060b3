package dev.keelson.connectors.table.publish;

import dev.keelson.connectors.table.format.DeletionVectorWriter;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.read.PositionedFile;
import dev.keelson.connectors.table.read.TableFileReader;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.StagedFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** {@code outputs} hold the live rows of {@code inputs}, in the same order. */
record CopiedRows(List<FileSplit> inputs, List<StagedFile> outputs) {
  /**
   * Returns the indexes, among the rows of all outputs, of the rows that are no longer live in
   * their input. They have been deleted, or are now in another file. Returns nothing if an input
   * has regained a row, as by a RESTORE.
   *
   * @param liveInputs gives the present state of the input with an index, unless it has been
   *     removed
   */
  Optional<RoaringBitmap> findRemovedRows(
      TableFileReader reader, IntFunction<Optional<FileSplit>> liveInputs) {
    if (outputs.stream().mapToLong(StagedFile::getRowCount).sum() > Integer.MAX_VALUE) {
      return Optional.empty();
    }
    Function<FileSplit, RoaringBitmap> positionReader =
        file -> PositionedFile.openFile(reader, file).livePositions();
    List<RoaringBitmap> copiedPositions = ParallelRequests.mapInParallel(inputs, positionReader);
    List<RoaringBitmap> livePositions =
        ParallelRequests.mapInParallel(
            IntStream.range(0, inputs.size()).mapToObj(liveInputs).toList(),
            file -> file.map(positionReader).orElseGet(RoaringBitmap::new));
    RoaringBitmap removedRows = new RoaringBitmap();
    int outputRow = 0;
    for (int index = 0; index < inputs.size(); index++) {
      RoaringBitmap copied = copiedPositions.get(index);
      if (!copied.contains(livePositions.get(index))) {
        return Optional.empty();
      }
      for (int position : RoaringBitmap.andNot(copied, livePositions.get(index))) {
        removedRows.add(outputRow + copied.rank(position) - 1);
      }
      outputRow += copied.getCardinality();
    }
    return Optional.of(removedRows);
  }

  /** Returns the outputs without {@code removedRows}. */
  List<TableFile> createAddedFiles(
      TableSnapshot snapshot, RoaringBitmap removedRows, DeletionVectorWriter vectors) {
    List<TableFile> files = new ArrayList<>();
    long firstRow = 0;
    for (StagedFile output : outputs) {
      TableFile file = snapshot.getCodec().convertStagedFile(output);
      RoaringBitmap positions =
          RoaringBitmap.addOffset(removedRows, -firstRow).selectRange(0, output.getRowCount());
      files.add(
          positions.isEmpty()
              ? file
              : file.withDeletionVector(
                  vectors.addVector(file.getUri(), positions), output.getRowCount()));
      firstRow += output.getRowCount();
    }
    return files;
  }
}
