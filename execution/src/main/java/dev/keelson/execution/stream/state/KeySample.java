package dev.keelson.execution.stream.state;

import com.google.common.collect.EvictingQueue;
import java.util.List;
import java.util.Queue;

/**
 * A sample of the keys that a store has recently written, by their range columns. It tells which
 * runs new keys still overlap. Comparing the ranges of runs would not, because one late event
 * stretches them.
 */
final class KeySample {
  private static final int KEY_COUNT = 32;
  private static final int KEYS_PER_BATCH = 4;

  private final Queue<long[]> sampledKeys = EvictingQueue.create(KEY_COUNT);

  void addKeys(StateKeys keys) {
    List<long[]> columns = keys.getRangeColumns();
    int addedCount = Math.min(KEYS_PER_BATCH, keys.getKeyCount());
    for (int index = 0; index < addedCount; index++) {
      int keyIndex = (2 * index + 1) * keys.getKeyCount() / (2 * addedCount);
      long[] key = new long[columns.size()];
      for (int column = 0; column < key.length; column++) {
        key[column] = columns.get(column)[keyIndex];
      }
      sampledKeys.add(key);
    }
  }

  /** Returns whether over an eighth of the sampled keys are within {@code ranges}. */
  boolean overlapsRanges(KeyRanges ranges) {
    int overlapCount = 0;
    for (long[] key : sampledKeys) {
      int column = 0;
      while (column < key.length && ranges.mayContainValue(column, key[column])) {
        column++;
      }
      overlapCount += column == key.length ? 1 : 0;
    }
    return overlapCount > sampledKeys.size() / 8;
  }
}
