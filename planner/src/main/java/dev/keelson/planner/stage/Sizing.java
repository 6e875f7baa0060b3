package dev.keelson.planner.stage;

import dev.keelson.execution.join.JoinTableSize;
import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.planner.StageOptions;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The thresholds that turn sizes into partition counts, task sizes and join strategies. */
final class Sizing {
  /** Up to this many rows, one task is faster than the extra stage that an exchange costs. */
  private static final double MAX_SINGLE_TASK_ROWS = 200_000;

  /** Opening a split takes about as long as reading this many rows. */
  static final double SPLIT_OPEN_ROWS = 25_000;

  /** A row's size in columns, relative to its size in an exchange that is not yet measured. */
  static final double ASSUMED_COMPRESSION_RATIO = 4;

  private static final double MIN_TASK_ROWS = 32_768;

  /** Beyond this, the hash table or sort buffer of a task outgrows its share of the cache. */
  private static final double CACHED_TASK_ROWS = 400_000;

  /** Bounds the work that a lost scan task repeats. */
  private static final double MAX_SCAN_TASK_ROWS = 4_000_000;

  /**
   * Among many workers, some are slow and some fail. Each of these events delays a scan by about
   * one task, so it has more and smaller ones. See journal/scale.md.
   */
  private static final int LARGE_CLUSTER_WORKER_COUNT = 32;

  private static final int LARGE_CLUSTER_SCAN_WAVE_COUNT = 10;

  /** Stored outputs are merged only if they are tiny, because a merged read is not local. */
  private static final double MIN_LOCAL_TASK_ROWS = 4096;

  /**
   * A configured partition count suits the job's largest table. From this count on, a task reads at
   * least a {@link #SMALL_PARTITION_DIVISOR}th of one partition of that table.
   */
  private static final int MIN_MERGED_PARTITION_COUNT = 256;

  private static final double SMALL_PARTITION_DIVISOR = 12;

  /** A reducer sends a request to each worker, which takes as long as processing these rows. */
  private static final double MIN_ROWS_PER_REQUEST = 4096;

  /** Hashing this many rows for a sample takes less time than the shortest stage. */
  private static final double MAX_EARLY_SAMPLE_ROWS_PER_SLOT = 2_000_000;

  private static final double MERGE_FACTOR = 4;
  private static final int TASKS_PER_SLOT = 2;
  private static final int SPLIT_TASKS_PER_SLOT = 6;

  /** Beyond this, shuffle blocks are so small that only memory justifies more partitions. */
  private static final int MAX_CACHE_PARTITION_COUNT = 1024;

  /** Beyond this, small blocks cost more than splitting fewer partitions into sub-partitions. */
  private static final int MAX_UNSPLIT_PARTITION_COUNT = 4096;

  static final int MAX_PARTITION_COUNT = 1 << 15;

  /** If a writer's memory holds fewer rows per partition, it is cheaper to let readers spill. */
  private static final double MIN_BLOCK_ROWS = 128;

  /** An operator's memory per byte of its input. */
  private static final double WORKING_SET_FACTOR = 3;

  /** The share of a worker's memory that its memory manager grants to shared hash tables. */
  private static final double BROADCAST_MEMORY_FRACTION = 0.5;

  /** A measured table gets less, because stream tasks and other tables use the same memory. */
  private static final double MEASURED_BROADCAST_MEMORY_FRACTION = 0.42;

  /** A larger table makes the tasks that probe it spill. See journal/join-pages.md. */
  private static final double PAGE_TABLE_MEMORY_FRACTION = 0.35;

  /** A join table's peak memory per row, besides its values, if its keys are sparse. */
  private static final double HASH_ENTRY_BYTES = 40;

  /** The cost of shuffling a row, relative to inserting one into a hash table. */
  private static final double SHUFFLE_COST = 1.5;

  /** The cost of inserting a row with a dense key, relative to inserting one into a hash table. */
  private static final double DENSE_INSERT_COST = 0.6;

  /** The cost of encoding a row as part of a join page, relative to shuffling it. */
  private static final double PAGE_ENCODING_COST = 2.5;

