package dev.keelson.execution.window;

/** Expands ranges of indexes, each for one group, into batches of (group, index) pairs. */
final class RangeBatcher {
  /** Receives {@code count} pairs, in arrays that are reused afterwards. */
  @FunctionalInterface
  interface PairConsumer {
    void addPairs(int[] groupIndexes, int[] indexes, int count);
  }

  private final PairConsumer consumer;
  private final int[] groupIndexes;
  private final int[] indexes;
  private int count;

  RangeBatcher(int capacity, PairConsumer consumer) {
    this.consumer = consumer;
    this.groupIndexes = new int[capacity];
    this.indexes = new int[capacity];
  }

  /** Adds frame {@code g} for group {@code g}. */
  void addFrames(Frames frames) {
    for (int groupIndex = 0; groupIndex < frames.starts().length; groupIndex++) {
      addRange(groupIndex, frames.starts()[groupIndex], frames.ends()[groupIndex]);
    }
  }

  void addRange(int groupIndex, int start, int end) {
    for (int index = start; index < end; index++) {
      if (count == indexes.length) {
        flushRanges();
      }
      groupIndexes[count] = groupIndex;
      indexes[count++] = index;
    }
  }

  void flushRanges() {
    if (count > 0) {
      consumer.addPairs(groupIndexes, indexes, count);
      count = 0;
    }
  }
}
