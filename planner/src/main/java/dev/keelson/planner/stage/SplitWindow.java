package dev.keelson.planner.stage;

import dev.keelson.planner.logical.AggregateSteps;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.RangeIndexNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.protocol.plan.WindowContext;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Computes a window over partitions that are too large for one task. The rows are divided into
 * ranges of the window's order. Each range also receives the rows of a {@link WindowContext}, which
 * represent the rest of its partitions, and which are dropped after the window.
 */
final class SplitWindow {
  private static final Expression ZERO = Expressions.createLiteral(0, Expressions.BIGINT);
  private static final Expression ONE = Expressions.createLiteral(1, Expressions.BIGINT);

  private final WindowNode window;
  private final List<WindowCallReach> reaches;

  private SplitWindow(WindowNode window, List<WindowCallReach> reaches) {
    this.window = window;
    this.reaches = reaches;
  }

  /** Returns nothing unless {@code node} is a window whose partitions can be divided. */
  static Optional<SplitWindow> analyzeWindow(LogicalNode node) {
    WindowNode window = node.getOperator().getWindow();
    List<WindowCallReach> reaches =
        window.getCallsList().stream()
            .flatMap(call -> WindowCallReach.findReach(window, call).stream())
            .toList();
    return Optional.of(new SplitWindow(window, reaches))
        .filter(
            split ->
                reaches.size() == window.getCallsCount()
                    && split.listRangeKeys().size() > window.getPartitionColumnsCount());
  }

  List<SortKey> listRangeKeys() {
    List<SortKey> keys = new ArrayList<>();
    window.getPartitionColumnsList().forEach(column -> keys.add(Nodes.createSortKey(column)));
    keys.addAll(window.getOrderList());
    return needsAllPeers() ? keys : Nodes.concatenate(keys, window.getTieBreakersList());
  }

  private boolean needsAllPeers() {
    return reaches.stream().anyMatch(WindowCallReach::needsAllPeers);
  }

  private boolean hasRanks() {
    return reaches.stream().anyMatch(reach -> reach.kind() == WindowCallReach.Kind.RANK);
  }

  /**
   * Returns a node that emits what the window emits for {@code input}.
   *
   * @param sample has the columns of {@link #listRangeKeys}
   * @param ranges has the range count and any sample filter
   */
  LogicalNode createPlan(LogicalNode input, LogicalNode sample, RangeIndexNode.Builder ranges) {
    WindowContext.Builder context =
        ranges
            .addAllKeys(listRangeKeys())
            .getWindowContextBuilder()
            .setPartitionKeyCount(window.getPartitionColumnsCount())
            .addAllTieBreakers(needsAllPeers() ? window.getTieBreakersList() : List.of());
    List<Expression> columns = input.getColumns();
    WindowNode.Builder rangeWindow = window.toBuilder();
    for (int index = 0; index < reaches.size(); index++) {
      WindowCallReach reach = reaches.get(index);
      context
          .addAllDistantRows(reach.distantRows())
          .setPrecedingRowCount(Math.max(context.getPrecedingRowCount(), reach.precedingRowCount()))
          .setFollowingRowCount(
              Math.max(context.getFollowingRowCount(), reach.followingRowCount()));
      AggregateCall function = AggregateSteps.widenSum(window.getCalls(index).getFunction());
      if (reach.kind() == WindowCallReach.Kind.SUMMARY) {
        function = addSummaryColumn(function, columns);
        context.addSummaries(function);
      }
      rangeWindow.getCallsBuilder(index).setFunction(function);
    }
    if (hasRanks()) {
      context.addSummaries(
          addSummaryColumn(
              Nodes.createAggregateCall(BuiltInAggregate.COUNT, Expressions.BIGINT, List.of()),
              columns));
    }
    LogicalNode indexed =
        RangePartitioning.addRangeIndex(input.addProject(columns), sample, ranges);
    return computeRanges(indexed, ranges.getRangeCount(), rangeWindow, input.getColumns());
  }

