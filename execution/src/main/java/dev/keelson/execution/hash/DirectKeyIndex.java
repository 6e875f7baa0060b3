package dev.keelson.execution.hash;

import java.util.Arrays;

/** An array with one element per possible key, for keys that are few bits wide. */
final class DirectKeyIndex implements KeyIndex {
  /** The group index plus one, or zero for an absent key. */
  private final int[] slots;

  /** Creates an index of {@code keys}, which are {@code bitCount} bits wide. */
  DirectKeyIndex(int bitCount, PackedKeys keys) {
    slots = new int[1 << bitCount];
    long[] words = keys.getWords();
    for (int groupIndex = 0; groupIndex < keys.getKeyCount(); groupIndex++) {
      slots[(int) words[groupIndex]] = groupIndex + 1;
    }
  }

  @Override
  public boolean hasCapacity(int keyCount) {
    return true;
  }

  @Override
  public void findOrAddKeys(
      KeyBatch batch, int start, int end, PackedKeys keys, int[] groupIndexes) {
    long[][] words = batch.getWords();
    if (loadSlots(words[0], start, end, groupIndexes)) {
      return;
    }
    int[] pendingRows = batch.getPendingRows();
    int pendingCount = batch.selectRowsBelow(groupIndexes, start, end, 0);
    for (int index = 0; index < pendingCount; index++) {
      int row = pendingRows[index];
      int key = (int) words[0][row];
      if (slots[key] == 0) {
        slots[key] = keys.addKey(words, row) + 1;
      }
      groupIndexes[row] = slots[key] - 1;
    }
  }

  @Override
  public void findKeys(KeyBatch batch, int start, int end, PackedKeys keys, int[] groupIndexes) {
    loadSlots(batch.getWords()[0], start, end, groupIndexes);
  }

  /** Returns whether every key is present. The loop has no branch, so its cache misses overlap. */
  private boolean loadSlots(long[] words, int start, int end, int[] groupIndexes) {
    int[] table = slots;
    int signs = 0;
    for (int row = start; row < end; row++) {
      int groupIndex = table[(int) words[row] & (table.length - 1)] - 1;
      groupIndexes[row] = groupIndex;
      signs |= groupIndex;
    }
    return signs >= 0;
  }

  @Override
  public void clear() {
    Arrays.fill(slots, 0);
  }

  @Override
  public long getRetainedBytes() {
    return (long) Integer.BYTES * slots.length;
  }
}
