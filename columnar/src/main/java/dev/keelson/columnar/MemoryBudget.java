package dev.keelson.columnar;

/**
 * The division of one process's heap. Every pool, cache and buffer limit derives from it, so that
 * their sum is known: the shares total about 85% of the heap, and the remainder is for batches in
 * transit and for the garbage collector.
 */
public record MemoryBudget(long heapBytes) {
  /** The heap that the runtime needs whatever its size: classes, connections and plans. */
  private static final long RUNTIME_BYTES = 24L << 20;

  private static final MemoryBudget PROCESS_BUDGET =
      new MemoryBudget(Runtime.getRuntime().maxMemory());

  public static MemoryBudget getProcessBudget() {
    return PROCESS_BUDGET;
  }

  /** Returns the share that all {@link MemoryReservation}s draw on. */
  public long getReservableBytes() {
    return (heapBytes - RUNTIME_BYTES) / 2;
  }

  /** Returns the share for fetched shuffle input, beyond which the input is stored on disk. */
  public long getFetchBytes() {
    return (heapBytes - RUNTIME_BYTES) / 6;
  }

  /** Returns the share that caches the merged partitions of small shuffle outputs. */
  public long getMergeCacheBytes() {
    return (heapBytes - RUNTIME_BYTES) / 18;
  }

  /** Returns the share in which partitions are sorted by sub-partition. */
  public long getSplitBufferBytes() {
    return (heapBytes - RUNTIME_BYTES) / 48;
  }

  /** Returns the share that caches the partition indexes of shuffle outputs. */
  public long getShuffleIndexCacheBytes() {
    return (heapBytes - RUNTIME_BYTES) / 32;
  }

  /** Returns the share for file buffers that are kept for reuse. */
  public long getFileBufferPoolBytes() {
    return Math.min(heapBytes / 12, 256L << 20);
  }

  /** Returns the share for the arrays of packed rows that are kept for reuse. */
  public long getArrayPoolBytes() {
    return Math.min((heapBytes - RUNTIME_BYTES) / 40, 256L << 20);
  }

  /** Returns the share in which written files wait for a remote store. */
  public long getUploadSpoolBytes() {
    return Math.min(heapBytes / 64, 512L << 20);
  }

  /** Returns the share that caches file footers, measured by their encoded size. */
  public long getFooterCacheBytes() {
    return heapBytes / 512;
  }

  /** Returns how many uncached chunks the page cache remembers, at about 150 bytes each. */
  public long getPageCacheHistoryCount() {
    return heapBytes / 65_536;
  }

  /** Returns the direct memory for shuffle writers. The network buffers need the rest of it. */
  public long getShuffleWriteBufferBytes() {
    return Math.min(heapBytes / 64, 256L << 20);
  }

  /** Returns the direct memory in which sources receive records. Beyond it they use the heap. */
  public long getSourceReceiveBufferBytes() {
    return Math.min(heapBytes / 96, 128L << 20);
  }

  /** Returns the limit on a reserved allocation whose size comes from an input file. */
  public long getMaxReservedAllocationBytes() {
    return heapBytes / 2;
  }

  /** Returns the limit on such an allocation outside a task, where no other owner can spill. */
  public long getMaxUnreservedAllocationBytes() {
    return heapBytes / 4;
  }

  /** Returns the limit on the buffers of one file reader or writer that has no reservation. */
  public long getMaxFileBufferBytes() {
    return Math.min(heapBytes / 16, 128L << 20);
  }
}
