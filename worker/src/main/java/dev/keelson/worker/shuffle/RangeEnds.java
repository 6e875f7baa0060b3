package dev.keelson.worker.shuffle;

import java.util.Arrays;

/** The sizes of consecutive ranges of shuffle data, as the byte and row at which each ends. */
final class RangeEnds {
  private static final long[] NO_ENDS = {};

  private long[] byteEnds = NO_ENDS;
  private long[] rowEnds = NO_ENDS;
  private int rangeCount;

  int getRangeCount() {
    return rangeCount;
  }

  /** Returns the bytes before range {@code index}, which may be the range count. */
  long getByteStart(int index) {
    return index == 0 ? 0 : byteEnds[index - 1];
  }

  long getRowStart(int index) {
    return index == 0 ? 0 : rowEnds[index - 1];
  }

  long getByteCount(int index) {
    return byteEnds[index] - getByteStart(index);
  }

  long getRowCount(int index) {
    return rowEnds[index] - getRowStart(index);
  }

  void addRange(long byteCount, long rowCount) {
    addEnd(getByteStart(rangeCount) + byteCount, getRowStart(rangeCount) + rowCount);
  }

  void addEnd(long byteEnd, long rowEnd) {
    if (rangeCount == byteEnds.length) {
      byteEnds = Arrays.copyOf(byteEnds, 2 * rangeCount + 2);
      rowEnds = Arrays.copyOf(rowEnds, byteEnds.length);
    }
    byteEnds[rangeCount] = byteEnd;
    rowEnds[rangeCount++] = rowEnd;
  }
}
