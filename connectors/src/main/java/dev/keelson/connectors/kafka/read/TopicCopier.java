package dev.keelson.connectors.kafka.read;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.AtomicLongMap;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.OffsetSelector;
import dev.keelson.connectors.kafka.metadata.StableOffsets;
import dev.keelson.protocol.connector.KafkaCopy;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.spi.read.TableCopier;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies the records of a topic once for all declarations in a job, and selects the rows of each.
 *
 * <p>Compaction removes a record once its key has a later one, which may lie beyond the end
 * offsets. If that may have happened, the copy continues to the topic's current end.
 */
public final class TopicCopier implements TableCopier {
  /** The leader defers the commits of a job that writes the topic while the snapshot is opened. */
  private static final Duration MAX_OPENING_TIME = Duration.ofSeconds(3);

  /** The current file, its copy for the storage, and two fetch responses. */
  private static final long BUFFER_BYTES = 4L * TopicCopy.TARGET_FILE_BYTES;

  /** The copy has {@code recordCount} records of a partition before {@code offset}. */
  private record GapEnd(long offset, long recordCount) {}

  private final KafkaTable table;
  private final TopicCopy copy;
  private final KafkaCopy plan;
  private final Supplier<StableOffsets> latestOffsets;
  private final ByteWriter file = new ByteWriter(0);
  private final Stopwatch stopwatch = Stopwatch.createUnstarted();

  // By partition index.
  private final Map<Integer, Long> startOffsets = new HashMap<>();
  private final Map<Integer, Long> endOffsets = new HashMap<>();
  private final Map<Integer, Long> earliestOffsets = new HashMap<>();
  private final Map<Integer, GapEnd> lastGapEnds = new HashMap<>();
  private final Map<Integer, Long> movableEndOffsets = new HashMap<>();
  private final AtomicLongMap<Integer> scannedRecordCounts = AtomicLongMap.create();

  /** Null before the first record and after the last one. */
  private @Nullable RecordScanner scanner;

  private int fileCount;
  private long recordCount;
  private boolean hasTombstones;
  private volatile boolean isCancelled;

  public TopicCopier(TopicCopy copy, KafkaCopy plan, Supplier<StableOffsets> latestOffsets) {
    this.table = copy.table();
    this.copy = copy;
    this.plan = plan;
    this.latestOffsets = latestOffsets;
  }

  @Override
  public void openSnapshot() {
    runCopyStep(this::beginCopy);
  }

  @Override
  public void copyRows(MemoryReservation memory) {
    runCopyStep(() -> finishCopy(memory));
  }

