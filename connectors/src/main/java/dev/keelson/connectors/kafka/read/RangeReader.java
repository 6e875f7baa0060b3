package dev.keelson.connectors.kafka.read;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.spi.DataLossPolicy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads the splits of a bounded topic.
 *
 * <p>Log compaction removes a record once its key has a later one, which may lie beyond the end of
 * the range. After a read that has met removed offsets, the range therefore has all keys only if it
 * extends to the partition's current end.
 */
public record RangeReader(KafkaTable table, List<Field> columns) {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  /** Emits the rows of {@code range}, whose end may move only if {@code canExtend}. */
  public void readRange(KafkaRange range, boolean canExtend, BatchConsumer output) {
    KafkaRange remaining = range;
    while (true) {
      PartitionCursor cursor = readOffsets(remaining, output);
      long endOffset = remaining.getEndOffset();
      if (!range.getIsCompacted() || !mayLackKeys(cursor, endOffset)) {
        return;
      }
      if (!canExtend || range.getHasFixedEnd()) {
        if (new CompactionProbe(table, range).isRangeIntact(cursor.getStableOffset())) {
          return;
        }
        throw new KeelsonException(
            ErrorCode.INPUT_CHANGED,
            "%s: compaction has removed records of partition %d before the end offset %d, so keys may be missing; %s"
                .formatted(
                    table,
                    range.getPartition(),
                    endOffset,
                    canExtend
                        ? "their later records belong to commits that the job's other tables or scans lack. Run the job again, or raise the topic's segment.ms and segment.bytes"
                        : "use 'scan.bounded.mode' = 'latest-offset'"));
      }
      remaining =
          range.toBuilder()
              .setStartOffset(endOffset)
              .setEndOffset(cursor.getStableOffset())
              .build();
    }
  }

  /** Emits the rows of all partitions, whose ends move together, to {@code endOffsetSupplier}'s. */
  public void readTopic(
      KafkaRange topic,
      Supplier<Map<TopicPartition, Long>> endOffsetSupplier,
      BatchConsumer output) {
    Map<Integer, Long> startOffsets = new HashMap<>();
    Map<Integer, Long> endOffsets = new TreeMap<>();
    for (KafkaRange range : topic.getPartitionRangesList()) {
      startOffsets.put(range.getPartition(), range.getStartOffset());
      endOffsets.put(range.getPartition(), range.getEndOffset());
    }
    while (true) {
      boolean mayLackKeys = false;
      for (Map.Entry<Integer, Long> end : endOffsets.entrySet()) {
        long startOffset = startOffsets.getOrDefault(end.getKey(), 0L);
        if (startOffset < end.getValue()) {
          KafkaRange range =
              KafkaRange.newBuilder()
                  .setTopicId(topic.getTopicId())
                  .setPartition(end.getKey())
                  .setStartOffset(startOffset)
                  .setEndOffset(end.getValue())
                  .build();
          PartitionCursor cursor = readOffsets(range, output);
          mayLackKeys =
              mayLackKeys
                  || (mayLackKeys(cursor, end.getValue())
                      && !new CompactionProbe(table, range)
                          .isRangeIntact(cursor.getStableOffset()));
          startOffsets.put(end.getKey(), end.getValue());
        }
      }
      if (!mayLackKeys) {
        return;
      }
      endOffsetSupplier
          .get()
          .forEach((partition, offset) -> endOffsets.put(partition.partition(), offset));
    }
  }

  private static boolean mayLackKeys(PartitionCursor cursor, long endOffset) {
    return cursor.hasOffsetGap() && cursor.getStableOffset() > endOffset;
  }

  private PartitionCursor readOffsets(KafkaRange range, BatchConsumer output) {
    try (TopicReader reader =
        new TopicReader(
            table, columns, this::rejectRecord, PROGRESS_TIMEOUT, DataLossPolicy.FAIL)) {
      reader.acceptCompaction();

      PartitionCursor cursor = reader.addPartition(range);
      readToOffset(reader, cursor, range.getEndOffset(), output);
      return cursor;
    }
  }

  private void readToOffset(
      TopicReader reader, PartitionCursor cursor, long endOffset, BatchConsumer output) {
    long progressNanos = System.nanoTime();
    while (cursor.getNextOffset() < endOffset) {
      long offset = cursor.getNextOffset();
      reader.pollRecords(POLL_TIMEOUT, endOffset, output);
      if (cursor.getNextOffset() > offset) {
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
        throw new KeelsonException(
            ErrorCode.SERVICE_UNAVAILABLE,
            "%s: partition %d gave nothing at offset %d for %d s%s"
                .formatted(
                    table,
                    cursor.getPartition().partition(),
                    offset,
                    PROGRESS_TIMEOUT.toSeconds(),
                    cursor.isBlockedByTransaction()
                        ? ", because a transaction is open at offset " + cursor.getStableOffset()
                        : ""));
      }
    }
  }

  private void rejectRecord(String partition, long offset, byte[] record, String reason) {
    throw new KeelsonException(
        ErrorCode.MALFORMED_INPUT,
        "Cannot read partition %s, offset %d of %s: %s"
            .formatted(partition, offset, table, reason));
  }
}
