package dev.keelson.execution.stream.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The smallest and largest value in each of the first 64-bit columns of a set of keys. Keys of a
 * stream often have an id or a time that grows, and then an old run is ruled out without a cache
 * miss in its filter.
 */
final class KeyRanges {
  static final int COLUMN_COUNT = 4;
  static final int ENCODED_BYTES = 2 * COLUMN_COUNT * Long.BYTES;

  private final long[] minimums = new long[COLUMN_COUNT];
  private final long[] maximums = new long[COLUMN_COUNT];

  /** Creates empty ranges. */
  KeyRanges() {
    Arrays.fill(minimums, Long.MAX_VALUE);
    Arrays.fill(maximums, Long.MIN_VALUE);
  }

  static KeyRanges decodeRanges(ByteBuffer input) {
    KeyRanges ranges = new KeyRanges();
    for (int column = 0; column < COLUMN_COUNT; column++) {
      ranges.minimums[column] = input.getLong();
      ranges.maximums[column] = input.getLong();
    }
    return ranges;
  }

  void encodeRanges(ByteBuffer output) {
    for (int column = 0; column < COLUMN_COUNT; column++) {
      output.putLong(minimums[column]).putLong(maximums[column]);
    }
  }

  void addValues(int column, long[] values, int count) {
    long minimum = minimums[column];
    long maximum = maximums[column];
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    minimums[column] = minimum;
    maximums[column] = maximum;
  }

  /** Returns whether some key may have {@code value} in its 64-bit column {@code column}. */
  boolean mayContainValue(int column, long value) {
    return column >= COLUMN_COUNT || (minimums[column] <= value && value <= maximums[column]);
  }

  void addRanges(KeyRanges other) {
    for (int column = 0; column < COLUMN_COUNT; column++) {
      minimums[column] = Math.min(minimums[column], other.minimums[column]);
      maximums[column] = Math.max(maximums[column], other.maximums[column]);
    }
  }

  /** Returns whether some column has values in both ranges, but none in common. */
  boolean isDisjointFrom(KeyRanges other) {
    for (int column = 0; column < COLUMN_COUNT; column++) {
      if (minimums[column] <= maximums[column]
          && other.minimums[column] <= other.maximums[column]
          && (minimums[column] > other.maximums[column]
              || maximums[column] < other.minimums[column])) {
        return true;
      }
    }
    return false;
  }

  /**
   * Keeps the keys among {@code keyIndexes[0..count)} that are in range, and returns their count.
   */
  int selectKeys(StateKeys keys, int[] keyIndexes, int count) {
    List<long[]> columns = keys.getRangeColumns();
    KeyRanges batch = keys.getRanges();
    int selectedCount = count;
    for (int column = 0; column < columns.size(); column++) {
      long minimum = minimums[column];
      long maximum = maximums[column];
      if (batch.minimums[column] > maximum || batch.maximums[column] < minimum) {
        return 0;
      }
      if (batch.minimums[column] < minimum || batch.maximums[column] > maximum) {
        long[] values = columns.get(column);
        int candidateCount = selectedCount;
        selectedCount = 0;
        for (int position = 0; position < candidateCount; position++) {
          int keyIndex = keyIndexes[position];
          keyIndexes[selectedCount] = keyIndex;
          selectedCount += values[keyIndex] >= minimum && values[keyIndex] <= maximum ? 1 : 0;
        }
      }
    }
    return selectedCount;
  }
}
