package dev.keelson.worker.shuffle;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.UncheckedExecutionException;
import dev.keelson.protocol.shuffle.SliceRead;
import java.util.List;
import java.util.concurrent.ExecutionException;

/**
 * Serves partitions of grouped segments. It merges one window of partitions of all the segments at
 * a time, and caches it for the tasks that read the neighboring partitions. Thread-safe.
 */
final class PartitionMerger {
  private static final int MAX_GROUPS_PER_WINDOW = 4;
  private static final int MIN_CACHED_WINDOW_COUNT = 16;

  /** The grouped segments of one exchange that are answered together. */
  static final class SegmentSet {
    private final List<Segment> segments;
    private final int hashCode;
    private final int partitionCount;
    private final int groupWidth;
    private final long byteCount;

    SegmentSet(List<Segment> segments) {
      this.segments = segments;
      this.hashCode = segments.hashCode();
      this.partitionCount = segments.getFirst().getPartitionCount();
      long rowCount = segments.stream().mapToLong(Segment::getRowCount).sum();
      this.byteCount = segments.stream().mapToLong(Segment::getByteCount).sum();
      this.groupWidth =
          PartitionGrouping.computeGroupWidth(partitionCount, rowCount / segments.size());
    }

    /** Returns the partitions per window. A wider one takes fewer reads of each file. */
    int computeWindowWidth(long maxWindowBytes) {
      long fittingCount = maxWindowBytes * partitionCount / Math.max(1, byteCount);
      return Integer.highestOneBit(
          Math.clamp(fittingCount, groupWidth, MAX_GROUPS_PER_WINDOW * groupWidth));
    }

    @Override
    public boolean equals(Object other) {
      return other == this || (other instanceof SegmentSet set && segments.equals(set.segments));
    }

    @Override
    public int hashCode() {
      return hashCode;
    }
  }

  private record WindowKey(SegmentSet set, int firstPartition, int width) {}

  private final Cache<WindowKey, MergedWindow> windows;

  private final long maxWindowBytes;

  PartitionMerger(long cacheBytes) {
    maxWindowBytes = cacheBytes / MIN_CACHED_WINDOW_COUNT;
    windows =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(cacheBytes)
            .weigher(
                (WindowKey _, MergedWindow window) -> Ints.saturatedCast(window.getMemoryBytes()))
            .build();
  }

  /**
   * Appends the partitions of {@code read} of all segments to {@code target}.
   *
   * @throws InvalidInputException if one of the segments is corrupt or deleted
   */
  void appendPartitions(SegmentSet set, SliceRead read, SliceData target) {
    int start = read.getPartitionStart();
    int boundedEnd = Math.min(read.getPartitionEnd(), set.partitionCount);
    int width = set.computeWindowWidth(maxWindowBytes);
    for (int first = start & -width; first < boundedEnd; first += width) {
      WindowKey key = new WindowKey(set, first, Math.min(width, set.partitionCount - first));
      MergedWindow window = getWindow(key);
      window.appendPartitions(start, boundedEnd, read.getIsDivided(), target);
      if (window.isConsumed()) {
        // Otherwise the collector would copy a full cache of windows that nobody reads again.
        windows.invalidate(key);
      }
    }
  }

  private MergedWindow getWindow(WindowKey key) {

    try {
      return windows.get(
          key, () -> new MergedWindow(key.set().segments, key.firstPartition(), key.width()));
    } catch (ExecutionException | UncheckedExecutionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(cause);
    }
  }

  /** Frees the windows of deleted outputs. */
  void removeDeletedWindows() {
    windows.asMap().keySet().removeIf(key -> key.set().segments.getFirst().isDeleted());
  }
}
