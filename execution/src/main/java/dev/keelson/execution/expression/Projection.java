package dev.keelson.execution.expression;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.expression.function.kernel.ExpressionMemory;
import java.util.List;

/** A compiled list of expressions. Not thread-safe. */
public final class Projection {
  private final List<Evaluator> evaluators;
  private final ExpressionMemory memory;

  Projection(List<Evaluator> evaluators, ExpressionMemory memory) {
    this.memory = memory;
    this.evaluators = evaluators;
  }

  /** Returns one column per expression. */
  public RowBatch projectRows(RowBatch batch) {
    RowBatch result = projectRows(new Scope(batch));
    memory.releaseResults();
    return result;
  }

  /** Returns the columns of the expressions {@code expressionIndexes}. */
  Column[] computeColumns(Scope scope, int[] expressionIndexes) {
    Column[] columns = new Column[expressionIndexes.length];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = scope.evaluate(evaluators.get(expressionIndexes[index]));
    }
    return columns;
  }

  RowBatch projectRows(Scope scope) {
    Column[] columns = new Column[evaluators.size()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = scope.evaluate(evaluators.get(index));
    }
    return new RowBatch(scope.getRowCount(), columns);
  }
}
