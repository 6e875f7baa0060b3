package dev.keelson.connectors.table.read;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.file.FileTableSource;
import dev.keelson.connectors.table.format.TableFormat;
import dev.keelson.connectors.table.metadata.TableFileList;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.storage.ObjectStore;
import java.util.List;
import java.util.stream.IntStream;

/** Reads given data files of a table with {@code columns}. */
public record TableFileReader(TableFormat format, List<Field> columns) {

  public ObjectStore getStore() {
    return format.getStore();
  }

  public TableSource.Bounded openFiles(List<FileSplit> files) {
    return new FileTableSource(
        columns, format.getFileFormat(), () -> new TableFileList(format, columns, files));
  }

  /** Emits all columns of the rows of {@code files}, in order, and releases {@code memory}. */
  public void readFiles(List<FileSplit> files, MemoryReservation memory, BatchConsumer output) {
    try (memory) {
      readColumns(
          openFiles(files),
          IntStream.range(0, columns.size()).toArray(),
          List.of(),
          memory,
          output);
    }
  }

  /** Emits the rows of the splits that may satisfy {@code conditions}. */
  public static void readColumns(
      TableSource.Bounded source,
      int[] columnIndexes,
      List<Expression> conditions,
      MemoryReservation memory,
      BatchConsumer output) {
    List<ByteString> splits =
        source.listSplits(columnIndexes, conditions).stream().map(Split::descriptor).toList();
    try (SplitReader reader = source.openSplits(splits, columnIndexes, memory)) {
      splits.forEach(_ -> reader.readNextSplit(output));
    }
  }
}
