package dev.keelson.formats.parquet;

import dev.keelson.columnar.LittleEndian;
import java.util.Arrays;
import org.apache.parquet.format.Statistics;

/** Tracks the minimum and the maximum of byte strings. */
final class BytesBounds {
  private static final int MAX_BOUND_BYTES = 128;

  // A longer bound is cut after one further byte, which shows that it is not exact.
  private final byte[] min = new byte[MAX_BOUND_BYTES + 1];
  private final byte[] max = new byte[MAX_BOUND_BYTES + 1];
  private int minLength = -1;
  private int maxLength = -1;

  // The first 8 bytes of each bound, as signed numbers in the same order. They decide most values.
  private long minPrefix = Long.MAX_VALUE;
  private long maxPrefix = Long.MIN_VALUE;

  void addValue(byte[] data, int start, int end) {
    long prefix = Long.reverseBytes(LittleEndian.getPaddedLong(data, start, end)) ^ Long.MIN_VALUE;
    if (prefix > minPrefix && prefix < maxPrefix) {
      return;
    }
    int length = Math.min(end - start, min.length);
    if (prefix <= minPrefix
        && (minLength < 0
            || Arrays.compareUnsigned(data, start, start + length, min, 0, minLength) < 0)) {
      System.arraycopy(data, start, min, 0, length);
      minLength = length;
      minPrefix = prefix;
    }
    if (prefix >= maxPrefix
        && (maxLength < 0
            || Arrays.compareUnsigned(data, start, start + length, max, 0, maxLength) > 0)) {
      System.arraycopy(data, start, max, 0, length);
      maxLength = length;
      maxPrefix = prefix;
    }
  }

  void setBounds(Statistics statistics) {
    if (minLength >= 0 && Math.max(minLength, maxLength) <= MAX_BOUND_BYTES) {
      statistics
          .setMin_value(Arrays.copyOf(min, minLength))
          .setMax_value(Arrays.copyOf(max, maxLength));
    }
  }
}
