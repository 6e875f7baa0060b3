package dev.keelson.planner.stage;

import dev.keelson.execution.join.JoinTableSize;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.RepeatedJoinInputs;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.planner.ExchangeLayout;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Rewrites a join that neither its keys nor a broadcast can divide among tasks: one without keys
 * whose smaller input is large or must be preserved, and one with inequalities and hot keys.
 */
final class JoinDivider {
  private final RemainingPlan plan;
  private final Sizing sizing;
  private final LogicalNode node;
  private final JoinInputs inputs;

  JoinDivider(NodePlacer placer, RemainingPlan plan, Sizing sizing, LogicalNode node) {
    this.plan = plan;
    this.sizing = sizing;
    this.node = node;
    this.inputs = new JoinInputs(placer, plan, sizing, node);
  }

  /** Returns whether only an estimate says that the smaller input is too large for a broadcast. */
  boolean needsMeasurement() {
    int smallerIndex = inputs.getSmallerInput();
    return isLargeKeylessJoin()
        && !fitsBroadcast(smallerIndex)
        && !inputs.isMeasured(smallerIndex)
        && !JoinInputs.hasKnownSize(node.getInput(smallerIndex))
        && analyzeRanges().isPresent();
  }

  /** Returns a node with the rows of the join, whose inputs are placed, if that is faster. */
  Optional<LogicalNode> divideJoin(boolean isColocated) {
    if (isColocated) {
      return hasHotKeys()
          ? analyzeRanges().map(ranges -> partitionByRanges(ranges, true))
          : Optional.empty();
    }
    int smallerIndex = inputs.getSmallerInput();
    if (!isLargeKeylessJoin()
        || IntStream.of(0, 1)
            .anyMatch(index -> inputs.canBroadcast(index) && fitsBroadcast(index))) {
      return Optional.empty();
    }
    if (fitsBroadcast(smallerIndex)
        && Joins.canSwapInputs(inputs.getJoin().getType())
        && RepeatedJoinInputs.canRepeatInput(node, smallerIndex)
        && isRepeatable()) {
      return Optional.of(
          RepeatedJoinInputs.completeJoin(node, List.of(smallerIndex), UnaryOperator.identity()));
    }
    return analyzeRanges().map(ranges -> partitionByRanges(ranges, false));
  }

  private boolean isLargeKeylessJoin() {
    return inputs.getJoin().getProbeKeyColumnsCount() == 0
        && inputs.getJoin().hasResidualCondition()
        && inputs.estimateRows(inputs.getSmallerInput()) > 1
        && !sizing.fitsSingleTask(inputs.estimateRows(0) + inputs.estimateRows(1), 0);
  }

  private boolean fitsBroadcast(int inputIndex) {
    return sizing.isBroadcastBetter(
        inputs.estimateRows(inputIndex),
        estimateIndexedRowBytes(inputIndex),
        inputs.estimateRows(0) + inputs.estimateRows(1));
  }

  private double estimateIndexedRowBytes(int inputIndex) {
    return RowEstimator.estimateRowBytes(node.getInput(inputIndex))
        + JoinTableSize.INTERVAL_INDEX_BYTES_PER_ROW;
  }

  /**
   * Returns whether a partition is hot, and tasks cannot share it by each indexing all rows of its
   * smaller input, because those are many or must be preserved.
   */
  private boolean hasHotKeys() {
    if (!inputs.getJoin().hasResidualCondition()
        || inputs.getJoin().getHasRangeKey()
        || !inputs.getPlacement(0).getGroup().isPartitioned()
        || !node.getInputs().stream().allMatch(this::isDivisibleRead)) {
      return false;
    }
    List<double[]> rows =
        node.getInputs().stream()
            .map(input -> plan.getPartitionRows(JoinInputs.skipColumnSelection(input)))
            .toList();
    for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
      double maxSharedRows = inputs.canBroadcast(1 - inputIndex) ? sizing.getMinHotWindowRows() : 0;
      double[] otherRows = rows.get(1 - inputIndex);
      if (sizing.findPartitionsToReshuffle(rows.get(inputIndex)).stream()
          .anyMatch(partition -> otherRows[partition] > maxSharedRows)) {
        return true;
      }
    }
    return false;
  }

  private boolean isDivisibleRead(LogicalNode input) {
    LogicalNode read = JoinInputs.skipColumnSelection(input);
    return plan.hasLayout(read, ExchangeLayout.Kind.HASH)
        && !plan.isPartialRead(read)
        && !plan.getLayout(read).getIsUnsplittable();
  }

  /**
   * Returns whether the condition, and a table that is read twice, give the same rows each time.
   */
  private boolean isRepeatable() {
    return Nodes.isDeterministic(node.getOperator())
        && new LogicalPlan(node.getInputs())
            .listNodes().stream()
                .flatMap(leaf -> plan.getSplits(leaf).stream())
                .noneMatch(split -> split.getSplit().getIsNondeterministic());
  }

  private Optional<JoinRanges> analyzeRanges() {
    return JoinRanges.analyzeJoin(node, 1 - inputs.getSmallerInput()).filter(_ -> isRepeatable());
  }

  private LogicalNode partitionByRanges(JoinRanges ranges, boolean hasHotPartitions) {
    LogicalNode join = node.copyNode();
    for (int inputIndex = 0; hasHotPartitions && inputIndex < 2; inputIndex++) {
      join.setInput(inputIndex, readInManyTasks(node.getInput(inputIndex)));
    }
    int partitionCount =
        sizing.choosePartitionCount(
            inputs.estimateRows(0) + inputs.estimateRows(1),
            estimateIndexedRowBytes(inputs.getSmallerInput()));
    double sampledRowCount = inputs.estimateRows(ranges.getSampledInput());
    return RepeatedJoinInputs.completeJoin(
        join,
        ranges.listRepeatedInputs(),
        pairs -> ranges.addRangeKey(pairs, sampledRowCount, partitionCount));
  }

  /** Returns the rows of a hash exchange, for tasks that each read some of the maps' outputs. */
  private LogicalNode readInManyTasks(LogicalNode input) {
    LogicalNode read = JoinInputs.skipColumnSelection(input);
    ExchangeLayout layout = plan.getLayout(read);
    LogicalNode copy =
        plan.copyRead(
            read,
            layout.toBuilder()
                .addAllHotPartitions(Nodes.listRange(0, layout.getPartitionCount()))
                .setKind(ExchangeLayout.Kind.HOT)
                .clearKeys()
                .build());
    return read.equals(input)
        ? copy
        : copy.addProject(input.getOperator().getProject().getProjectionsList());
  }
}
