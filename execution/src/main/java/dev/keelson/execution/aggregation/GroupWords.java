package dev.keelson.execution.aggregation;

import dev.keelson.execution.hash.ArrayGrowth;

/**
 * The 64-bit states of several accumulators, with those of one group adjacent. Updating a group
 * then costs one cache miss, not one per accumulator. A new group's words are zero.
 */
final class GroupWords {
  private long[] words = new long[0];
  private int stride;

  /** Adds a word to each group and returns its offset. All calls precede the first group. */
  int addWord() {
    return stride++;
  }

  /** Word {@code offset} of group {@code g} has the index {@code g * stride + offset}. */
  int getStride() {
    return stride;
  }

  /** Returns the array, which is valid until the next {@link #ensureCapacity}. */
  long[] getWords() {
    return words;
  }

  void ensureCapacity(int groupCount) {
    words = ArrayGrowth.ensureLength(words, (long) groupCount * stride);
  }

  long getWord(int groupIndex, int offset) {
    return words[groupIndex * stride + offset];
  }

  long[] gatherWords(int offset, int[] groupIndexes, int count) {
    long[] result = new long[count];
    for (int index = 0; index < count; index++) {
      result[index] = getWord(groupIndexes[index], offset);
    }
    return result;
  }

  /** Adds {@code values[r]} to word {@code offset} of the group of each row r. */
  void addValues(int offset, int[] groupIndexes, long[] values, int rowCount) {
    long[] target = words;
    int groupStride = stride;
    for (int row = 0; row < rowCount; row++) {
      target[groupIndexes[row] * groupStride + offset] += values[row];
    }
  }

  /** Returns the number of groups that the array has room for. */
  int getCapacity() {
    return words.length / stride;
  }
}
