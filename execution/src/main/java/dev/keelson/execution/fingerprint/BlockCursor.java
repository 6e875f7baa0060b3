package dev.keelson.execution.fingerprint;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.RowBatch;

/** Decodes the fingerprints of one block of a {@link FingerprintFormat}. */
final class BlockCursor {
  /** The current value once all fingerprints have been read. */
  static final long END = Long.MAX_VALUE;

  /** A load at any bit position returns at least this many bits. */
  private static final int LOADED_BIT_COUNT = 57;

  private final byte[] data;
  private final int taskIndex;
  private final int lowBitCount;
  private long bitPosition;
  private int remainingCount;
  private long value;

  /** Starts at the first fingerprint of the block in row {@code row} of {@code blocks}. */
  BlockCursor(RowBatch blocks, int row) {
    BytesColumn column = blocks.getBytesColumn(FingerprintFormat.DATA_COLUMN);
    this.data = column.getData();
    this.bitPosition = (long) Byte.SIZE * column.getStart(row);
    this.taskIndex = (int) blocks.getLongColumn(FingerprintFormat.TASK_INDEX_COLUMN).getLong(row);
    this.lowBitCount =
        (int) blocks.getLongColumn(FingerprintFormat.LOW_BIT_COUNT_COLUMN).getLong(row);
    this.remainingCount =
        (int) blocks.getLongColumn(FingerprintFormat.VALUE_COUNT_COLUMN).getLong(row);
    this.value = blocks.getLongColumn(FingerprintFormat.START_COLUMN).getLong(row);
    advanceValue();
  }

  int getTaskIndex() {
    return taskIndex;
  }

  long getValue() {
    return value;
  }

  /**
   * Appends the next fingerprints below {@code end} to {@code target[0..size)}, at least one and as
   * far as they fit, and returns the new size.
   */
  int readValues(long end, long[] target, int size) {
    // The loop decodes the common case from local variables, and leaves the others to the last
    // lines.
    int index = size;
    int maxIndex = size + Math.min(remainingCount, target.length - size - 1);
    int maxGap = LOADED_BIT_COUNT - 1 - lowBitCount;
    long maxPosition = (long) Byte.SIZE * (data.length - Long.BYTES);
    long lowMask = (1L << lowBitCount) - 1;
    long position = bitPosition;
    long current = value;
    while (index < maxIndex && current < end && position <= maxPosition) {
      long bits = LittleEndian.getLong(data, (int) (position >>> 3)) >>> (position & 7);
      int gap = Long.numberOfTrailingZeros(bits);
      if (gap > maxGap) {
        break;
      }
      target[index++] = current;
      position += gap + 1 + lowBitCount;
      current = (current & ~lowMask) + ((long) gap << lowBitCount) + (bits >>> (gap + 1) & lowMask);
    }
    remainingCount -= index - size;
    bitPosition = position;
    value = current;
    if (current < end) {
      target[index++] = current;
      advanceValue();
    }
    return index;
  }

  void advanceValue() {
    if (remainingCount == 0) {
      value = END;
      return;
    }
    remainingCount--;
    long highBits = value >>> lowBitCount;
    long bits = loadBits();
    int gap = Long.numberOfTrailingZeros(bits);
    while (gap + 1 + lowBitCount > LOADED_BIT_COUNT) {
      int skippedCount = Math.min(gap, LOADED_BIT_COUNT);
      highBits += skippedCount;
      bitPosition += skippedCount;
      bits = loadBits();
      gap = Long.numberOfTrailingZeros(bits);
    }
    bitPosition += gap + 1 + lowBitCount;
    value = (highBits + gap) << lowBitCount | (bits >>> (gap + 1) & ((1L << lowBitCount) - 1));
  }

  private long loadBits() {
    int offset = (int) (bitPosition >>> 3);
    if (offset >= data.length) {
      throw new IllegalStateException("A fingerprint block ends before its last value");
    }
    return LittleEndian.getPaddedLong(data, offset, data.length) >>> (bitPosition & 7);
  }
}
