package dev.keelson.connectors.kafka.write;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.connectors.kafka.read.RecordProbe;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Collects the uncompressed records of one batch. Each has its length, attributes, a timestamp
 * delta, an offset delta, the key, the value and a header count. Kafka's own builder passes every
 * field through the compressor's stream, which costs several times as much.
 */
final class RecordBuffer {
  /** The attributes and the timestamp delta. */
  static final int ZERO_FIELD_COUNT = 2;

  /** Four varints, the zero fields and the header count. */
  static final int MAX_OVERHEAD_BYTES = 4 * 5 + ZERO_FIELD_COUNT + 1;

  private final ByteWriter records = new ByteWriter(0);
  private int recordCount;
  private int firstChecksum;

  int getByteCount() {
    return records.getSize();
  }

  int getRetainedBytes() {
    return records.getArray().length;
  }

  int getRecordCount() {
    return recordCount;
  }

  void appendRecord(SinkRecord record) {
    if (recordCount == 0) {
      firstChecksum =
          RecordProbe.computeChecksum(record.data(), record.valueStart(), record.valueLength());
    }
    int length =
        ZERO_FIELD_COUNT
            + ByteUtils.sizeOfVarint(recordCount)
            + ByteUtils.sizeOfVarint(record.keyLength())
            + ByteUtils.sizeOfVarint(record.valueLength())
            + record.getByteCount()
            + 1;
    byte[] target = records.reserve((long) MAX_OVERHEAD_BYTES + record.getByteCount());
    int offset = writeVarint(length, target, records.getSize());
    target[offset] = 0;
    target[offset + 1] = 0;
    offset = writeVarint(recordCount++, target, offset + ZERO_FIELD_COUNT);
    offset = writeField(record.data(), record.keyStart(), record.keyLength(), target, offset);
    offset = writeField(record.data(), record.valueStart(), record.valueLength(), target, offset);
    target[offset] = 0;
    records.setSize(offset + 1);
  }

  private static int writeField(byte[] data, int start, int length, byte[] target, int offset) {
    int contentOffset = writeVarint(length, target, offset);
    if (length == SinkRecord.ABSENT) {
      return contentOffset;
    }
    System.arraycopy(data, start, target, contentOffset, length);
    return contentOffset + length;
  }

  private static int writeVarint(int value, byte[] target, int offset) {
    int position = offset;
    int zigzag = (value << 1) ^ (value >> (Integer.SIZE - 1));
    for (; (zigzag & ~0x7F) != 0; zigzag >>>= 7) {
      target[position++] = (byte) (zigzag | 0x80);
    }
    target[position] = (byte) zigzag;
    return position + 1;
  }

  /** Returns the records, and empties the buffer. */
  EncodedBatch takeBatch(BatchCompressor compressor) {
    EncodedBatch batch =
        new EncodedBatch(
            compressor.compressRecords(records),
            compressor.getType(),
            records.getSize(),
            recordCount,
            firstChecksum);
    records.clearAndShrink();
    recordCount = 0;
    return batch;
  }
}
