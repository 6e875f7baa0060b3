package dev.keelson.planner.stage;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.SubPartitioning;
import dev.keelson.protocol.plan.Task;
import dev.keelson.protocol.planner.ExchangeLayout;
import dev.keelson.protocol.planner.PinnedSplit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Divides the leaves of a stage among its tasks. A <em>unit</em> is a split of a scan, a part of
 * one, or one map's output of an exchange.
 */
final class TaskLayout {
  /** The fractional parts of its multiples are a low-discrepancy sequence. */
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  private final RemainingPlan plan;
  private final Sizing sizing;
  private final Map<LogicalNode, Integer> nodeIndexes;
  private final List<Task> tasks = new ArrayList<>();
  private final List<Integer> boundaries = new ArrayList<>();
  private final Map<Integer, SubPartitioning> subPartitionings = new HashMap<>();
  // The tasks that read a further range of the previous task's partition.
  private final BitSet continuationTasks = new BitSet();

  /** {@code nodeIndexes} has the nodes of the stage's fragment. */
  TaskLayout(
      RemainingPlan plan, Sizing sizing, TaskGroup group, Map<LogicalNode, Integer> nodeIndexes) {
    this.plan = plan;
    this.sizing = sizing;
    this.nodeIndexes = nodeIndexes;
    if (group.isSingle()) {
      Task.Builder task = Task.newBuilder();
      listLeaves(group).forEach(leaf -> addUnits(task, leaf, 0, getUnitRows(leaf).length));
      tasks.add(task.build());
      return;
    }
    for (TaskGroup part : group.getParts()) {
      List<LogicalNode> leaves = listLeaves(part);
      if (part.isPartitioned() && !leaves.isEmpty()) {
        dividePartitions(part, leaves);
      } else {
        leaves.forEach(leaf -> divideUnits(leaf, group));
      }
    }
    if (tasks.isEmpty()) {
      tasks.add(Task.getDefaultInstance());
    }
    // A HEAD derives the positions of its rows from the task index.
    boolean hasHead = nodeIndexes.keySet().stream().anyMatch(node -> node.getOperator().hasHead());
    if (!hasHead && (group.getParts().size() > 1 || !group.getSplitPartitions().isEmpty())) {
      interleaveTasks();
    }
  }

  /**
   * Spreads every run of consecutive tasks evenly over all task indexes. The tasks that share a hot
   * key are consecutive, and a later stage divides that key's rows by ranges of map indexes;
   * without this, one of its tasks would get nearly all of them.
   */
  private void interleaveTasks() {
    // The ranges of a partition run in sequence, so that its owner can delete its runs early.
    List<List<Task>> runs = new ArrayList<>();
    for (int start = 0; start < tasks.size(); start += runs.getLast().size()) {
      runs.add(List.copyOf(tasks.subList(start, continuationTasks.nextClearBit(start + 1))));
    }
    tasks.clear();
    interleaveElements(runs).forEach(tasks::addAll);
  }

  /** Returns a permutation in which every run of {@code elements} is spread evenly. */
  static <T> List<T> interleaveElements(List<T> elements) {
    return IntStream.range(0, elements.size())
        .boxed()
        .sorted(Comparator.comparingDouble(index -> index * GOLDEN_RATIO % 1))
        .map(elements::get)
        .toList();
  }

  void addSplitsToEachTask(LogicalNode node) {
    if (node.getOperator().hasScan()) {
      Task.Builder splits = Task.newBuilder();
      addUnits(splits, node, 0, plan.getSplits(node).size());
      tasks.replaceAll(task -> task.toBuilder().addAllSplits(splits.getSplitsList()).build());
    }
  }

  /** If {@code node} is a ROUTED leaf, gives each task the partitions that are addressed to it. */
  void addRoutedSlices(LogicalNode node) {
    if (!plan.hasLayout(node, ExchangeLayout.Kind.ROUTED)) {
      return;
    }
    ExchangeId target = plan.getLayout(node).getRouting().getTarget();
    for (LogicalNode leaf : nodeIndexes.keySet()) {
      if (plan.hasLayout(leaf, ExchangeLayout.Kind.STORED)
          && RemainingPlan.getExchangeId(leaf).equals(target)) {
        tasks.replaceAll(task -> addRoutedSlice(task, node, leaf));
      }
    }
  }

