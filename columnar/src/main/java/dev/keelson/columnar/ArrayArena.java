package dev.keelson.columnar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Allocates the values of the fixed-width columns that one producer emits, and returns them to
 * {@link ArrayPool} after each batch. A reused array is in the processor's cache, and a new one
 * never is. Not thread-safe.
 *
 * <p>With assertions enabled, as in tests, released arrays are overwritten, so that a consumer that
 * violates {@link BatchConsumer#retainsBatches} computes a wrong result.
 */
public final class ArrayArena {
  /** Allocates every array anew. It has no state, so all threads may share it. */
  public static final ArrayArena NO_REUSE = new ArrayArena(false);

  private static final boolean POISONS_ARRAYS = ArrayArena.class.desiredAssertionStatus();
  private static final long POISON = 0xDEADBEEFDEADBEEFL;

  // No reservation covers the arrays, so only those of one batch of ordinary size are pooled.
  private static final int MAX_REUSED_LENGTH = 4 * RowBatch.TARGET_ROW_COUNT;
  private static final int MAX_ARRAY_COUNT = 64;

  private final boolean reusesArrays;
  private final List<long[]> arrays = new ArrayList<>();

  private long generation;

  private ArrayArena(boolean reusesArrays) {
    this.reusesArrays = reusesArrays;
  }

  /** Returns an arena for batches that only its owner reads. */
  public static ArrayArena createReusing() {
    return new ArrayArena(true);
  }

  /** Returns an arena that reuses arrays only if {@code consumer} permits it. */
  public static ArrayArena forConsumer(BatchConsumer consumer) {
    return consumer.retainsBatches() ? NO_REUSE : createReusing();
  }

  /** Returns an array of at least {@code length} arbitrary values. */
  public long[] allocateLongs(int length) {
    if (!reusesArrays || length > MAX_REUSED_LENGTH || arrays.size() == MAX_ARRAY_COUNT) {
      return new long[length];
    }
    long[] array = ArrayPool.LONGS.acquireArray(Math.max(length, RowBatch.TARGET_ROW_COUNT));
    arrays.add(array);
    return array;
  }

  /** Returns a number that changes whenever this arena invalidates its arrays. */
  long getGeneration() {
    return generation;
  }

  /** Invalidates every array that {@link #allocateLongs} has returned. */
  public void releaseArrays() {
    if (reusesArrays) {
      generation++;
    }
    while (!arrays.isEmpty()) {
      long[] array = arrays.removeLast();
      if (POISONS_ARRAYS) {
        Arrays.fill(array, POISON);
      }
      ArrayPool.LONGS.releaseArray(array);
    }
  }
}
