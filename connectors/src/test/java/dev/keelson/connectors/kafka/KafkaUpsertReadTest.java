package dev.keelson.connectors.kafka;

import static dev.keelson.connectors.TestTables.assertFailure;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import dev.keelson.testservices.KafkaServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounded reads of topics with updates and tombstones. */
@Timeout(180)
class KafkaUpsertReadTest {
  private static final int PARTITION_COUNT = 3;
  private static final int KEY_COUNT = 30;
  private static KafkaServer server;

  @TempDir Path directory;
  private final String topic = "t" + UUID.randomUUID();
  private TestTables tables;
  private KafkaProducer<String, String> producer;

  @BeforeAll
  static void startBroker() throws IOException {
    server =
        KafkaServer.start(_ -> "log.cleaner.backoff.ms=20\nlog.cleaner.dedupe.buffer.size=2000000");
  }

  @AfterAll
  static void stopBroker() {
    server.close();
  }

  @BeforeEach
  void createClients() {
    tables = new TestTables(directory);
    producer = createProducer(Map.of());
  }

  @AfterEach
  void closeProducer() {
    producer.close();
  }

  /** A change without cents is a tombstone. The changes of a transaction share their outcome. */
  private record Change(long id, Optional<Long> cents, AtomicBoolean isCommitted) {}

