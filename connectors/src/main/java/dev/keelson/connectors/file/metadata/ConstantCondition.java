package dev.keelson.connectors.file.metadata;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.execution.expression.Filter;
import dev.keelson.execution.expression.function.FunctionLibrary;
import dev.keelson.formats.ValueRange;
import dev.keelson.protocol.plan.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a condition for a part of a table in which each column that it reads is constant, as a
 * partition column is. Thread-safe.
 */
final class ConstantCondition {
  /** The columns that the condition reads, in the order of the filter's input. */
  private final List<Field> inputColumns = new ArrayList<>();

  private final Expression condition;
  private boolean isDeterministic = true;
  private @Nullable Filter filter;

  /** {@code condition} reads {@code tableColumns}. */
  ConstantCondition(Expression condition, List<Field> tableColumns) {
    this.condition = renumberColumns(condition, tableColumns);
  }

  private Expression renumberColumns(Expression expression, List<Field> tableColumns) {
    Expression.Builder result = expression.toBuilder();
    if (expression.hasColumnIndex()) {
      Field column = tableColumns.get(expression.getColumnIndex());
      if (!inputColumns.contains(column)) {
        inputColumns.add(column);
      }
      result.setColumnIndex(inputColumns.indexOf(column));
    } else if (expression.hasCall()) {
      isDeterministic &= FunctionLibrary.isDeterministic(expression.getCall());
      List<Expression> arguments = expression.getCall().getArgumentsList();
      for (int index = 0; index < arguments.size(); index++) {
        result
            .getCallBuilder()
            .setArguments(index, renumberColumns(arguments.get(index), tableColumns));
      }
    }
    return result.build();
  }

  /**
   * Returns false only if the condition's columns are constant, and it is false or NULL for their
   * values. If it fails, the job reads the rows, and reports the error if a row reaches it.
   */
  boolean canBeTrue(Function<Field, ValueRange> ranges) {
    // A constant condition does not select files, and so does not excuse a missing one.
    if (!isDeterministic || inputColumns.isEmpty()) {
      return true;
    }
    try {
      Column[] values = new Column[inputColumns.size()];
      for (int index = 0; index < values.length; index++) {
        Column value = ranges.apply(inputColumns.get(index)).constant();
        if (value == null) {
          return true;
        }
        values[index] = value;
      }
      return testRow(new RowBatch(1, values));
    } catch (KeelsonException _) {
      return true;
    }
  }

  private synchronized boolean testRow(RowBatch row) {
    if (filter == null) {
      filter =
          new ExpressionCompiler(ConstantCondition.class.getClassLoader()).compileFilter(condition);
    }
    return filter.selectRows(row, new int[1]) > 0;
  }
}
