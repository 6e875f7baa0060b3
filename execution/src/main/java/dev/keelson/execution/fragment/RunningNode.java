package dev.keelson.execution.fragment;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.KeyFilter;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.spi.read.RowFilter;
import dev.keelson.spi.read.ScanConsumer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A plan node with its operator. As a consumer it receives that operator's output. */
final class RunningNode implements BatchConsumer {
  /** Unwinds a leaf's reader. */
  static final class EndOfScanException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  record Edge(RunningNode consumer, Operator operator, int inputIndex) {}

  private final Fragment fragment;
  private final OperatorContext context;
  private final NodeTimer timer;
  final int index;
  final PlanNode plan;
  final List<DataType> outputTypes;
  final List<Edge> consumers = new ArrayList<>();
  boolean isTerminal = true;
  @Nullable Operator operator;
  int openInputCount;
  long outputRowCount;
  long earlierPassRowCount;
  // Whether a call to the operator is on the stack.
  boolean isExecuting;
  // Whether the operator stays open after the current pass.
  boolean outlivesPass;
  // Whether its inputs, other than a join's build input, do too.
  boolean continuesAfterPass;

  RunningNode(Fragment fragment, int index, OperatorContext context, NodeTimer timer) {
    this.fragment = fragment;
    this.context = context;
    this.timer = timer;
    this.index = index;
    this.plan = fragment.getNodes(index);
    this.outputTypes = TypeCodec.decodeTypes(plan.getOutputTypesList());
  }

  @Override
  public void addBatch(RowBatch batch) {
    context.checkCancellation();
    if (batch.getRowCount() == 0) {
      return;
    }
    outputRowCount += batch.getRowCount();
    // Rows may share large values, of which a consumer makes one copy per row.
    for (int offset = 0; offset < batch.getRowCount(); ) {
      int count =
          RowBatches.countRowsWithinTargetBytes(batch, offset, batch.getRowCount() - offset);
      passToConsumers(batch.slice(offset, count));
      offset += count;
    }
  }

  @Override
  public boolean retainsBatches() {
    for (Edge edge : consumers) {
      if (edge.operator().retainsInput(edge.inputIndex())) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean prefersPackedRows() {
    return consumers.stream()
        .anyMatch(edge -> edge.inputIndex() == 0 && edge.operator().prefersPackedRows());
  }

  private void passToConsumers(RowBatch batch) {
    for (Edge edge : consumers) {
      int caller = timer.switchTo(edge.consumer().index);
      edge.consumer().isExecuting = true;
      edge.operator().addBatch(edge.inputIndex(), batch);
      edge.consumer().isExecuting = false;
      timer.switchTo(caller);
    }
  }

  @Override
  public List<Integer> getGroupingColumns() {
    return consumers.stream()
        .filter(edge -> edge.inputIndex() == 0)
        .map(edge -> edge.operator().getGroupingColumns())
        .filter(columns -> !columns.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  @Override
  public void finishGroups(List<Integer> columns) {
    for (Edge edge : consumers) {
      if (edge.inputIndex() == 0) {
        int caller = timer.switchTo(edge.consumer().index);
        edge.consumer().isExecuting = true;
        edge.operator().finishGroups(columns);
        edge.consumer().isExecuting = false;
        timer.switchTo(caller);
      }
    }
  }

  /** Returns whether the operator waits for more input, and can therefore spill safely. */
  boolean isIdle() {
    return !isExecuting && openInputCount > 0;
  }

  boolean isOutputNeeded() {
    for (Edge edge : consumers) {
      RunningNode consumer = edge.consumer();
      boolean passesRowsOn = consumer.plan.hasProject() && !consumer.isTerminal;
      if (passesRowsOn ? consumer.isOutputNeeded() : edge.operator().needsMoreRows()) {
        return true;
      }
    }
    return false;
  }

  ScanConsumer createScanConsumer() {
    List<RowFilter> filters = new ArrayList<>();
    if (consumers.size() == 1 && consumers.getFirst().inputIndex() == 0) {
      filters.addAll(consumers.getFirst().operator().createRowFilters());
      filters.addAll(consumers.getFirst().consumer().listSortFiltersOnInput());
    }
    listKeyFilters().forEach(filter -> filter.createRowFilter().ifPresent(filters::add));
    return new ScanConsumer(
        batch -> {
          addBatch(batch);
          endScanIfUnneeded();
        },
        retainsBatches(),
        filters,
        droppedRowCount -> {
          context.checkCancellation();
          outputRowCount += droppedRowCount;
          endScanIfUnneeded();
        },
        UnreadFields.findFields(
            fragment, index, plan.getScan().getTable(), plan.getScan().getColumnsList()));
  }

  /**
   * If this node is a projection below a sort, returns the sort's filters on the columns it copies.
   */
  private List<RowFilter> listSortFiltersOnInput() {
    List<RowFilter> filters = new ArrayList<>();
    if (plan.hasProject()
        && consumers.size() == 1
        && consumers.getFirst().consumer().plan.hasSort()) {
      for (RowFilter filter : consumers.getFirst().operator().createRowFilters()) {
        Expression key = plan.getProject().getProjections(filter.columnIndexes().getFirst());
        if (key.hasColumnIndex()) {
          filters.add(filter.withColumnIndexes(List.of(key.getColumnIndex())));
        }
      }
    }
    return filters;
  }

  private void endScanIfUnneeded() {
    if (!isOutputNeeded()) {
      throw new EndOfScanException();
    }
  }

  /** Returns the filters that the only consumer, or an operator after it, has for the output. */
  List<KeyFilter> listKeyFilters() {
    if (consumers.size() != 1) {
      return List.of();
    }
    RunningNode consumer = consumers.getFirst().consumer();
    if (consumers.getFirst().inputIndex() != 0 && !consumer.plan.hasUnion()) {
      return List.of();
    }
    List<KeyFilter> filters = new ArrayList<>(consumers.getFirst().operator().getKeyFilters());
    for (KeyFilter filter : consumer.listKeyFilters()) {
      filter.mapToInput(consumer.plan, outputTypes.size()).ifPresent(filters::add);
    }
    return filters;
  }

  void startPass() {
    consumers.clear();
    openInputCount = 0;
    earlierPassRowCount = outputRowCount;
  }

  void finishOutput() {
    if (BuiltInOperators.isBuiltIn(plan) && !outlivesPass) {
      // The consumers finish next, and may need this operator's memory.
      closeOperator();
    }
    List<Edge> edges = List.copyOf(consumers);
    consumers.clear();
    for (Edge edge : edges) {
      boolean isBuildInput = edge.consumer().plan.hasJoin() && edge.inputIndex() == 1;
      if (edge.consumer().continuesAfterPass && !isBuildInput) {
        continue;
      }
      timer.switchTo(edge.consumer().index);
      edge.consumer().isExecuting = true;
      edge.operator().finishInput(edge.inputIndex());
      edge.consumer().isExecuting = false;
      if (--edge.consumer().openInputCount == 0) {
        edge.consumer().finishOutput();
      }
    }
  }

  void closeOperator() {
    Operator openOperator = operator;
    operator = null;
    if (openOperator != null) {
      openOperator.close();
    }
  }
}
