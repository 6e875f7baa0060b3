package dev.keelson.planner.state;

import com.google.common.base.Ascii;
import dev.keelson.planner.logical.AggregateSteps;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.PlanPrinter;
import dev.keelson.planner.state.Aggregation.AggregateId;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * How a column of a stream plan is computed.
 *
 * @param sql an expression over the columns of the tables, for messages only
 * @param aggregateIds the stateful aggregates from which the value is computed
 */
public record ColumnLineage(String sql, Set<AggregateId> aggregateIds) {
  private static final int MAX_SQL_LENGTH = 200;

  /** The weight of a changing relation, or another column that the script does not name. */
  static final ColumnLineage HIDDEN = new ColumnLineage("?", Set.of());

  static ColumnLineage combineOperands(String sql, List<ColumnLineage> operands) {
    return new ColumnLineage(
        Ascii.truncate(sql, MAX_SQL_LENGTH, "..."),
        operands.stream()
            .flatMap(operand -> operand.aggregateIds().stream())
            .collect(Collectors.toUnmodifiableSet()));
  }

  /** Returns a column that has the values of all {@code branches}, under the name of the first. */
  static ColumnLineage combineBranches(List<ColumnLineage> branches) {
    return combineOperands(
        branches.stream()
            .map(ColumnLineage::sql)
            .filter(sql -> !sql.equals("NULL"))
            .findFirst()
            .orElse("NULL"),
        branches);
  }

  static String formatList(List<ColumnLineage> columns) {
    return columns.stream().map(ColumnLineage::sql).collect(Collectors.joining(", "));
  }

  static ColumnLineage traceCall(
      AggregateCall call, boolean isDistinct, List<ColumnLineage> input) {
    List<ColumnLineage> arguments = call.getArgumentColumnsList().stream().map(input::get).toList();
    String filter = call.hasFilterColumn() ? input.get(call.getFilterColumn()).sql() : "true";
    return combineOperands(
        "%s(%s%s)%s"
            .formatted(
                Ascii.toUpperCase(call.getFunctionName()),
                isDistinct || call.getIsDistinct() ? "DISTINCT " : "",
                arguments.isEmpty() && BuiltInAggregate.getFunction(call) == BuiltInAggregate.COUNT
                    ? "*"
                    : formatList(arguments),
                filter.equals("true") ? "" : " FILTER (WHERE " + filter + ")"),
        AggregateSteps.listOperandColumns(List.of(call)).stream().map(input::get).toList());
  }

  static ColumnLineage traceExpression(Expression expression, List<ColumnLineage> input) {
    if (expression.hasColumnIndex()) {
      return input.get(expression.getColumnIndex());
    }
    if (!expression.hasCall()) {
      return combineOperands(PlanPrinter.printExpression(expression), List.of());
    }
    List<Expression> operands = Expressions.getArguments(expression);
    List<ColumnLineage> arguments =
        operands.stream().map(operand -> traceExpression(operand, input)).toList();
    String name = expression.getCall().getFunctionName();
    String sql =
        findOperatorSymbol(expression)
            .map(
                symbol ->
                    IntStream.range(0, operands.size())
                        .mapToObj(
                            index ->
                                (findOperatorSymbol(operands.get(index)).isPresent()
                                        ? "(%s)"
                                        : "%s")
                                    .formatted(arguments.get(index).sql()))
                        .collect(Collectors.joining(" " + symbol + " ")))
            .orElseGet(
                () ->
                    name.endsWith("cast")
                        ? "CAST(%s AS %s)"
                            .formatted(
                                formatList(arguments), TypeCodec.decodeType(expression.getType()))
                        : "%s(%s)".formatted(Ascii.toUpperCase(name), formatList(arguments)));
    return combineOperands(sql, arguments);
  }

  private static Optional<String> findOperatorSymbol(Expression expression) {
    return Optional.of(expression)
        .filter(Expression::hasCall)
        .map(
            call ->
                switch (BuiltInScalar.getFunction(call.getCall())) {
                  case ADD -> "+";
                  case SUBTRACT -> "-";
                  case MULTIPLY -> "*";
                  case DIVIDE -> "/";
                  case EQUAL -> "=";
                  case NOT_EQUAL -> "<>";
                  case LESS -> "<";
                  case LESS_OR_EQUAL -> "<=";
                  case GREATER -> ">";
                  case GREATER_OR_EQUAL -> ">=";
                  case AND -> "AND";
                  case OR -> "OR";
                  default -> "";
                })
        .filter(symbol -> !symbol.isEmpty());
  }
}
