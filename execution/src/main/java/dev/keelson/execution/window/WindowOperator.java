package dev.keelson.execution.window;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.execution.memory.PieceSizer;
import dev.keelson.execution.sort.PartitionSorter;
import dev.keelson.execution.sort.SortOrder;
import dev.keelson.execution.sort.SortedRows;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.FunctionProperty;
import java.util.ArrayList;
import java.util.List;

/**
 * Computes window functions. It sorts its input into buckets of whole partitions, and computes a
 * bucket in chunks that span many small partitions or a part of a large one.
 */
public final class WindowOperator implements Operator {
  private final WindowNode node;
  private final List<DataType> types;
  private final int[] partitionColumns;
  private final OperatorContext context;
  private final BatchConsumer output;
  private final PartitionSorter sorter;
  private final ArrayArena arena;

  /** Whether a result may be larger than any input value, as that of ARRAY_AGG is. */
  private final boolean hasGrowingResults;

  private final PieceSizer pieceSizer = new PieceSizer();

  public WindowOperator(
      WindowNode node, List<DataType> inputTypes, OperatorContext context, BatchConsumer output) {
    this.node = node;
    this.types = inputTypes;
    this.partitionColumns = ColumnIndexes.toArray(node.getPartitionColumnsList());
    this.context = context;
    this.output = output;
    this.arena = ArrayArena.forConsumer(output);
    this.hasGrowingResults =
        node.getCallsList().stream()
            .map(WindowCall::getFunction)
            .anyMatch(
                function ->
                    !AggregateFunctions.isDecomposable(function)
                        && TypeCodec.decodeType(function.getResultType()).getLayout()
                            == ColumnLayout.BYTES);
    SortOrder order =
        SortOrder.forPartitions(
            node.getPartitionColumnsList(),
            node.getOrderList(),
            node.getTieBreakersList(),
            inputTypes);
    this.sorter = new PartitionSorter("Window", inputTypes, partitionColumns, order, context);
  }

  /** Returns whether {@code function} is a window function and no aggregate. */
  public static boolean isWindowFunction(BuiltInAggregate function) {
    return function.hasProperty(FunctionProperty.RANKING)
        || function.hasProperty(FunctionProperty.NAVIGATION);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    sorter.addBatch(batch);
  }

  @Override
  public boolean retainsInput(int inputIndex) {
    return sorter.retainsBatches();
  }

  @Override
  public boolean prefersPackedRows() {
    return partitionColumns.length > 0;
  }

  @Override
  public void finishInput(int inputIndex) {
    sorter.drainBuckets(this::computeBucket);
    close();
  }

  @Override
  public List<Integer> getGroupingColumns() {
    return node.getPartitionColumnsList();
  }

  @Override
  public void finishGroups(List<Integer> columns) {
    if (node.getPartitionColumnsList().containsAll(columns) && sorter.hasEnoughRows()) {
      sorter.drainBuckets(this::computeBucket);
      output.finishGroups(columns);
    }
  }

  private void computeBucket(SortedRows rows) {
    WindowRows window =
        new WindowRows(rows, partitionColumns, SortOrder.getColumnIndexes(node.getOrderList()));
    List<WindowFunction> functions = new ArrayList<>();
    for (WindowCall call : node.getCallsList()) {
      functions.add(createFunction(call, window));
    }
    int[] allColumns = GroupTable.createSequence(0, types.size());
    for (int offset = 0; offset < rows.getRowCount(); ) {
      context.checkCancellation();
      int count = Math.min(rows.getChunkRowCount(), rows.getRowCount() - offset);
      count = hasGrowingResults ? Math.min(count, pieceSizer.getRowCount()) : count;
      Chunk chunk =
          new Chunk(window, offset, rows.readRange(allColumns, offset, count, arena), arena);
      Column[] results = new Column[functions.size()];
      for (int index = 0; index < results.length; index++) {
        results[index] = functions.get(index).computeChunk(chunk);
      }
      if (hasGrowingResults) {
        pieceSizer.recordPiece(count, BatchSizes.computeCopyBytes(new RowBatch(count, results)));
      }
      output.addBatch(RowBatches.appendColumns(chunk.getBatch(), results));
      arena.releaseArrays();
      offset += count;
    }
    functions.forEach(WindowFunction::close);
    if (partitionColumns.length > 0) {
      output.finishGroups(node.getPartitionColumnsList());
    }
  }

  private WindowFunction createFunction(WindowCall call, WindowRows window) {
    AggregateCall function = AggregateFunctions.removeRedundantDistinct(call.getFunction());
    if (BuiltInAggregate.getFunction(function).hasProperty(FunctionProperty.RANKING)) {
      return new RankingFunction(function, window);
    }
    if (SessionFunction.FUNCTIONS.contains(BuiltInAggregate.getFunction(function))) {
      return new SessionFunction(call, window);
    }
    if (ChangeFunctions.findFunction(function).orElse(null) instanceof WindowFunction changes) {
      return changes;
    }
    FrameLocator frames = new FrameLocator(call, node.getOrderList(), types, window);
    if (BuiltInAggregate.getFunction(function).hasProperty(FunctionProperty.NAVIGATION)) {
      return new ValueFunction(call, frames, window);
    }
    boolean hasExclusion = frames.hasExclusion();
    if (!hasExclusion && frames.isWholePartition() && AggregateFunctions.isDecomposable(function)) {
      return new PartitionAggregate(function, window);
    }
    return !hasExclusion
            && frames.isMonotonic()
            && SlidingAggregate.isSupported(function, window.getRows())
        ? new SlidingAggregate(function, frames, window.getRows(), types, context)
        : new FrameAggregate(function, frames, window.getRows(), types, context);
  }

  @Override
  public void close() {
    sorter.close();
  }
}
