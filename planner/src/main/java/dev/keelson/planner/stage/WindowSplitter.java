package dev.keelson.planner.stage;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.RangeIndexNode;
import dev.keelson.protocol.planner.ExchangeLayout;
import java.util.List;
import java.util.Optional;

/**
 * Decides which partitions of a window several tasks share; see {@link SplitWindow}.
 *
 * <p>While its shuffle runs, a window may have a second input: a sample that the same map tasks
 * store. If a partition turns out to be hot, this saves the stage that would sample it.
 */
record WindowSplitter(NodePlacer placer, RemainingPlan plan, Sizing sizing) {
  /** Adds a sample of {@code input}, which is being shuffled to {@code node}, if that is cheap. */
  void addSample(LogicalNode node, LogicalNode input) {
    double rowCount = placer.estimateRows(input);
    Optional<SplitWindow> window = SplitWindow.analyzeWindow(node);
    if (window.isPresent() && sizing.isEarlySampleCheap(rowCount)) {
      int rangeCount = sizing.choosePartitionCount(rowCount, RowEstimator.estimateRowBytes(input));
      LogicalNode sample =
          RangePartitioning.createSample(input, window.get().listRangeKeys(), rowCount, rangeCount);
      node.replaceWith(
          new LogicalNode(
              node.getOperator(),
              List.of(node.getInput(0), Exchanges.addUnpartitionedExchange(sample))));
    }
  }

  private static Optional<LogicalNode> removeSample(LogicalNode node) {
    Optional<LogicalNode> sample = node.getInputs().stream().skip(1).findFirst();
    node.replaceWith(new LogicalNode(node.getOperator(), List.of(node.getInput(0))));
    return sample;
  }

  /**
   * Returns whether it rewrote {@code node}, whose input is placed, to split its hot partitions.
   */
  boolean splitHotPartitions(LogicalNode node) {
    Optional<SplitWindow> window = SplitWindow.analyzeWindow(node);
    Optional<LogicalNode> sample = removeSample(node);
    LogicalNode input = node.getInput(0);
    if (!node.getOperator().hasWindow()
        || (window.isEmpty() && !canDecompose(node))
        || !HotPartitions.canDivideInput(plan, node)) {
      return false;
    }
    List<Integer> hotPartitions = sizing.findPartitionsToReshuffle(plan.getPartitionRows(input));
    if (hotPartitions.isEmpty()) {
      return false;
    }
    ExchangeLayout layout = plan.getLayout(input);
    List<Integer> hashedKeys =
        HashKeys.decodeKeys(layout.getKeysList())
            .findPositions(node.getOperator().getWindow().getPartitionColumnsList())
            .orElseThrow();
    HotPartitions parts = HotPartitions.divideInput(plan, node, hotPartitions);
    LogicalNode hotRows = parts.hotRows();
    if (window.isEmpty()) {
      parts.replaceNode(node, decomposeWindow(node, hotRows));
      return true;
    }
    RangeIndexNode.Builder ranges = chooseRanges(hotRows);
    ranges
        .getSampleFilterBuilder()
        .addAllHashColumns(hashedKeys)
        .setPartitionCount(layout.getPartitionCount())
        .addAllPartitions(hotPartitions);
    double hotFraction = plan.getLeafRowCount(hotRows) / plan.getLeafRowCount(input);
    LogicalNode hotWindow =
        sample
            .filter(plan::isMeasured)
            .filter(
                rows ->
                    RangePartitioning.isSampleUsable(
                        plan.getLeafRowCount(rows), hotFraction, ranges.getRangeCount()))
            .map(rows -> window.get().createPlan(hotRows, rows, ranges))
            .orElseGet(() -> sampleAndSplit(window.get(), hotRows));
    parts.replaceNode(node, hotWindow);
    return true;
  }

  /** Returns whether it rewrote {@code node}, which has no keys, to run in several tasks. */
  boolean splitOnlyPartition(LogicalNode node) {
    LogicalNode input = node.getInput(0);
    if (!node.getOperator().hasWindow()
        || placer.estimateRows(input) <= sizing.getMinHotWindowRows()) {
      return false;
    }
    Optional<LogicalNode> divided =
        SplitWindow.analyzeWindow(node)
            .map(window -> sampleAndSplit(window, input))
            .or(
                () ->
                    Optional.of(node)
                        .filter(this::canDecompose)
                        .map(_ -> decomposeWindow(node, input)));
    divided.ifPresent(node::replaceWith);
    return divided.isPresent();
  }

  private boolean canDecompose(LogicalNode node) {
    return WindowDecomposition.canDecompose(node.getOperator().getWindow())
        && plan.hasRepeatableScans(node);
  }

  private LogicalNode decomposeWindow(LogicalNode node, LogicalNode input) {
    return WindowDecomposition.createPlan(
        node.getOperator().getWindow(),
        input,
        window ->
            SplitWindow.analyzeWindow(window)
                .map(split -> sampleAndSplit(split, window.getInput(0)))
                .orElse(window));
  }

  private LogicalNode sampleAndSplit(SplitWindow window, LogicalNode input) {
    RangeIndexNode.Builder ranges = chooseRanges(input);
    LogicalNode sample =
        RangePartitioning.createSample(
            input, window.listRangeKeys(), placer.estimateRows(input), ranges.getRangeCount());
    return window.createPlan(input, sample, ranges);
  }

  private RangeIndexNode.Builder chooseRanges(LogicalNode input) {
    return RangeIndexNode.newBuilder()
        .setRangeCount(
            sizing.chooseWindowRangeCount(
                placer.estimateRows(input), RowEstimator.estimateRowBytes(input)));
  }
}
