package dev.keelson.planner.stage;

import dev.keelson.columnar.ColumnLayout;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;

/** The sizes and the placements of the two inputs of one join, as they are at each call. */
final class JoinInputs {
  /** Above this fraction of matching rows, a key filter costs more than it saves. */
  private static final double MAX_FILTER_FRACTION = 0.25;

  private final NodePlacer placer;
  private final RemainingPlan plan;
  private final Sizing sizing;
  private final LogicalNode node;

  JoinInputs(NodePlacer placer, RemainingPlan plan, Sizing sizing, LogicalNode node) {
    this.placer = placer;
    this.plan = plan;
    this.sizing = sizing;
    this.node = node;
  }

  JoinNode getJoin() {
    return node.getOperator().getJoin();
  }

  Placement getPlacement(int inputIndex) {
    return placer.placeNode(node.getInput(inputIndex)).orElseThrow();
  }

  double estimateRows(int inputIndex) {
    return placer.estimateRows(node.getInput(inputIndex));
  }

  int getSmallerInput() {
    return estimateRows(0) < estimateRows(1) ? 0 : 1;
  }

  boolean isMeasured(int inputIndex) {
    return plan.isMeasured(skipColumnSelection(node.getInput(inputIndex)));
  }

  static LogicalNode skipColumnSelection(LogicalNode input) {
    return Nodes.isColumnSelection(input) && input.getInput(0).getOperator().hasExchangeRead()
        ? input.getInput(0)
        : input;
  }

  boolean canBroadcast(int inputIndex) {
    JoinNode.Type type = getJoin().getType();
    return !Joins.emitsUnmatchedRows(type, inputIndex)
        && (inputIndex == 1 || Joins.canSwapInputs(type));
  }

  Placement placeWithInput(int inputIndex) {
    return getPlacement(inputIndex).mapThrough(node, inputIndex);
  }

  static boolean hasFixedWidthRows(LogicalNode input) {
    return TypeCodec.decodeTypes(input.getTypes()).stream()
        .noneMatch(type -> type.getLayout() == ColumnLayout.BYTES);
  }

  static boolean hasKnownSize(LogicalNode input) {
    PlanNode operator = input.getOperator();
    return input.getInputs().isEmpty()
        || operator.hasPageDecode()
        || (operator.hasProject()
            && !operator.getProject().hasCondition()
            && hasKnownSize(input.getInput(0)));
  }

  boolean isPartitionedOnKeys(int inputIndex) {
    Placement placement = getPlacement(inputIndex);
    return placement.getGroup().isPartitioned()
        && placement.keys().isCoveredBy(Joins.getKeyColumns(getJoin(), inputIndex));
  }

  /** Returns whether the other input's keys are few, and match few rows of this input. */
  boolean isKeyFilterUseful(int inputIndex) {
    LogicalNode other = node.getInput(1 - inputIndex);
    return !Joins.emitsUnmatchedRows(getJoin().getType(), inputIndex)
        && placer.estimateRetainedFraction(other) <= MAX_FILTER_FRACTION
        && estimateRows(1 - inputIndex) <= MAX_FILTER_FRACTION * estimateRows(inputIndex)
        && sizing.isKeyFilterBetter(
            estimateRows(1 - inputIndex),
            getJoin().getProbeKeyColumnsCount(),
            estimateRows(inputIndex));
  }
}
