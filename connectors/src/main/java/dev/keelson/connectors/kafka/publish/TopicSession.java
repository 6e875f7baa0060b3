package dev.keelson.connectors.kafka.publish;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.OffsetSelector;
import dev.keelson.connectors.kafka.metadata.TopicLayout;
import dev.keelson.connectors.kafka.network.MonitoredProducer;
import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.protocol.connector.KafkaIntent;
import dev.keelson.protocol.connector.KafkaRecordIdentity;
import dev.keelson.spi.publish.FencingToken;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The exclusive use of a topic by one publisher of a cluster. All of them have one transactional id
 * per topic, which is also the name of the group that stores the fencing token. Whoever changes the
 * topic's state has opened its own session first, which makes the broker reject this one. What a
 * session has read is therefore still true when one of its transactions commits.
 */
final class TopicSession implements AutoCloseable {
  private final KafkaTable table;
  private final HangingTransactions transactions;
  private final GroupOffsets offsets;
  private final FencingToken token;
  private final KafkaProducer<byte[], byte[]> producer;
  private final MonitoredProducer monitored;
  private final Set<String> writtenGroups = new HashSet<>();
  private final Supplier<CommitOffsets> commitOffsets;

  /** Null until the first transaction with records. */
  private @Nullable BatchSender sender;

  /** Whether a request that the producer has repeated on a new connection can still arrive. */
  private boolean mayHaveDelayedRequest;

  private long recordedProducerId = -1;

  private TopicSession(HangingTransactions transactions, FencingToken token) {
    this.transactions = transactions;
    this.token = token;
    table = transactions.table();
    commitOffsets = Suppliers.memoize(() -> new CommitOffsets(transactions.files(), token));
    offsets = new GroupOffsets(table, transactions.admin());
    monitored = table.createProducer(transactions.transactionalId());
    producer = monitored.producer();
  }

  /** Opens a session in which nothing hangs in the topic's partitions or in {@code groups}. */
  static TopicSession openSession(
      HangingTransactions transactions, FencingToken token, Collection<String> groups) {
    for (boolean hasAborted = false; ; hasAborted = true) {
      TopicSession session = new TopicSession(transactions, token);
      try {
        // A stale publisher would abort its successor's work.
        session.checkToken(false);
        transactions.recordTransaction(groups);
        session.producer.initTransactions();
        transactions
            .describeTransaction()
            .ifPresent(description -> session.recordProducerId(description.producerId(), groups));
        var hanging = transactions.recordTransaction(groups).orElse(null);
        // An offset that is still pending after the abort is in another cluster's transaction.
        if (hanging == null || (hasAborted && hanging.getFirstOffsetsCount() == 0)) {
          session.producer.beginTransaction();
          return session;
        }
      } catch (RuntimeException e) {
        session.close();
        throw e;
      }
      session.close();
      if (hasAborted) {
        throw new KeelsonException(
            ErrorCode.SERVICE_UNAVAILABLE,
            transactions.table() + ": a hanging transaction remains after its abort");
      }
      transactions.abortTransaction(groups);
    }
  }

  /** Stores {@code producerId}, after aborting what the id that it replaces has left hanging. */
  private void recordProducerId(long producerId, Collection<String> groups) {
    if (producerId == recordedProducerId) {
      return;
    }
    Optional<Long> storedId = getFiles().findProducerId(transactions.transactionalId());
    if (!storedId.equals(Optional.of(producerId))) {
      storedId.ifPresent(id -> new ReplacedProducer(transactions, id).abortTransaction(groups));
      getFiles().writeProducerId(transactions.transactionalId(), producerId);
    }
    recordedProducerId = producerId;
  }

  /** Adds the open transaction's producer, whose id changes when its epoch overflows. */
  KafkaIntent addProducer(KafkaIntent intent) {
    TransactionDescription description = transactions.describeTransaction().orElse(null);
    if (description == null) {
      return intent;
    }
    recordProducerId(description.producerId(), List.of());
    return intent.toBuilder()
        .setProducerId(description.producerId())
        .setProducerEpoch(description.producerEpoch())
        .build();
  }

  /**
   * Throws if the open transaction includes earlier records than those of {@code intent}. Returns
   * {@code intent} with its leader epochs.
   */
  KafkaIntent prepareCommit(KafkaIntent intent) {
    transactions.checkStartOffsets(intent);
    Map<Integer, Integer> epochs =
        OffsetSelector.readLeaderEpochs(
            table,
            transactions.admin(),
            Lists.transform(
                intent.getFirstRecordsList(),
                record -> new TopicPartition(table.getTopic(), record.getPartition())));
    KafkaIntent.Builder result = intent.toBuilder();
    for (KafkaRecordIdentity.Builder record : result.getFirstRecordsBuilderList()) {
      Optional.ofNullable(epochs.get(record.getPartition())).ifPresent(record::setLeaderEpoch);
    }
    return result.build();
  }

