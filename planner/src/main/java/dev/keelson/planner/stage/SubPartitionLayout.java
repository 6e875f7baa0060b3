package dev.keelson.planner.stage;

import com.google.common.math.Quantiles;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.execution.hash.RowBounds;
import dev.keelson.planner.logical.AggregateSteps;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.SubPartitioning;
import dev.keelson.protocol.planner.ExchangeLayout;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Divides hash partitions that are too large for a task's memory, or for one task. Each partition
 * gets the same number of <em>sub-partitions</em>, which a task processes one at a time, and its
 * own number of equal <em>ranges</em> of them, one per task. Both numbers are powers of two. See
 * journal/sub-partitions.md.
 */
final class SubPartitionLayout {
  private final RemainingPlan plan;
  private final SubPartitionSizing sizing;
  private final List<LogicalNode> leaves;
  private final LogicalNode largestLeaf;
  private final int partitionCount;
  private final double rowCount;
  private final int subPartitionCount;

  /**
   * Divides the partitions of {@code leaves}.
   *
   * @param nodes those of the stage, inputs first
   * @param unitRows the rows between each two partitions at which a task may start
   */
  SubPartitionLayout(
      RemainingPlan plan,
      SubPartitionSizing sizing,
      List<LogicalNode> leaves,
      List<LogicalNode> nodes,
      double[] unitRows) {
    this.plan = plan;
    this.sizing = sizing;
    this.leaves = leaves;
    this.largestLeaf = Collections.max(leaves, Comparator.comparingDouble(plan::getLeafRowCount));
    this.partitionCount = plan.getLayout(largestLeaf).getPartitionCount();
    this.rowCount = Arrays.stream(unitRows).sum();
    boolean canDivide =
        rowCount > 0
            && unitRows.length == partitionCount
            && leaves.stream().allMatch(leaf -> getKeys(leaf).isKnown())
            && nodes.stream().noneMatch(node -> node.getOperator().hasHead());
    this.subPartitionCount = canDivide ? chooseSubPartitionCount(nodes, unitRows) : 1;
  }

  /** Returns the first map of a stored view that has {@code partition}, or the map count. */
  static int findFirstMap(ExchangeLayout layout, int partition) {
    return -1
        - Collections.binarySearch(
            layout.getMapBoundariesList(), partition, (boundary, key) -> boundary < key ? -1 : 1);
  }

  int getSubPartitionCount() {
    return subPartitionCount;
  }

  private int chooseSubPartitionCount(List<LogicalNode> nodes, double[] partitionRows) {
    // If most partitions are far smaller than the mean, the others have keys that no hash divides.
    double share =
        Math.min(1.0 / partitionCount, 2 * Quantiles.median().compute(partitionRows) / rowCount);
    SubPartitionSizing.Partition partition =
        new SubPartitionSizing.Partition(
            partitionCount,
            share * rowCount,
            share * estimateBufferedRows(nodes),
            estimateEncodedRowBytes());
    int maxUsefulCount = sizing.getMaxUsefulCount(partition);
    // With fewer, a task would read stored outputs of several workers.
    int minCount =
        Math.min(
            maxUsefulCount,
            IntStream.range(0, partitionCount).map(this::countStoredRanges).max().orElseThrow());
    // A leaf that is stored with at least as many sub-partitions needs no split.
    return leaves.stream()
        .mapToInt(leaf -> Math.clamp(getStoredCount(leaf), 1, maxUsefulCount))
        .filter(count -> count >= minCount && sizing.isCountSufficient(partition, count))
        .min()
        .orElseGet(() -> Math.max(minCount, sizing.chooseCount(partition, countSources())));
  }

  /** Returns the most rows that one of {@code nodes} holds until the leaves end, in all tasks. */
  private double estimateBufferedRows(List<LogicalNode> nodes) {
    RowEstimator estimator = plan.createEstimator();
    Set<LogicalNode> descendants = new HashSet<>(leaves);
    double maxRows = 0;
    for (LogicalNode node : nodes) {
      if (node.getInputs().stream().noneMatch(descendants::contains)) {
        continue;
      }
      descendants.add(node);
      if (node.getOperator().hasJoin() && !node.getOperator().getJoin().getIsBuildShared()) {
        maxRows = Math.max(maxRows, estimator.estimateRows(node.getInput(1)));
      } else if (!NodePlacer.getGroupingColumns(node.getOperator()).isEmpty()
          && !AggregateSteps.isPartial(node)) {
        double inputRows = estimator.estimateRows(node.getInput(0));
        maxRows = Math.max(maxRows, Math.min(inputRows, findMaxGroupCount(node)));
      }
    }
    return maxRows;
  }

