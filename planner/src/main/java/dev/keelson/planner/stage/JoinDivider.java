package dev.keelson.planner.stage;

import dev.keelson.execution.join.JoinTableSize;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.RepeatedJoinInputs;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.planner.ExchangeLayout;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Rewrites a join that neither its keys nor a broadcast can divide among tasks: one without keys
 * whose smaller input is large or must be preserved, and a full join or one with inequalities that
 * has hot keys.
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
      return !canDividePartitions()
          ? Optional.empty()
          : analyzeRanges()
              .filter(_ -> hasHotKeysInBothInputs())
              .map(ranges -> partitionByRanges(ranges, true))
              .or(this::splitFullJoin);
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
  private boolean hasHotKeysInBothInputs() {
    List<double[]> rows = listPartitionRows();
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

  private boolean canDividePartitions() {
    return !inputs.getJoin().getHasRangeKey()
        && inputs.getPlacement(0).getGroup().isPartitioned()
        && node.getInputs().stream().allMatch(this::isDivisibleRead);
  }

  private List<double[]> listPartitionRows() {
    return node.getInputs().stream()
        .map(input -> plan.getPartitionRows(JoinInputs.skipColumnSelection(input)))
        .toList();
  }

  /**
   * No tasks can share a hot partition of a full join, such as that of NULL. They can share it in
   * the outer join that preserves the hot input, and in the anti join that finds the other rows.
   */
  private Optional<LogicalNode> splitFullJoin() {
    JoinNode join = inputs.getJoin();
    List<double[]> rows = listPartitionRows();
    IntToDoubleFunction getMaxRows = index -> Arrays.stream(rows.get(index)).max().orElse(0);
    int hotIndex = getMaxRows.applyAsDouble(0) >= getMaxRows.applyAsDouble(1) ? 0 : 1;
    if (join.getType() != JoinNode.Type.FULL
        || sizing.findPartitionsToReshuffle(rows.get(hotIndex)).isEmpty()
        || !isRepeatable()) {
      return Optional.empty();
    }
    // The hot input is the probe input from here on.
    LogicalNode full = node.copyNode();
    if (hotIndex == 1) {
      Joins.swapInputs(full);
    }
    LogicalNode hot = full.getInput(0);
    LogicalNode other = full.getInput(1);
    JoinNode.Builder outerJoin =
        full.getOperator().getJoin().toBuilder().setType(JoinNode.Type.LEFT);
    LogicalNode pairs =
        Joins.createJoin(
            outerJoin, copyRead(hot, UnaryOperator.identity()), removeNullKeys(full, 1));
    LogicalNode unmatched =
        RepeatedJoinInputs.selectUnmatchedBuildRows(
            full, removeNullKeys(full, 0), copyRead(other, UnaryOperator.identity()));
    return Optional.of(
        Nodes.createUnion(
            List.of(
                pairs.setName(node.getName()),
                Joins.padWithNulls(full, 1, unmatched)
                    .selectColumns(outerJoin.getOutputColumnsList()))));
  }

  /** Returns the rows of an input of {@code join} whose keys can have a match. */
  private LogicalNode removeNullKeys(LogicalNode join, int inputIndex) {
    LogicalNode input = readInManyTasks(join.getInput(inputIndex));
    List<Integer> keys = Joins.getKeyColumns(join.getOperator().getJoin(), inputIndex);
    return input.addFilter(
        IntStream.range(0, keys.size())
            .filter(index -> !Joins.matchesNulls(join.getOperator().getJoin(), index))
            .mapToObj(
                index ->
                    Expressions.createCall(
                        BuiltInScalar.IS_NOT_NULL,
                        Expressions.BOOLEAN,
                        input.getColumn(keys.get(index))))
            .toList());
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
    return Nodes.isDeterministic(node.getOperator()) && plan.hasRepeatableScans(node);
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
    return copyRead(
        input,
        layout ->
            layout.toBuilder()
                .addAllHotPartitions(Nodes.listRange(0, layout.getPartitionCount()))
                .setKind(ExchangeLayout.Kind.HOT)
                .clearKeys()
                .build());
  }

  private LogicalNode copyRead(LogicalNode input, UnaryOperator<ExchangeLayout> changeLayout) {
    LogicalNode read = JoinInputs.skipColumnSelection(input);
    LogicalNode copy = plan.copyRead(read, changeLayout.apply(plan.getLayout(read)));
    return read.equals(input)
        ? copy
        : copy.addProject(input.getOperator().getProject().getProjectionsList());
  }
}
