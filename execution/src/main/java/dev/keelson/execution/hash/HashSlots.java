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

  /** Returns a larger array with the entries of {@code slots}, which it overwrites. */
  static long[] growSlots(long[] slots, int slotCount) {
    long[] result = new long[slotCount];
    long oldMask = slots.length - 1L;
    int mask = slotCount - 1;
    int shift = getShift(result);
    // Moving the used slots to the front first avoids a mispredicted branch per slot.
    int usedCount = 0;
    for (long slot : slots) {
      slots[usedCount] = slot;
      usedCount += (int) (-(slot & oldMask) >>> 63);
    }
    for (int index = 0; index < usedCount; index++) {
      long slot = slots[index];
      int slotIndex = (int) (slot >>> shift);
      while (result[slotIndex] != 0) {
        slotIndex = (slotIndex + 1) & mask;
      }
      result[slotIndex] = (slot & ~(long) mask) | (slot & oldMask);
    }
    return result;
  }
}
