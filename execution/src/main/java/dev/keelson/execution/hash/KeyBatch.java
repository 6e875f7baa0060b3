package dev.keelson.execution.hash;

/** One thread's scratch space: the packed keys of a batch, and the state of one chunk's lookup. */
final class KeyBatch {
  /** The rows per lookup pass, few enough that the slots that they load stay in the cache. */
  static final int CHUNK_ROW_COUNT = 1024;

  private long[][] words = new long[0][];
  private long[] hashes = new long[0];
  private int[] pendingRows = new int[0];

  /** Packs the keys, and returns whether {@code layout} covers all of them. */
  boolean packKeys(KeyLayout layout, KeyComponent[] components, int rowCount) {
    if (words.length != layout.getWordCount() || words[0].length < rowCount) {
      int capacity = Math.max(rowCount, Math.min(2 * rowCount, 4 * CHUNK_ROW_COUNT));
      words = new long[layout.getWordCount()][capacity];
      hashes = new long[Math.min(capacity, CHUNK_ROW_COUNT)];
      pendingRows = new int[hashes.length];
    }
    return layout.packKeys(components, rowCount, words);
  }

  long[][] getWords() {
    return words;
  }

  long[] getHashes() {
    return hashes;
  }

  int[] getPendingRows() {
    return pendingRows;
  }

  /** Makes the rows whose value is below {@code bound} pending, and returns their count. */
  int selectRowsBelow(int[] values, int start, int end, int bound) {
    int[] rows = pendingRows;
    int count = 0;
    for (int row = start; row < end; row++) {
      rows[count] = row;
      count += (values[row] - bound) >>> 31;
    }
    return count;
  }
}
