package dev.keelson.benchmarks.connector;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Makes the commits of a long stream job without waiting between them, and prints the table's size
 * and the time to read it as it ages. The retention is 1 s, which holds about as many commits as
 * the default of 15 minutes does at a 2 s interval.
 *
 * <p>Arguments: {@code DIRECTORY COMMIT_COUNT}. A month has 1,296,000 commits, so use a tmpfs.
 */
public final class DeltaHistoryBenchmark {
  private static final int COMMIT_ROW_COUNT = 100;
  private static final int REPORT_COUNT = 5;

  private final ObjectStores store = new ObjectStores();
  private final ConnectorRegistry registry =
      new ConnectorRegistry(new ConnectorContext(store, "file:///unused", Map.of()));
  private final String tableUri;
  private final TableDefinition table;

  private DeltaHistoryBenchmark(String tableUri) {
    this.tableUri = tableUri;
    table =
        TableDefinition.newBuilder()
            .addAllColumns(TypeCodec.encodeFields(List.of(new Field("value", DataType.BIGINT))))
            .putAllOptions(
                Map.of(
                    "connector",
                    "delta",
                    "path",
                    tableUri,
                    "vacuum.retention",
                    "1 s",
                    "log.retention",
                    "1 s"))
            .build();
  }

  public static void main(String[] arguments) {
    new DeltaHistoryBenchmark(ObjectUris.toUri(Path.of(arguments[0])))
        .runCommits(Long.parseLong(arguments[1]));
  }

  private void runCommits(long commitCount) {
    TableSink sink =
        registry.createSink(
            SinkDefinition.newBuilder()
                .setTable(table)
                .setMode(SinkDefinition.Mode.APPEND)
                .build());
    SplittableRandom random = new SplittableRandom(1);
    try (SinkWriter writer = sink.createWriter("job", "task");
        SinkCommitter committer = sink.createCommitter(new FencingToken("benchmark", 1))) {
      for (long number = 1; number <= commitCount; number++) {
        writer.addBatch(
            new RowBatch(
                COMMIT_ROW_COUNT,
                new LongColumn(COMMIT_ROW_COUNT, random.longs(COMMIT_ROW_COUNT).toArray(), null)));
        committer.publishCommit(new SinkCommit("job", number, true, writer.prepareCommit()));
        if (number % Math.ceilDiv(commitCount, REPORT_COUNT) == 0 || number == commitCount) {
          printReport(number);
        }
      }
    }
  }

  private void printReport(long commitCount) {
    long startNanos = System.nanoTime();
    TableSource.Bounded source = (TableSource.Bounded) registry.createSource(table);
    int[] columns = {0};
    List<Split> splits = source.listSplits(columns, List.of());
    long plannedNanos = System.nanoTime();
    AtomicLong rowCount = new AtomicLong();
    splits.forEach(
        split ->
            source.readSplit(
                split.descriptor(), columns, batch -> rowCount.addAndGet(batch.getRowCount())));
    long endNanos = System.nanoTime();
    if (rowCount.get() != commitCount * COMMIT_ROW_COUNT) {
      throw new IllegalStateException(
          "The table has %d rows; expected %d"
              .formatted(rowCount.get(), commitCount * COMMIT_ROW_COUNT));
    }
    List<ObjectMetadata> objects = store.listObjects(tableUri);
    System.out.printf(
        "commits=%d live_files=%d stored_files=%d log_files=%d stored_mb=%d plan_ms=%d scan_ms=%d%n",
        commitCount,
        splits.stream().map(Split::description).distinct().count(),
        objects.size(),
        store.listObjects(tableUri + "/_delta_log").size(),
        objects.stream().mapToLong(ObjectMetadata::length).sum() / 1_000_000,
        (plannedNanos - startNanos) / 1_000_000,
        (endNanos - plannedNanos) / 1_000_000);
  }
}
