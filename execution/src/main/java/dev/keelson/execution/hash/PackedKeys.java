package dev.keelson.execution.hash;

/** The packed key of each group, with the words of one key adjacent. */
final class PackedKeys {
  private final int wordCount;
  private long[] words = new long[0];
  private int keyCount;

  PackedKeys(int wordCount) {
    this.wordCount = wordCount;
  }

  long[] getWords() {
    return words;
  }

  int getKeyCount() {
    return keyCount;
  }

  void ensureCapacity(int capacity) {
    words = ArrayGrowth.ensureLength(words, (long) capacity * wordCount);
  }

  /** Appends {@code batchWords[..][row]}, for which there is capacity, and returns its group. */
  int addKey(long[][] batchWords, int row) {
    int start = keyCount * wordCount;
    words[start] = batchWords[0][row];
    for (int wordIndex = 1; wordIndex < wordCount; wordIndex++) {
      words[start + wordIndex] = batchWords[wordIndex][row];
    }
    return keyCount++;
  }

  boolean isEqual(int groupIndex, long[][] batchWords, int row) {
    int start = groupIndex * wordCount;
    long difference = words[start] ^ batchWords[0][row];
    for (int wordIndex = 1; wordIndex < wordCount; wordIndex++) {
      difference |= words[start + wordIndex] ^ batchWords[wordIndex][row];
    }
    return difference == 0;
  }

  /** Removes the keys and keeps the capacity. */
  void clear() {
    keyCount = 0;
  }

  long getRetainedBytes() {
    return (long) Long.BYTES * words.length;
  }
}
