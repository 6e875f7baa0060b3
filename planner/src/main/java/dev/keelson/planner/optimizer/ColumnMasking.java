package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.LogicalPlan.Edge;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A filter cannot move below a window, but its effect on the shuffle can: a column that the window
 * only passes on is set to NULL in the rows that the filters of its readers will drop.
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
    BitSet requiredColumns = findOperands(node.getOperator());
    readers.forEach(
        reader -> requiredColumns.or(Expressions.findColumns(Nodes.listConjuncts(reader))));
    List<Expression> columnsWithMasks = input.getColumns();
    List<Expression> outputs = input.getColumns();
    for (int column = 0; column < input.getColumnCount(); column++) {
      Expression mask = findMask(column, readers, input.getColumnCount());
      if (!requiredColumns.get(column)
          && mask.hasCall()
          && RowEstimator.estimateSelectivity(mask) <= MAX_SELECTIVITY) {
        Expression value = outputs.get(column);
        Expression maskColumn =
            Expressions.createColumn(Nodes.findOrAdd(columnsWithMasks, mask), Expressions.BOOLEAN);
        outputs.set(
            column,
            Expressions.createCall(
                BuiltInScalar.CASE,
                value.getType(),
                maskColumn,
                value,
                Expressions.createNull(value.getType())));
      }
    }
    node.setInput(0, input.addProject(columnsWithMasks).addProject(outputs));
  }

  /** Returns a condition that cannot fail, and holds in each row whose {@code column} is read. */
  private static Expression findMask(int column, List<ProjectNode> readers, int inputColumnCount) {
    List<Expression> disjuncts = new ArrayList<>();
    for (ProjectNode reader : readers) {
      if (Expressions.findColumns(reader.getProjectionsList()).get(column)) {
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

  private static BitSet findOperands(PlanNode operator) {
    BitSet columns = new BitSet();
    operator.getWindow().getPartitionColumnsList().forEach(columns::set);
    operator.getTopRank().getPartitionColumnsList().forEach(columns::set);
    List<SortKey> order =
        Nodes.concatenate(
            operator.getWindow().getOrderList(), operator.getTopRank().getOrderList());
    order.forEach(key -> columns.set(key.getColumnIndex()));
    operator.getWindow().getCallsList().stream()
        .map(WindowCall::getFunction)
        .map(AggregateCall::getArgumentColumnsList)
        .forEach(arguments -> arguments.forEach(columns::set));
    return columns;
  }
}
