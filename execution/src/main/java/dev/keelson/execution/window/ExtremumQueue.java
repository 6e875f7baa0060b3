package dev.keelson.execution.window;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ValueOrder;
import java.util.Arrays;

/** The minimum or maximum of a sliding frame: a queue of the rows that no later row dominates. */
final class ExtremumQueue {
  private final long flipMask;

  /** Turns a maximum into a minimum. */
  private final long inversion;

  /** Whether rows leave only all at once, so that just the best one is needed. */
  private final boolean hasFixedStart;

  // The queue is the elements [head, tail), with ascending keys and row indexes.
  private long[] keys = new long[16];
  private int[] rowIndexes = new int[16];
  private int head;
  private int tail;

  ExtremumQueue(boolean isMaximum, DataType type, boolean hasFixedStart) {
    this.flipMask = ValueOrder.getFlipMask(type);
    this.inversion = isMaximum ? -1 : 0;
    this.hasFixedStart = hasFixedStart;
  }

  /** Returns an upper bound on the memory that the queue needs to take {@code rowCount} rows. */
  long computeMaxBytes(int rowCount) {
    long capacity = hasFixedStart ? 0 : 2L * (tail - head + (long) rowCount);
    return (Long.BYTES + Integer.BYTES) * Math.max(keys.length, capacity);
  }

  boolean isEmpty() {
    return head == tail;
  }

  /** Returns the stored value, or zero if the queue is empty. */
  long getExtremum() {
    return isEmpty() ? 0 : ValueOrder.toOrderedLong(keys[head] ^ inversion, flipMask);
  }

  void addRow(int rowIndex, long value) {
    long key = ValueOrder.toOrderedLong(value, flipMask) ^ inversion;
    while (tail > head && keys[tail - 1] >= key) {
      tail--;
    }
    if (hasFixedStart && !isEmpty()) {
      return;
    }
    if (tail == keys.length) {
      int capacity = Math.max(keys.length, 2 * (tail - head));
      keys = Arrays.copyOfRange(keys, head, head + capacity);
      rowIndexes = Arrays.copyOfRange(rowIndexes, head, head + capacity);
      tail -= head;
      head = 0;
    }
    keys[tail] = key;
    rowIndexes[tail++] = rowIndex;
  }

  void removeRowsBefore(int rowIndex) {
    while (head < tail && rowIndexes[head] < rowIndex) {
      head++;
    }
    if (isEmpty()) {
      head = 0;
      tail = 0;
    }
  }
}
