package dev.keelson.execution.stream.ordered;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.aggregation.Accumulator;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.execution.aggregation.CallArguments;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.window.WindowOperator;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The calls of a window that depend on all earlier rows of the partition. It turns their results
 * for a range of rows into those for the partition.
 *
 * <p>For a range, an aggregate is replaced by a count of the rows in its frame. That many rows of
 * the range are then added to the tree's state for the rows before it.
 */
final class PrefixCalls {
  private final List<WindowCall> calls;
  private final int inputColumnCount;
  private final WindowNode rangeNode;
  private final List<AggregateCall> aggregates = new ArrayList<>();

  PrefixCalls(WindowNode node, int inputColumnCount) {
    this.calls = node.getCallsList();
    this.inputColumnCount = inputColumnCount;
    WindowNode.Builder builder = node.toBuilder();
    for (WindowCall.Builder call : builder.getCallsBuilderList()) {
      if (isPrefixAggregate(call.build())) {
        aggregates.add(AggregateFunctions.removeRedundantDistinct(call.getFunction()));
        call.setFunction(
            AggregateCall.newBuilder()
                .setFunctionName(BuiltInAggregate.COUNT.getPlanName())
                .setResultType(TypeCodec.encodeType(DataType.BIGINT)));
      }
    }
    rangeNode = builder.build();
  }

  /** Returns whether {@code call}, whose frame starts with the partition, is supported. */
  static boolean canEvaluate(WindowCall call) {
    return call.getExclusion() == WindowCall.Exclusion.EXCLUDE_NO_OTHER
        && switch (BuiltInAggregate.getFunction(call.getFunction())) {
          case FIRST_VALUE, LAST_VALUE ->
              !call.getIgnoresNulls() && call.getFrameEnd().getKind() != FrameBound.Kind.PRECEDING;
          case NTH_VALUE -> false;
          default ->
              AggregateFunctions.isDecomposable(
                  AggregateFunctions.removeRedundantDistinct(call.getFunction()));
        };
  }

  private static boolean startsWithPartition(WindowCall call) {
    return call.getFrameStart().getKind() == FrameBound.Kind.UNBOUNDED_PRECEDING;
  }

  private static boolean isPrefixAggregate(WindowCall call) {
    return startsWithPartition(call)
        && !WindowOperator.isWindowFunction(BuiltInAggregate.getFunction(call.getFunction()));
  }

  private static boolean isPrefixCall(WindowCall call) {
    return switch (BuiltInAggregate.getFunction(call.getFunction())) {
      case ROW_NUMBER, RANK -> true;
      case FIRST_VALUE -> startsWithPartition(call);
      default -> isPrefixAggregate(call);
    };
  }

  boolean affectsLaterRows() {
    return calls.stream().anyMatch(PrefixCalls::isPrefixCall);
  }

  /** Returns the calls with which the tree's layout must begin. */
  List<AggregateCall> listAggregates() {
    return aggregates;
  }

  /** Returns the window to evaluate on a range that does not start with the partition. */
  WindowNode getRangeNode() {
    return rangeNode;
  }

  /**
   * Returns the consumer for the output of {@link #getRangeNode} on the rows {@code [start, end)},
   * which arrives in order.
   */
  BatchConsumer addPrefix(RowTree tree, long start, long end, BatchConsumer output) {
    if (!affectsLaterRows()) {
      return output;
    }
    TreeLayout.Summary prefix = tree.summarizeRows(start);
    List<UnaryOperator<Column>> corrections = new ArrayList<>();
    int aggregateIndex = 0;
    for (WindowCall call : calls) {
      AggregateCall function = call.getFunction();
      if (isPrefixAggregate(call)) {
        corrections.add(
            new RunningAggregate(
                    function, prefix.getAccumulator(aggregateIndex++), tree, start, end)
                ::computeResults);
      } else if (!isPrefixCall(call)) {
        corrections.add(UnaryOperator.identity());
      } else if (BuiltInAggregate.getFunction(function) == BuiltInAggregate.FIRST_VALUE) {
        Column value = tree.readRows(0, 1).getColumn(function.getArgumentColumns(0));
        corrections.add(column -> RowBatches.repeatRow(value, 0, column.getRowCount()));
      } else {
        corrections.add(
            ranks ->
                new LongColumn(
                    ranks.getRowCount(),
                    Arrays.stream(((LongColumn) ranks).getValues(), 0, ranks.getRowCount())
                        .map(rank -> rank + start)
                        .toArray(),
                    null));
      }
    }
    return rows -> {
      Column[] columns = rows.getColumns().toArray(Column[]::new);
      for (int index = 0; index < corrections.size(); index++) {
        columns[inputColumnCount + index] =
            corrections.get(index).apply(columns[inputColumnCount + index]);
      }
      output.addBatch(new RowBatch(rows.getRowCount(), columns));
    };
  }

  /** Continues the state of the rows before a range through the range. */
  private static final class RunningAggregate {
    private final CallArguments arguments;
    private final ColumnLayout resultLayout;
    private final Accumulator accumulator;
    private final RowTree tree;
    private final long start;
    private final long end;
    private int[] groupIndexes = new int[1];

    /**
     * The arguments from {@link #leafStart} on. The accumulator has the rows before {@link
     * #position}.
     */
    private RowBatch leaf = new RowBatch(0);

    private long leafStart;
    private long position;

    RunningAggregate(
        AggregateCall call, Accumulator accumulator, RowTree tree, long start, long end) {
      this.arguments = new CallArguments(call);
      this.resultLayout = TypeCodec.decodeType(call.getResultType()).getLayout();
      this.accumulator = accumulator;
      this.tree = tree;
      this.start = start;
      this.end = end;
      leafStart = start;
      position = start;
    }

    /** {@code frameSizes} never decrease. */
    Column computeResults(Column frameSizes) {
      ColumnBuilder results = ColumnBuilder.create(resultLayout, frameSizes.getRowCount());
      for (int row = 0; row < frameSizes.getRowCount(); row++) {
        advanceTo(start + ((LongColumn) frameSizes).getLong(row));
        results.appendRow(accumulator.gatherResults(groupIndexes, 1), 0);
      }
      return results.build();
    }

    private void advanceTo(long frameEnd) {
      while (position < frameEnd) {
        if (position == leafStart + leaf.getRowCount()) {
          leaf = arguments.selectArguments(tree.readRows(position, end));
          leafStart = position;
          groupIndexes = ArrayGrowth.ensureLength(groupIndexes, leaf.getRowCount());
        }
        int count = (int) (Math.min(frameEnd, leafStart + leaf.getRowCount()) - position);
        accumulator.addRows(groupIndexes, leaf.slice((int) (position - leafStart), count));
        position += count;
      }
    }
  }
}
