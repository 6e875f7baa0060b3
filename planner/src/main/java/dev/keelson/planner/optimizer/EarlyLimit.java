package dev.keelson.planner.optimizer;

import dev.keelson.execution.sort.HeadOperator;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.HeadNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.SortNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes a LIMIT without ORDER BY over a filtered table return the first rows in the order of the
 * table's splits, so that each task can stop early. Tasks read consecutive splits, so the rows do
 * not depend on the number of tasks.
 */
final class EarlyLimit {
  private static final long MAX_TASK_ROW_COUNT = (1L << HeadOperator.ROW_INDEX_BITS) - 1;

  private final LogicalPlan plan;
  private final TableStatistics statistics;

  /** Maps a nondeterministic view to the node that emits its rows with their positions. */
  private final Map<LogicalNode, LogicalNode> numberedViews = new HashMap<>();

  private EarlyLimit(LogicalPlan plan, TableStatistics statistics) {
    this.plan = plan;
    this.statistics = statistics;
  }

  static void addHeads(LogicalPlan plan, TableStatistics statistics) {
    List<LogicalNode> limits =
        plan.listNodes().stream().filter(EarlyLimit::isUnorderedTableLimit).toList();
    EarlyLimit rewrite = new EarlyLimit(plan, statistics);
    limits.forEach(node -> rewrite.sortByPosition(node, plan.findConsumers()));
  }

  private static boolean isUnorderedTableLimit(LogicalNode node) {
    SortNode sort = node.getOperator().getSort();
    return (sort.hasLimit() || sort.getOffset() > 0)
        && sort.getKeysCount() == 0
        && listProjectChain(node.getInput(0)).getLast().getOperator().hasScan();
  }

  /** Returns the projections from {@code node} down, and then the first node of another kind. */
  private static List<LogicalNode> listProjectChain(LogicalNode node) {
    List<LogicalNode> chain = new ArrayList<>(List.of(node));
    while (chain.getLast().getOperator().hasProject()) {
      chain.add(chain.getLast().getInput(0));
    }
    return chain;
  }

  /** A chain ends with a HEAD once {@link #numberScan} has rewritten its source. */
  private boolean isDeterministicChain(LogicalNode node) {
    return listProjectChain(node).getLast().getOperator().hasScan()
        && statistics.isRepeatable(node);
  }

  private void sortByPosition(LogicalNode node, LogicalPlan.Consumers consumers) {
    SortNode sort = node.getOperator().getSort();
    long rowCount =
        sort.hasLimit()
            ? Math.min(MAX_TASK_ROW_COUNT, sort.getOffset() + sort.getLimit())
            : MAX_TASK_ROW_COUNT;
    LogicalNode input = node.getInput(0);
    LogicalNode rows =
        listProjectChain(input).stream().anyMatch(consumers::isShared)
            ? numberSharedRows(input, rowCount)
            : addHead(input, rowCount);
    SortNode.Builder byPosition =
        sort.toBuilder().addKeys(Nodes.createSortKey(node.getColumnCount()));
    node.replaceWith(
        LogicalNode.create(PlanNode.newBuilder().setSort(byPosition), rows.getTypes(), rows)
            .addProject(node.getColumns()));
  }

  /**
   * Returns at least the first {@code rowCount} rows of {@code node}, with their positions. A
   * shared node may be stored and read in any order, so the positions come from a separate scan. A
   * nondeterministic view or source must be computed once, so it passes the positions of all its
   * rows on.
   */
  private LogicalNode numberSharedRows(LogicalNode node, long rowCount) {
    if (isDeterministicChain(node)) {
      return addHead(statistics.copyScanChain(node), rowCount);
    }
    if (node.getOperator().hasScan()) {
      return numberScan(node);
    }
    LogicalNode rows = numberedViews.get(node);
    if (rows == null) {
      ProjectNode project = node.getOperator().getProject();
      LogicalNode input = numberSharedRows(node.getInput(0), MAX_TASK_ROW_COUNT);
      rows =
          input
              .addProject(
                  Nodes.listConjuncts(project),
                  Nodes.concatenate(
                      project.getProjectionsList(), List.of(input.getColumns().getLast())))
              .setName(node.getName());
      node.replaceWith(rows.addProject(node.getColumns()));
      numberedViews.put(node, rows);
    }
    return rows;
  }

  /** Returns all rows of {@code scan} with their positions, and makes its consumers read those. */
  private LogicalNode numberScan(LogicalNode scan) {
    LogicalNode rows = addHead(scan, MAX_TASK_ROW_COUNT);
    LogicalNode view = rows.addProject(scan.getColumns());
    for (LogicalNode consumer : plan.listNodes()) {
      for (int index = 0; index < consumer.getInputs().size(); index++) {
        if (consumer.getInput(index).equals(scan)) {
          consumer.setInput(index, view);
        }
      }
    }
    numberedViews.put(view, rows);
    return rows;
  }

  private static LogicalNode addHead(LogicalNode input, long rowCount) {
    return LogicalNode.create(
        PlanNode.newBuilder().setHead(HeadNode.newBuilder().setLimit(rowCount)),
        Nodes.concatenate(input.getTypes(), List.of(Expressions.BIGINT)),
        input);
  }
}
