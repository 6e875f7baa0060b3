package dev.keelson.execution.fingerprint;

import dev.keelson.columnar.MemoryReservation;
import java.util.Arrays;

/**
 * A Bloom filter of values whose low bits are random. It is sized once all values are known, for
 * about 0.2% of false positives. If its memory is refused, it has more of them instead of growing.
 */
final class BloomFilter implements AutoCloseable {
  private static final int VALUES_PER_WORD = 3;
  private static final int UNRESERVED_VALUE_COUNT = 1 << 16;
  private static final int MAX_BUFFERED_VALUE_COUNT = 1 << 21;
  private static final long BIT_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final MemoryReservation reservation;
  private long[] bufferedValues = new long[1 << 10];
  private int bufferedCount;

  /** Empty while the values are buffered. */
  private long[] words = {};

  BloomFilter(MemoryReservation reservation) {
    this.reservation = reservation;
  }

  void addValues(long[] values, int count) {
    for (int index = 0; index < count; index++) {
      if (words.length == 0 && bufferedCount == bufferedValues.length && !tryGrowBuffer()) {
        createWords(bufferedCount);
      }
      if (words.length == 0) {
        bufferedValues[bufferedCount++] = values[index];
      } else {
        setBits(values[index]);
      }
    }
  }

  private boolean tryGrowBuffer() {
    int length = 2 * bufferedCount;
    if (length > MAX_BUFFERED_VALUE_COUNT
        || (length > UNRESERVED_VALUE_COUNT
            && !reservation.tryResize((long) Long.BYTES * length))) {
      return false;
    }
    bufferedValues = Arrays.copyOf(bufferedValues, length);
    return true;
  }

  /** Must follow the last {@link #addValues}, and precede the first {@link #findValues}. */
  void finishValues() {
    if (words.length == 0) {
      createWords(Integer.highestOneBit(2 * (bufferedCount / VALUES_PER_WORD) + 1));
      reservation.resize(
          Math.min(reservation.getReservedBytes(), (long) Long.BYTES * words.length));
    }
  }

  private void createWords(int wordCount) {
    words = new long[wordCount];
    for (int index = 0; index < bufferedCount; index++) {
      setBits(bufferedValues[index]);
    }
    bufferedValues = new long[0];
  }

  private void setBits(long value) {
    words[(int) value & (words.length - 1)] |= getBits(value);
  }

  /**
   * Stores the indexes of those of {@code values[0..count)} that may have been added in {@code
   * indexes}, and returns their number.
   */
  int findValues(long[] values, int count, int[] indexes) {
    long[] filterWords = words;
    int foundCount = 0;
    for (int index = 0; index < count; index++) {
      long bits = getBits(values[index]);
      if ((filterWords[(int) values[index] & (filterWords.length - 1)] & bits) == bits) {
        indexes[foundCount++] = index;
      }
    }
    return foundCount;
  }

  private static long getBits(long value) {
    long mixed = value * BIT_MULTIPLIER;
    // A shift uses only the lowest six bits of its distance.
    return 1L << (mixed >>> 58)
        | 1L << (mixed >>> 52)
        | 1L << (mixed >>> 46)
        | 1L << (mixed >>> 40);
  }

  @Override
  public void close() {
    reservation.close();
  }
}
