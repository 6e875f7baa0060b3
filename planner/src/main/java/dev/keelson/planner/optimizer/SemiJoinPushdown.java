package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.JoinNode;
import java.util.List;

/**
 * Moves a semi join below inner joins, to the input that has its keys, if it reduces that input.
 */
final class SemiJoinPushdown {
  private final LogicalPlan.Consumers consumers;
  private final JoinCardinality cardinality;

  private SemiJoinPushdown(LogicalPlan.Consumers consumers, JoinCardinality cardinality) {
    this.consumers = consumers;
    this.cardinality = cardinality;
  }

  static void pushSemiJoins(LogicalPlan plan, JoinCardinality cardinality) {
    for (LogicalNode node : plan.listNodes()) {
      JoinNode join = node.getOperator().getJoin();
      if (RowEstimator.isSemiJoin(node)
          && !join.hasResidualCondition()
          && join.getProbeKeyColumnsCount() > 0) {
        new SemiJoinPushdown(plan.findConsumers(), cardinality).pushSemiJoin(node);
      }
    }
  }

  private void pushSemiJoin(LogicalNode node) {
    JoinNode join = node.getOperator().getJoin();
    LogicalNode probe = node.getInput(0);
    // The joins may reduce the rows so far that their keys can filter a large build input.
    double maxBuildRows = Math.max(JoinGraph.MAX_BROADCAST_ROWS, cardinality.estimateRows(probe));
    if (cardinality.estimateRows(node.getInput(1)) <= maxBuildRows
        && pushBelow(probe, join.getProbeKeyColumnsList(), node)) {
      node.replaceWith(
          probe.addProject(
              List.of(), join.getOutputColumnsList().stream().map(probe::getColumn).toList()));
    }
  }

  /** Applies {@code semiJoin} to an input below {@code node}, and returns whether it did. */
  private boolean pushBelow(LogicalNode node, List<Integer> keys, LogicalNode semiJoin) {
    if (consumers.isShared(node)) {
      return false;
    }
    if (Nodes.isColumnSelection(node)) {
      var project = node.getOperator().getProject();
      return pushBelow(
          node.getInput(0),
          keys.stream().map(key -> project.getProjections(key).getColumnIndex()).toList(),
          semiJoin);
    }
    if (!JoinGraph.isReorderable(node)) {
      return false;
    }
    int probeCount = node.getInput(0).getColumnCount();
    List<Integer> sources =
        keys.stream().map(node.getOperator().getJoin()::getOutputColumns).toList();
    int inputIndex = sources.getFirst() < probeCount ? 0 : 1;
    if (sources.stream().anyMatch(source -> (source < probeCount) != (inputIndex == 0))) {
      return false;
    }
    LogicalNode input = node.getInput(inputIndex);
    List<Integer> inputKeys = sources.stream().map(key -> key - inputIndex * probeCount).toList();
    if (pushBelow(input, inputKeys, semiJoin)) {
      return true;
    }
    LogicalNode build = semiJoin.getInput(1);
    if (cardinality.estimateRows(build) > cardinality.estimateRows(input)) {
      return false;
    }
    JoinNode.Builder pushed =
        semiJoin.getOperator().getJoin().toBuilder()
            .clearProbeKeyColumns()
            .addAllProbeKeyColumns(inputKeys)
            .clearOutputColumns()
            .addAllOutputColumns(Nodes.listRange(0, input.getColumnCount()));
    node.setInput(inputIndex, Joins.createJoin(pushed, input, build).setName(semiJoin.getName()));
    return true;
  }
}
