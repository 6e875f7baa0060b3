package dev.keelson.execution.join;

import dev.keelson.columnar.RowBatch;
import dev.keelson.spi.read.RowFilter;

/**
 * A superset of a join's build keys. It is exact if their range is small, and otherwise a Bloom
 * filter with one hash function. Immutable, so the tasks that share a join table share it.
 */
final class ApproximateKeySet implements RowFilter.Selector {
  private static final int BITS_PER_HASHED_KEY = 16;

  /** The bitmap stays in the L2 cache, and is small enough to need no memory reservation. */
  private static final int MAX_BIT_COUNT = 1 << 21;

  private static final int MIN_HASHED_BIT_COUNT = 1 << 18;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  static final int MAX_KEY_COUNT = MAX_BIT_COUNT / BITS_PER_HASHED_KEY;

  private final long minKey;
  private final long multiplier;
  private final int shift;

  /** Bit {@code bitCount} also exists. It is clear, and stands for all keys outside the range. */
  private final int bitCount;

  private final long[] words;

  /** Adds the first {@code keyCount} of {@code keys}, which are in {@code [minKey, maxKey]}. */
  ApproximateKeySet(long[] keys, int keyCount, long minKey, long maxKey) {
    this.minKey = minKey;
    if (Long.compareUnsigned(maxKey - minKey, MAX_BIT_COUNT) < 0) {
      bitCount = (int) (maxKey - minKey) + 1;
      multiplier = 1;
      shift = 0;
    } else {
      bitCount =
          2
              * Integer.highestOneBit(
                  Math.max(MIN_HASHED_BIT_COUNT, keyCount * BITS_PER_HASHED_KEY) - 1);
      multiplier = HASH_MULTIPLIER;
      shift = Long.SIZE - Integer.numberOfTrailingZeros(bitCount);
    }
    words = new long[bitCount / Long.SIZE + 1];
    for (int index = 0; index < keyCount; index++) {
      int bitIndex = getBitIndex(keys[index]);
      words[bitIndex >>> 6] |= 1L << bitIndex;
    }
  }

  /** A NULL row holds 0, so it may pass as a false positive. */
  @Override
  public int selectRows(RowBatch batch, int[] selectedRowIndexes) {
    long[] keys = batch.getLongColumn(0).getValues();
    int rowCount = batch.getRowCount();
    int selectedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int bitIndex = getBitIndex(keys[row]);
      selectedRowIndexes[selectedCount] = row;
      selectedCount += (int) (words[bitIndex >>> 6] >>> bitIndex) & 1;
    }
    return selectedCount;
  }

  private int getBitIndex(long key) {
    long excess = ((((key - minKey) * multiplier) >>> shift) & Long.MAX_VALUE) - bitCount;
    // Math.min of two longs may be compiled to a branch.
    return bitCount + (int) (excess & (excess >> (Long.SIZE - 1)));
  }
}
