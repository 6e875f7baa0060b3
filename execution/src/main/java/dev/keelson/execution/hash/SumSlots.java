package dev.keelson.execution.hash;

import dev.keelson.columnar.ArrayPool;
import java.util.Arrays;

/**
 * The array of a {@link SumTable}: for each packed key, one word of totals in a {@link SumLayout}.
 * The totals of a used slot are never zero, because they count at least one row.
 */
final class SumSlots {
  /** Where a slot's key is. */
  enum Kind {
    /** The key is the slot's index. */
    DIRECT,
    /** The key is in the high bits of the totals' word. Collisions use the next slot. */
    SHARED_WORD,
    /** The key is in the word after the totals. Collisions use the next slot. */
    SEPARATE_WORD
  }

  /** Packed keys with their totals. */
  static final class Entries {
    long[] keys = {};
    long[] totals = {};
    int count;

    void ensureCapacity(int capacity) {
      keys = ArrayGrowth.ensureLength(keys, capacity);
      totals = ArrayGrowth.ensureLength(totals, capacity);
    }

    void addEntry(long key, long total) {
      ensureCapacity(count + 1);
      keys[count] = key;
      totals[count++] = total;
    }
  }

  private static final long FIRST_MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final long SECOND_MULTIPLIER = 0xd6e8feb86659fd93L;

  /** The cache lines of this many rows stay in the L1 cache from their load to their update. */
  private static final int PASS_ROW_COUNT = 256;

  private final Kind kind;
  private final int slotCount;
  private final int keyShift;
  private final long maxRowCount;
  private final long[] words;
  private int[] positions = {};
  private int usedSlotCount;

  /** Receives the loads that only bring slots into the cache, so that they are not eliminated. */
  @SuppressWarnings("unused")
  private long loadedBits;

  /** {@code keyBits} is at least 1. */
  SumSlots(Kind kind, int slotCount, int keyBits, long maxRowCount) {
    this.kind = kind;
    this.slotCount = slotCount;
    this.keyShift = Long.SIZE - keyBits;
    this.maxRowCount = maxRowCount;
    this.words = ArrayPool.LONGS.acquireArray(slotCount * getStride());
    Arrays.fill(words, 0, slotCount * getStride(), 0);
  }

  private int getStride() {
    return kind == Kind.SEPARATE_WORD ? 2 : 1;
  }

  int getSlotCount() {
    return slotCount;
  }

  int getUsedSlotCount() {
    return usedSlotCount;
  }

  /** Returns whether {@code keyCount} further keys leave the probe sequences short. */
  boolean hasCapacity(int keyCount) {
    return kind == Kind.DIRECT || 3L * (usedSlotCount + keyCount) <= 2L * slotCount;
  }

  /**
   * Adds {@code totals[i]} to the slot of {@code keys[i]}, for which there is capacity. Totals of
   * several rows need an unused slot. A slot whose count is at its maximum first moves its totals
   * to {@code overflows}.
   */
  void addTotals(long[] keys, long[] totals, int count, Entries overflows) {
    positions = ArrayGrowth.ensureLength(positions, count);
    if (kind == Kind.DIRECT) {
      narrowKeys(keys, count, positions);
    } else {
      hashKeys(keys, count, slotCount, getStride() - 1, positions);
    }
    for (int start = 0; start < count; start += PASS_ROW_COUNT) {
      int end = Math.min(count, start + PASS_ROW_COUNT);
      loadedBits = loadWords(words, positions, start, end);
      usedSlotCount +=
          switch (kind) {
            case DIRECT -> addToDirectSlots(totals, start, end, overflows);
            case SHARED_WORD -> addToSharedWords(keys, totals, start, end, overflows);
            case SEPARATE_WORD -> addToSeparateWords(keys, totals, start, end, overflows);
          };
    }
  }

  private static void narrowKeys(long[] keys, int count, int[] positions) {
    for (int row = 0; row < count; row++) {
      positions[row] = (int) keys[row];
    }
  }

  private static void hashKeys(
      long[] keys, int count, long slotCount, int strideShift, int[] positions) {
    for (int row = 0; row < count; row++) {
      long product = keys[row] * FIRST_MULTIPLIER;
      long hash = ((product ^ (product >>> Integer.SIZE)) * SECOND_MULTIPLIER) >>> Integer.SIZE;
      positions[row] = (int) (((hash * slotCount) >>> Integer.SIZE) << strideShift);
    }
  }

  /** Loads that may miss the cache have a loop of their own, so that the misses overlap. */
  private static long loadWords(long[] words, int[] positions, int start, int end) {
    long bits = 0;
    for (int row = start; row < end; row++) {
      bits |= words[positions[row]];
    }
    return bits;
  }

