package dev.keelson.connectors.kafka.read;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ByteReader;
import dev.keelson.formats.io.BufferPool;
import java.util.Arrays;
import org.apache.kafka.common.record.internal.RecordBatch;

/** A mutable view of one record, whose key and value are ranges of an array. */
public final class RawRecord {
  /** The length of a key or a value that the record does not have. */
  static final int ABSENT = -1;

  int partition;
  long offset;
  long timestampMillis = RecordBatch.NO_TIMESTAMP;
  byte[] bytes = BufferPool.EMPTY_BUFFER;
  int keyStart;
  int keyLength;
  int valueStart;
  int valueLength;

  public int getPartition() {
    return partition;
  }

  public long getOffset() {
    return offset;
  }

  /** Returns a copy of the value, which is empty if the record has none. */
  public byte[] copyValue() {
    return Arrays.copyOfRange(bytes, valueStart, valueStart + Math.max(0, valueLength));
  }

  /** Returns a copy of the key, which is empty if the record has none. */
  public ByteString copyKey() {
    return ByteString.copyFrom(bytes, keyStart, Math.max(0, keyLength));
  }

  boolean hasKey() {
    return keyLength != ABSENT;
  }

  boolean hasValue() {
    return valueLength != ABSENT;
  }

  boolean isTombstone() {
    return hasKey() && !hasValue();
  }

  void readKey(ByteReader input, long length) {
    bytes = input.getArray();
    keyStart = input.skipBytes(Math.max(0, length));
    keyLength = (int) Math.max(ABSENT, length);
  }

  void readValue(ByteReader input, long length) {
    valueStart = input.skipBytes(Math.max(0, length));
    valueLength = (int) Math.max(ABSENT, length);
  }
}
