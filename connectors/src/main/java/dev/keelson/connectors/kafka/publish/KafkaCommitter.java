package dev.keelson.connectors.kafka.publish;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.publish.CommitIntents.Intent;
import dev.keelson.connectors.kafka.publish.CommitIntents.RecordPosition;
import dev.keelson.connectors.kafka.read.RangeReader;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.RejectedRowHandler;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each commit's records and its marker in one Kafka transaction. No transaction stays open
 * between commits, and an expired one is sent again from the staged records.
 *
 * <p>The fencing token and the markers are committed offsets of consumer groups, which are
 * transactional and need no extra topic. All publishers of a cluster use one transactional id per
 * topic, and read that state after they have initialized their producer. Whoever changes the state
 * later has initialized its own producer first, which makes the broker reject this one.
 */
public final class KafkaCommitter implements SinkCommitter {
  /**
   * Keeps the jobs on one worker that write the same topic from aborting each other's transactions.
   */
  private static final Striped<Lock> TOPIC_LOCKS = Striped.lazyWeakLock(1024);

  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaCommitter.class);

  private static final String STREAM_GROUP_SUFFIX = "stream";

  /** The broker deletes an offset after {@code offsets.retention.minutes}, by default 7 days. */
  private static final Duration RENEWAL_INTERVAL = Duration.ofMinutes(10);

  private final ConnectorContext context;
  private final StagedRecords records;
  private final OptionalLong lastAppliedCommit;
  private final KafkaTable table;
  private final boolean hasKeys;
  private final FencingToken token;
  private final TopicPartition statePartition;
  private final String epochGroup;
  private @Nullable Admin admin;
  private @Nullable KafkaProducer<byte[], byte[]> producer;
  private long nextRenewalNanos = System.nanoTime();
  private boolean hasDeletedMarkerCopy;

  /** The owner of the stream commits that this committer has been given, if any. */
  private @Nullable String streamOwnerId;

  public KafkaCommitter(
      ConnectorContext context,
      KafkaTable table,
      boolean hasKeys,
      OptionalLong lastAppliedCommit,
      FencingToken token) {
    this.lastAppliedCommit = lastAppliedCommit;
    this.context = context;
    records = new StagedRecords(context, table);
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
    recordStreamOwner(commit);
    verifyWritePermission();
    checkToken(false);
    table.verifyTopicConfiguration(getAdmin(), hasKeys);
    if (commit.isStream() && (isTransactionOpen() || isStreamMarkerPending())) {
      // A job that ended during an outage can leave a transaction, which hides the marker until its
      // timeout. Only a successor of that job may abort it.
      checkOwner(commit, readState(getMarkerGroup(commit), false));
      fenceTable();
    }
    if (commit.isStream() && readState(getMarkerGroup(commit), true).offset() == 0) {
      restoreMarkerCopy(commit);
    }
    if (!resolveMarker(commit, readState(getMarkerGroup(commit), true))
        .checkPending(commit, table.toString())) {
      return;
    }
    records.readAllRecords(commit.pendingWrites(), _ -> {});
    // A transaction that rewrites the marker tests the timeout and the remaining permissions. It
    // would abort another job's transaction, so a batch job can leave it to its second
    // verification.
    if (commit.isStream() || !Iterables.isEmpty(commit.pendingWrites()) || !isTransactionOpen()) {
      String group = getMarkerGroup(commit);
      runTransaction(sender -> writeState(sender, group, readState(group, true)));
    }
  }

  private void recordStreamOwner(SinkCommit commit) {
    if (commit.isStream()) {
      streamOwnerId = commit.ownerId();
    }
  }

  private void verifyWritePermission() {
    DescribeTopicsOptions options = new DescribeTopicsOptions().includeAuthorizedOperations(true);
    Set<AclOperation> operations =
        table
            .runRequest(
                () ->
                    Iterables.getOnlyElement(
                        getAdmin()
                            .describeTopics(List.of(table.getTopic()), options)
                            .allTopicNames()
                            .get()
                            .values()))
            .authorizedOperations();
    if (operations != null && !operations.contains(AclOperation.WRITE)) {
      throw new KeelsonException(
          ErrorCode.ACCESS_DENIED, table + " does not grant the WRITE permission to this client");
    }
  }

  private boolean isTransactionOpen() {
    return table.runRequest(
        () -> {
          try {
            return getAdmin()
                    .describeTransactions(List.of(epochGroup))
                    .description(epochGroup)
                    .get()
                    .state()
                == TransactionState.ONGOING;
          } catch (ExecutionException _) {
            // The id is unused, or the caller's own transaction will report the cause.
            return false;
          }
        });
  }

  @Override
  public void publishCommit(SinkCommit commit) {
    publishRecords(commit, output -> records.readAllRecords(commit.pendingWrites(), output));
  }

  @Override
  public void publishAcceptedRows(SinkCommit commit, RejectedRowHandler handler) {
    publishRecords(
        commit, output -> records.readAcceptedRecords(commit.pendingWrites(), output, handler));
  }

  /** A failed send makes the commit of the transaction fail, so only the last future is needed. */
  private void publishRecords(
      SinkCommit commit, Consumer<Consumer<ProducerRecord<byte[], byte[]>>> recordSource) {
    recordStreamOwner(commit);
    if (commit.isStream() && !hasDeletedMarkerCopy) {
      // An outdated copy would let an earlier checkpoint be resumed.
      locateMarkerCopy().deleteMarker();
      hasDeletedMarkerCopy = true;
    }
    runTransaction(
        sender -> {
          OffsetAndMetadata state = readState(getMarkerGroup(commit), true);
          CommitMarker marker = resolveMarker(commit, state);
          boolean isApplied = marker.isApplied(commit, table.toString());
          if (isStreamMarkerAbsent(commit, state)
              && marker.sequenceNumber() <= commit.sequenceNumber()) {
            // If the transaction of the records fails after its intent, this marker shows it.
            writeMarker(sender, commit, marker);
            commitTransaction(sender);
            sender.beginTransaction();
          }
          if (isApplied) {
            return;
          }
          AtomicReference<@Nullable Future<RecordMetadata>> lastSend = new AtomicReference<>();
          recordSource.accept(record -> lastSend.setPlain(sender.send(record)));
          // A failure before the intent is written leaves no doubt about the outcome.
          sender.flush();
          if (commit.isStream()) {
            locateIntents(commit.ownerId())
                .writeIntent(
                    new Intent(
                        CommitMarker.ofCommit(commit),
                        Optional.ofNullable(lastSend.get()).map(this::awaitPosition)));
          }
          // The marker follows the intent, which identifies a hanging marker as this cluster's.
          writeMarker(sender, commit, CommitMarker.ofCommit(commit));
        });
    if (!commit.isStream()) {
      // The broker writes the commit markers after its reply. The next transaction waits for them,
      // so a job that follows sees the records.
      fenceTable();
    }
  }

  /**
   * An outage postpones the renewal, so that an idle topic does not block the job's other sinks.
   */
  @Override
  public void renewMarker(SinkCommit lastCommit) {
    if (System.nanoTime() - nextRenewalNanos < 0) {
      return;
    }
    nextRenewalNanos = System.nanoTime() + RENEWAL_INTERVAL.toNanos();
    try {
      runTransaction(
          sender -> {
            OffsetAndMetadata marker = readState(getMarkerGroup(lastCommit), true);
            if (marker.offset() > 0) {
              writeState(sender, getMarkerGroup(lastCommit), marker);
            }
          });
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.SERVICE_UNAVAILABLE) {
        throw e;
      }
      LOGGER.warn(
          "Cannot renew the commit marker of job {}: {}", lastCommit.ownerId(), e.getMessage());
    }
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

  private void commitTransaction(KafkaProducer<byte[], byte[]> sender) {
    writeState(
        sender, epochGroup, new OffsetAndMetadata(token.epoch(), Long.toString(token.attempt())));
    sender.commitTransaction();
  }

  private void writeMarker(
      KafkaProducer<byte[], byte[]> sender, SinkCommit commit, CommitMarker marker) {
    writeState(sender, getMarkerGroup(commit), encodeMarker(marker, commit.ownerId()));
    nextRenewalNanos = System.nanoTime() + RENEWAL_INTERVAL.toNanos();
  }

  private CommitMarker resolveMarker(SinkCommit commit, OffsetAndMetadata state) {
    return isStreamMarkerAbsent(commit, state)
        ? locateIntents(commit.ownerId()).inferMarker(commit, lastAppliedCommit, table.toString())
        : checkOwner(commit, state);
  }

  private static boolean isStreamMarkerAbsent(SinkCommit commit, OffsetAndMetadata state) {
    return commit.isStream() && state.metadata().isEmpty();
  }

  private CommitIntents locateIntents(String ownerId) {
    return CommitIntents.ofOwner(context, table.getTopic(), table.readTopicId(getAdmin()), ownerId);
  }

  private RecordPosition awaitPosition(Future<RecordMetadata> send) {
    RecordMetadata record = table.runRequest(send::get);
    return new RecordPosition(record.partition(), record.offset());
  }

  /**
   * Ends a transaction that hangs in the group of the stream's marker. A transaction coordinator
   * that restarts during a commit or an abort skips the partitions whose leaders it does not know
   * yet, so the marker stays pending although its transaction has ended. The next transaction of
   * the same producer id decides that marker too, so it must overwrite it with the true one, which
   * the last record of each intent reveals.
   *
   * <p>{@code sender} was just initialized, so no transaction of its id is open. If the marker is
   * pending in a successor's transaction instead, the broker rejects {@code sender}.
   */
  private void repairHangingMarker(KafkaProducer<byte[], byte[]> sender) {
    String group = getGroupName(STREAM_GROUP_SUFFIX);
    if (!isStreamMarkerPending()) {
      return;
    }
    checkToken(false);
    OffsetAndMetadata state = readState(group, false);
    if (!isMarkerOfThisCluster(state)) {
      return;
    }
    if (!state.metadata().isEmpty()) {
      String ownerId = parseOwnerId(state);
      Optional<List<Intent>> intents = locateIntents(ownerId).listIntentsAfter(state.offset());
      if (intents.isEmpty()) {
        return;
      }
      for (Intent intent : intents.get()) {
        // A commit without records has the same effect whether it was committed or aborted.
        if (intent.marker().sequenceNumber() > state.offset()
            && intent.lastRecord().map(this::isCommitted).orElse(true)) {
          state = encodeMarker(intent.marker(), ownerId);
        }
      }
    }
    LOGGER.warn(
        "{}: the offset of group {} is in a hanging transaction; rewriting it as commit {}",
        table,
        group,
        state.offset());
    sender.beginTransaction();
    writeState(sender, group, state);
    commitTransaction(sender);
  }

  /**
   * Another cluster has its own transactional id and intents, so its marker can be pending in a
   * transaction that is about to commit. Rewriting it would undo the record of that commit.
   */
  private boolean isMarkerOfThisCluster(OffsetAndMetadata state) {
    if (state.metadata().isEmpty()) {
      return streamOwnerId != null;
    }
    String ownerId = parseOwnerId(state);
    return ownerId.equals(streamOwnerId)
        || locateIntents(ownerId).readHighestSequenceNumber() >= Math.max(1, state.offset());
  }

  private static String parseOwnerId(OffsetAndMetadata state) {
    return state.metadata().split(" ", 2)[1];
  }

  private boolean isStreamMarkerPending() {
    return new GroupOffsets(table, getAdmin(), statePartition)
        .findOffset(getGroupName(STREAM_GROUP_SUFFIX), true)
        .isEmpty();
  }

  private boolean isCommitted(RecordPosition record) {
    return RangeReader.isRecordCommitted(table, record.partitionIndex(), record.offset());
  }

  private static OffsetAndMetadata encodeMarker(CommitMarker marker, String ownerId) {
    return new OffsetAndMetadata(marker.sequenceNumber(), marker.digest() + " " + ownerId);
  }

  /**
   * The epoch is the offset of {@code epochGroup}, and the attempt is its metadata, if it has any.
   */
  private void checkToken(boolean awaitsTransactions) {
    OffsetAndMetadata state = readState(epochGroup, awaitsTransactions);
    long attempt = state.metadata().isEmpty() ? 0 : Long.parseLong(state.metadata());
    FencingChecks.checkToken(token, state.offset(), attempt, table.toString());
  }

  /** Commits the copy of the marker that {@code firstCommit} resumes from, if there is one. */
  private void restoreMarkerCopy(SinkCommit firstCommit) {
    MarkerCopy copy = locateMarkerCopy();
    OffsetAndMetadata marker = copy.readMarker().orElse(GroupOffsets.NO_OFFSET);
    if (marker.offset() == 0) {
      return;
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
            checkToken(true);
            sender.beginTransaction();
            body.accept(sender);
            commitTransaction(sender);
            return sender;
          });
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.SERVICE_UNAVAILABLE) {
        abortTransaction(e);
      }
      // Initializing the next producer completes or aborts what this one left open.
      closeProducer();
      throw e;
    }
  }

  /** No retry follows a rejection, and an open transaction blocks consumers until its timeout. */
  private void abortTransaction(KeelsonException cause) {
    try {
      if (producer != null) {
        producer.abortTransaction();
      }
    } catch (KafkaException | IllegalStateException e) {
      cause.addSuppressed(e);
    }
  }

  private KafkaProducer<byte[], byte[]> getInitializedProducer()
      throws ExecutionException, InterruptedException {
    if (producer == null) {
      // A producer could create a missing topic, and a stale one would abort its successor's work.
      table.requestPartitions(getAdmin()).get();
      checkToken(false);
      // Under a lowered size limit the producer only times out, which would look like an outage.
      table.verifyTopicConfiguration(getAdmin(), hasKeys);
      producer = table.createProducer(epochGroup);
      producer.initTransactions();
      repairHangingMarker(producer);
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

  /** With {@code awaitsTransactions}, waits until no transaction that changes the state is open. */
  private OffsetAndMetadata readState(String group, boolean awaitsTransactions) {
    return new GroupOffsets(table, getAdmin(), statePartition)
        .readOffset(group, awaitsTransactions);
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
