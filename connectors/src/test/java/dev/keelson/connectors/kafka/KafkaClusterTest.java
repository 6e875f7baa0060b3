package dev.keelson.connectors.kafka;

import static dev.keelson.connectors.TestTables.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Changelog;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.ReaderStatus.PartitionState;
import dev.keelson.spi.read.StreamReader;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.LoopbackPorts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads from two brokers over SASL and TLS. */
@Timeout(120)
class KafkaClusterTest {
  private static final String PASSWORD = "test-password";
  private static final String LOGIN_MODULE =
      "org.apache.kafka.common.security.plain.PlainLoginModule required ";

  @TempDir private static Path directory;
  private static KafkaServer first;
  private static KafkaServer second;
  private static int securePort;
  private static Admin admin;

  private final String topic = UUID.randomUUID().toString();
  private final List<Object> ids = new ArrayList<>();
  private final KafkaRange.Builder position =
      KafkaRange.newBuilder().setTopicId(Uuid.ZERO_UUID.toString());

  @BeforeAll
  static void startBrokers() throws Exception {
    List<String> keytool =
        Lists.newArrayList(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    keytool.addAll(
        Splitter.on(' ')
            .splitToList(
                "-genkeypair -keyalg EC -dname CN=test -ext san=ip:127.0.0.1 -keystore keys.p12 -storepass "
                    + PASSWORD));
    assertThat(new ProcessBuilder(keytool).directory(directory.toFile()).start().waitFor())
        .isZero();
    int controllerPort = LoopbackPorts.findFreePort();
    securePort = LoopbackPorts.findFreePort();
    first = KafkaServer.start(port -> configureBroker(1, port, securePort, controllerPort));
    second =
        KafkaServer.start(
            port -> configureBroker(2, port, LoopbackPorts.findFreePort(), controllerPort));
    admin = first.createAdmin();
  }

  @AfterAll
  static void stopBrokers() {
    admin.close();
    second.close();
    first.close();
  }

  @Test
  void followsPartitionToNewLeader() throws Exception {
    admin.createTopics(List.of(new NewTopic(topic, Map.of(0, List.of(1))))).all().get();
    try (StreamReader reader = openReader(PASSWORD)) {
      for (int id = 0; id < 3; id++) {
        sendRecord("key", id);
        pollUntil(reader, id);
        startReassignment(2 - id % 2);
        while (isReassigning()) {
          pollOnce(reader);
        }
      }
    }
    assertThat(ids).containsExactly(0, 1, 2);
  }

  /** The log has no record of leader epoch 1, as if compaction had removed them. */
  @Test
  void continuesAfterLeaderEpochThatNewReplicaDoesNotKnow() throws Exception {
    first.createTopic(new NewTopic(topic, Map.of(0, List.of(1))));
    sendRecord("key", 0);
    for (int brokerId : List.of(2, 1)) {
      startReassignment(brokerId);
      while (isReassigning()) {
        Thread.sleep(10);
      }
    }
    sendRecord("key", 1);
    position.setStartOffset(1).setLeaderEpoch(1);

    try (StreamReader reader = openReader(PASSWORD)) {
      pollUntil(reader, 1);
    }

    assertThat(ids).containsExactly(1);
    position.getLastBatchBuilder().setRecordCount(1).setMaxTimestampMillis(1);
    try (StreamReader reader = openReader(PASSWORD)) {
      assertFailure(ErrorCode.OFFSET_OUT_OF_RANGE, () -> pollUntil(reader, 2), "other records");
    }
  }

  private void startReassignment(int brokerId) throws Exception {
    admin
        .alterPartitionReassignments(
            Map.of(
                new TopicPartition(topic, 0),
                Optional.of(new NewPartitionReassignment(List.of(brokerId)))))
        .all()
        .get();
  }

  private static boolean isReassigning() throws Exception {
    return !admin.listPartitionReassignments().reassignments().get().isEmpty();
  }

  @Test
  void skipsOnlyCompactedRecordsThatPrecedeTheJob() throws Exception {
    createCompactedTopic();
    List<String> keys = List.of("a", "b", "a", "a", "c");
    for (int id = 0; id < keys.size(); id++) {
      sendRecord(keys.get(id), id);
    }

    position.setInitialEndOffset(keys.size());
    do {
      ids.clear();
      try (StreamReader reader = openReader(PASSWORD)) {
        pollUntil(reader, 4);
      }
    } while (ids.size() > 3);

    assertThat(ids).containsExactly(1, 3, 4);
    ids.clear();
    // A position of an earlier release does not tell where the partition ended at the job's start.
    position.clearInitialEndOffset();
    try (StreamReader reader = openReader(PASSWORD)) {
      assertFailure(
          ErrorCode.OFFSET_OUT_OF_RANGE,
          () -> pollUntil(reader, 4),
          "compaction has removed",
          "scan.on-data-loss");
    }
    ids.clear();
    position.setInitialEndOffset(2);
    try (StreamReader reader = openReader(PASSWORD)) {
      assertFailure(
          ErrorCode.OFFSET_OUT_OF_RANGE,
          () -> pollUntil(reader, 4),
          "compaction has removed 1 unread",
          "scan.on-data-loss");
    }
  }

  /** The default of delete.retention.ms is 24 hours. */
  @ParameterizedTest
  @CsvSource({"17, false", "19, true"})
  void failsAtCompactedChangelogRecordsOnceTombstonesMayHaveExpired(
      int readHours, boolean isLossExpected) throws Exception {
    createCompactedTopic();
    sendRecord("b", 0);
    position.setInitialEndOffset(4);
    try (StreamReader reader = openReader(PASSWORD)) {
      pollUntil(reader, 0);
      position.mergeFrom(reader.getPositions().get(topic + "-0"));
    }
    assertThat(position.getFirstReadTimeMillis()).isPositive();
    position.setFirstReadTimeMillis(
        position.getFirstReadTimeMillis() - Duration.ofHours(readHours).toMillis());
    List<String> keys = List.of("a", "a", "c");
    for (int index = 0; index < keys.size(); index++) {
      sendRecord(keys.get(index), 1 + index);
    }
    do {
      ids.clear();
      try (StreamReader reader = openReader(PASSWORD)) {
        pollUntil(reader, 3);
      }
    } while (ids.size() > 2);
    ids.clear();

    try (StreamReader reader = openReader(defineChangelogTable())) {
      if (isLossExpected) {
        assertFailure(
            ErrorCode.OFFSET_OUT_OF_RANGE, () -> pollUntil(reader, 3), "expired tombstones");
      } else {
        pollUntil(reader, 3);
        assertThat(ids).containsExactly(2, 3);
      }
    }
  }

  /**
   * Known issue L9. Raising the retention after the tombstone's expiry has the effect of a slow
   * compaction: the tombstone is gone earlier than the setting implies.
   */
  @Test
  void missesTombstoneThatExpiresEarlierThanTheRetentionImplies() throws Exception {
    createCompactedTopic();
    configureTopic("delete.retention.ms", "0");
    sendRecord("a", 0);
    sendRecord("b", 1);
    position.setInitialEndOffset(3);
    try (StreamReader reader = openReader(defineChangelogTable())) {
      pollUntil(reader, 1);
      position.mergeFrom(reader.getPositions().get(topic + "-0"));
    }
    sendValue("a", null);
    long endOffset = 3;
    do {
      sendRecord("c", 2);
      endOffset++;
    } while (hasRecordOfKey("a"));
    sendRecord("d", 3);
    position.setInitialEndOffset(endOffset + 1);
    try (StreamReader reader = openReader(defineChangelogTable())) {
      assertFailure(
          ErrorCode.OFFSET_OUT_OF_RANGE, () -> pollUntil(reader, 3), "expired tombstones");
    }

    configureTopic("delete.retention.ms", "86400000");
    // A broker applies its metadata in order, so it has the setting once it has a later topic.
    List.of(first, second).forEach(broker -> broker.createTopic(UUID.randomUUID().toString(), 1));
    try (StreamReader reader = openReader(defineChangelogTable())) {
      pollUntil(reader, 3);
    }

    assertThat(ids).containsOnly(0, 1, 2, 3).containsOnlyOnce(0);
  }

  private boolean hasRecordOfKey(String key) {
    Map<String, Object> configuration = Map.of("bootstrap.servers", first.getBootstrapServers());
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(configuration, new StringDeserializer(), new StringDeserializer())) {
      TopicPartition partition = new TopicPartition(topic, 0);
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      long endOffset = Iterables.getOnlyElement(consumer.endOffsets(List.of(partition)).values());
      while (consumer.position(partition) < endOffset) {
        if (Iterables.any(
            consumer.poll(Duration.ofMillis(100)), record -> key.equals(record.key()))) {
          return true;
        }
      }
      return false;
    }
  }

