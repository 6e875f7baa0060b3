package dev.keelson.planner.write;

import dev.keelson.planner.expression.Simplifier;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import java.util.List;
import java.util.Optional;

/** An output column of a node, which can be traced to the columns that it is computed from. */
record ColumnSource(LogicalNode node, int column) {
  static List<ColumnSource> listOutputs(LogicalNode node) {
    return Nodes.listRange(0, node.getColumnCount()).stream()
        .map(column -> new ColumnSource(node, column))
        .toList();
  }

  /** Returns the index of the input that the condition of {@code join} reads at {@code column}. */
  private static int getInputIndex(LogicalNode join, int column) {
    return column < join.getInput(0).getColumnCount() ? 0 : 1;
  }

  /** Returns the column that an expression of {@code consumer} reads at {@code column}. */
  static ColumnSource findInput(LogicalNode consumer, int column) {
    int inputIndex = getInputIndex(consumer, column);
    return new ColumnSource(
        consumer.getInput(inputIndex), column - inputIndex * consumer.getInput(0).getColumnCount());
  }

  /** Returns the columns of the node's inputs from which this column is computed. */
  List<ColumnSource> listOperands() {
    PlanNode operator = node.getOperator();
    return switch (node.getKind()) {
      case PROJECT -> findOperands(List.of(operator.getProject().getProjections(column)));
      case EXPAND ->
          findOperands(
              operator.getExpand().getProjectionsList().stream()
                  .map(project -> project.getProjections(column))
                  .toList());
      case JOIN -> findInputs(List.of(operator.getJoin().getOutputColumns(column)));
      case AGGREGATE -> {
        AggregateNode aggregate = operator.getAggregate();
        int callIndex = column - aggregate.getKeyColumnsCount();
        yield findInputs(
            callIndex < 0
                ? List.of(aggregate.getKeyColumns(column))
                : aggregate.getCalls(callIndex).getArgumentColumnsList());
      }
      case WINDOW -> {
        int callIndex = column - node.getInput(0).getColumnCount();
        yield findInputs(
            callIndex < 0
                ? List.of(column)
                : operator.getWindow().getCalls(callIndex).getFunction().getArgumentColumnsList());
      }
      case UNNEST -> findInputs(List.of(Math.min(column, node.getInput(0).getColumnCount() - 1)));
      case UNION, SORT, TOP_RANK ->
          node.getInputs().stream()
              .filter(input -> column < input.getColumnCount())
              .map(input -> new ColumnSource(input, column))
              .toList();
      default -> node.getInputs().stream().flatMap(input -> listOutputs(input).stream()).toList();
    };
  }

  private List<ColumnSource> findOperands(List<Expression> expressions) {
    return findInputs(Expressions.findColumns(expressions).stream().boxed().toList());
  }

  private List<ColumnSource> findInputs(List<Integer> columns) {
    return columns.stream().map(index -> findInput(node, index)).toList();
  }

  /** Returns the value of this column if it is the same literal in all rows. */
  Optional<Expression> findLiteral() {
    ColumnSource source = this;
    while (source.isCopy()) {
      source = source.listOperands().getFirst();
    }
    PlanNode operator = source.node.getOperator();
    if (!operator.hasProject()) {
      return Optional.empty();
    }
    Expression value = operator.getProject().getProjections(source.column);
    List<ColumnSource> operands = source.listOperands();
    if (operands.size() != 1) {
      return Optional.of(Simplifier.simplifyExpression(value)).filter(Expression::hasLiteral);
    }
    // The cast of a literal to the type of the sink's column is in a later node.
    return operands
        .getFirst()
        .findLiteral()
        .map(literal -> Expressions.substituteColumns(value, _ -> literal))
        .map(Simplifier::simplifyExpression)
        .filter(Expression::hasLiteral);
  }

  /** Returns whether each value of this column is a value of its only operand. */
  private boolean isCopy() {
    PlanNode operator = node.getOperator();
    return switch (node.getKind()) {
      case PROJECT -> operator.getProject().getProjections(column).hasColumnIndex();
      case AGGREGATE -> column < operator.getAggregate().getKeyColumnsCount();
      case WINDOW, SORT, TOP_RANK -> column < node.getInput(0).getColumnCount();
      case JOIN ->
          !Joins.emitsUnmatchedRows(
              operator.getJoin().getType(),
              1 - getInputIndex(node, operator.getJoin().getOutputColumns(column)));
      default -> false;
    };
  }
}
