package dev.keelson.benchmarks.connector;

import com.google.protobuf.ByteString;
import com.sun.management.OperatingSystemMXBean;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.examples.galvor.ScanEvents;
import dev.keelson.formats.event.EventDecoder;
import dev.keelson.formats.json.JsonDecoder;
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
import dev.keelson.spi.read.SplitReader;
import dev.keelson.spi.read.StreamReader;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import dev.keelson.testservices.KafkaServer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Times the connectors with one reading thread, in process CPU nanoseconds per row: the first run
 * and the median of the later runs.
 *
 * <p>Arguments: {@code files PARQUET_PATH SCRATCH_DIRECTORY} reads a Parquet table, and writes and
 * reads it in each format; {@code scan PARQUET_PATH} and {@code delta TABLE_URI} only read a table;
 * {@code events} decodes billing events from memory and from a Kafka broker that it starts.
 */
public final class ConnectorBenchmark {
  private static final int RUN_COUNT = 8;
  private static final int DISTINCT_EVENT_COUNT = 200_000;
  private static final int EVENT_REPEAT_COUNT = 25;
  private static final List<Field> EVENT_COLUMNS =
      List.of(
          new Field("depot_id", DataType.INTEGER),
          new Field("scan_time", DataType.TIMESTAMP),
          new Field("fee_cents", DataType.BIGINT));

  private final ObjectStores store = new ObjectStores();
  private final ConnectorRegistry registry =
      new ConnectorRegistry(new ConnectorContext(store, "file:///unused", Map.of()));

