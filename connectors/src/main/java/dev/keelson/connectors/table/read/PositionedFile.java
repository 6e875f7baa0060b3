package dev.keelson.connectors.table.read;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.connectors.table.metadata.TableFileList;
import dev.keelson.formats.FileRange;
import dev.keelson.formats.FileRead;
import dev.keelson.formats.parquet.RowPositions;
import dev.keelson.protocol.connector.DeletionVector;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.spi.RowIds;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.storage.ObjectMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * A data file whose rows are addressed by their positions in it.
 *
 * @param rowCount the number of stored rows, including those in the file's deletion vector
 * @param livePositions the positions of the rows that are not in that vector
 */
public record PositionedFile(
    TableFileReader reader,
    FileSplit split,
    ObjectMetadata object,
    long rowCount,
    RoaringBitmap livePositions) {
  /** Reads the footer and the deletion vector of {@code split}, which stands for a whole file. */
  public static PositionedFile openFile(TableFileReader reader, FileSplit split) {
    ObjectMetadata object =
        TableFileList.resolveFiles(reader.format(), List.of(split)).getFirst().object();
    Function<Optional<DeletionVector>, RoaringBitmap> positionLister =
        vector ->
            RowPositions.listPositions(
                reader.getStore(), new FileRead(object, 0, Long.MAX_VALUE, List.of(), vector));
    return new PositionedFile(
        reader,
        split,
        object,
        positionLister.apply(Optional.empty()).getLongCardinality(),
        positionLister.apply(DataFile.ofSplit(split).deletionVector()));
  }

  /**
   * Emits the live rows of the row groups that have one of {@code positions}. Each has the reader's
   * columns, followed by its position. Releases {@code memory}.
   */
  public void readRowGroups(
      RoaringBitmap positions, MemoryReservation memory, BatchConsumer output) {
    List<ByteString> splits = new ArrayList<>();
    long firstRow = 0;
    for (FileRange range :
        reader.format().getFileFormat().listRanges(object, List.of(), _ -> true)) {
      if (range.rowCount() > 0 && positions.intersects(firstRow, firstRow + range.rowCount())) {
        splits.add(
            split.toBuilder()
                .setVersion(object.version())
                .setStart(range.start())
                .setEnd(range.end())
                .build()
                .toByteString());
      }
      firstRow += range.rowCount();
    }
    RowIdSource source = new RowIdSource(reader.getStore(), reader.openFiles(List.of(split)));
    int[] columns = IntStream.rangeClosed(0, reader.columns().size()).toArray();
    columns[columns.length - 1] = source.getColumns().lastIndexOf(RowIds.POSITION);
    try (memory;
        SplitReader rows = source.openSplits(splits, columns, memory)) {
      splits.forEach(_ -> rows.readNextSplit(output));
    }
  }
}