  private Task addRoutedSlice(Task task, LogicalNode routedLeaf, LogicalNode targetLeaf) {
    Task.Builder result = task.toBuilder();
    for (ExchangeSlice slice : task.getSlicesList()) {
      if (slice.getNodeIndex() == getNodeIndex(targetLeaf)) {
        RoutedExchanges.addSlice(
            result,
            getNodeIndex(routedLeaf),
            plan.getLayout(routedLeaf),
            slice,
            plan.getLayout(targetLeaf),
            subPartitionings.get(slice.getNodeIndex()));
      }
    }
    return result.build();
  }

  List<Task> getTasks() {
    return tasks;
  }

  /** For a partitioned group, returns the first partition of each task and the partition count. */
  List<Integer> getBoundaries() {
    return boundaries;
  }

  /** Returns the division of each leaf that has sub-partitions, by its node index. */
  Map<Integer, SubPartitioning> getSubPartitionings() {
    return subPartitionings;
  }

  private List<LogicalNode> listLeaves(TaskGroup group) {
    return group.getLeaves().stream().filter(nodeIndexes::containsKey).toList();
  }

  private void divideUnits(LogicalNode leaf, TaskGroup group) {
    if (plan.hasLayout(leaf, ExchangeLayout.Kind.HOT)) {
      double[] partitionRows = plan.getPartitionRows(leaf);
      double taskRows = sizing.getScanTaskRows(group.getRowCount(), 0);
      for (int partition : plan.getLayout(leaf).getHotPartitionsList()) {
        addSplitTasks(
            Task.getDefaultInstance(),
            leaf,
            partition,
            partition + 1,
            partitionRows[partition],
            taskRows);
      }
      return;
    }
    double taskRows =
        leaf.getOperator().hasScan()
            ? sizing.getScanTaskRows(group.getRowCount(), group.getByteCount())
            : Math.max(group.getMinTaskRows(), sizing.getLocalTaskRows());
    List<Integer> cuts = findCuts(getUnitRows(leaf), taskRows);
    for (int index = 0; index + 1 < cuts.size(); index++) {
      Task.Builder task = Task.newBuilder();
      addUnits(task, leaf, cuts.get(index), cuts.get(index + 1));
      tasks.add(task.build());
    }
  }

  private double[] getUnitRows(LogicalNode leaf) {
    if (plan.findDividedSplit(leaf).orElse(null) instanceof PinnedSplit divided) {
      double[] partRows = new double[divided.getPartCount()];
      Arrays.fill(partRows, (double) divided.getPartRowCount());
      return partRows;
    }
    return leaf.getOperator().hasExchangeRead()
        ? plan.getMapRows(leaf)
        : plan.getSplits(leaf).stream()
            .mapToDouble(split -> split.getRowCount() + Sizing.SPLIT_OPEN_ROWS)
            .toArray();
  }

  private void addUnits(Task.Builder task, LogicalNode leaf, int start, int end) {
    if (leaf.getOperator().hasExchangeRead()) {
      int partitionCount = isShuffle(leaf) ? plan.getLayout(leaf).getPartitionCount() : 1;
      task.addSlices(createSlice(leaf, 0, partitionCount).setMapStart(start).setMapEnd(end));
      return;
    }
    if (plan.findDividedSplit(leaf).orElse(null) instanceof PinnedSplit divided) {
      if (divided.getSampledPartsCount() == 0) {
        addParts(task, leaf, start, end);
      } else {
        divided
            .getSampledPartsList()
            .subList(start, end)
            .forEach(part -> addParts(task, leaf, part, part + 1));
      }
      return;
    }
    for (PinnedSplit split : plan.getSplits(leaf).subList(start, end)) {
      task.addSplits(split.getSplit().toBuilder().setNodeIndex(getNodeIndex(leaf)));
    }
  }

  private void addParts(Task.Builder task, LogicalNode scan, int start, int end) {
    task.addSplitsBuilder().setNodeIndex(getNodeIndex(scan)).setPartStart(start).setPartEnd(end);
  }

