package dev.keelson.worker.shuffle;

import dev.keelson.columnar.MemoryBudget;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;

/**
 * Keeps the sort arrays of short tasks for the next ones. A new array is never in the processor's
 * cache, and a task of a few milliseconds uses each only once. Thread-safe.
 */
final class WordArrayPool {
  private static final int MIN_LENGTH = 4 << 10;
  private static final int MAX_LENGTH = 256 << 10;
  private static final long MAX_BYTES = MemoryBudget.getProcessBudget().getSortArrayPoolBytes();

  // The most recently released first. Its monitor also guards `pooledBytes`.
  private static final Deque<long[]> arrays = new ArrayDeque<>();
  private static long pooledBytes;

  private WordArrayPool() {}

  /** Returns an array of {@code length} to twice as many elements, with arbitrary values. */
  static long[] acquireArray(int length) {
    if (length >= MIN_LENGTH) {
      synchronized (arrays) {
        for (Iterator<long[]> iterator = arrays.iterator(); iterator.hasNext(); ) {
          long[] array = iterator.next();
          if (array.length >= length && array.length / 2 <= length) {
            iterator.remove();
            pooledBytes -= (long) Long.BYTES * array.length;
            return array;
          }
        }
      }
    }
    return new long[length + length / 16];
  }

  /** Takes {@code array}, which the caller must not use again. */
  static void releaseArray(long[] array) {
    if (array.length >= MIN_LENGTH && array.length <= MAX_LENGTH) {
      synchronized (arrays) {
        arrays.addFirst(array);
        pooledBytes += (long) Long.BYTES * array.length;
        while (pooledBytes > MAX_BYTES) {
          pooledBytes -= (long) Long.BYTES * arrays.removeLast().length;
        }
      }
    }
  }
}
