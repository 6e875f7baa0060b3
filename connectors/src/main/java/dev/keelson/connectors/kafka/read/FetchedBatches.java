package dev.keelson.connectors.kafka.read;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * One partition's share of a fetch response. It yields the committed values without copying them.
 */
final class FetchedBatches {

  private static final int RECORDS_OFFSET = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

  private final TopicPartition partition;
  private final ByteBuffer buffer;
  private final Deque<MutableRecordBatch> batches = new ArrayDeque<>();
  private final Queue<AbortedTransaction> abortedTransactions =
      new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
  private final Set<Long> abortedProducerIds = new HashSet<>();
  private final long minTimestampMillis;
  private final RawRecord record = new RawRecord();
  private long nextOffset;
  private @Nullable RecordBatch lastReadBatch;
  private boolean hasOffsetGap;

  FetchedBatches(TopicPartition partition, long fetchOffset, FetchResponseData.PartitionData data) {
    this.partition = partition;
    this.nextOffset = fetchOffset;
    record.partition = partition.partition();
    MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(data);
    buffer = records.buffer();
    // The iterator omits a last batch that the size limit has cut off.
    records.batches().forEach(batches::add);
    minTimestampMillis =
        batches.stream()
            .mapToLong(RecordBatch::maxTimestamp)
            .min()
            .orElse(RecordBatch.NO_TIMESTAMP);
    if (data.abortedTransactions() != null) {
      abortedTransactions.addAll(data.abortedTransactions());
    }
  }

  TopicPartition getPartition() {
    return partition;
  }

  /** Returns the offset after the batches that have been read, including skipped ones. */
  long getNextOffset() {
    return nextOffset;
  }

  Optional<RecordBatch> getLastReadBatch() {
    return Optional.ofNullable(lastReadBatch);
  }

  Optional<RecordBatch> getFirstUnreadBatch() {
    return Optional.ofNullable(batches.peekFirst());
  }

  /** Returns the earliest batch timestamp, which one producer with a fast clock cannot raise. */
  long getMinTimestampMillis() {
    return minTimestampMillis;
  }

  /** Returns whether an offset before {@link #getNextOffset} had no record. */
  boolean hasOffsetGap() {
    return hasOffsetGap;
  }

  /**
   * Returns how many records compaction has removed before and in the next batch, from {@code
   * minOffset} on, which must not be inside a batch. An emptied marker or aborted batch does not
   * count, but a gap between batches does not show what it held.
   */
  long countRemovedRecords(long minOffset) {
    RecordBatch batch = batches.element();
    Integer recordCount = batch.countOrNull();
    if (batch.nextOffset() <= minOffset) {
      return 0;
    }
    return Math.max(0, batch.baseOffset() - Math.max(nextOffset, minOffset))
        + (recordCount == null || batch.isControlBatch() || isAborted(batch)
            ? 0
            : batch.nextOffset() - batch.baseOffset() - recordCount);
  }

  /**
   * Returns whether an offset in {@code batch}, or from {@code startOffset} to it, has no record.
   */
  static boolean lacksOffsets(RecordBatch batch, long startOffset) {
    Integer recordCount = batch.countOrNull();
    return batch.baseOffset() > startOffset
        || recordCount == null
        || recordCount < batch.nextOffset() - batch.baseOffset();
  }

  int getByteCount() {
    return buffer.remaining();
  }

  /** Returns null if no batch remains. */
  @Nullable RecordBatch getLastBatch() {
    return batches.peekLast();
  }

  /** Verifies the next batch and yields its values, unless it is a marker or was aborted. */
  void readBatch(BatchDecompressor decompressor, RecordConsumer output) {
    MutableRecordBatch batch = batches.remove();
    batch.ensureValid();
    lastReadBatch = batch;
    hasOffsetGap |= lacksOffsets(batch, nextOffset);
    if (isCommittedData(batch)) {
      if (!(batch instanceof DefaultRecordBatch current)) {
        readLegacyRecords(batch, output);
      } else if (batch.isCompressed()) {
        readRecords(current, decompressRecords(current, decompressor), output);
      } else {
        int start = buffer.arrayOffset() + buffer.position();
        readRecords(
            current,
            new ByteReader(buffer.array(), start + RECORDS_OFFSET, start + batch.sizeInBytes()),
            output);
      }
    }
    buffer.position(buffer.position() + batch.sizeInBytes());
    nextOffset = Math.max(nextOffset, batch.nextOffset());
  }

  /**
   * An aborted transaction has its producer's batches from its first offset to its abort marker.
   */
  private boolean isAborted(RecordBatch batch) {
    while (!abortedTransactions.isEmpty()
        && abortedTransactions.element().firstOffset() <= batch.lastOffset()) {
      abortedProducerIds.add(abortedTransactions.remove().producerId());
    }
    return batch.isTransactional() && abortedProducerIds.contains(batch.producerId());
  }

  private boolean isCommittedData(RecordBatch batch) {
    boolean isAborted = isAborted(batch);
    if (!batch.isControlBatch()) {
      return !isAborted;
    }
    for (Record marker : batch) {
      if (ControlRecordType.parse(marker.key()) == ControlRecordType.ABORT) {
        abortedProducerIds.remove(batch.producerId());
      }
    }
    return false;
  }

  /** A record is its length, attributes, timestamp delta, offset delta, key, value and headers. */
  private void readRecords(DefaultRecordBatch batch, ByteReader input, RecordConsumer output) {
    long baseOffset = batch.baseOffset();
    // A broker that assigns timestamps overwrites only the batch's maximum.
    boolean hasAppendTime = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
    long baseTimestampMillis = hasAppendTime ? batch.maxTimestamp() : batch.baseTimestamp();
    for (int count = requireNonNull(batch.countOrNull()); count > 0; count--) {
      long length = readSignedVarint(input);
      long end = input.getPosition() + length;
      input.skipBytes(1);
      long timestampDeltaMillis = readSignedVarint(input);
      record.timestampMillis = baseTimestampMillis + (hasAppendTime ? 0 : timestampDeltaMillis);
      record.offset = baseOffset + readSignedVarint(input);
      record.readKey(input, readSignedVarint(input));
      record.readValue(input, readSignedVarint(input));
      input.skipBytes(end - input.getPosition());
      // The first batch of a response may start before the requested offset.
      if (record.offset >= nextOffset) {
        output.acceptRecord(record);
      }
    }
    output.finishRecords();
  }

  private void readLegacyRecords(RecordBatch batch, RecordConsumer output) {
    for (Record legacyRecord : batch) {
      if (legacyRecord.offset() >= nextOffset) {
        ByteReader input =
            new ByteReader(
                Bytes.concat(copyBytes(legacyRecord.key()), copyBytes(legacyRecord.value())));
        record.timestampMillis = legacyRecord.timestamp();
        record.offset = legacyRecord.offset();
        record.readKey(input, legacyRecord.keySize());
        record.readValue(input, legacyRecord.valueSize());
        output.acceptRecord(record);
        output.finishRecords();
      }
    }
  }

  private static byte[] copyBytes(@Nullable ByteBuffer bytes) {
    return bytes == null ? new byte[0] : Utils.toArray(bytes);
  }

  private ByteReader decompressRecords(DefaultRecordBatch batch, BatchDecompressor decompressor) {
    try {
      return decompressor.decompressRecords(batch);
    } catch (IOException e) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "Cannot decompress the batch at offset %d of %s: %s"
              .formatted(batch.baseOffset(), partition, e),
          e);
    }
  }

  private static long readSignedVarint(ByteReader input) {
    long value = input.readVarint();
    return (value >>> 1) ^ -(value & 1);
  }
}
