package dev.keelson.planner.stage;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.ExchangeStatistics;
import dev.keelson.protocol.plan.Task;
import dev.keelson.protocol.planner.ExchangeLayout;
import dev.keelson.protocol.planner.PinnedSplit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Divides the leaves of a stage among its tasks. */
final class TaskLayout {
  private final RemainingPlan plan;
  private final Sizing sizing;
  private final Map<LogicalNode, Integer> leafIndexes;
  private final List<Task> tasks = new ArrayList<>();
  private final List<Integer> boundaries = new ArrayList<>();

  /** {@code leafIndexes} has the leaves of {@code group} that the fragment reads, in its order. */
  TaskLayout(
      RemainingPlan plan, Sizing sizing, TaskGroup group, Map<LogicalNode, Integer> leafIndexes) {
    this.plan = plan;
    this.sizing = sizing;
    this.leafIndexes = leafIndexes;
    if (group.isPartitioned()) {
      dividePartitions(group);
    } else if (group.isSingle()) {
      Task.Builder task = Task.newBuilder();
      leafIndexes.keySet().forEach(leaf -> addUnits(task, leaf, 0, getUnitRows(leaf).length));
      tasks.add(task.build());
    } else {
      leafIndexes.keySet().forEach(leaf -> divideUnits(leaf, group));
    }
    if (tasks.isEmpty()) {
      tasks.add(Task.getDefaultInstance());
    }
  }

  List<Task> getTasks() {
    return tasks;
  }

  /** Returns the first partition of each task and the partition count, if there are partitions. */
  List<Integer> getBoundaries() {
    return boundaries;
  }

  private void divideUnits(LogicalNode leaf, TaskGroup group) {
    double taskRows =
        leaf.getOperator().hasScan()
            ? sizing.getScanTaskRows(group.getRowCount(), group.getByteCount())
            : sizing.getLocalTaskRows();
    List<Integer> cuts =
        findCuts(
            getUnitRows(leaf),
            sizing.hasFixedPartitionCount() && leaf.getOperator().hasExchangeRead() ? 0 : taskRows);
    for (int index = 0; index + 1 < cuts.size(); index++) {
      Task.Builder task = Task.newBuilder();
      addUnits(task, leaf, cuts.get(index), cuts.get(index + 1));
      tasks.add(task.build());
    }
  }

  /** Returns the row count of each split of a scan, or of each map output of an exchange. */
  private double[] getUnitRows(LogicalNode leaf) {
    if (!leaf.getOperator().hasExchangeRead()) {
      return plan.getSplits(leaf).stream()
          .mapToDouble(split -> split.getRowCount() + Sizing.SPLIT_OPEN_ROWS)
          .toArray();
    }
    ExchangeStatistics statistics = plan.getStatistics(leaf);
    return getRowCounts(
        statistics.getMapRowCountsList(), plan.getLayout(leaf).getMapCount(), statistics);
  }

  /** Returns {@code rowCounts}, or an even division if they were not measured. */
  static double[] getRowCounts(List<Long> rowCounts, int count, ExchangeStatistics statistics) {
    return rowCounts.size() == count
        ? rowCounts.stream().mapToDouble(Long::doubleValue).toArray()
        : Collections.nCopies(count, (double) statistics.getRowCount() / count).stream()
            .mapToDouble(Double::doubleValue)
            .toArray();
  }

  private void addUnits(Task.Builder task, LogicalNode leaf, int start, int end) {
    if (leaf.getOperator().hasExchangeRead()) {
      ExchangeLayout layout = plan.getLayout(leaf);
      int partitionCount = isShuffle(layout) ? layout.getPartitionCount() : 1;
      addSlice(task, leaf, 0, partitionCount, start, end);
      return;
    }
    for (PinnedSplit split : plan.getSplits(leaf).subList(start, end)) {
      task.addSplits(split.getSplit().toBuilder().setNodeIndex(getLeafIndex(leaf)));
    }
  }

