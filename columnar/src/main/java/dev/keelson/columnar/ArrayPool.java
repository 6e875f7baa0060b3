package dev.keelson.columnar;

import java.lang.ref.SoftReference;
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

  /** A larger heap has few full collections, and gains nothing; see journal/low-memory.md. */
  private static final boolean REUSES_EVICTED_ARRAYS =
      MemoryBudget.getProcessBudget().heapBytes() < 512L << 20;

  /** Allocating a shorter array costs less than locking the pool. */
  private static final int MIN_LENGTH = RowBatch.TARGET_ROW_COUNT / 2;

  /** The length of the arrays that each thread caches, which hold one column of a batch. */
  private static final int BATCH_LENGTH = RowBatch.TARGET_ROW_COUNT;

  private static final int MIN_THREAD_ARRAY_COUNT = 16;
  private static final int MAX_THREAD_ARRAY_COUNT = 64;

  public static final ArrayPool<byte[]> BYTES =
      new ArrayPool<>(byte[]::new, Byte.BYTES, CAPACITY_BYTES / 16);
  public static final ArrayPool<int[]> INTS =
      new ArrayPool<>(int[]::new, Integer.BYTES, CAPACITY_BYTES / 8);
  public static final ArrayPool<long[]> LONGS =
      new ArrayPool<>(long[]::new, Long.BYTES, CAPACITY_BYTES * 13 / 16);

  private final IntFunction<A> allocator;
  private final long maxElementCount;
  private final int maxThreadArrayCount;

  // Taking an array that another thread released would move it between the processors' caches.
  // No budget bounds the number of threads, so the garbage collector may clear their caches.
  @SuppressWarnings("ThreadLocalUsage") // All instances of this class are static.
  private final ThreadLocal<SoftReference<ArrayDeque<A>>> threadArrays = new ThreadLocal<>();

  // The most recently released first. Its monitor also guards the next three fields.
  private final Deque<A> arrays = new ArrayDeque<>();
  // Those of BATCH_LENGTH, which are too many to skip in each search of the others.
  private final Deque<A> batchArrays = new ArrayDeque<>();
  private final EvictedArrays<A> evictedArrays = new EvictedArrays<>();
  private long elementCount;

  private ArrayPool(IntFunction<A> allocator, int elementBytes, long capacityBytes) {
    this.allocator = allocator;
    this.maxElementCount = capacityBytes / elementBytes;
    this.maxThreadArrayCount =
        Math.clamp(
            maxElementCount / BATCH_LENGTH / 4, MIN_THREAD_ARRAY_COUNT, MAX_THREAD_ARRAY_COUNT);
  }

  /** Returns an array of {@code length} to twice as many elements, with arbitrary values. */
  public A acquireArray(int length) {
    if (length < MIN_LENGTH || length > maxElementCount) {
      return allocator.apply(length);
    }
    A cachedArray = length <= BATCH_LENGTH ? getThreadArrays().pollFirst() : null;
    return cachedArray == null ? acquireSharedArray(length) : cachedArray;
  }

  private ArrayDeque<A> getThreadArrays() {
    SoftReference<ArrayDeque<A>> reference = threadArrays.get();
    ArrayDeque<A> cachedArrays = reference == null ? null : reference.get();
    if (cachedArrays == null) {
      cachedArrays = new ArrayDeque<>();
      threadArrays.set(new SoftReference<>(cachedArrays));
    }
    return cachedArrays;
  }

  private A acquireSharedArray(int length) {
    synchronized (arrays) {
      if (length <= BATCH_LENGTH && !batchArrays.isEmpty()) {
        elementCount -= BATCH_LENGTH;
        return batchArrays.removeFirst();
      }
      for (Iterator<A> iterator = arrays.iterator(); iterator.hasNext(); ) {
        A array = iterator.next();
        int capacity = Array.getLength(array);
        if (capacity >= length && capacity / 2 <= length) {
          iterator.remove();
          elementCount -= capacity;
          return array;
        }
      }
      A evictedArray = evictedArrays.pollArray(length);
      if (evictedArray != null) {
        return evictedArray;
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
    ArrayDeque<A> cachedArrays = getThreadArrays();
    cachedArrays.addFirst(array);
    if (cachedArrays.size() > maxThreadArrayCount) {
      releaseSharedArray(cachedArrays.removeLast());
    }
  }

  private void releaseSharedArray(A array) {
    int capacity = Array.getLength(array);
    if (capacity >= MIN_LENGTH && capacity <= maxElementCount) {
      synchronized (arrays) {
        (capacity == BATCH_LENGTH ? batchArrays : arrays).addFirst(array);
        elementCount += capacity;
        while (elementCount > maxElementCount) {
          boolean hasMostlyBatchArrays = 2L * BATCH_LENGTH * batchArrays.size() > elementCount;
          A evictedArray = (hasMostlyBatchArrays ? batchArrays : arrays).removeLast();
          elementCount -= Array.getLength(evictedArray);
          if (REUSES_EVICTED_ARRAYS) {
            evictedArrays.addArray(evictedArray);
          }
        }
      }
    }
  }
}
