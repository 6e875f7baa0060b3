package dev.keelson.connectors.kafka.read;

import com.google.common.collect.MoreCollectors;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.protocol.connector.KafkaRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Reads the committed records in a range of offsets of some partitions. Not thread-safe. */
public final class RecordScanner implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  private record PartitionScan(KafkaRange range, PartitionCursor cursor) {}

  private final KafkaTable table;
  private final PartitionFetcher fetcher;
  private final BatchDecompressor decompressor = new BatchDecompressor();
  private final NavigableMap<Integer, PartitionScan> unfinishedScans = new TreeMap<>();
  private final List<PartitionScan> scansWithGaps = new ArrayList<>();
  private final Map<Integer, Long> gapEndOffsets = new TreeMap<>();
  private long progressNanos = System.nanoTime();

  /** {@code ranges} have distinct partitions. */
  RecordScanner(KafkaTable table, List<KafkaRange> ranges) {
    this.table = table;
    fetcher =
        new PartitionFetcher(
            table,
            PROGRESS_TIMEOUT,
            (_, code, reason) -> {
              throw new KeelsonException(code, reason);
            });
    for (KafkaRange range : ranges) {
      if (range.getStartOffset() < range.getEndOffset()) {
        PartitionCursor cursor = new PartitionCursor(table.getTopic(), range);
        unfinishedScans.put(range.getPartition(), new PartitionScan(range, cursor));
        fetcher.addPartition(cursor);
      }
    }
  }

  /** Returns the nonempty ranges between offsets that are given by partition index. */
  public static List<KafkaRange> listRanges(
      String topicId, Map<Integer, Long> startOffsets, Map<Integer, Long> endOffsets) {
    return new TreeMap<>(endOffsets)
        .entrySet().stream()
            .map(
                end ->
                    KafkaRange.newBuilder()
                        .setTopicId(topicId)
                        .setPartition(end.getKey())
                        .setStartOffset(startOffsets.getOrDefault(end.getKey(), 0L))
                        .setEndOffset(end.getValue())
                        .build())
            .filter(range -> range.getStartOffset() < range.getEndOffset())
            .toList();
  }

  public static void scanRanges(KafkaTable table, List<KafkaRange> ranges, RecordConsumer output) {
    try (RecordScanner scanner = new RecordScanner(table, ranges)) {
      scanner.readRemainingRecords(output);
    }
  }

  void readRemainingRecords(RecordConsumer output) {
    while (!isFinished()) {
      pollRecords(output);
    }
  }

  boolean isFinished() {
    return unfinishedScans.isEmpty();
  }

  /** Emits one partition's share of a response, or waits briefly for it. */
  void pollRecords(RecordConsumer output) {
    FetchedBatches batches = fetcher.pollBatches(POLL_TIMEOUT).poll();
    PartitionScan scan =
        batches == null ? null : unfinishedScans.get(batches.getPartition().partition());
    if (batches != null && scan != null) {
      readBatches(scan, batches, output);
      progressNanos = System.nanoTime();
    } else if (unfinishedScans.values().stream().anyMatch(other -> other.cursor().isThrottled())) {
      progressNanos = System.nanoTime();
    } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
      throw createTimeoutError(unfinishedScans.firstEntry().getValue().cursor());
    }
  }

  /** Returns the finished ranges from which compaction had removed records. */
  List<KafkaRange> listRangesWithGaps() {
    return scansWithGaps.stream().map(PartitionScan::range).toList();
  }

  /** Returns, by partition index, an offset up to which the scan had read at its last gap. */
  Map<Integer, Long> getGapEndOffsets() {
    return gapEndOffsets;
  }

  /**
   * Returns whether compaction may have replaced a scanned record of {@code partition} by one at
   * {@code endOffset} or later, so that the records before {@code endOffset} lack its key.
   */
  boolean mayLackKeys(int partition, long endOffset) {
    return scansWithGaps.stream()
            .anyMatch(
                scan ->
                    scan.range().getPartition() == partition
                        && scan.range().getStartOffset() < endOffset
                        && scan.cursor().getStableOffset() > endOffset)
        && !new ActiveSegmentProbe(table, new TopicPartition(table.getTopic(), partition))
            .containsOffset(endOffset);
  }

  /** Returns the stable offset at the end of the scan of a partition that had gaps. */
  long getStableOffset(int partition) {
    return scansWithGaps.stream()
        .filter(scan -> scan.range().getPartition() == partition)
        .collect(MoreCollectors.onlyElement())
        .cursor()
        .getStableOffset();
  }

  private void readBatches(PartitionScan scan, FetchedBatches batches, RecordConsumer output) {
    long endOffset = scan.range().getEndOffset();
    RecordConsumer filter = new RecordFilter(record -> record.offset < endOffset, output);
    try {
      while (batches.getLastBatch() != null && batches.getNextOffset() < endOffset) {
        batches.readBatch(decompressor, filter);
      }
    } catch (KafkaException e) {
      throw table.translateFailure(e);
    }
    scan.cursor().recordRead(batches);
    if (batches.hasOffsetGap()) {
      gapEndOffsets.put(scan.range().getPartition(), Math.min(endOffset, batches.getNextOffset()));
    }
    if (batches.getNextOffset() >= endOffset) {
      unfinishedScans.remove(scan.range().getPartition());
      fetcher.removePartition(scan.range().getPartition());
      if (scan.cursor().hasOffsetGap()) {
        scansWithGaps.add(scan);
      }
    }
  }

  private KeelsonException createTimeoutError(PartitionCursor cursor) {
    return new KeelsonException(
        ErrorCode.SERVICE_UNAVAILABLE,
        "%s: partition %d gave nothing at offset %d for %d s%s"
            .formatted(
                table,
                cursor.getPartition().partition(),
                cursor.getNextOffset(),
                PROGRESS_TIMEOUT.toSeconds(),
                cursor.isBlockedByTransaction()
                    ? ", because a transaction is open at offset " + cursor.getStableOffset()
                    : table.getRefusedResponseNote()));
  }

  @Override
  public void close() {
    decompressor.close();
    fetcher.close();
  }
}
