package dev.keelson.connectors.kafka;

import static dev.keelson.connectors.TestTables.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.kafka.metadata.OffsetSelector;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Split;
import dev.keelson.spi.TablePins;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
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
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Batch reads of a topic whose transactions are open, ending or hanging. */
class KafkaBatchReadTest extends KafkaFaultFixture {
  private Runnable batchListener = () -> {};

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
      assertFailure(
          ErrorCode.INPUT_CHANGED, () -> assertThat(read.getAsInt()).isNegative(), "other tables");
    } else {
      assertThat(read.getAsInt()).isEqualTo(ROW_COUNT);
    }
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedScanOfACompactedTopicDoesNotMoveItsEnd(boolean isDeclaredTwice) throws Exception {
    publishAfterCompaction();
    tables = tables.beginPlanning();
    IntSupplier read =
        planBatchRead(source -> (isDeclaredTwice ? createBoundedSource() : source).registerScan());

    publishCommit(stageCommit(2, true, ROW_COUNT));

    assertFailure(
        ErrorCode.INPUT_CHANGED, () -> assertThat(read.getAsInt()).isNegative(), "compaction");
  }

  @Test
  void compactedReadContinuesToTheSameCommitInAllPartitions() throws Exception {
    publishAfterCompaction();
    IntSupplier read = planBatchRead();

    publishCommit(stageCommit(2, true, ROW_COUNT));

    assertThat(read.getAsInt()).isEqualTo(2 * ROW_COUNT);
  }

  @Test
  void repeatedScanOfAnotherProducersCompactedTopicDoesNotMoveItsEnd() throws Exception {
    IntSupplier read = planRepeatedScanOfKeys("a", "b");

    sendRecord("c", "{}");

    assertThat(read.getAsInt()).isEqualTo(2);
  }

  @Test
  void repeatedScanFailsIfALaterTombstoneHasRemovedAKeyAndExpired() throws Exception {
    IntSupplier read = planRepeatedScanOfKeys("a", "b");
    configureTopic(Map.of("delete.retention.ms", "0"));

    sendRecord("a", null);
    compactUntil(keys -> !keys.contains("a"));

    assertFailure(
        ErrorCode.INPUT_CHANGED, () -> assertThat(read.getAsInt()).isNegative(), "compaction");
  }

  @Test
  void repeatedScanFailsIfASecondCompactionRemovesTheSuccessorOfAMissingKey() throws Exception {
    IntSupplier read = planRepeatedScanOfKeys("a", "b");
    replaceRecord("a");
    CountDownLatch compactionLatch = new CountDownLatch(1);
    batchListener =
        () -> {
          assertThatCode(() -> replaceRecord("a")).doesNotThrowAnyException();
          compactionLatch.countDown();
        };

    assertFailure(
        ErrorCode.INPUT_CHANGED, () -> assertThat(read.getAsInt()).isNegative(), "compaction");
    assertThat(compactionLatch.getCount()).isZero();
  }

  /** This is the expected failure of the known issue kafka-3. A fix gives equal row counts. */
  @Test
  void laterScanLacksASupersededRecordThatAnEarlierScanHasRead() throws Exception {
    configureTopic(Map.of("cleanup.policy", "compact", "segment.ms", "3600000"));
    // A record with the current timestamp rolls this segment, but no later one.
    long timestampMillis = System.currentTimeMillis() - TimeUnit.HOURS.toMillis(2);
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      for (int index = 0; index < 2; index++) {
        producer.send(new ProducerRecord<>(topic, 0, timestampMillis, "a", "{}")).get();
      }
    }
    IntSupplier read = planBatchRead(TableSource.Bounded::registerScan);
    assertThat(read.getAsInt()).isEqualTo(2);

    while (readRecords().getFirst().offset() == 0) {
      sendRecord("b", "{}");
      Thread.sleep(100);
    }

    assertThat(read.getAsInt()).isEqualTo(1);
  }

  /** Leaves an offset gap and one record of each key in partition 0. */
  private IntSupplier planRepeatedScanOfKeys(String firstKey, String secondKey) throws Exception {
    configureTopic(
        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    sendRecord(firstKey, "{}");
    sendRecord(secondKey, "{}");
    replaceRecord(firstKey);
    return planBatchRead(TableSource.Bounded::registerScan);
  }

  private void replaceRecord(String key) throws Exception {
    sendRecord(key, "{}");
    compactUntil(keys -> Collections.frequency(keys, key) == 1);
  }

  private void sendRecord(String key, String value) throws Exception {
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      producer.send(new ProducerRecord<>(topic, 0, key, value)).get();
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
    return planBatchRead(_ -> {});
  }

  private TableSource.Bounded createBoundedSource() {
    return (TableSource.Bounded)
        tables.createSource(
            table.toBuilder().putOptions("scan.bounded.mode", "latest-offset").build());
  }

  private IntSupplier planBatchRead(Consumer<TableSource.Bounded> preparation) {
    TableSource.Bounded source = createBoundedSource();
    source.registerScan();
    preparation.accept(source);
    List<Split> splits = source.listSplits(new int[] {0}, List.of());
    return () -> {
      AtomicInteger rowCount = new AtomicInteger();
      for (Split split : splits) {
        source.readSplit(
            split.descriptor(),
            new int[] {0},
            batch -> {
              rowCount.addAndGet(batch.getRowCount());
              batchListener.run();
            });
      }
      return rowCount.get();
    };
  }
}
