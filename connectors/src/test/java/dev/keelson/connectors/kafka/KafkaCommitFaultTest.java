package dev.keelson.connectors.kafka;

import static dev.keelson.connectors.TestTables.TOKEN;
import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.kafka.metadata.OffsetSelector;
import dev.keelson.protocol.connector.KafkaHangingTransaction;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Split;
import dev.keelson.spi.TablePins;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.publish.WriteTracker;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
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
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Broker 1 is the coordinator and leads partition 0 of the sink, and broker 2 leads partition 1.
 */
@Timeout(180)
class KafkaCommitFaultTest {
  /** This many records without a key reach both partitions. */
  private static final int ROW_COUNT = 3000;

  private static RequestProxy proxy;
  private static KafkaServer first;
  private static KafkaServer second;
  private static Admin admin;

  @TempDir private Path directory;
  private final String topic = "t" + UUID.randomUUID();
  private TestTables tables;
  private TableDefinition table;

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

  @ParameterizedTest
  @CsvSource({"false, false", "true, true"})
  void resendsOnlyThePartitionThatGotNoCommitMarker(boolean isStream, boolean deletesRecords)
      throws Exception {
    SinkCommit commit = stageCommit(1, isStream, 0);
    leaveHangingCommit(commit);
    List<Long> ids = new ArrayList<>();
    if (deletesRecords) {
      ids.addAll(readIds());
      deleteRecords(0);
    }

    publishCommit(commit);
    publishCommit(commit);

    ids.addAll(readIds());
    assertThat(ids.stream().sorted().toList()).isEqualTo(listIds(ROW_COUNT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendsThePartitionThatAnOperatorHasAborted(boolean isCompacted) throws Exception {
    if (isCompacted) {
      table = table.toBuilder().addPrimaryKey("id").build();
    }
    SinkCommit commit = stageCommit(1, true, 0);
    leaveHangingCommit(commit);
    TopicPartition partition = new TopicPartition(topic, 1);
    abortHangingTransaction(partition);
    if (isCompacted) {
      compactPartition(partition);
    }

    publishCommit(commit);

    assertThat(readIds()).isEqualTo(listIds(ROW_COUNT));
  }

  @Test
  void abortsATransactionWhoseProducerIdTheCoordinatorHasForgotten() {
    SinkCommit commit = stageCommit(1, true, 0);
    injectBeforeCommit(
        () -> {
          first.kill();
          first.truncateLog("__transaction_state", 0);
          first.restart();
          return false;
        });
    assertAttemptFails(commit);

    publishCommit(commit);

    assertThat(readIds()).isEqualTo(listIds(ROW_COUNT));
  }

  @Test
  void abortsTheOpenTransactionOfAnEndedJob() throws Exception {
    assertAttemptFails(withdrawWrite(stageCommit(1, true, 0)));
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      producer.send(new ProducerRecord<>(topic, 0, "key", "-1")).get();
    }
    assertThat(readIds()).isEmpty();

    try (SinkCommitter committer = createCommitter()) {
      committer.abortPendingWrites(false);
    }

    assertThat(readIds()).containsExactly(-1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherClusterKeepsKeysInTheirPartitionsWhenTopicGrows(boolean hasGroupExpired)
      throws Exception {
    table = table.toBuilder().addPrimaryKey("id").build();
    publishCommit(stageCommit(1, false, 0));
    List<ConsumerRecord<String, String>> records = readRecords();
    if (hasGroupExpired) {
      admin.deleteConsumerGroups(List.of("keelson-v1-" + topic + "-keys")).all().get();
    } else {
      deleteRecords(0, 1);
    }
    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(3))).all().get();
    waitForLeaderCount(3);
    tables = new TestTables(directory.resolve("other"));

    publishCommit(stageCommit(1, true, 0));

    records.addAll(readRecords());
    assertThat(records.stream().map(record -> record.key() + record.partition()).distinct().count())
        .isEqualTo(ROW_COUNT);
  }

  @Test
  void usesAllPartitionsBesideAKeyThatLibrdkafkaHasAssigned() throws Exception {
    table = table.toBuilder().addPrimaryKey("id").build();
    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(12))).all().get();
    waitForLeaderCount(12);
    int partitionIndex = (int) (Hashing.crc32().hashString("test0", UTF_8).padToLong() % 12);
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      producer.send(new ProducerRecord<>(topic, partitionIndex, "test0", "-1")).get();
    }

