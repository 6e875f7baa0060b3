package dev.keelson.execution.expression;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * {@code true_or_failing(condition)}, which is also true for the rows in which the condition fails.
 * It lets a filter run early, on rows that the query may never evaluate it for.
 */
final class TolerantEvaluator extends Evaluator {
  private final Evaluator condition;

  TolerantEvaluator(Evaluator condition) {
    this.condition = condition;
  }

  @Override
  Column computeColumn(Scope scope) {
    long[] flags = new long[scope.getRowCount()];
    evaluateRange(scope, 0, flags.length, flags);
    return new LongColumn(flags.length, flags, null);
  }

  /** Finds the failing rows by bisection, so the result does not depend on the batch. */
  private void evaluateRange(Scope scope, int start, int end, long[] flags) {
    int count = end - start;
    try {
      Scope rows = scope.selectRows(IntStream.range(start, end).toArray(), count);
      System.arraycopy(((LongColumn) rows.evaluate(condition)).getValues(), 0, flags, start, count);
    } catch (KeelsonException _) {
      if (count > 1) {
        evaluateRange(scope, start, start + count / 2, flags);
        evaluateRange(scope, start + count / 2, end, flags);
      } else {
        Arrays.fill(flags, start, end, 1);
      }
    }
  }
}
