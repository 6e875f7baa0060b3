package dev.keelson.connectors.kafka;

import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import dev.keelson.api.connector.FencingToken;
import dev.keelson.api.connector.SinkCommit;
import dev.keelson.api.connector.SinkCommitter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.commit.CommitMarker;
import dev.keelson.connectors.commit.FencingChecks;
import dev.keelson.connectors.commit.RowStagingWriter;
import dev.keelson.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Sends each commit's records and its marker in one Kafka transaction. No transaction stays open
 * between commits, and an expired one is sent again from the staged records.
 *
 * <p>The epoch and the markers are committed offsets of consumer groups, which are transactional
 * and need no extra topic. All leaders of a cluster use one transactional id per topic, and read
 * that state after they have initialized their producer. Whoever changes the state later has
 * initialized its own producer first, which makes the broker reject this one.
 */
final class KafkaCommitter implements SinkCommitter {
  /**
   * Keeps the jobs of one leader that write the same topic from aborting each other's transactions.
   */
  private static final Striped<Lock> TOPIC_LOCKS = Striped.lazyWeakLock(1024);

  private static final OffsetAndMetadata NO_OFFSET = new OffsetAndMetadata(0, "");

  /** The broker deletes an offset after {@code offsets.retention.minutes}, by default 7 days. */
  private static final Duration RENEWAL_INTERVAL = Duration.ofMinutes(10);

  private final ObjectStore store;
  private final KafkaTable table;
  private final FencingToken token;
  private final TopicPartition statePartition;
  private final String epochGroup;
  private @Nullable Admin admin;
  private @Nullable KafkaProducer<byte[], byte[]> producer;
  private long nextRenewalNanos = System.nanoTime();

  KafkaCommitter(ObjectStore store, KafkaTable table, FencingToken token) {
    this.store = store;
    this.table = table;
    this.token = token;
    statePartition = new TopicPartition(table.getTopic(), 0);
    epochGroup = getGroupName("epoch-" + token.clusterId());
  }

  @Override
  public void fenceTable() {
    runTransaction(_ -> {});
  }

  @Override
  public void verifyCommit(SinkCommit commit) {
    table.runRequest(() -> table.requestPartitions(getAdmin()).get());
    FencingChecks.checkEpoch(token, readState(epochGroup, false).offset(), table.toString());
    if (checkOwner(commit, readState(getMarkerGroup(commit), true))
        .checkPending(commit, table.toString())) {
      RowStagingWriter.verifyRows(store, commit.pendingWrites());
    }
  }

  @Override
  public void publishCommit(SinkCommit commit) {
    runTransaction(
        sender -> {
          if (!checkOwner(commit, readState(getMarkerGroup(commit), true))
              .isApplied(commit, table.toString())) {
            RowStagingWriter.readRows(
                store, commit.pendingWrites(), records -> sendRecords(sender, records));
            String metadata = CommitMarker.ofCommit(commit).digest() + " " + commit.ownerId();
            writeState(
                sender,
                getMarkerGroup(commit),
                new OffsetAndMetadata(commit.sequenceNumber(), metadata));
            nextRenewalNanos = System.nanoTime() + RENEWAL_INTERVAL.toNanos();
          }
        });
    if (!commit.isStream()) {
      // The broker writes the commit markers after its reply. The next transaction waits for them,
      // so a job that follows sees the records.
      fenceTable();
    }
  }

  /**
   * A failure postpones the renewal, so that an idle topic does not block the job's other sinks.
   */
  @Override
  public void renewMarker(SinkCommit lastCommit) {
    if (System.nanoTime() - nextRenewalNanos < 0) {
      return;
    }
    nextRenewalNanos = System.nanoTime() + RENEWAL_INTERVAL.toNanos();
    runTransaction(
        sender -> {
          OffsetAndMetadata marker = readState(getMarkerGroup(lastCommit), true);
          if (marker.offset() > 0) {
            writeState(sender, getMarkerGroup(lastCommit), marker);
          }
        });
  }

  @Override
  public void deleteStagedData(String jobId, List<ByteString> decidedWrites) {
    // The records are in the job's directory, which the leader deletes.
  }

  @Override
  public void close() {
    closeProducer();
    if (admin != null) {
      admin.close(Duration.ZERO);
    }
  }

