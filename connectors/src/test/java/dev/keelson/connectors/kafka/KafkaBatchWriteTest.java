package dev.keelson.connectors.kafka;

import static dev.keelson.connectors.TestTables.TOKEN;
import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.ResultFile;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.connector.StagedRows;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.testservices.KafkaServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's own consumer reads the record batches that tasks have staged. */
@Timeout(120)
class KafkaBatchWriteTest {
  private static final int PARTITION_COUNT = 3;

  private static KafkaServer server;

  @TempDir Path directory;

  private final String topic = "t" + UUID.randomUUID();
  private TestTables tables;
  private TableDefinition table;

  @BeforeAll
  static void startServer() throws IOException {
    server = KafkaServer.start();
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void createTable() {
    server.createTopic(topic, PARTITION_COUNT);
    tables = new TestTables(directory);
    table =
        TestTables.defineTable(
                List.of(new Field("id", DataType.BIGINT), new Field("note", DataType.VARCHAR)))
            .toBuilder()
            .putAllOptions(Map.of("connector", "kafka", "topic", topic))
            .putOptions("properties.bootstrap.servers", server.getBootstrapServers())
            .addNotNullColumns("note")
            .build();
  }

  /** Each task stages its rows with another batch size and another hint of the partition count. */
  @ParameterizedTest
  @CsvSource({
    "1, lz4, true",
    "2, zstd, false",
    "3, gzip, true",
    "4, snappy, false",
    "5, none, true"
  })
  void publishesEachAcceptedRowOnceAndEachKeyInOrder(long seed, String codec, boolean hasKeys)
      throws IOException {
    Random random = new Random(seed);
    Mode mode = hasKeys ? Mode.UPSERT : Mode.APPEND;
    table =
        table.toBuilder()
            .putOptions("properties.compression.type", codec)
            .putOptions("properties.max.request.size", "150000")
            .addAllPrimaryKey(hasKeys ? List.of("id") : List.of())
            .build();
    // The values of each key, or of each id if there are no keys.
    Map<String, List<String>> expectedValues = new TreeMap<>();
    AtomicInteger unreportedRejectionCount = new AtomicInteger();
    long nextId = 0;
    try (SinkCommitter committer = tables.createSink(table, mode).createCommitter(TOKEN)) {
      for (int sequenceNumber = 1; sequenceNumber <= 3; sequenceNumber++) {
        List<ByteString> writes = new ArrayList<>();
        for (int taskIndex = 0; taskIndex < 6; taskIndex++) {
          List<List<Object>> rows = new ArrayList<>();
          for (int count = random.nextInt(random.nextBoolean() ? 100 : 8000); count > 0; count--) {
            long id = hasKeys ? random.nextInt(5000) : nextId++;
            boolean isDeletion = hasKeys && random.nextInt(10) == 0;
            int length =
                random.nextInt(4000) == 0 ? 100_000 * random.nextInt(3) : random.nextInt(99);
            String note = random.nextInt(1000) == 0 ? null : count + "é".repeat(length / 2);
            rows.add(hasKeys ? createRow(id, note, isDeletion) : createRow(id, note));
            if (!isDeletion && (note == null || length > 150_000)) {
              unreportedRejectionCount.incrementAndGet();
            } else {
              expectedValues
                  .computeIfAbsent("{\"id\":" + id + "}", _ -> new ArrayList<>())
                  .add(isDeletion ? null : "{\"id\":" + id + ",\"note\":\"" + note + "\"}");
            }
          }
          writes.addAll(stageRows(mode, rows, random));
        }
        committer.publishAcceptedRows(
            new SinkCommit("job", sequenceNumber, true, writes),
            rejectedRows -> unreportedRejectionCount.addAndGet(-rejectedRows.size()));
      }
    }

    Map<String, List<String>> values = new TreeMap<>();
    for (ConsumerRecord<String, String> record : readRecords()) {
      if (hasKeys) {
        assertThat(record.partition())
            .isEqualTo(
                Utils.toPositive(Utils.murmur2(record.key().getBytes(UTF_8))) % PARTITION_COUNT);
      }
      String key = hasKeys ? record.key() : record.value().split(",", 2)[0] + "}";
      values.computeIfAbsent(key, _ -> new ArrayList<>()).add(record.value());
    }
    assertThat(values).isEqualTo(expectedValues);
    assertThat(unreportedRejectionCount).hasValue(0);
  }

  private List<ByteString> stageRows(Mode mode, List<List<Object>> rows, Random random)
      throws IOException {
    Path hintDirectory = Files.createDirectories(directory.resolve("kafka-partition-hints-v1"));
    try (Stream<Path> hints = Files.list(hintDirectory)) {
      for (Path hint : hints.toList()) {
        Files.writeString(hint, List.of("3", "3", "2", "6", "invalid").get(random.nextInt(5)));
      }
    }
    TableDefinition stagingTable =
        table.toBuilder()
            .removeOptions("properties.max.request.size")
            .putOptions("properties.batch.size", Integer.toString(4000 << random.nextInt(8)))
            .build();
    return tables.stageRows(stagingTable, mode, "job", rows);
  }

  /** An attempt after the upgrade may have to complete a commit in only some partitions. */
  @Test
  void publishesRowsThatAnEarlierReleaseHasStagedInRunsOf1024() {
    List<List<Object>> rows =
        IntStream.range(0, 3000)
            .mapToObj(
                index -> createRow(null, Integer.toString(index), index == 5 ? "reason" : null))
            .toList();
    byte[] content =
        ResultFile.encode(
            List.of(ColumnValues.createBatch(Collections.nCopies(3, DataType.VARCHAR), rows)));
    ByteString write =
        StagedRows.newBuilder().setContent(ByteString.copyFrom(content)).build().toByteString();

    try (SinkCommitter committer = tables.createSink(table, Mode.APPEND).createCommitter(TOKEN)) {
      committer.publishAcceptedRows(new SinkCommit("job", 1, true, List.of(write)), _ -> {});
    }

    List<Integer> partitionShifts =
        readRecords().stream()
            .map(record -> record.partition() - Integer.parseInt(record.value()) / 1024)
            .map(shift -> Math.floorMod(shift, PARTITION_COUNT))
            .toList();
    assertThat(partitionShifts).hasSize(2999).containsOnly(partitionShifts.getFirst());
  }

  @Test
  void refusesCorruptStagedBatch() {
    byte[] write =
        tables
            .stageRows(table, Mode.APPEND, "job", List.of(createRow(1L, "x")))
            .getFirst()
            .toByteArray();
    write[write.length - 12] ^= 1;
    SinkCommit commit = new SinkCommit("job", 1, true, List.of(ByteString.copyFrom(write)));

    try (SinkCommitter committer = tables.createSink(table, Mode.APPEND).createCommitter(TOKEN)) {
      assertFailure(ErrorCode.CORRUPT_DATA, () -> committer.publishCommit(commit), "checksum");
    }
  }

  private List<ConsumerRecord<String, String>> readRecords() {
    return KafkaFaultFixture.readRecords(server, topic);
  }

  @ParameterizedTest
  @CsvSource({"note;id, false", "ID;note, false", "note;id, true", "ID;note, true"})
  void refusesAnotherSpellingOfTheTopicsKey(String keyNames, boolean hasOtherStorage) {
    writeKey("id;note");
    if (hasOtherStorage) {
      tables = new TestTables(directory.resolve("other"));
    }

    TestTables.assertFailure(ErrorCode.SINK_CONFLICT, () -> writeKey(keyNames), "[id, note]");

    writeKey("id;note");
    writeKey("id");
    assertThat(KafkaFaultFixture.readRecords(server, topic))
        .map(ConsumerRecord::key)
        .containsExactlyInAnyOrder(
            "{\"id\":1,\"note\":\"a\"}", "{\"id\":1,\"note\":\"a\"}", "{\"id\":1}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesKeyTypeWithAnotherText(boolean hasOtherStorage) {
    writeKey("id");
    if (hasOtherStorage) {
      tables = new TestTables(directory.resolve("other"));
    }

    for (DataType type : List.of(DataType.ofDecimal(10, 2), DataType.VARCHAR)) {
      TestTables.assertFailure(ErrorCode.SINK_CONFLICT, () -> verifyKeyType(type), "type");
    }
    List.of(DataType.INTEGER, DataType.ofDecimal(20, 0)).forEach(this::verifyKeyType);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesKeyOfAnotherTimeType(boolean hasOtherStorage) {
    writeTypedKey(DataType.VARCHAR, "2027-01-04 00:00:00");
    writeTypedKey(DataType.TIMESTAMP, LocalDateTime.of(2027, 1, 4, 0, 0));
    if (hasOtherStorage) {
      tables = new TestTables(directory.resolve("other"));
    }

    for (DataType type : List.of(DataType.TIMESTAMP_TZ, DataType.DATE, DataType.TIME)) {
      TestTables.assertFailure(ErrorCode.SINK_CONFLICT, () -> verifyKeyType(type), "type");
    }
    List.of(DataType.TIMESTAMP, DataType.VARCHAR).forEach(this::verifyKeyType);
  }

  @Test
  void refusesBinaryKeyAfterStringKey() {
    writeTypedKey(DataType.VARCHAR, "abcd");

    TestTables.assertFailure(
        ErrorCode.SINK_CONFLICT, () -> verifyKeyType(DataType.VARBINARY), "Base64");
  }

  @Test
  void refusesNestedKeyWithOtherFields() {
    writeTypedKey(
        new DataType(TypeKind.ROW, 0, 0, List.of(new Field("a", DataType.BIGINT))), List.of(1L));

    for (Field field : List.of(new Field("b", DataType.BIGINT), new Field("a", DataType.DATE))) {
      TestTables.assertFailure(
          ErrorCode.SINK_CONFLICT,
          () -> verifyKeyType(new DataType(TypeKind.ROW, 0, 0, List.of(field))),
          "type");
    }
    verifyKeyType(new DataType(TypeKind.ROW, 0, 0, List.of(new Field("a", DataType.INTEGER))));
  }

  private TableDefinition defineKeyType(DataType type) {
    return defineKeyedTable("id").toBuilder()
        .setColumns(0, TypeCodec.encodeFields(List.of(new Field("id", type))).getFirst())
        .build();
  }

  private void writeTypedKey(DataType type, Object value) {
    TableDefinition definition = defineKeyType(type);
    String jobId = UUID.randomUUID().toString();
    try (SinkCommitter committer = createCommitter(definition)) {
      committer.publishCommit(
          new SinkCommit(
              jobId,
              1,
              false,
              tables.stageRows(definition, Mode.APPEND, jobId, List.of(List.of(value, "a")))));
    }
  }

  private void verifyKeyType(DataType type) {
    try (SinkCommitter committer = createCommitter(defineKeyType(type))) {
      committer.verifySubmission(new SinkCommit("other", 1, false, List.of()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesResumeThatRenamesAKeyColumn(boolean isFromEarlierRelease) throws IOException {
    TableDefinition original = defineKeyedTable("id");
    try (SinkCommitter committer = createCommitter(original)) {
      committer.publishCommit(
          new SinkCommit(
              "job",
              1,
              true,
              tables.stageRows(original, Mode.APPEND, "job", List.of(List.of(1L, "a")))));
    }
    if (isFromEarlierRelease) {
      try (Stream<Path> files = Files.walk(directory)) {
        for (Path file : files.filter(path -> path.toString().contains("key-names-")).toList()) {
          Files.delete(file);
        }
      }
    }
    SinkCommit next = new SinkCommit("job", 2, true, List.of());

    try (SinkCommitter committer = createCommitter(defineKeyedTable("number"))) {
      TestTables.assertFailure(
          ErrorCode.SINK_CONFLICT, () -> committer.verifySubmission(next), "[id]");
    }
    TableDefinition.Builder renamedValue = original.toBuilder();
    renamedValue.getColumnsBuilder(1).setName("remark");
    try (SinkCommitter committer = createCommitter(renamedValue.build())) {
      committer.verifySubmission(next);
    }
  }

  private SinkCommitter createCommitter(TableDefinition definition) {
    return tables.createSink(definition, Mode.APPEND).createCommitter(TestTables.TOKEN);
  }

  /** The key's column other than {@code note} is the table's first. */
  private TableDefinition defineKeyedTable(String keyNames) {
    TableDefinition.Builder definition = table.toBuilder().clearPrimaryKey();
    for (String name : Splitter.on(';').split(keyNames)) {
      definition.addPrimaryKey(name).getColumnsBuilder(name.equals("note") ? 1 : 0).setName(name);
    }
    return definition.build();
  }

  private void writeKey(String keyNames) {
    TableDefinition definition = defineKeyedTable(keyNames);
    String jobId = UUID.randomUUID().toString();
    SinkCommit commit =
        new SinkCommit(
            jobId,
            1,
            false,
            tables.stageRows(definition, Mode.APPEND, jobId, List.of(List.of(1L, "a"))));
    try (SinkCommitter committer = createCommitter(definition)) {
      committer.verifyCommit(commit);
      committer.publishCommit(commit);
    }
  }
}