  /** A worker fetches and loads this many bytes of pages in the time that shuffling a row takes. */
  private static final double PAGE_BYTES_PER_SHUFFLED_ROW = 25;

  // Building a table of fewer rows on each worker takes less time than two more stages.
  private static final double MIN_PAGED_ROWS = 1_500_000;
  private static final double MIN_PAGED_ROWS_PER_WORKER = 12_000;

  /** Each task that encodes pages sends a request to every worker. */
  private static final int MAX_PAGE_TASK_COUNT = 64;

  /** A table of this size is built in less time than another stage takes. */
  private static final double ALWAYS_BROADCAST_BYTES = 24 << 20;

  /** With this many partitions, the few values of a chain's key rarely share one. */
  private static final int MIN_CHAIN_PARTITION_COUNT = 256;

  // The fixed cost of a stage, in the rows that one task joins and aggregates in the same time.
  private static final double STAGE_COST_ROWS = 1_000_000;
  private static final double STAGE_COST_ROWS_PER_WORKER = 32_000;
  private static final double STAGE_COST_ROWS_PER_TASK = 2_000;

  /** The cost of a chain's round that is shuffled, relative to one within a task. */
  private static final double SHUFFLED_ROUND_COST = 3;

  private static final double EXCHANGE_ROW_WEIGHT = 4;
  private static final double MAX_TINY_BUILD_ROWS = 1 << 17;

  private final ClusterShape cluster;
  private final StageOptions options;

  Sizing(ClusterShape cluster, StageOptions options) {
    this.cluster = cluster;
    this.options = options;
  }

  ClusterShape getCluster() {
    return cluster;
  }

  boolean hasFixedPartitionCount() {
    return options.getFixedPartitionCount() > 0;
  }

  boolean fitsSingleTask(double rowCount, double byteCount) {
    return !hasFixedPartitionCount()
        && rowCount <= MAX_SINGLE_TASK_ROWS
        && byteCount * WORKING_SET_FACTOR <= cluster.taskMemoryBytesPerSlot();
  }

  /** As {@link #choosePartitionCount}, for an exchange whose readers can use sub-partitions. */
  int chooseHashPartitionCount(double rowCount, double rowBytes) {
    int count = choosePartitionCount(rowCount, rowBytes);
    if (hasFixedPartitionCount() || count <= MAX_UNSPLIT_PARTITION_COUNT) {
      return count;
    }
    return rowCount / MAX_UNSPLIT_PARTITION_COUNT > SubPartitionSizing.MAX_BUFFERED_ROWS
        ? MAX_CACHE_PARTITION_COUNT
        : Math.clamp(
            (long) TASKS_PER_SLOT * cluster.slotCount(), MAX_UNSPLIT_PARTITION_COUNT, count);
  }

  int choosePartitionCount(double rowCount, double rowBytes) {
    if (hasFixedPartitionCount()) {
      return options.getFixedPartitionCount();
    }
    // Twice as many partitions as tasks let the reader balance uneven partitions.
    double parallelCount = 2.0 * TASKS_PER_SLOT * cluster.slotCount();
    double count = Math.min(parallelCount, 2 * rowCount / getMinShuffleTaskRows());
    count = Math.max(count, Math.min(MAX_CACHE_PARTITION_COUNT, rowCount / CACHED_TASK_ROWS));
    double memoryRows = getMemoryRows(rowBytes);
    count = Math.max(count, Math.min(rowCount / memoryRows, memoryRows / MIN_BLOCK_ROWS));
    return (int) Math.clamp(Math.ceil(count), 2, MAX_PARTITION_COUNT);
  }

  /**
   * Returns the rows per task of a stage that reads hash or range partitions.
   *
   * @param mergesRows whether the rows are partial aggregates, which take less space once merged
   */
  double getShuffleTaskRows(double rowCount, double rowBytes, int mapCount, boolean mergesRows) {
    double maxTaskRows =
        Math.min(CACHED_TASK_ROWS * (mergesRows ? MERGE_FACTOR : 1), getMemoryRows(rowBytes));
    double requestRows = MIN_ROWS_PER_REQUEST * Math.min(mapCount, cluster.workerCount());
    return Math.max(
        Math.min(requestRows, maxTaskRows),
        getTaskRows(rowCount, getMinShuffleTaskRows(), maxTaskRows));
  }

