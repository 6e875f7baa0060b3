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
 * worker usually reads a partition's ranges in order, so its next reads find their bytes loaded.
 * See journal/merged-pull.md. Thread-safe.
 */
public final class ReadWindows {
  /** The least size of a window in one map. Larger windows were evicted before their last read. */
  private static final long TARGET_WINDOW_BYTES = 12 << 10;

  /** After this time, the kernel may have evicted a window. */
  private static final Duration RESIDENCE_TIME = Duration.ofSeconds(4);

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
    List<SliceRead> windows = new ArrayList<>();
    for (int start = read.getPartitionStart() & -width;
        start < read.getPartitionEnd();
        start += width) {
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
