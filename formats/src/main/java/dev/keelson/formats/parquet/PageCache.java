package dev.keelson.formats.parquet;

import dev.keelson.columnar.MemoryBudget;
import dev.keelson.storage.LocalFiles;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the decompressed pages of column chunks that are read repeatedly. Thread-safe.
 *
 * <p>A chunk is admitted at its second use, and displaces only chunks that have not been used since
 * its first. Data that is read once therefore bypasses the cache, and a repeated scan that exceeds
 * the capacity keeps a stable part of its chunks. journal/page-cache.md has the measurements.
 */
public final class PageCache {
  private static final PageCache PROCESS_CACHE = new PageCache();

  /** One chunk must not displace a large part of the cache. */
  private static final int MIN_CHUNK_COUNT = 8;

  private static final long MAX_REMEMBERED_USE_COUNT =
      MemoryBudget.getProcessBudget().getPageCacheHistoryCount();

  // This cache's monitor guards these fields. Both maps are ordered by the time of the last use.
  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();
  private final SequencedMap<Key, Long> uncachedUseNanos = new LinkedHashMap<>();
  private long capacityBytes;
  private long cachedBytes;
  private long hitBytes;

  private record Key(ObjectMetadata file, ByteRange chunk) {}

  /** The pages of one chunk. It has none while they are loaded, and after its eviction. */
  static final class Entry {
    private final Object fileState;
    private volatile List<CachedPage> pages = List.of();
    private long byteCount;
    private long useNanos;

    private Entry(Object fileState) {
      this.fileState = fileState;
    }

    @Nullable CachedPage findPage(int index) {
      List<CachedPage> currentPages = pages;
      return index < currentPages.size() ? currentPages.get(index) : null;
    }
  }

  /** One reader's access to the chunks of a file. */
  final class CachedFile {
    private final ObjectMetadata file;

    /** What the storage reported about the file; null if it was not asked, or has no such file. */
    private final @Nullable Object state;

    private CachedFile(ObjectMetadata file, @Nullable Object state) {
      this.file = file;
      this.state = state;
    }

    boolean containsChunk(ByteRange chunk) {
      synchronized (PageCache.this) {
        Entry entry = entries.get(new Key(file, chunk));
        return entry != null && entry.fileState.equals(state) && !entry.pages.isEmpty();
      }
    }

    /**
     * Records a use of {@code chunk}, and returns its entry if it is cached or is admitted now.
     * {@code loader} gets a limit in bytes, and returns the chunk's first pages.
     */
    @Nullable Entry useChunk(
        ByteRange chunk, long uncompressedBytes, LongFunction<List<CachedPage>> loader) {
      Key key = new Key(file, chunk);
      // The number of pages is unknown, so the limit allows for their overhead.
      long maxBytes = uncompressedBytes + uncompressedBytes / 16 + 4L * CachedPage.OVERHEAD_BYTES;
      Entry entry;
      synchronized (PageCache.this) {
        entry = findEntry(key, state);
        if (entry != null) {
          return entry;
        }
        entry = tryAdmitChunk(key, state, maxBytes);
      }
      if (entry != null) {
        List<CachedPage> pages = List.of();
        try {
          pages = loader.apply(maxBytes);
        } finally {
          completeEntry(key, entry, pages);
        }
      }
      return entry;
    }
  }

  /** Returns the cache of all readers in this process. It has no capacity until one is set. */
  public static PageCache getProcessCache() {
    return PROCESS_CACHE;
  }

  /** Evicts chunks until they fit. Their readers continue from the file. */
  public synchronized void setCapacityBytes(long byteCount) {
    capacityBytes = byteCount;
    while (cachedBytes > capacityBytes) {
      evictChunk(entries.firstEntry().getKey());
    }
  }

  /** Forgets the chunks that have not been used within {@code timeout}. */
  public synchronized void evictIdleChunks(Duration timeout) {
    long minUseNanos = System.nanoTime() - timeout.toNanos();
    while (!entries.isEmpty() && entries.firstEntry().getValue().useNanos - minUseNanos <= 0) {
      evictChunk(entries.firstEntry().getKey());
    }
    while (!uncachedUseNanos.isEmpty()
        && uncachedUseNanos.firstEntry().getValue() - minUseNanos <= 0) {
      uncachedUseNanos.pollFirstEntry();
    }
  }

