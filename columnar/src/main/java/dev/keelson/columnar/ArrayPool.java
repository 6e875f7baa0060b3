package dev.keelson.columnar;

import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.IntFunction;

/**
 * Keeps the buffers of finished tasks for the next ones. A new array is never in the processor's
 * cache, and a task of a few milliseconds uses each only once. Thread-safe.
 */
public final class ArrayPool<A> {
  private static final long CAPACITY_BYTES = MemoryBudget.getProcessBudget().getArrayPoolBytes();

  /** Allocating a shorter array costs less than locking the pool. */
  private static final int MIN_LENGTH = RowBatch.TARGET_ROW_COUNT / 2;

  public static final ArrayPool<byte[]> BYTES =
      new ArrayPool<>(byte[]::new, Byte.BYTES, CAPACITY_BYTES / 16);
  static final ArrayPool<int[]> INTS =
      new ArrayPool<>(int[]::new, Integer.BYTES, CAPACITY_BYTES / 8);
  static final ArrayPool<long[]> LONGS =
      new ArrayPool<>(long[]::new, Long.BYTES, CAPACITY_BYTES * 13 / 16);

  private final IntFunction<A> allocator;
  private final long maxElementCount;

  // The most recently released first. Its monitor also guards elementCount.
  private final Deque<A> arrays = new ArrayDeque<>();
  private long elementCount;

  private ArrayPool(IntFunction<A> allocator, int elementBytes, long capacityBytes) {
    this.allocator = allocator;
    this.maxElementCount = capacityBytes / elementBytes;
  }

  /** Returns an array of {@code length} to twice as many elements, with arbitrary values. */
  public A acquireArray(int length) {
    if (length < MIN_LENGTH || length > maxElementCount) {
      return allocator.apply(length);
    }
    synchronized (arrays) {
      for (Iterator<A> iterator = arrays.iterator(); iterator.hasNext(); ) {
        A array = iterator.next();
        int capacity = Array.getLength(array);
        if (capacity >= length && capacity / 2 <= length) {
          iterator.remove();
          elementCount -= capacity;
          return array;
        }
      }
    }
    // Lengths are rounded up, so that the array also serves slightly larger requests.
    int step = Math.max(RowBatch.TARGET_ROW_COUNT, Integer.highestOneBit(length) / 8);
    return allocator.apply(Math.ceilDiv(length, step) * step);
  }

  /** Takes {@code array}, which the caller must not use again. */
  public void releaseArray(A array) {
    int capacity = Array.getLength(array);
    if (capacity >= MIN_LENGTH && capacity <= maxElementCount) {
      synchronized (arrays) {
        arrays.addFirst(array);
        elementCount += capacity;
        while (elementCount > maxElementCount) {
          elementCount -= Array.getLength(arrays.removeLast());
        }
      }
    }
  }
}
