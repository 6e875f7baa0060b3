package dev.keelson.connectors.kafka.publish;

import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.connectors.write.RowStagingWriter;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each commit's records and its marker in one Kafka transaction. No transaction stays open
 * between commits, and an expired one is sent again from the staged records.
 *
 * <p>The epoch and the markers are committed offsets of consumer groups, which are transactional
 * and need no extra topic. All leaders of a cluster use one transactional id per topic, and read
 * that state after they have initialized their producer. Whoever changes the state later has
 * initialized its own producer first, which makes the broker reject this one.
 */
public final class KafkaCommitter implements SinkCommitter {
  /**
   * Keeps the jobs of one leader that write the same topic from aborting each other's transactions.
   */
  private static final Striped<Lock> TOPIC_LOCKS = Striped.lazyWeakLock(1024);

  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaCommitter.class);
  private static final long MAX_RETRY_DELAY_MILLIS = 100;
  private static final String STREAM_GROUP_SUFFIX = "stream";
  private static final OffsetAndMetadata NO_OFFSET = new OffsetAndMetadata(0, "");

  /** The broker deletes an offset after {@code offsets.retention.minutes}, by default 7 days. */
  private static final Duration RENEWAL_INTERVAL = Duration.ofMinutes(10);

  private final ConnectorContext context;
  private final ObjectStore store;
  private final KafkaTable table;
  private final boolean hasKeys;
  private final FencingToken token;
  private final TopicPartition statePartition;
  private final String epochGroup;
  private @Nullable Admin admin;
  private @Nullable KafkaProducer<byte[], byte[]> producer;
  private long nextRenewalNanos = System.nanoTime();
  private boolean hasDeletedMarkerCopy;

  public KafkaCommitter(
      ConnectorContext context, KafkaTable table, boolean hasKeys, FencingToken token) {
    this.context = context;
    this.store = context.objectStore();
    this.hasKeys = hasKeys;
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
    table.verifyTopicConfiguration(getAdmin(), hasKeys);
    OffsetAndMetadata marker = readState(getMarkerGroup(commit), true);
    if (commit.isStream() && marker.offset() == 0) {
      marker = restoreExpiredMarker(commit);
    }
    if (checkOwner(commit, marker).checkPending(commit, table.toString())) {
      RowStagingWriter.verifyRows(store, commit.pendingWrites());
    }
  }

  @Override
  public void publishCommit(SinkCommit commit) {
    if (commit.isStream() && !hasDeletedMarkerCopy) {
      // An outdated copy would let an earlier checkpoint be resumed.
      locateMarkerCopy().deleteMarker();
      hasDeletedMarkerCopy = true;
    }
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

  /** The records are in the job's directory, which the leader deletes. This saves the marker. */
  @Override
  public void deleteStagedData(String jobId, Iterable<ByteString> decidedWrites) {
    try {
      OffsetAndMetadata marker = readState(getGroupName(STREAM_GROUP_SUFFIX), true);
      if (marker.offset() > 0) {
        locateMarkerCopy().writeMarker(marker);
      }
    } catch (KeelsonException e) {
      // The topic or its brokers may be gone for good, and the leader sweeps a job several times.
      LOGGER.warn("Cannot copy the commit marker of job {}: {}", jobId, e.getMessage());
    }
  }

  @Override
  public void close() {
    closeProducer();
    if (admin != null) {
      admin.close(Duration.ZERO);
    }
  }

  /** Returns the copy of the marker that {@code firstCommit} resumes from, and commits it again. */
  private OffsetAndMetadata restoreExpiredMarker(SinkCommit firstCommit) {
    MarkerCopy copy = locateMarkerCopy();
    OffsetAndMetadata marker = copy.readMarker().orElse(NO_OFFSET);
    if (marker.offset() == 0) {
      return marker;
    }
    if (firstCommit.sequenceNumber() == 1) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%s holds the results of an ended stream job; continue it with --resume, or delete %s"
              .formatted(table, copy.uri()));
    }
    checkOwner(firstCommit, marker).checkPending(firstCommit, table.toString());
    String group = getMarkerGroup(firstCommit);
    runTransaction(
        sender -> {
          if (readState(group, true).offset() == 0) {
            writeState(sender, group, marker);
          }
        });
    return readState(group, true);
  }

  private MarkerCopy locateMarkerCopy() {
    return MarkerCopy.ofTopic(context, table.getTopic(), table.readTopicId(getAdmin()));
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
    Map<String, ListConsumerGroupOffsetsSpec> request =
        Map.of(group, new ListConsumerGroupOffsetsSpec().topicPartitions(List.of(statePartition)));
    long deadlineNanos = System.nanoTime() + KafkaTable.REQUEST_TIMEOUT.toNanos();
    return table.runRequest(
        () -> {
          for (long delayMillis = 1;
              deadlineNanos - System.nanoTime() > 0;
              delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS)) {
            Map<TopicPartition, OffsetAndMetadata> offsets =
                getAdmin()
                    .listConsumerGroupOffsets(request, options)
                    .partitionsToOffsetAndMetadata(group)
                    .get();
            // Null means that there is no offset. The client does not retry a partition's error,
            // such as
            // UNSTABLE_OFFSET_COMMIT, but leaves the partition out.
            if (offsets.containsKey(statePartition)) {
              return Objects.requireNonNullElse(offsets.get(statePartition), NO_OFFSET);
            }
            Thread.sleep(delayMillis);
          }
          throw new KeelsonException(
              ErrorCode.SERVICE_UNAVAILABLE,
              "%s: the offset of group %s is unreadable or part of an open transaction"
                  .formatted(table, group));
        });
  }

  /** The only other source of group metadata is a consumer that has joined the group. */
  @SuppressWarnings("removal")
  private void writeState(
      KafkaProducer<byte[], byte[]> sender, String group, OffsetAndMetadata state) {
    sender.sendOffsetsToTransaction(
        Map.of(statePartition, state), new ConsumerGroupMetadata(group));
  }

  private String getMarkerGroup(SinkCommit commit) {
    return getGroupName(commit.isStream() ? STREAM_GROUP_SUFFIX : "batch-" + commit.ownerId());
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
