package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.LogicalPlan.Edge;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.ProjectNode;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Rewrites {@code (a LEFT JOIN b) JOIN c} to {@code (a JOIN c) LEFT JOIN b}, if the inner join does
 * not read {@code b}, and it or a following one drops many rows. A filter between the two moves
 * above both. If a key of the inner join comes from {@code b}, the left join becomes inner.
 *
 * <p>An inner or left join with a large {@code c} also moves first if {@code b} is small and has
 * strings, so that they are not shuffled with each row of {@code a}.
 */
final class LeftJoinPullUp {
  private static final double MAX_RETAINED_FRACTION = 0.5;

  private final LogicalPlan.Consumers consumers;
  private final JoinCardinality cardinality;

  private LeftJoinPullUp(LogicalPlan.Consumers consumers, JoinCardinality cardinality) {
    this.consumers = consumers;
    this.cardinality = cardinality;
  }

  static void pullUpJoins(LogicalPlan plan, JoinCardinality cardinality) {
    LeftJoinPullUp pullUp = new LeftJoinPullUp(plan.findConsumers(), cardinality);
    plan.listNodes().stream()
        .filter(node -> JoinGraph.isReorderable(node) || isDeterministicLeftJoin(node))
        .forEach(pullUp::pullUpJoin);
  }

  private static boolean isDeterministicLeftJoin(LogicalNode node) {
    return node.getOperator().getJoin().getType() == JoinNode.Type.LEFT
        && Nodes.isDeterministic(node.getOperator());
  }

  private void pullUpJoin(LogicalNode node) {
    LogicalNode input = node.getInput(0);
    ProjectNode project = input.getOperator().getProject();
    LogicalNode leftJoin = input.getOperator().hasProject() ? input.getInput(0) : input;
    JoinNode join = leftJoin.getOperator().getJoin();
    if (!isDeterministicLeftJoin(leftJoin)
        || consumers.isShared(input)
        || consumers.isShared(leftJoin)
        || !Nodes.isDeterministic(input.getOperator())
        || !project.getProjectionsList().stream().allMatch(Expression::hasColumnIndex)) {
      return;
    }
    LogicalNode preserved = leftJoin.getInput(0);
    LogicalNode lookup = node.getInput(1);
    int preservedCount = preserved.getColumnCount();
    // Both mappings give indexes among the columns of a, c and b, in this order.
    IntUnaryOperator leftMapping =
        column -> column < preservedCount ? column : column + lookup.getColumnCount();
    List<Expression> selection =
        input.equals(leftJoin) ? input.getColumns() : project.getProjectionsList();
    IntUnaryOperator innerMapping =
        column ->
            column < selection.size()
                ? leftMapping.applyAsInt(
                    join.getOutputColumns(selection.get(column).getColumnIndex()))
                : column - selection.size() + preservedCount;
    int innerCount = preservedCount + lookup.getColumnCount();
    JoinNode innerJoin = node.getOperator().getJoin();
    for (int key = 0; key < innerJoin.getProbeKeyColumnsCount(); key++) {
      if (innerJoin.getType() == JoinNode.Type.INNER
          && !Joins.matchesNulls(innerJoin, key)
          && innerMapping.applyAsInt(innerJoin.getProbeKeyColumns(key)) >= innerCount) {
        leftJoin.setOperator(
            leftJoin.getOperator().toBuilder()
                .setJoin(join.toBuilder().setType(JoinNode.Type.INNER)));
      }
    }
    List<Expression> conjuncts = remapConjuncts(node, innerMapping);
    // The filter between the joins may be what keeps the residual condition from failing.
    if (Expressions.findColumns(conjuncts).length() > innerCount
        || (project.hasCondition() && innerJoin.hasResidualCondition())
        || !(startsSelectiveLookups(node)
            || (!project.hasCondition() && shufflesLookedUpStrings(leftJoin, node)))) {
      return;
    }
    LogicalNode inner = Joins.createJoin(innerJoin.getType(), preserved, lookup, conjuncts);
    JoinKeys.extractKeys(inner.setName(node.getName()));
    pullUpJoin(inner);
    LogicalNode outer =
        Joins.createJoin(
            JoinNode.Type.LEFT, inner, leftJoin.getInput(1), remapConjuncts(leftJoin, leftMapping));
    JoinKeys.extractKeys(outer.setName(leftJoin.getName()));
    node.replaceWith(
        outer.addProject(
            Expressions.substituteAll(
                Nodes.listConjuncts(project),
                column -> outer.getColumn(leftMapping.applyAsInt(join.getOutputColumns(column)))),
            node.getOperator().getJoin().getOutputColumnsList().stream()
                .map(column -> outer.getColumn(innerMapping.applyAsInt(column)))
                .toList()));
  }

  /**
   * Returns whether {@code node} would shuffle strings that {@code leftJoin} gets by a broadcast.
   */
  private boolean shufflesLookedUpStrings(LogicalNode leftJoin, LogicalNode node) {
    LogicalNode lookup = leftJoin.getInput(1);
    return lookup.getTypes().contains(Expressions.VARCHAR)
        && cardinality.estimateRows(lookup) <= JoinGraph.MAX_BROADCAST_ROWS
        && node.getOperator().getJoin().getProbeKeyColumnsCount() > 0
        && cardinality.estimateRows(node.getInput(1)) > JoinGraph.MAX_BROADCAST_ROWS
        && cardinality.estimateRows(node.getInput(1)) <= cardinality.estimateRows(leftJoin);
  }

  /** A join with a smaller input is assumed to find at most one match per row. */
  private boolean startsSelectiveLookups(LogicalNode node) {
    if (JoinGraph.isReorderable(node)) {
      double lookupRows = cardinality.estimateUnfilteredRows(node.getInput(1));
      if (node.getOperator().getJoin().getProbeKeyColumnsCount() == 0
          || lookupRows > cardinality.estimateUnfilteredRows(node.getInput(0))) {
        return false;
      }
      if (cardinality.estimateRows(node.getInput(1)) <= MAX_RETAINED_FRACTION * lookupRows) {
        return true;
      }
    } else if (!Nodes.isColumnSelection(node)) {
      return false;
    }
    List<Edge> edges = consumers.getEdges(node);
    return edges.size() == 1
        && edges.getFirst().inputIndex() == 0
        && startsSelectiveLookups(edges.getFirst().consumer());
  }

  private static List<Expression> remapConjuncts(LogicalNode join, IntUnaryOperator mapping) {
    return Joins.listConjuncts(join).stream()
        .map(conjunct -> Expressions.remapColumns(conjunct, mapping))
        .toList();
  }
}
