package dev.keelson.connectors.kafka.read;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.BrokerClient;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.LeaderMonitor;
import dev.keelson.protocol.connector.KafkaRange;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Looks for proof that compaction has removed no record of {@code range} in favor of one after its
 * end. It must follow the read of the range.
 */
record CompactionProbe(KafkaTable table, KafkaRange range) {
  private static final int FETCH_BYTES = 4 << 20;
  private static final int MAX_KEY_COUNT = 100_000;
  private static final int POLL_RECORD_COUNT = 500;
  private static final long RETRY_DELAY_MILLIS = 20;

  boolean isRangeIntact(long stableOffset) {
    return table.runRequest(
        () -> {
          try (BrokerClient client =
              new BrokerClient(
                  table.getTopic(), table.createFetchConfiguration(KafkaTable.REQUEST_TIMEOUT))) {
            var _ = new LeaderMonitor(table.getTopic(), client).awaitLeaders();
            Metadata.LeaderAndEpoch current = client.getMetadata().currentLeader(getPartition());
            Node leader = current.leader.orElseThrow(this::createOutageError);
            return (endsInActiveSegment(client, leader, current.epoch.orElse(-1))
                    || hasAllLaterKeys(stableOffset))
                && hasAllLaterOffsets(client, leader, stableOffset);
          }
        });
  }

  /**
   * The other proofs need the later records, so this check follows them. A record that has replaced
   * one in the range can itself be removed, by another compaction or as an expired tombstone.
   */
  private boolean hasAllLaterOffsets(BrokerClient client, Node leader, long stableOffset) {
    for (long offset = range.getEndOffset(); offset < stableOffset; ) {
      MemoryRecords records =
          (MemoryRecords)
              FetchResponse.recordsOrFail(fetchRecords(client, leader, offset, createDeadline()));
      if (records.validBytes() == 0) {
        throw createOutageError();
      }
      for (RecordBatch batch : records.batches()) {
        if (FetchedBatches.lacksOffsets(batch, offset)) {
          return false;
        }
        offset = batch.nextOffset();
      }
    }
    return true;
  }

  /**
   * Compaction ignores the segment that has the log's last record. A fetch response has the records
   * of only one segment, and ends inside a batch if its size limit ends it earlier.
   */
  private boolean endsInActiveSegment(BrokerClient client, Node leader, int leaderEpoch)
      throws InterruptedException {
    long logEndOffset =
        EpochQuery.awaitEndOffset(client, leader, getPartition(), leaderEpoch)
            .orElseThrow(this::createOutageError);
    long offset = range.getEndOffset();
    for (long deadlineNanos = createDeadline(); ; ) {
      FetchResponseData.PartitionData data = fetchRecords(client, leader, offset, deadlineNanos);
      MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(data);
      RecordBatch last = Iterables.getLast(records.batches(), null);
      if (last == null || logEndOffset < 0) {
        return false;
      } else if (last.nextOffset() >= logEndOffset) {
        return true;
      } else if (records.validBytes() < records.sizeInBytes()) {
        offset = last.nextOffset();
        deadlineNanos = createDeadline();
      } else if (last.nextOffset() < data.highWatermark()) {
        return false;
      } else {
        // The following records are not replicated yet.
        offset = last.lastOffset();
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }

  private FetchResponseData.PartitionData fetchRecords(
      BrokerClient client, Node leader, long offset, long deadlineNanos) {
    FetchRequest.PartitionData position =
        new FetchRequest.PartitionData(
            Uuid.ZERO_UUID,
            offset,
            FetchRequest.INVALID_LOG_START_OFFSET,
            FETCH_BYTES,
            Optional.empty());
    FetchResponse response =
        (FetchResponse)
            client.awaitResponse(
                leader.id(),
                FetchRequest.Builder.forConsumer(
                        PartitionFetcher.LAST_VERSION_WITH_TOPIC_NAMES,
                        0,
                        1,
                        Map.of(getPartition(), position))
                    .setMaxBytes(FETCH_BYTES),
                deadlineNanos);
    return response.data().responses().stream()
        .flatMap(topic -> topic.partitions().stream())
        .filter(data -> data.errorCode() == Errors.NONE.code())
        .findFirst()
        .orElseThrow(this::createOutageError);
  }

  /**
   * Compaction removes a key's records in the order of their offsets, so a key that still has any
   * record in the range also has its last one.
   */
  private boolean hasAllLaterKeys(long stableOffset) {
    Set<Long> keyHashes = new HashSet<>();
    try (KafkaConsumer<byte[], byte[]> consumer =
        table.createConsumer(POLL_RECORD_COUNT, IsolationLevel.READ_COMMITTED)) {
      consumer.assign(List.of(getPartition()));
      readKeyHashes(
          consumer,
          range.getEndOffset(),
          stableOffset,
          hash -> !keyHashes.add(hash) || keyHashes.size() <= MAX_KEY_COUNT);
      if (!keyHashes.isEmpty() && keyHashes.size() <= MAX_KEY_COUNT) {
        readKeyHashes(
            consumer,
            range.getStartOffset(),
            range.getEndOffset(),
            hash -> !keyHashes.remove(hash) || !keyHashes.isEmpty());
      }
    }
    return keyHashes.isEmpty();
  }

  /** Stops early once {@code visitor} returns false. */
  private void readKeyHashes(
      KafkaConsumer<byte[], byte[]> consumer,
      long startOffset,
      long endOffset,
      LongPredicate visitor) {
    consumer.seek(getPartition(), startOffset);
    for (long offset = startOffset, deadlineNanos = createDeadline(); offset < endOffset; ) {
      for (ConsumerRecord<byte[], byte[]> record :
          consumer.poll(Duration.ofMillis(RETRY_DELAY_MILLIS))) {
        if (record.offset() < endOffset
            && record.key() != null
            && !visitor.test(Hashing.farmHashFingerprint64().hashBytes(record.key()).asLong())) {
          return;
        }
      }
      long nextOffset = consumer.position(getPartition(), KafkaTable.REQUEST_TIMEOUT);
      if (nextOffset > offset) {
        offset = nextOffset;
        deadlineNanos = createDeadline();
      } else if (deadlineNanos - System.nanoTime() < 0) {
        throw createOutageError();
      }
    }
  }

  private static long createDeadline() {
    return System.nanoTime() + KafkaTable.REQUEST_TIMEOUT.toNanos();
  }

  private TopicPartition getPartition() {
    return new TopicPartition(table.getTopic(), range.getPartition());
  }

  private KeelsonException createOutageError() {
    return new KeelsonException(
        ErrorCode.SERVICE_UNAVAILABLE,
        "%s: the leader of partition %d is unavailable".formatted(table, range.getPartition()));
  }
}
