package dev.keelson.connectors.kafka.read;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.ByteReader;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/**
 * Parses the records of one batch. A record is its length, attributes, timestamp delta, offset
 * delta, key, value and headers. Throws {@link InvalidRecordException}.
 */
final class RecordParser {
  /** Each field takes a byte. This also covers the longest encoding of a record's length. */
  private static final int MIN_RECORD_BYTES = 7;

  private final RawRecord record;
  private final long baseOffset;
  private final boolean hasAppendTime;
  private final long baseTimestampMillis;
  private int remainingCount;

  /** The size of the first record that {@link #readCompleteRecords} has left, or a lower bound. */
  private long nextRecordBytes = MIN_RECORD_BYTES;

  /** The end of the latest varint. */
  private int varintEnd;

  RecordParser(DefaultRecordBatch batch, RawRecord record) {
    this.record = record;
    baseOffset = batch.baseOffset();
    // A broker that assigns timestamps overwrites only the batch's maximum.
    hasAppendTime = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
    baseTimestampMillis = hasAppendTime ? batch.maxTimestamp() : batch.baseTimestamp();
    remainingCount = requireNonNull(batch.countOrNull());
  }

  /** Yields the records from {@code minOffset} on of the batch that {@code input} has opened. */
  void readRecords(BatchDecompressor input, long minOffset, RecordConsumer output) {
    int start = 0;
    while (remainingCount > 0) {
      if (!input.readBlocks(start, nextRecordBytes)) {
        throw new InvalidRecordException("it lacks %d records".formatted(remainingCount));
      }
      start = readCompleteRecords(input.getArray(), input.getLength(), minOffset, output);
      output.finishRecords();
    }
  }

  /** Returns the start of the first record that does not end in {@code bytes[0..length)}. */
  private int readCompleteRecords(byte[] bytes, int length, long minOffset, RecordConsumer output) {
    record.bytes = bytes;
    nextRecordBytes = MIN_RECORD_BYTES;
    int start = 0;
    for (; remainingCount > 0 && length - start >= MIN_RECORD_BYTES; remainingCount--) {
      long size = readVarint(bytes, start);
      if (size < 0 || size > Integer.MAX_VALUE) {
        throw createLengthError(size);
      }
      if (size > length - varintEnd) {
        nextRecordBytes = varintEnd - start + size;
        break;
      }
      // The next start depends only on this length, so the fields of several records overlap.
      start = varintEnd + (int) size;
      readFields(bytes, varintEnd, start);
      if (record.offset >= minOffset) {
        output.acceptRecord(record);
      }
    }
    return start;
  }

  /** The varints of an invalid record may extend into the array's padding. */
  private void readFields(byte[] bytes, int start, int end) {
    long timestampDeltaMillis = readVarint(bytes, start + 1);
    record.timestampMillis = baseTimestampMillis + (hasAppendTime ? 0 : timestampDeltaMillis);
    record.offset = baseOffset + readVarint(bytes, varintEnd);
    if (record.offset < baseOffset) {
      throw new InvalidRecordException("a record has the offset " + record.offset);
    }
    record.keyLength = readFieldLength(bytes, varintEnd, end);
    record.keyStart = varintEnd;
    record.valueLength = readFieldLength(bytes, varintEnd + Math.max(0, record.keyLength), end);
    record.valueStart = varintEnd;
    record.end = end;
  }

  private int readFieldLength(byte[] bytes, int start, int recordEnd) {
    long length = readVarint(bytes, start);
    if (length > recordEnd - varintEnd || varintEnd > recordEnd) {
      throw createLengthError(length);
    }
    return length < 0 ? RawRecord.ABSENT : (int) length;
  }

  private long readVarint(byte[] bytes, int start) {
    int zigzag = bytes[start];
    varintEnd = start + 1;
    if (zigzag < 0) {
      zigzag = (zigzag & 0x7F) | (bytes[start + 1] << 7);
      varintEnd = start + 2;
      if (zigzag < 0) {
        return readLongVarint(bytes, start);
      }
    }
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  private long readLongVarint(byte[] bytes, int start) {
    ByteReader input = new ByteReader(bytes, start, bytes.length);
    long zigzag = input.readVarint();
    varintEnd = input.getPosition();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  private static InvalidRecordException createLengthError(long length) {
    return new InvalidRecordException("a record has the invalid length " + length);
  }
}
