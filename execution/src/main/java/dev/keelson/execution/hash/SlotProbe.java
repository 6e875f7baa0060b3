package dev.keelson.execution.hash;

/**
 * One thread's first pass over {@link HashSlots} for a batch of hashes.
 *
 * <p>Loads that may miss the cache have loops of their own. Instructions that depend on such a load
 * fill the processor's scheduler, which then overlaps a third as many misses.
 */
final class SlotProbe {
  /** The result for a first slot that holds another hash. */
  static final int COLLISION = -2;

  private long[] hashes = new long[0];
  private long[] loadedWords = new long[0];
  private int[] pendingRows = new int[0];

  void ensureCapacity(int rowCount) {
    if (rowCount > hashes.length) {
      hashes = new long[ArrayGrowth.growLength(hashes.length, rowCount)];
      loadedWords = new long[hashes.length];
      pendingRows = new int[hashes.length];
    }
  }

  /** Returns the array into which the caller writes one hash per row. */
  long[] getHashes() {
    return hashes;
  }

  /** Returns scratch space that {@link #findFirstEntries} overwrites. */
  long[] getLoadedWords() {
    return loadedWords;
  }

  int[] getPendingRows() {
    return pendingRows;
  }

  /**
   * Sets {@code entryIndexes} from the first slot of each hash: to its entry if the hash bits are
   * equal, to -1 if it is empty, and otherwise to {@link #COLLISION}.
   */
  void findFirstEntries(long[] slots, int rowCount, int[] entryIndexes) {
    loadSlots(slots, hashes, rowCount, loadedWords);
    decodeSlots(loadedWords, hashes, rowCount, slots.length - 1L, entryIndexes);
  }

  /**
   * Replaces each {@link #COLLISION} by the first later entry with the same hash bits, or by -1.
   * The caller can then load the keys of all candidates in one pass, whose cache misses overlap.
   */
  void resolveCollisions(long[] slots, int rowCount, int[] entryIndexes) {
    int pendingCount = selectRowsBelow(entryIndexes, rowCount, -1);
    int shift = HashSlots.getShift(slots);
    int mask = slots.length - 1;
    for (int index = 0; index < pendingCount; index++) {
      int row = pendingRows[index];
      long hashBits = hashes[row] & ~(long) mask;
      int slotIndex = (int) (hashBits >>> shift);
      long slot;
      do {
        slot = slots[++slotIndex & mask];
      } while (slot != 0 && (slot & ~(long) mask) != hashBits);
      entryIndexes[row] = ((int) slot & mask) - 1;
    }
  }

  private static void loadSlots(long[] slots, long[] hashes, int rowCount, long[] loadedSlots) {
    int shift = HashSlots.getShift(slots);
    for (int row = 0; row < rowCount; row++) {
      loadedSlots[row] = slots[(int) (hashes[row] >>> shift) & (slots.length - 1)];
    }
  }

  private static void decodeSlots(
      long[] loadedSlots, long[] hashes, int rowCount, long mask, int[] entryIndexes) {
    for (int row = 0; row < rowCount; row++) {
      long entryNumber = loadedSlots[row] & mask;
      long difference = ((loadedSlots[row] ^ hashes[row]) & ~mask) >>> 1;
      long collides = (-difference & -entryNumber) >> 63;
      entryIndexes[row] = (int) ((entryNumber | collides) - 1);
    }
  }

  /** Makes the rows whose value is below {@code bound} pending, and returns their count. */
  int selectRowsBelow(int[] values, int rowCount, int bound) {
    int[] rows = pendingRows;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      rows[count] = row;
      count += (values[row] - bound) >>> 31;
    }
    return count;
  }
}
