package dev.keelson.execution.expression;

import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.expression.function.text.PatternFunctions;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.read.RowFilter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Derives from a condition the filters that a table's reader may apply. */
public final class RowFilters {
  private RowFilters() {}

  /**
   * Returns one filter per set of columns, for the conjuncts before the first one that can fail. A
   * later conjunct must not drop a row for which the query has to fail.
   */
  public static List<RowFilter> createFilters(Expression condition, OperatorContext context) {
    Map<List<Integer>, List<Expression>> conjunctsByColumns = new LinkedHashMap<>();
    for (Expression conjunct : ExpressionCompiler.listConjuncts(condition)) {
      if (!isInfallible(conjunct)) {
        break;
      }
      Set<Integer> columnSet = new TreeSet<>();
      addColumnIndexes(conjunct, columnSet);
      List<Integer> columnIndexes = List.copyOf(columnSet);
      conjunctsByColumns
          .computeIfAbsent(columnIndexes, _ -> new ArrayList<>())
          .add(renumberColumns(conjunct, columnIndexes));
    }
    ExpressionCompiler compiler = new ExpressionCompiler(context);
    List<RowFilter> filters = new ArrayList<>();
    conjunctsByColumns.forEach(
        (columnIndexes, conjuncts) ->
            filters.add(
                new RowFilter(columnIndexes, compiler.compileConjuncts(conjuncts)::selectRows)));
    return filters;
  }

  public static boolean isInfallible(Expression expression) {
    boolean isInfallible =
        !expression.hasCall()
            || BuiltInScalar.isInfallibleCall(expression)
            || PatternFunctions.isValidConstantLike(expression.getCall());
    for (Expression argument : expression.getCall().getArgumentsList()) {
      isInfallible &= isInfallible(argument);
    }
    return isInfallible;
  }

  private static void addColumnIndexes(Expression expression, Set<Integer> columnIndexes) {
    if (expression.hasColumnIndex()) {
      columnIndexes.add(expression.getColumnIndex());
    }
    for (Expression argument : expression.getCall().getArgumentsList()) {
      addColumnIndexes(argument, columnIndexes);
    }
  }

  private static Expression renumberColumns(Expression expression, List<Integer> columnIndexes) {
    Expression.Builder result = expression.toBuilder();
    if (expression.hasColumnIndex()) {
      result.setColumnIndex(columnIndexes.indexOf(expression.getColumnIndex()));
    }
    for (int index = 0; index < expression.getCall().getArgumentsCount(); index++) {
      result
          .getCallBuilder()
          .setArguments(
              index, renumberColumns(expression.getCall().getArguments(index), columnIndexes));
    }
    return result.build();
  }
}
