package dev.keelson.connectors.kafka.publish;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import dev.keelson.connectors.kafka.publish.CommitIntents.Intent;
import dev.keelson.connectors.kafka.read.RecordProbe;
import dev.keelson.connectors.kafka.read.RecordProbe.RecordState;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.protocol.connector.KafkaHangingTransaction;
import dev.keelson.protocol.connector.KafkaIntent;
import dev.keelson.protocol.connector.KafkaRecordIdentity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * What a topic's records show about all attempts to apply one commit. None of them may be open.
 *
 * <p>A transaction has one outcome in all partitions, except those in which it has hung and was
 * aborted. It hangs only where the leader epoch has changed. A deleted record therefore takes the
 * outcome of its transaction if its partition still has the same epoch, and is otherwise unknown.
 */
final class CommitEvidence {
  /** {@code states} omits the records that a publisher has aborted. */
  private record Attempt(KafkaIntent records, Map<Integer, RecordState> states) {
    boolean hasState(KafkaRecordIdentity record, RecordState state) {
      return states.get(record.getPartition()) == state;
    }
  }

  private final Supplier<Map<Integer, Integer>> leaderEpochs;
  private final boolean isUnconfirmed;
  private final Set<Integer> committedPartitions = new HashSet<>();
  private final Set<Integer> unknownPartitions = new TreeSet<>();

  /** The partitions of the attempts that were committed somewhere. */
  private final Set<Integer> requiredPartitions = new HashSet<>();

  private final List<Attempt> unknownAttempts = new ArrayList<>();
  private final List<KafkaHangingTransaction> abortedParts = new ArrayList<>();
  private CommitMarker marker = CommitMarker.NONE;
  private int partitionCount;
  private boolean hasRecords;
  private boolean hasUnnamedRecords;
  private boolean hasLostRecords;
  private boolean hasHangingRecords;

  /**
   * Unless {@code isUnconfirmed}, every abort of hanging records is in {@code hangingTransactions}.
   */
  CommitEvidence(
      List<Intent> intents,
      List<KafkaHangingTransaction> hangingTransactions,
      RecordProbe probe,
      boolean isUnconfirmed) {
    this.isUnconfirmed = isUnconfirmed;
    leaderEpochs = Suppliers.memoize(probe::readLeaderEpochs);
    for (Intent intent : intents) {
      if (requiredPartitions.isEmpty()) {
        marker = intent.marker();
      }
      KafkaIntent records = intent.records().orElse(null);
      if (records == null) {
        hasRecords = true;
        hasUnnamedRecords = true;
      } else if (records.getFirstRecordsCount() > 0) {
        hasRecords = true;
        addAttempt(
            new Attempt(records, new HashMap<>(probe.readStates(records))), hangingTransactions);
      }
    }
  }

  private void addAttempt(Attempt attempt, List<KafkaHangingTransaction> hangingTransactions) {
    boolean isCommitted = attempt.states.containsValue(RecordState.COMMITTED);
    boolean isAborted = false;
    for (KafkaHangingTransaction transaction : hangingTransactions) {
      for (KafkaRecordIdentity record :
          HangingTransactions.selectRecords(attempt.records, transaction.getFirstOffsetsMap())) {
        // A deposed leader shows a committed transaction as open, because it lacks the marker.
        if (attempt.hasState(record, RecordState.COMMITTED)) {
          continue;
        }
        int index = record.getPartition();
        if (!attempt.hasState(record, RecordState.DELETED)
            || !transaction.containsLeaderEpochs(index)
            || isCurrentEpoch(index, transaction.getLeaderEpochsOrThrow(index))) {
          attempt.states.remove(index);
        }
        hasHangingRecords = true;
        isCommitted |= transaction.getIsCommitted();
        isAborted |= transaction.hasIsCommitted() && !transaction.getIsCommitted();
      }
    }
    hasLostRecords |= attempt.states.containsValue(RecordState.LOST);
    if (isCommitted && !attempt.states.isEmpty()) {
      addCommittedAttempt(attempt, List.of());
    } else if (!isAborted
        && attempt.states.containsValue(RecordState.DELETED)
        && attempt.records.getFirstRecordsList().stream()
            .noneMatch(
                record -> attempt.hasState(record, RecordState.ABORTED) && !mayHaveHung(record))) {
      unknownAttempts.add(attempt);
    }
  }

  /** Adds the fact that {@code attempt} or one of {@code alternatives} was committed. */
  private void addCommittedAttempt(Attempt attempt, List<Attempt> alternatives) {
    partitionCount = attempt.records.getPartitionCount();
    for (KafkaRecordIdentity record : attempt.records.getFirstRecordsList()) {
      int index = record.getPartition();
      requiredPartitions.add(index);
      if (attempt.hasState(record, RecordState.COMMITTED)) {
        committedPartitions.add(index);
      } else if (attempt.hasState(record, RecordState.ABORTED)) {
        abortedParts.add(
            KafkaHangingTransaction.newBuilder()
                .putFirstOffsets(index, record.getOffset())
                .setIsCommitted(true)
                .build());
      } else if (attempt.hasState(record, RecordState.DELETED)) {
        boolean isUnknown =
            mayHaveHung(record)
                || alternatives.stream()
                    .anyMatch(other -> other.hasState(record, RecordState.ABORTED));
        (isUnknown ? unknownPartitions : committedPartitions).add(index);
      }
    }
  }

  private boolean mayHaveHung(KafkaRecordIdentity record) {
    return isUnconfirmed
        && record.hasLeaderEpoch()
        && !isCurrentEpoch(record.getPartition(), record.getLeaderEpoch());
  }

  private boolean isCurrentEpoch(int partitionIndex, int leaderEpoch) {
    return leaderEpochs.get().getOrDefault(partitionIndex, leaderEpoch) == leaderEpoch;
  }

  /** Adds what the commit marker shows: an attempt with an unknown outcome was committed. */
  void assumeCommitted() {
    unknownAttempts.forEach(attempt -> addCommittedAttempt(attempt, unknownAttempts));
    unknownAttempts.clear();
  }

  /** Returns the partitions in which a committed transaction may have been aborted. */
  Set<Integer> getUnknownPartitions() {
    return Sets.difference(unknownPartitions, committedPartitions).immutableCopy();
  }

  void addCommittedPartitions(Set<Integer> partitionIndexes) {
    committedPartitions.addAll(partitionIndexes);
  }

  /** Returns the parts of committed transactions that an operator has aborted. */
  List<KafkaHangingTransaction> getAbortedParts() {
    return abortedParts;
  }

  /** Returns the marker of an attempt that was committed, or else that of any attempt. */
  CommitMarker getMarker() {
    return marker;
  }

  boolean hasRecords() {
    return hasRecords;
  }

  boolean isComplete() {
    return !committedPartitions.isEmpty() && committedPartitions.containsAll(requiredPartitions);
  }

  /** Returns whether retention or compaction has removed all evidence of some attempt. */
  boolean hasUnknownOutcome() {
    return (hasUnnamedRecords || !unknownAttempts.isEmpty()) && !isComplete();
  }

  /** Returns whether the topic has lost records that a broker had acknowledged. */
  boolean hasLostRecords() {
    return hasLostRecords && !isComplete();
  }

  boolean hasHangingRecords() {
    return hasHangingRecords;
  }

  Set<Integer> getCommittedPartitions() {
    return committedPartitions;
  }

  /** Returns the partition count of the attempts that were committed, or 0 if there is none. */
  int getPartitionCount() {
    return partitionCount;
  }
}
