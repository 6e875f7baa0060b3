package dev.keelson.execution.expression;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import java.util.List;

/** A compiled list of expressions. Not thread-safe. */
public final class Projection {
  private final List<Evaluator> evaluators;

  Projection(List<Evaluator> evaluators) {
    this.evaluators = evaluators;
  }

  /** Returns one column per expression. */
  public RowBatch projectRows(RowBatch batch) {
    return projectRows(new Scope(batch));
  }

  RowBatch projectRows(Scope scope) {
    Column[] columns = new Column[evaluators.size()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = scope.evaluate(evaluators.get(index));
    }
    return new RowBatch(scope.getRowCount(), columns);
  }
}