  double getScanTaskRows(double rowCount, double byteCount) {
    // Wide rows count as several, so that a few large values are still read in parallel.
    double rowWeight = Math.max(1, byteCount / Math.max(1, rowCount) / 256);
    return getTaskRows(
            rowCount * rowWeight, MIN_TASK_ROWS, getMaxScanTaskRows(rowCount * rowWeight))
        / rowWeight;
  }

  boolean isLongScanOnLargeCluster(double rowCount) {
    return cluster.workerCount() >= LARGE_CLUSTER_WORKER_COUNT
        && rowCount >= MAX_SCAN_TASK_ROWS * cluster.slotCount();
  }

  private double getMaxScanTaskRows(double rowCount) {
    if (options.getMaxScanTaskRowCount() > 0) {
      return (double) options.getMaxScanTaskRowCount();
    }
    if (cluster.workerCount() < LARGE_CLUSTER_WORKER_COUNT) {
      return MAX_SCAN_TASK_ROWS;
    }
    double taskRows = rowCount / cluster.slotCount() / LARGE_CLUSTER_SCAN_WAVE_COUNT;
    return Math.clamp(taskRows, MAX_SCAN_TASK_ROWS / 4, MAX_SCAN_TASK_ROWS);
  }

  /**
   * Returns the rows per task that shares a hot join partition. Each such task builds the same hash
   * table and streams its rows, so they are as few as the balance between slots allows.
   */
  double getSplitTaskRows(double rowCount, int rangeCount) {
    return rowCount / Math.min(rangeCount, SPLIT_TASKS_PER_SLOT * cluster.slotCount());
  }

  int chooseChainPartitionCount(double rowCount, double rowBytes) {
    int count = chooseHashPartitionCount(rowCount, rowBytes);
    return hasFixedPartitionCount() ? count : Math.max(count, MIN_CHAIN_PARTITION_COUNT);
  }

  /** Returns the partition size at which a round of a chain takes as long as its own stage. */
  double getMaxChainPartitionRows(double rowCount) {
    return SHUFFLED_ROUND_COST * rowCount / cluster.slotCount() + getStageCostRows();
  }

  boolean isShuffleCheaperThanStage(double rowCount) {
    return SHUFFLED_ROUND_COST * rowCount / cluster.slotCount() <= getStageCostRows();
  }

  private double getStageCostRows() {
    return STAGE_COST_ROWS
        + STAGE_COST_ROWS_PER_WORKER * cluster.workerCount()
        + STAGE_COST_ROWS_PER_TASK * options.getFixedPartitionCount();
  }

  double getLocalTaskRows() {
    return hasFixedPartitionCount() && getMinFixedTaskRows() == 0 ? 0 : MIN_LOCAL_TASK_ROWS;
  }

  /** Returns the rows up to which a task reads several of the configured partitions, or 0. */
  double getMinFixedTaskRows() {
    int partitionCount = options.getFixedPartitionCount();
    double rowCount = options.getMaxTableRowCount() / partitionCount / SMALL_PARTITION_DIVISOR;
    return partitionCount >= MIN_MERGED_PARTITION_COUNT && rowCount >= MIN_LOCAL_TASK_ROWS / 2
        ? Math.min(rowCount, CACHED_TASK_ROWS / 2)
        : 0;
  }

  /** Aims at whole waves of tasks, so that no slot idles during the last one. */
  private double getTaskRows(double rowCount, double minTaskRows, double maxTaskRows) {
    double waveCount =
        Math.max(
            Math.min(
                TASKS_PER_SLOT, Math.floor(rowCount / cluster.slotCount() / MIN_TASK_ROWS / 4)),
            Math.ceil(rowCount / cluster.slotCount() / maxTaskRows));
    double taskRows = rowCount / cluster.slotCount() / Math.max(1, waveCount);
    return Math.max(Math.min(minTaskRows, maxTaskRows), taskRows);
  }