  /** If retention passes a scan, a new plan starts after the deleted records. */
  private void runCopyStep(Runnable step) {
    try {
      step.run();
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.OFFSET_OUT_OF_RANGE || !hasOnlyMovableDeletedStarts()) {
        throw e;
      }
      throw new KeelsonException(
          ErrorCode.INPUT_CHANGED,
          e.getMessage() + ". Raise the topic's retention.ms and retention.bytes",
          e);
    }
  }

  /** Returns whether retention has passed a start offset, and each such start is movable. */
  private boolean hasOnlyMovableDeletedStarts() {
    Map<Integer, Long> currentOffsets = readEarliestOffsets();
    boolean hasDeletedStart = false;
    for (KafkaCopy.View view : plan.getViewsList()) {
      for (KafkaRange range :
          RecordScanner.listRanges(
              plan.getTopicId(), view.getStartOffsetsMap(), view.getEndOffsetsMap())) {
        if (range.getStartOffset() < currentOffsets.getOrDefault(range.getPartition(), 0L)) {
          if (!view.getMovableStartPartitionsList().contains(range.getPartition())) {
            return false;
          }
          hasDeletedStart = true;
        }
      }
    }
    return hasDeletedStart;
  }

  private Map<Integer, Long> readEarliestOffsets() {
    return OffsetSelector.indexOffsets(OffsetSelector.selectEarliest().resolveOffsets(table));
  }

  private void beginCopy() {
    stopwatch.start();
    for (KafkaCopy.View view : plan.getViewsList()) {
      view.getEndOffsetsMap()
          .forEach(
              (partition, offset) -> {
                endOffsets.merge(partition, offset, Math::max);
                startOffsets.merge(
                    partition, view.getStartOffsetsOrDefault(partition, 0), Math::min);
              });
      if (view.getEndsAtLatestOffset()) {
        movableEndOffsets.putAll(view.getEndOffsetsMap());
      }
    }
    startScan(startOffsets);
    while (plan.getSharesWriter()
        && scanner != null
        && stopwatch.elapsed().compareTo(MAX_OPENING_TIME) < 0) {
      advanceScan(scanner, true);
    }
  }

  private void finishCopy(MemoryReservation memory) {
    memory.resize(BUFFER_BYTES);
    finishScan();
    if (!lastGapEnds.isEmpty() && hasRemovedRecords()) {
      checkRemovedRecords(memory);
    } else {
      earliestOffsets.clear();
    }
    file.clearAndShrink();
    RowSelector selector =
        new RowSelector(
            copy, fileCount, recordCount, hasTombstones, memory, this::checkCancellation);
    for (int viewIndex = 0; viewIndex < plan.getViewsCount(); viewIndex++) {
      selector.writeSelections(viewIndex, resolveOffsets(plan.getViews(viewIndex)));
    }
    copy.writeFileCount(fileCount);
  }

  private KafkaCopy.View resolveOffsets(KafkaCopy.View view) {
    KafkaCopy.View.Builder resolved = resolveEndOffsets(view).toBuilder();
    resolved.putAllStartOffsets(
        Maps.filterKeys(
            skipDeletedRecords(view.getStartOffsetsMap()),
            view.getMovableStartPartitionsList()::contains));
    return resolved.build();
  }

  private KafkaCopy.View resolveEndOffsets(KafkaCopy.View view) {
    return view.getEndsAtLatestOffset()
        ? view.toBuilder().putAllEndOffsets(movableEndOffsets).build()
        : view;
  }

  private Map<Integer, Long> skipDeletedRecords(Map<Integer, Long> offsets) {
    Map<Integer, Long> result = new HashMap<>(offsets);
    earliestOffsets.forEach((partition, offset) -> result.merge(partition, offset, Math::max));
    return result;
  }

  private void finishScan() {
    while (scanner != null) {
      advanceScan(scanner, !plan.getSharesWriter());
    }
    if (file.getSize() > 0) {
      writeFile();
    }
  }

  private void startScan(Map<Integer, Long> scanStartOffsets) {
    scanner =
        new RecordScanner(
            table, RecordScanner.listRanges(plan.getTopicId(), scanStartOffsets, endOffsets));
  }

  private void advanceScan(RecordScanner current, boolean canMoveEnd) {
    checkCancellation();
    if (!current.isFinished()) {
      current.pollRecords(this::appendRecord);
      current.getGapEndOffsets().forEach(this::recordGapEnd);
      return;
    }
    close();
    checkFixedEnds(current);
    RecordScanner.listRanges(plan.getTopicId(), Map.of(), movableEndOffsets).stream()
        .filter(range -> current.mayLackKeys(range.getPartition(), range.getEndOffset()))
        .filter(range -> canMoveEnd || !hasAllLaterKeys(current, range))
        .findFirst()
        .ifPresent(range -> moveEnd(range, canMoveEnd));
  }

  /** This needs another scan, so it only precedes a failure. */
  private boolean hasAllLaterKeys(RecordScanner finishedScanner, KafkaRange range) {
    int partition = range.getPartition();
    long startOffset = Math.max(range.getStartOffset(), startOffsets.getOrDefault(partition, 0L));
    return new LaterKeyProbe(table, this::checkCancellation)
        .hasAllLaterKeys(
            range.toBuilder().setStartOffset(startOffset).build(),
            finishedScanner.getStableOffset(partition));
  }

  private void recordGapEnd(int partition, long offset) {
    lastGapEnds.merge(
        partition,
        new GapEnd(offset, scannedRecordCounts.get(partition)),
        (last, next) -> next.offset() > last.offset() ? next : last);
  }

  /** After {@code INPUT_CHANGED}, the leader plans the job again. */
  private void moveEnd(KafkaRange incompleteRange, boolean canMoveEnd) {
    if (!canMoveEnd) {
      throw RangeReader.createCompactionError(
          table,
          incompleteRange,
          "their later records belong to commits that the job's other tables lack. Raise the topic's segment.ms and segment.bytes, or read the topic in a job of its own");
    }
    StableOffsets latest = latestOffsets.get();
    if (!latest.isTransactionBoundary() && !plan.getAllowsPartialTransaction()) {
      throw RangeReader.createCompactionError(
          table,
          incompleteRange,
          "the topic's current end may lie inside a transaction. Run the job again");
    }
    Map<Integer, Long> previousEndOffsets = Map.copyOf(endOffsets);
    movableEndOffsets.putAll(OffsetSelector.indexOffsets(latest.offsets()));
    movableEndOffsets.forEach(
        (partition, offset) -> endOffsets.merge(partition, offset, Math::max));
    startScan(previousEndOffsets);
  }

  private void checkFixedEnds(RecordScanner finishedScanner) {
    for (KafkaCopy.View view : plan.getViewsList()) {
      for (KafkaRange range :
          RecordScanner.listRanges(
              plan.getTopicId(), view.getStartOffsetsMap(), view.getEndOffsetsMap())) {
        if (!view.getEndsAtLatestOffset()
            && finishedScanner.mayLackKeys(range.getPartition(), range.getEndOffset())
            && !hasAllLaterKeys(finishedScanner, range)) {
          throw RangeReader.createCompactionError(
              table, range, "use 'scan.bounded.mode' = 'latest-offset'");
        }
      }
    }
  }

  /**
   * A scan can read a record and miss its tombstone, if that expires in between. No bound on the
   * scan's duration excludes that: the retention counts from the start of a compaction, which can
   * take any time, and each replica is compacted on its own.
   */
  private boolean hasRemovedRecords() {
    LongAdder remainingCount = new LongAdder();
    scanRemainingRecords(getGapEndOffsets(), _ -> remainingCount.increment());
    return remainingCount.sum()
        != lastGapEnds.values().stream().mapToLong(GapEnd::recordCount).sum();
  }

  /** Throws unless the copy has a later record of each key whose record has been removed. */
  private void checkRemovedRecords(MemoryReservation memory) {
    copyLaterRecords();
    Map<Integer, Long> gapEndOffsets = getGapEndOffsets();
    long sortBytes = 2 * RowSelector.reserveSortBuffers(memory, BUFFER_BYTES, recordCount);
    ExpiredTombstoneCheck check =
        new ExpiredTombstoneCheck(
            table,
            gapEndOffsets,
            new KeyChangeSorter(copy.store(), copy.uri(), sortBytes, this::checkCancellation));
    scanRemainingRecords(gapEndOffsets, check::addRemainingRecord);
    if (plan.getSharesWriter()) {
      scanRecordsAfterEnd(check::addRemainingRecord);
    }

    // The successors of the records that were removed during that scan. They became stable after
    // the stopwatch had started, so that is the earliest start of their retention.
    copyLaterRecords();
    if (!gapEndOffsets.equals(getGapEndOffsets())
        && table.readTombstoneRetention().compareTo(stopwatch.elapsed()) <= 0) {
      throw ExpiredTombstoneCheck.createError(
          table,
          "the copy has taken %d ms, and delete.retention.ms is lower, or unreadable without the DESCRIBE_CONFIGS permission"
              .formatted(stopwatch.elapsed().toMillis()));
    }

    for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
      checkCancellation();
      copy.readRecords(fileIndex, _ -> true, check::addCopiedRecord);
    }
    check.checkViews(
        Lists.transform(plan.getViewsList(), this::resolveEndOffsets), earliestOffsets);
  }

  /** Continues to the topic's current end, if the end offsets may move. */
  private void copyLaterRecords() {
    if (!plan.getSharesWriter()) {
      RecordScanner.listRanges(plan.getTopicId(), Map.of(), movableEndOffsets).stream()
          .findFirst()
          .ifPresent(range -> moveEnd(range, true));
      finishScan();
    }
  }

  private Map<Integer, Long> getGapEndOffsets() {
    return Map.copyOf(Maps.transformValues(lastGapEnds, GapEnd::offset));
  }

  private void scanRemainingRecords(Map<Integer, Long> scanEndOffsets, RecordConsumer output) {
    earliestOffsets.putAll(Maps.filterKeys(readEarliestOffsets(), scanEndOffsets::containsKey));
    scanRecords(startOffsets, scanEndOffsets, output);
  }

  /** Scans only the partitions in which retention has deleted copied records. */
  private void scanRecordsAfterEnd(RecordConsumer output) {
    Map<Integer, Long> scanEndOffsets =
        Maps.filterKeys(
            OffsetSelector.indexOffsets(OffsetSelector.selectLatest().resolveOffsets(table)),
            partition ->
                movableEndOffsets.containsKey(partition)
                    && earliestOffsets.getOrDefault(partition, 0L)
                        > startOffsets.getOrDefault(partition, 0L));
    scanRecords(movableEndOffsets, scanEndOffsets, output);
  }

  private void scanRecords(
      Map<Integer, Long> scanStartOffsets,
      Map<Integer, Long> scanEndOffsets,
      RecordConsumer output) {
    RecordScanner.scanRanges(
        table,
        RecordScanner.listRanges(
            plan.getTopicId(), skipDeletedRecords(scanStartOffsets), scanEndOffsets),
        record -> {
          checkCancellation();
          output.acceptRecord(record);
        });
  }

  private void appendRecord(RawRecord record) {
    if (record.isTransactional) {
      for (KafkaCopy.View view : plan.getViewsList()) {
        if (view.getRefusesTransactions()
            && record.offset >= view.getStartOffsetsOrDefault(record.partition, 0)
            && record.offset < view.getEndOffsetsOrDefault(record.partition, 0)) {
          throw RangeReader.createTransactionError(table, record);
        }
      }
    }
    TopicCopy.appendRecord(record, file);
    scannedRecordCounts.incrementAndGet(record.partition);
    recordCount++;
    hasTombstones |= record.isTombstone();
    if (file.getSize() >= TopicCopy.TARGET_FILE_BYTES) {
      writeFile();
    }
  }

  private void writeFile() {
    copy.writeRecords(fileCount++, file);
    file.setSize(0);
  }

  private void checkCancellation() {
    if (isCancelled) {
      throw new KeelsonException(
          ErrorCode.CANCELLED, "The read of %s is cancelled".formatted(table));
    }
  }

  @Override
  public void cancel() {
    isCancelled = true;
  }

  @Override
  public void close() {
    if (scanner != null) {
      scanner.close();
      scanner = null;
    }
  }
}
