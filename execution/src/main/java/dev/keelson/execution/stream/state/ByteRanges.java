package dev.keelson.execution.stream.state;

import java.util.Arrays;

/** Ranges of a file in ascending order, in which close neighbors are coalesced. */
final class ByteRanges {
  private final int maxGapBytes;
  private final int maxCoalescedBytes;

  /** The start and the exclusive end of each range. */
  private long[] bounds = new long[2];

  private int rangeCount;

  ByteRanges(int maxGapBytes, int maxCoalescedBytes) {
    this.maxGapBytes = maxGapBytes;
    this.maxCoalescedBytes = maxCoalescedBytes;
  }

  static ByteRanges ofRange(long start, long end) {
    ByteRanges ranges = new ByteRanges(0, 0);
    ranges.addRange(start, end);
    return ranges;
  }

  /** Adds a range that repeats or follows the previous one. It is never split. */
  void addRange(long start, long end) {
    if (rangeCount > 0) {
      long lastEnd = getEnd(rangeCount - 1);
      if (end <= lastEnd) {
        return;
      }
      if (start - lastEnd <= maxGapBytes && end - getStart(rangeCount - 1) <= maxCoalescedBytes) {
        bounds[2 * rangeCount - 1] = end;
        return;
      }
    }
    if (2 * rangeCount == bounds.length) {
      bounds = Arrays.copyOf(bounds, 2 * bounds.length);
    }
    bounds[2 * rangeCount] = start;
    bounds[2 * rangeCount + 1] = end;
    rangeCount++;
  }

  int getRangeCount() {
    return rangeCount;
  }

  long getStart(int rangeIndex) {
    return bounds[2 * rangeIndex];
  }

  long getEnd(int rangeIndex) {
    return bounds[2 * rangeIndex + 1];
  }

  int getLength(int rangeIndex) {
    return Math.toIntExact(getEnd(rangeIndex) - getStart(rangeIndex));
  }
}
