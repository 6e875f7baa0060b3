package dev.keelson.execution.window;

/**
 * The frames {@code [start, end)} of a chunk's rows.
 *
 * <p>Invariant: {@code start <= end}, and neither decreases from one row to the next, across chunks
 * and partitions too.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
record Frames(int[] starts, int[] ends) {}
