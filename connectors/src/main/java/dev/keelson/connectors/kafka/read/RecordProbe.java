package dev.keelson.connectors.kafka.read;

import com.google.common.collect.Iterables;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.OffsetSelector;
import dev.keelson.protocol.connector.KafkaIntent;
import dev.keelson.protocol.connector.KafkaRecordIdentity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Finds out what has become of transactional records that a broker has acknowledged.
 *
 * @param openIntent the records of the caller's open transaction, if any. Unlike a high watermark,
 *     their offsets cannot be stale, so they count as the ends of their partitions.
 */
public record RecordProbe(KafkaTable table, Admin admin, KafkaIntent openIntent) {
  /** What a partition shows at the offset of a record. */
  public enum RecordState {
    COMMITTED,
    ABORTED,
    /** Retention or compaction has removed the record, whatever its outcome was. */
    DELETED,
    /** The partition was truncated or restored: it ends earlier, or has another record there. */
    LOST
  }

  /** Returns the checksum by which {@link #readStates} recognizes a record's value. */
  public static int computeChecksum(byte[] bytes, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start, Math.max(0, length));
    return (int) checksum.getValue();
  }

  /**
   * Returns the states of the first records of {@code intent}, by partition index. Throws {@code
   * SERVICE_UNAVAILABLE} if an open transaction hides one of them.
   */
  public Map<Integer, RecordState> readStates(KafkaIntent intent) {
    List<TopicPartition> partitions = table.readLayout(admin).partitions();
    Map<TopicPartition, Long> startOffsets =
        OffsetSelector.selectEarliest().resolveOffsets(table, admin, partitions);
    Map<TopicPartition, Long> endOffsets =
        OffsetSelector.selectHighWatermark().resolveOffsets(table, admin, partitions);
    for (KafkaRecordIdentity record : openIntent.getFirstRecordsList()) {
      endOffsets.put(
          new TopicPartition(table.getTopic(), record.getPartition()), record.getOffset());
    }
    Map<Integer, RecordState> states = new HashMap<>();
    Map<Integer, KafkaRecordIdentity> unreadRecords = new TreeMap<>();
    for (KafkaRecordIdentity record : intent.getFirstRecordsList()) {
      TopicPartition partition = new TopicPartition(table.getTopic(), record.getPartition());
      if (record.getOffset() >= endOffsets.getOrDefault(partition, 0L)) {
        states.put(record.getPartition(), RecordState.LOST);
      } else if (record.getOffset() < startOffsets.getOrDefault(partition, 0L)) {
        states.put(record.getPartition(), RecordState.DELETED);
      } else {
        unreadRecords.put(record.getPartition(), record);
      }
    }
    states.putAll(table.runRequest(() -> fetchStates(intent, unreadRecords, endOffsets)));
    return states;
  }

  public Map<Integer, Integer> readLeaderEpochs() {
    return OffsetSelector.readLeaderEpochs(table, admin, table.readLayout(admin).partitions());
  }

  private Map<Integer, RecordState> fetchStates(
      KafkaIntent intent,
      Map<Integer, KafkaRecordIdentity> unreadRecords,
      Map<TopicPartition, Long> endOffsets) {
    Map<Integer, RecordState> states = new HashMap<>();
    try (BatchDecompressor decompressor = new BatchDecompressor();
        PartitionFetcher fetcher =
            new PartitionFetcher(
                table,
                KafkaTable.REQUEST_TIMEOUT,
                (_, _, reason) -> {
                  throw new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, reason);
                })) {
      unreadRecords.forEach(
          (index, record) ->
              fetcher.addPartition(
                  new PartitionCursor(
                      table.getTopic(),
                      PartitionCursor.createPosition(Uuid.ZERO_UUID, index, record.getOffset()))));
      while (!unreadRecords.isEmpty()) {
        FetchedBatches batches = fetcher.pollBatches(KafkaTable.REQUEST_TIMEOUT).poll();
        if (batches == null) {
          KafkaRecordIdentity record = unreadRecords.values().iterator().next();
          throw new KeelsonException(
              ErrorCode.SERVICE_UNAVAILABLE,
              "%s: offset %d of partition %d is unreadable, or an open transaction hides it"
                  .formatted(table, record.getOffset(), record.getPartition()));
        }
        int index = batches.getPartition().partition();
        KafkaRecordIdentity record = unreadRecords.get(index);
        if (record == null) {
          continue;
        }
        Optional<RecordState> state =
            intent.hasProducerId() && isBatchRemoved(batches, record)
                ? scanForAbortMarker(
                    batches,
                    decompressor,
                    intent,
                    endOffsets.getOrDefault(batches.getPartition(), 0L))
                : Optional.of(classifyRecord(batches, decompressor, record));
        if (state.isPresent()) {
          unreadRecords.remove(index);
          fetcher.removePartition(index);
          states.put(index, state.get());
        }
      }
    }
    return states;
  }

  private static boolean isBatchRemoved(FetchedBatches batches, KafkaRecordIdentity record) {
    RecordBatch batch = batches.getFirstUnreadBatch().orElseThrow();
    return batch.baseOffset() > record.getOffset()
        || Integer.valueOf(0).equals(batch.countOrNull());
  }

  /**
   * Compaction removes aborted records at once, but keeps their marker for {@code
   * delete.retention.ms}. An operator's abort has the epoch of the records. Returns nothing if a
   * later fetch has to be scanned.
   */
  private static Optional<RecordState> scanForAbortMarker(
      FetchedBatches batches, BatchDecompressor decompressor, KafkaIntent intent, long endOffset) {
    while (batches.getFirstUnreadBatch().isPresent()) {
      RecordBatch batch = batches.getFirstUnreadBatch().orElseThrow();
      if (batch.isControlBatch() && batch.producerId() == intent.getProducerId()) {
        boolean isAborted =
            batch.producerEpoch() == intent.getProducerEpoch()
                && Iterables.any(
                    batch,
                    marker -> ControlRecordType.parse(marker.key()) == ControlRecordType.ABORT);
        return Optional.of(isAborted ? RecordState.ABORTED : RecordState.DELETED);
      }
      if (batch.nextOffset() >= endOffset) {
        return Optional.of(RecordState.DELETED);
      }
      batches.readBatch(decompressor, new ValueFinder(-1));
    }
    return Optional.empty();
  }

  private static RecordState classifyRecord(
      FetchedBatches batches, BatchDecompressor decompressor, KafkaRecordIdentity record) {
    long offset = record.getOffset();
    RecordBatch batch = batches.getFirstUnreadBatch().orElseThrow();
    if (isBatchRemoved(batches, record)) {
      return RecordState.DELETED;
    }
    if (batch.isControlBatch() || !batch.isTransactional()) {
      return RecordState.LOST;
    }
    ValueFinder finder = new ValueFinder(offset);
    batches.readBatch(decompressor, finder);
    if (!finder.isCommitted) {
      return RecordState.ABORTED;
    }
    if (finder.checksum.isEmpty()) {
      return RecordState.DELETED;
    }
    return !record.hasChecksum() || record.getChecksum() == finder.checksum.getAsInt()
        ? RecordState.COMMITTED
        : RecordState.LOST;
  }

  /** Computes the checksum of the value at one offset. An aborted batch yields no values. */
  private static final class ValueFinder implements RecordConsumer {
    private final long recordOffset;

    boolean isCommitted;
    OptionalInt checksum = OptionalInt.empty();

    ValueFinder(long recordOffset) {
      this.recordOffset = recordOffset;
    }

    @Override
    public void acceptRecord(RawRecord record) {
      if (record.offset == recordOffset) {
        checksum =
            OptionalInt.of(computeChecksum(record.bytes, record.valueStart, record.valueLength));
      }
    }

    @Override
    public void finishRecords() {
      isCommitted = true;
    }
  }
}
