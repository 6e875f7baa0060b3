package dev.keelson.execution.stream.state;

import dev.keelson.columnar.LittleEndian;
import java.util.Arrays;

/**
 * A movable view of one serialized entry, which has the same form in memory and in files: the
 * 64-bit hash, the key length, the value length plus one (zero for a tombstone), the key and the
 * value. A length below 255 takes one byte; a longer one is 255 followed by four bytes.
 */
final class Entry {
  /** The value length of an entry that deletes its key. */
  static final int TOMBSTONE = -1;

  static final int SHORT_HEADER_BYTES = Long.BYTES + 2;

  private static final int LONG_LENGTH_MARKER = 0xFF;

  byte[] data = new byte[0];
  long hash;
  int start;
  int keyStart;
  int valueStart;
  int end;
  boolean isTombstone;

  /** Returns the high half of {@code hash}, by which files order their entries. */
  static long getPrefix(long hash) {
    return hash >>> Integer.SIZE;
  }

  static int computeByteCount(int keyLength, int valueLength) {
    return SHORT_HEADER_BYTES
        + (keyLength < LONG_LENGTH_MARKER ? 0 : Integer.BYTES)
        + (valueLength + 1 < LONG_LENGTH_MARKER ? 0 : Integer.BYTES)
        + keyLength
        + Math.max(0, valueLength);
  }

  /** Writes an entry's header and returns the offset of its key. */
  static int writeHeader(byte[] target, int offset, long hash, int keyLength, int valueLength) {
    LittleEndian.setLong(target, offset, hash);
    return writeLength(
        target, writeLength(target, offset + Long.BYTES, keyLength), valueLength + 1);
  }

  private static int writeLength(byte[] target, int offset, int length) {
    if (length < LONG_LENGTH_MARKER) {
      target[offset] = (byte) length;
      return offset + 1;
    }
    target[offset] = (byte) LONG_LENGTH_MARKER;
    LittleEndian.setInt(target, offset + 1, length);
    return offset + 1 + Integer.BYTES;
  }

  @SuppressWarnings("ReferenceEquality")
  void moveTo(byte[] source, int offset) {
    // The comparison avoids the garbage collector's write barrier on most calls.
    if (data != source) {
      data = source;
    }
    start = offset;
    hash = LittleEndian.getLong(source, offset);
    keyStart = offset + Long.BYTES;
    int keyLength = readLength();
    int valueLength = readLength() - 1;
    isTombstone = valueLength == TOMBSTONE;
    valueStart = keyStart + keyLength;
    end = valueStart + Math.max(0, valueLength);
  }

  private int readLength() {
    int length = data[keyStart++] & 0xFF;
    if (length == LONG_LENGTH_MARKER) {
      length = LittleEndian.getInt(data, keyStart);
      keyStart += Integer.BYTES;
    }
    return length;
  }

  boolean hasKey(long otherHash, byte[] key, int from, int to) {
    return hash == otherHash && Arrays.equals(data, keyStart, valueStart, key, from, to);
  }

  boolean hasKey(StateKeys keys, int keyIndex) {
    return hasKey(
        keys.getHash(keyIndex), keys.getData(), keys.getStart(keyIndex), keys.getEnd(keyIndex));
  }
}
