package dev.keelson.planner.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.protocol.SourceRanges;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.plan.VersionRange;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.VersionedStream;
import dev.keelson.spi.read.VersionedReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Applies the changes of the Delta table t to a multiset, with readers that are closed and reopened
 * at random steps and parallelisms.
 */
final class DeltaStreamFollower {
  private final Multiset<String> rows = HashMultiset.create();
  private final Random random;
  private final VersionedStream stream;
  private final int[] columns;
  private final List<DataType> types;
  private VersionRange range;

  DeltaStreamFollower(Path directory, long seed, String... columnNames) {
    random = new Random(seed);
    TableDefinition table =
        TableDefinition.newBuilder()
            .setName("t")
            .putAllOptions(
                Map.of(
                    "connector",
                    "delta",
                    "path",
                    directory.resolve("t").toString(),
                    "source.monitor-interval",
                    "1 ms"))
            .build();
    stream =
        (VersionedStream)
            new ConnectorRegistry(LocalJobRunner.createContext(directory)).createSource(table);
    columns =
        Stream.of(columnNames)
            .mapToInt(Lists.transform(stream.getColumns(), Field::name)::indexOf)
            .toArray();
    types =
        Stream.concat(
                Arrays.stream(columns).mapToObj(column -> stream.getColumns().get(column).type()),
                Stream.of(DataType.BIGINT))
            .toList();
    range = stream.resolveStartRange();
  }

  List<String> listRows() {
    return rows.stream().sorted().toList();
  }

  /** Reads up to the latest version, and returns the count of inserted and deleted rows. */
  int catchUp() {
    int changeCount = 0;
    do {
      changeCount += readRange();
      range = range.toBuilder().setStart(range.getEnd()).build();
      try (VersionedReader reader = openReader(0, 1, Map.of())) {
        range = range.toBuilder().setEnd(reader.pollNextVersion().orElseThrow()).build();
      }
    } while (!SourceRanges.isEmpty(range));
    return changeCount;
  }

  private int readRange() {
    List<List<Object>> changes = new ArrayList<>();
    Map<String, ByteString> positions = new HashMap<>();
    boolean isFinished = false;
    while (!isFinished) {
      isFinished = true;
      int readerCount = 1 + random.nextInt(3);
      for (int index = 0; index < readerCount; index++) {
        try (VersionedReader reader = openReader(index, readerCount, Map.copyOf(positions))) {
          for (int count = 1 + random.nextInt(3); count > 0; count--) {
            reader.pollRecords(
                Duration.ZERO, batch -> changes.addAll(ColumnValues.getRows(types, batch)));
          }
          positions.putAll(reader.getPositions());
          isFinished &= reader.isRangeFinished();
        }
      }
    }
    // The deletions come first, so each must be of a row from before the range.
    changes.sort(Comparator.comparing(change -> (Long) change.getLast()));
    for (List<Object> change : changes) {
      String row = LocalTables.formatRow(change.subList(0, columns.length));
      assertThat((Long) change.getLast() > 0 ? rows.add(row) : rows.remove(row))
          .as("the change %s applies", change)
          .isTrue();
    }
    return changes.size();
  }

  private VersionedReader openReader(
      int index, int readerCount, Map<String, ByteString> positions) {
    VersionedReader reader = stream.openReader(columns, index, readerCount, positions, null);
    reader.setRange(range);
    return reader;
  }
}
