package dev.keelson.execution.hash;

/** Maps the packed keys of one {@link KeyLayout} to group indexes. */
sealed interface KeyIndex permits DirectKeyIndex, HashKeyIndex {
  /** Returns whether the index can hold {@code keyCount} keys without growing. */
  boolean hasCapacity(int keyCount);

  /**
   * Sets {@code groupIndexes} for the keys of {@code batch}, appending new keys to {@code keys} in
   * row order. Both this index and {@code keys} have the capacity.
   */
  void findOrAddKeys(KeyBatch batch, PackedKeys keys, int[] groupIndexes);

  /** Sets {@code groupIndexes}, to -1 for an absent key. Modifies only its arguments. */
  void findKeys(KeyBatch batch, PackedKeys keys, int[] groupIndexes);

  /** Removes {@code keys}, which are all of its keys, and keeps the capacity. */
  void clear(PackedKeys keys);

  long getRetainedBytes();
}
