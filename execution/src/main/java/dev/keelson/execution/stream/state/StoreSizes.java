package dev.keelson.execution.stream.state;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The sizes at which a store merges and evicts.
 *
 * @param minRunBytes smaller runs count as having this size, which bounds the count of tiny files
 * @param maxMemoryBytes bounds the memory table, whose rehashing delays barriers
 * @param maxIndexBytes bounds the mapped filter and directory pages of all stores in the process
 */
public record StoreSizes(long minRunBytes, long maxMemoryBytes, long maxIndexBytes) {
  /**
   * The system property with which the history check gives half of the tasks {@link #TINY} sizes.
   */
  public static final String TINY_PROPERTY = "keelson.test.tiny-stores";

  /** Makes even the smallest state leave memory, and be merged in part. */
  public static final StoreSizes TINY = new StoreSizes(1, 0, 0);

  public static final StoreSizes DEFAULT =
      new StoreSizes(256 << 10, 512L << 20, getMachineMemoryBytes() / 4);

  /**
   * Returns the most rows in a leaf of a key's ordered rows. With tiny runs, small keys have deep
   * trees.
   */
  public int getLeafRowCount() {
    return Math.clamp(minRunBytes >> 11, 2, 128);
  }

  /** In a container, returns its limit. */
  private static long getMachineMemoryBytes() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getTotalMemorySize();
  }

  /** With {@link #TINY_PROPERTY}, tasks of either size restore the files of both sizes. */
  public static StoreSizes chooseSizes(int taskIndex, long restoredCheckpointId) {
    return Boolean.getBoolean(TINY_PROPERTY) && (taskIndex + restoredCheckpointId) % 2 == 0
        ? TINY
        : DEFAULT;
  }
}
