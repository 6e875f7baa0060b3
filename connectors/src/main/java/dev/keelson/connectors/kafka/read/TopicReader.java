package dev.keelson.connectors.kafka.read;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.kafka.metadata.BoundedScanOptions;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.RecordLayout;
import dev.keelson.connectors.kafka.metadata.StreamScanOptions;
import dev.keelson.formats.debezium.Operations;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.ReaderStatus.PartitionState;
import dev.keelson.spi.read.RowOrigins;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Decodes the committed records of some partitions, and tracks their next offsets. */
public final class TopicReader implements AutoCloseable {
  /** A tombstone's retention counts from the start of a compaction, which may take this long. */
  private static final Duration MAX_COMPACTION_TIME = Duration.ofHours(6);

  /** Bounds the time of one poll to a few milliseconds. */
  private static final int MAX_POLL_RECORD_COUNT = 4 * RowBatch.TARGET_ROW_COUNT;

  /** A partition without a response for this long may have unknown records. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(3);

  /**
   * An open transaction that blocks a partition for less than this is not reported as a wait cause.
   */
  private static final long MIN_REPORTED_TRANSACTION_MILLIS = 5000;

  private static final Duration DEFERRAL_POLL_INTERVAL = Duration.ofMillis(5);

  private static final Duration RANGE_POLL_TIMEOUT = Duration.ofMillis(50);
  private static final String NO_VALUE = "the record has no value";

  private final KafkaTable table;
  private final PartitionFetcher fetcher;
  private final BatchDecompressor decompressor = new BatchDecompressor();
  private final RowDecoder decoder;
  private final MalformedRecordHandler handler;
  private final Map<Integer, PartitionCursor> cursors = new TreeMap<>();
  private final List<PartitionCursor> obsoleteCursors = new ArrayList<>();
  private final Set<String> deletedNames = new HashSet<>();

  /** By partition index: the offset before which {@link #readRanges} stops. */
  private final Map<Integer, Long> endOffsets = new HashMap<>();

  private final StreamScanOptions options;
  private final Supplier<Duration> tombstoneRetention;

  private int polledRecordCount;

  /** A copy of the next record, while the decoder cannot accept it. */
  private @Nullable RawRecord deferredRecord;

  public TopicReader(
      KafkaTable table,
      RecordLayout layout,
      List<Field> columns,
      MalformedRecordHandler handler,
      StreamScanOptions options) {
    this.table = table;
    this.decoder =
        RowDecoder.createDecoder(
            table,
            layout,
            columns,
            layout.getMode() == RecordLayout.Mode.CHANGE_EVENTS
                ? this::handleMalformedChange
                : handler);
    this.handler = handler;
    this.options = options;
    this.tombstoneRetention =
        Suppliers.memoizeWithExpiration(table::readTombstoneRetention, Duration.ofMinutes(1));
    this.fetcher = new PartitionFetcher(table, options.discoveryInterval(), this::handleLoss);
    decoder
        .getRejectedChanges()
        .ifPresent(changes -> changes.setTopicPartitionCount(fetcher::getTopicPartitionCount));
  }

  /** As a mere dead letter, a TRUNCATE would leave all deleted rows in the result. */
  private void handleMalformedChange(String partition, long offset, byte[] event, String reason) {
    if (Operations.isTruncate(event)) {
      options
          .dataLossPolicy()
          .checkCanSkip(
              ErrorCode.MALFORMED_INPUT,
              "%s: offset %d of partition %s is a TRUNCATE, which cannot be applied, so the results would keep the rows that it deletes. Start a new job on a new topic with a new snapshot"
                  .formatted(table, offset, partition));
    }
    handler.handleRecord(partition, offset, event, reason);
  }

  private void handleLoss(PartitionCursor cursor, ErrorCode code, String reason) {
    options.dataLossPolicy().checkCanSkip(code, reason);
    handler.handleLostInput(cursor.getName(), cursor.getNextOffset(), reason);
    if (code == ErrorCode.INPUT_CHANGED
        && cursor.getPartition().partition() >= getTopicPartitionCount()) {
      obsoleteCursors.add(cursor);
    }
  }

  /** Returns the cursors by partition index. */
  Map<Integer, PartitionCursor> getCursors() {
    return Collections.unmodifiableMap(cursors);
  }

  RowOrigins getOrigins() {
    return decoder;
  }

  void interruptPoll() {
    fetcher.interruptPoll();
  }

