package dev.keelson.connectors.kafka;

import static dev.keelson.connectors.TestTables.TOKEN;
import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.connectors.SinkContract;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TablePins;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.RejectedRow;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.StreamReader;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.LoopbackPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class KafkaTest extends SinkContract {
  private static KafkaServer server;
  private static Admin admin;

  private String topic;
  private final List<List<Object>> rows = new ArrayList<>();
  private final List<String> malformedRecords = new ArrayList<>();

  @BeforeAll
  static void startServer() throws IOException {
    server =
        KafkaServer.start(_ -> "log.cleaner.backoff.ms=100\n" + HangingMarkers.BROKER_PROPERTY);
    admin = server.createAdmin();
  }

  @AfterAll
  static void stopServer() {
    admin.close();
    server.close();
  }

  @Override
  protected TableDefinition defineEmptyTable(String name) {
    topic = name;
    server.createTopic(topic, 2);
    return TestTables.defineTable(
        COLUMNS,
        "connector",
        "kafka",
        "topic",
        topic,
        "properties.bootstrap.servers",
        server.getBootstrapServers(),
        "format",
        "json",
        "scan.topic-partition-discovery.interval",
        "50 ms");
  }

  @Test
  void refusesOffsetResetThatWouldNotSelectTheFirstOffset() {
    TableDefinition source =
        table.toBuilder()
            .putOptions("properties.auto.offset.reset", "latest")
            .putOptions("scan.bounded.mode", "latest-offset")
            .build();

    TestTables.assertFailure(
        ErrorCode.INVALID_OPTION, () -> tables.readRows(source), "scan.startup.mode");
  }

  /** Known issue runbooks-2. */
  @Test
  void commitsLoadKeyAgainAfterItsGroupOffsetsHaveExpired() throws Exception {
    for (String jobId : List.of("first", "second")) {
      try (SinkCommitter committer = createCommitter(Mode.APPEND, NEXT_TOKEN)) {
        SinkCommit commit = stageLoad(jobId, "monday");
        committer.verifyCommit(commit);
        committer.publishCommit(commit);
      }
      admin.deleteConsumerGroups(List.of("keelson-v1-" + topic + "-load-monday")).all().get();
    }

    assertThat(readCommittedRows()).hasSize(2);
  }

  @Test
  void postponesMarkerRenewalWhileBrokerIsUnresponsive() throws IOException {
    try (ServerSocket broker = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      table =
          table.toBuilder()
              .putOptions("properties.bootstrap.servers", "127.0.0.1:" + broker.getLocalPort())
              .putOptions("properties.default.api.timeout.ms", "200")
              .putOptions("properties.request.timeout.ms", "200")
              .build();
      SinkCommitter committer = createCommitter(SinkDefinition.Mode.APPEND, NEXT_TOKEN);

      assertThatCode(() -> committer.renewMarker(new SinkCommit("job", 1, true, List.of())))
          .doesNotThrowAnyException();
    }
  }

  @Test
  void rewritesTheMarkerOfAnIdleJobOncePerInterval() throws Exception {
    createCommitter(SinkDefinition.Mode.APPEND, TestTables.TOKEN)
        .publishCommit(stageAppend("job", 1, 1));
    SinkCommitter committer = createCommitter(SinkDefinition.Mode.APPEND, NEXT_TOKEN);
    long commitCount = countOffsetCommits("keelson-v1-" + topic + "-stream");
    SinkCommit lastCommit = new SinkCommit("job", 1, true, List.of());

    committer.renewMarker(lastCommit);
    committer.renewMarker(lastCommit);

    assertThat(countOffsetCommits("keelson-v1-" + topic + "-stream")).isEqualTo(commitCount + 1);
    committer.publishCommit(stageAppend("job", 2, 2));
    assertThat(readCommittedRows()).hasSize(2);
  }

  /** The broker's retention of an offset starts again with each commit. */
  private static long countOffsetCommits(String group) {
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers", server.getBootstrapServers(), "auto.offset.reset", "earliest"),
            new StringDeserializer(),
            new StringDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor("__consumer_offsets").stream()
              .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
              .toList();
      consumer.assign(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      long commitCount = 0;
      while (partitions.stream()
          .anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(50))) {
          // The key of an offset commit is the group followed by the topic.
          commitCount += record.key().contains(group) && !record.key().endsWith(group) ? 1 : 0;
        }
      }
      return commitCount;
    }
  }

  /** Uses a plain consumer, and keeps the last value of each key as compaction would. */
  @Override
  protected List<List<Object>> readCommittedRows() throws IOException {
    Map<String, Object> configuration =
        Map.of(
            "bootstrap.servers",
            server.getBootstrapServers(),
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest",
            "fetch.max.wait.ms",
            10);
    List<TopicPartition> partitions =
        List.of(new TopicPartition(topic, 0), new TopicPartition(topic, 1));
    Map<TopicPartition, Long> endOffsets = readLogEndOffsets(partitions);
    Map<Object, String> values = new LinkedHashMap<>();
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(configuration, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(partitions);
      while (partitions.stream()
          .anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
        consumer
            .poll(Duration.ofMillis(10))
            .forEach(
                record ->
                    values.put(record.key() == null ? new Object() : record.key(), record.value()));
      }
    }
    List<List<Object>> result = new ArrayList<>();
    ObjectMapper mapper = new ObjectMapper();
    for (String value : values.values().stream().filter(Objects::nonNull).toList()) {
      JsonNode object = mapper.readTree(value);
      result.add(createRow(object.get("id").asLong(), object.path("name").textValue()));
    }
    return result;
  }

  @Override
  protected void resetTable() throws Exception {
    recreateTopic();
  }

  private void expireMarker() throws Exception {
    admin.deleteConsumerGroups(List.of("keelson-v1-" + topic + "-stream")).all().get();
  }

  @Test
  void readsOnlyCommittedRecordsAndResumes() {
    sendTransaction(true, 0, "{\"id\":1}", "not json", null);
    sendTransaction(false, 0, "{\"id\":2}");
    sendTransaction(true, 1, "{\"id\":3}");
    Map<String, ByteString> positions = new HashMap<>(createSource().resolveStartPositions());
    for (int readerIndex = 0; readerIndex < 2; readerIndex++) {
      try (StreamReader reader = openReader(readerIndex, 2, positions)) {
        pollUntil(reader, readerIndex + 1);
        positions.putAll(reader.getPositions());
      }
    }
    sendTransaction(true, 0, "{\"id\":4}");

    try (StreamReader reader = openReader(0, 1, positions)) {
      pollUntil(reader, 3);
    }

    assertThat(rows).extracting(List::getFirst).containsExactly(1L, 3L, 4L);
    assertThat(malformedRecords).containsExactly(topic + "-0@1: not json", topic + "-0@2: ");
  }

  @Test
  void pinsLatestOffsetsAndDiscoversPartitions() throws Exception {
    sendTransaction(true, 0, "{\"id\":1}");
    readCommittedRows();
    table = table.toBuilder().putOptions("scan.startup.mode", "latest-offset").build();
    Map<String, ByteString> positions = createSource().resolveStartPositions();
    sendTransaction(true, 1, "{\"id\":2}");

    try (StreamReader reader = openReader(0, 1, positions)) {
      pollUntil(reader, 1);
      admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(3))).all().get();
      sendTransaction(true, 2, "{\"id\":3}");
      pollUntil(reader, 2);
    }

    assertThat(rows).extracting(List::getFirst).containsExactly(2L, 3L);
  }

  @Test
  void boundsAgeOfRecordInUndiscoveredPartition() throws Exception {
    table = table.toBuilder().putOptions("scan.topic-partition-discovery.interval", "1 h").build();
    sendKeyedRecords(0, 1);
    try (StreamReader reader = openReader(0, 1, Map.of())) {
      pollUntil(reader, 1);
      admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(3))).all().get();
      sendTransaction(true, 2, "{}");
      long appendTimeMillis = System.currentTimeMillis();
      ReaderStatus status = reader.pollStatus();
      while (status.completeTimeMillis() <= appendTimeMillis && status.tablePartitionCount() == 2) {
        Thread.sleep(10);
        status = reader.pollStatus();
      }

      assertThat(status.findMaxUnreadAgeMillis(appendTimeMillis + 1000).orElse(Long.MAX_VALUE))
          .isGreaterThanOrEqualTo(1000);
    }
  }

  @Test
  void advancesReadThroughTimeWithoutPartitionDiscovery() {
    table = table.toBuilder().putOptions("scan.topic-partition-discovery.interval", "1 h").build();
    sendKeyedRecords(0, 1);
    try (StreamReader reader = openReader(0, 1, Map.of())) {
      pollUntil(reader, 1);

      // The offset of 2 s excludes the metadata requests of the reader's start.
      long expectedTimeMillis = System.currentTimeMillis() + 2000;
      while (reader.getReadThroughTimeMillis() < expectedTimeMillis) {
        assertThat(Thread.interrupted()).as("timed out before expectedTimeMillis").isFalse();
        assertThat(reader.pollRecords(Duration.ofMillis(10), _ -> {})).isZero();
      }
    }
  }

  @Test
  void failsOnDeletedOffsets() throws Exception {
    Map<String, ByteString> positions = createSource().resolveStartPositions();
    sendTransaction(true, 1, "{}", "{}");
    admin
        .deleteRecords(Map.of(new TopicPartition(topic, 1), RecordsToDelete.beforeOffset(1)))
        .all()
        .get();

    try (StreamReader reader = openReader(0, 1, positions)) {
      assertFailure(
          ErrorCode.OFFSET_OUT_OF_RANGE,
          () -> pollUntil(reader, 1),
          topic,
          "partition 1",
          "offset 0",
          "offsets 1 to");
    }
  }

  @Test
  void recordsDeletedOffsetsThatItIsToldToSkip() throws Exception {
    table = table.toBuilder().putOptions("scan.on-data-loss", "skip").build();
    Map<String, ByteString> positions = createSource().resolveStartPositions();
    sendTransaction(true, 1, "{\"id\":1}", "{\"id\":2}", "{\"id\":3}");
    admin
        .deleteRecords(Map.of(new TopicPartition(topic, 1), RecordsToDelete.beforeOffset(2)))
        .all()
        .get();
    try (StreamReader reader = openReader(0, 1, positions)) {
      pollUntil(reader, 1);
    }

    assertThat(rows).extracting(List::getFirst).containsExactly(3L);
    assertThat(malformedRecords).containsExactly(topic + "-1@0: ");
  }

  @Test
  void detectsLogThatWasTruncatedBeforeRestore() throws Exception {
    verifyTruncationDetection();
  }

  @Test
  void readsFromBrokerWithOldFetchVersionAndDetectsTruncation() throws Exception {
    KafkaServer sharedServer = server;
    try (FetchVersionProxy proxy = new FetchVersionProxy();
        KafkaServer oldServer =
            KafkaServer.start(
                port -> {
                  proxy.startForwarding(port);
                  return "advertised.listeners=PLAINTEXT://" + proxy.getAddress();
                })) {
      server = oldServer;
      table = defineEmptyTable(topic);
      verifyTruncationDetection();
    } finally {
      server = sharedServer;
    }
  }

  /**
   * A position without a topic id makes a recreated topic look like one truncated in its first
   * epoch.
   */
  @Test
  void detectsTruncationWithinOneLeaderEpoch() throws Exception {
    sendKeyedRecords(0, 3);
    KafkaRange position;
    try (StreamReader reader = openReader(0, 1, Map.of())) {
      pollUntil(reader, 3);
      position = KafkaRange.parseFrom(reader.getPositions().get(topic + "-0"));
    }
    recreateTopic();
    sendKeyedRecords(10, 13);
    sendKeyedRecords(13, 15);

    ByteString bytes =
        position.toBuilder().setTopicId(Uuid.ZERO_UUID.toString()).build().toByteString();
    try (StreamReader reader = openReader(0, 1, Map.of(topic + "-0", bytes))) {
      assertFailure(ErrorCode.OFFSET_OUT_OF_RANGE, () -> pollUntil(reader, 4), "truncated");
    }
  }

  @Test
  void detectsTruncationBeforeStartOffsetOfIdlePartition() throws Exception {
    sendKeyedRecords(0, 3);
    table = table.toBuilder().putOptions("scan.startup.mode", "latest-offset").build();
    KafkaRange position;
    try (StreamReader reader = openReader(0, 1, createSource().resolveStartPositions())) {
      while (reader.pollStatus().backlogRecordCount().isEmpty()) {
        Thread.sleep(10);
      }
      position = KafkaRange.parseFrom(reader.getPositions().get(topic + "-0"));
    }
    recreateTopic();
    sendKeyedRecords(10, 15);

    ByteString bytes =
        position.toBuilder().setTopicId(Uuid.ZERO_UUID.toString()).build().toByteString();
    try (StreamReader reader = openReader(0, 1, Map.of(topic + "-0", bytes))) {
      assertFailure(ErrorCode.OFFSET_OUT_OF_RANGE, () -> pollUntil(reader, 1), "truncated");
    }
  }

  /** The position is that of a log in which the current leader epoch began at an earlier offset. */
  @Test
  void detectsRestoredLogThatRepeatsLeaderEpoch() throws Exception {
    sendKeyedRecords(0, 3);
    server.kill();
    server.restart();
    sendKeyedRecords(3, 4);
    KafkaRange.Builder position;
    try (StreamReader reader = openReader(0, 1, Map.of())) {
      pollUntil(reader, 4);
      position = KafkaRange.parseFrom(reader.getPositions().get(topic + "-0")).toBuilder();
    }
    assertThat(position.getLeaderEpoch()).isPositive();
    position.setStartOffset(3).getLastBatchBuilder().setBaseOffset(2).setLastOffset(2);

    try (StreamReader reader =
        openReader(0, 1, Map.of(topic + "-0", position.build().toByteString()))) {
      assertFailure(ErrorCode.OFFSET_OUT_OF_RANGE, () -> pollUntil(reader, 5), "truncated");
    }
  }

  private void verifyTruncationDetection() throws Exception {
    sendKeyedRecords(0, 3);
    Map<String, ByteString> positions;
    try (StreamReader reader = openReader(0, 1, Map.of())) {
      pollUntil(reader, 3);
      positions = reader.getPositions();
    }
    server.kill();
    server.truncateLog(topic, 0);
    server.restart();
    sendKeyedRecords(10, 15);

    try (StreamReader reader = openReader(0, 1, positions)) {
      assertFailure(
          ErrorCode.OFFSET_OUT_OF_RANGE, () -> pollUntil(reader, 4), "truncated to offset 0");
    }
    table = table.toBuilder().putOptions("scan.on-data-loss", "skip").build();
    try (StreamReader reader = openReader(0, 1, positions)) {
      pollUntil(reader, 8);
    }
    assertThat(rows)
        .extracting(List::getFirst)
        .containsExactly(0L, 1L, 2L, 10L, 11L, 12L, 13L, 14L);
    assertThat(malformedRecords).containsExactly(topic + "-0@3: ");
  }

  @Test
  void reportsOpenTransactionAsBacklog() throws Exception {
    try (KafkaProducer<String, String> producer = beginTransaction("none");
        StreamReader reader = openReader(0, 1, Map.of())) {
      producer.send(new ProducerRecord<>(topic, 0, null, "{}")).get();
      while (reader.pollStatus().backlogRecordCount().isEmpty()) {
        assertThat(reader.pollRecords(Duration.ofMillis(10), _ -> {})).isZero();
      }
      ReaderStatus status = reader.pollStatus();

      assertThat(status.backlogRecordCount()).hasValue(1);
      assertThat(status.partitions())
          .containsEntry(topic + "-0", ReaderStatus.PartitionState.BEHIND)
          .containsEntry(topic + "-1", ReaderStatus.PartitionState.CAUGHT_UP);
      assertThat(status.waitCause().orElseThrow()).contains("open transaction at offset 0");
      producer.abortTransaction();
    }
  }

  @Test
  void isNotCaughtUpByResponseThatPrecedesPause() throws InterruptedException {
    try (StreamReader reader = openReader(0, 1, Map.of())) {
      while (reader.pollStatus().backlogRecordCount().isEmpty()) {
        Thread.sleep(10);
      }
      // Exceeds the response timeout. The broker responds to the pending fetch without records.
      Thread.sleep(3100);
      sendTransaction(true, 0, "{}");

      assertThat(reader.pollStatus().partitions())
          .containsEntry(topic + "-0", ReaderStatus.PartitionState.BEHIND);
    }
  }

  @Test
  void updatesBacklogOfPausedReaderWithFullBuffer() throws InterruptedException {
    table = table.toBuilder().putOptions("properties.fetch.max.bytes", "100").build();
    try (StreamReader reader = openReader(0, 1, Map.of())) {
      for (int recordCount = 100; recordCount <= 300; recordCount += 100) {
        sendKeyedRecords(recordCount - 100, recordCount);
        while (reader.pollStatus().backlogRecordCount().orElse(0) != recordCount) {
          Thread.sleep(10);
        }
      }
      pollUntil(reader, 300);
    }
    assertThat(rows).hasSize(300).doesNotHaveDuplicates();
  }

  @Test
  void omitsTombstonesFromBoundedRead() throws IOException {
    sendTransaction(true, 0, "{\"id\":1}", null, "{\"id\":2}");
    readCommittedRows();

    assertThat(
            tables.readRows(
                table.toBuilder().putOptions("scan.bounded.mode", "latest-offset").build()))
        .extracting(List::getFirst)
        .containsExactly(1L, 2L);
  }

  @Test
  void readsEveryKeyOfTopicThatIsCompactedAfterPlanning() throws InterruptedException {
    topic += "-compacted";
    server.createTopic(
        new NewTopic(topic, 1, (short) 1)
            .configs(
                Map.of(
                    "cleanup.policy",
                    "compact",
                    "segment.ms",
                    "1",
                    "min.cleanable.dirty.ratio",
                    "0")));
    table =
        table.toBuilder()
            .putOptions("topic", topic)
            .putOptions("scan.bounded.mode", "latest-offset")
            .build();
    sendKeyedRecords(0, 1000);
    PlannedTopicRead read = new PlannedTopicRead(tables, table);
    sendKeyedRecords(1000, 1600);
    // A record in a later segment lets the cleaner process the earlier segments.
    while (tables.readRows(table).stream().anyMatch(row -> row.getFirst().equals(599L))) {
      sendKeyedRecords(1000, 1001);
      Thread.sleep(100);
    }
    rows.addAll(read.readRows(0));

    assertThat(rows.stream().map(row -> (Long) row.getFirst() % 1000).distinct()).hasSize(1000);

    TableDefinition fixedEnd =
        table.toBuilder()
            .putOptions("scan.bounded.mode", "specific-offsets")
            .putOptions("scan.bounded.specific-offsets", "partition:0,offset:1000")
            .build();
    assertFailure(ErrorCode.INPUT_CHANGED, () -> tables.readRows(fixedEnd), "compaction");
  }

  /** Sends the ids from {@code startId} to {@code endId}, exclusive, with the keys id % 1000. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendKeyedRecords(int startId, int endId) {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", server.getBootstrapServers()),
            new StringSerializer(),
            new StringSerializer())) {
      for (int id = startId; id < endId; id++) {
        producer.send(new ProducerRecord<>(topic, 0, "key" + id % 1000, "{\"id\":" + id + "}"));
      }
    }
  }

  @Test
  void keepsPositionsWhileBrokerIsUnreachable() {
    Map<String, ByteString> positions = createSource().resolveStartPositions();
    table =
        table.toBuilder()
            .putOptions("properties.bootstrap.servers", "127.0.0.1:" + LoopbackPorts.findFreePort())
            .build();

    try (StreamReader reader = openReader(0, 1, positions)) {
      assertThat(reader.pollRecords(Duration.ofMillis(10), _ -> {})).isZero();
      assertThat(reader.getPositions()).isEqualTo(positions);
      assertThat(reader.pollStatus().backlogRecordCount()).isEmpty();
    }
  }

  @Test
  void readsBoundedRangeThatEndsWithAbortedRecords() throws IOException {
    sendTransaction(true, 0, "{\"id\":1}", "{\"id\":2}", "{\"id\":3}");
    sendTransaction(false, 0, "{\"id\":4}");
    readCommittedRows();
    TableDefinition.Builder bounded =
        table.toBuilder().putOptions("scan.bounded.mode", "latest-offset");
    assertThat(tables.readRows(bounded.build()))
        .extracting(List::getFirst)
        .containsExactly(1L, 2L, 3L);

    bounded
        .putOptions("scan.bounded.mode", "specific-offsets")
        .putOptions("scan.bounded.specific-offsets", "partition:0,offset:2;partition:1,offset:0")
        .putOptions("scan.bounded.on-partial-transaction", "warn");
    bounded
        .putOptions("scan.startup.mode", "specific-offsets")
        .putOptions("scan.startup.specific-offsets", "partition:0,offset:1;partition:1,offset:0");
    assertThat(tables.readRows(bounded.build())).extracting(List::getFirst).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  @SuppressWarnings("FutureReturnValueIgnored")
  void agreesWithKafkaConsumerOnInterleavedTransactions(String compression) throws IOException {
    List<KafkaProducer<String, String>> producers =
        Stream.generate(() -> beginTransaction(compression)).limit(3).toList();
    Random random = new Random(compression.hashCode());
    for (int id = 0; id < 2000; id++) {
      KafkaProducer<String, String> producer = producers.get(random.nextInt(producers.size()));
      ProducerRecord<String, String> record =
          new ProducerRecord<>(
              topic,
              random.nextInt(2),
              "key" + id,
              "{\"id\":%d,\"name\":\"%s\"}".formatted(id, "x".repeat(random.nextInt(300))));
      record.headers().add("header", new byte[random.nextInt(3)]);
      producer.send(record);
      if (random.nextInt(30) == 0) {
        producer.flush();
      }
      if (random.nextInt(150) == 0) {
        endTransaction(producer, random.nextBoolean());
        producer.beginTransaction();
      }
    }
    producers.forEach(producer -> endTransaction(producer, true));
    producers.forEach(KafkaProducer::close);
    List<List<Object>> expectedRows = readCommittedRows();

    // Small responses cut batches off and start inside transactions.
    List<List<Object>> actualRows =
        tables.readRows(
            table.toBuilder()
                .putOptions("scan.bounded.mode", "latest-offset")
                .putOptions("properties.max.partition.fetch.bytes", "3000")
                .build());

    assertThat(actualRows)
        .hasSizeBetween(100, 1999)
        .containsExactlyInAnyOrderElementsOf(expectedRows);
  }

  @Test
  void continuesThroughBrokerRestart() throws IOException {
    sendTransaction(true, 0, "{\"id\":1}");
    try (StreamReader reader = openReader(0, 1, Map.of())) {
      pollUntil(reader, 1);
      while (reader.pollStatus().backlogRecordCount().orElse(1) > 0) {
        reader.pollRecords(Duration.ofMillis(10), _ -> {});
      }

      server.kill();
      assertThat(reader.pollRecords(Duration.ofMillis(200), _ -> {})).isZero();
      // A backlog of zero would let event time pass the unreachable partitions.
      assertThat(reader.pollRecords(Duration.ofSeconds(3), _ -> {})).isZero();
      assertThat(reader.pollStatus().waitCause().orElseThrow()).contains(topic, "unreachable");
      assertThat(reader.pollStatus().backlogRecordCount()).isEmpty();
      server.restart();
      sendTransaction(true, 0, "{\"id\":2}");

      pollUntil(reader, 2);
    }
    assertThat(rows).extracting(List::getFirst).containsExactly(1L, 2L);
  }

  @Test
  void failsWhenTopicIsRecreated() throws Exception {
    sendTransaction(true, 0, "{\"id\":1}");
    try (StreamReader reader = openReader(0, 1, Map.of())) {
      pollUntil(reader, 1);

      recreateTopic();

      assertFailure(ErrorCode.INPUT_CHANGED, () -> pollUntil(reader, 2), "created again");
    }
  }

  @Test
  void continuesInRecreatedTopicWithFewerPartitionsOnRequest() throws Exception {
    table = table.toBuilder().putOptions("scan.on-data-loss", "skip").build();
    sendKeyedRecords(0, 2);
    Map<String, ByteString> positions;
    try (StreamReader reader = openReader(0, 1, Map.of())) {
      pollUntil(reader, 2);
      positions = reader.getPositions();
    }
    admin.deleteTopics(List.of(topic)).all().get();
    server.createTopic(topic, 1);
    sendKeyedRecords(5, 8);

    try (StreamReader reader = openReader(0, 1, positions)) {
      pollUntil(reader, 5);
      assertThat(reader.getPositions()).containsEntry(topic + "-1", ByteString.EMPTY);
      assertThat(reader.pollStatus().partitions())
          .containsOnlyKeys(topic + "-0", topic + "-1")
          .containsEntry(topic + "-1", ReaderStatus.PartitionState.DELETED)
          .doesNotContainEntry(topic + "-0", ReaderStatus.PartitionState.DELETED);
    }
    assertThat(rows).extracting(List::getFirst).containsExactly(0L, 1L, 5L, 6L, 7L);
    assertThat(malformedRecords).containsExactlyInAnyOrder(topic + "-0@2: ", topic + "-1@0: ");
  }

  @Test
  void failsWhenTopicWasRecreatedBeforeRestore() throws Exception {
    Map<String, ByteString> positions = createSource().resolveStartPositions();
    recreateTopic();
    sendTransaction(true, 0, "{\"id\":1}");

    try (StreamReader reader = openReader(0, 1, positions)) {
      assertFailure(ErrorCode.INPUT_CHANGED, () -> pollUntil(reader, 1), "created again");
    }
  }

  /** Deleting the group has the effect of the broker's retention, whose minimum is a minute. */
  @Test
  void resumesEndedJobWhoseMarkerHasExpired() throws Exception {
    endJobAfterTwoCommits();
    expireMarker();
    SinkCommitter committer = createCommitter(SinkDefinition.Mode.APPEND, NEXT_TOKEN);

    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> committer.verifyCommit(new SinkCommit("other", 1, true, List.of())),
        "--resume",
        "kafka-markers-v1");
    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> committer.verifyCommit(new SinkCommit("job", 2, true, List.of())),
        "holds commit 2");
    committer.verifyCommit(new SinkCommit("job", 3, true, List.of()));
    committer.publishCommit(stageAppend("job", 3, 3));

    assertThat(readCommittedRows())
        .extracting(List::getFirst)
        .containsExactlyInAnyOrder(1L, 2L, 3L);
    expireMarker();
    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> committer.verifyCommit(new SinkCommit("job", 3, true, List.of())),
        "holds commit 3");
  }

  @Test
  void continuesRunningJobWhoseMarkerHasExpired() throws Exception {
    createCommitter(Mode.APPEND, TOKEN).publishCommit(stageAppend("job", 1, 1));
    expireMarker();
    SinkCommit commit = stageAppend("job", 2, 2);

    createCommitter(Mode.APPEND, NEXT_TOKEN).publishCommit(commit);
    createCommitter(Mode.APPEND, NEXT_TOKEN).publishCommit(commit);

    assertThat(readCommittedRows()).extracting(List::getFirst).containsExactlyInAnyOrder(1L, 2L);
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "1, 1"})
  void asksUserAboutUnconfirmedCommitWhoseMarkerAndRecordsHaveExpired(
      String lastAppliedCommit, int expectedRowCount) throws Exception {
    SinkCommit commit = stageAppend("job", 1, 1);
    createCommitter(Mode.APPEND, TOKEN).publishCommit(commit);
    expireMarker();
    RecordsToDelete allRecords = RecordsToDelete.beforeOffset(-1);
    admin
        .deleteRecords(
            Map.of(
                new TopicPartition(topic, 0), allRecords, new TopicPartition(topic, 1), allRecords))
        .all()
        .get();
    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> createCommitter(Mode.APPEND, TOKEN).publishCommit(commit),
        "sink.last-applied-commit");

    table = table.toBuilder().putOptions("sink.last-applied-commit", lastAppliedCommit).build();
    SinkCommitter committer = createCommitter(Mode.APPEND, TOKEN);
    committer.publishCommit(commit);
    committer.publishCommit(commit);
    committer.publishCommit(stageAppend("job", 2, 2));

    assertThat(readCommittedRows()).hasSize(expectedRowCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsCommitInTopicAfterItsMarkerHasExpired(boolean hasWrongStatement) throws Exception {
    SinkCommit commit = stageAppend("job", 1, 1);
    createCommitter(Mode.APPEND, TOKEN).publishCommit(commit);
    expireMarker();
    if (hasWrongStatement) {
      table = table.toBuilder().putOptions("sink.last-applied-commit", "0").build();
    }

    createCommitter(Mode.APPEND, TOKEN).publishCommit(commit);

    assertThat(readCommittedRows()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"2000, 2", "3000, 3"})
  void selectsOffsetOfTimestampBehindOpenTransaction(long delayMillis, long expectedOffset)
      throws Exception {
    long startMillis = System.currentTimeMillis();
    table =
        table.toBuilder()
            .putOptions("scan.startup.mode", "timestamp")
            .putOptions("scan.startup.timestamp-millis", Long.toString(startMillis + delayMillis))
            .build();
    try (KafkaProducer<String, String> producer = beginTransaction("none")) {
      for (long index = 0; index < 3; index++) {
        producer.send(new ProducerRecord<>(topic, 0, startMillis + 1000 * index, null, "{}")).get();
      }

      ByteString position = createSource().resolveStartPositions().get(topic + "-0");

      assertThat(KafkaRange.parseFrom(position).getStartOffset()).isEqualTo(expectedOffset);
      producer.abortTransaction();
    }
  }

  @Test
  void pinsIdentityOfSinkUnderAnotherAddress() {
    List<String> pinnedIdentities = new ArrayList<>();
    TablePins pins =
        new TablePins() {
          @Override
          public void pinTable(String tableIdentity) {
            pinnedIdentities.add(tableIdentity);
          }

          @Override
          public OptionalLong findOldestPinMillis(String tableIdentity) {
            return OptionalLong.empty();
          }
        };
    String otherAddress = server.getBootstrapServers().replace("127.0.0.1", "localhost");

    new TestTables(new ObjectStores(Map.of()), ObjectUris.toUri(directory), pins)
        .readRows(
            table.toBuilder()
                .putOptions("scan.bounded.mode", "latest-offset")
                .putOptions("properties.bootstrap.servers", otherAddress)
                .build());

    assertThat(pinnedIdentities)
        .contains(tables.createSink(table, Mode.APPEND).resolveCanonicalIdentity());
  }

  @Test
  void identifiesOversizedRecord() throws Exception {
    String longName = "x".repeat(1 << 20);
    SinkCommit commit =
        new SinkCommit(
            "job",
            1,
            true,
            tables.stageRows(
                table, Mode.APPEND, "job", List.of(createRow(1L, "a"), createRow(2L, longName))));
    SinkCommitter committer = createCommitter(Mode.APPEND, TOKEN);
    assertFailure(ErrorCode.ROW_REJECTED, () -> committer.verifyCommit(commit), "max.request.size");
    assertFailure(
        ErrorCode.ROW_REJECTED, () -> committer.publishCommit(commit), "max.request.size");

    List<RejectedRow> rejectedRows = new ArrayList<>();
    committer.publishAcceptedRows(commit, rejectedRows::addAll);

    assertThat(rejectedRows)
        .extracting(RejectedRow::content)
        .containsExactly("{\"id\":2,\"name\":\"" + longName + "\"}");
    assertThat(readCommittedRows()).containsExactly(createRow(1L, "a"));
  }

  @Test
  void rejectsEarlierAttemptOfSameEpoch() throws Exception {
    SinkCommitter staleCommitter = createCommitter(Mode.APPEND, TOKEN);
    staleCommitter.publishCommit(stageAppend("job", 1, 1));

    createCommitter(Mode.APPEND, new FencingToken(TOKEN.clusterId(), TOKEN.epoch(), 7))
        .fenceTable();

    assertFailure(
        ErrorCode.STALE_EPOCH,
        () -> staleCommitter.publishCommit(stageAppend("job", 2, 2)),
        "attempt 7");
    createCommitter(Mode.APPEND, NEXT_TOKEN).publishCommit(stageAppend("job", 2, 3));
    assertThat(readCommittedRows()).extracting(List::getFirst).containsExactlyInAnyOrder(1L, 3L);
  }

  @Test
  void continuesFromEpochAndMarkerWithoutAttempt() throws Exception {
    TopicPartition partition = new TopicPartition(topic, 0);
    admin
        .alterConsumerGroupOffsets(
            "keelson-v1-" + topic + "-epoch-cluster", Map.of(partition, new OffsetAndMetadata(2)))
        .all()
        .get();
    admin
        .alterConsumerGroupOffsets(
            "keelson-v1-" + topic + "-stream", Map.of(partition, new OffsetAndMetadata(5, "0 job")))
        .all()
        .get();

    assertFailure(
        ErrorCode.STALE_EPOCH,
        createCommitter(Mode.APPEND, TOKEN)::fenceTable,
        "epoch 2, attempt 0");
    SinkCommitter committer = createCommitter(Mode.APPEND, NEXT_TOKEN);
    committer.publishCommit(new SinkCommit("job", 5, true, List.of()));
    committer.verifyCommit(new SinkCommit("job", 6, true, List.of()));
    committer.publishCommit(stageAppend("job", 6, 1));

    assertThat(readCommittedRows()).containsExactly(createRow(1L, "row"));
  }

  @Test
  @SuppressWarnings("removal")
  void doesNotTakeMarkerInOpenTransactionForAbsent() {
    SinkCommitter committer = createCommitter(SinkDefinition.Mode.APPEND, TestTables.TOKEN);
    SinkCommit commit = stageAppend("job", 1, 1);
    committer.publishCommit(commit);

    try (KafkaProducer<String, String> producer = beginTransaction("none")) {
      producer.sendOffsetsToTransaction(
          Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(2)),
          new ConsumerGroupMetadata("keelson-v1-" + topic + "-stream"));

      assertFailure(
          ErrorCode.SERVICE_UNAVAILABLE, () -> committer.verifyCommit(commit), "open transaction");
      producer.abortTransaction();
    }
  }

  @Test
  void submissionOfABatchJobFencesNoPublisher() throws Exception {
    createCommitter(Mode.APPEND, TOKEN).publishCommit(stageAppend("job", 1, 1));
    String transactionalId = "keelson-v1-" + topic + "-epoch-cluster";
    Callable<Integer> epochReader =
        () ->
            admin
                .describeTransactions(List.of(transactionalId))
                .description(transactionalId)
                .get()
                .producerEpoch();
    int producerEpoch = epochReader.call();

    createCommitter(Mode.APPEND, NEXT_TOKEN)
        .verifySubmission(new SinkCommit("batch", 1, false, List.of()));

    assertThat(epochReader.call()).isEqualTo(producerEpoch);
  }

  @Test
  @SuppressWarnings("removal")
  void resumeAbortsTheTransactionThatAnEndedJobLeftOpen() throws Exception {
    createCommitter(Mode.APPEND, TOKEN).publishCommit(stageAppend("job", 1, 1));
    SinkCommitter committer = createCommitter(Mode.APPEND, NEXT_TOKEN);

    try (KafkaProducer<String, String> producer =
        beginTransaction("none", "keelson-v1-" + topic + "-epoch-cluster")) {
      producer.sendOffsetsToTransaction(
          Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(2, "0 job")),
          new ConsumerGroupMetadata("keelson-v1-" + topic + "-stream"));

      committer.verifyCommit(new SinkCommit("job", 2, true, List.of()));
    }

    committer.publishCommit(stageAppend("job", 2, 2));
    assertThat(readCommittedRows()).extracting(List::getFirst).containsExactlyInAnyOrder(1L, 2L);
  }

  @Test
  void repairsHangingMarkerOfCommittedTransaction() throws Exception {
    createCommitter(Mode.APPEND, TOKEN).publishCommit(stageAppend("job", 1, 1));
    SinkCommit commit = stageAppend("job", 2, 2);
    createCommitter(Mode.APPEND, TOKEN).publishCommit(commit);
    createCommitter(Mode.APPEND, TOKEN).fenceTable();
    admin
        .alterConsumerGroupOffsets(
            "keelson-v1-" + topic + "-stream",
            Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(1, "0 job")))
        .all()
        .get();
    HangingMarkers.writeMarker(server, topic, commit);

    SinkCommitter committer = createCommitter(Mode.APPEND, NEXT_TOKEN);
    committer.verifyCommit(new SinkCommit("job", 3, true, List.of()));
    committer.publishCommit(commit);
    committer.publishCommit(stageAppend("job", 3, 3));

    assertThat(readCommittedRows())
        .extracting(List::getFirst)
        .containsExactlyInAnyOrder(1L, 2L, 3L);
  }

  @Test
  void repairsHangingMarkerOfAbortedTransaction() throws Exception {
    createCommitter(Mode.APPEND, TOKEN).publishCommit(stageAppend("job", 1, 1));
    SinkCommit commit = stageAppend("job", 2, 2);
    try (KafkaProducer<String, String> producer = beginTransaction("none");
        Stream<Path> files = Files.walk(directory)) {
      long offset =
          producer.send(new ProducerRecord<>(topic, 1, null, "{\"id\":2}")).get().offset();
      producer.abortTransaction();
      Path firstIntent =
          files
              .filter(file -> file.toString().matches(".*/kafka-intents-v1/.*/job/1-.*"))
              .findFirst()
              .orElseThrow();
      Files.writeString(
          firstIntent.resolveSibling(
              "2-%d-1-%d".formatted(CommitMarker.ofCommit(commit).digest(), offset)),
          "2");
    }
    HangingMarkers.writeMarker(server, topic, commit);

    createCommitter(Mode.APPEND, NEXT_TOKEN).publishCommit(commit);

    assertThat(readCommittedRows()).extracting(List::getFirst).containsExactlyInAnyOrder(1L, 2L);
  }

  @Test
  @SuppressWarnings("removal")
  void doesNotRepairMarkerInOpenTransactionOfAnotherCluster() throws Exception {
    SinkCommitter streamCommitter = createCommitter(Mode.APPEND, TOKEN);
    streamCommitter.publishCommit(stageAppend("job", 1, 1));
    SinkCommit commit = stageAppend("job", 2, 2);
    TestTables otherCluster = new TestTables(directory.resolve("other-storage"));
    try (KafkaProducer<String, String> producer = beginTransaction("none");
        SinkCommitter batchCommitter =
            otherCluster
                .createSink(table, Mode.APPEND)
                .createCommitter(new FencingToken("other", 1))) {
      producer.send(new ProducerRecord<>(topic, 1, null, "{\"id\":2}")).get();
      producer.sendOffsetsToTransaction(
          Map.of(
              new TopicPartition(topic, 0),
              new OffsetAndMetadata(2, CommitMarker.ofCommit(commit).digest() + " job")),
          new ConsumerGroupMetadata("keelson-v1-" + topic + "-stream"));
      batchCommitter.fenceTable();
      producer.commitTransaction();
    }

    streamCommitter.publishCommit(commit);

    assertThat(readCommittedRows()).extracting(List::getFirst).containsExactlyInAnyOrder(1L, 2L);
  }

  /** The broker applies max.message.bytes to a batch again after it has decompressed it. */
  @Test
  void sendsEachRecordOnceToTopicThatDecompressesBatches() throws Exception {
    topic += "-uncompressed";
    server.createTopic(
        new NewTopic(topic, 2, (short) 1)
            .configs(Map.of("compression.type", "uncompressed", "max.message.bytes", "20000")));
    table =
        table.toBuilder()
            .putOptions("topic", topic)
            .putOptions("properties.max.request.size", "20000")
            .build();

    createCommitter(Mode.APPEND, TOKEN)
        .publishCommit(stageAppend("job", 1, LongStream.range(0, 200_000).toArray()));

    assertThat(
            readCommittedRows().stream().mapToLong(row -> (Long) row.getFirst()).sorted().toArray())
        .isEqualTo(LongStream.range(0, 200_000).toArray());
  }

  @Test
  void refusesToResumeOntoRecreatedTopic() throws Exception {
    endJobAfterTwoCommits();
    expireMarker();
    recreateTopic();

    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () ->
            createCommitter(SinkDefinition.Mode.APPEND, NEXT_TOKEN)
                .verifyCommit(new SinkCommit("job", 3, true, List.of())),
        "holds commit 0");
  }

  @ParameterizedTest
  @CsvSource({"cleanup.policy,compact,PRIMARY KEY", "max.message.bytes,5000,max.request.size"})
  void refusesTopicThatWouldRejectDecidedRecords(
      String key, String value, String expectedFragment) {
    String name = topic + "-configured";
    server.createTopic(new NewTopic(name, 1, (short) 1).configs(Map.of(key, value)));
    table = table.toBuilder().putOptions("topic", name).build();

    assertFailure(
        ErrorCode.INVALID_OPTION,
        () ->
            createCommitter(SinkDefinition.Mode.APPEND, TestTables.TOKEN)
                .verifyCommit(stageAppend("job", 1, 1)),
        expectedFragment);
  }

  @Test
  void namesTransactionTimeoutThatBrokerRefuses() {
    table = table.toBuilder().putOptions("properties.transaction.timeout.ms", "3600000").build();

    assertFailure(
        ErrorCode.INVALID_OPTION,
        () -> createCommitter(Mode.APPEND, TOKEN).verifyCommit(stageAppend("job", 1)),
        "transaction.max.timeout.ms");
  }

  @Test
  void namesMissingTopicAndReservedOptions() {
    TableDefinition uncommitted =
        table.toBuilder().putOptions("properties.isolation.level", "read_uncommitted").build();
    assertFailure(
        ErrorCode.INVALID_OPTION,
        () -> tables.createSource(uncommitted),
        "properties.isolation.level");

    table = table.toBuilder().putOptions("topic", "absent").build();
    assertFailure(ErrorCode.PATH_NOT_FOUND, createSource()::resolveStartPositions, "absent");
    assertFailure(
        ErrorCode.PATH_NOT_FOUND,
        createCommitter(SinkDefinition.Mode.APPEND, TestTables.TOKEN)::fenceTable,
        "absent");
  }

  private void recreateTopic() throws Exception {
    admin.deleteTopics(List.of(topic)).all().get();
    server.createTopic(topic, 2);
  }

  private void endJobAfterTwoCommits() {
    SinkCommitter committer = createCommitter(SinkDefinition.Mode.APPEND, TestTables.TOKEN);
    committer.publishCommit(stageAppend("job", 1, 1));
    committer.publishCommit(stageAppend("job", 2, 2));
    committer.deleteStagedData("job", List.of());
  }

  private TableSource.Unbounded createSource() {
    return (TableSource.Unbounded) tables.createSource(table);
  }

  private StreamReader openReader(
      int readerIndex, int readerCount, Map<String, ByteString> positions) {
    return createSource()
        .openReader(
            new int[] {0},
            readerIndex,
            readerCount,
            positions,
            (partition, offset, record, _) ->
                malformedRecords.add(partition + "@" + offset + ": " + new String(record, UTF_8)));
  }

  private void pollUntil(StreamReader reader, int rowCount) {
    while (rows.size() < rowCount) {
      reader.pollRecords(
          Duration.ofMillis(10),
          batch -> rows.addAll(ColumnValues.getRows(List.of(DataType.BIGINT), batch)));
    }
  }

  /**
   * Includes open transactions, whose markers the broker writes after it acknowledges the commit.
   */
  private static Map<TopicPartition, Long> readLogEndOffsets(List<TopicPartition> partitions) {
    Map<String, Object> configuration = Map.of("bootstrap.servers", server.getBootstrapServers());
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(configuration, new StringDeserializer(), new StringDeserializer())) {
      return consumer.endOffsets(partitions);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendTransaction(boolean commits, int partition, String... values) {
    try (KafkaProducer<String, String> producer = beginTransaction("none")) {
      Arrays.stream(values)
          .forEach(value -> producer.send(new ProducerRecord<>(topic, partition, null, value)));
      endTransaction(producer, commits);
    }
  }

  private static KafkaProducer<String, String> beginTransaction(String compression) {
    return beginTransaction(compression, UUID.randomUUID().toString());
  }

  private static KafkaProducer<String, String> beginTransaction(
      String compression, String transactionalId) {
    Map<String, Object> configuration =
        Map.of(
            "bootstrap.servers",
            server.getBootstrapServers(),
            "transactional.id",
            transactionalId,
            "compression.type",
            compression);
    KafkaProducer<String, String> producer =
        new KafkaProducer<>(configuration, new StringSerializer(), new StringSerializer());
    producer.initTransactions();
    producer.beginTransaction();
    return producer;
  }

  private static void endTransaction(KafkaProducer<String, String> producer, boolean commits) {
    producer.flush();
    if (commits) {
      producer.commitTransaction();
    } else {
      producer.abortTransaction();
    }
  }
}
