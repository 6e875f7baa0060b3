package dev.keelson.execution.window;

import java.util.Arrays;

/**
 * The frames {@code [start, end)} of a chunk's rows.
 *
 * <p>Invariant: {@code start <= end}. If {@link FrameLocator#isMonotonic}, neither decreases from
 * one row to the next, across chunks and partitions too.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
record Frames(int[] starts, int[] ends) {
  /** Returns each of {@code bounds}, moved into its row's frame. */
  int[] clampBounds(int[] bounds) {
    int[] result = new int[bounds.length];
    Arrays.setAll(result, index -> Math.clamp(bounds[index], starts[index], ends[index]));
    return result;
  }
}