  private void runTransaction(Consumer<KafkaProducer<byte[], byte[]>> body) {
    Lock lock = TOPIC_LOCKS.get(table.getTopic() + token);
    lock.lock();
    try {
      boolean reusesProducer = producer != null;
      try {
        attemptTransaction(body);
      } catch (KeelsonException e) {
        // Another job may have initialized its producer since the last transaction.
        if (!reusesProducer || e.getErrorCode() != ErrorCode.SERVICE_UNAVAILABLE) {
          throw e;
        }
        attemptTransaction(body);
      }
    } finally {
      lock.unlock();
    }
  }

  private void attemptTransaction(Consumer<KafkaProducer<byte[], byte[]>> body) {
    try {
      table.runRequest(
          () -> {
            KafkaProducer<byte[], byte[]> sender = getInitializedProducer();
            FencingChecks.checkEpoch(token, readState(epochGroup, true).offset(), table.toString());
            sender.beginTransaction();
            body.accept(sender);
            writeState(sender, epochGroup, new OffsetAndMetadata(token.epoch()));
            sender.commitTransaction();
            return sender;
          });
    } catch (KeelsonException e) {
      // Initializing the next producer completes or aborts what this one left open.
      closeProducer();
      throw e;
    }
  }

  private KafkaProducer<byte[], byte[]> getInitializedProducer()
      throws ExecutionException, InterruptedException {
    if (producer == null) {
      // A producer could create a missing topic, and a stale one would abort its successor's work.
      table.requestPartitions(getAdmin()).get();
      FencingChecks.checkEpoch(token, readState(epochGroup, false).offset(), table.toString());
      producer = table.createProducer(epochGroup);
      producer.initTransactions();
    }
    return producer;
  }

  private CommitMarker checkOwner(SinkCommit commit, OffsetAndMetadata state) {
    if (state.offset() == 0) {
      return CommitMarker.NONE;
    }
    String[] parts = state.metadata().split(" ", 2);
    FencingChecks.checkStreamOwner(commit, List.of(parts[1]), table.toString());
    return new CommitMarker(state.offset(), Long.parseLong(parts[0]));
  }

  /** A failed send makes the commit of the transaction fail, so the futures are not needed. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendRecords(KafkaProducer<byte[], byte[]> sender, RowBatch records) {
    BytesColumn keys = records.getBytesColumn(0);
    BytesColumn values = records.getBytesColumn(1);
    for (int row = 0; row < records.getRowCount(); row++) {
      sender.send(
          new ProducerRecord<>(
              table.getTopic(),
              keys.isNull(row) ? null : keys.getBytes(row),
              values.isNull(row) ? null : values.getBytes(row)));
    }
  }

  /** With {@code awaitsTransactions}, waits until no transaction that changes the state is open. */
  private OffsetAndMetadata readState(String group, boolean awaitsTransactions) {
    ListConsumerGroupOffsetsOptions options =
        new ListConsumerGroupOffsetsOptions().requireStable(awaitsTransactions);
    OffsetAndMetadata state =
        table
            .runRequest(
                () ->
                    getAdmin()
                        .listConsumerGroupOffsets(group, options)
                        .partitionsToOffsetAndMetadata()
                        .get())
            .get(statePartition);
    return state == null ? NO_OFFSET : state;
  }

  /** The only other source of group metadata is a consumer that has joined the group. */
  @SuppressWarnings("removal")
  private void writeState(
      KafkaProducer<byte[], byte[]> sender, String group, OffsetAndMetadata state) {
    sender.sendOffsetsToTransaction(
        Map.of(statePartition, state), new ConsumerGroupMetadata(group));
  }

  private String getMarkerGroup(SinkCommit commit) {
    return getGroupName(commit.isStream() ? "stream" : "batch-" + commit.ownerId());
  }

  private String getGroupName(String suffix) {
    return "keelson-v1-%s-%s".formatted(table.getTopic(), suffix);
  }

  private Admin getAdmin() {
    if (admin == null) {
      admin = table.createAdmin();
    }
    return admin;
  }

  private void closeProducer() {
    if (producer != null) {
      producer.close(Duration.ZERO);
      producer = null;
    }
  }
}
