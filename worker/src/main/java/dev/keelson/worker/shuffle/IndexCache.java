package dev.keelson.worker.shuffle;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the segment indexes that were most recently written or read from their files. Thread-safe;
 * a lookup takes no lock.
 */
final class IndexCache {
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final long capacityBytes;

  // Guarded by this cache's monitor. The oldest entry is first.
  private final SequencedSet<Entry> entries = new LinkedHashSet<>();
  private long cachedBytes;

  IndexCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  synchronized Entry addIndex(SegmentIndex index) {
    Entry entry = new Entry(index);
    entries.add(entry);
    cachedBytes += entry.byteCount;
    while (cachedBytes > capacityBytes) {
      entries.getFirst().evictIndex();
    }
    return entry;
  }

  /** Holds one index until it is evicted. */
  final class Entry {
    private final int byteCount;
    private volatile @Nullable SegmentIndex index;

    private Entry(SegmentIndex index) {
      this.index = index;
      this.byteCount = index.getRetainedBytes() + ENTRY_OVERHEAD_BYTES;
    }

    @Nullable SegmentIndex findIndex() {
      return index;
    }

    void evictIndex() {
      synchronized (IndexCache.this) {
        index = null;
        cachedBytes -= entries.remove(this) ? byteCount : 0;
      }
    }
  }
}
