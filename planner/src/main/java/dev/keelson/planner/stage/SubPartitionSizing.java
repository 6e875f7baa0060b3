package dev.keelson.planner.stage;

import com.google.common.math.IntMath;
import dev.keelson.planner.ClusterShape;

/** The thresholds of a {@link SubPartitionLayout}. */
record SubPartitionSizing(ClusterShape cluster) {
  /** From this size, an operator's cache misses cost more than splitting its input. */
  static final double MAX_BUFFERED_ROWS = 6_000_000;

  private static final double TARGET_BUFFERED_ROWS = 1_500_000;

  /** The share of a slot's memory that the memory manager grants to one operator. */
  private static final double OPERATOR_MEMORY_FRACTION = 0.55;

  // An operator's memory for a packed row: a multiple of its encoded size, and its index entries.
  private static final double MEMORY_PER_ENCODED_BYTE = 1.5;
  private static final double ROW_OVERHEAD_BYTES = 24;

  /** A longer task delays the end of its stage, and each recovery, by several seconds. */
  private static final double MAX_TASK_ROWS = 32_000_000;

  /** The limit instead of that if the stage has fewer tasks than the cluster has slots. */
  private static final double MAX_TASK_ROWS_WITH_IDLE_SLOTS = 2_000_000;

  private static final double MIN_TASK_ROWS = 1_000_000;

  /** Each task sends a request to each source, which must cost far less than the answer. */
  private static final double MIN_ROWS_PER_REQUEST = 16_384;

  /** Bounds the leader's memory for a stage. */
  private static final int MAX_TASK_COUNT = 1 << 15;

  private static final int TASKS_PER_SLOT = 2;

  /** Up to this size, creating the operators of a pass costs more than the cache saves. */
  private static final double MIN_PASS_ROWS = 256_000;

  /** A source's part of a sub-partition has at least one block, with a fixed cost. */
  private static final double MIN_BLOCK_ROWS = 128;

  private static final int MAX_COUNT = 1 << 11;

  /**
   * The sub-partitions of a stage use the high bits of a hash, and leave the others to operators.
   */
  private static final int MAX_TOTAL_COUNT = 1 << 22;

  /**
   * A typical one of the {@code partitionCount} partitions of a stage.
   *
   * @param bufferedRowCount the most rows of it that one operator holds in memory
   */
  record Partition(
      int partitionCount, double rowCount, double bufferedRowCount, double encodedRowBytes) {}

  /** Returns whether more than {@code count} sub-partitions would not repay their cost. */
  boolean isCountSufficient(Partition partition, int count) {
    boolean hasIdleSlots = (long) partition.partitionCount() * count < cluster.slotCount();
    return partition.bufferedRowCount() / count
            <= Math.min(MAX_BUFFERED_ROWS, getMemoryRows(partition))
        && partition.rowCount() / count
            <= (hasIdleSlots ? MAX_TASK_ROWS_WITH_IDLE_SLOTS : MAX_TASK_ROWS);
  }

  /** Returns the sub-partitions into which {@code sourceCount} workers split a partition. */
  int chooseCount(Partition partition, int sourceCount) {
    double stageRowCount = partition.rowCount() * partition.partitionCount();
    int count =
        Math.max(
            roundUpCount(partition.bufferedRowCount() / getTargetBufferedRows(partition)),
            chooseRangeCount(partition.rowCount(), stageRowCount, sourceCount));
    double maxCount =
        Math.min(
            partition.rowCount() / sourceCount / MIN_BLOCK_ROWS,
            (double) MAX_TOTAL_COUNT / partition.partitionCount());
    return Math.min(count, roundDownCount(maxCount));
  }

  /** Returns how many of the sub-partitions of a stored view are worth a pass of their own. */
  int getMaxUsefulCount(Partition partition) {
    return roundUpCount(
        Math.max(partition.rowCount(), partition.bufferedRowCount())
            / Math.min(MIN_PASS_ROWS, getTargetBufferedRows(partition)));
  }

  /** Returns the tasks for a partition of {@code rowCount} rows. */
  int chooseRangeCount(double rowCount, double stageRowCount, int sourceCount) {
    double parallelRows = stageRowCount / cluster.slotCount() / TASKS_PER_SLOT;
    double minRows = Math.max(MIN_TASK_ROWS, stageRowCount / MAX_TASK_COUNT);
    return roundDownCount(
        rowCount / Math.max(minRows, Math.min(parallelRows, MIN_ROWS_PER_REQUEST * sourceCount)));
  }

  /** Leaves half of the memory to the operators that stay open between the passes. */
  private double getTargetBufferedRows(Partition partition) {
    return Math.min(TARGET_BUFFERED_ROWS, getMemoryRows(partition) / 2);
  }

  private double getMemoryRows(Partition partition) {
    return OPERATOR_MEMORY_FRACTION
        * cluster.taskMemoryBytesPerSlot()
        / (MEMORY_PER_ENCODED_BYTE * partition.encodedRowBytes() + ROW_OVERHEAD_BYTES);
  }

  private static int roundUpCount(double count) {
    return IntMath.ceilingPowerOfTwo((int) Math.clamp(Math.ceil(count), 1, MAX_COUNT));
  }

  private static int roundDownCount(double count) {
    return IntMath.floorPowerOfTwo((int) Math.clamp(count, 1, MAX_COUNT));
  }
}
