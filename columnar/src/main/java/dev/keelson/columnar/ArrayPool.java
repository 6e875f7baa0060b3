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

  /** The length of the arrays that each thread caches, which hold one column of a batch. */
  private static final int BATCH_LENGTH = RowBatch.TARGET_ROW_COUNT;

  private static final int MIN_THREAD_ARRAY_COUNT = 16;
  private static final int MAX_THREAD_ARRAY_COUNT = 64;

  public static final ArrayPool<byte[]> BYTES =
      new ArrayPool<>(byte[]::new, Byte.BYTES, CAPACITY_BYTES / 16);
  static final ArrayPool<int[]> INTS =
      new ArrayPool<>(int[]::new, Integer.BYTES, CAPACITY_BYTES / 8);
  static final ArrayPool<long[]> LONGS =
      new ArrayPool<>(long[]::new, Long.BYTES, CAPACITY_BYTES * 13 / 16);

  private final IntFunction<A> allocator;
  private final long guaranteedElementCount;
  private final int maxThreadArrayCount;

  // Taking an array that another thread released would move it between the processors' caches.
  @SuppressWarnings("ThreadLocalUsage") // All instances of this class are static.
  private final ThreadLocal<ArrayDeque<A>> threadArrays = ThreadLocal.withInitial(ArrayDeque::new);

  // The most recently released first. The monitor of `arrays` guards the writes to these fields.
  private final Deque<A> arrays = new ArrayDeque<>();
  private final Deque<A> batchArrays = new ArrayDeque<>();
  private long elementCount;
  private volatile long maxElementCount;

  private ArrayPool(IntFunction<A> allocator, int elementBytes, long capacityBytes) {
    this.allocator = allocator;
    this.guaranteedElementCount = capacityBytes / elementBytes;
    this.maxElementCount = guaranteedElementCount;
    this.maxThreadArrayCount =
        Math.clamp(
            maxElementCount / BATCH_LENGTH / 4, MIN_THREAD_ARRAY_COUNT, MAX_THREAD_ARRAY_COUNT);
  }

  /**
   * Lets the arrays of packed rows exceed their share of the heap by {@code byteCount}, which the
   * caller knows to be unreserved. A task's rows outlive young collections, so each array that is
   * not reused is copied several times, and only a full collection frees it.
   */
  public static void setSpareBytes(long byteCount) {
    synchronized (LONGS.arrays) {
      LONGS.maxElementCount = LONGS.guaranteedElementCount + Math.max(0, byteCount) / Long.BYTES;
      LONGS.evictArrays();
    }
  }

  /** Returns an array of {@code length} to twice as many elements, with arbitrary values. */
  public A acquireArray(int length) {
    if (length < MIN_LENGTH || length > maxElementCount) {
      return allocator.apply(length);
    }
    A cachedArray = length <= BATCH_LENGTH ? threadArrays.get().pollFirst() : null;
    return cachedArray == null ? acquireSharedArray(length) : cachedArray;
  }

  private A acquireSharedArray(int length) {
    synchronized (arrays) {
      for (Iterator<A> iterator = (length <= BATCH_LENGTH ? batchArrays : arrays).iterator();
          iterator.hasNext(); ) {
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
    if (Array.getLength(array) != BATCH_LENGTH) {
      releaseSharedArray(array);
      return;
    }
    ArrayDeque<A> cachedArrays = threadArrays.get();
    cachedArrays.addFirst(array);
    if (cachedArrays.size() > maxThreadArrayCount) {
      releaseSharedArray(cachedArrays.removeLast());
    }
  }

  private void releaseSharedArray(A array) {
    int capacity = Array.getLength(array);
    if (capacity >= BATCH_LENGTH && capacity <= maxElementCount) {
      synchronized (arrays) {
        (capacity == BATCH_LENGTH ? batchArrays : arrays).addFirst(array);
        elementCount += capacity;
        evictArrays();
      }
    }
  }

  /** Evicts from the list that holds more elements. */
  private void evictArrays() {
    while (elementCount > maxElementCount) {
      boolean evictsBatchArray = 2L * BATCH_LENGTH * batchArrays.size() > elementCount;
      elementCount -= Array.getLength((evictsBatchArray ? batchArrays : arrays).removeLast());
    }
  }
}
