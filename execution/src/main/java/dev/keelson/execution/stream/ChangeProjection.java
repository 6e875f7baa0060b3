package dev.keelson.execution.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.expression.ProjectOperator;
import dev.keelson.execution.stream.change.Changes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.spi.function.BuiltInScalar;
import org.jspecify.annotations.Nullable;

/**
 * Filters and projects a changing relation. A row that is inserted and deleted between two barriers
 * is in no result, so it must not fail the job. After an error, the operator therefore holds its
 * input until the barrier, and evaluates only the net changes.
 */
final class ChangeProjection implements Operator {
  private final OperatorSpecification specification;
  private final ProjectOperator projection;
  private final BatchConsumer output;
  private final SpillScope resultScope;
  private final SpillScope inputScope;
  private RowBuffer results;
  private @Nullable ChangeBuffer deferredChanges;

  ChangeProjection(OperatorSpecification specification, ProjectNode node, BatchConsumer output) {
    this.specification = specification;
    this.output = output;
    this.resultScope = new SpillScope(specification.context());
    this.inputScope = new SpillScope(specification.context());
    this.results = new RowBuffer(specification.outputTypes(), resultScope);
    this.projection =
        new ProjectOperator(node, specification.context(), rows -> results.addBatch(rows));
  }

  static boolean canFail(Expression expression) {
    return expression.hasCall()
        && (!BuiltInScalar.isInfallibleCall(expression)
            || expression.getCall().getArgumentsList().stream()
                .anyMatch(ChangeProjection::canFail));
  }

  static boolean isNeeded(ProjectNode node) {
    return canFail(node.getCondition())
        || node.getProjectionsList().stream().anyMatch(ChangeProjection::canFail);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    if (deferredChanges != null) {
      deferredChanges.addChanges(batch);
      return;
    }
    try {
      projection.addBatch(0, batch);
    } catch (KeelsonException e) {
      if (e.getErrorCode().getCategory() != ErrorCode.Category.DATA) {
        throw e;
      }
      clearResults();
      deferredChanges =
          new ChangeBuffer(
              Changes.removeWeightType(specification.inputTypes().getFirst()), inputScope);
      deferredChanges.addChanges(batch);
    }
    emitResults();
  }

  @Override
  public void flushOutput() {
    ChangeBuffer changes = deferredChanges;
    if (changes == null) {
      return;
    }
    deferredChanges = null;
    for (long weight : new long[] {Changes.DELETION, Changes.INSERTION}) {
      changes.emitRows(
          weight,
          rows -> {
            projection.addBatch(0, Changes.addWeights(rows, weight));
            emitResults();
          });
    }
    inputScope.close();
  }

  private void emitResults() {
    results.emitRows(output);
    clearResults();
  }

  private void clearResults() {
    resultScope.close();
    results = new RowBuffer(specification.outputTypes(), resultScope);
  }

  @Override
  public void close() {
    try (inputScope;
        resultScope) {
      projection.close();
    }
  }
}
