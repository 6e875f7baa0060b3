package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.SortNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Only the client, an ordered sink and a LIMIT can observe an order, and only through projections.
 */
final class SortRemoval {
  /** A node whose rows are in the order of {@code keys}. */
  record OrderedNode(LogicalNode node, List<SortKey> keys) {}

  private SortRemoval() {}

  static void removeUnobservableSorts(LogicalPlan plan, boolean isStream) {
    plan.listNodes().forEach(SortRemoval::inheritOrder);
    if (!isStream) {
      plan.roots().forEach(SinkOrdering::sortSinkInput);
    }
    Set<LogicalNode> observableNodes = new HashSet<>();
    for (LogicalNode node : plan.listNodes().reversed()) {
      PlanNode operator = node.getOperator();
      boolean isObservable = observableNodes.contains(node);
      if (operator.hasResult()
          || operator.getSink().getIsOrdered()
          || (isObservable && operator.hasProject())) {
        observableNodes.add(node.getInput(0));
      }
      SortNode sort = operator.getSort();
      if (operator.hasSort() && !isObservable && !sort.hasLimit() && sort.getOffset() == 0) {
        node.replaceWith(node.getInput(0).addProject(List.of(), node.getColumns()));
      }
    }
  }

  /** Gives a LIMIT without ORDER BY the order of its subquery, as PostgreSQL does in practice. */
  private static void inheritOrder(LogicalNode node) {
    if (!node.getOperator().hasSort() || node.getOperator().getSort().getKeysCount() > 0) {
      return;
    }
    exposeKeys(node.getInput(0))
        .ifPresent(
            input -> {
              PlanNode.Builder operator = node.getOperator().toBuilder();
              operator.getSortBuilder().addAllKeys(input.keys());
              LogicalNode sort =
                  LogicalNode.create(operator, input.node().getTypes(), input.node());
              node.replaceWith(
                  sort.setName(node.getName()).addProject(List.of(), node.getColumns()));
            });
  }

  /** Returns the rows of {@code node} with the keys of the sort below it as further columns. */
  static Optional<OrderedNode> exposeKeys(LogicalNode node) {
    PlanNode operator = node.getOperator();
    if (operator.getSort().getKeysCount() > 0) {
      return Optional.of(new OrderedNode(node, operator.getSort().getKeysList()));
    }
    if (!operator.hasProject() || !Nodes.isDeterministic(operator)) {
      return Optional.empty();
    }
    return exposeKeys(node.getInput(0)).map(input -> copyProject(operator.getProject(), input));
  }

  private static OrderedNode copyProject(ProjectNode project, OrderedNode input) {
    List<Expression> outputs = new ArrayList<>(project.getProjectionsList());
    List<SortKey> keys = new ArrayList<>();
    for (SortKey key : input.keys()) {
      int column = Nodes.findOrAdd(outputs, input.node().getColumn(key.getColumnIndex()));
      keys.add(key.toBuilder().setColumnIndex(column).build());
    }
    return new OrderedNode(input.node().addProject(Nodes.listConjuncts(project), outputs), keys);
  }
}
