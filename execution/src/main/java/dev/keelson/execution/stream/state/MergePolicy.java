package dev.keelson.execution.stream.state;

import java.util.List;
import java.util.Optional;

/**
 * Chooses consecutive runs to merge. Runs are merged once together they have a multiple of the size
 * of the largest, so both the count of runs and the rewrites of an entry grow only with the
 * logarithm of the state's size.
 *
 * @param minRunBytes see {@link StoreSizes#minRunBytes}
 * @param dropsExpiredRuns whether runs expire as a whole
 */
record MergePolicy(long minRunBytes, boolean dropsExpiredRuns) {
  private static final int MERGE_FACTOR = 6;

  /**
   * The factor for large runs that new keys do not overlap. Their merge frees little space, and key
   * ranges already keep most lookups out of them.
   */
  private static final int INACTIVE_MERGE_FACTOR = 16;

  /** Each input holds a buffer. */
  private static final int MAX_MERGE_WIDTH = 64;

  /** Bounds the count of runs whose sizes vary too much for the other factors. */
  private static final int FULL_WIDTH_MERGE_FACTOR = 4;

  /**
   * A run expires only with its newest key, so no merge of inactive runs that expire takes more
   * than this fraction of the state.
   */
  private static final double MAX_EXPIRING_FRACTION = 1.0 / 3;

  /**
   * What the policy knows of a run.
   *
   * @param isMerging whether it is the input of an unfinished merge
   * @param isActive whether new keys overlap its key ranges
   */
  record Run(long byteCount, boolean isMerging, boolean isActive) {}

  /** The runs {@code [startIndex, endIndex)}. */
  record Selection(int startIndex, int endIndex) {}

  /** Returns the newest runs to merge, if any. {@code runs} are ordered oldest first. */
  Optional<Selection> chooseRuns(List<Run> runs) {
    long maxInactiveBytes =
        dropsExpiredRuns
            ? (long)
                (MAX_EXPIRING_FRACTION * runs.stream().mapToLong(this::getEffectiveBytes).sum())
            : Long.MAX_VALUE;
    for (int endIndex = runs.size(); endIndex > 1; endIndex--) {
      int startIndex = findStartIndex(runs, endIndex, maxInactiveBytes);
      if (startIndex < endIndex) {
        return Optional.of(new Selection(startIndex, endIndex));
      }
    }
    return Optional.empty();
  }

  /** Returns the start of the widest merge that ends at {@code endIndex}, or {@code endIndex}. */
  private int findStartIndex(List<Run> runs, int endIndex, long maxInactiveBytes) {
    int startIndex = endIndex;
    long totalBytes = 0;
    long largestBytes = 0;
    for (int index = endIndex - 1;
        index >= Math.max(0, endIndex - MAX_MERGE_WIDTH) && !runs.get(index).isMerging();
        index--) {
      long byteCount = getEffectiveBytes(runs.get(index));
      totalBytes += byteCount;
      largestBytes = Math.max(largestBytes, byteCount);
      boolean isInactive = largestBytes > minRunBytes && !runs.get(index).isActive();
      int factor =
          endIndex - index == MAX_MERGE_WIDTH
              ? FULL_WIDTH_MERGE_FACTOR
              : isInactive ? INACTIVE_MERGE_FACTOR : MERGE_FACTOR;
      if (totalBytes >= factor * largestBytes && (!isInactive || totalBytes <= maxInactiveBytes)) {
        startIndex = index;
      }
    }
    return startIndex;
  }

  private long getEffectiveBytes(Run run) {
    return Math.max(minRunBytes, run.byteCount());
  }
}
