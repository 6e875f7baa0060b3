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
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.FunctionProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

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
  private final List<Function<WindowRows, WindowFunction>> functionFactories;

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
    this.functionFactories = node.getCallsList().stream().map(this::planFunction).toList();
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
    for (Function<WindowRows, WindowFunction> factory : functionFactories) {
      functions.add(factory.apply(window));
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

  /**
   * Chooses the implementation of {@code call} once, since that takes longer than a small bucket.
   */
  private Function<WindowRows, WindowFunction> planFunction(WindowCall call) {
    AggregateCall function = AggregateFunctions.removeRedundantDistinct(call.getFunction());
    BuiltInAggregate builtIn = BuiltInAggregate.getFunction(function);
    if (builtIn.hasProperty(FunctionProperty.RANKING)) {
      return window -> new RankingFunction(function, window);
    }
    if (SessionFunction.FUNCTIONS.contains(builtIn)) {
      return window -> new SessionFunction(call, window);
    }
    if (ChangeFunctions.findFunction(function).isPresent()) {
      return _ -> ChangeFunctions.findFunction(function).orElseThrow();
    }
    List<SortKey> order = node.getOrderList();
    if (builtIn.hasProperty(FunctionProperty.NAVIGATION)) {
      return window ->
          new ValueFunction(call, new FrameLocator(call, order, types, window), window);
    }
    if (!FrameLocator.hasExclusion(call)
        && FrameLocator.isWholePartition(call, order)
        && AggregateFunctions.isDecomposable(function)) {
      FrameArguments arguments = new FrameArguments(function);
      return window -> new PartitionAggregate(arguments, window);
    }
    return window -> {
      FrameLocator frames = new FrameLocator(call, order, types, window);
      return !frames.hasExclusion()
              && frames.isMonotonic()
              && SlidingAggregate.isSupported(function, window.getRows())
          ? new SlidingAggregate(function, frames, window.getRows(), types, context)
          : new FrameAggregate(function, frames, window.getRows(), types, context);
    };
  }

  @Override
  public void close() {
    sorter.close();
  }
}