  public synchronized long getCachedBytes() {
    return cachedBytes;
  }

  /** Returns the total size of the chunks that readers have found in the cache. */
  public synchronized long getHitBytes() {
    return hitBytes;
  }

  /**
   * Prepares a read of {@code chunks}. If any of them was used before, it asks {@code store} for
   * the file's state, so that a changed, deleted or forbidden file is never served from the cache.
   */
  CachedFile openFile(ObjectStore store, ObjectMetadata file, List<ByteRange> chunks) {
    return new CachedFile(file, hasUsedAnyChunk(file, chunks) ? readFileState(store, file) : null);
  }

  private static @Nullable Object readFileState(ObjectStore store, ObjectMetadata file) {
    if (!ObjectUris.isFileUri(file.uri())) {
      return store.getMetadata(file.uri()).orElse(null);
    }
    Map<String, Object> attributes = LocalFiles.readChangeAttributes(file.uri());
    return attributes.isEmpty() ? null : attributes;
  }

  private synchronized boolean hasUsedAnyChunk(ObjectMetadata file, List<ByteRange> chunks) {
    return chunks.stream()
        .map(chunk -> new Key(file, chunk))
        .anyMatch(key -> entries.containsKey(key) || uncachedUseNanos.containsKey(key));
  }

  private @Nullable Entry findEntry(Key key, @Nullable Object fileState) {
    Entry entry = entries.get(key);
    if (entry == null) {
      return null;
    }
    if (!entry.fileState.equals(fileState)) {
      evictChunk(key);
      return null;
    }
    entry.useNanos = System.nanoTime();
    entries.putLast(key, entry);
    hitBytes += entry.pages.isEmpty() ? 0 : entry.byteCount;
    return entry;
  }

  private @Nullable Entry tryAdmitChunk(Key key, @Nullable Object fileState, long byteCount) {
    if (byteCount <= 0 || byteCount > capacityBytes / MIN_CHUNK_COUNT) {
      return null;
    }
    Long previousUseNanos = uncachedUseNanos.putLast(key, System.nanoTime());
    if (previousUseNanos == null
        || fileState == null
        || !tryFreeBytes(byteCount, previousUseNanos)) {
      if (uncachedUseNanos.size() > MAX_REMEMBERED_USE_COUNT) {
        uncachedUseNanos.pollFirstEntry();
      }
      return null;
    }
    uncachedUseNanos.remove(key);
    Entry entry = new Entry(fileState);
    entry.useNanos = System.nanoTime();
    entries.putLast(key, entry);
    resizeEntry(entry, byteCount);
    return entry;
  }

  /** Evicts chunks that were last used before {@code maxUseNanos} until {@code byteCount} fit. */
  private boolean tryFreeBytes(long byteCount, long maxUseNanos) {
    while (cachedBytes + byteCount > capacityBytes) {
      Map.Entry<Key, Entry> oldest = entries.firstEntry();
      if (oldest.getValue().useNanos - maxUseNanos >= 0) {
        return false;
      }
      evictChunk(oldest.getKey());
    }
    return true;
  }

  private synchronized void completeEntry(Key key, Entry entry, List<CachedPage> pages) {
    if (!entry.equals(entries.get(key))) {
      return;
    }
    if (pages.isEmpty()) {
      evictChunk(key);
      return;
    }
    entry.pages = pages;
    resizeEntry(entry, pages.stream().mapToLong(CachedPage::getRetainedBytes).sum());
  }

  private void evictChunk(Key key) {
    Entry entry = entries.remove(key);
    if (entry != null) {
      entry.pages = List.of();
      resizeEntry(entry, 0);
    }
  }

  private void resizeEntry(Entry entry, long byteCount) {
    cachedBytes += byteCount - entry.byteCount;
    entry.byteCount = byteCount;
  }
}