  private TableDefinition defineChangelogTable() {
    return Changelog.addColumns(
        defineTable(PASSWORD).toBuilder()
            .putOptions("connector", "upsert-kafka")
            .putOptions("key.format", "raw")
            .putOptions("value.format", "json")
            .addAllColumns(TypeCodec.encodeFields(List.of(new Field("k", DataType.VARCHAR))))
            .addPrimaryKey("k")
            .build());
  }

  private void configureTopic(String key, String value) throws Exception {
    AlterConfigOp change = new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET);
    admin
        .incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
        .all()
        .get();
  }

  @Test
  void acceptsAbortedBatchThatCompactionHasEmptied() throws Exception {
    // Under version 2 a marker starts a producer epoch, and the cleaner keeps no earlier batch.
    admin
        .updateFeatures(
            Map.of(
                "transaction.version",
                new FeatureUpdate((short) 1, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE)),
            new UpdateFeaturesOptions())
        .all()
        .get();
    createCompactedTopic();
    Map<String, Object> configuration =
        Map.of("bootstrap.servers", first.getBootstrapServers(), "transactional.id", topic);
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(configuration, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(topic, "aborted", "{}")).get();
      producer.abortTransaction();
    }
    sendRecord("a", 0);
    sendRecord("b", 1);
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", first.getBootstrapServers()),
            new StringDeserializer(),
            new StringDeserializer())) {
      TopicPartition partition = new TopicPartition(topic, 0);
      consumer.assign(List.of(partition));
      do {
        consumer.seek(partition, 0);
      } while (consumer.poll(Duration.ofSeconds(1)).records(partition).stream()
          .limit(1)
          .allMatch(record -> record.offset() == 0));
    }
    position.setInitialEndOffset(0);

    try (StreamReader reader = openReader(PASSWORD)) {
      pollUntil(reader, 1);
    }

    assertThat(ids).containsExactly(0, 1);
  }

  private void createCompactedTopic() throws Exception {
    Map<String, String> compaction =
        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0");
    admin
        .createTopics(List.of(new NewTopic(topic, Map.of(0, List.of(1))).configs(compaction)))
        .all()
        .get();
  }

  @Test
  void isNotCaughtUpWhileFollowerFailureBlocksWrites() throws Exception {
    first.createTopic(
        new NewTopic(topic, Map.of(0, List.of(1, 2))).configs(Map.of("min.insync.replicas", "2")));
    sendRecord("key", 0);
    Map<String, Object> configuration =
        Map.of("bootstrap.servers", first.getBootstrapServers(), "acks", "1");
    try (StreamReader reader = openReader(PASSWORD);
        KafkaProducer<String, String> producer =
            new KafkaProducer<>(configuration, new StringSerializer(), new StringSerializer())) {
      waitForState(reader, PartitionState.CAUGHT_UP);
      second.kill();
      producer.send(new ProducerRecord<>(topic, "{\"id\":1}")).get();

      // The follower is in sync until its session ends, and holds the high watermark back.
      waitForState(reader, PartitionState.BEHIND);
      waitForState(reader, PartitionState.UNWRITABLE);

      assertThat(ids).containsExactly(0);
      assertThat(reader.pollStatus().waitCause().orElseThrow()).contains("in-sync replicas");
      configureTopic("min.insync.replicas", "1");
      sendRecord("key", 2);
      waitForState(reader, PartitionState.CAUGHT_UP);
    } finally {
      second.restart();
    }
  }

  private void waitForState(StreamReader reader, PartitionState expectedState) {
    while (!reader.pollStatus().partitions().containsValue(expectedState)) {
      reader.requestPartitionDiscovery();
      pollOnce(reader);
    }
  }

  @Test
  void reportsWrongPassword() {
    try (StreamReader reader = openReader("wrong")) {
      assertFailure(ErrorCode.ACCESS_DENIED, () -> pollUntil(reader, 0), topic);
    }
  }

  private static String configureBroker(
      int nodeId, int plaintextPort, int saslPort, int controllerPort) {
    return """
        node.id=%d
        process.roles=broker%s
        controller.quorum.voters=1@127.0.0.1:%d
        listeners=PLAINTEXT://127.0.0.1:%d,SASL_SSL://127.0.0.1:%d%s
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT
        sasl.enabled.mechanisms=PLAIN
        listener.name.sasl_ssl.plain.sasl.jaas.config=%s user_reader="%s";
        ssl.keystore.location=%s
        ssl.keystore.password=%s
        log.cleaner.backoff.ms=50
        """
        .formatted(
            nodeId,
            nodeId == 1 ? ",controller" : "",
            controllerPort,
            plaintextPort,
            saslPort,
            nodeId == 1 ? ",CONTROLLER://127.0.0.1:" + controllerPort : "",
            LOGIN_MODULE,
            PASSWORD,
            directory.resolve("keys.p12"),
            PASSWORD);
  }

  private StreamReader openReader(String password) {
    return openReader(defineTable(password));
  }

  /** The discovery interval is long, so only an error can make the reader refresh its metadata. */
  private TableDefinition defineTable(String password) {
    return TestTables.defineTable(
            List.of(new Field("id", DataType.INTEGER)), "connector", "kafka", "topic", topic)
        .toBuilder()
        .putOptions("scan.topic-partition-discovery.interval", "1 h")
        .putOptions("properties.bootstrap.servers", "127.0.0.1:" + securePort)
        .putOptions("properties.security.protocol", "SASL_SSL")
        .putOptions("properties.sasl.mechanism", "PLAIN")
        .putOptions(
            "properties.sasl.jaas.config",
            LOGIN_MODULE + "username=\"reader\" password=\"" + password + "\";")
        .putOptions("properties.ssl.truststore.location", directory.resolve("keys.p12").toString())
        .putOptions("properties.ssl.truststore.password", PASSWORD)
        .build();
  }

  private StreamReader openReader(TableDefinition table) {
    TableSource.Unbounded source =
        (TableSource.Unbounded) new TestTables(directory).createSource(table);
    Map<String, ByteString> positions = Map.of(topic + "-0", position.build().toByteString());
    return source.openReader(new int[] {0}, 0, 1, positions, (_, _, _, reason) -> ids.add(reason));
  }

  private void pollUntil(StreamReader reader, int id) {
    while (!ids.contains(id)) {
      pollOnce(reader);
    }
  }

  private void pollOnce(StreamReader reader) {
    reader.pollRecords(
        Duration.ofMillis(10),
        batch -> ColumnValues.getRows(List.of(DataType.INTEGER), batch).forEach(ids::addAll));
  }

  private void sendRecord(String key, int id) throws Exception {
    sendValue(key, "{\"id\":" + id + "}");
  }

  private void sendValue(String key, @Nullable String value) throws Exception {
    Map<String, Object> configuration = Map.of("bootstrap.servers", first.getBootstrapServers());
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(configuration, new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>(topic, key, value)).get();
    }
  }
}
