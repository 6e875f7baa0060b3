package dev.keelson.execution.stream.state;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.execution.stream.state.RunLayout.HashScale;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The filter and the directory of a run. The pages that lookups have needed stay mapped, outside
 * the heap, until {@link #unloadPages}. One thread at a time may look up keys.
 */
final class RunIndex {
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final AtomicLong PROCESS_LOADED_BYTES = new AtomicLong();

  private final RunFile file;
  private final IndexSection filter;
  private final IndexSection directory;
  private final long filterOffset;
  private final long directoryOffset;
  private final HashScale filterScale;
  private final HashScale bucketScale;

  // This object's monitor guards these fields, because a cancelled task does not wait for lookups.
  private long loadedBytes;
  private boolean isClosed;

  RunIndex(RunFile file, RunLayout layout) {
    this.file = file;
    this.filter = new IndexSection(file, layout.getFilterSection());
    this.directory = new IndexSection(file, layout.getDirectorySection());
    this.filterOffset = layout.getFilterSection().start();
    this.directoryOffset = layout.getDirectorySection().start();
    this.filterScale = layout.createFilterScale();
    this.bucketScale = layout.createBucketScale();
  }

  /** Returns the size of the loaded pages of all runs in this process. */
  static long getProcessLoadedBytes() {
    return PROCESS_LOADED_BYTES.get();
  }

  /**
   * Keeps the keys among {@code keyIndexes[0..keyCount)} that pass the filter, and returns their
   * count. The keys are in the file's key groups.
   *
   * @param words a scratch array of at least {@code keyCount} elements
   */
  int filterKeys(StateKeys keys, int[] keyIndexes, int keyCount, long[] words, ByteWriter buffer) {
    if (!filter.isLoaded()) {
      for (int position = 0; position < keyCount; position++) {
        filter.requestPage(getFilterBlockOffset(keys.getHash(keyIndexes[position])));
      }
      addLoadedPages(filter.loadRequestedPages(buffer));
    }
    MemorySegment content = file.mapContent();
    int passedCount = keyCount;
    // Each pass is a short loop without unpredictable branches, so that its cache misses overlap.
    for (int wordIndex = 0; wordIndex < RunLayout.FILTER_BLOCK_WORDS; wordIndex++) {
      passedCount = testFilterWord(content, wordIndex, keys, keyIndexes, passedCount, words);
    }
    return passedCount;
  }

  /** Keeps the keys whose bit is set in one word of their filter block, and returns their count. */
  private int testFilterWord(
      MemorySegment content,
      int wordIndex,
      StateKeys keys,
      int[] keyIndexes,
      int keyCount,
      long[] words) {
    for (int position = 0; position < keyCount; position++) {
      long blockOffset = getFilterBlockOffset(keys.getHash(keyIndexes[position]));
      words[position] = content.get(LONG, blockOffset + (long) wordIndex * Long.BYTES);
    }
    int passedCount = 0;
    for (int position = 0; position < keyCount; position++) {
      int keyIndex = keyIndexes[position];
      long bit =
          RunLayout.getFilterBit(RunLayout.getFilterFields(keys.getHash(keyIndex)), wordIndex);
      keyIndexes[passedCount] = keyIndex;
      passedCount += Long.bitCount(words[position] & bit);
    }
    return passedCount;
  }

  private long getFilterBlockOffset(long hash) {
    return filterOffset + (long) filterScale.getIndex(hash) * RunLayout.FILTER_BLOCK_BYTES;
  }

  /** Stores the file offsets of the bucket of each of the keys {@code keyIndexes[0..keyCount)}. */
  void locateBuckets(
      StateKeys keys,
      int[] keyIndexes,
      int keyCount,
      long[] starts,
      long[] ends,
      ByteWriter buffer) {
    if (!directory.isLoaded()) {
      for (int position = 0; position < keyCount; position++) {
        long offset = getDirectoryEntryOffset(keys.getHash(keyIndexes[position]));
        directory.requestPage(offset);
        directory.requestPage(offset + Long.BYTES);
      }
      addLoadedPages(directory.loadRequestedPages(buffer));
    }
    MemorySegment content = file.mapContent();
    for (int position = 0; position < keyCount; position++) {
      long offset = getDirectoryEntryOffset(keys.getHash(keyIndexes[position]));
      starts[position] = content.get(LONG, offset);
      ends[position] = content.get(LONG, offset + Long.BYTES);
    }
  }

  /** Returns the file offset of the first bucket of {@code range}. Any thread may call it. */
  long readBucketsStart(KeyGroupRange range) {
    return directory.readLong(getDirectoryEntryOffset(range.getFirstHash()));
  }

  /** Returns the file offset after the last bucket of {@code range}. Any thread may call it. */
  long readBucketsEnd(KeyGroupRange range) {
    return directory.readLong(getDirectoryEntryOffset(range.getLastHash()) + Long.BYTES);
  }

  private long getDirectoryEntryOffset(long hash) {
    return directoryOffset + (long) bucketScale.getIndex(hash) * Long.BYTES;
  }

  /** Reads both sections. Any thread may call it. */
  void verifySections() {
    filter.verifySection();
    directory.verifySection();
  }

  private synchronized void addLoadedPages(int pageCount) {
    if (pageCount > 0 && !isClosed) {
      long byteCount = (long) pageCount * RunLayout.Section.PAGE_BYTES;
      loadedBytes += byteCount;
      PROCESS_LOADED_BYTES.addAndGet(byteCount);
    }
  }

  synchronized long getLoadedBytes() {
    return loadedBytes;
  }

  void unloadPages() {
    filter.unloadPages();
    directory.unloadPages();
    file.unmapContent();
    releaseLoadedBytes();
  }

  private synchronized void releaseLoadedBytes() {
    PROCESS_LOADED_BYTES.addAndGet(-loadedBytes);
    loadedBytes = 0;
  }

  synchronized void close() {
    isClosed = true;
    releaseLoadedBytes();
  }
}