  void requestMetadata() {
    fetcher.requestMetadata();
  }

  /** Handles the responses that have arrived, without emitting their records. */
  void pollResponses() {
    var _ = fetcher.pollBatches(Duration.ZERO);
  }

  public int getTopicPartitionCount() {
    return fetcher.getTopicPartitionCount();
  }

  PartitionCursor addPartition(KafkaRange position) {
    PartitionCursor cursor = new PartitionCursor(table.getTopic(), position);
    cursors.put(position.getPartition(), cursor);
    fetcher.addPartition(cursor);
    decoder.getRejectedChanges().ifPresent(changes -> changes.restoreChanges(position));
    return cursor;
  }

  KafkaRange getPosition(PartitionCursor cursor) {
    KafkaRange position = cursor.getPosition();
    return decoder
        .getRejectedChanges()
        .map(changes -> changes.addChanges(position))
        .orElse(position);
  }

  /**
   * Drops the partitions that only an earlier topic with this name had, and returns their names.
   */
  public List<String> removeObsoletePartitions() {
    List<String> names = new ArrayList<>();
    for (PartitionCursor cursor : obsoleteCursors) {
      int index = cursor.getPartition().partition();
      cursors.remove(index);
      fetcher.removePartition(index);
      names.add(cursor.getName());
    }
    obsoleteCursors.clear();
    deletedNames.addAll(names);
    return names;
  }

  /**
   * Returns whether the topic was deleted, after it has handled each partition as lost input. The
   * brokers keep no record of a deleted topic's last offsets.
   */
  boolean skipDeletedTopic() {
    if (!fetcher.isTopicAbsent()) {
      return false;
    }
    for (PartitionCursor cursor : cursors.values()) {
      handleLoss(
          cursor,
          ErrorCode.INPUT_CHANGED,
          "%s was deleted, with any records of partition %d from offset %d"
              .formatted(table, cursor.getPartition().partition(), cursor.getNextOffset()));
    }
    return true;
  }

  boolean hasReadInitialRecords() {
    return fetcher.getDiscoveryTimeMillis() != ReaderStatus.UNKNOWN_TIME
        && cursors.values().stream().allMatch(PartitionCursor::hasReachedEnd);
  }

  public ReaderStatus getStatus() {
    Map<String, PartitionState> states = new HashMap<>();
    deletedNames.forEach(name -> states.put(name, PartitionState.DELETED));
    long completeTimeMillis = cursors.isEmpty() ? fetcher.getDiscoveryTimeMillis() : Long.MAX_VALUE;
    long observationTimeMillis = fetcher.getDiscoveryTimeMillis();
    long backlog = 0;
    boolean isBacklogKnown = getTopicPartitionCount() > 0;
    String outageCause = null;
    String blockingCause = findDeferralCause().or(this::findDiscoveryCause).orElse(null);
    for (PartitionCursor cursor : cursors.values()) {
      OptionalLong partitionBacklog = cursor.getBacklog();
      if (cursor.getTimeSinceResponse().compareTo(RESPONSE_TIMEOUT) > 0) {
        partitionBacklog = OptionalLong.empty();
        outageCause =
            "partition %d of %s has been unreachable for %d s%s"
                .formatted(
                    cursor.getPartition().partition(),
                    table,
                    cursor.getTimeSinceResponse().toSeconds(),
                    table.getRefusedResponseNote());
      } else if (cursor.isThrottled()) {
        blockingCause =
            "a quota of the broker throttles the reads of partition %d of %s"
                .formatted(cursor.getPartition().partition(), table);
      } else if (cursor.isBlockedByTransaction()
          && cursor.getCompleteTimeMillis()
              < System.currentTimeMillis() - MIN_REPORTED_TRANSACTION_MILLIS) {
        blockingCause =
            "partition %d of %s has an open transaction at offset %d"
                .formatted(cursor.getPartition().partition(), table, cursor.getStableOffset());
      }
      if (partitionBacklog.equals(OptionalLong.of(0))
          && cursor.getCompleteTimeMillis()
              < System.currentTimeMillis() - RESPONSE_TIMEOUT.toMillis()) {
        // The response waited in the socket while the task was blocked or its process was paused.
        // A busy partition must not become idle because of it.
        partitionBacklog = OptionalLong.empty();
      }
      PartitionState state =
          partitionBacklog.equals(OptionalLong.of(0))
              ? PartitionState.CAUGHT_UP
              : PartitionState.BEHIND;
      // The topic's configuration arrives before the first fetch response.
      if (cursor.getBacklog().isPresent() && !fetcher.isWritable(cursor.getPartition())) {
        state = PartitionState.UNWRITABLE;
        blockingCause =
            "partition %d of %s has too few in-sync replicas to accept events"
                .formatted(cursor.getPartition().partition(), table);
      } else if (state == PartitionState.CAUGHT_UP) {
        observationTimeMillis = Math.min(observationTimeMillis, cursor.getCompleteTimeMillis());
      }
      states.put(
          cursor.getName(),
          cursor.mayHaveCommittedRecords() && state == PartitionState.BEHIND
              ? PartitionState.BACKLOGGED
              : state);
      completeTimeMillis = Math.min(completeTimeMillis, cursor.getCompleteTimeMillis());
      backlog += partitionBacklog.orElse(0);
      isBacklogKnown &= partitionBacklog.isPresent();
    }
    return new ReaderStatus(
        states,
        getTopicPartitionCount(),
        fetcher.getDiscoveryTimeMillis(),
        completeTimeMillis,
        observationTimeMillis,
        isBacklogKnown ? OptionalLong.of(backlog) : OptionalLong.empty(),
        outageCause == null,
        Optional.ofNullable(outageCause == null ? blockingCause : outageCause));
  }

