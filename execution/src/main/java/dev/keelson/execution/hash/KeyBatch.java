package dev.keelson.execution.hash;

import java.util.Arrays;

/**
 * One thread's packed keys of a batch. If the batch has long runs of equal keys, as the output of a
 * sort or a window has, it holds one key per run.
 */
final class KeyBatch {
  private static final int SAMPLE_ROW_COUNT = 64;

  private final SlotProbe probe = new SlotProbe();
  private long[][] words = new long[0][];
  private int rowCount;
  private int keyCount;
  private int[] keyIndexes = new int[0];
  private int[] keyGroups = new int[0];

  /** Packs the keys, and returns whether {@code layout} covers all of them. */
  boolean packKeys(KeyLayout layout, KeyComponent[] components, int batchRowCount) {
    rowCount = batchRowCount;
    keyCount = rowCount;
    probe.ensureCapacity(rowCount);
    if (words.length != layout.getWordCount() || words[0].length < rowCount) {
      words = new long[layout.getWordCount()][probe.getHashes().length];
    }
    return layout.packKeys(components, rowCount, words);
  }

  long[][] getWords() {
    return words;
  }

  int getKeyCount() {
    return keyCount;
  }

  SlotProbe getProbe() {
    return probe;
  }

  /** Removes repeated keys if that pays, and returns the array for the group of each key. */
  int[] compressRuns(int[] groupIndexes) {
    if (rowCount <= SAMPLE_ROW_COUNT || countChanges(words[0]) > SAMPLE_ROW_COUNT / 3) {
      return groupIndexes;
    }
    keyIndexes = ArrayGrowth.ensureLength(keyIndexes, rowCount);
    keyGroups = ArrayGrowth.ensureLength(keyGroups, rowCount);
    if (words.length == 1) {
      keyCount = compressSingleWords(words[0], rowCount, keyIndexes);
      return keyCount < rowCount ? keyGroups : groupIndexes;
    }
    long[] differences = probe.getLoadedWords();
    Arrays.fill(differences, 0, rowCount, 0);
    for (long[] values : words) {
      addDifferences(values, rowCount, differences);
    }
    keyCount = numberRuns(differences, rowCount, keyIndexes);
    for (int index = 0; keyCount < rowCount && index < words.length; index++) {
      moveKeys(words[index], keyIndexes, rowCount);
    }
    return keyCount < rowCount ? keyGroups : groupIndexes;
  }

  /** Copies the groups in the result of {@link #compressRuns} to each row. */
  void expandRuns(int[] groupIndexes) {
    if (keyCount < rowCount) {
      for (int row = 0; row < rowCount; row++) {
        groupIndexes[row] = keyGroups[keyIndexes[row]];
      }
    }
  }

  private static int countChanges(long[] values) {
    int changeCount = 0;
    for (int row = 0; row < SAMPLE_ROW_COUNT; row++) {
      changeCount += toBit(values[row] ^ values[row + 1]);
    }
    return changeCount;
  }

  private static int toBit(long value) {
    return (int) ((value | -value) >>> 63);
  }

  /** Keeps one of each run of {@code values}, numbers the runs, and returns their count. */
  private static int compressSingleWords(long[] values, int rowCount, int[] runIndexes) {
    int runIndex = 0;
    long previous = values[0];
    for (int row = 0; row < rowCount; row++) {
      long value = values[row];
      runIndex += toBit(value ^ previous);
      previous = value;
      values[runIndex] = value;
      runIndexes[row] = runIndex;
    }
    return runIndex + 1;
  }

  private static void addDifferences(long[] values, int rowCount, long[] differences) {
    for (int row = 1; row < rowCount; row++) {
      differences[row] |= values[row] ^ values[row - 1];
    }
  }

  private static int numberRuns(long[] differences, int rowCount, int[] runIndexes) {
    int runIndex = 0;
    for (int row = 0; row < rowCount; row++) {
      runIndex += toBit(differences[row]);
      runIndexes[row] = runIndex;
    }
    return runIndex + 1;
  }

  private static void moveKeys(long[] values, int[] runIndexes, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      values[runIndexes[row]] = values[row];
    }
  }
}
