package dev.keelson.benchmarks.connector;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.PostgresServer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/**
 * Times the commits of a stream to a server that it starts, and verifies the rows. The arguments
 * are {@code kafka} or {@code postgresql}, and the rows per commit. PostgreSQL's own COPY of the
 * same rows is timed for comparison.
 */
public final class SinkBenchmark {
  private static final int WARMUP_COMMIT_COUNT = 3;
  private static final int COMMIT_COUNT = 6;
  private static final int TASK_COUNT = 8;
  private static final int PARTITION_COUNT = 16;
  private static final List<Field> COLUMNS =
      List.of(
          new Field("scan_id", DataType.BIGINT),
          new Field("depot_id", DataType.INTEGER),
          new Field("billing_date", DataType.DATE),
          new Field("fee_cents", DataType.BIGINT));

  private final ConnectorRegistry registry;
  private final int rowsPerTask;

  private SinkBenchmark(ConnectorRegistry registry, int rowsPerCommit) {
    this.registry = registry;
    this.rowsPerTask = rowsPerCommit / TASK_COUNT;
  }

  public static void main(String[] arguments) throws Exception {
    String storageUri = ObjectUris.toUri(Files.createTempDirectory("keelson-sink-benchmark-"));
    try (ObjectStores store = new ObjectStores();
        AutoCloseable _ = () -> store.deleteDirectory(storageUri, _ -> false)) {
      SinkBenchmark benchmark =
          new SinkBenchmark(
              new ConnectorRegistry(new ConnectorContext(store, storageUri, Map.of())),
              Integer.parseInt(arguments[1]));
      switch (arguments[0]) {
        case "kafka" -> benchmark.measureKafka();
        case "postgresql" -> benchmark.measurePostgres();
        default ->
            throw new IllegalArgumentException("Expected kafka or postgresql, not " + arguments[0]);
      }
    }
  }

  private void measureKafka() throws Exception {
    try (KafkaServer server = KafkaServer.start()) {
      for (Mode mode : List.of(Mode.APPEND, Mode.UPSERT)) {
        server.createTopic(mode.name(), PARTITION_COUNT);
        measureCommits(
            mode,
            Map.ofEntries(
                Map.entry("connector", "kafka"),
                Map.entry("topic", mode.name()),
                Map.entry("properties.bootstrap.servers", server.getBootstrapServers())));
        verifyIdSum(sumIds(server, mode.name()));
      }
    }
  }

