package dev.keelson.execution.hash;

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
  public void findOrAddKeys(KeyBatch batch, PackedKeys keys, int[] groupIndexes) {
    long[][] words = batch.getWords();
    loadSlots(words[0], batch.getKeyCount(), groupIndexes);
    if (!hasNegativeValue(groupIndexes, batch.getKeyCount())) {
      return;
    }
    int[] pendingRows = batch.getProbe().getPendingRows();
    int pendingCount = batch.getProbe().selectRowsBelow(groupIndexes, batch.getKeyCount(), 0);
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
  public void findKeys(KeyBatch batch, PackedKeys keys, int[] groupIndexes) {
    loadSlots(batch.getWords()[0], batch.getKeyCount(), groupIndexes);
  }

  private void loadSlots(long[] words, int keyCount, int[] groupIndexes) {
    int[] table = slots;
    for (int row = 0; row < keyCount; row++) {
      groupIndexes[row] = table[(int) words[row] & (table.length - 1)] - 1;
    }
  }

  private static boolean hasNegativeValue(int[] values, int count) {
    int signs = 0;
    for (int index = 0; index < count; index++) {
      signs |= values[index];
    }
    return signs < 0;
  }

  @Override
  public void clear(PackedKeys keys) {
    long[] words = keys.getWords();
    for (int groupIndex = 0; groupIndex < keys.getKeyCount(); groupIndex++) {
      slots[(int) words[groupIndex]] = 0;
    }
  }

  @Override
  public long getRetainedBytes() {
    return (long) Integer.BYTES * slots.length;
  }
}
