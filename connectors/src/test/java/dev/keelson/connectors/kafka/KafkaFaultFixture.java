package dev.keelson.connectors.kafka;

import static dev.keelson.connectors.TestTables.TOKEN;
import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.CharMatcher;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.connector.KafkaHangingTransaction;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.publish.WriteTracker;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Broker 1 is the coordinator and leads partition 0 of the sink, and broker 2 leads partition 1.
 */
@Timeout(180)
abstract class KafkaFaultFixture {
  /** This many records without a key reach both partitions. */
  static final int ROW_COUNT = 3000;

  static RequestProxy proxy;
  static KafkaServer first;
  static KafkaServer second;
  static Admin admin;

  @TempDir Path directory;
  final String topic = "t" + UUID.randomUUID();
  TestTables tables;
  TableDefinition table;

  @BeforeAll
  static void startBrokers() throws Exception {
    int controllerPort = LoopbackPorts.findFreePort();
    String properties =
        """
        controller.quorum.voters=1@127.0.0.1:%d
        broker.heartbeat.interval.ms=200
        log.cleaner.backoff.ms=100
        replica.lag.time.max.ms=3000
        """
            .formatted(controllerPort);
    proxy = new RequestProxy();
    first =
        KafkaServer.start(
            port ->
                properties
                    + "listeners=PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d\n"
                        .formatted(port, controllerPort)
                    + proxy.attachBroker(port));
    for (String name : List.of("__consumer_offsets", "__transaction_state")) {
      first.createTopic(
          new NewTopic(name, 1, (short) 1).configs(Map.of("cleanup.policy", "compact")));
    }
    second =
        KafkaServer.start(
            port ->
                properties
                    + "node.id=2\nprocess.roles=broker\nlisteners=PLAINTEXT://127.0.0.1:"
                    + port);
    admin = first.createAdmin();
  }

  @AfterAll
  static void stopBrokers() throws IOException {
    admin.close(Duration.ZERO);
    second.close();
    first.close();
    proxy.close();
  }

  @BeforeEach
  void createTable() throws Exception {
    createTopic();
    tables = new TestTables(directory);
    table =
        TestTables.defineTable(
            List.of(new Field("id", DataType.BIGINT)),
            "connector",
            "kafka",
            "topic",
            topic,
            "properties.bootstrap.servers",
            first.getBootstrapServers());
  }

