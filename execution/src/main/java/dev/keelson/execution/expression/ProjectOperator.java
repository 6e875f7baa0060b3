package dev.keelson.execution.expression;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.protocol.plan.ProjectNode;
import org.jspecify.annotations.Nullable;

/** Filters and projects rows. Projections are evaluated only for rows that pass the filter. */
public final class ProjectOperator implements Operator {
  private final @Nullable Filter filter;
  private final Projection projection;
  private final BatchConsumer output;
  private int[] selectedRowIndexes = {};

  public ProjectOperator(ProjectNode node, OperatorContext context, BatchConsumer output) {
    ExpressionCompiler compiler = new ExpressionCompiler(context.getUserClassLoader());
    this.filter = node.hasCondition() ? compiler.compileFilter(node.getCondition()) : null;
    this.projection = compiler.compileProjection(node.getProjectionsList());
    this.output = output;
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    Scope scope = new Scope(batch);
    if (filter != null) {
      if (selectedRowIndexes.length < batch.getRowCount()) {
        selectedRowIndexes = new int[batch.getRowCount()];
      }
      int selectedCount = filter.selectRows(scope, selectedRowIndexes);
      if (selectedCount == 0) {
        return;
      }
      scope = scope.selectRows(selectedRowIndexes, selectedCount);
    }
    output.addBatch(projection.projectRows(scope));
  }
}