  /** Returns 1 if the count in {@code total} is zero, and otherwise 0. */
  private static int testUnused(long total, long countMask) {
    return (int) (((total & countMask) - 1) >>> (Long.SIZE - 1));
  }

  private int addToDirectSlots(long[] totals, int start, int end, Entries overflows) {
    long[] table = words;
    int[] rowPositions = positions;
    long countMask = maxRowCount;
    int addedCount = 0;
    for (int row = start; row < end; row++) {
      int position = rowPositions[row];
      long total = table[position];
      addedCount += testUnused(total, countMask);
      if ((total & countMask) == countMask) {
        overflows.addEntry(position, total);
        total = 0;
      }
      table[position] = total + totals[row];
    }
    return addedCount;
  }

  private int addToSharedWords(long[] keys, long[] totals, int start, int end, Entries overflows) {
    long[] table = words;
    int[] rowPositions = positions;
    long countMask = maxRowCount;
    int shift = keyShift;
    long keyMask = -1L << shift;
    int addedCount = 0;
    for (int row = start; row < end; row++) {
      int position = rowPositions[row];
      long keyBits = keys[row] << shift;
      long word = table[position];
      // One branch tests for a used slot with another key.
      while (((word ^ keyBits) & keyMask & (-(word & countMask) >> (Long.SIZE - 1))) != 0) {
        position = position + 1 == slotCount ? 0 : position + 1;
        word = table[position];
      }
      addedCount += testUnused(word, countMask);
      if ((word & countMask) == countMask) {
        overflows.addEntry(keys[row], word & ~keyMask);
        word = 0;
      }
      table[position] = (word | keyBits) + totals[row];
    }
    return addedCount;
  }

  private int addToSeparateWords(
      long[] keys, long[] totals, int start, int end, Entries overflows) {
    long[] table = words;
    int[] rowPositions = positions;
    long countMask = maxRowCount;
    int addedCount = 0;
    for (int row = start; row < end; row++) {
      int position = rowPositions[row];
      long key = keys[row];
      long total = table[position];
      while (((table[position + 1] ^ key) & (-(total & countMask) >> (Long.SIZE - 1))) != 0) {
        position = position + 2 == 2 * slotCount ? 0 : position + 2;
        total = table[position];
      }
      addedCount += testUnused(total, countMask);
      if ((total & countMask) == countMask) {
        overflows.addEntry(key, total);
        total = 0;
      }
      table[position] = total + totals[row];
      table[position + 1] = key;
    }
    return addedCount;
  }

  /**
   * Replaces {@code entries} by those of the used slots from {@code firstSlot} on, up to {@code
   * maxCount} of them, and returns the next slot.
   */
  int readEntries(int firstSlot, int maxCount, Entries entries) {
    entries.ensureCapacity(maxCount);
    positions = ArrayGrowth.ensureLength(positions, maxCount);
    int slot = firstSlot;
    int count = 0;
    while (slot < slotCount && count < maxCount - maxCount / 16) {
      int end = Math.min(slotCount, slot + maxCount - count);
      count = listUsedSlots(slot, end, count);
      slot = end;
    }
    loadEntries(count, entries.keys, entries.totals);
    entries.count = count;
    return slot;
  }

  private int listUsedSlots(int startSlot, int endSlot, int previousCount) {
    long[] table = words;
    int[] usedPositions = positions;
    int strideShift = getStride() - 1;
    int count = previousCount;
    for (int slot = startSlot; slot < endSlot; slot++) {
      usedPositions[count] = slot << strideShift;
      count += 1 - testUnused(table[slot << strideShift], maxRowCount);
    }
    return count;
  }

  private void loadEntries(int count, long[] keys, long[] totals) {
    for (int index = 0; index < count; index++) {
      totals[index] = words[positions[index]];
    }
    switch (kind) {
      case DIRECT -> widenPositions(positions, count, keys);
      case SHARED_WORD -> splitWords(totals, count, keyShift, keys);
      case SEPARATE_WORD -> loadKeys(words, positions, count, keys);
    }
  }

  private static void widenPositions(int[] positions, int count, long[] keys) {
    for (int index = 0; index < count; index++) {
      keys[index] = positions[index];
    }
  }

  private static void splitWords(long[] totals, int count, int keyShift, long[] keys) {
    for (int index = 0; index < count; index++) {
      keys[index] = totals[index] >>> keyShift;
      totals[index] &= ~(-1L << keyShift);
    }
  }

  private static void loadKeys(long[] words, int[] positions, int count, long[] keys) {
    for (int index = 0; index < count; index++) {
      keys[index] = words[positions[index] + 1];
    }
  }

  long getRetainedBytes() {
    return (long) Long.BYTES * words.length;
  }

  /** Passes the array to {@link ArrayPool}. The slots must not be used again. */
  void releaseArray() {
    ArrayPool.LONGS.releaseArray(words);
  }
}
