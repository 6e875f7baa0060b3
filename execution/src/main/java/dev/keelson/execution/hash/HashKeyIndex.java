package dev.keelson.execution.hash;

import java.util.Arrays;

/**
 * A hash table of packed keys in {@link HashSlots}.
 *
 * <p>The hash of a key of {@code b <= 64} bits is a permutation that occupies the top {@code b}
 * bits. While these fit a slot beside the group index, equal slot bits prove that keys are equal,
 * and a lookup costs one cache miss. The hash is unrelated to the one that partitions exchanges.
 */
final class HashKeyIndex implements KeyIndex {
  private static final long FIRST_MULTIPLIER = 0xd6e8feb86659fd93L;
  private static final long SECOND_MULTIPLIER = 0xa0761d6478bd642fL;

  /** Keys of up to this many words in all stay in the CPU cache. */
  private static final int MAX_CACHED_WORD_COUNT = 1 << 16;

  private final int wordCount;
  private final int bitCount;
  private long[] slots;

  HashKeyIndex(KeyLayout layout, int keyCapacity) {
    this.wordCount = layout.getWordCount();
    this.bitCount = layout.getBitCount();
    this.slots = new long[HashSlots.computeSlotCount(keyCapacity)];
  }

  @Override
  public boolean hasCapacity(int keyCount) {
    return keyCount <= slots.length / 2;
  }

  void growIndex(int keyCapacity) {
    slots = HashSlots.growSlots(slots, HashSlots.computeSlotCount(keyCapacity));
  }

  @Override
  public void findOrAddKeys(KeyBatch batch, PackedKeys keys, int[] groupIndexes) {
    loadCandidates(batch, keys, groupIndexes);
    int pendingCount = batch.getProbe().selectRowsBelow(groupIndexes, batch.getKeyCount(), 0);
    if (isHashExact()) {
      int addedCount =
          insertHashes(slots, batch.getProbe(), pendingCount, keys.getKeyCount(), groupIndexes);
      keys.addSingleWordKeys(batch.getWords()[0], batch.getProbe().getPendingRows(), addedCount);
    } else {
      probeRows(batch, pendingCount, keys, groupIndexes, true);
    }
  }

  /**
   * Resolves the pending rows by their exact hashes, without a branch on whether a key is new.
   * Moves the rows that started a group to the front of the pending rows, and returns their count.
   */
  private static int insertHashes(
      long[] table, SlotProbe probe, int pendingCount, int groupCount, int[] groupIndexes) {
    long[] hashes = probe.getHashes();
    int[] pendingRows = probe.getPendingRows();
    int shift = HashSlots.getShift(table);
    int mask = table.length - 1;
    int addedCount = 0;
    for (int index = 0; index < pendingCount; index++) {
      int row = pendingRows[index];
      long hashBits = hashes[row] & ~(long) mask;
      int slotIndex = (int) (hashBits >>> shift);
      long slot = table[slotIndex & mask];
      while (slot != 0 && (slot & ~(long) mask) != hashBits) {
        slot = table[++slotIndex & mask];
      }
      int foundGroup = ((int) slot & mask) - 1;
      int newKeyMask = foundGroup >> 31;
      int groupIndex = foundGroup + (newKeyMask & (groupCount + addedCount + 1));
      table[slotIndex & mask] = hashBits | (groupIndex + 1);
      groupIndexes[row] = groupIndex;
      pendingRows[addedCount] = row;
      addedCount -= newKeyMask;
    }
    return addedCount;
  }

  @Override
  public void findKeys(KeyBatch batch, PackedKeys keys, int[] groupIndexes) {
    loadCandidates(batch, keys, groupIndexes);
    int pendingCount = batch.getProbe().selectRowsBelow(groupIndexes, batch.getKeyCount(), -1);
    probeRows(batch, pendingCount, keys, groupIndexes, false);
  }

  private boolean isHashExact() {
    return bitCount <= HashSlots.getShift(slots);
  }

  private void loadCandidates(KeyBatch batch, PackedKeys keys, int[] groupIndexes) {
    long[][] words = batch.getWords();
    long[] hashes = batch.getProbe().getHashes();
    int keyCount = batch.getKeyCount();
    hashFirstWords(words[0], keyCount, Math.min(bitCount, Long.SIZE), hashes);
    for (int wordIndex = 1; wordIndex < wordCount; wordIndex++) {
      combineHashes(words[wordIndex], keyCount, hashes);
    }
    batch.getProbe().findFirstEntries(slots, keyCount, groupIndexes);
    if (!isHashExact()) {
      if (keys.getKeyCount() > MAX_CACHED_WORD_COUNT / wordCount) {
        batch.getProbe().resolveCollisions(slots, keyCount, groupIndexes);
      }
      keys.rejectUnequalKeys(batch, groupIndexes);
    }
  }

  private static void hashFirstWords(long[] words, int count, int keyBitCount, long[] hashes) {
    int unusedBitCount = Long.SIZE - keyBitCount;
    long firstMultiplier = ((FIRST_MULTIPLIER >>> unusedBitCount) | 1) << unusedBitCount;
    long hashMask = -1L << unusedBitCount;
    int shift = (keyBitCount + 1) / 2;
    for (int index = 0; index < count; index++) {
      long hash = words[index] * firstMultiplier;
      hashes[index] = ((hash ^ (hash >>> shift)) & hashMask) * SECOND_MULTIPLIER;
    }
  }

  private static void combineHashes(long[] words, int count, long[] hashes) {
    for (int index = 0; index < count; index++) {
      long hash = (hashes[index] + words[index]) * FIRST_MULTIPLIER;
      hashes[index] = (hash ^ (hash >>> 32)) * SECOND_MULTIPLIER;
    }
  }

  /** Resolves the pending rows, whose first slots are now in the cache. */
  private void probeRows(
      KeyBatch batch, int pendingCount, PackedKeys keys, int[] groupIndexes, boolean addsKeys) {
    long[] table = slots;
    long[][] words = batch.getWords();
    long[] hashes = batch.getProbe().getHashes();
    int[] pendingRows = batch.getProbe().getPendingRows();
    int shift = HashSlots.getShift(table);
    int mask = table.length - 1;
    boolean isHashExact = isHashExact();
    for (int index = 0; index < pendingCount; index++) {
      int row = pendingRows[index];
      long hashBits = hashes[row] & ~(long) mask;
      int slotIndex = (int) (hashBits >>> shift);
      int groupIndex;
      while (true) {
        long slot = table[slotIndex & mask];
        groupIndex = ((int) slot & mask) - 1;
        if (slot == 0) {
          if (addsKeys) {
            groupIndex = keys.addKey(words, row);
            table[slotIndex & mask] = hashBits | (groupIndex + 1);
          }
          break;
        }
        if ((slot & ~(long) mask) == hashBits
            && (isHashExact || keys.isEqual(groupIndex, words, row))) {
          break;
        }
        slotIndex++;
      }
      groupIndexes[row] = groupIndex;
    }
  }

  @Override
  public void clear(PackedKeys keys) {
    Arrays.fill(slots, 0);
  }

  @Override
  public long getRetainedBytes() {
    return (long) Long.BYTES * slots.length;
  }
}