  private double getMinShuffleTaskRows() {
    return MIN_TASK_ROWS / getExchangeRowWeight();
  }

  /**
   * Returns how many rows of a table cost as much as one of an exchange, which has passed the
   * filters and is joined or aggregated. In a large cluster, a further task costs more than that
   * saves.
   */
  double getExchangeRowWeight() {
    return isLargeCluster() ? 1 : EXCHANGE_ROW_WEIGHT;
  }

  private double getMemoryRows(double rowBytes) {
    return Math.max(1, cluster.taskMemoryBytesPerSlot() / WORKING_SET_FACTOR / rowBytes);
  }

  /**
   * Returns whether every worker can hold a hash table of the build input, and building it is
   * faster than shuffling {@code shuffledRowCount} rows. All slots of a worker wait for its table,
   * whereas they share a shuffle.
   */
  boolean isBroadcastBetter(double buildRowCount, double rowBytes, double shuffledRowCount) {
    return fitsBroadcastMemory(buildRowCount, rowBytes)
        && isBuildFaster(buildRowCount, rowBytes, shuffledRowCount);
  }

  boolean fitsBroadcastMemory(double buildRowCount, double rowBytes) {
    return buildRowCount * getEntryBytes(rowBytes)
        <= cluster.getTaskMemoryBytesPerWorker() * BROADCAST_MEMORY_FRACTION;
  }

  /**
   * Decides like {@link #isBroadcastBetter} for a measured input without byte strings, whose table
   * has the size {@code table}.
   */
  boolean isMeasuredBroadcastBetter(
      double buildRowCount, double rowBytes, JoinTableSize table, double shuffledRowCount) {
    double insertCost = table.hasDenseKeys() ? DENSE_INSERT_COST : 1;
    return table.byteCount()
            <= cluster.getTaskMemoryBytesPerWorker() * MEASURED_BROADCAST_MEMORY_FRACTION
        && isBuildFaster(buildRowCount, rowBytes, shuffledRowCount / insertCost);
  }

  private static double getEntryBytes(double rowBytes) {
    return HASH_ENTRY_BYTES + 0.75 * rowBytes;
  }

  private boolean isBuildFaster(double buildRowCount, double rowBytes, double shuffledRowCount) {
    return buildRowCount <= options.getMaxBroadcastRowCount()
        && buildRowCount
            <= ALWAYS_BROADCAST_BYTES / getEntryBytes(rowBytes)
                + shuffledRowCount * SHUFFLE_COST / cluster.slotCount();
  }

  /**
   * Returns whether a build input should be encoded as pages, whose table has at least {@code
   * tableBytes}.
   *
   * @param canBroadcastRows whether each worker could instead build a table of the rows
   */
  boolean isPageEncodingBetter(
      double rowCount, double tableBytes, double shuffledRowCount, boolean canBroadcastRows) {
    double minRows =
        canBroadcastRows
            ? MIN_PAGED_ROWS + MIN_PAGED_ROWS_PER_WORKER * cluster.workerCount()
            : MAX_SINGLE_TASK_ROWS;
    return rowCount >= minRows
        && rowCount <= options.getMaxBroadcastRowCount()
        && shuffledRowCount > PAGE_ENCODING_COST * rowCount
        && isPageBroadcastBetter(tableBytes, shuffledRowCount - PAGE_ENCODING_COST * rowCount);
  }

  /** Decides like {@link #isBroadcastBetter} for a build input that is encoded as pages. */
  boolean isPageBroadcastBetter(double tableBytes, double shuffledRowCount) {
    double requestRows = MIN_ROWS_PER_REQUEST * cluster.workerCount();
    return tableBytes <= cluster.getTaskMemoryBytesPerWorker() * PAGE_TABLE_MEMORY_FRACTION
        && tableBytes / PAGE_BYTES_PER_SHUFFLED_ROW
            <= shuffledRowCount / cluster.slotCount() + requestRows;
  }

