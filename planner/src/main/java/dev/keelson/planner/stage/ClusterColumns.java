package dev.keelson.planner.stage;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.PlanNode;
import java.util.List;

/** Finds the operators of a stage whose input a window has clustered by their keys. */
final class ClusterColumns {
  private ClusterColumns() {}

  /** Returns the value of {@code PlanNode.cluster_columns} for {@code node}. */
  static List<Integer> findColumns(LogicalNode node) {
    PlanNode operator = node.getOperator();
    boolean isSingleStep =
        operator.hasAggregate() && operator.getAggregate().getStep() == AggregateNode.Step.SINGLE;
    if (!isSingleStep && !operator.hasWindow()) {
      return List.of();
    }
    List<Integer> keyColumns = NodePlacer.getGroupingColumns(operator);
    return findWindowKeys(node.getInput(0)).findPositions(keyColumns).orElse(List.of()).stream()
        .map(keyColumns::get)
        .toList();
  }

  /** Only a projection keeps the order of its rows; a join may spill. */
  private static HashKeys findWindowKeys(LogicalNode node) {
    return node.getOperator().hasProject()
        ? findWindowKeys(node.getInput(0)).mapThrough(node, 0)
        : HashKeys.ofColumns(node.getOperator().getWindow().getPartitionColumnsList());
  }
}