  CommitOffsets getCommitOffsets() {
    return commitOffsets.get();
  }

  TopicFiles getFiles() {
    return transactions.files();
  }

  /**
   * The epoch is the offset of the token's group, and the attempt is its metadata, if it has any.
   */
  void checkToken(boolean awaitsTransactions) {
    OffsetAndMetadata state =
        offsets.readOffset(transactions.transactionalId(), awaitsTransactions);
    long attempt = state.metadata().isEmpty() ? 0 : Long.parseLong(state.metadata());
    FencingChecks.checkToken(token, state.offset(), attempt, table.toString());
  }

  /** Throws if the topic is not the one that this session was opened on. The producer would not. */
  TopicLayout checkTopic() {
    TopicLayout layout = transactions.readAvailableLayout();
    if (!layout.topicId().equals(getFiles().topicId())) {
      throw new KeelsonException(
          ErrorCode.SERVICE_UNAVAILABLE, table + " was deleted and created again during a commit");
    }
    return layout;
  }

  TransactionRecords startRecords(int partitionCount, Set<Integer> skippedPartitions) {
    // Before transaction version 2, all transactions of a producer have one epoch, so a delayed
    // EndTxn would commit these records without an intent.
    if (mayHaveDelayedRequest) {
      throw new KeelsonException(
          ErrorCode.SERVICE_UNAVAILABLE,
          table + ": a connection was lost during the previous transaction");
    }
    if (sender == null) {
      getFiles().markChecked();
      sender =
          new BatchSender(
              table, getFiles().topicId(), monitored.configuration(), monitored.transaction());
    }
    return new TransactionRecords(sender, partitionCount, skippedPartitions);
  }

  void writeState(String group, OffsetAndMetadata state) {
    writtenGroups.add(group);
    trackConnections(() -> offsets.writeOffset(producer, group, state));
  }

  /** Commits the writes since the last call with the token, and waits until they are visible. */
  void commitTransaction() {
    commitToken();
    if (!transactions.awaitCompletion()) {
      // The coordinator starts a transaction only after it has written the markers of the last.
      commitToken();
    }
    for (String group : writtenGroups) {
      if (offsets.isPending(group)) {
        throw createPendingError(group);
      }
    }
    writtenGroups.clear();
  }

  /** Commits the records of {@code intent} together with {@code marker}. */
  void commitRecords(KafkaIntent intent, String group, OffsetAndMetadata marker) {
    writeState(group, marker);
    // Deleting the topic after this check deletes the marker too.
    checkTopic();
    commitTransaction();
    transactions.checkCommitted(intent);
    if (offsets
        .findOffset(group, true)
        .filter(state -> state.offset() >= marker.offset())
        .isEmpty()) {
      throw createPendingError(group);
    }
  }

  private void commitToken() {
    writeState(
        transactions.transactionalId(),
        new OffsetAndMetadata(token.epoch(), Long.toString(token.attempt())));
    trackConnections(producer::commitTransaction);
    // This sends nothing, so no transaction is open at the coordinator until the next write.
    producer.beginTransaction();
  }

  private void trackConnections(Runnable requests) {
    double closedCount = countClosedConnections();
    requests.run();
    mayHaveDelayedRequest |= countClosedConnections() > closedCount;
  }

  private double countClosedConnections() {
    return (Double)
        Iterables.find(
                monitored.networkMetrics().metrics().values(),
                metric -> metric.metricName().name().equals("connection-close-total"))
            .metricValue();
  }

  private KeelsonException createPendingError(String group) {
    return new KeelsonException(
        ErrorCode.SERVICE_UNAVAILABLE,
        "%s: the offset of group %s does not show the committed transaction"
            .formatted(table, group));
  }

  /** No retry follows a rejection, and an open transaction blocks consumers until its timeout. */
  void abortTransaction(KeelsonException cause) {
    try {
      if (sender != null) {
        sender.awaitResponses();
      }
      producer.abortTransaction();
    } catch (KafkaException | IllegalStateException e) {
      cause.addSuppressed(e);
    }
  }

  @Override
  public void close() {
    try (BatchSender _ = sender) {
      producer.close(Duration.ZERO);
    }
  }
}
