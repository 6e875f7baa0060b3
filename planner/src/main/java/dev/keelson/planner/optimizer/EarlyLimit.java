package dev.keelson.planner.optimizer;

import dev.keelson.execution.sort.HeadOperator;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.HeadNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SortNode;
import java.util.List;

/**
 * Makes a LIMIT without ORDER BY over a filtered table return the first rows in the order of the
 * table's splits, so that each task can stop early. Tasks read consecutive splits, so the rows do
 * not depend on the number of tasks.
 */
final class EarlyLimit {
  private EarlyLimit() {}

  static void addHeads(LogicalPlan plan) {
    LogicalPlan.Consumers consumers = plan.findConsumers();
    for (LogicalNode node : plan.listNodes()) {
      SortNode sort = node.getOperator().getSort();
      long limit = sort.getOffset() + sort.getLimit();
      if (sort.hasLimit()
          && sort.getKeysCount() == 0
          && limit < 1L << HeadOperator.ROW_INDEX_BITS
          && isInSplitOrder(node.getInput(0), consumers)) {
        LogicalNode head =
            LogicalNode.create(
                PlanNode.newBuilder().setHead(HeadNode.newBuilder().setLimit(limit)),
                Nodes.concatenate(node.getTypes(), List.of(Expressions.BIGINT)),
                node.getInput(0));
        SortNode.Builder byPosition =
            sort.toBuilder().addKeys(Nodes.createSortKey(node.getColumnCount()));
        node.replaceWith(
            LogicalNode.create(PlanNode.newBuilder().setSort(byPosition), head.getTypes(), head)
                .addProject(node.getColumns()));
      }
    }
  }

  /** A node with other consumers may be stored, and is then read in any order. */
  private static boolean isInSplitOrder(LogicalNode node, LogicalPlan.Consumers consumers) {
    return !consumers.isShared(node)
        && (node.getOperator().hasScan()
            || (node.getOperator().hasProject() && isInSplitOrder(node.getInput(0), consumers)));
  }
}
