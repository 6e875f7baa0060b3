package dev.keelson.execution.sort;

import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;

/**
 * Finds the rows that may share their key with another row, using two bit sets that are far smaller
 * than a hash table of the keys. It has false positives and no false negatives.
 */
final class DuplicateFilter {
  /** Gives about one false positive in 16 to 32 rows. */
  private static final int MIN_BITS_PER_ROW = 16;

  private static final int MAX_SLOT_BITS = 30;

  /** Even words have a bit per slot with one or more rows, odd words per slot with two or more. */
  private final long[] words;

  private final int slotMask;

  DuplicateFilter(long rowCount) {
    int slotBits =
        Long.SIZE - Long.numberOfLeadingZeros(Math.max(Long.SIZE, rowCount * MIN_BITS_PER_ROW));
    this.slotMask = (1 << Math.min(slotBits, MAX_SLOT_BITS)) - 1;
    this.words = new long[2 * (slotMask / Long.SIZE + 1)];
  }

  /** Returns the 32 bits of each row's key hash that the filter uses. */
  static int[] hashKeys(RowBatch batch, int[] keyColumns) {
    long[] hashes = RowHasher.hashRows(batch, keyColumns);
    int[] result = new int[hashes.length];
    for (int rowIndex = 0; rowIndex < result.length; rowIndex++) {
      result[rowIndex] = (int) hashes[rowIndex];
    }
    return result;
  }

  void addRows(int[] hashes) {
    for (int hash : hashes) {
      int wordIndex = ((hash & slotMask) >>> 6) * 2;
      long bit = 1L << hash;
      long seen = words[wordIndex];
      words[wordIndex] = seen | bit;
      words[wordIndex + 1] |= seen & bit;
    }
  }

  /** Divides row indexes between the two arrays and returns the number of {@code uniqueRows}. */
  int divideRows(int[] hashes, int[] uniqueRows, int[] candidateRows) {
    int candidateCount = 0;
    for (int rowIndex = 0; rowIndex < hashes.length; rowIndex++) {
      int hash = hashes[rowIndex];
      uniqueRows[rowIndex - candidateCount] = rowIndex;
      candidateRows[candidateCount] = rowIndex;
      candidateCount += (int) (words[((hash & slotMask) >>> 6) * 2 + 1] >>> hash) & 1;
    }
    return hashes.length - candidateCount;
  }
}
