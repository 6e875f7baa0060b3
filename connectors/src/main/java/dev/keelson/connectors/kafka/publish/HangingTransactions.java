package dev.keelson.connectors.kafka.publish;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.keelson.columnar.Backoff;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.OffsetSelector;
import dev.keelson.connectors.kafka.metadata.TopicLayout;
import dev.keelson.protocol.connector.KafkaHangingTransaction;
import dev.keelson.protocol.connector.KafkaIntent;
import dev.keelson.protocol.connector.KafkaRecordIdentity;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TransactionalIdNotFoundException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds and aborts the hanging transactions of one transactional id.
 *
 * <p>A transaction coordinator writes no transaction marker to a partition that has no leader, and
 * still reports the transaction as complete. The next marker of the same producer id then decides
 * the records or offsets there, whatever their own outcome was. They are always aborted, because a
 * transaction that is meant to commit them can itself end in an abort. {@link CommitEvidence} tells
 * their owner which partitions to send again.
 */
record HangingTransactions(
    KafkaTable table, Admin admin, TopicFiles files, String transactionalId) {
  private static final Logger LOGGER = LoggerFactory.getLogger(HangingTransactions.class);
  private static final Backoff POLL_BACKOFF = new Backoff(1, 50);
  private static final Set<TransactionState> ENDED_STATES =
      Set.of(
          TransactionState.EMPTY,
          TransactionState.COMPLETE_COMMIT,
          TransactionState.COMPLETE_ABORT);

  /** Returns the records of {@code intent} that are at {@code offsets}. */
  static List<KafkaRecordIdentity> selectRecords(KafkaIntent intent, Map<Integer, Long> offsets) {
    return intent.getFirstRecordsList().stream()
        .filter(record -> offsets.getOrDefault(record.getPartition(), -1L) == record.getOffset())
        .toList();
  }

  /** Returns nothing if the id is unused, or the brokers are older than Kafka 3.0. */
  Optional<TransactionDescription> describeTransaction() {
    return awaitResult(
        admin.describeTransactions(List.of(transactionalId)).description(transactionalId));
  }

  /**
   * Waits until the coordinator has written the transaction markers, which it does after its reply
   * to the producer. Returns false if the brokers cannot report that.
   */
  boolean awaitCompletion() {
    long deadlineNanos = System.nanoTime() + KafkaTable.REQUEST_TIMEOUT.toNanos();
    return table.runRequest(
        () -> {
          for (int pollIndex = 0; deadlineNanos - System.nanoTime() > 0; pollIndex++) {
            TransactionState state =
                describeTransaction().map(TransactionDescription::state).orElse(null);
            if (state != TransactionState.PREPARE_COMMIT
                && state != TransactionState.PREPARE_ABORT) {
              return state != null;
            }
            Thread.sleep(POLL_BACKOFF.getDelayMillis(pollIndex));
          }
          throw createOutageError("the coordinator has not written all transaction markers yet");
        });
  }

  /**
   * Throws unless the open transaction starts with the records of {@code intent} in each partition,
   * because its commit would include any hanging records before them.
   */
  void checkStartOffsets(KafkaIntent intent) {
    Table<Integer, Long, Long> startOffsets = readStartOffsets(intent);
    for (KafkaRecordIdentity record : intent.getFirstRecordsList()) {
      Collection<Long> offsets = startOffsets.row(record.getPartition()).values();
      // Brokers before Kafka 3.0 report neither the producer id nor its transactions.
      if (intent.hasProducerId() && !offsets.contains(record.getOffset())) {
        throw createOutageError(
            "the open transactions of partition %d start at the offsets %s; expected one at %d"
                .formatted(record.getPartition(), offsets, record.getOffset()));
      }
    }
  }

  /** Throws unless each partition of the committed transaction of {@code intent} got its marker. */
  void checkCommitted(KafkaIntent intent) {
    readAvailableLayout();
    Table<Integer, Long, Long> startOffsets = readStartOffsets(intent);
    Map<Integer, Long> openOffsets = new TreeMap<>();
    for (KafkaRecordIdentity record : intent.getFirstRecordsList()) {
      if (startOffsets.row(record.getPartition()).containsValue(record.getOffset())) {
        openOffsets.put(record.getPartition(), record.getOffset());
      }
    }
    // Another publisher may have aborted the records already. It has stored that before.
    for (KafkaHangingTransaction transaction : files.listHangingTransactions()) {
      selectRecords(intent, transaction.getFirstOffsetsMap())
          .forEach(record -> openOffsets.put(record.getPartition(), record.getOffset()));
    }
    if (!openOffsets.isEmpty()) {
      throw createOutageError(
          "the transaction got no marker in the partitions %s".formatted(openOffsets.keySet()));
    }
  }

  /**
   * Stores and returns what the last transaction has left hanging in the topic and in {@code
   * groups}. Returns nothing while a transaction is in progress. Only a call before the next
   * initialization of a producer can store the outcome.
   */
  Optional<KafkaHangingTransaction> recordTransaction(Collection<String> groups) {
    TransactionDescription description = describeTransaction().orElse(null);
    KafkaHangingTransaction.Builder transaction =
        findOpenParts(id -> description != null && id == description.producerId(), groups);
    if (description == null
        || (transaction.getFirstOffsetsCount() == 0 && transaction.getGroupOffsetsCount() == 0)
        || !ENDED_STATES.contains(description.state())
        || !describeTransaction().equals(Optional.of(description))) {
      return Optional.empty();
    }
    if (transaction.getFirstOffsetsCount() > 0 && !files.isChecked()) {
      throw createOutageError(
          "an earlier version of Keelson has left a hanging transaction at the offsets %s, by partition. Its job may have reported these records as committed. Save them with a read_uncommitted consumer, and abort the transaction with kafka-transactions.sh"
              .formatted(transaction.getFirstOffsetsMap()));
    }
    // An abort may be that of an earlier repair, which says nothing about the other partitions.
    if (description.state() != TransactionState.EMPTY
        && !isRecorded(transaction.getFirstOffsetsMap())) {
      transaction.setIsCommitted(description.state() == TransactionState.COMPLETE_COMMIT);
    }
    files.addHangingTransaction(transaction.build());
    return Optional.of(transaction.build());
  }

  /**
   * Returns the open records of the matching producer ids, and any pending offsets of {@code
   * groups}.
   */
  KafkaHangingTransaction.Builder findOpenParts(
      LongPredicate matchesProducerId, Collection<String> groups) {
    KafkaHangingTransaction.Builder transaction = KafkaHangingTransaction.newBuilder();
    List<TopicPartition> partitions = readAvailableLayout().partitions();
    // This request also updates the client's cache of leaders; see describeProducers.
    Map<Integer, Integer> leaderEpochs =
        new TreeMap<>(OffsetSelector.readLeaderEpochs(table, admin, partitions));
    describeProducers(partitions)
        .columnMap()
        .forEach(
            (producerId, startOffsets) -> {
              if (matchesProducerId.test(producerId)) {
                transaction.putAllFirstOffsets(new TreeMap<>(startOffsets));
              }
            });
    leaderEpochs.keySet().retainAll(transaction.getFirstOffsetsMap().keySet());
    transaction.putAllLeaderEpochs(leaderEpochs);
    GroupOffsets offsets = new GroupOffsets(table, admin);
    for (String group : groups) {
      if (offsets.isPending(group)) {
        transaction.putGroupOffsets(group, offsets.readOffset(group, false).offset());
      }
    }
    return transaction;
  }

  private boolean isRecorded(Map<Integer, Long> firstOffsets) {
    return files.listHangingTransactions().stream()
        .flatMap(transaction -> transaction.getFirstOffsetsMap().entrySet().stream())
        .anyMatch(firstOffsets.entrySet()::contains);
  }

  /** Aborts what {@link #recordTransaction} finds. This fences the id's current producer. */
  void abortTransaction(Collection<String> groups) {
    TransactionDescription description = describeTransaction().orElse(null);
    if (description == null) {
      return;
    }
    try (CoordinatorClient coordinator =
        new CoordinatorClient(table, transactionalId, description.coordinatorId())) {
      CoordinatorClient.Producer producer =
          coordinator.initializeProducer(description.transactionTimeoutMs());
      KafkaHangingTransaction transaction = recordTransaction(groups).orElse(null);
      if (transaction == null) {
        return;
      }
      LOGGER.warn(
          "{}: aborting a hanging transaction at the offsets {} and in the groups {}",
          table,
          transaction.getFirstOffsetsMap(),
          transaction.getGroupOffsetsMap().keySet());
      writeMarkers(coordinator, producer, transaction, false);
    }
    awaitCompletion();
  }

  /**
   * Commits the hanging parts of {@code intent} if the coordinator has committed it elsewhere. This
   * can end in an abort, so it serves only a job that will not send them again.
   */
  void completeCommit(KafkaIntent intent, Collection<String> groups) {
    TransactionDescription description = describeTransaction().orElse(null);
    if (description == null
        || description.state() != TransactionState.COMPLETE_COMMIT
        || findParts(intent, groups).isEmpty()) {
      return;
    }
    try (CoordinatorClient coordinator =
        new CoordinatorClient(table, transactionalId, description.coordinatorId())) {
      CoordinatorClient.Producer producer =
          coordinator.initializeProducer(description.transactionTimeoutMs());
      findParts(intent, groups)
          .ifPresent(parts -> writeMarkers(coordinator, producer, parts, true));
    }
    awaitCompletion();
  }

  private Optional<KafkaHangingTransaction> findParts(
      KafkaIntent intent, Collection<String> groups) {
    return Optional.of(findOpenParts(id -> id == intent.getProducerId(), groups).build())
        .filter(
            parts ->
                parts.getFirstOffsetsCount() > 0
                    && selectRecords(intent, parts.getFirstOffsetsMap()).size()
                        == parts.getFirstOffsetsCount());
  }

  private void writeMarkers(
      CoordinatorClient coordinator,
      CoordinatorClient.Producer producer,
      KafkaHangingTransaction parts,
      boolean isCommit) {
    coordinator.writeMarkers(
        producer,
        parts.getFirstOffsetsMap().keySet().stream()
            .map(index -> new TopicPartition(table.getTopic(), index))
            .toList(),
        parts.getGroupOffsetsMap().keySet(),
        isCommit);
  }

  /** Throws if a partition has no leader, because ending a transaction would make it hang there. */
  TopicLayout readAvailableLayout() {
    TopicLayout layout = table.readLayout(admin);
    if (!layout.leaderlessPartitions().isEmpty()) {
      throw createOutageError(
          "partition %d is offline, because no broker leads it"
              .formatted(layout.leaderlessPartitions().getFirst().partition()));
    }
    return layout;
  }

  /** Calls {@link #describeProducers} on replicas that have the records of {@code intent}. */
  private Table<Integer, Long, Long> readStartOffsets(KafkaIntent intent) {
    Map<TopicPartition, Long> firstOffsets =
        intent.getFirstRecordsList().stream()
            .collect(
                Collectors.toMap(
                    record -> new TopicPartition(table.getTopic(), record.getPartition()),
                    KafkaRecordIdentity::getOffset));
    if (firstOffsets.isEmpty()) {
      return HashBasedTable.create();
    }
    List<TopicPartition> partitions = List.copyOf(firstOffsets.keySet());
    Map<TopicPartition, Long> endOffsets =
        OffsetSelector.selectHighWatermark().resolveOffsets(table, admin, partitions);
    firstOffsets.forEach(
        (partition, offset) -> {
          if (endOffsets.getOrDefault(partition, 0L) <= offset) {
            throw createOutageError(
                "the leader of partition %d lacks the acknowledged offset %d"
                    .formatted(partition.partition(), offset));
          }
        });
    return describeProducers(partitions);
  }

  /**
   * Returns the start offsets of the open transactions, by partition index and producer id.
   *
   * <p>The client sends this request to the leader that it has cached, which also answers as a
   * lagging follower. Callers must first list offsets, which a follower refuses.
   */
  private Table<Integer, Long, Long> describeProducers(List<TopicPartition> partitions) {
    Table<Integer, Long, Long> offsets = HashBasedTable.create();
    awaitResult(admin.describeProducers(partitions).all())
        .orElse(Map.of())
        .forEach(
            (partition, state) -> {
              for (ProducerState producer : state.activeProducers()) {
                producer
                    .currentTransactionStartOffset()
                    .ifPresent(
                        offset ->
                            offsets.put(partition.partition(), producer.producerId(), offset));
              }
            });
    return offsets;
  }

  private <T> Optional<T> awaitResult(Future<T> result) {
    return table.runRequest(
        () -> {
          try {
            return Optional.of(result.get());
          } catch (ExecutionException e) {
            if (e.getCause() instanceof UnsupportedVersionException
                || e.getCause() instanceof TransactionalIdNotFoundException) {
              return Optional.empty();
            }
            // A restarted broker can lack a partition that the metadata has just listed.
            throw e.getCause() instanceof RetriableException ? new TimeoutException(e) : e;
          }
        });
  }

  private KeelsonException createOutageError(String cause) {
    return new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, table + ": " + cause);
  }
}
