package dev.keelson.execution.hash;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;

/**
 * The slot array of a hash table with linear probing and a load factor of at most one half.
 *
 * <p>With {@code 2^n} slots, the low {@code n} bits of a slot hold its entry index plus one, and
 * the other bits are those of the entry's hash. Zero is an empty slot. The top {@code n} bits of a
 * hash choose the first slot, so growing reads and writes sequentially and needs no key.
 */
final class HashSlots {
  /** The result of {@link #loadFirstSlots} for a slot that holds another hash. */
  static final int COLLISION = -2;

  private static final int MAX_ENTRY_COUNT = 1 << 29;

  private HashSlots() {}

  /** Returns the slot count for {@code entryCount} entries. */
  static int computeSlotCount(int entryCount) {
    if (entryCount > MAX_ENTRY_COUNT) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "A hash table needs %d keys; the limit is %d".formatted(entryCount, MAX_ENTRY_COUNT));
    }
    return Integer.highestOneBit(Math.max(8, entryCount) * 2 - 1) * 2;
  }

  /** Returns the right shift that turns a hash into its first slot index. */
  static int getShift(long[] slots) {
    return Long.numberOfLeadingZeros(slots.length - 1);
  }

  static long[] growSlots(long[] slots, int slotCount) {
    long[] result = new long[slotCount];
    long oldMask = slots.length - 1L;
    int mask = slotCount - 1;
    int shift = getShift(result);
    for (long slot : slots) {
      if (slot != 0) {
        int slotIndex = (int) (slot >>> shift);
        while (result[slotIndex] != 0) {
          slotIndex = (slotIndex + 1) & mask;
        }
        result[slotIndex] = (slot & ~(long) mask) | (slot & oldMask);
      }
    }
    return result;
  }

  /**
   * Sets {@code entryIndexes[start..end)} from the first slot of each of {@code hashes[0..end -
   * start)}: to its entry if the hash bits are equal, to -1 if it is empty, and otherwise to {@link
   * #COLLISION}. The loop has no branch, so its cache misses overlap.
   */
  static void loadFirstSlots(long[] slots, long[] hashes, int start, int end, int[] entryIndexes) {
    int shift = getShift(slots);
    int mask = slots.length - 1;
    for (int row = start; row < end; row++) {
      long hash = hashes[row - start];
      long slot = slots[(int) (hash >>> shift) & mask];
      int entryNumber = (int) slot & mask;
      long difference = (slot ^ hash) & ~(long) mask;
      int collides = (int) ((difference | -difference) >> 63) & (-entryNumber >> 31);
      entryIndexes[row] = ((entryNumber - 1) & ~collides) | (COLLISION & collides);
    }
  }
}
