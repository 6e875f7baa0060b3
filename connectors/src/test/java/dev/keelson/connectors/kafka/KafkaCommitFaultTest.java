package dev.keelson.connectors.kafka;

import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.publish.WriteTracker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits whose brokers fail or give stale responses. */
class KafkaCommitFaultTest extends KafkaFaultFixture {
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsBatchWhoseRequestOrResponseIsLost(boolean isRequestDelivered) {
    proxy.injectFault(
        ApiKeys.PRODUCE,
        () -> {
          if (isRequestDelivered) {
            proxy.captureLastRequest(ApiKeys.PRODUCE).call();
          }
          return false;
        });

    // A committer that has not been used before makes only one attempt.
    try (SinkCommitter committer = createCommitter()) {
      committer.publishCommit(stageCommit(1, true, 0));
    }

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
  void keepsAKeyInItsPartitionThatFollowsManyRecordsOfAnother() throws Exception {
    table = table.toBuilder().addPrimaryKey("id").build();
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      for (int index = 0; index < 2000; index++) {
        var _ = producer.send(new ProducerRecord<>(topic, 0, findKeyOfPartition(0), "1"));
      }
      producer.send(new ProducerRecord<>(topic, 0, findKeyOfPartition(1), "1")).get();
    }

    publishCommit(stageCommit(1, false, 0));

    assertThat(readRecords().stream().map(ConsumerRecord::partition).distinct()).containsExactly(0);
  }

  @Test
  void asksForTheKeyPartitionCountIfNoneExplainsAllKeys() throws Exception {
    table = table.toBuilder().addPrimaryKey("id").build();
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      producer.send(new ProducerRecord<>(topic, 1, findKeyOfPartition(0), "1")).get();
    }
    try (SinkCommitter committer = createCommitter()) {
      assertFailure(
          ErrorCode.SINK_CONFLICT,
          () -> committer.verifyCommit(stageCommit(1, false, 0)),
          "sink.key-partition-count");
    }
    assertFailure(ErrorCode.INVALID_OPTION, () -> writeWithKeyPartitionCount(3), "at most");

    writeWithKeyPartitionCount(1);

    assertThat(readRecords().stream().filter(record -> record.partition() == 0)).hasSize(20);
    assertFailure(
        ErrorCode.INVALID_OPTION, () -> writeWithKeyPartitionCount(2), "has written the topic, 1");
  }

  /** Compaction would keep such a record after the sink's tombstone for its row has expired. */
  @ParameterizedTest
  @ValueSource(strings = {"{\"id\": 3}", "3"})
  void refusesATopicThatHasARowUnderAnotherRecordKey(String key) throws Exception {
    table = table.toBuilder().addPrimaryKey("id").build();
    configureTopic(Map.of("cleanup.policy", "compact"));
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      producer.send(new ProducerRecord<>(topic, key, "{\"id\": 3}")).get();
    }

    try (SinkCommitter committer = createCommitter()) {
      assertFailure(
          ErrorCode.SINK_CONFLICT,
          () -> committer.verifyCommit(stageCommit(1, false, 0)),
          "offset 0",
          "{\"id\":3}",
          "sink.key-partition-count");
    }
    writeWithKeyPartitionCount(2);
    assertThat(readRecords()).hasSize(21);
  }

  private void writeWithKeyPartitionCount(int count) {
    tables.writeRows(
        table.toBuilder().putOptions("sink.key-partition-count", Integer.toString(count)).build(),
        Mode.APPEND,
        listIds(20).stream().map(id -> List.<Object>of(id + 100)).toList());
  }

  /** Returns a key that Kafka's default partitioner assigns to {@code partition} of two. */
  private static String findKeyOfPartition(int partition) {
    return listIds(100).stream()
        .map(id -> "{\"id\":" + id + "}")
        .filter(key -> BuiltInPartitioner.partitionForKey(key.getBytes(UTF_8), 2) == partition)
        .findFirst()
        .orElseThrow();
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolutionCommitsThePartitionThatGotNoCommitMarker(boolean isSweepFirst) throws Exception {
    SinkCommit commit = stageCommit(1, true, 0);
    leaveHangingCommit(commit);

    try (SinkCommitter committer = createCommitter()) {
      if (isSweepFirst) {
        committer.abortPendingWrites(true);
      } else {
        Files.createFile(
            Files.createDirectory(directory.resolve("resolved-jobs-v1")).resolve("job"));
        committer.fenceTable();
      }
    }

    assertThat(readIds().size()).isEqualTo(ROW_COUNT);
    publishCommit(commit);
    assertThat(readIds().size()).isEqualTo(ROW_COUNT);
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
  void doesNotResendACommitWhoseSuccessorIsAbsentFromOnlyOnePartition() throws Exception {
    SinkCommit commit = stageCommit(1, true, 0);
    publishCommit(commit);
    publishCommit(stageCommit(2, true, ROW_COUNT));
    second.kill();
    second.truncateLog(topic, 1);
    restartSecondBroker();
    resetStreamMarker();
    List<Long> expectedIds = readIds();

    assertFailure(
        ErrorCode.SERVICE_UNAVAILABLE, () -> publishCommit(commit), "has received commit 2");

    assertThat(readIds()).isEqualTo(expectedIds);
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

  /** A deposed leader shows a committed transaction in the same way as this truncated log. */
  @Test
  void lostRecordsDoNotProveThatABatchCommitIsAbsent() throws Exception {
    table = table.toBuilder().addPrimaryKey("id").build();
    long id = Long.parseLong(findKeyOfPartition(1).replaceAll("\\D", ""));
    AtomicInteger absenceReportCount = new AtomicInteger();
    WriteTracker tracker =
        new WriteTracker() {
          @Override
          public void reportAbsent() {
            absenceReportCount.incrementAndGet();
          }

          @Override
          public void beginWrite() {
            throw new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, topic);
          }
        };
    SinkCommit commit =
        new SinkCommit(
            "job",
            1,
            false,
            tables.stageRows(table, Mode.APPEND, "job", List.of(createRow(id))),
            1,
            tracker);
    try (SinkCommitter committer = createCommitter()) {
      committer.verifyCommit(commit);
    }
    assertAttemptFails(commit);
    assertThat(absenceReportCount.getAndSet(0)).isPositive();
    second.kill();
    second.truncateLog(topic, 1);
    restartSecondBroker();

    try (SinkCommitter committer = createCommitter()) {
      assertFailure(
          ErrorCode.SERVICE_UNAVAILABLE, () -> committer.probeCommit(commit), "lacks records");
    }
    assertAttemptFails(commit);
    assertThat(absenceReportCount).hasValue(0);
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

  private void expireMarker(SinkCommit commit) throws Exception {
    String group = "keelson-v1-" + topic + (commit.isStream() ? "-stream" : "-batch-job");
    admin.deleteConsumerGroups(List.of(group)).all().get();
  }

  private void sweepJob(String jobId) {
    try (SinkCommitter committer = createCommitter()) {
      committer.deleteStagedData(jobId, List.of());
    }
  }
}
