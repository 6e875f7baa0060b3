package dev.keelson.connectors.kafka;

import static dev.keelson.connectors.TestTables.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.kafka.metadata.OffsetSelector;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TablePins;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Batch reads of a topic whose transactions are open, ending or hanging. */
class KafkaBatchReadTest extends KafkaFaultFixture {
  private static final Map<String, String> TIMESTAMP_START_OPTIONS =
      Map.of("scan.startup.mode", "timestamp", "scan.startup.timestamp-millis", "1");
  private static final TablePins SHARED_WRITER_PINS =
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
      };

  @Test
  void batchReadIncludesACommitBehindAnotherProducersTransaction() throws Exception {
    try (KafkaProducer<String, String> producer = openTransaction(topic)) {
      publishCommit(stageCommit(1, false, 0));
      FutureTask<IntSupplier> planning = startBlockedPlanning();
      producer.abortTransaction();

      assertThat(planning.get().getAsInt()).isEqualTo(ROW_COUNT);
    }
  }

  @Test
  void batchReadIncludesAcknowledgedRecordsBehindAnOpenTransactionOrIsRefused() throws Exception {
    try (KafkaProducer<String, String> producer = openTransaction(topic)) {
      sendRecord("a", "{}");
      TableDefinition shortTimeout =
          declareBounded().putOptions("scan.bounded.transaction-timeout", "100 ms").build();
      assertFailure(
          ErrorCode.SERVICE_UNAVAILABLE,
          () -> tables.readRows(shortTimeout),
          "transaction at offset 0 of partition 0",
          "scan.bounded.transaction-timeout");
      FutureTask<IntSupplier> planning = startBlockedPlanning();
      producer.abortTransaction();

      assertThat(planning.get().getAsInt()).isEqualTo(1);
    }
  }

  @Test
  void batchReadsBesideAStreamJobSeeOnlyWholeCommits() throws Exception {

    List<FutureTask<IntSupplier>> reads = new CopyOnWriteArrayList<>();
    try (SinkCommitter committer = createCommitter()) {
      committer.publishCommit(stageCommit(1, true, 0));
      injectBeforeCommit(() -> reads.add(startBlockedPlanning()));
      committer.publishCommit(stageCommit(2, true, ROW_COUNT));
      assertThat(reads.getFirst().get().getAsInt()).isEqualTo(2 * ROW_COUNT);
      FutureTask<IntSupplier> planning = planBatchReadBetweenMarkers();
      committer.publishCommit(stageCommit(3, true, 2L * ROW_COUNT));
      assertThat(planning.get().getAsInt()).isEqualTo(3 * ROW_COUNT);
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

  @Test
  void batchReadHasAWholeTransactionThatAnOpenOneInterrupts() throws Exception {
    try (KafkaProducer<String, String> producer = openTransaction(topic);
        KafkaProducer<String, String> openProducer = openTransaction(topic + "-open")) {
      producer.send(new ProducerRecord<>(topic, 0, "key", "{}")).get();
      producer.commitTransaction();
      FutureTask<IntSupplier> planning = startBlockedPlanning();
      openProducer.abortTransaction();

      assertThat(planning.get().getAsInt()).isEqualTo(2);
    }
  }

  @Test
  void batchReadWarnsOrFailsIfTransactionsAlwaysOverlap() throws Exception {
    TableDefinition strict =
        declareBounded().putOptions("scan.bounded.transaction-timeout", "3 s").build();
    try (KafkaProducer<String, String> producer = openTransaction(topic);
        KafkaProducer<String, String> otherProducer = openTransaction(topic + "-other")) {
      CompletableFuture<List<String>> warnings =
          CompletableFuture.supplyAsync(
              () -> {
                assertFailure(
                    ErrorCode.SERVICE_UNAVAILABLE, () -> tables.readRows(strict), "transaction");
                return new PlannedTopicRead(
                        tables,
                        declareBounded()
                            .putOptions("scan.bounded.on-partial-transaction", "warn")
                            .build())
                    .listWarnings();
              });
      while (!warnings.isDone()) {
        for (KafkaProducer<String, String> sender : List.of(producer, otherProducer)) {
          sender.commitTransaction();
          sender.beginTransaction();
          sender.send(new ProducerRecord<>(topic, 0, "key", "{}")).get();
        }
      }

      assertThat(warnings.get())
          .singleElement()
          .asString()
          .contains("a part of another producer's transaction");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fixedEndInsideATransactionNeedsAnAcceptance(boolean isCopied) throws Exception {
    try (KafkaProducer<String, String> producer = openTransaction(topic)) {
      producer.abortTransaction();
      producer.beginTransaction();
      for (int id = 0; id < 2; id++) {
        producer
            .send(new ProducerRecord<>(topic, 1, "key" + id, "{\"id\": %d}".formatted(id)))
            .get();
      }
      producer.commitTransaction();
    }
    TableDefinition.Builder declaration =
        declareBounded()
            .putOptions("scan.bounded.mode", "specific-offsets")
            .putOptions(
                "scan.bounded.specific-offsets", "partition:0,offset:0;partition:1,offset:1");
    if (isCopied) {
      declaration.addPrimaryKey("id");
    }

    assertFailure(ErrorCode.UNSUPPORTED, () -> tables.readRows(declaration.build()), "transaction");

    declaration.putOptions("scan.bounded.on-partial-transaction", "warn");
    assertThat(tables.readRows(declaration.build())).hasSize(1);
    assertThat(new PlannedTopicRead(tables, declaration.build()).listWarnings()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fixedStartInsideATransactionNeedsAnAcceptance(boolean isCopied) throws Exception {
    try (KafkaProducer<String, String> producer =
        createProducer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      producer.beginTransaction();
      for (int id = 0; id < 2; id++) {
        producer.send(new ProducerRecord<>(topic, id, "key", "{\"id\": %d}".formatted(id))).get();
      }
      producer.commitTransaction();
    }
    TableDefinition.Builder declaration =
        declareBounded()
            .putOptions("scan.startup.mode", "specific-offsets")
            .putOptions(
                "scan.startup.specific-offsets", "partition:0,offset:0;partition:1,offset:0");
    if (isCopied) {
      declaration.addPrimaryKey("id");
    }
    assertThat(tables.readRows(declaration.build())).hasSize(2);
    assertThat(new PlannedTopicRead(tables, declaration.build()).listWarnings()).isEmpty();

    declaration.putOptions(
        "scan.startup.specific-offsets", "partition:0,offset:2;partition:1,offset:0");
    assertFailure(ErrorCode.UNSUPPORTED, () -> tables.readRows(declaration.build()), "transaction");

    declaration.putOptions("scan.bounded.on-partial-transaction", "warn");
    assertThat(tables.readRows(declaration.build())).hasSize(1);
    assertThat(new PlannedTopicRead(tables, declaration.build()).listWarnings()).hasSize(1);
  }

  @Test
  void fixedStartInATopicWithoutTransactionsNeedsNoAcceptance() throws Exception {
    sendRecord("a", "{}");
    sendRecord("b", "{}");
    TableDefinition declaration =
        declareBounded()
            .putOptions("scan.startup.mode", "specific-offsets")
            .putOptions(
                "scan.startup.specific-offsets", "partition:0,offset:1;partition:1,offset:0")
            .build();

    assertThat(tables.readRows(declaration)).hasSize(1);
    assertThat(new PlannedTopicRead(tables, declaration).listWarnings()).isEmpty();
  }

  @Test
  void batchReadOfABusyTopicWithoutTransactionsHasNoWarning() throws Exception {
    try (KafkaProducer<String, String> producer = createProducer(Map.of("linger.ms", 0))) {
      producer.send(new ProducerRecord<>(topic, 0, "key", "{}")).get();
      CompletableFuture<List<String>> warnings =
          CompletableFuture.supplyAsync(
              () -> new PlannedTopicRead(tables, declareBounded().build()).listWarnings());
      while (!warnings.isDone()) {
        producer.send(new ProducerRecord<>(topic, 1, "key", "{}")).get();
      }

      assertThat(warnings.get()).isEmpty();
    }
  }

  /** The leader repeats a submission whose snapshot has overlapped a commit. */
  @ParameterizedTest
  @CsvSource({"false, false, 1", "true, false, 2", "true, true, 1"})
  void compactedReadBesideAnotherTableHasNoCommitAfterItsSnapshot(
      boolean rollsSegment, boolean opensBeforeCommit, int expectedCommitCount) throws Exception {
    publishAfterCompaction();
    tables =
        new TestTables(new ObjectStores(Map.of()), ObjectUris.toUri(directory), SHARED_WRITER_PINS);
    configureTopic(
        Map.of("segment.ms", rollsSegment ? "1" : "3600000", "min.compaction.lag.ms", "3600000"));
    // Broker 2 applies the metadata log in order.
    second.createTopic("t" + UUID.randomUUID(), 1);
    PlannedTopicRead read = new PlannedTopicRead(tables, declareBounded().build());
    if (opensBeforeCommit) {
      read.openSnapshot();
    }
    publishCommit(stageCommit(2, true, ROW_COUNT));

    assertThat(read.readRows(0).size()).isEqualTo(expectedCommitCount * ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest-offset", "timestamp"})
  void declarationsOfOneTopicEndAtTheSameCommit(String boundedMode) throws Exception {
    publishCommit(stageCommit(1, true, 0));
    TestTables job = tables.beginPlanning();
    TableDefinition.Builder declaration =
        table.toBuilder().putOptions("scan.bounded.mode", boundedMode);
    if (boundedMode.equals("timestamp")) {
      declaration.putOptions("scan.bounded.timestamp-millis", "9000000000000");
    }
    assertThat(job.readRows(declaration.build()).size()).isEqualTo(ROW_COUNT);

    publishCommit(stageCommit(2, true, ROW_COUNT));

    declaration.putOptions("properties.bootstrap.servers", second.getBootstrapServers());
    assertThat(job.readRows(declaration.build()).size()).isEqualTo(ROW_COUNT);
    declaration
        .putOptions("scan.bounded.mode", "timestamp")
        .putOptions("scan.bounded.timestamp-millis", "1");
    assertThat(job.readRows(declaration.build())).isEmpty();
  }

  @Test
  void compactedReadContinuesToTheSameCommitInAllPartitionsAndDeclarations() throws Exception {
    publishAfterCompaction();
    PlannedTopicRead read =
        new PlannedTopicRead(
            tables, declareBounded().build(), declareBounded().clearPrimaryKey().build());
    publishCommit(stageCommit(2, true, ROW_COUNT));
    assertThat(read.readRows(0).size()).isEqualTo(2 * ROW_COUNT);
    publishCommit(stageCommit(3, true, 2L * ROW_COUNT));

    assertThat(read.readRows(0).size()).isEqualTo(2 * ROW_COUNT);
    assertThat(read.readRows(1).size()).isEqualTo(2 * ROW_COUNT);
  }

  @Test
  void compactedReadContinuesIfALaterTombstoneHasRemovedAKeyAndExpired() throws Exception {
    PlannedTopicRead read = planReadOfTwoKeys();
    configureTopic(Map.of("delete.retention.ms", "0"));
    sendRecord("c", "{\"id\":3}");
    sendRecord("a", null);
    compactUntil(keys -> !keys.contains("a"));

    assertThat(read.readRows(0)).extracting(List::getFirst).containsExactly(2L, 3L);
  }

  /** Known issue L58. */
  @Test
  void returnsDeletedRowAfterItsTombstoneInAnotherPartitionHasExpired() throws Exception {
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      producer.send(new ProducerRecord<>(topic, 1, "a", "{\"id\":1}")).get();
    }
    sendRecord("a", null);
    configureTopic(
        Map.of(
            "cleanup.policy",
            "compact",
            "segment.ms",
            "1",
            "min.cleanable.dirty.ratio",
            "0",
            "delete.retention.ms",
            "0"));
    compactUntil(keys -> keys.equals(List.of("a")));
    configureTopic(Map.of("delete.retention.ms", "86400000"));

    assertThat(tables.readRows(declareBounded().addPrimaryKey("id").build()))
        .containsExactly(List.of(1L));
  }

  @Test
  void compactedReadContinuesIfASecondCompactionRemovesTheSuccessorOfAKey() throws Exception {
    PlannedTopicRead read = planReadOfTwoKeys();
    replaceRecord("a", 3);
    replaceRecord("a", 4);

    assertThat(read.readRows(0)).extracting(List::getFirst).containsExactly(2L, 4L);
  }

  /**
   * The key c is new, but it could also have lost its record, which is the known issue ledger-6.
   */
  @Test
  void compactedReadKeepsAFixedEndIfEachLaterKeyStillHasAnEarlierRecord() throws Exception {
    var _ = planReadOfTwoKeys();
    configureTopic(Map.of("min.compaction.lag.ms", "3600000"));
    // The broker applies its metadata in order, so it has the setting once it has this topic.
    first.createTopic("t" + UUID.randomUUID(), 1);
    long endOffset = sendRecord("d", "{\"id\":4}") + 1;
    sendRecord("a", "{\"id\":5}");
    sendRecord("b", "{\"id\":6}");
    sendRecord("a", "{\"id\":7}");
    TableDefinition fixedEnd =
        declareBounded()
            .putOptions("scan.bounded.mode", "specific-offsets")
            .putOptions(
                "scan.bounded.specific-offsets",
                "partition:0,offset:%d;partition:1,offset:0".formatted(endOffset))
            .build();

    assertThat(tables.readRows(fixedEnd)).extracting(List::getFirst).containsExactly(2L, 1L, 4L);
    sendRecord("c", "{}");
    assertFailure(ErrorCode.INPUT_CHANGED, () -> tables.readRows(fixedEnd), "compaction");
  }

  /** The retention that the copier reads says nothing about a compaction that has already run. */
  @ParameterizedTest
  @ValueSource(strings = {"0", "86400000"})
  void copyFailsIfATombstoneExpiresBetweenTheReadsOfItsRecordAndItself(String laterRetentionMillis)
      throws Exception {
    sendRecordAndPadding();
    sendRecord("a", null);
    FutureTask<Boolean> compaction =
        new FutureTask<>(
            () -> {
              configureTopic(Map.of("min.compaction.lag.ms", "0"));
              compactUntil(keys -> !keys.contains("a"));
              configureTopic(Map.of("delete.retention.ms", laterRetentionMillis));
              return true;
            });

    assertFailure(
        ErrorCode.INPUT_CHANGED, () -> readWithChangeDuringCopy(compaction), "delete.retention.ms");
    assertThat(compaction.get()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyContinuesIfCompactionReplacesACopiedRecord(boolean isReplacedAfterEnd) throws Exception {
    sendRecordAndPadding();
    sendRecord("b", "{}");
    sendRecord("b", "{\"id\":2}");
    if (!isReplacedAfterEnd) {
      sendRecord("a", "{\"id\":3}");
    }
    FutureTask<Boolean> compaction =
        new FutureTask<>(
            () -> {
              if (isReplacedAfterEnd) {
                sendRecord("a", "{\"id\":3}");
              }
              configureTopic(Map.of("min.compaction.lag.ms", "0"));
              compactUntil(
                  keys ->
                      Collections.frequency(keys, "a") == 1
                          && Collections.frequency(keys, "b") == 1);
              return true;
            });

    assertThat(readWithChangeDuringCopy(compaction)).extracting(List::getFirst).contains(2L, 3L);
    assertThat(compaction.get()).isTrue();
  }

  @Test
  void copyStartsAfterTheRecordsThatRetentionDeletesBeforeTheirVerification() throws Exception {
    sendRecordAndPadding();
    sendRecord("b", "{}");
    configureTopic(Map.of("cleanup.policy", "compact,delete", "min.compaction.lag.ms", "0"));
    replaceRecord("b", 2);
    FutureTask<Boolean> deletion = new FutureTask<>(() -> deleteRecordsBefore(1));

    assertThat(readWithChangeDuringCopy(deletion))
        .extracting(List::getFirst)
        .contains(2L)
        .doesNotContain(1L);
    assertThat(deletion.get()).isTrue();
  }

  @Test
  void copyFromTimestampOmitsTheRecordsThatRetentionDeletes() throws Exception {
    assertThat(readWithDeletionAfterCopy(TIMESTAMP_START_OPTIONS, TablePins.NONE, "c"))
        .extracting(List::getFirst)
        .contains(2L, 3L)
        .doesNotContain(1L);
  }

  @Test
  void copyForGroupWithoutOffsetsOmitsTheRecordsThatRetentionDeletes() throws Exception {
    assertThat(readWithDeletionAfterCopy(getGroupStartOptions(), TablePins.NONE, "c"))
        .extracting(List::getFirst)
        .contains(2L, 3L)
        .doesNotContain(1L);
  }

  @Test
  void copyFromCommittedOffsetFailsIfRetentionDeletesRecord() throws Exception {
    admin
        .alterConsumerGroupOffsets(
            topic, Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(0)))
        .all()
        .get();

    assertThatThrownBy(() -> readWithDeletionAfterCopy(getGroupStartOptions(), TablePins.NONE, "c"))
        .hasMessageContaining("the record at offset 0 of partition 0 has been removed");
  }

  /** After {@code INPUT_CHANGED}, the leader plans the job again. */
  @ParameterizedTest
  @CsvSource({
    "earliest-offset, INPUT_CHANGED",
    "timestamp, INPUT_CHANGED",
    "specific-offsets, OFFSET_OUT_OF_RANGE"
  })
  void copyIsRepeatedIfRetentionDeletesUnreadRecordsAfterMovableStart(
      String startupMode, ErrorCode expectedCode) throws Exception {
    sendRecordAndPadding();
    configureTopic(Map.of("cleanup.policy", "compact,delete"));
    TableDefinition table =
        declareBounded()
            .putAllOptions(
                switch (startupMode) {
                  case "timestamp" -> TIMESTAMP_START_OPTIONS;
                  case "specific-offsets" ->
                      Map.of(
                          "scan.startup.specific-offsets",
                          "partition:0,offset:0;partition:1,offset:0");
                  default -> Map.of();
                })
            .putOptions("scan.startup.mode", startupMode)
            .build();
    sendRecord("b", "{\"id\":2}");
    FutureTask<Boolean> deletion = new FutureTask<>(() -> deleteRecordsBefore(13));

    TestTables.assertFailure(
        expectedCode,
        () -> readWithChangeDuringCopy(deletion, table, TablePins.NONE),
        "to 12 were deleted");
    if (expectedCode == ErrorCode.INPUT_CHANGED) {
      assertThat(readWithChangeDuringCopy(deletion, table, TablePins.NONE))
          .extracting(List::getFirst)
          .containsExactly(2L);
    }
  }

  private Map<String, String> getGroupStartOptions() {
    return Map.of(
        "scan.startup.mode",
        "group-offsets",
        OffsetSelector.GROUP_ID,
        topic,
        OffsetSelector.OFFSET_RESET,
        "earliest");
  }

  @Test
  void copyWithSharedWriterOmitsDeletedRecordOfUnchangedKey() throws Exception {
    assertThat(readWithDeletionAfterCopy(TIMESTAMP_START_OPTIONS, SHARED_WRITER_PINS, "c"))
        .extracting(List::getFirst)
        .contains(2L)
        .doesNotContain(1L, 3L);
  }

  @Test
  void copyWithSharedWriterFailsIfRetentionDeletesRecordOfUpdatedKey() {
    assertThatThrownBy(() -> readWithDeletionAfterCopy(Map.of(), SHARED_WRITER_PINS, "a"))
        .isInstanceOfSatisfying(
            KeelsonException.class,
            e -> assertThat(e.getErrorCode()).isEqualTo(ErrorCode.INPUT_CHANGED))
        .hasMessageContaining("retention has deleted the record at offset 0");
  }

  /**
   * Copies the id 1 under the key a, an offset gap and the id 2. Before their verification, {@code
   * laterKey} gets the id 3, and the first record is deleted.
   */
  private List<List<Object>> readWithDeletionAfterCopy(
      Map<String, String> startOptions, TablePins pins, String laterKey) throws Exception {
    configureTopic(
        Map.of(
            "cleanup.policy",
            "compact,delete",
            "segment.ms",
            "1",
            "min.cleanable.dirty.ratio",
            "0"));
    sendRecord("a", "{\"id\":1}");
    sendRecord("b", "{}");
    replaceRecord("b", 2);
    TableDefinition table = declareBounded().putAllOptions(startOptions).build();
    FutureTask<Boolean> deletion =
        new FutureTask<>(
            () -> {
              sendRecord(laterKey, "{\"id\":3}");
              return deleteRecordsBefore(1);
            });
    List<List<Object>> rows = readWithChangeDuringCopy(deletion, table, pins);
    assertThat(deletion.get()).isTrue();
    return rows;
  }

  private boolean deleteRecordsBefore(long offset) throws Exception {
    TopicPartition partition = new TopicPartition(topic, 0);
    admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset))).all().get();
    return true;
  }

  /** Sends the id 1 under the key a, and more bytes than the copier fetches ahead. */
  private void sendRecordAndPadding() throws Exception {
    configureTopic(
        Map.of(
            "cleanup.policy",
            "compact",
            "segment.ms",
            "1",
            "delete.retention.ms",
            "0",
            "min.cleanable.dirty.ratio",
            "0",
            "min.compaction.lag.ms",
            "3600000"));
    first.createTopic("t" + UUID.randomUUID(), 1);
    sendRecord("a", "{\"id\":1}");
    for (int index = 0; index < 12; index++) {
      sendRecord("padding-" + index, "{\"padding\":\"%s\"}".formatted("x".repeat(900_000)));
    }
  }

  private List<List<Object>> readWithChangeDuringCopy(FutureTask<Boolean> change) {
    return readWithChangeDuringCopy(change, declareBounded().build(), TablePins.NONE);
  }

  /** Runs {@code change} when the copier writes its first file. */
  private List<List<Object>> readWithChangeDuringCopy(
      FutureTask<Boolean> change, TableDefinition table, TablePins pins) {
    ObjectStore files = new ObjectStores(Map.of());
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              if (method.getName().equals("writeObject")) {
                change.run();
              }
              return method.invoke(files, arguments);
            });
    return new TestTables(store, ObjectUris.toUri(directory), pins).readRows(table);
  }

  @Test
  void laterScanHasASupersededRecordThatAnEarlierScanHasRead() throws Exception {
    configureTopic(Map.of("cleanup.policy", "compact", "segment.ms", "3600000"));
    // A record with the current timestamp rolls this segment, but no later one.
    long timestampMillis = System.currentTimeMillis() - TimeUnit.HOURS.toMillis(2);
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      for (int index = 0; index < 2; index++) {
        producer.send(new ProducerRecord<>(topic, 0, timestampMillis, "a", "{}")).get();
      }
    }
    PlannedTopicRead read =
        new PlannedTopicRead(
            tables, declareBounded().build(), declareBounded().setName("other").build());
    assertThat(read.readRows(0)).hasSize(2);
    while (readRecords().getFirst().offset() == 0) {
      sendRecord("b", "{}");
      Thread.sleep(100);
    }

    assertThat(read.readRows(0)).hasSize(2);
    assertThat(read.readRows(1)).hasSize(2);
  }

  @Test
  void readsTheSplitOfAllPartitionsThatAnEarlierReleaseHasStored() throws Exception {
    sendRecord("a", "{}");
    sendRecord("b", "{}");
    sendRecord("c", "{}");
    KafkaRange.Builder split = KafkaRange.newBuilder().setTopicId(Uuid.ZERO_UUID.toString());
    split.addPartitionRangesBuilder().setEndOffset(2);
    split.addPartitionRangesBuilder().setPartition(1);
    AtomicInteger rowCount = new AtomicInteger();

    ((TableSource.Bounded) tables.createSource(declareBounded().build()))
        .readSplit(
            split.build().toByteString(),
            new int[] {0},
            batch -> rowCount.addAndGet(batch.getRowCount()));

    assertThat(rowCount).hasValue(2);
  }

  private KafkaProducer<String, String> openTransaction(String transactionalId) throws Exception {
    KafkaProducer<String, String> producer =
        createProducer(Map.of("transactional.id", transactionalId));
    producer.initTransactions();
    producer.beginTransaction();
    producer.send(new ProducerRecord<>(topic, 0, "key", "{}")).get();
    return producer;
  }

  /** Starts a planner, and verifies that an open transaction blocks it. */
  private FutureTask<IntSupplier> startBlockedPlanning() throws InterruptedException {
    FutureTask<IntSupplier> planning = new FutureTask<>(this::planBatchRead);
    assertThat(Thread.startVirtualThread(planning).join(Duration.ofMillis(700))).isFalse();
    return planning;
  }

  /** Leaves an offset gap, the id 1 under the key a, and the id 2 under b, in partition 0. */
  private PlannedTopicRead planReadOfTwoKeys() throws Exception {
    configureTopic(
        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    sendRecord("a", "{}");
    sendRecord("b", "{\"id\":2}");
    replaceRecord("a", 1);
    return new PlannedTopicRead(tables, declareBounded().build());
  }

  private void replaceRecord(String key, long id) throws Exception {
    sendRecord(key, "{\"id\":%d}".formatted(id));
    compactUntil(keys -> Collections.frequency(keys, key) == 1);
  }

  /** Returns the record's offset. */
  private long sendRecord(String key, String value) throws Exception {
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      return producer.send(new ProducerRecord<>(topic, 0, key, value)).get().offset();
    }
  }

  /** Rolls the segment of partition 0 with aborted records, which add no key. */
  private void compactUntil(Predicate<List<String>> keyCondition) throws Exception {
    try (KafkaProducer<String, String> producer =
        createProducer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      while (!keyCondition.test(readRecords().stream().map(ConsumerRecord::key).toList())) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(topic, 0, "aborted", "{}")).get();
        producer.abortTransaction();
        waitForTransactionMarker(0);
        Thread.sleep(100);
      }
    }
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

  /** Pins the end offsets, and returns a function that counts the rows before them. */
  private IntSupplier planBatchRead() {
    PlannedTopicRead read = new PlannedTopicRead(tables, declareBounded().build());
    return () -> read.readRows(0).size();
  }

  private TableDefinition.Builder declareBounded() {
    return table.toBuilder().putOptions("scan.bounded.mode", "latest-offset");
  }
}