  /**
   * The model applies the committed changes to a map, in the order of their offsets. Each job is
   * planned during open transactions, and copies the topic only after further changes.
   */
  @ParameterizedTest
  @CsvSource({"1, compact", "2, compact", "3, delete"})
  void agreesWithMapUnderRandomTransactionsTombstonesAndCompaction(long seed, String policy)
      throws Exception {
    server.createTopic(
        new NewTopic(topic, PARTITION_COUNT, (short) 1)
            .configs(
                Map.of(
                    "cleanup.policy",
                    policy,
                    "segment.ms",
                    "30",
                    "min.cleanable.dirty.ratio",
                    "0")));
    try (RandomChanges changes = new RandomChanges(seed)) {
      for (int jobIndex = 0; jobIndex < 5; jobIndex++) {
        changes.sendChanges();
        CompletableFuture<PlannedTopicRead> planning =
            CompletableFuture.supplyAsync(
                () ->
                    new PlannedTopicRead(
                        tables,
                        declareWithKey(),
                        declareWithKey().toBuilder().removeColumns(1).build()));
        Thread.sleep(300);
        changes.endTransactions();
        Set<List<Object>> plannedRows = changes.computeRows();
        PlannedTopicRead read = planning.get();
        changes.sendChanges();
        changes.endTransactions();

        List<List<Object>> rows = read.readRows(0);

        assertThat(rows).doesNotHaveDuplicates();
        assertThat(Set.copyOf(rows))
            .isIn(plannedRows, policy.equals("compact") ? changes.computeRows() : plannedRows);
        assertThat(read.listWarnings()).isEmpty();
        changes.sendChanges();
        assertThat(read.readRows(0)).isEqualTo(rows);
        assertThat(read.readRows(1)).isEqualTo(Lists.transform(rows, row -> row.subList(0, 1)));
      }
      changes.endTransactions();
      int retainedCount =
          tables.readRows(declareTable().putOptions("scan.on-tombstone", "skip").build()).size();
      assertThat(retainedCount < changes.countCommittedValues())
          .as("compaction has removed records")
          .isEqualTo(policy.equals("compact"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"compact", "delete"})
  void tableWithoutKeyFailsOnlyAtATombstoneThatDeletesARow(String policy) throws Exception {
    createTopic(policy);
    sendRecord(0, "a", null);
    sendRecord(0, "a", formatRow(1, 10));
    sendRecord(0, "b", null);
    assertThat(tables.readRows(declareTable().build())).containsExactly(List.of(1L, 10L));
    sendRecord(0, "a", null);

    assertThatThrownBy(() -> tables.readRows(declareTable().build()))
        .hasMessageContainingAll("offset 3", "tombstone", "offset 1", "PRIMARY KEY")
        .hasMessageNotContainingAny("ROW_NUMBER", "skip", "dead-letter");
    assertThat(tables.readRows(declareWithKey())).isEmpty();
    assertThat(tables.readRows(declareTable().putOptions("scan.on-tombstone", "skip").build()))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"compact", "delete"})
  void failsAtATombstoneInAnotherPartitionThanItsRecord(String policy) throws Exception {
    createTopic(policy);
    sendRecord(1, "a", formatRow(1, 10));
    sendRecord(0, "a", null);

    assertFailure(
        ErrorCode.MALFORMED_INPUT, () -> tables.readRows(declareTable().build()), "tombstone");
    assertFailure(
        ErrorCode.MALFORMED_INPUT,
        () -> tables.readRows(declareWithKey()),
        "same record key",
        "no order");
  }

  @Test
  void failsAtATombstoneWhoseRecordIsInAnEarlierSplit() throws Exception {
    createTopic("delete");
    sendRecord(0, "a", formatRow(1, 10));
    for (int index = 0; index < 1 << 20; index++) {
      var _ = producer.send(new ProducerRecord<>(topic, 0, null, "{}"));
    }
    sendRecord(0, "a", null);
    var source = (TableSource.Bounded) tables.createSource(declareTable().build());
    List<Split> splits = source.listSplits(new int[0], List.of());

    assertThat(splits).hasSize(2);
    assertFailure(
        ErrorCode.MALFORMED_INPUT,
        () -> source.readSplit(splits.getLast().descriptor(), new int[0], _ -> {}),
        "record at offset 0");
  }

  @Test
  void identifiesRowsByPrimaryKeyWhateverTheirRecordKeys() throws Exception {
    createTopic("delete");
    sendRecord(0, null, formatRow(1, 10));
    sendRecord(0, "customer", formatRow(1, 11));
    sendRecord(0, "customer", formatRow(2, 20));
    sendRecord(0, "{\"id\":3}", formatRow(3, 30));
    sendRecord(0, "{ \"id\": 3 }", null);
    sendRecord(0, null, formatRow(4, 40));
    sendRecord(0, "", formatRow(5, 50));
    sendRecord(0, "", formatRow(6, 60));
    sendRecord(0, "", null);
    sendRecord(0, "other", formatRow(6, 61));
    sendRecord(0, "", null);
    sendRecord(0, null, null);
    sendRecord(0, "{not JSON", null);

    assertThat(tables.readRows(declareWithKey()))
        .containsExactly(List.of(1L, 11L), List.of(2L, 20L), List.of(4L, 40L), List.of(6L, 61L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{\"id\":1} | same primary key",
        "{\"cents\":1} | id is NULL or missing",
        "{\"id\":\"x\"} | offset 0",
        "null | offset 0",
        "'' | offset 0"
      })
  void failsAtARecordThatIsNoOrderedUpsert(String value, String expectedMessage) throws Exception {
    createTopic("delete");
    sendRecord(0, "a", formatRow(1, 10));
    sendRecord(1, "b", value);

    assertFailure(
        ErrorCode.MALFORMED_INPUT, () -> tables.readRows(declareWithKey()), expectedMessage);
  }

  @Test
  void refusesAnUpsertThatWouldEraseItsOmittedColumns() {
    SinkDefinition sink =
        SinkDefinition.newBuilder().setTable(declareWithKey()).addOmittedColumns(1).build();

    assertFailure(
        ErrorCode.UNSUPPORTED,
        () -> new KafkaConnector().validateSubmittedSink(sink),
        "omits column cents");
  }

  @Test
  void keepsARowThatHasMovedToAnotherRecordKeyBeforeTheTombstone() throws Exception {
    createTopic("delete");
    sendRecord(0, "{\"depot\":1,\"id\":1}", formatRow(1, 10));
    sendRecord(0, "{\"depot\":2,\"id\":1}", formatRow(1, 11));
    sendRecord(0, "{\"depot\":1,\"id\":1}", null);
    sendRecord(0, "2", formatRow(2, 20));
    sendRecord(0, "{\"id\":2}", null);

    assertThat(tables.readRows(declareWithKey())).containsExactly(List.of(1L, 11L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "compact | {\"depot\": \"K\\u00f6ln\", \"id\": 1}",
        "delete | {\"id\":1,\"depot\":\"Köln\"}"
      })
  void matchesATombstoneWithAnotherSpellingOfItsJsonKey(String policy, String tombstoneKey)
      throws Exception {
    createTopic(policy);
    sendRecord(0, "{\"depot\":\"Köln\",\"id\":1}", formatRow(1, 10));
    sendRecord(0, tombstoneKey, null);

    assertThat(tables.readRows(declareWithKey())).isEmpty();
    assertFailure(
        ErrorCode.MALFORMED_INPUT, () -> tables.readRows(declareTable().build()), "tombstone");
  }

  @Test
  void resolvesUpsertsAcrossFilesSplitsAndRanges() throws Exception {
    createTopic("delete");
    Random random = new Random(1);
    Map<Long, List<Object>> expectedRows = new HashMap<>();
    for (long cents = 0; cents < 300_000; cents++) {
      long id = random.nextInt(100_000);
      List<Object> row = random.nextInt(4) == 0 ? null : List.of(id, cents);
      expectedRows.compute(id, (_, _) -> row);
      var _ =
          producer.send(
              new ProducerRecord<>(
                  topic,
                  1 + (int) (id % 2),
                  "key-" + id,
                  row == null ? null : formatRow(id, cents)));
    }
    producer.flush();
    sendRecord(0, "a", formatRow(-1, 10));
    sendRecord(0, "a", null);
    TableDefinition earlierVersion =
        declareWithKey().toBuilder()
            .putOptions("scan.bounded.mode", "specific-offsets")
            .putOptions(
                "scan.bounded.specific-offsets",
                "partition:0,offset:1;partition:1,offset:0;partition:2,offset:0")
            .build();
    PlannedTopicRead read = new PlannedTopicRead(tables, earlierVersion, declareWithKey());

    assertThat(read.readRows(0)).containsExactly(List.of(-1L, 10L));
    assertThat(
            HashMultiset.create(read.readRows(1))
                .equals(HashMultiset.create(expectedRows.values())))
        .isTrue();
  }

  /** Sends changes outside transactions, and in the transactions of two producers. */
  @Test
  void selectsLatestRowsInEnvelopes() throws Exception {
    String envelope = "{\"schema\":{\"type\":\"struct\"},\"payload\":%s}";
    createTopic("delete");
    for (long id : new long[] {1, 2, 1}) {
      sendRecord(0, "other", envelope.formatted("{\"data\":%s}".formatted(formatRow(id, 5))));
    }
    sendRecord(0, envelope.formatted("{\"id\":2}"), null);

    assertThat(
            tables.readRows(
                declareWithKey().toBuilder().putOptions("json.row-path", "data").build()))
        .containsExactly(List.of(1L, 5L));
  }

  private final class RandomChanges implements AutoCloseable {
    private final Random random;
    private final List<Change> log = new ArrayList<>();
    private final List<KafkaProducer<String, String>> senders = new ArrayList<>();
    private final Map<Integer, AtomicBoolean> openTransactionsBySender = new TreeMap<>();

    RandomChanges(long seed) {
      random = new Random(seed);
      for (int index = 0; index < 2; index++) {
        senders.add(
            createProducer(Map.of("transactional.id", topic + index, "retry.backoff.ms", 5)));
        senders.getLast().initTransactions();
      }
    }

    void sendChanges() throws Exception {
      for (int count = 0; count < 40; count++) {
        int senderIndex = random.nextInt(senders.size() + 1);
        boolean isTransactional = senderIndex < senders.size();
        KafkaProducer<String, String> sender =
            isTransactional ? senders.get(senderIndex) : producer;
        if (isTransactional
            && openTransactionsBySender.putIfAbsent(senderIndex, new AtomicBoolean()) == null) {
          sender.beginTransaction();
        }
        int id = random.nextInt(KEY_COUNT);
        Optional<Long> cents = Optional.of((long) log.size()).filter(_ -> random.nextInt(3) > 0);
        sender
            .send(
                new ProducerRecord<>(
                    topic,
                    id % PARTITION_COUNT,
                    "key-" + id,
                    cents.map(value -> formatRow(id, value)).orElse(null)))
            .get();
        log.add(
            new Change(
                id,
                cents,
                openTransactionsBySender.getOrDefault(senderIndex, new AtomicBoolean(true))));
        if (isTransactional && random.nextInt(6) == 0) {
          endTransaction(senderIndex);
        }
      }
    }

    void endTransactions() {
      List.copyOf(openTransactionsBySender.keySet()).forEach(this::endTransaction);
    }

    private void endTransaction(int senderIndex) {
      AtomicBoolean isCommitted = requireNonNull(openTransactionsBySender.remove(senderIndex));
      isCommitted.set(random.nextInt(3) > 0);
      if (isCommitted.get()) {
        senders.get(senderIndex).commitTransaction();
      } else {
        senders.get(senderIndex).abortTransaction();
      }
    }

    Set<List<Object>> computeRows() {
      Map<Long, List<Object>> rows = new HashMap<>();
      for (Change change : log) {
        if (change.isCommitted().get()) {
          change
              .cents()
              .ifPresentOrElse(
                  cents -> rows.put(change.id(), List.of(change.id(), cents)),
                  () -> rows.remove(change.id()));
        }
      }
      return Set.copyOf(rows.values());
    }

    long countCommittedValues() {
      return log.stream()
          .filter(change -> change.isCommitted().get() && change.cents().isPresent())
          .count();
    }

    @Override
    public void close() {
      senders.forEach(KafkaProducer::close);
    }
  }

  private void createTopic(String policy) {
    server.createTopic(
        new NewTopic(topic, PARTITION_COUNT, (short) 1).configs(Map.of("cleanup.policy", policy)));
  }

  private static KafkaProducer<String, String> createProducer(Map<String, Object> properties) {
    Map<String, Object> configuration = new HashMap<>(properties);
    configuration.putAll(
        Map.of(
            "bootstrap.servers",
            server.getBootstrapServers(),
            "linger.ms",
            0,
            "max.in.flight.requests.per.connection",
            1));
    return new KafkaProducer<>(configuration, new StringSerializer(), new StringSerializer());
  }

  private void sendRecord(int partition, String key, String value) throws Exception {
    producer.send(new ProducerRecord<>(topic, partition, key, value)).get();
  }

  private static String formatRow(long id, long cents) {
    return "{\"id\":" + id + ",\"cents\":" + cents + "}";
  }

  private TableDefinition declareWithKey() {
    return declareTable().addPrimaryKey("id").build();
  }

  private TableDefinition.Builder declareTable() {
    return TestTables.defineTable(
            List.of(new Field("id", DataType.BIGINT), new Field("cents", DataType.BIGINT)))
        .toBuilder()
        .putOptions("connector", "kafka")
        .putOptions("topic", topic)
        .putOptions("properties.bootstrap.servers", server.getBootstrapServers())
        .putOptions("scan.bounded.mode", "latest-offset");
  }
}