  void configureTopic(Map<String, String> properties) throws Exception {
    admin
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.TOPIC, topic),
                properties.entrySet().stream()
                    .map(
                        entry ->
                            new AlterConfigOp(
                                new ConfigEntry(entry.getKey(), entry.getValue()),
                                AlterConfigOp.OpType.SET))
                    .toList()))
        .all()
        .get();
  }

  /** Rolls the segment with aborted records, until the cleaner has removed the first record. */
  void compactPartition(TopicPartition partition) throws Exception {
    configureTopic(
        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    try (KafkaProducer<String, String> producer =
            createProducer(Map.of("transactional.id", topic));
        KafkaConsumer<String, String> consumer =
            new KafkaConsumer<>(
                Map.of("bootstrap.servers", first.getBootstrapServers()),
                new StringDeserializer(),
                new StringDeserializer())) {
      producer.initTransactions();
      consumer.assign(List.of(partition));
      boolean hasOriginalRecords = true;
      while (hasOriginalRecords || consumer.position(partition) == 0) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(topic, partition.partition(), "key", "-1")).get();
        producer.abortTransaction();
        Thread.sleep(100);
        consumer.seekToBeginning(List.of(partition));
        hasOriginalRecords =
            consumer.poll(Duration.ofMillis(300)).records(partition).stream()
                .anyMatch(record -> !record.key().equals("key"));
      }
    }
  }

  static KafkaProducer<String, String> createProducer(Map<String, Object> properties) {
    Map<String, Object> configuration = new HashMap<>(properties);
    configuration.put("bootstrap.servers", first.getBootstrapServers());
    return new KafkaProducer<>(configuration, new StringSerializer(), new StringSerializer());
  }

  /** Stores what the first leader of partition 1 reports if it lacks the first commit marker. */
  void addHangingReport() throws IOException {
    writeHangingFile(
        KafkaHangingTransaction.newBuilder()
            .putFirstOffsets(1, 0)
            .putLeaderEpochs(1, 0)
            .setIsCommitted(true)
            .build()
            .toByteArray());
  }

  private Path writeHangingFile(byte[] content) throws IOException {
    return Files.write(
        Files.createDirectories(findFiles("/checked").getFirst().resolveSibling("hanging"))
            .resolve("transaction"),
        content);
  }

  /** An invalid file ends the attempt after all partitions have their commit markers. */
  void leaveUnconfirmedCommit(SinkCommit commit) throws IOException {
    List<Path> invalidFiles = new CopyOnWriteArrayList<>();
    injectBeforeCommit(() -> invalidFiles.add(writeHangingFile(new byte[] {-1})));
    assertThatThrownBy(() -> publishCommit(commit)).isInstanceOf(KeelsonException.class);
    Files.delete(invalidFiles.getFirst());
  }

  SinkCommit withdrawWrite(SinkCommit commit) {
    WriteTracker tracker =
        new WriteTracker() {
          @Override
          public void reportAbsent() {}

          @Override
          public void beginWrite() {
            throw new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, topic);
          }
        };
    return new SinkCommit("job", 1, true, commit.pendingWrites(), 1, tracker);
  }

  void leaveHangingCommit(SinkCommit commit) throws Exception {
    injectBeforeCommit(
        () -> {
          stopSecondBroker();
          return true;
        });
    try {
      assertAttemptFails(commit);
    } finally {
      restartSecondBroker();
    }
  }

  /** A committer that has not been used before makes only one attempt. */
  void assertAttemptFails(SinkCommit commit) {
    try (SinkCommitter committer = createCommitter()) {
      assertFailure(ErrorCode.SERVICE_UNAVAILABLE, () -> committer.publishCommit(commit), topic);
    }
  }

  void injectBeforeCommit(Callable<Boolean> fault) {
    injectAfterRecords(ApiKeys.END_TXN, fault);
  }

  /** The producer's timeout is raised, so that it outlasts a fault that restarts a broker. */
  void injectAfterRecords(ApiKeys request, Callable<Boolean> fault) {
    table =
        table.toBuilder()
            .putOptions("properties.max.block.ms", "100000")
            .putOptions("properties.request.timeout.ms", "100000")
            .putOptions("properties.default.api.timeout.ms", "100000")
            .build();
    proxy.injectFault(
        ApiKeys.PRODUCE,
        () -> {
          proxy.injectFault(request, fault);
          return true;
        });
  }

  void createTopic() throws Exception {
    first.createTopic(new NewTopic(topic, Map.of(0, List.of(1), 1, List.of(2))));
    waitForLeaderCount(2);
  }

  void stopSecondBroker() throws Exception {
    second.stop();
    waitForLeaderCount(1);
    second.kill();
  }

  void restartSecondBroker() throws Exception {
    second.restart();
    waitForLeaderCount(2);
  }

  /** Each request may reach either broker, so several consecutive responses must agree. */
  void waitForLeaderCount(int expectedCount) throws InterruptedException {
    for (int matchCount = 0; matchCount < 10; ) {
      List<TopicPartitionInfo> partitions =
          admin
              .describeTopics(List.of(topic))
              .topicNameValues()
              .values()
              .iterator()
              .next()
              .toCompletionStage()
              .thenApply(description -> description.partitions())
              .exceptionally(_ -> List.of())
              .toCompletableFuture()
              .join();
      long leaderCount =
          partitions.stream()
              .filter(partition -> partition.leader() != null && !partition.leader().isEmpty())
              .count();
      matchCount = leaderCount == expectedCount ? matchCount + 1 : 0;
      Thread.sleep(10);
    }
  }

  void abortTransaction() throws Exception {
    admin.fenceProducers(List.of("keelson-v1-" + topic + "-epoch-cluster")).all().get();
  }

  /** Does what kafka-transactions.sh does. */
  static void abortHangingTransaction(TopicPartition partition) throws Exception {
    ProducerState producer =
        admin
            .describeProducers(List.of(partition))
            .partitionResult(partition)
            .get()
            .activeProducers()
            .getFirst();
    admin
        .abortTransaction(
            new AbortTransactionSpec(
                partition,
                producer.producerId(),
                (short) producer.producerEpoch(),
                producer.coordinatorEpoch().orElse(0)))
        .all()
        .get();
  }

  void deleteRecords(int... partitionIndexes) throws Exception {
    for (int index : partitionIndexes) {
      admin
          .deleteRecords(Map.of(new TopicPartition(topic, index), RecordsToDelete.beforeOffset(-1)))
          .all()
          .get();
    }
  }

  SinkCommitter createCommitter() {
    return tables.createSink(table, Mode.APPEND).createCommitter(TOKEN);
  }

  /** Publishes as a new publisher does. */
  void publishCommit(SinkCommit commit) {
    try (SinkCommitter committer = createCommitter()) {
      committer.fenceTable();
      committer.publishCommit(commit);
    }
  }

  SinkCommit stageCommit(long sequenceNumber, boolean isStream, long firstId) {
    List<List<Object>> rows =
        listIds(ROW_COUNT).stream().map(id -> createRow(firstId + id)).toList();
    return new SinkCommit(
        "job", sequenceNumber, isStream, tables.stageRows(table, Mode.APPEND, "job", rows));
  }

  static List<Long> listIds(int count) {
    return LongStream.range(0, count).boxed().toList();
  }

  List<Path> findFiles(String pathFragment) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(
              file ->
                  Files.isRegularFile(file)
                      && ("/" + directory.relativize(file)).contains(pathFragment))
          .toList();
    }
  }

  List<Long> readIds() {
    return readRecords().stream()
        .map(record -> Long.valueOf(CharMatcher.anyOf("-0123456789").retainFrom(record.value())))
        .sorted()
        .toList();
  }

  /** Returns what a {@code read_committed} consumer sees now. */
  List<ConsumerRecord<String, String>> readRecords() {
    return readRecords(first, topic);
  }

  static List<ConsumerRecord<String, String>> readRecords(KafkaServer server, String topic) {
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
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(configuration, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(
          consumer.partitionsFor(topic).stream()
              .map(partition -> new TopicPartition(topic, partition.partition()))
              .toList());
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.assignment());
      List<ConsumerRecord<String, String>> records = new ArrayList<>();
      while (endOffsets.entrySet().stream()
          .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
        consumer.poll(Duration.ofMillis(10)).forEach(records::add);
      }
      return records;
    }
  }
}
