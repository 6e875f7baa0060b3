package dev.keelson.execution.hash;

import dev.keelson.columnar.ArrayArena;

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

  /** Appends the keys of {@code rows[0..count)}, for which there is capacity. */
  void addSingleWordKeys(long[] batchWords, int[] rows, int count) {
    long[] target = words;
    int start = keyCount;
    for (int index = 0; index < count; index++) {
      target[start + index] = batchWords[rows[index]];
    }
    keyCount += count;
  }

  /** Returns for each word an array with that word of {@code groupIndexes[0..count)}. */
  long[][] gatherWords(int[] groupIndexes, int count, ArrayArena arena) {
    long[][] result = new long[wordCount][];
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      result[wordIndex] = arena.allocateLongs(count);
      loadWords(groupIndexes, count, wordIndex, result[wordIndex]);
    }
    return result;
  }

  boolean isEqual(int groupIndex, long[][] batchWords, int row) {
    int start = groupIndex * wordCount;
    long difference = words[start] ^ batchWords[0][row];
    for (int wordIndex = 1; wordIndex < wordCount; wordIndex++) {
      difference |= words[start + wordIndex] ^ batchWords[wordIndex][row];
    }
    return difference == 0;
  }

  /** Replaces each candidate group whose key differs from the batch's by a collision. */
  void rejectUnequalKeys(KeyBatch batch, int[] groupIndexes) {
    long[] loadedWords = batch.getProbe().getLoadedWords();
    for (int wordIndex = 0; keyCount > 0 && wordIndex < wordCount; wordIndex++) {
      loadWords(groupIndexes, batch.getKeyCount(), wordIndex, loadedWords);
      compareWords(loadedWords, batch.getWords()[wordIndex], batch.getKeyCount(), groupIndexes);
    }
  }

  private void loadWords(int[] groupIndexes, int count, int wordIndex, long[] loadedWords) {
    long[] source = words;
    for (int row = 0; row < count; row++) {
      loadedWords[row] = source[Math.max(0, groupIndexes[row]) * wordCount + wordIndex];
    }
  }

  private static void compareWords(long[] left, long[] right, int count, int[] groupIndexes) {
    for (int row = 0; row < count; row++) {
      long difference = left[row] ^ right[row];
      int groupIndex = groupIndexes[row];
      int collides = (int) ((difference | -difference) >> 63) & ~(groupIndex >> 31);
      groupIndexes[row] = (groupIndex & ~collides) | (SlotProbe.COLLISION & collides);
    }
  }

  /** Removes the keys and keeps the capacity. */
  void clear() {
    keyCount = 0;
  }

  long getRetainedBytes() {
    return (long) Long.BYTES * words.length;
  }
}
