package dev.keelson.execution.expression;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.protocol.plan.ExpandNode;
import java.util.List;

/** Emits each row once per projection list. */
public final class ExpandOperator implements Operator {
  private final List<ProjectOperator> projections;

  public ExpandOperator(ExpandNode node, OperatorContext context, BatchConsumer output) {
    this.projections =
        node.getProjectionsList().stream()
            .map(projection -> new ProjectOperator(projection, context, output))
            .toList();
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    for (ProjectOperator projection : projections) {
      projection.addBatch(inputIndex, batch);
    }
  }
}
