package dev.keelson.execution.expression;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.CopiedColumns;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.expression.function.kernel.ExpressionMemory;
import dev.keelson.execution.memory.PieceSizer;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.spi.read.RowFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Filters and projects rows. Projections are evaluated only for rows that pass the filter. */
public final class ProjectOperator implements Operator {

  private final ProjectNode node;
  private final CopiedColumns copiedColumns;
  private final OperatorContext context;
  private final @Nullable Filter filter;
  private final Projection projection;
  private final BatchConsumer output;
  private final ExpressionMemory memory;
  private final ArrayArena arena;
  private final ArrayArena outputArena;

  /** Whether the consumer retains batches that the producer reuses. A filter copies most anyway. */
  private final boolean copiesInput;

  private final boolean hasBytesCall;
  private int[] selectedRowIndexes = {};

  /** Calls can multiply the size of strings. */
  private final PieceSizer pieceSizer = new PieceSizer();

  public ProjectOperator(ProjectNode node, OperatorContext context, BatchConsumer output) {
    ExpressionCompiler compiler = new ExpressionCompiler(context);
    this.filter = node.hasCondition() ? compiler.compileFilter(node.getCondition()) : null;
    this.projection = compiler.compileProjection(node.getProjectionsList());
    this.node = node;
    this.copiedColumns = CopiedColumns.ofProject(node);
    this.context = context;
    this.output = output;
    this.outputArena = ArrayArena.forConsumer(output);
    this.copiesInput = filter != null && output.retainsBatches();
    this.arena = copiesInput ? ArrayArena.createReusing() : outputArena;
    this.memory = compiler.getMemory();
    this.hasBytesCall = compiler.hasBytesCall();
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    if (!hasBytesCall) {
      projectScope(new Scope(batch, arena), batch.getRowCount());
      arena.releaseArrays();
      memory.releaseResults();
      return;
    }
    for (int offset = 0; offset < batch.getRowCount(); ) {
      int count = Math.min(pieceSizer.getRowCount(), batch.getRowCount() - offset);
      Scope scope = new Scope(batch.slice(offset, count), arena);
      projectScope(scope, count);
      arena.releaseArrays();
      memory.releaseResults();
      offset += count;
      pieceSizer.recordPiece(count, scope.getComputedBytes());
    }
  }

  @Override
  public boolean retainsInput(int inputIndex) {
    return output.retainsBatches() && !copiesInput;
  }

  @Override
  public List<RowFilter> createRowFilters() {
    return filter == null ? List.of() : RowFilters.createFilters(node.getCondition(), context);
  }

  @Override
  public List<Integer> getGroupingColumns() {
    return copiedColumns.findGroupingColumns(output);
  }

  @Override
  public void finishGroups(List<Integer> columns) {
    copiedColumns.finishGroups(columns, output);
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
      scope = scope.selectRows(selectedRowIndexes, selectedCount, outputArena);
    }
    RowBatch result = projection.projectRows(scope);
    output.addBatch(
        copiesInput && scope.getRowCount() == rowCount ? result.copyReusableArrays() : result);
  }
}