  int choosePageTaskCount(double rowCount, double rowBytes) {
    double taskRows =
        getTaskRows(rowCount, MIN_TASK_ROWS, Math.min(CACHED_TASK_ROWS, getMemoryRows(rowBytes)));
    return Math.clamp(Math.round(rowCount / taskRows), 2, MAX_PAGE_TASK_COUNT);
  }

  /** Decides like {@link #isBroadcastBetter} for a table that has only keys. */
  boolean isKeyFilterBetter(double rowCount, int keyCount, double shuffledRowCount) {
    double insertCost = keyCount == 1 && !isLargeCluster() ? DENSE_INSERT_COST : 1;
    return isBroadcastBetter(
        rowCount, (double) Long.BYTES * keyCount, shuffledRowCount / insertCost);
  }

  /** Returns whether all workers build this table in less time than a stage takes. */
  boolean isTinyBuild(double rowCount) {
    return !hasFixedPartitionCount() && !isLargeCluster() && rowCount <= MAX_TINY_BUILD_ROWS;
  }

  /**
   * Returns the time that a row of {@code rowBytes} in memory spends on the network in a shuffle.
   */
  double estimateTransferSeconds(double rowBytes) {
    double remoteFraction = 1 - 1.0 / cluster.workerCount();
    return rowBytes / ASSUMED_COMPRESSION_RATIO * remoteFraction * cluster.byteSeconds();
  }

  boolean isLargeCluster() {
    return cluster.workerCount() >= LARGE_CLUSTER_WORKER_COUNT;
  }

  boolean isLikelyBroadcast(double buildRowCount, LogicalNode build, double probeRowCount) {
    return isBroadcastBetter(buildRowCount, RowEstimator.estimateRowBytes(build), probeRowCount);
  }

  /** Splitting a join's partition only repeats its build rows, so a mild skew justifies it. */
  List<Integer> findHotJoinPartitions(double[] partitionRows) {
    return findHotPartitions(partitionRows, 0.5, (double) options.getMinHotRowCount());
  }

  /** Once one partition justifies the stages that split it, milder ones are split as well. */
  List<Integer> findPartitionsToReshuffle(double[] partitionRows) {
    return findHotPartitions(partitionRows, 1.5, getMinHotWindowRows()).isEmpty()
        ? List.of()
        : findHotPartitions(partitionRows, 0.75, (double) options.getMinHotRowCount());
  }

  /** A configured partition count would give each of few hot rows' ranges a task and a file. */
  int chooseWindowRangeCount(double rowCount, double rowBytes) {
    double minRangeRows = Math.min(options.getMinHotRowCount() / 2.0, getMemoryRows(rowBytes));
    int count = choosePartitionCount(rowCount, rowBytes);
    return hasFixedPartitionCount()
        ? (int) Math.min(count, Math.max(2, Math.ceil(rowCount / minRangeRows)))
        : count;
  }

  /** Splitting a window shuffles its rows again, so it needs more rows than splitting a join. */
  double getMinHotWindowRows() {
    return 4.0 * options.getMinHotRowCount();
  }

  /** Returns whether to sample a window's input before it is known to have a hot partition. */
  boolean isEarlySampleCheap(double rowCount) {
    return rowCount > getMinHotWindowRows()
        && rowCount <= MAX_EARLY_SAMPLE_ROWS_PER_SLOT * cluster.slotCount();
  }

  /** Returns the partitions with over {@code slotShares} times a slot's share of all rows. */
  private List<Integer> findHotPartitions(
      double[] partitionRows, double slotShares, double minRows) {
    double rowCount = Arrays.stream(partitionRows).sum();
    double maxRows =
        Math.max(slotShares * rowCount / cluster.slotCount(), 2 * rowCount / partitionRows.length);
    return IntStream.range(0, partitionRows.length)
        .filter(partition -> partitionRows[partition] > Math.max(maxRows, minRows))
        .boxed()
        .toList();
  }

  /** Returns whether a stage of this size leaves slots idle, so that it should start early. */
  boolean isSmallStage(double rowCount) {
    return rowCount <= 2 * MIN_TASK_ROWS * cluster.slotCount();
  }
}
