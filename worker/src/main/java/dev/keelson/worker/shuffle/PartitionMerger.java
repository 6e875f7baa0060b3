package dev.keelson.worker.shuffle;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.util.List;
import java.util.concurrent.ExecutionException;

/**
 * Serves partitions of grouped segments. It merges one window of partitions of all the segments at
 * a time, and caches it for the tasks that read the neighboring partitions. Thread-safe.
 */
final class PartitionMerger {
  /** The grouped segments of one exchange that are answered together. */
  static final class SegmentSet {
    private final List<Segment> segments;
    private final int hashCode;
    private final int partitionCount;
    private final int windowWidth;

    SegmentSet(List<Segment> segments) {
      this.segments = segments;
      this.hashCode = segments.hashCode();
      this.partitionCount = segments.getFirst().getPartitionCount();
      long rowCount = segments.stream().mapToLong(Segment::getRowCount).sum();
      this.windowWidth =
          PartitionGrouping.computeGroupWidth(partitionCount, rowCount / segments.size());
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

  private record WindowKey(SegmentSet set, int firstPartition) {}

  private final Cache<WindowKey, MergedWindow> windows;

  PartitionMerger(long cacheBytes) {
    windows =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(cacheBytes)
            .weigher(
                (WindowKey _, MergedWindow window) -> Ints.saturatedCast(window.getMemoryBytes()))
            .build();
  }

  /**
   * Appends the partitions {@code [start, end)} of all segments to {@code target}.
   *
   * @throws InvalidInputException if one of the segments is corrupt or deleted
   */
  void appendPartitions(SegmentSet set, int start, int end, SliceData target) {
    int boundedEnd = Math.min(end, set.partitionCount);
    for (int first = start & -set.windowWidth; first < boundedEnd; first += set.windowWidth) {
      WindowKey key = new WindowKey(set, first);
      MergedWindow window = getWindow(key);
      window.appendPartitions(start, boundedEnd, target);
      if (window.isConsumed()) {
        // Otherwise the collector would copy a full cache of windows that nobody reads again.
        windows.invalidate(key);
      }
    }
  }

  private MergedWindow getWindow(WindowKey key) {
    SegmentSet set = key.set();
    int width = Math.min(set.windowWidth, set.partitionCount - key.firstPartition());
    try {
      return windows.get(key, () -> new MergedWindow(set.segments, key.firstPartition(), width));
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