  private void dividePartitions(TaskGroup group) {
    int[] allowedBoundaries = group.getBoundaries();
    double[] rangeRows = new double[allowedBoundaries.length - 1];
    double storedRows = 0;
    double rowBytes = 0;
    for (LogicalNode leaf : leafIndexes.keySet()) {
      ExchangeLayout layout = plan.getLayout(leaf);
      ExchangeStatistics statistics = plan.getStatistics(leaf);
      double[] unitRows =
          isShuffle(layout)
              ? getRowCounts(
                  statistics.getPartitionRowCountsList(), layout.getPartitionCount(), statistics)
              : getUnitRows(leaf);
      for (int unit = 0; unit < unitRows.length; unit++) {
        int partition = isShuffle(layout) ? unit : layout.getMapBoundaries(unit);
        int position = Arrays.binarySearch(allowedBoundaries, partition);
        rangeRows[position >= 0 ? position : -position - 2] += unitRows[unit];
      }
      storedRows += isShuffle(layout) ? 0 : statistics.getRowCount();
      rowBytes = Math.max(rowBytes, RowEstimator.estimateRowBytes(leaf));
    }
    double rowCount = Arrays.stream(rangeRows).sum();
    rowBytes = Math.max(rowBytes, group.getByteCount() / Math.max(1, group.getRowCount()));
    double taskRows =
        4 * storedRows > rowCount
            ? sizing.getLocalTaskRows()
            : sizing.getShuffleTaskRows(rowCount, rowBytes);
    findCuts(rangeRows, sizing.hasFixedPartitionCount() ? 0 : taskRows)
        .forEach(cut -> boundaries.add(allowedBoundaries[cut]));
    for (int index = 0; index + 1 < boundaries.size(); index++) {
      tasks.add(createRangeTask(boundaries.get(index), boundaries.get(index + 1)));
    }
  }

  private Task createRangeTask(int start, int end) {
    Task.Builder task = Task.newBuilder();
    for (LogicalNode leaf : leafIndexes.keySet()) {
      ExchangeLayout layout = plan.getLayout(leaf);
      if (isShuffle(layout)) {
        addSlice(task, leaf, start, end, 0, layout.getMapCount());
      } else {
        List<Integer> mapBoundaries = layout.getMapBoundariesList();
        addUnits(
            task,
            leaf,
            Collections.binarySearch(mapBoundaries, start),
            Collections.binarySearch(mapBoundaries, end));
      }
    }
    return task.build();
  }

  private static boolean isShuffle(ExchangeLayout layout) {
    return layout.getKind() == ExchangeLayout.Kind.HASH
        || layout.getKind() == ExchangeLayout.Kind.RANGE;
  }

  private void addSlice(
      Task.Builder task,
      LogicalNode leaf,
      int partitionStart,
      int partitionEnd,
      int mapStart,
      int mapEnd) {
    task.addSlices(
        ExchangeSlice.newBuilder()
            .setNodeIndex(getLeafIndex(leaf))
            .setPartitionStart(partitionStart)
            .setPartitionEnd(partitionEnd)
            .setMapStart(mapStart)
            .setMapEnd(mapEnd));
  }

  private int getLeafIndex(LogicalNode leaf) {
    return leafIndexes.getOrDefault(leaf, -1);
  }

  /**
   * Divides consecutive units into runs of about {@code taskRows}, or into single units if that is
   * 0. Returns the index at which each run starts, then the unit count.
   */
  static List<Integer> findCuts(double[] unitRows, double taskRows) {
    List<Integer> cuts = new ArrayList<>();
    double runRows = 0;
    // Carrying the rounding error over to the next run keeps the run count at the intended one.
    double excessRows = 0;
    for (int unit = 0; unit < unitRows.length; unit++) {
      if (unit == 0 || taskRows == 0 || excessRows + runRows + unitRows[unit] / 2 > taskRows) {
        cuts.add(unit);
        excessRows =
            unit == 0
                ? 0
                : Math.clamp(excessRows + runRows - taskRows, -taskRows / 2, taskRows / 2);
        runRows = 0;
      }
      runRows += unitRows[unit];
    }
    cuts.add(unitRows.length);
    return cuts;
  }
}
