package dev.keelson.execution.stream.state;

import dev.keelson.columnar.BitPacking;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/**
 * The smallest and largest value in each of the first 64-bit columns of a set of keys. Keys of a
 * stream often have an id or a time that grows. An old run is then ruled out without reading its
 * filter, and expires as a whole.
 */
final class KeyRanges {
  private static final int COLUMNS_PER_BLOCK = 4;

  /** A file stores the ranges in blocks of this size. */
  static final int BLOCK_BYTES = 2 * COLUMNS_PER_BLOCK * Long.BYTES;

  static final int MAX_BLOCK_COUNT = 4;
  static final int COLUMN_COUNT = MAX_BLOCK_COUNT * COLUMNS_PER_BLOCK;

  private final long[] minimums = new long[COLUMN_COUNT];
  private final long[] maximums = new long[COLUMN_COUNT];
  private boolean coversChunks = true;

  /** Creates empty ranges. */
  KeyRanges() {
    Arrays.fill(minimums, Long.MAX_VALUE);
    Arrays.fill(maximums, Long.MIN_VALUE);
  }

  /** Returns ranges that rule out nothing. */
  static KeyRanges createUnknown() {
    KeyRanges ranges = new KeyRanges();
    Arrays.fill(ranges.minimums, Long.MIN_VALUE);
    Arrays.fill(ranges.maximums, Long.MAX_VALUE);
    ranges.coversChunks = false;
    return ranges;
  }

  /**
   * Returns whether the ranges include the key of every list that has a chunk among the entries.
   * Those of format versions 2 and 3 include only the lists whose heads are among them.
   */
  boolean coversChunks() {
    return coversChunks;
  }

  void setCoversChunks(boolean coversChunks) {
    this.coversChunks = coversChunks;
  }

  /** Returns the count of blocks up to the last one with values, and at least 1. */
  int getBlockCount() {
    int column = COLUMN_COUNT - 1;
    while (column > 0 && minimums[column] > maximums[column]) {
      column--;
    }
    return column / COLUMNS_PER_BLOCK + 1;
  }

  void decodeBlock(int blockIndex, ByteBuffer input) {
    for (int index = 0; index < COLUMNS_PER_BLOCK; index++) {
      minimums[blockIndex * COLUMNS_PER_BLOCK + index] = input.getLong();
      maximums[blockIndex * COLUMNS_PER_BLOCK + index] = input.getLong();
    }
  }

  void encodeBlock(int blockIndex, ByteBuffer output) {
    for (int index = 0; index < COLUMNS_PER_BLOCK; index++) {
      output.putLong(minimums[blockIndex * COLUMNS_PER_BLOCK + index]);
      output.putLong(maximums[blockIndex * COLUMNS_PER_BLOCK + index]);
    }
  }

  void addValues(int column, long[] values, int count) {
    long[] range = new long[2];
    BitPacking.findRange(values, 0, count, range);
    minimums[column] = Math.min(minimums[column], range[0]);
    maximums[column] = Math.max(maximums[column], range[1]);
  }

  void addRanges(KeyRanges other) {
    coversChunks &= other.coversChunks;
    for (int column = 0; column < COLUMN_COUNT; column++) {
      minimums[column] = Math.min(minimums[column], other.minimums[column]);
      maximums[column] = Math.max(maximums[column], other.maximums[column]);
    }
  }

  /** Returns a bound on the 64-bit column {@code column} of every entry, if one is known. */
  OptionalLong findMaximum(int column) {
    return coversChunks && column < COLUMN_COUNT && minimums[column] <= maximums[column]
        ? OptionalLong.of(maximums[column])
        : OptionalLong.empty();
  }

  /** Returns whether some key may have {@code value} in its 64-bit column {@code column}. */
  boolean mayContainValue(int column, long value) {
    return column >= COLUMN_COUNT || (minimums[column] <= value && value <= maximums[column]);
  }

  /** Returns whether no entry within these ranges has the key of one within {@code other}. */
  boolean isDisjointFrom(KeyRanges other) {
    for (int column = 0; column < COLUMN_COUNT; column++) {
      if (minimums[column] <= maximums[column]
          && other.minimums[column] <= other.maximums[column]
          && !overlapsColumn(other, column)) {
        return coversChunks && other.coversChunks;
      }
    }
    return false;
  }

  private boolean overlapsColumn(KeyRanges other, int column) {
    return minimums[column] <= other.maximums[column] && maximums[column] >= other.minimums[column];
  }

  /** Compares only the ranges of {@code keys}, and so takes constant time. */
  boolean mayContainAnyKey(StateKeys keys) {
    for (int column = 0; column < keys.getRangeColumns().size(); column++) {
      if (!overlapsColumn(keys.getRanges(), column)) {
        return false;
      }
    }
    return true;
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