  /** Bounds the groups of an aggregation of a leaf by the ranges of its keys. */
  private double findMaxGroupCount(LogicalNode node) {
    LogicalNode input = node.getInput(0);
    if (!node.getOperator().hasAggregate()
        || !plan.isMeasured(input)
        || !node.getOperator().getAggregate().getCallsList().stream()
            .allMatch(AggregateFunctions::isDecomposable)) {
      return Double.POSITIVE_INFINITY;
    }
    List<DataType> types = TypeCodec.decodeTypes(input.getTypes());
    RowBounds bounds = RowBounds.decodeBounds(types, plan.getStatistics(input).getValueBounds(), 0);
    double groupCount = 1;
    for (int column : node.getOperator().getAggregate().getKeyColumnsList()) {
      boolean isBounded =
          types.get(column).getLayout() == ColumnLayout.LONG && bounds.getSpan(column) >= 0;
      groupCount *= isBounded ? bounds.getSpan(column) + 1.0 : Double.POSITIVE_INFINITY;
    }
    return groupCount;
  }

  private double estimateEncodedRowBytes() {
    double byteCount = plan.getLeafByteCount(largestLeaf);
    return byteCount > 0
        ? byteCount / Math.max(1, plan.getStatistics(largestLeaf).getRowCount())
        : RowEstimator.estimateRowBytes(largestLeaf) / Sizing.ASSUMED_COMPRESSION_RATIO;
  }

  /** Returns the number of tasks that share {@code partition}, which has {@code partitionRows}. */
  int chooseRangeCount(int partition, double partitionRows) {
    // The excess of a large partition is a hot key. More ranges would not divide it, but would hide
    // it from the leader, which starts the tasks with large estimates first.
    int count =
        sizing.chooseRangeCount(
            Math.min(partitionRows, rowCount / partitionCount), rowCount, countSources());
    // A task that reads one stored output runs where that is, which outweighs a factor of two.
    return Math.min(
        subPartitionCount,
        isStored(largestLeaf) ? Math.max(countStoredRanges(partition), count / 2) : count);
  }

  private int countStoredRanges(int partition) {
    ExchangeLayout layout = plan.getLayout(largestLeaf);
    return layout.getSubPartitionCount() <= 1
        ? 1
        : findFirstMap(layout, partition + 1) - findFirstMap(layout, partition);
  }

  /** Returns the number of workers that hold a part of each partition of the largest leaf. */
  private int countSources() {
    return isStored(largestLeaf)
        ? 1
        : Math.min(plan.getLayout(largestLeaf).getMapCount(), sizing.cluster().workerCount());
  }

  /** Restricts {@code slice}, which reads all of {@code partition} of {@code leaf}, to a range. */
  void restrictSlice(
      ExchangeSlice.Builder slice,
      LogicalNode leaf,
      int partition,
      int rangeIndex,
      int rangeCount) {
    int width = subPartitionCount / rangeCount;
    int start = partition * subPartitionCount + rangeIndex * width;
    slice.setPartitionStart(start).setPartitionEnd(start + width);
    if (isStored(leaf)) {
      int firstMap = slice.getMapStart();
      int mapCount = slice.getMapEnd() - firstMap;
      slice
          .setMapStart(firstMap + rangeIndex * mapCount / rangeCount)
          .setMapEnd(firstMap + Math.ceilDiv((rangeIndex + 1) * mapCount, rangeCount));
    }
  }

  SubPartitioning describeLeaf(LogicalNode leaf) {
    return SubPartitioning.newBuilder()
        .setPartitionCount(partitionCount)
        .setSubPartitionCount(subPartitionCount)
        .addAllHashColumns(getKeys(leaf).listColumns())
        .setStoredSubPartitionCount(getStoredCount(leaf))
        .build();
  }

  private int getStoredCount(LogicalNode leaf) {
    return isStored(leaf) ? Math.max(1, plan.getLayout(leaf).getSubPartitionCount()) : 0;
  }

  private boolean isStored(LogicalNode leaf) {
    return plan.hasLayout(leaf, ExchangeLayout.Kind.STORED);
  }

  private HashKeys getKeys(LogicalNode leaf) {
    return HashKeys.decodeKeys(plan.getLayout(leaf).getKeysList());
  }
}
