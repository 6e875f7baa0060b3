package dev.keelson.connectors.delta.read;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.connectors.delta.metadata.AddedFile;
import dev.keelson.connectors.delta.metadata.DeltaListing;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.file.FileTableSource;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.SplitReader;
import java.util.List;
import java.util.stream.IntStream;

/** Reads the data files that a merge or a compaction rewrites. */
public record DeltaFileReader(DeltaTarget target) {
  /** Returns a source of the rows of {@code files}. */
  public TableSource.Bounded openFiles(List<AddedFile> files) {
    return new FileTableSource(
        target.layout().columns(),
        target.format(),
        () ->
            new DeltaListing(
                target.getStore(),
                target.tableUri(),
                target.layout().columns(),
                target.layout().columns(),
                files));
  }

  /** Emits all columns of the rows of {@code files}, in order. */
  public void readFiles(List<AddedFile> files, BatchConsumer output) {
    readColumns(
        openFiles(files), IntStream.range(0, target.layout().columns().size()).toArray(), output);
  }

  public static void readColumns(TableSource.Bounded source, int[] columns, BatchConsumer output) {
    List<ByteString> splits =
        source.listSplits(columns, List.of()).stream().map(Split::descriptor).toList();
    try (SplitReader reader = source.openSplits(splits, columns, new FixedReservation())) {
      splits.forEach(_ -> reader.readNextSplit(output));
    }
  }
}
