package dev.keelson.benchmarks.connector;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Commits a Delta table of many files, and prints the time and the memory that planning a scan of
 * it takes. The files are hard links, so {@code DIRECTORY} must be on a local file system.
 *
 * <p>Arguments: {@code DIRECTORY FILE_COUNT}. An existing table is only planned.
 */
public final class TablePlanningBenchmark {
  private static final int ROUND_COUNT = 5;
  private static final int FILES_PER_ORIGINAL = 1000;
  private static final int COLUMN_COUNT = 10;

  private final ConnectorContext context;
  private final TableDefinition table;

  private TablePlanningBenchmark(Path directory) {
    context =
        new ConnectorContext(
                new ObjectStores(), ObjectUris.toUri(directory.resolve("storage")), Map.of())
            .withPlannedJob("job");
    List<Field> columns =
        IntStream.range(0, COLUMN_COUNT)
            .mapToObj(index -> new Field("c" + index, DataType.BIGINT))
            .toList();
    table =
        TableDefinition.newBuilder()
            .addAllColumns(TypeCodec.encodeFields(columns))
            .addPartitionColumns("c0")
            .putOptions("connector", "delta")
            .putOptions("path", directory.resolve("table").toString())
            .build();
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    TablePlanningBenchmark benchmark = new TablePlanningBenchmark(directory);
    if (!Files.exists(directory.resolve("table"))) {
      benchmark.createTable(Integer.parseInt(arguments[1]));
    }
    for (int round = 0; round < ROUND_COUNT; round++) {
      printCost("plan", benchmark::planScan);
    }
  }

  private void createTable(int fileCount) throws IOException {
    TableSink sink =
        new ConnectorRegistry(context)
            .createSink(SinkDefinition.newBuilder().setTable(table).build());
    List<ByteString> writes = new ArrayList<>();
    try (SinkWriter writer = sink.createWriter("job", "task")) {
      for (long partition = 0; writes.size() < fileCount; partition++) {
        Column[] columns = new Column[COLUMN_COUNT];
        Arrays.fill(columns, new LongColumn(1, new long[] {partition}, null));
        writer.addBatch(new RowBatch(1, columns));
        StagedFile original =
            Messages.parseMessage(StagedFile.parser(), writer.prepareCommit().getFirst());
        for (int index = 0; index < FILES_PER_ORIGINAL; index++) {
          StagedFile link = original.toBuilder().setUri(original.getUri() + index).build();
          Files.createLink(ObjectUris.toPath(link.getUri()), ObjectUris.toPath(original.getUri()));
          writes.add(link.toByteString());
        }
      }
    }
    try (SinkCommitter committer = sink.createCommitter(new FencingToken("benchmark", 1))) {
      printCost("commit", () -> committer.publishCommit(new SinkCommit("job", 1, false, writes)));
    }
  }

  private void planScan() {
    TableSource.Bounded source =
        (TableSource.Bounded) new ConnectorRegistry(context).createSource(table);
    Preconditions.checkState(!source.listSplits(new int[] {1}, List.of()).isEmpty());
  }

  private static void printCost(String name, Runnable action) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getTotalThreadAllocatedBytes();
    long startCpuNanos = threads.getCurrentThreadCpuTime();
    long startNanos = System.nanoTime();
    action.run();
    System.out.printf(
        "%s_ms=%d cpu_ms=%d allocated_mb=%d%n",
        name,
        (System.nanoTime() - startNanos) / 1_000_000,
        (threads.getCurrentThreadCpuTime() - startCpuNanos) / 1_000_000,
        (threads.getTotalThreadAllocatedBytes() - startBytes) / 1_000_000);
  }
}
