package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.DiskUsage;
import org.jspecify.annotations.Nullable;

/** What the scheduler knows about one worker's disk. */
final class WorkerDisk {
  // Eviction keeps enough space free for what tasks write until the next eviction, even during a
  // failover. That is a large share of a small disk, and a small share of a large one.
  private static final long HEADROOM_BYTES_PER_SLOT = 2L << 30;
  private static final double MIN_HEADROOM_SHARE = 0.1;
  private static final double MAX_HEADROOM_SHARE = 0.4;
  private static final double FULL_FREE_SHARE = 0.05;
  private static final long MIN_FREE_BYTES = 1 << 20;

  private @Nullable DiskUsage usage;
  private int slotCount;
  // What the leader has evicted since the last report.
  private long evictedBytes;

  // The size of the outputs at the last failed write, or 0 once the worker has deleted some.
  private long outputBytesAtFailure;

  /** Records a report, and returns whether it shows the first deletion since a failed write. */
  boolean updateUsage(DiskUsage newUsage, int workerSlotCount) {
    slotCount = workerSlotCount;
    usage = newUsage;
    evictedBytes = 0;
    boolean hasFreedSpace = newUsage.getOutputBytes() < outputBytesAtFailure;
    if (hasFreedSpace) {
      outputBytesAtFailure = 0;
    }
    return hasFreedSpace;
  }

  void recordFailure() {
    outputBytesAtFailure = usage == null ? 0 : usage.getOutputBytes();
  }

  long getFreeBytes() {
    return usage == null ? 0 : usage.getFreeBytes();
  }

  boolean hasFreeSpace(long byteCount) {
    return usage == null || usage.getFreeBytes() >= byteCount;
  }

  boolean isUnderPressure() {
    long capacityBytes = usage == null ? 0 : usage.getFreeBytes() + usage.getOutputBytes();
    double headroomShare =
        (double) HEADROOM_BYTES_PER_SLOT * slotCount / Math.max(1, capacityBytes);
    return hasLessFreeSpaceThan(
        Math.clamp(headroomShare, MIN_HEADROOM_SHARE, MAX_HEADROOM_SHARE), evictedBytes);
  }

  /** Assumes, until the next report, that an eviction has freed {@code byteCount}. */
  void recordEviction(long byteCount) {
    evictedBytes += byteCount;
  }

  boolean isFull() {
    return hasLessFreeSpaceThan(FULL_FREE_SHARE, 0);
  }

  /**
   * {@code share} refers to the space that outputs can use, which excludes other programs' files.
   */
  private boolean hasLessFreeSpaceThan(double share, long pendingFreeBytes) {
    return usage != null
        && usage.getFreeBytes() + pendingFreeBytes
            < Math.max(
                MIN_FREE_BYTES, (long) (share * (usage.getFreeBytes() + usage.getOutputBytes())));
  }
}