  private static long sumIds(KafkaServer server, String topic) {
    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(
            Map.ofEntries(
                Map.entry("bootstrap.servers", server.getBootstrapServers()),
                Map.entry("isolation.level", "read_committed"),
                Map.entry("auto.offset.reset", "earliest"),
                Map.entry("max.poll.records", 20_000)),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      consumer.assign(
          IntStream.range(0, PARTITION_COUNT)
              .mapToObj(index -> new TopicPartition(topic, index))
              .toList());
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.assignment());
      long sum = 0;
      while (endOffsets.entrySet().stream()
          .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(10))) {
          String text = new String(record.value(), UTF_8);
          sum += Long.parseLong(text, text.indexOf(':') + 1, text.indexOf(','), 10);
        }
      }
      return sum;
    }
  }

  private void measurePostgres() throws Exception {
    try (PostgresServer server = PostgresServer.start();
        Connection connection = server.openConnection()) {
      for (Mode mode : List.of(Mode.APPEND, Mode.UPSERT)) {
        String tableName = mode.name().toLowerCase(Locale.ROOT);
        measureCommits(
            mode,
            Map.ofEntries(
                Map.entry("connector", "jdbc"),
                Map.entry("url", server.getJdbcUrl()),
                Map.entry("table-name", tableName),
                Map.entry("username", PostgresServer.USERNAME),
                Map.entry("password", PostgresServer.PASSWORD)));
        SqlSession session = new SqlSession(connection);
        verifyIdSum(Long.parseLong(session.queryText("SELECT sum(scan_id) FROM " + tableName)));
        measureCopy(session, tableName, "text");
        measureCopy(session, tableName, "binary");
      }
    }
  }

  private static void measureCopy(SqlSession session, String tableName, String format)
      throws Exception {
    CopyManager copier = session.connection().unwrap(PGConnection.class).getCopyAPI();
    ByteArrayOutputStream rows = new ByteArrayOutputStream();
    copier.copyOut(
        "COPY (TABLE %s ORDER BY scan_id) TO STDOUT (FORMAT %s)".formatted(tableName, format),
        rows);
    ByteArrayInputStream input = new ByteArrayInputStream(rows.toByteArray());
    session.execute("CREATE TABLE copied (LIKE %s INCLUDING ALL)".formatted(tableName));
    long startNanos = System.nanoTime();
    long rowCount = copier.copyIn("COPY copied FROM STDIN (FORMAT %s)".formatted(format), input);
    System.out.printf(
        Locale.ROOT,
        "  %s COPY: %,.0f rows/s%n",
        format,
        1e9 * rowCount / (System.nanoTime() - startNanos));
    session.execute("DROP TABLE copied");
  }

  private void measureCommits(Mode mode, Map<String, String> options) {
    TableDefinition.Builder table =
        TableDefinition.newBuilder()
            .setName("fees")
            .addAllColumns(TypeCodec.encodeFields(COLUMNS))
            .addAllPrimaryKey(mode == Mode.UPSERT ? List.of("scan_id") : List.of())
            .putAllOptions(options);
    TableSink sink =
        registry.createSink(SinkDefinition.newBuilder().setTable(table).setMode(mode).build());
    measurePass(sink, mode, 0);
    if (mode == Mode.UPSERT && options.containsKey("table-name")) {
      measurePass(sink, mode, 1);
    }
  }

  /** Every pass writes the same ids. */
  private void measurePass(TableSink sink, Mode mode, int passIndex) {
    long stagingCpuNanos = 0;
    long publicationNanos = 0;
    try (SinkCommitter committer = sink.createCommitter(new FencingToken("benchmark", 1));
        SinkWriter writer = sink.createWriter(mode.name(), "task")) {
      for (int commitIndex = 0; commitIndex < COMMIT_COUNT; commitIndex++) {
        if (commitIndex == WARMUP_COMMIT_COUNT) {
          stagingCpuNanos = 0;
          publicationNanos = 0;
        }
        List<ByteString> writes = new ArrayList<>();
        for (int taskIndex = 0; taskIndex < TASK_COUNT; taskIndex++) {
          List<RowBatch> batches = generateRows(commitIndex * TASK_COUNT + taskIndex, mode);
          stagingCpuNanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
          batches.forEach(writer::addBatch);
          writes.addAll(writer.prepareCommit());
          stagingCpuNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        }
        publicationNanos -= System.nanoTime();
        committer.publishCommit(
            new SinkCommit(
                mode.name(), (long) passIndex * COMMIT_COUNT + commitIndex + 1, true, writes));
        publicationNanos += System.nanoTime();
      }
    }
    long rowCount = (long) (COMMIT_COUNT - WARMUP_COMMIT_COUNT) * TASK_COUNT * rowsPerTask;
    System.out.printf(
        Locale.ROOT,
        "%s of %s keys: %,.0f rows/s published, %d ns of CPU per row staged%n",
        mode,
        passIndex == 0 ? "new" : "stored",
        1e9 * rowCount / publicationNanos,
        stagingCpuNanos / rowCount);
  }

  /** Ids are consecutive, and depots are Zipf-like. An upsert has a column that marks deletions. */
  private List<RowBatch> generateRows(int partIndex, Mode mode) {
    SplittableRandom random = new SplittableRandom(partIndex);
    List<RowBatch> batches = new ArrayList<>();
    for (int offset = 0; offset < rowsPerTask; offset += RowBatch.TARGET_ROW_COUNT) {
      long firstId = (long) partIndex * rowsPerTask + offset;
      int rowCount = Math.min(RowBatch.TARGET_ROW_COUNT, rowsPerTask - offset);
      Column[] columns =
          Stream.<LongUnaryOperator>of(
                  id -> id,
                  _ -> (long) Math.pow(2000, random.nextDouble()),
                  _ -> random.nextInt(20_819, 20_823),
                  _ -> random.nextInt(5, 45),
                  _ -> 0)
              .limit(COLUMNS.size() + (mode == Mode.UPSERT ? 1L : 0))
              .map(generator -> LongStream.range(firstId, firstId + rowCount).map(generator))
              .map(values -> new LongColumn(rowCount, values.toArray(), null))
              .toArray(Column[]::new);
      batches.add(new RowBatch(rowCount, columns));
    }
    return batches;
  }

  private void verifyIdSum(long sum) {
    long rowCount = (long) COMMIT_COUNT * TASK_COUNT * rowsPerTask;
    long expectedSum = rowCount * (rowCount - 1) / 2;
    if (sum != expectedSum) {
      throw new IllegalStateException(
          "The sum of the ids is %d; expected %d".formatted(sum, expectedSum));
    }
  }
}
