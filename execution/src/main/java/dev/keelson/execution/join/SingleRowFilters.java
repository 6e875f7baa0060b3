package dev.keelson.execution.join;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.KeyFilter;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.execution.expression.Literals;
import dev.keelson.execution.expression.RowFilters;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.read.RowFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Derives runtime filters from the residual condition of a join whose table has one row. The scan
 * below {@code time > (SELECT MAX(time) FROM loaded)} then skips what a literal would let it skip.
 */
final class SingleRowFilters {
  private final JoinSchema schema;

  /** The columns of the residual condition, with NULL for those of the probe input. */
  private final RowBatch pair;

  private SingleRowFilters(JoinSchema schema, JoinTable table) {
    this.schema = schema;
    this.pair =
        schema.residualColumns.gatherPairs(
            schema.probe.createNullRows(1),
            null,
            table.getPayload(),
            new int[1],
            1,
            false,
            ArrayArena.NO_REUSE);
  }

  /** Returns filters that only the thread of {@code context} may use. */
  static List<KeyFilter> createFilters(
      JoinSchema schema, JoinTable table, OperatorContext context) {
    if (table.getRowCount() != 1
        || schema.residualCondition == null
        || schema.keepsUnmatchedProbeRows()) {
      return List.of();
    }
    SingleRowFilters row = new SingleRowFilters(schema, table);
    List<KeyFilter> filters = new ArrayList<>();
    for (Expression conjunct : ExpressionCompiler.listConjuncts(schema.residualCondition)) {
      if (!RowFilters.isInfallible(conjunct)) {
        break;
      }
      Expression condition = removeFalseDisjuncts(replaceColumns(conjunct, row::resolveColumn));
      RowFilter filter = RowFilters.createFilters(condition, context).getFirst();
      if (filter.columnIndexes().size() == 1) {
        filters.add(
            new KeyFilter(
                filter.columnIndexes().getFirst(),
                key -> replaceColumns(condition, _ -> key),
                Optional.of(filter.selector())));
      }
    }
    return filters;
  }

  /** Returns a column of the residual condition as one of the probe input, or as a literal. */
  private Expression resolveColumn(Expression column) {
    int index = column.getColumnIndex();
    return schema.residualColumns.isProbeColumn(index)
        ? column.toBuilder()
            .setColumnIndex(schema.probe.inputColumns[schema.residualColumns.getProbeColumn(index)])
            .build()
        : column.toBuilder().setLiteral(Literals.createLiteral(pair.getColumn(index), 0)).build();
  }

  private static Expression replaceColumns(
      Expression expression, UnaryOperator<Expression> replacements) {
    if (!expression.hasCall()) {
      return expression.hasColumnIndex() ? replacements.apply(expression) : expression;
    }
    return replaceArguments(
        expression,
        expression.getCall().getArgumentsList().stream()
            .map(argument -> replaceColumns(argument, replacements))
            .toList());
  }

  /**
   * Removes each {@code OR literal IS NULL} that is false, for which a reader would skip nothing.
   */
  private static Expression removeFalseDisjuncts(Expression condition) {
    if (BuiltInScalar.getFunction(condition.getCall()) != BuiltInScalar.OR) {
      return condition;
    }
    return replaceArguments(
        condition,
        condition.getCall().getArgumentsList().stream()
            .filter(
                term ->
                    BuiltInScalar.getFunction(term.getCall()) != BuiltInScalar.IS_NULL
                        || !term.getCall().getArguments(0).getLiteral().hasLongValue())
            .toList());
  }

  private static Expression replaceArguments(Expression call, List<Expression> arguments) {
    return call.toBuilder()
        .setCall(call.getCall().toBuilder().clearArguments().addAllArguments(arguments))
        .build();
  }
}
