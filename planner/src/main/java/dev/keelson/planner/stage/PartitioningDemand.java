package dev.keelson.planner.stage;

import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.LogicalPlan.Edge;
import dev.keelson.protocol.plan.PlanNode;
import java.util.function.Predicate;

/** Counts the operators above a node that a partitioning of the node would spare an exchange. */
final class PartitioningDemand {
  private static final int MAX_SEARCH_DEPTH = 8;

  private final LogicalPlan.Consumers consumers;
  private final Predicate<LogicalNode> isLarge;

  /** {@code isLarge} tells whether a join input is probably too large for a broadcast. */
  PartitioningDemand(LogicalPlan.Consumers consumers, Predicate<LogicalNode> isLarge) {
    this.consumers = consumers;
    this.isLarge = isLarge;
  }

  /** Returns how many of the node's direct consumers lead to such an operator. */
  long countConsumers(LogicalNode node, HashKeys keys) {
    return consumers.getEdges(node).stream().filter(edge -> needsKeys(edge, keys, 0)).count();
  }

  private boolean needsKeys(Edge edge, HashKeys keys, int depth) {
    LogicalNode consumer = edge.consumer();
    PlanNode operator = consumer.getOperator();
    if (operator.hasJoin() && isLarge.test(consumer.getInput(1 - edge.inputIndex()))) {
      return keys.isCoveredBy(Joins.getKeyColumns(operator.getJoin(), edge.inputIndex()));
    }
    if (operator.hasJoin() || operator.hasProject()) {
      HashKeys outputKeys = keys.mapThrough(consumer, edge.inputIndex());
      return depth < MAX_SEARCH_DEPTH
          && outputKeys.isKnown()
          && consumers.getEdges(consumer).stream()
              .anyMatch(next -> needsKeys(next, outputKeys, depth + 1));
    }
    return keys.isCoveredBy(NodePlacer.getGroupingColumns(operator));
  }
}