  /**
   * Appends a column with the result of {@code function} for each single row, and returns the call
   * that combines such results.
   */
  private static AggregateCall addSummaryColumn(AggregateCall function, List<Expression> columns) {
    BuiltInAggregate name = BuiltInAggregate.getFunction(function);
    TypeDescriptor type = function.getResultType();
    Expression value = ONE;
    if (function.getArgumentColumnsCount() > 0) {
      Expression argument = columns.get(function.getArgumentColumns(0));
      value =
          name == BuiltInAggregate.COUNT
              ? createCall(
                  BuiltInScalar.CASE,
                  Expressions.createCall(BuiltInScalar.IS_NULL, Expressions.BOOLEAN, argument),
                  ZERO,
                  ONE)
              : Expressions.createCast(argument, type);
    }
    columns.add(value);
    return Nodes.createAggregateCall(
        name == BuiltInAggregate.COUNT ? BuiltInAggregate.SUM : name,
        type,
        List.of(Expressions.createColumn(columns.size() - 1, type)));
  }

  /**
   * The last columns of {@code indexed} are any row count for the ranks, the side and the range.
   */
  private LogicalNode computeRanges(
      LogicalNode indexed,
      int rangeCount,
      WindowNode.Builder rangeWindow,
      List<Expression> outputs) {
    List<Expression> columns = indexed.getColumns();
    Expression side = columns.get(columns.size() - 2);
    rangeWindow.addPartitionColumns(columns.size() - 1);
    if (hasRanks()) {
      Expression rowCount = columns.get(columns.size() - 3);
      columns.set(rowCount.getColumnIndex(), countOmittedRows(rowCount, side));
      rangeWindow
          .addCallsBuilder()
          .setFunction(
              Nodes.createAggregateCall(
                  BuiltInAggregate.SUM, Expressions.BIGINT, List.of(rowCount)))
          .setFrameEnd(FrameBound.newBuilder().setKind(FrameBound.Kind.UNBOUNDED_FOLLOWING));
    }
    // The exchange does not store its partition column, so the range index is passed twice.
    columns.add(columns.getLast());
    LogicalNode results =
        Nodes.createWindow(
            RangePartitioning.addRangeExchange(indexed.addProject(columns), rangeCount),
            rangeWindow);
    for (int index = 0; index < reaches.size(); index++) {
      Expression result = results.getColumn(indexed.getColumnCount() + index);
      if (reaches.get(index).kind() == WindowCallReach.Kind.RANK) {
        Expression omittedRowCount = results.getColumns().getLast();
        result =
            createCall(
                BuiltInScalar.ADD,
                result,
                createCall(BuiltInScalar.COALESCE, omittedRowCount, ZERO));
      }
      outputs.add(
          Expressions.createCast(result, window.getCalls(index).getFunction().getResultType()));
    }
    Expression.Builder isOwnRow =
        Expressions.compareWithInteger(BuiltInScalar.EQUAL, side, 0).toBuilder();
    // The estimates do not count the context rows that this drops.
    isOwnRow.getCallBuilder().setSelectivity(1);
    return results.addProject(List.of(isOwnRow.build()), outputs);
  }

  /**
   * Returns a value whose sum over a range's partition is the count of the preceding rows of which
   * the range has no copy.
   */
  private static Expression countOmittedRows(Expression rowCount, Expression side) {
    return createCall(
        BuiltInScalar.CASE,
        Expressions.compareWithInteger(BuiltInScalar.EQUAL, side, -1),
        createCall(BuiltInScalar.SUBTRACT, createCall(BuiltInScalar.COALESCE, rowCount, ZERO), ONE),
        Expressions.createNull(Expressions.BIGINT));
  }

  private static Expression createCall(BuiltInScalar function, Expression... arguments) {
    return Expressions.createCall(function, Expressions.BIGINT, arguments);
  }
}
