package dev.keelson.execution.expression;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.CopiedColumns;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.expression.function.kernel.ExpressionMemory;
import dev.keelson.execution.memory.PieceSizer;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.spi.read.RowFilter;
import java.util.List;
import java.util.stream.IntStream;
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
  // For packed rows: the input columns that are copied, the outputs that are computed, and the
  // position of each output among both.
  private final int[] copiedSources;
  private final int[] computedOutputs;
  private final int[] outputOrder;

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
    List<Integer> sources = copiedColumns.sources();
    this.copiedSources =
        sources.stream().mapToInt(Integer::intValue).filter(source -> source >= 0).toArray();
    this.computedOutputs =
        IntStream.range(0, sources.size()).filter(index -> sources.get(index) < 0).toArray();
    this.outputOrder = new int[sources.size()];
    for (int index = 0, copiedCount = 0; index < outputOrder.length; index++) {
      outputOrder[index] =
          sources.get(index) >= 0 ? copiedCount++ : copiedSources.length + index - copiedCount;
    }
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    if (!hasBytesCall) {
      projectScope(new Scope(batch, arena), batch);
      arena.releaseArrays();
      memory.releaseResults();
      return;
    }
    for (int offset = 0; offset < batch.getRowCount(); ) {
      int count = Math.min(pieceSizer.getRowCount(), batch.getRowCount() - offset);
      RowBatch piece = batch.slice(offset, count);
      Scope scope = new Scope(piece, arena);
      projectScope(scope, piece);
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
  public boolean prefersPackedRows() {
    return copiedSources.length > 0 && output.prefersPackedRows();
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

  private void projectScope(Scope batchScope, RowBatch batch) {
    int rowCount = batch.getRowCount();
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
    RowBatch result =
        batch.isPacked() ? projectPackedRows(batch, scope) : projection.projectRows(scope);

    output.addBatch(
        copiesInput && scope.getRowCount() == rowCount ? result.copyReusableArrays() : result);
  }

  /** Returns the selected rows of {@code scope} without unpacking the columns that are copied. */
  private RowBatch projectPackedRows(RowBatch batch, Scope scope) {
    Column[] computedColumns = projection.computeColumns(scope, computedOutputs);
    RowBatch rows = batch.selectPackedColumns(copiedSources);
    if (scope.getRowCount() < batch.getRowCount()) {
      rows = rows.selectPackedRows(selectedRowIndexes, scope.getRowCount(), outputArena);
    }
    rows = rows.appendPackedColumns(computedColumns);
    return copiesInput ? rows.selectColumns(outputOrder) : rows.selectPackedColumns(outputOrder);
  }
}
