package dev.keelson.execution.expression;

import dev.keelson.columnar.Column;
import dev.keelson.execution.expression.function.FusedExpression;

/**
 * Uses a generated loop for an expression that is hot, and the kernels before that and for errors.
 */
final class FusedEvaluator extends Evaluator {
  private final FusedExpression fused;
  private final Evaluator kernels;
  private final Evaluator[] inputs;
  private final long minRowCount;

  FusedEvaluator(FusedExpression fused, Evaluator kernels, Evaluator[] inputs, long minRowCount) {
    this.fused = fused;
    this.kernels = kernels;
    this.inputs = inputs;
    this.minRowCount = minRowCount;
  }

  @Override
  boolean isSpeculative(Scope scope) {
    return scope.canSpeculate(kernels);
  }

  @Override
  Column computeColumn(Scope scope) {
    if (fused.countRows(scope.getRowCount(), minRowCount)) {
      Column[] columns = new Column[inputs.length];
      for (int index = 0; index < columns.length; index++) {
        columns[index] = scope.evaluate(inputs[index]);
      }
      Column result = fused.computeColumn(columns, scope.getRowCount());
      if (result != null) {
        return result;
      }
    }
    return scope.evaluate(kernels);
  }
}