  private ConnectorBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    ConnectorBenchmark benchmark = new ConnectorBenchmark();
    System.out.printf("%-26s %9s %9s %9s %12s%n", "case", "first", "warm", "warm wall", "rows");
    switch (arguments[0]) {
      case "scan" ->
          benchmark.measureScan("read input", defineFiles(List.of(), arguments[1], "parquet"));
      case "delta" ->
          benchmark.measureScan(
              "read input",
              defineTable(List.of(), Map.of("connector", "delta", "path", arguments[1])));
      case "files" -> benchmark.measureFiles(arguments[1], ObjectUris.toUri(Path.of(arguments[2])));
      case "events" -> benchmark.measureEvents();
      default ->
          throw new IllegalArgumentException(
              "Expected scan, delta, files or events, not " + arguments[0]);
    }
  }

  private void measureFiles(String inputPath, String scratchUri) {
    TableDefinition input = defineFiles(List.of(), inputPath, "parquet");
    measureScan("read input", input);
    List<RowBatch> batches = new ArrayList<>();
    scanTable(input, batches::add);
    List<Field> columns = registry.createSource(input).getColumns();
    for (String variant :
        List.of(
            "parquet zstd", "parquet snappy", "parquet uncompressed", "csv none", "json none")) {
      String format = variant.substring(0, variant.indexOf(' '));
      String uri = scratchUri + "/" + UUID.randomUUID();
      TableDefinition table =
          defineFiles(columns, uri + "/table", format).toBuilder()
              .putOptions(
                  format.equals("parquet") ? "parquet.compression" : "compression",
                  variant.substring(format.length() + 1))
              .build();
      measureCase("write " + variant, () -> writeTable(table, uri, batches));
      long byteCount =
          store.listObjects(uri + "/table").stream().mapToLong(ObjectMetadata::length).sum();
      measureScan("read %s %d MB".formatted(format, byteCount / 1_000_000), table);
      store.deleteDirectory(uri, Set.of());
    }
  }

  private long writeTable(TableDefinition table, String parentUri, List<RowBatch> batches) {
    store.deleteDirectory(parentUri, Set.of());
    TableSink sink = registry.createSink(SinkDefinition.newBuilder().setTable(table).build());
    try (SinkWriter writer = sink.createWriter("job", "task");
        SinkCommitter committer = sink.createCommitter(new FencingToken("benchmark", 1))) {
      batches.forEach(writer::addBatch);
      committer.publishCommit(new SinkCommit("job", 1, false, writer.prepareCommit()));
    }
    return batches.stream().mapToLong(RowBatch::getRowCount).sum();
  }

  private void measureScan(String name, TableDefinition table) {
    measureCase(
        name,
        () -> {
          AtomicLong rowCount = new AtomicLong();
          scanTable(table, batch -> rowCount.addAndGet(batch.getRowCount()));
          return rowCount.get();
        });
  }

  private void scanTable(TableDefinition table, BatchConsumer output) {
    TableSource.Bounded source = (TableSource.Bounded) registry.createSource(table);
    int[] columns = IntStream.range(0, source.getColumns().size()).toArray();
    List<ByteString> splits =
        source.listSplits(columns, List.of()).stream().map(Split::descriptor).toList();
    try (SplitReader reader = source.openSplits(splits, columns, new FixedReservation())) {
      splits.forEach(_ -> reader.readNextSplit(output));
    }
  }

  private void measureEvents() throws IOException {
    List<byte[]> events =
        Stream.generate(new ScanEvents(1)::generateEvent).limit(DISTINCT_EVENT_COUNT).toList();
    long eventCount = (long) DISTINCT_EVENT_COUNT * EVENT_REPEAT_COUNT;
    ByteWriter buffer = new ByteWriter(0);
    events.forEach(event -> buffer.writeBytes(event, 0, event.length));
    int[] lengths = events.stream().mapToInt(event -> event.length).toArray();
    measureCase(
        "decode events",
        () ->
            IntStream.range(0, EVENT_REPEAT_COUNT)
                .mapToLong(_ -> decodeEvents(buffer.getArray(), lengths))
                .sum());
    try (KafkaServer server = KafkaServer.start()) {
      produceEvents(server, events);
      TableDefinition table =
          defineTable(
              EVENT_COLUMNS,
              Map.of(
                  "connector",
                  "kafka",
                  "topic",
                  "events",
                  "properties.bootstrap.servers",
                  server.getBootstrapServers()));
      TableSource.Unbounded source = (TableSource.Unbounded) registry.createSource(table);
      Map<String, ByteString> positions = source.resolveStartPositions();
      measureCase("read Kafka", () -> consumeEvents(source, positions, eventCount));
    }
  }

  private static long decodeEvents(byte[] bytes, int[] lengths) {
    EventDecoder.Chunk chunk =
        new EventDecoder(new JsonDecoder(EVENT_COLUMNS), ConnectorBenchmark::rejectEvent)
            .startChunk(bytes, "memory", _ -> {});
    int start = 0;
    for (int length : lengths) {
      chunk.addRecord(start, start + length, start);
      start += length;
    }
    chunk.decodeRecords();
    return lengths.length;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private static void produceEvents(KafkaServer server, List<byte[]> events) {
    server.createTopic("events", 4);
    Map<String, Object> configuration =
        Map.of("bootstrap.servers", server.getBootstrapServers(), "batch.size", 64 * 1024);
    try (KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(configuration, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (int round = 0; round < EVENT_REPEAT_COUNT; round++) {
        events.forEach(event -> producer.send(new ProducerRecord<>("events", event)));
      }
    }
  }

  private static long consumeEvents(
      TableSource.Unbounded source, Map<String, ByteString> positions, long eventCount) {
    long count = 0;
    try (StreamReader reader =
        source.openReader(new int[] {0, 1, 2}, 0, 1, positions, ConnectorBenchmark::rejectEvent)) {
      while (count < eventCount) {
        count += reader.pollRecords(Duration.ofMillis(10), _ -> {});
      }
    }
    return count;
  }

  private static void rejectEvent(String partition, long offset, byte[] record, String reason) {
    throw new IllegalStateException(
        "Event %d of %s is malformed: %s".formatted(offset, partition, reason));
  }

  private static void measureCase(String name, LongSupplier run) {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    double[] cpuNanos = new double[RUN_COUNT];
    double[] wallNanos = new double[RUN_COUNT];
    long rowCount = 0;
    for (int index = 0; index < RUN_COUNT; index++) {
      long startCpuNanos = system.getProcessCpuTime();
      long startNanos = System.nanoTime();
      rowCount = run.getAsLong();
      cpuNanos[index] = (double) (system.getProcessCpuTime() - startCpuNanos) / rowCount;
      wallNanos[index] = (double) (System.nanoTime() - startNanos) / rowCount;
    }
    Arrays.sort(cpuNanos, 1, RUN_COUNT);
    Arrays.sort(wallNanos, 1, RUN_COUNT);
    System.out.printf(
        "%-26s %9.1f %9.1f %9.1f %12d%n",
        name, cpuNanos[0], cpuNanos[RUN_COUNT / 2], wallNanos[RUN_COUNT / 2], rowCount);
  }

  private static TableDefinition defineFiles(List<Field> columns, String path, String format) {
    return defineTable(
        columns,
        Map.of(
            "connector",
            "filesystem",
            "path",
            ObjectUris.resolveUri(path, Path.of("")),
            "format",
            format));
  }

  private static TableDefinition defineTable(List<Field> columns, Map<String, String> options) {
    return TableDefinition.newBuilder()
        .addAllColumns(TypeCodec.encodeFields(columns))
        .putAllOptions(options)
        .build();
  }
}
