package dev.keelson.worker.shuffle.pull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.shuffle.SliceRead;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses what a source loads from its disk ahead of the reads of sub-partitions. A <em>window</em>
 * is an aligned range of the sub-partitions of one partition, in all of the source's maps. One
 * worker usually reads a partition's ranges in order, so a read loads its own windows and the next.
 * See journal/merged-pull.md. Thread-safe.
 */
public final class ReadWindows {
  /** The size of a window in one map. A smaller disk read costs about as much. */
  private static final long TARGET_WINDOW_BYTES = 64 << 10;

  /** After this time, the kernel may have evicted a window. */
  private static final Duration RESIDENCE_TIME = Duration.ofSeconds(20);

  private record Window(StageKey stage, int nodeIndex, int mapStart, int mapEnd, int start) {}

  private final Cache<Window, Boolean> loadedWindows =
      CacheBuilder.newBuilder().expireAfterWrite(RESIDENCE_TIME).build();

  /**
   * Returns the reads of the windows to load now.
   *
   * @param mapBytes the mean size of {@code read} in one map
   */
  public List<SliceRead> claimWindows(SliceRead read, long mapBytes) {
    int count = read.getSubPartitioning().getSubPartitionCount();
    long readWidth = read.getPartitionEnd() - read.getPartitionStart();
    int width =
        Integer.highestOneBit(
            Math.clamp(2 * TARGET_WINDOW_BYTES * readWidth / Math.max(1, mapBytes), 1, count));
    int partitionEnd = (read.getPartitionStart() & -count) + count;
    int end = Math.min(partitionEnd, read.getPartitionEnd() + width);
    List<SliceRead> windows = new ArrayList<>();
    for (int start = read.getPartitionStart() & -width; start < end; start += width) {
      Window window =
          new Window(
              read.getStage(), read.getNodeIndex(), read.getMapStart(), read.getMapEnd(), start);
      if (loadedWindows.asMap().putIfAbsent(window, true) == null) {
        windows.add(
            read.toBuilder().setPartitionStart(start).setPartitionEnd(start + width).build());
      }
    }
    return windows;
  }
}
