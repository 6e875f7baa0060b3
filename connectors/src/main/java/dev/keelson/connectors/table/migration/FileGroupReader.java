package dev.keelson.connectors.table.migration;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.connectors.table.read.TableFileReader;
import dev.keelson.protocol.connector.FileGroup;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.TableSource;
import dev.keelson.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;

/** Reads the splits in which earlier releases planned a scan of over 16,384 files. */
public record FileGroupReader(
    ObjectStore store,
    Function<List<FileSplit>, TableSource.Bounded> sourceFactory,
    List<Integer> columnIndexes,
    MemoryReservation memory) {
  /** Few enough that their lookup never lists a directory, which could have a million files. */
  private static final int OPEN_FILE_COUNT = 32;

  public void readGroup(FileSplit split, BatchConsumer output) {
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(split.getEnd() - split.getStart()));
    store.readRange(DataFile.ofSplit(split).object(), split.getStart(), content);
    FileGroup group =
        Messages.parseMessage(FileGroup.parser(), ByteString.copyFrom(content.array()));
    List<Expression> conditions =
        Messages.parseMessages(Expression.parser(), group.getConditionsList());
    for (List<FileSplit> chunk : Lists.partition(group.getFilesList(), OPEN_FILE_COUNT)) {
      TableFileReader.readColumns(
          sourceFactory.apply(chunk), Ints.toArray(columnIndexes), conditions, memory, output);
    }
  }
}