  private Optional<String> findDiscoveryCause() {
    return Optional.of(fetcher.getDiscoveryDuration())
        .filter(duration -> duration.compareTo(RESPONSE_TIMEOUT) > 0)
        .map(
            duration ->
                "too few brokers have confirmed the partitions of %s for %d s"
                    .formatted(table, duration.toSeconds()));
  }

  private Optional<String> findDeferralCause() {
    return deferredRecord == null ? Optional.empty() : decoder.findWaitCause(deferredRecord);
  }

  /** Emits fetched records, and returns their count. */
  int pollRecords(Duration timeout, BatchConsumer output) {
    if (findDeferralCause().isPresent()) {
      LockSupport.parkNanos(Math.min(timeout.toNanos(), DEFERRAL_POLL_INTERVAL.toNanos()));
      return 0;
    }
    deferredRecord = null;
    decoder.setOutput(output);
    Deque<FetchedBatches> fetched = fetcher.pollBatches(timeout);
    polledRecordCount = 0;
    while (!fetched.isEmpty() && canReadRecords()) {
      FetchedBatches batches = fetched.element();
      PartitionCursor cursor = requireNonNull(cursors.get(batches.getPartition().partition()));
      readBatches(cursor, batches);
      cursor.recordRead(batches);
      if (batches.getLastBatch() == null || batches.getNextOffset() >= getEndOffset(cursor)) {
        fetched.remove();
      }
    }
    decoder.flushRows();
    return polledRecordCount;
  }

  /**
   * Emits the records of each partition in {@code endPositions} before its position, and returns
   * their count. A partition without a start position is read from offset 0.
   */
  public long readRanges(
      Map<String, ByteString> startPositions,
      Map<String, ByteString> endPositions,
      Function<RowOrigins, BatchConsumer> outputFactory) {
    endPositions.forEach(
        (name, bytes) -> {
          KafkaRange end = Messages.parseMessage(KafkaRange.parser(), bytes);
          endOffsets.put(end.getPartition(), end.getStartOffset());
          addPartition(
              startPositions.get(name) instanceof ByteString start
                  ? Messages.parseMessage(KafkaRange.parser(), start)
                  : PartitionCursor.createPosition(
                      Uuid.fromString(end.getTopicId()), end.getPartition(), 0));
        });
    BatchConsumer output = outputFactory.apply(decoder);
    long recordCount = 0;
    while (cursors.values().stream().filter(this::checkUnfinishedRange).count() > 0) {
      recordCount += pollRecords(RANGE_POLL_TIMEOUT, output);
    }
    return recordCount;
  }

  /** Returns whether the partition has more records to read, and otherwise stops its fetches. */
  private boolean checkUnfinishedRange(PartitionCursor cursor) {
    if (cursor.getNextOffset() >= getEndOffset(cursor)) {
      fetcher.removePartition(cursor.getPartition().partition());
      return false;
    }
    if (cursor.getBacklog().equals(OptionalLong.of(0)) || obsoleteCursors.contains(cursor)) {
      throw new KeelsonException(
          ErrorCode.OFFSET_OUT_OF_RANGE,
          "%s: partition %d ends at offset %d, but the job had read it up to offset %d"
              .formatted(
                  table,
                  cursor.getPartition().partition(),
                  cursor.getNextOffset(),
                  getEndOffset(cursor)));
    }
    return true;
  }

