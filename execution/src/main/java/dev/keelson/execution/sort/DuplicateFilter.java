package dev.keelson.execution.sort;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.PackedBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.hash.GroupTable;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;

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

  private DuplicateFilter() {}

  /** Returns, for each batch, a bit set of the rows that may be duplicates. */
  static Deque<long[]> findCandidates(
      Collection<PackedBatch> batches, int rowCount, int[] keyColumns) {
    long[] hashes = new long[batches.stream().mapToInt(PackedBatch::getRowCount).max().orElse(0)];
    ArrayArena arena = ArrayArena.createReusing();
    long[] seenWords = createWords(rowCount / KEYS_PER_WORD);
    long[] repeatedHashes = new long[hashes.length];
    int repeatedCount = 0;
    for (PackedBatch batch : batches) {
      hashKeys(batch, keyColumns, arena, hashes);
      repeatedHashes =
          ArrayGrowth.ensureLength(repeatedHashes, repeatedCount + (long) batch.getRowCount());
      repeatedCount =
          addHashes(hashes, batch.getRowCount(), seenWords, repeatedHashes, repeatedCount);
    }
    long[] repeatedWords = createWords(repeatedCount / REPEATED_KEYS_PER_WORD);
    addHashes(repeatedHashes, repeatedCount, repeatedWords, repeatedHashes, 0);
    Deque<long[]> candidates = new ArrayDeque<>();
    for (PackedBatch batch : batches) {
      hashKeys(batch, keyColumns, arena, hashes);
      candidates.add(testHashes(hashes, batch.getRowCount(), repeatedWords));
    }
    return candidates;
  }

  private static void hashKeys(
      PackedBatch batch, int[] keyColumns, ArrayArena arena, long[] hashes) {
    RowHasher.hashRows(
        batch.unpackColumns(keyColumns, arena),
        GroupTable.createSequence(0, keyColumns.length),
        hashes);
    arena.releaseArrays();
  }

  private static long[] createWords(int minWordCount) {
    return new long[Integer.highestOneBit(2 * minWordCount + 1)];
  }

  /** Appends the hashes that were already present to {@code repeated}, and returns its new size. */
  private static int addHashes(
      long[] hashes, int count, long[] words, long[] repeated, int repeatedCount) {
    int size = repeatedCount;
    for (int index = 0; index < count; index++) {
      long hash = hashes[index];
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

  private static long[] testHashes(long[] hashes, int count, long[] words) {
    long[] result = new long[Math.ceilDiv(count, Long.SIZE)];
    for (int index = 0; index < count; index++) {
      long bits = getBits(hashes[index]);
      if ((words[getWordIndex(hashes[index], words)] & bits) == bits) {
        result[index >>> 6] |= 1L << index;
      }
    }
    return result;
  }

  /** Spill partitions have used the lowest 8 bits of the hash, and exchanges the highest. */
  private static int getWordIndex(long hash, long[] words) {
    return (int) (hash >>> 26) & (words.length - 1);
  }

  private static long getBits(long hash) {
    return 1L << (hash >>> 8) | 1L << (hash >>> 14) | 1L << (hash >>> 20);
  }
}