    publishCommit(stageCommit(1, false, 0));

    assertThat(readRecords().stream().map(ConsumerRecord::partition).distinct()).hasSize(12);
  }

  @Test
  void keepsAJsonKeyThatMatchesCrc32InItsPartition() throws Exception {
    table = table.toBuilder().addPrimaryKey("id").build();
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      producer.send(new ProducerRecord<>(topic, 0, "{\"id\":6}", "6")).get();
    }

    publishCommit(stageCommit(1, false, 0));

    assertThat(readRecords().stream().map(ConsumerRecord::partition).distinct()).containsExactly(0);
  }

  @Test
  void batchReadIncludesACommitBehindAnotherProducersTransaction() throws Exception {
    TableDefinition boundedTable =
        table.toBuilder().putOptions("scan.bounded.mode", "latest-offset").build();
    IntSupplier read;
    try (KafkaProducer<String, String> producer =
        createProducer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(topic, 0, "key", "-1")).get();
      assertThat(tables.readRows(boundedTable)).isEmpty();
      publishCommit(stageCommit(1, false, 0));
      read = planBatchRead();
      producer.abortTransaction();
    }

    assertThat(read.getAsInt()).isEqualTo(ROW_COUNT);
  }

  @Test
  void batchReadsBesideAStreamJobSeeOnlyWholeCommits() throws Exception {

    List<IntSupplier> reads = new CopyOnWriteArrayList<>();
    try (SinkCommitter committer = createCommitter()) {
      committer.publishCommit(stageCommit(1, true, 0));
      injectBeforeCommit(() -> reads.add(planBatchRead()));
      committer.publishCommit(stageCommit(2, true, ROW_COUNT));
      FutureTask<IntSupplier> planning = planBatchReadBetweenMarkers();
      committer.publishCommit(stageCommit(3, true, 2L * ROW_COUNT));
      reads.add(planning.get());
    }

    assertThat(reads.stream().map(IntSupplier::getAsInt)).containsExactly(ROW_COUNT, 3 * ROW_COUNT);
  }

  /** Delays the markers of broker 1, so that the read starts when only broker 2 has its markers. */
  private FutureTask<IntSupplier> planBatchReadBetweenMarkers() {
    FutureTask<IntSupplier> planning = new FutureTask<>(this::planBatchRead);
    injectAfterRecords(
        ApiKeys.WRITE_TXN_MARKERS,
        () -> {
          waitForTransactionMarker(1);
          CountDownLatch requestLatch = new CountDownLatch(3);
          countOffsetRequests(requestLatch);
          Thread.startVirtualThread(planning);
          var _ = requestLatch.await(5, TimeUnit.SECONDS);
          return true;
        });
    return planning;
  }

  /** The last counted request waits for the marker that {@code latch} releases. */
  private void countOffsetRequests(CountDownLatch latch) {
    proxy.injectFault(
        ApiKeys.LIST_OFFSETS,
        () -> {
          latch.countDown();
          if (latch.getCount() > 0) {
            countOffsetRequests(latch);
          } else {
            waitForTransactionMarker(0);
          }
          return true;
        });
  }

  private void waitForTransactionMarker(int partitionIndex) throws Exception {
    List<TopicPartition> partitions = List.of(new TopicPartition(topic, partitionIndex));
    while (!OffsetSelector.selectLatest()
        .selectOffsets(admin, partitions)
        .equals(OffsetSelector.selectHighWatermark().selectOffsets(admin, partitions))) {
      Thread.sleep(1);
    }
  }

  @Test
  void batchReadAwaitsTheRemainingMarkersOfAnotherProducer() throws Exception {
    FutureTask<IntSupplier> planning = planBatchReadBetweenMarkers();
    try (KafkaProducer<String, String> producer =
        createProducer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      producer.beginTransaction();
      for (int index = 0; index < 2; index++) {
        producer.send(new ProducerRecord<>(topic, index, "key", "{}")).get();
      }
      producer.commitTransaction();
    }

    assertThat(planning.get().getAsInt()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchReadAwaitsTheRepairOfAHangingCommit(boolean isAborted) throws Exception {
    SinkCommit commit = stageCommit(1, true, 0);
    leaveHangingCommit(commit);
    if (isAborted) {
      abortHangingTransaction(new TopicPartition(topic, 1));
    }
    CompletableFuture<IntSupplier> planning = CompletableFuture.supplyAsync(this::planBatchRead);
    Thread.sleep(1500);

    publishCommit(commit);

    assertThat(planning.get().getAsInt()).isEqualTo(ROW_COUNT);
  }

  @Test
  void batchReadNeedsNoConfirmationOfACommitThatEndedInAllPartitions() throws Exception {
    leaveUnconfirmedCommit(stageCommit(1, true, 0));

    assertThat(planBatchRead().getAsInt()).isEqualTo(ROW_COUNT);
  }

  /** This is the expected failure of the known issue commits-6. A fix gives 0 or 2 rows. */
  @Test
  void batchReadSplitsOverlappingTransactionsOfOtherProducers() throws Exception {
    try (KafkaProducer<String, String> producer =
            createProducer(Map.of("transactional.id", topic));
        KafkaProducer<String, String> openProducer =
            createProducer(Map.of("transactional.id", topic + "-open"))) {
      for (KafkaProducer<String, String> sender : List.of(producer, openProducer)) {
        sender.initTransactions();
        sender.beginTransaction();
        sender.send(new ProducerRecord<>(topic, 0, "key", "{}")).get();
      }
      producer.send(new ProducerRecord<>(topic, 0, "key", "{}")).get();
      producer.commitTransaction();

      assertThat(planBatchRead().getAsInt()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false", "true, true"})
  void compactedReadBesideAnotherTableKeepsItsEndOrFails(boolean rollsSegment, boolean addsKeys)
      throws Exception {
    publishAfterCompaction();
    tables =
        new TestTables(
            new ObjectStores(Map.of()),
            ObjectUris.toUri(directory),
            new TablePins() {
              @Override
              public void pinTable(String tableIdentity) {}

              @Override
              public boolean sharesWriterWithOtherInput(String tableIdentity) {
                return true;
              }

              @Override
              public OptionalLong findOldestPinMillis(String tableIdentity) {
                return OptionalLong.empty();
              }
            });
    configureTopic(
        Map.of("segment.ms", rollsSegment ? "1" : "3600000", "min.compaction.lag.ms", "3600000"));
    // Broker 2 applies the metadata log in order.
    second.createTopic("t" + UUID.randomUUID(), 1);
    IntSupplier read = planBatchRead();

    publishCommit(stageCommit(2, true, addsKeys ? ROW_COUNT : 0));

    if (rollsSegment && addsKeys) {
      assertFailure(ErrorCode.INPUT_CHANGED, read::getAsInt, "other tables");
    } else {
      assertThat(read.getAsInt()).isEqualTo(ROW_COUNT);
    }
  }

  /** Leaves an offset gap before commit 1 in partition 1. */
  private void publishAfterCompaction() throws Exception {
    table = table.toBuilder().addPrimaryKey("id").build();
    SinkCommit commit = stageCommit(1, true, 0);
    injectBeforeCommit(
        () -> {
          abortTransaction();
          return true;
        });
    assertAttemptFails(commit);
    deleteRecords(0);
    compactPartition(new TopicPartition(topic, 1));
    publishCommit(commit);
  }

  @Test
  void resolutionCommitsThePartitionThatGotNoCommitMarker() throws Exception {
    SinkCommit commit = stageCommit(1, true, 0);
    leaveHangingCommit(commit);

    try (SinkCommitter committer = createCommitter()) {
      committer.abortPendingWrites(true);
    }

    assertThat(readIds().size()).isEqualTo(ROW_COUNT);
    publishCommit(commit);
    assertThat(readIds().size()).isEqualTo(ROW_COUNT);
  }

  @Test
  void compactedReadContinuesToTheSameCommitInAllPartitions() throws Exception {
    publishAfterCompaction();
    IntSupplier read = planBatchRead();

    publishCommit(stageCommit(2, true, ROW_COUNT));

    assertThat(read.getAsInt()).isEqualTo(2 * ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void asksForTheOutcomeOfExpiredRecordsThatAnOperatorMayHaveAborted(boolean isResent)
      throws Exception {
    SinkCommit commit = stageCommit(1, true, 0);
    leaveHangingCommit(commit);
    abortHangingTransaction(new TopicPartition(topic, 1));
    deleteRecords(1);
    List<Long> committedIds = readIds();

    assertFailure(ErrorCode.SINK_CONFLICT, () -> publishCommit(commit), "partitions [1]");

    table = table.toBuilder().putOptions("sink.last-applied-commit", isResent ? "0" : "1").build();
    publishCommit(commit);
    assertThat(readIds()).isEqualTo(isResent ? listIds(ROW_COUNT) : committedIds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotResendExpiredRecordsBesideThoseThatAnOperatorHasAborted(boolean failsFirstRepair)
      throws Exception {
    SinkCommit commit = stageCommit(1, true, 0);
    leaveHangingCommit(commit);
    abortHangingTransaction(new TopicPartition(topic, 1));
    if (failsFirstRepair) {
      assertAttemptFails(withdrawWrite(commit));
    }
    List<Long> ids = new ArrayList<>(readIds());
    deleteRecords(0);

    publishCommit(commit);

    ids.addAll(readIds());
    assertThat(ids.size()).isEqualTo(ROW_COUNT);
  }

  @Test
  void doesNotResendExpiredRecordsThatAFormerLeaderReportedAsHanging() throws Exception {
    SinkCommit commit = stageCommit(1, true, 0);
    leaveUnconfirmedCommit(commit);
    stopSecondBroker();
    restartSecondBroker();
    addHangingReport();
    deleteRecords(1);

    assertFailure(ErrorCode.SINK_CONFLICT, () -> publishCommit(commit), "partitions [1]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAfterItsRecordsHaveExpiredIfNoneCanHaveHung(boolean isConfirmed) throws Exception {
    SinkCommit commit = stageCommit(1, true, 0);
    if (isConfirmed) {
      publishCommit(commit);
      stopSecondBroker();
      restartSecondBroker();
      addHangingReport();
    } else {
      leaveUnconfirmedCommit(commit);
    }
    deleteRecords(0, 1);

    publishCommit(commit);

    assertThat(readIds()).isEmpty();
  }

  @Test
  void delayedCommitRequestDoesNotCommitTheNextTransaction() throws Exception {
    setTransactionVersion(1, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE);
    try (SinkCommitter committer = createCommitter()) {
      List<Callable<Integer>> deliveries = new CopyOnWriteArrayList<>();
      injectBeforeCommit(
          () -> {
            deliveries.add(proxy.captureLastRequest(ApiKeys.END_TXN));
            return false;
          });
      committer.publishCommit(stageCommit(1, true, 0));
      injectAfterRecords(
          ApiKeys.DESCRIBE_TRANSACTIONS,
          () -> {
            deliveries.getFirst().call();
            Thread.sleep(200);
            return true;
          });
      committer.publishCommit(stageCommit(2, true, ROW_COUNT));
    } finally {
      setTransactionVersion(2, FeatureUpdate.UpgradeType.UPGRADE);
    }

    assertThat(readIds().size()).isEqualTo(2 * ROW_COUNT);
  }

  @Test
  void rejectsARecordThatExceedsTheProducerBufferBeforeTheDecision() {
    table = table.toBuilder().putOptions("properties.buffer.memory", "64").build();

    try (SinkCommitter committer = createCommitter()) {
      assertFailure(
          ErrorCode.ROW_REJECTED,
          () -> committer.verifyCommit(stageCommit(1, false, 0)),
          "buffer.memory");
    }
  }

  @Test
  void doesNotResendCommittedRecordsThatAStaleReplicaReportedAsHanging() throws IOException {
    SinkCommit commit = stageCommit(1, true, 0);
    publishCommit(commit);
    addHangingReport();

    publishCommit(commit);

    assertThat(readIds().size()).isEqualTo(ROW_COUNT);
  }

  @Test
  void ignoresAFormerLeaderThatLacksTheCommitMarker() throws Exception {
    admin.deleteTopics(List.of(topic)).all().get();
    first.createTopic(new NewTopic(topic, Map.of(0, List.of(2, 1))));
    waitForLeaderCount(1);
    CountDownLatch replicationLatch = new CountDownLatch(1);
    injectBeforeCommit(() -> true);
    try (SinkCommitter committer = createCommitter()) {
      committer.publishCommit(stageCommit(1, true, 0));
      moveLeaderToFirstBroker();
      injectBeforeCommit(
          () -> {
            blockReplication(replicationLatch);
            return true;
          });

      committer.publishCommit(stageCommit(2, true, ROW_COUNT));
    } finally {
      replicationLatch.countDown();
    }

    assertThat(readIds().size()).isEqualTo(2 * ROW_COUNT);
    assertThat(findFiles("/hanging/")).isEmpty();
  }

  @Test
  void doesNotCommitHangingRecordsThatItsSessionHasMissed() throws Exception {
    SinkCommit commit = stageCommit(1, true, 0);
    leaveHangingAbort(commit);
    // An attempt that fails while it sends its records has no intent.
    for (Path file : findFiles("/kafka-intents-v1/")) {
      Files.delete(file);
    }
    // A deposed coordinator does not report the transaction as ended.
    proxy.replaceInResponses("Empty".getBytes(UTF_8), "Stale".getBytes(UTF_8));
    clearReplacementsBeforeRecords();

    publishCommit(commit);

    assertThat(readIds().size()).isEqualTo(ROW_COUNT);
  }

  @Test
  void doesNotResendRecordsAboveAStaleHighWatermark() throws Exception {
    SinkCommit commit = stageCommit(1, true, 0);
    publishCommit(commit);
    resetStreamMarker();
    reportStaleHighWatermark();
    clearReplacementsBeforeRecords();

    publishCommit(commit);

    assertThat(readIds().size()).isEqualTo(ROW_COUNT);
  }

  @Test
  void doesNotResendACommitThatPrecedesTheHighestIntent() throws Exception {
    SinkCommit commit = stageCommit(1, true, 0);
    publishCommit(commit);
    publishCommit(stageCommit(2, true, ROW_COUNT));
    resetStreamMarker();

    assertAttemptFails(commit);

    assertThat(readIds().size()).isEqualTo(2 * ROW_COUNT);
  }

  @Test
  void doesNotAbortHangingRecordsOfEarlierRelease() throws Exception {
    SinkCommit commit = stageCommit(1, false, 0);
    leaveHangingCommit(commit);
    for (Path file : findFiles("/kafka-")) {
      Files.delete(file);
    }

    assertFailure(ErrorCode.SERVICE_UNAVAILABLE, () -> publishCommit(commit), "earlier version");
  }

  @Test
  void doesNotCommitRecordsThatGotNoAbortMarker() throws Exception {
    table = table.toBuilder().addPrimaryKey("id").build();
    SinkCommit commit = stageCommit(1, false, 0);
    leaveHangingAbort(commit);

    publishCommit(commit);

    assertThat(readIds()).isEqualTo(listIds(ROW_COUNT));
  }

  @Test
  void returnsFromStreamCommitOnlyAfterItsTransactionMarkers() {
    AtomicBoolean hasForwardedMarkers = new AtomicBoolean();
    injectAfterRecords(
        ApiKeys.WRITE_TXN_MARKERS,
        () -> {
          Thread.sleep(500);
          hasForwardedMarkers.set(true);
          return true;
        });

    publishCommit(stageCommit(1, true, 0));

    assertThat(hasForwardedMarkers).isTrue();
    assertThat(readIds()).hasSize(ROW_COUNT);
  }

  @Test
  void writesIntentBeforeMarker() {
    List<Path> intents = new CopyOnWriteArrayList<>();
    injectAfterRecords(
        ApiKeys.TXN_OFFSET_COMMIT,
        () -> {
          intents.addAll(findFiles("/kafka-intents-v1/"));
          return true;
        });

    publishCommit(stageCommit(1, true, 0));

    assertThat(intents).hasSize(1);
  }

  @Test
  void doesNotRepeatBatchCommitWhoseMarkerAndRecordsHaveExpired() throws Exception {
    SinkCommit commit = stageCommit(1, false, 0);
    publishCommit(commit);
    expireMarker(commit);
    deleteRecords(0, 1);

    publishCommit(commit);

    assertThat(readIds()).isEmpty();
    sweepJob("job");
    assertThat(findFiles("/kafka-batches-v1/")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsAbortedCommitWhoseMarkerHasExpired(boolean isStream) throws Exception {
    SinkCommit commit = stageCommit(1, isStream, 0);
    injectBeforeCommit(
        () -> {
          abortTransaction();
          return true;
        });
    assertAttemptFails(commit);
    expireMarker(commit);

    publishCommit(commit);

    assertThat(readIds()).isEqualTo(listIds(ROW_COUNT));
  }

  @Test
  void ignoresMarkerCopyThatPrecedesTheLastCommit() throws Exception {
    SinkCommit commit = stageCommit(2, true, ROW_COUNT);
    try (SinkCommitter committer = createCommitter()) {
      committer.publishCommit(stageCommit(1, true, 0));
      sweepJob("other");
      committer.publishCommit(commit);
    }
    expireMarker(commit);

    try (SinkCommitter committer = createCommitter()) {
      assertFailure(
          ErrorCode.SINK_CONFLICT,
          () -> committer.verifyCommit(new SinkCommit("job", 2, true, List.of())),
          "holds commit 2");
      committer.verifyCommit(new SinkCommit("job", 3, true, List.of()));
      committer.publishCommit(commit);
    }
    assertThat(readIds()).isEqualTo(listIds(2 * ROW_COUNT));
  }

  @Test
  void keepsKeysInTheirPartitionsWhenTopicGrows() throws Exception {
    table = table.toBuilder().addPrimaryKey("id").build();
    publishCommit(stageCommit(1, true, 0));
    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(3))).all().get();
    waitForLeaderCount(3);

    publishCommit(stageCommit(2, true, 0));

    List<ConsumerRecord<String, String>> records = readRecords();
    assertThat(records.size()).isEqualTo(2 * ROW_COUNT);
    assertThat(records.stream().map(record -> record.key() + record.partition()).distinct().count())
        .isEqualTo(ROW_COUNT);
  }

  @Test
  void detectsTopicThatIsRecreatedDuringCommit() {
    try (SinkCommitter committer = createCommitter()) {
      committer.publishCommit(stageCommit(1, true, 0));
      injectAfterRecords(
          ApiKeys.TXN_OFFSET_COMMIT,
          () -> {
            admin.deleteTopics(List.of(topic)).all().get();
            createTopic();
            return true;
          });

      assertFailure(
          ErrorCode.SINK_CONFLICT,
          () -> committer.publishCommit(stageCommit(2, true, 0)),
          "holds commit 0");
    }
  }

  @Test
  void detectsRestoredTopicThatHasNoMarker() throws Exception {
    SinkCommit commit = stageCommit(1, true, 0);
    publishCommit(commit);
    sweepJob("job");
    second.kill();
    second.truncateLog(topic, 1);
    restartSecondBroker();
    expireMarker(commit);

    assertFailure(
        ErrorCode.SINK_CONFLICT, () -> publishCommit(stageCommit(2, true, 0)), "restored");
  }

  @Test
  void refusesStreamJobOfAnotherClusterDuringFirstCommit() {
    TestTables otherTables = new TestTables(directory.resolve("other"));
    SinkCommit otherCommit =
        new SinkCommit(
            "other",
            1,
            true,
            otherTables.stageRows(table, Mode.APPEND, "other", List.of(createRow(-1L))));
    try (SinkCommitter committer = createCommitter();
        SinkCommitter otherCommitter =
            otherTables
                .createSink(table, Mode.APPEND)
                .createCommitter(new FencingToken("other", 1))) {
      committer.publishAcceptedRows(
          stageCommit(1, true, 0),
          _ ->
              assertFailure(
                  ErrorCode.SINK_CONFLICT,
                  () -> otherCommitter.publishCommit(otherCommit),
                  "stream job job"));
    }

    assertThat(readIds()).isEqualTo(listIds(ROW_COUNT));
  }

  private void configureTopic(Map<String, String> properties) throws Exception {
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
  private void compactPartition(TopicPartition partition) throws Exception {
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

  private static KafkaProducer<String, String> createProducer(Map<String, Object> properties) {
    Map<String, Object> configuration = new HashMap<>(properties);
    configuration.put("bootstrap.servers", first.getBootstrapServers());
    return new KafkaProducer<>(configuration, new StringSerializer(), new StringSerializer());
  }

  private void moveLeaderToFirstBroker() throws Exception {
    TopicPartition partition = new TopicPartition(topic, 0);
    admin
        .alterPartitionReassignments(
            Map.of(partition, Optional.of(new NewPartitionReassignment(List.of(1, 2)))))
        .all()
        .get();
    while (admin.describeTopics(List.of(topic)).allTopicNames().get().values().stream()
        .anyMatch(description -> description.partitions().getFirst().leader().id() != 1)) {
      admin.electLeaders(ElectionType.PREFERRED, Set.of(partition)).partitions().get();
    }
  }

  private static void blockReplication(CountDownLatch replicationLatch)
      throws InterruptedException {
    CountDownLatch fetchLatch = new CountDownLatch(1);
    proxy.injectFault(
        ApiKeys.FETCH,
        () -> {
          fetchLatch.countDown();
          replicationLatch.await();
          return true;
        });
    fetchLatch.await();
  }

  private void reportStaleHighWatermark() throws Exception {
    TopicPartition partition = new TopicPartition(topic, 0);
    long endOffset =
        admin
            .listOffsets(Map.of(partition, OffsetSpec.latest()))
            .partitionResult(partition)
            .get()
            .offset();
    byte[] timestamp = Longs.toByteArray(-1);
    proxy.replaceInResponses(
        Bytes.concat(timestamp, Longs.toByteArray(endOffset)),
        Bytes.concat(timestamp, Longs.toByteArray(0)));
  }

  private static void clearReplacementsBeforeRecords() {
    proxy.injectFault(
        ApiKeys.PRODUCE,
        () -> {
          proxy.clearReplacements();
          return true;
        });
  }

  /** Stores the marker that a group coordinator reports if it was deposed before commit 1. */
  private void resetStreamMarker() throws Exception {
    admin
        .alterConsumerGroupOffsets(
            "keelson-v1-" + topic + "-stream",
            Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(0, "0 job")))
        .all()
        .get();
  }

  /** Stores what the first leader of partition 1 reports if it lacks the first commit marker. */
  private void addHangingReport() throws IOException {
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
  private void leaveUnconfirmedCommit(SinkCommit commit) throws IOException {
    List<Path> invalidFiles = new CopyOnWriteArrayList<>();
    injectBeforeCommit(() -> invalidFiles.add(writeHangingFile(new byte[] {-1})));
    assertThatThrownBy(() -> publishCommit(commit)).isInstanceOf(KeelsonException.class);
    Files.delete(invalidFiles.getFirst());
  }

  private SinkCommit withdrawWrite(SinkCommit commit) {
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

  private void leaveHangingAbort(SinkCommit commit) {
    injectBeforeCommit(
        () -> {
          stopSecondBroker();
          abortTransaction();
          restartSecondBroker();
          return true;
        });
    assertAttemptFails(commit);
  }

  private void leaveHangingCommit(SinkCommit commit) throws Exception {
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
  private void assertAttemptFails(SinkCommit commit) {
    try (SinkCommitter committer = createCommitter()) {
      assertFailure(ErrorCode.SERVICE_UNAVAILABLE, () -> committer.publishCommit(commit), topic);
    }
  }

  private void injectBeforeCommit(Callable<Boolean> fault) {
    injectAfterRecords(ApiKeys.END_TXN, fault);
  }

  /** The producer's timeout is raised, so that it outlasts a fault that restarts a broker. */
  private void injectAfterRecords(ApiKeys request, Callable<Boolean> fault) {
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

  private void createTopic() throws Exception {
    first.createTopic(new NewTopic(topic, Map.of(0, List.of(1), 1, List.of(2))));
    waitForLeaderCount(2);
  }

  private void stopSecondBroker() throws Exception {
    second.stop();
    waitForLeaderCount(1);
    second.kill();
  }

  private void restartSecondBroker() throws Exception {
    second.restart();
    waitForLeaderCount(2);
  }

  /** Each request may reach either broker, so several consecutive responses must agree. */
  private void waitForLeaderCount(int expectedCount) throws InterruptedException {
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

  private void abortTransaction() throws Exception {
    admin.fenceProducers(List.of("keelson-v1-" + topic + "-epoch-cluster")).all().get();
  }

  /** Does what kafka-transactions.sh does. */
  private static void abortHangingTransaction(TopicPartition partition) throws Exception {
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

  private static void setTransactionVersion(int version, FeatureUpdate.UpgradeType type)
      throws Exception {
    admin
        .updateFeatures(
            Map.of("transaction.version", new FeatureUpdate((short) version, type)),
            new UpdateFeaturesOptions())
        .all()
        .get();
    // Broker 1 applies the metadata log in order.
    first.createTopic("t" + UUID.randomUUID(), 1);
  }

  /** Pins the end offsets, and returns a function that counts the rows before them. */
  private IntSupplier planBatchRead() {
    TableSource.Bounded source =
        (TableSource.Bounded)
            tables.createSource(
                table.toBuilder().putOptions("scan.bounded.mode", "latest-offset").build());
    List<Split> splits = source.listSplits(new int[] {0}, List.of());
    return () -> {
      AtomicInteger rowCount = new AtomicInteger();
      for (Split split : splits) {
        source.readSplit(
            split.descriptor(), new int[] {0}, batch -> rowCount.addAndGet(batch.getRowCount()));
      }
      return rowCount.get();
    };
  }

  private void expireMarker(SinkCommit commit) throws Exception {
    String group = "keelson-v1-" + topic + (commit.isStream() ? "-stream" : "-batch-job");
    admin.deleteConsumerGroups(List.of(group)).all().get();
  }

  private void deleteRecords(int... partitionIndexes) throws Exception {
    for (int index : partitionIndexes) {
      admin
          .deleteRecords(Map.of(new TopicPartition(topic, index), RecordsToDelete.beforeOffset(-1)))
          .all()
          .get();
    }
  }

  private SinkCommitter createCommitter() {
    return tables.createSink(table, Mode.APPEND).createCommitter(TOKEN);
  }

  /** Publishes as a new publisher does. */
  private void publishCommit(SinkCommit commit) {
    try (SinkCommitter committer = createCommitter()) {
      committer.fenceTable();
      committer.publishCommit(commit);
    }
  }

  private void sweepJob(String jobId) {
    try (SinkCommitter committer = createCommitter()) {
      committer.deleteStagedData(jobId, List.of());
    }
  }

  private SinkCommit stageCommit(long sequenceNumber, boolean isStream, long firstId) {
    List<List<Object>> rows =
        listIds(ROW_COUNT).stream().map(id -> createRow(firstId + id)).toList();
    return new SinkCommit(
        "job", sequenceNumber, isStream, tables.stageRows(table, Mode.APPEND, "job", rows));
  }

  private static List<Long> listIds(int count) {
    return LongStream.range(0, count).boxed().toList();
  }

  private List<Path> findFiles(String pathFragment) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(
              file ->
                  Files.isRegularFile(file)
                      && ("/" + directory.relativize(file)).contains(pathFragment))
          .toList();
    }
  }

  private List<Long> readIds() {
    return readRecords().stream()
        .map(record -> Long.valueOf(CharMatcher.anyOf("-0123456789").retainFrom(record.value())))
        .sorted()
        .toList();
  }

  /** Returns what a {@code read_committed} consumer sees now. */
  private List<ConsumerRecord<String, String>> readRecords() {
    Map<String, Object> configuration =
        Map.of(
            "bootstrap.servers",
            first.getBootstrapServers(),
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