  private long getEndOffset(PartitionCursor cursor) {
    return endOffsets.getOrDefault(cursor.getPartition().partition(), Long.MAX_VALUE);
  }

  private boolean canReadRecords() {
    return polledRecordCount < MAX_POLL_RECORD_COUNT && deferredRecord == null;
  }

  @Override
  public void close() {
    decompressor.close();
    fetcher.close();
  }

  private void readBatches(PartitionCursor cursor, FetchedBatches batches) {
    long endOffset = getEndOffset(cursor);
    RecordConsumer consumer = new EventConsumer(cursor.getName(), endOffset);
    long startOffset = batches.getNextOffset();
    long removedCount = 0;
    boolean hasGap = false;
    try {
      while (batches.getLastBatch() != null
          && batches.getNextOffset() < endOffset
          && canReadRecords()) {
        removedCount += batches.countRemovedRecords(cursor.getInitialEndOffset());
        hasGap |= batches.countRemovedRecords(0) > 0;
        batches.readBatch(decompressor, consumer);
      }
    } catch (KafkaException e) {
      throw table.translateFailure(e);
    }
    if (removedCount > 0) {
      handleLoss(
          cursor,
          ErrorCode.OFFSET_OUT_OF_RANGE,
          "%s: compaction has removed %d unread records of partition %d between the offsets %d and %d, and nothing shows that they were aborted"
              .formatted(
                  table,
                  removedCount,
                  cursor.getPartition().partition(),
                  startOffset,
                  batches.getNextOffset() - 1));
    } else if (hasGap && decoder.readsTombstones() && cursor.getLastBatch().isPresent()) {
      checkTombstoneRetention(cursor);
    }
  }

  /**
   * Handles a gap among the records that precede the job's first start. The tombstone of a row that
   * the job has read is kept for {@code delete.retention.ms} from the start of the compaction that
   * removed that row, which may have begun before the job.
   */
  private void checkTombstoneRetention(PartitionCursor cursor) {
    Duration retention = tombstoneRetention.get();
    Duration maxDuration =
        retention.minus(Comparators.min(MAX_COMPACTION_TIME, retention.dividedBy(2)));
    if (cursor.getFirstReadDuration().compareTo(maxDuration) >= 0) {
      handleLoss(
          cursor,
          ErrorCode.OFFSET_OUT_OF_RANGE,
          "%s: compaction has removed records of partition %d after offset %d, which may include the expired tombstones of rows that the job has read; expected a first read within %d s, for a delete.retention.ms of %d (0 without the DESCRIBE_CONFIGS permission). Raise that setting, and start a new job"
              .formatted(
                  table,
                  cursor.getPartition().partition(),
                  cursor.getNextOffset() - 1,
                  maxDuration.toSeconds(),
                  retention.toMillis()));
    }
  }

  /** Decodes the records of one partition, and reports those without a value. */
  private final class EventConsumer implements RecordConsumer {
    private final String partition;
    private final long endOffset;

    EventConsumer(String partition, long endOffset) {
      this.partition = partition;
      this.endOffset = endOffset;
    }

    @Override
    public void acceptRecord(RawRecord record) {
      if (record.offset >= endOffset) {
        return;
      }
      if (decoder.findWaitCause(record).isPresent()) {
        deferredRecord = record.copyRecord();
        throw new RecordDeferral();
      }
      polledRecordCount++;
      if (record.hasValue() || decoder.readsTombstones()) {
        decoder.acceptRecord(record);
        return;
      }
      // The handler gets the malformed records in the order of their offsets.
      decoder.finishRecords();
      if (record.isTombstone() && !options.skipsTombstones()) {
        throw StrictDecoder.createRecordError(
            table,
            partition,
            record.offset,
            "a stream job reads each record as a new row and cannot apply this tombstone. To read the topic as upserts and deletions, declare its PRIMARY KEY and set 'scan.bounded.mode' or 'connector' = 'upsert-kafka'. If the results may keep the deleted rows, resume the job with the table option '%s' = 'skip'"
                .formatted(BoundedScanOptions.ON_TOMBSTONE));
      }
      handler.handleRecord(partition, record.offset, new byte[0], NO_VALUE);
    }

    @Override
    public void finishRecords() {
      decoder.finishRecords();
    }
  }
}
