package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.AggregateSteps;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.LogicalPlan.Edge;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.WindowCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A filter cannot move below a window, but its effect on the shuffle can: a column that the window
 * only passes on is set to NULL in the rows that the filters of its readers will drop.
 *
 * <p>The columns also break ties, in their order. A column is therefore masked only in rows in
 * which all later tie-breakers are masked too. Two rows whose order the mask would change are then
 * equal.
 */
final class ColumnMasking {
  /** Above this fraction of rows that need a column, masking costs more than it saves. */
  private static final double MAX_SELECTIVITY = 0.25;

  private ColumnMasking() {}

  static void maskColumns(LogicalPlan plan) {
    LogicalPlan.Consumers consumers = plan.findConsumers();
    for (LogicalNode node : plan.listNodes()) {
      List<LogicalNode> readers = consumers.getEdges(node).stream().map(Edge::consumer).toList();
      if ((node.getOperator().hasWindow() || node.getOperator().hasTopRank())
          && readers.stream().allMatch(reader -> reader.getOperator().hasProject())) {
        maskInput(node, readers.stream().map(reader -> reader.getOperator().getProject()).toList());
      }
    }
  }

  private static void maskInput(LogicalNode node, List<ProjectNode> readers) {
    LogicalNode input = node.getInput(0);
    BitSet keyColumns = findKeyColumns(node.getOperator());
    BitSet requiredColumns = new BitSet();
    AggregateSteps.listOperandColumns(
            node.getOperator().getWindow().getCallsList().stream()
                .map(WindowCall::getFunction)
                .toList())
        .forEach(requiredColumns::set);
    readers.forEach(
        reader -> requiredColumns.or(Expressions.findColumns(Nodes.listConjuncts(reader))));
    List<Expression> columnsWithMasks = input.getColumns();
    List<Expression> outputs = input.getColumns();
    BitSet maskedColumns = new BitSet();
    for (int column = input.getColumnCount() - 1; column >= 0; column--) {
      if (keyColumns.get(column)) {
        continue;
      }
      maskedColumns.set(column);
      Expression mask = findMask(maskedColumns, readers, input.getColumnCount());
      if (requiredColumns.get(column)
          || !mask.hasCall()
          || RowEstimator.estimateSelectivity(mask) > MAX_SELECTIVITY) {
        break;
      }
      Expression maskColumn =
          Expressions.createColumn(Nodes.findOrAdd(columnsWithMasks, mask), Expressions.BOOLEAN);
      outputs.set(column, Expressions.maskValue(outputs.get(column), maskColumn));
    }
    node.setInput(0, input.addProject(columnsWithMasks).addProject(outputs));
  }

  /**
   * Returns a condition that cannot fail, and holds in each row in which one of {@code columns} is
   * read.
   */
  private static Expression findMask(
      BitSet columns, List<ProjectNode> readers, int inputColumnCount) {
    List<Expression> disjuncts = new ArrayList<>();
    for (ProjectNode reader : readers) {
      if (Expressions.findColumns(reader.getProjectionsList()).intersects(columns)) {
        disjuncts.add(
            Expressions.combineConjuncts(
                Nodes.listConjuncts(reader).stream()
                    .filter(Predicates::isInfallible)
                    .filter(term -> Expressions.findColumns(term).length() <= inputColumnCount)
                    .toList()));
      }
    }
    return disjuncts.contains(Expressions.TRUE)
        ? Expressions.TRUE
        : Expressions.combineDisjuncts(disjuncts);
  }

  private static BitSet findKeyColumns(PlanNode operator) {
    BitSet columns = new BitSet();
    operator.getWindow().getPartitionColumnsList().forEach(columns::set);
    operator.getTopRank().getPartitionColumnsList().forEach(columns::set);
    List<SortKey> order =
        Nodes.concatenate(
            operator.getWindow().getOrderList(), operator.getTopRank().getOrderList());
    order.forEach(key -> columns.set(key.getColumnIndex()));
    return columns;
  }
}