  private void dividePartitions(TaskGroup group, List<LogicalNode> leaves) {
    int[] allowedBoundaries = group.getBoundaries();
    double[] rangeRows = new double[allowedBoundaries.length - 1];
    double storedRows = 0;
    double rowBytes = group.getByteCount() / Math.max(1, group.getRowCount());
    TreeSet<Integer> starts = new TreeSet<>();
    for (LogicalNode leaf : leaves) {
      ExchangeLayout layout = plan.getLayout(leaf);
      double[] unitRows = isShuffle(leaf) ? plan.getPartitionRows(leaf) : plan.getMapRows(leaf);
      for (int unit = 0; unit < unitRows.length; unit++) {
        int partition = isShuffle(leaf) ? unit : layout.getMapBoundaries(unit);
        rangeRows[findRange(allowedBoundaries, partition)] += unitRows[unit];
      }
      storedRows += isShuffle(leaf) ? 0 : plan.getLeafRowCount(leaf);
      rowBytes = Math.max(rowBytes, RowEstimator.estimateRowBytes(leaf));
      layout.getHotPartitionsList().forEach(hot -> starts.addAll(List.of(hot, hot + 1)));
    }
    double rowCount = Arrays.stream(rangeRows).sum();
    double taskRows =
        sizing.getShuffleTaskRows(
            rowCount,
            rowBytes,
            leaves.stream().mapToInt(leaf -> plan.getLayout(leaf).getMapCount()).max().orElse(1),
            leaves.stream().allMatch(this::feedsFinalAggregate));
    if (nodeIndexes.keySet().stream()
        .anyMatch(node -> node.getOperator().getSink().hasRowRemoval())) {
      // A few row ids stand for whole files, for which SinkPlacer has chosen the partition count.
      taskRows = Math.min(taskRows, Math.max(1, rowCount / rangeRows.length));
    }
    List<LogicalNode> nodes =
        nodeIndexes.keySet().stream().sorted(Comparator.comparingInt(this::getNodeIndex)).toList();
    SubPartitionLayout subPartitions =
        new SubPartitionLayout(
            plan, new SubPartitionSizing(sizing.getCluster()), leaves, nodes, rangeRows);
    boolean hasSubPartitions = subPartitions.getSubPartitionCount() > 1;
    if (4 * storedRows > rowCount) {
      taskRows = sizing.getLocalTaskRows();
    } else if (sizing.hasFixedPartitionCount()) {
      taskRows = Math.min(taskRows, sizing.getMinFixedTaskRows());
    }
    boolean needsTaskPerPartition =
        hasSubPartitions
            || leaves.stream().anyMatch(leaf -> plan.getLayout(leaf).getNeedsTaskPerPartition());
    findCuts(rangeRows, needsTaskPerPartition ? 0 : taskRows)
        .forEach(cut -> starts.add(allowedBoundaries[cut]));
    Map<Integer, Double> splitRangeRows = new HashMap<>();
    for (int partition : group.getSplitPartitions()) {
      int range = findRange(allowedBoundaries, partition);
      starts.addAll(List.of(allowedBoundaries[range], allowedBoundaries[range + 1]));
      splitRangeRows.put(allowedBoundaries[range], rangeRows[range]);
    }
    List<Integer> taskStarts = List.copyOf(starts);
    for (int index = 0; index + 1 < taskStarts.size(); index++) {
      int start = taskStarts.get(index);
      int end = taskStarts.get(index + 1);
      Double splitRows = splitRangeRows.get(start);
      int firstTask = tasks.size();
      if (splitRows == null) {
        double rows =
            Arrays.stream(
                    rangeRows,
                    findRange(allowedBoundaries, start),
                    findRange(allowedBoundaries, end))
                .sum();
        tasks.add(
            createRangeTask(leaves, start, end).toBuilder()
                .setEstimatedRowCount((long) rows)
                .build());
      } else {
        LogicalNode splitLeaf = group.getSplitLeaf();
        List<LogicalNode> others = leaves.stream().filter(leaf -> !leaf.equals(splitLeaf)).toList();
        addSplitTasks(
            createRangeTask(others, start, end),
            splitLeaf,
            start,
            end,
            splitRows,
            Math.max(taskRows, sizing.getSplitTaskRows(rowCount, rangeRows.length)));
      }
      if (hasSubPartitions) {
        divideIntoRanges(subPartitions, nodes, start, firstTask);
      }
      boundaries.addAll(Collections.nCopies(tasks.size() - firstTask, start));
    }
    boundaries.add(starts.getLast());
    if (hasSubPartitions) {
      leaves.forEach(
          leaf -> subPartitionings.put(getNodeIndex(leaf), subPartitions.describeLeaf(leaf)));
    }
  }

