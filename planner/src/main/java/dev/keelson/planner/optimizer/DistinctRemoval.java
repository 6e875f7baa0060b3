package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.protocol.plan.AggregateNode;
import java.util.List;

/** Removes a DISTINCT whose input has no duplicates. */
final class DistinctRemoval {
  private DistinctRemoval() {}

  static void removeIfRedundant(LogicalNode node) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    if (aggregate.getKeyColumnsCount() > 0
        && aggregate.getCallsCount() == 0
        && UniqueKeys.isUnique(node.getInput(0), aggregate.getKeyColumnsList())) {
      LogicalNode input = node.getInput(0);
      node.replaceWith(
          input.addProject(
              List.of(), aggregate.getKeyColumnsList().stream().map(input::getColumn).toList()));
    }
  }
}
