package dev.keelson.connectors.kafka.publish;

import dev.keelson.connectors.kafka.publish.CommitIntents.Intent;
import dev.keelson.connectors.kafka.read.RecordProbe;
import dev.keelson.connectors.kafka.read.RecordProbe.RecordState;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.protocol.connector.KafkaHangingTransaction;
import dev.keelson.protocol.connector.KafkaIntent;
import dev.keelson.protocol.connector.KafkaRecordIdentity;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What a topic's records show about all attempts to apply one commit. None of them may be open. */
final class CommitEvidence {
  private final Set<Integer> committedPartitions = new HashSet<>();

  /** The partitions of the attempts that were committed somewhere. */
  private final Set<Integer> requiredPartitions = new HashSet<>();

  private CommitMarker marker = CommitMarker.NONE;
  private int partitionCount;
  private boolean hasRecords;
  private boolean hasUnknownOutcome;
  private boolean hasLostRecords;
  private boolean hasHangingRecords;

  CommitEvidence(
      List<Intent> intents, List<KafkaHangingTransaction> hangingTransactions, RecordProbe probe) {
    for (Intent intent : intents) {
      if (committedPartitions.isEmpty()) {
        marker = intent.marker();
      }
      KafkaIntent records = intent.records().orElse(null);
      if (records == null) {
        hasRecords = true;
        hasUnknownOutcome = true;
      } else if (records.getFirstRecordsCount() > 0) {
        hasRecords = true;
        addAttempt(records, hangingTransactions, probe);
      }
    }
  }

  private void addAttempt(
      KafkaIntent records, List<KafkaHangingTransaction> hangingTransactions, RecordProbe probe) {
    Map<Integer, RecordState> states = new HashMap<>(probe.readStates(records));
    Optional<RecordState> storedOutcome = Optional.empty();
    for (KafkaHangingTransaction transaction : hangingTransactions) {
      for (KafkaRecordIdentity record :
          HangingTransactions.selectRecords(records, transaction.getFirstOffsetsMap())) {
        // A replica that lacks the marker, such as a deposed leader, shows a committed transaction
        // as open.
        if (states.get(record.getPartition()) == RecordState.COMMITTED) {
          continue;
        }
        // These records were aborted, whatever the outcome in the other partitions was.
        states.remove(record.getPartition());
        hasHangingRecords = true;
        if (transaction.hasIsCommitted() && storedOutcome.orElse(null) != RecordState.COMMITTED) {
          storedOutcome =
              Optional.of(
                  transaction.getIsCommitted() ? RecordState.COMMITTED : RecordState.ABORTED);
        }
      }
    }
    hasLostRecords |= states.containsValue(RecordState.LOST);
    RecordState outcome = storedOutcome.orElse(RecordState.DELETED);
    if (states.containsValue(RecordState.COMMITTED)) {
      outcome = RecordState.COMMITTED;
    } else if (states.containsValue(RecordState.ABORTED)) {
      outcome = RecordState.ABORTED;
    }
    hasUnknownOutcome |= outcome == RecordState.DELETED && states.containsValue(outcome);
    if (outcome != RecordState.COMMITTED || states.isEmpty()) {
      return;
    }
    partitionCount = records.getPartitionCount();
    records.getFirstRecordsList().forEach(record -> requiredPartitions.add(record.getPartition()));
    states.forEach(
        (partitionIndex, state) -> {
          if (state == RecordState.COMMITTED || state == RecordState.DELETED) {
            committedPartitions.add(partitionIndex);
          }
        });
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
    return hasUnknownOutcome && !isComplete();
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