  /**
   * Replaces the tasks from {@code firstTask} on, which read {@code partition}, by their ranges.
   */
  private void divideIntoRanges(
      SubPartitionLayout layout, List<LogicalNode> nodes, int partition, int firstTask) {
    List<Task> partitionTasks = List.copyOf(tasks.subList(firstTask, tasks.size()));
    tasks.subList(firstTask, tasks.size()).clear();
    for (Task task : partitionTasks) {
      // The tasks that share a hot partition have most of their rows in one sub-partition.
      int rangeCount =
          partitionTasks.size() > 1
              ? 1
              : layout.chooseRangeCount(partition, (double) task.getEstimatedRowCount());
      continuationTasks.set(tasks.size() + 1, tasks.size() + rangeCount);
      for (int rangeIndex = 0; rangeIndex < rangeCount; rangeIndex++) {
        Task.Builder range =
            task.toBuilder().setEstimatedRowCount(task.getEstimatedRowCount() / rangeCount);
        for (ExchangeSlice.Builder slice : range.getSlicesBuilderList()) {
          layout.restrictSlice(
              slice, nodes.get(slice.getNodeIndex()), partition, rangeIndex, rangeCount);
        }
        tasks.add(range.build());
      }
    }
  }

  private boolean feedsFinalAggregate(LogicalNode leaf) {
    return nodeIndexes.keySet().stream()
        .anyMatch(
            node ->
                node.getOperator().getAggregate().getStep() == AggregateNode.Step.FINAL
                    && node.getInputs().contains(leaf));
  }

  private static int findRange(int[] boundaries, int partition) {
    int position = Arrays.binarySearch(boundaries, partition);
    return position >= 0 ? position : -position - 2;
  }

  /** Adds copies of {@code template} that divide the maps of some partitions of {@code leaf}. */
  private void addSplitTasks(
      Task template, LogicalNode leaf, int start, int end, double rowCount, double taskRows) {
    long mapCount = plan.getLayout(leaf).getMapCount();
    long splitCount =
        Math.clamp((long) Math.ceil(rowCount / taskRows), Math.min(2, mapCount), mapCount);
    for (int index = 0; index < splitCount; index++) {
      ExchangeSlice.Builder slice =
          createSlice(leaf, start, end)
              .setMapStart((int) (mapCount * index / splitCount))
              .setMapEnd((int) (mapCount * (index + 1) / splitCount));
      tasks.add(
          template.toBuilder()
              .addSlices(slice)
              .setEstimatedRowCount((long) rowCount / splitCount)
              .build());
    }
  }

  private Task createRangeTask(List<LogicalNode> leaves, int start, int end) {
    Task.Builder task = Task.newBuilder();
    for (LogicalNode leaf : leaves) {
      ExchangeLayout layout = plan.getLayout(leaf);
      if (!isShuffle(leaf)) {
        addUnits(
            task,
            leaf,
            SubPartitionLayout.findFirstMap(layout, start),
            SubPartitionLayout.findFirstMap(layout, end));
      } else if (!layout.getHotPartitionsList().contains(start)) {
        task.addSlices(createSlice(leaf, start, end).setMapEnd(layout.getMapCount()));
      }
    }
    return task.build();
  }

  private boolean isShuffle(LogicalNode leaf) {
    return plan.hasLayout(leaf, ExchangeLayout.Kind.HASH)
        || plan.hasLayout(leaf, ExchangeLayout.Kind.RANGE);
  }

  private ExchangeSlice.Builder createSlice(
      LogicalNode leaf, int partitionStart, int partitionEnd) {
    return ExchangeSlice.newBuilder()
        .setNodeIndex(getNodeIndex(leaf))
        .setPartitionStart(partitionStart)
        .setPartitionEnd(partitionEnd);
  }

  private int getNodeIndex(LogicalNode leaf) {
    return Objects.requireNonNull(nodeIndexes.get(leaf));
  }

  /**
   * Divides consecutive units into runs of about {@code taskRows}, or into single units if that is
   * 0. Returns the index at which each run starts, then the unit count.
   */
  private static List<Integer> findCuts(double[] unitRows, double taskRows) {
    List<Integer> cuts = new ArrayList<>();
    double runRows = 0;
    // Carrying the rounding error over to the next run keeps the run count at the intended one.
    double excessRows = 0;
    for (int unit = 0; unit < unitRows.length; unit++) {
      if (unit == 0 || taskRows == 0 || excessRows + runRows + unitRows[unit] / 2 > taskRows) {
        cuts.add(unit);
        double error = unit == 0 ? 0 : excessRows + runRows - taskRows;
        excessRows = Math.clamp(error, -taskRows / 2, taskRows / 2);
        runRows = 0;
      }
      runRows += unitRows[unit];
    }
    cuts.add(unitRows.length);
    return cuts;
  }
}
