package dev.keelson.worker.shuffle;

import dev.keelson.protocol.shuffle.OutputFooter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * One segment of an output file: blocks in the order of their partitions, then a {@link
 * SegmentIndex}.
 */
final class Segment {
  private final OutputFooter.Segment description;
  private final SharedFile file;
  private final long position;
  private final IndexCache indexCache;

  // The whole index from the writer or, after its eviction, the pages that were read last.
  private volatile IndexCache.@Nullable Entry cacheEntry;

  Segment(
      OutputFooter.Segment description,
      SharedFile file,
      long position,
      IndexCache indexCache,
      IndexCache.@Nullable Entry cacheEntry) {
    this.description = description;
    this.file = file;
    this.position = position;
    this.indexCache = indexCache;
    this.cacheEntry = cacheEntry;
  }

  int getNodeIndex() {
    return description.getNodeIndex();
  }

  int getPartitionCount() {
    return description.getPartitionCount();
  }

  int getSubPartition() {
    return description.getSubPartition();
  }

  boolean isGrouped() {
    return description.getPagePartitionStartsCount() > 0;
  }

  boolean isDeleted() {
    return file.isClosed();
  }

  int getByteCount() {
    return description.getByteCount();
  }

  int getRowCount() {
    return description.getRowCount();
  }

  /** Returns the size of the blocks and the index. */
  long getFileBytes() {
    return (long) getByteCount()
        + SegmentIndex.computeEncodedBytes(description.getEntryCount(), isGrouped());
  }

  /** Returns whether {@link #appendPartitions} may have to read the file. */
  boolean needsDiskAccess(int start, int end) {
    return !isWholeSegment(start, end) && findCachedIndex(start, end) == null;
  }

  void evictIndex() {
    IndexCache.Entry entry = cacheEntry;
    if (entry != null) {
      entry.evictIndex();
    }
  }

  /**
   * Appends the partitions {@code [start, end)}, which must not divide an entry, to {@code target}.
   */
  void appendPartitions(int start, int end, SliceData target) {
    if (isWholeSegment(start, end)) {
      appendRange(0, getByteCount(), getRowCount(), target);
    } else {
      SegmentIndex index = getIndex(start, end);
      appendEntries(index, index.findEntry(start), index.findEntry(end), target);
    }
  }

  /** Appends the entries {@code [start, end)} of {@code index} to {@code target}. */
  void appendEntries(SegmentIndex index, int start, int end, SliceData target) {
    int offset = index.getByteOffset(start);
    appendRange(
        offset,
        index.getByteOffset(end) - offset,
        index.getRowOffset(end) - index.getRowOffset(start),
        target);
  }

  private void appendRange(int offset, int byteCount, int rowCount, SliceData target) {
    if (byteCount > 0) {
      target.addChunk(new Chunk.InFile(file, position + offset, byteCount));
      target.addRows(rowCount);
    }
  }

  /** Like {@link #readIndex}, but uses the cache. Consecutive tasks read the same pages. */
  SegmentIndex getIndex(int startPartition, int endPartition) {
    SegmentIndex index = findCachedIndex(startPartition, endPartition);
    if (index == null) {
      index = readIndex(startPartition, endPartition);
      evictIndex();
      cacheEntry = indexCache.addIndex(index);
    }
    return index;
  }

  /**
   * Reads the index of at least the partitions {@code [startPartition, endPartition)}.
   *
   * @throws InvalidInputException if the index is corrupt or the file is deleted
   */
  SegmentIndex readIndex(int startPartition, int endPartition) {
    int firstEntry = findPage(startPartition) * SegmentIndex.PAGE_ENTRY_COUNT;
    int endPage = findPage(Math.max(startPartition, endPartition - 1)) + 1;
    int entryCount =
        Math.min(description.getEntryCount(), endPage * SegmentIndex.PAGE_ENTRY_COUNT) - firstEntry;
    byte[] bytes = new byte[SegmentIndex.computeEncodedBytes(entryCount, isGrouped())];
    try {
      file.readFully(
          position + getByteCount() + SegmentIndex.computeEncodedBytes(firstEntry, isGrouped()),
          ByteBuffer.wrap(bytes));
      return SegmentIndex.decodePages(bytes, firstEntry, entryCount, isGrouped());
    } catch (IOException e) {
      throw new InvalidInputException("cannot read %s: %s".formatted(file.getPath(), e), e);
    }
  }

  private int findPage(int partition) {
    if (!isGrouped()) {
      return Math.min(partition, getPartitionCount() - 1) / SegmentIndex.PAGE_ENTRY_COUNT;
    }
    int index = Collections.binarySearch(description.getPagePartitionStartsList(), partition);
    return index >= 0 ? index : -index - 2;
  }

  private boolean isWholeSegment(int start, int end) {
    return start == 0 && end >= getPartitionCount();
  }

  private @Nullable SegmentIndex findCachedIndex(int start, int end) {
    IndexCache.Entry entry = cacheEntry;
    SegmentIndex index = entry == null ? null : entry.findIndex();
    return index != null && index.coversPartitions(start, Math.min(end, getPartitionCount()))
        ? index
        : null;
  }
}
