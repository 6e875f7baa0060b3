package dev.keelson.execution.hash;

import dev.keelson.columnar.RowBatch;
import java.util.function.Consumer;

/**
 * A bitmap of packed keys, in which a key's group index is its rank. It takes two bits per possible
 * key, so it stays in the cache where an array of indexes would not, and close keys get close
 * indexes. All keys are added before the first lookup.
 */
public final class DenseKeySet implements KeyLookup {
  private static final int MAX_BIT_COUNT = 31;

  /** An array of indexes with at most this many index bits is cached, and faster. */
  private static final int MAX_ARRAY_BIT_COUNT = 16;

  /** At this sparseness the bitmap is as large as the slots of a hash table. */
  private static final long MAX_POSSIBLE_KEYS_PER_ROW = 128;

  /** A bitmap of up to 512 KiB may be sparser: it is cached, and absent keys cost it no branch. */
  private static final int MAX_CACHED_BIT_COUNT = 21;

  private static final long MAX_CACHED_POSSIBLE_KEYS_PER_ROW = 2048;

  /** The log of the keys per block. */
  private static final int BLOCK_SHIFT = 5;

  private final KeySchema schema;
  private final KeyLayout layout;

  /** One bit per key in the low half, and the count of keys in earlier blocks in the high half. */
  private final long[] blocks;

  private int groupCount;

  /** The smallest key, if the keys are consecutive as generated identifiers are, or else -1. */
  private int firstConsecutiveKey = -1;

  /** Creates an empty set for bounds that are {@link #isSuitable suitable}. */
  public DenseKeySet(RowBounds bounds) {
    schema = new KeySchema(bounds.getTypes());
    layout = bounds.createLayout();
    blocks = new long[1 << (layout.getBitCount() - BLOCK_SHIFT)];
  }

  public static boolean isSuitable(RowBounds bounds) {
    int bitCount = bounds.createLayout().getBitCount();
    long possibleKeysPerRow =
        bitCount <= MAX_CACHED_BIT_COUNT
            ? MAX_CACHED_POSSIBLE_KEYS_PER_ROW
            : MAX_POSSIBLE_KEYS_PER_ROW;
    return bitCount > MAX_ARRAY_BIT_COUNT
        && bitCount <= MAX_BIT_COUNT
        && 1L << bitCount <= possibleKeysPerRow * bounds.getRowCount()
        && !bounds.hasByteStrings();
  }

  public static long computeRetainedBytes(RowBounds bounds) {
    return (long) Long.BYTES << (bounds.createLayout().getBitCount() - BLOCK_SHIFT);
  }

  /** Returns one thread's function that adds keys. Others may add keys too if {@code isShared}. */
  public Consumer<RowBatch> createKeyAdder(boolean isShared) {
    KeySchema.Encoder encoder = schema.createEncoder();
    KeyBatch batch = new KeyBatch();
    return keys -> {
      int rowCount = keys.getRowCount();
      batch.packKeys(layout, encoder.encodeKeys(keys, false), rowCount);
      long[] words = batch.getWords()[0];
      // Loaded only to bring the blocks into the cache.
      loadBlocks(blocks, words, rowCount, batch.getProbe().getLoadedWords());
      int[] bitIndexes = batch.getProbe().getPendingRows();
      for (int row = 0; row < rowCount; row++) {
        bitIndexes[row] = (int) words[row];
      }
      ConcurrentBits.setBits(blocks, BLOCK_SHIFT, bitIndexes, rowCount, isShared);
    };
  }

  /** Completes the set. */
  public void rankKeys() {
    long keyCount = 0;
    int firstBlock = 0;
    int lastBlock = 0;
    for (int index = 0; index < blocks.length; index++) {
      long bits = blocks[index];
      blocks[index] = keyCount << Integer.SIZE | bits;
      firstBlock = keyCount == 0 ? index : firstBlock;
      lastBlock = bits == 0 ? lastBlock : index;
      keyCount += Long.bitCount(bits);
    }
    groupCount = (int) keyCount;
    long firstKey =
        ((long) firstBlock << BLOCK_SHIFT)
            + Integer.numberOfTrailingZeros((int) blocks[firstBlock]);
    long endKey =
        ((lastBlock + 1L) << BLOCK_SHIFT) - Integer.numberOfLeadingZeros((int) blocks[lastBlock]);
    firstConsecutiveKey = keyCount > 0 && endKey - firstKey == keyCount ? (int) firstKey : -1;
  }

  /** Returns the rank of {@code key}, which belongs to {@code block}, or -1 if it is absent. */
  private static int findRank(long block, int key) {
    // The shift uses the low five bits of ~key. It moves the key's bit to the sign bit.
    int bits = (int) block << ~key;
    return ((int) (block >>> Integer.SIZE) + Integer.bitCount(bits) - 1) | (~bits >> 31);
  }

  @Override
  public int getGroupCount() {
    return groupCount;
  }

  @Override
  public GroupFinder createFinder() {
    KeySchema.Encoder keyEncoder = schema.createEncoder();
    KeyBatch batch = new KeyBatch();
    return (keys, groupIndexes) -> {
      int rowCount = keys.getRowCount();
      KeyComponent[] components = keyEncoder.encodeKeys(keys, false);
      boolean isPacked = batch.packKeys(layout, components, rowCount);
      long[] words = batch.getWords()[0];
      if (firstConsecutiveKey >= 0) {
        findOffsets(words, rowCount, firstConsecutiveKey, groupCount, groupIndexes);
      } else {
        long[] loadedBlocks = batch.getProbe().getLoadedWords();
        int[] ranks = batch.compressRuns(groupIndexes);
        loadBlocks(blocks, words, batch.getKeyCount(), loadedBlocks);
        findRanks(loadedBlocks, words, batch.getKeyCount(), ranks);
        batch.expandRuns(groupIndexes);
      }
      if (!isPacked) {
        layout.rejectUnpackableRows(components, rowCount, groupIndexes);
      }
    };
  }

  /** Sets each offset from {@code firstKey}, or -1 if it is outside {@code [0, keyCount)}. */
  private static void findOffsets(
      long[] keys, int rowCount, int firstKey, int keyCount, int[] offsets) {
    for (int row = 0; row < rowCount; row++) {
      int offset = (int) keys[row] - firstKey;
      offsets[row] = offset | ((offset | (keyCount - 1 - offset)) >> 31);
    }
  }

  private static void loadBlocks(long[] blocks, long[] keys, int rowCount, long[] loadedBlocks) {
    for (int row = 0; row < rowCount; row++) {
      loadedBlocks[row] = blocks[((int) keys[row] >>> BLOCK_SHIFT) & (blocks.length - 1)];
    }
  }

  private static void findRanks(long[] loadedBlocks, long[] keys, int rowCount, int[] ranks) {
    for (int row = 0; row < rowCount; row++) {
      ranks[row] = findRank(loadedBlocks[row], (int) keys[row]);
    }
  }

  @Override
  public long getRetainedBytes() {
    return (long) Long.BYTES * blocks.length;
  }
}
