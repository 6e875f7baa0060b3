package dev.keelson.execution.join;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Finds the next element of an array that reaches a limit, in logarithmic time. Immutable. */
final class MaximumTree {
  private static final int FANOUT_BITS = 3;
  private static final int FANOUT = 1 << FANOUT_BITS;

  /** Level 0 has the elements. An entry of a higher level is the maximum of its children. */
  private final long[][] levels;

  MaximumTree(long[] elements) {
    List<long[]> levelList = new ArrayList<>(List.of(elements));
    while (levelList.getLast().length > FANOUT) {
      long[] children = levelList.getLast();
      long[] maximums = new long[Math.ceilDiv(children.length, FANOUT)];
      Arrays.fill(maximums, Long.MIN_VALUE);
      for (int child = 0; child < children.length; child++) {
        maximums[child >> FANOUT_BITS] = Math.max(maximums[child >> FANOUT_BITS], children[child]);
      }
      levelList.add(maximums);
    }
    levels = levelList.toArray(long[][]::new);
  }

  /** Returns the first index in {@code [start, end)} with at least {@code limit}, or else end. */
  int findNext(int start, int end, long limit) {
    int level = 0;
    int index = start;
    while ((long) index << (level * FANOUT_BITS) < end) {
      if (levels[level][index] >= limit) {
        if (level == 0) {
          return index;
        }
        level--;
        index <<= FANOUT_BITS;
      } else if ((++index & (FANOUT - 1)) == 0 && level + 1 < levels.length) {
        level++;
        index >>= FANOUT_BITS;
      }
    }
    return end;
  }

  long getRetainedBytes() {
    return Arrays.stream(levels).mapToLong(level -> (long) Long.BYTES * level.length).sum();
  }
}
