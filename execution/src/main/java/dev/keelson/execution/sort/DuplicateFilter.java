package dev.keelson.execution.sort;

import dev.keelson.columnar.ArrayPool;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.hash.ArrayGrowth;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Finds the rows that may share their key with another row. It has false positives and no false
 * negatives.
 *
 * <p>A first Bloom filter, of one or two bytes per row, finds the keys that may have occurred
 * before. A second one, of only those keys, then finds their first occurrences too. Both are far
 * smaller than a hash table of the keys, and fit in the CPU cache.
 */
final class DuplicateFilter {
  private static final int KEYS_PER_WORD = 8;
  private static final int REPEATED_KEYS_PER_WORD = 2;

  /** Exchanges have used the highest bits of a key's hash, and spill partitions the lowest. */
  private static final int HASH_SHIFT = 8;

  private static final int HASH_MULTIPLIER = 0x9E3779B9;
  private static final int PATTERN_INDEX_BITS = 10;
  private static final int BITS_PER_KEY = 4;

  /** Loading a key's bits costs less than one variable shift per bit. */
  private static final long[] BIT_PATTERNS =
      LongStream.range(0, 1 << PATTERN_INDEX_BITS).map(DuplicateFilter::createPattern).toArray();

  /** 32 bits of the hash of each row of a batch. */
  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  private record BatchHashes(int[] hashes, int rowCount) {}

  private final int[] keyColumns;
  private final List<BatchHashes> batches = new ArrayList<>();
  private int rowCount;

  DuplicateFilter(int[] keyColumns) {
    this.keyColumns = keyColumns;
  }

  private static long createPattern(long seed) {
    long pattern = 0;
    for (long hash = seed; Long.bitCount(pattern) < BITS_PER_KEY; ) {
      hash = RowHasher.hashLong(hash);
      pattern |= 1L << hash;
    }
    return pattern;
  }

  /** Hashes the keys now, while they are in the CPU cache. */
  void addBatch(RowBatch batch) {
    int count = batch.getRowCount();
    long[] fullHashes = ArrayPool.LONGS.acquireArray(count);
    RowHasher.hashRowsLocally(batch, keyColumns, fullHashes);
    int[] hashes = ArrayPool.INTS.acquireArray(count);
    for (int row = 0; row < count; row++) {
      hashes[row] = (int) (fullHashes[row] >>> HASH_SHIFT);
    }
    ArrayPool.LONGS.releaseArray(fullHashes);
    batches.add(new BatchHashes(hashes, count));
    rowCount += count;
  }

  /** Returns, for each batch, a bit set of the rows that may be duplicates. */
  Deque<long[]> findCandidates() {
    long[] seenWords = createWords(rowCount / KEYS_PER_WORD);
    int[] repeatedHashes = {};
    int repeatedCount = 0;
    for (BatchHashes batch : batches) {
      repeatedHashes =
          ArrayGrowth.ensureLength(repeatedHashes, repeatedCount + (long) batch.rowCount());
      repeatedCount =
          addHashes(batch.hashes(), batch.rowCount(), seenWords, repeatedHashes, repeatedCount);
    }
    long[] repeatedWords = createWords(repeatedCount / REPEATED_KEYS_PER_WORD);
    addHashes(repeatedHashes, repeatedCount, repeatedWords, repeatedHashes, 0);
    Deque<long[]> candidates = new ArrayDeque<>();
    for (BatchHashes batch : batches) {
      candidates.add(testHashes(batch.hashes(), batch.rowCount(), repeatedWords));
    }
    return candidates;
  }

  void clear() {
    batches.forEach(batch -> ArrayPool.INTS.releaseArray(batch.hashes()));
    batches.clear();
    rowCount = 0;
  }

  private static long[] createWords(int minWordCount) {
    return new long[Integer.highestOneBit(2 * minWordCount + 1)];
  }

  /** Appends the hashes that were already present to {@code repeated}, and returns its new size. */
  private static int addHashes(
      int[] hashes, int count, long[] words, int[] repeated, int repeatedCount) {
    int size = repeatedCount;
    for (int index = 0; index < count; index++) {
      int hash = hashes[index];
      int wordIndex = getWordIndex(hash, words);
      long bits = getBits(hash);
      long word = words[wordIndex];
      words[wordIndex] = word | bits;
      if ((word & bits) == bits) {
        repeated[size++] = hash;
      }
    }
    return size;
  }

  private static long[] testHashes(int[] hashes, int count, long[] words) {
    long[] result = new long[Math.ceilDiv(count, Long.SIZE)];
    for (int index = 0; index < count; index++) {
      long bits = getBits(hashes[index]);
      if ((words[getWordIndex(hashes[index], words)] & bits) == bits) {
        result[index >>> 6] |= 1L << index;
      }
    }
    return result;
  }

  private static int getWordIndex(int hash, long[] words) {
    return hash & (words.length - 1);
  }

  /** The bits depend on the whole hash, since a large filter's word index uses most of it. */
  private static long getBits(int hash) {
    return BIT_PATTERNS[
        hash * HASH_MULTIPLIER >>> (Integer.SIZE - PATTERN_INDEX_BITS) & (BIT_PATTERNS.length - 1)];
  }
}
