package dev.keelson.execution.expression;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.protocol.plan.ProjectNode;
import org.jspecify.annotations.Nullable;

/** Filters and projects rows. Projections are evaluated only for rows that pass the filter. */
public final class ProjectOperator implements Operator {
  private static final int PIECE_GROWTH_FACTOR = 16;
  private static final int MAX_PIECE_ROW_COUNT = 2 * RowBatch.TARGET_ROW_COUNT;

  private final @Nullable Filter filter;
  private final Projection projection;
  private final BatchConsumer output;
  private final boolean hasBytesCall;
  private int[] selectedRowIndexes = {};

  /**
   * Calls can multiply the size of strings, so their input is divided by the size of recent
   * results.
   */
  private int pieceRowCount = PIECE_GROWTH_FACTOR;

  public ProjectOperator(ProjectNode node, OperatorContext context, BatchConsumer output) {
    ExpressionCompiler compiler = new ExpressionCompiler(context.getUserClassLoader());
    this.filter = node.hasCondition() ? compiler.compileFilter(node.getCondition()) : null;
    this.projection = compiler.compileProjection(node.getProjectionsList());
    this.output = output;
    this.hasBytesCall = compiler.hasBytesCall();
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    if (!hasBytesCall) {
      projectScope(new Scope(batch), batch.getRowCount());
      return;
    }
    for (int offset = 0; offset < batch.getRowCount(); ) {
      int count = Math.min(pieceRowCount, batch.getRowCount() - offset);
      Scope scope = new Scope(batch.slice(offset, count));
      projectScope(scope, count);
      offset += count;
      int grownCount =
          Math.min(Math.max(pieceRowCount, count * PIECE_GROWTH_FACTOR), MAX_PIECE_ROW_COUNT);
      pieceRowCount = BatchSizes.limitRowCount(grownCount, scope.getComputedBytes() / count);
    }
  }

  private void projectScope(Scope batchScope, int rowCount) {
    Scope scope = batchScope;
    if (filter != null) {
      if (selectedRowIndexes.length < rowCount) {
        selectedRowIndexes = new int[rowCount];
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
