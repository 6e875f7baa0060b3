package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.DiskUsage;
import org.jspecify.annotations.Nullable;

/** What the scheduler knows about one worker's disk. */
final class WorkerDisk {
  // Eviction starts early because running tasks need space for spills and unfinished outputs.
  private static final double PRESSURE_FREE_SHARE = 0.4;
  private static final double FULL_FREE_SHARE = 0.05;
  private static final long MIN_FREE_BYTES = 1 << 20;

  private @Nullable DiskUsage usage;

  // The size of the outputs at the last failed write, or 0 once the worker has deleted some.
  private long outputBytesAtFailure;

  /** Records a report, and returns whether it shows the first deletion since a failed write. */
  boolean updateUsage(DiskUsage newUsage) {
    usage = newUsage;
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

  boolean isUnderPressure() {
    return hasLessFreeSpaceThan(PRESSURE_FREE_SHARE);
  }

  boolean isFull() {
    return hasLessFreeSpaceThan(FULL_FREE_SHARE);
  }

  /**
   * {@code share} refers to the space that outputs can use, which excludes other programs' files.
   */
  private boolean hasLessFreeSpaceThan(double share) {
    return usage != null
        && usage.getFreeBytes()
            < Math.max(
                MIN_FREE_BYTES, (long) (share * (usage.getFreeBytes() + usage.getOutputBytes())));
  }
}
