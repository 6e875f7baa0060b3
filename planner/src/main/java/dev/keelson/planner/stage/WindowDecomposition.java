package dev.keelson.planner.stage;

import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.execution.window.WindowOperator;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Restates the calls of a window that have no {@link WindowCallReach}. NTILE, PERCENT_RANK and
 * CUME_DIST are formulas over ranks and counts. An aggregate of a whole partition is an aggregation
 * and a join, and so is DENSE_RANK, which numbers the distinct keys.
 */
final class WindowDecomposition {
  private static final Set<BuiltInAggregate> RESTATED_FUNCTIONS =
      Set.of(
          BuiltInAggregate.NTILE,
          BuiltInAggregate.PERCENT_RANK,
          BuiltInAggregate.CUME_DIST,
          BuiltInAggregate.DENSE_RANK);
  private static final Expression ONE = Expressions.createLiteral(1, Expressions.BIGINT);

  private final WindowNode window;
  private final LogicalNode input;

  /** The calls of the window that remains. */
  private final List<WindowCall> calls = new ArrayList<>();

  private WindowDecomposition(WindowNode window, LogicalNode input) {
    this.window = window;
    this.input = input;
  }

  static boolean canDecompose(WindowNode window) {
    return window.getCallsList().stream().anyMatch(call -> !hasReach(window, call))
        && window.getCallsList().stream()
            .allMatch(
                call ->
                    hasReach(window, call)
                        || isPartitionAggregate(window, call)
                        || (window.getOrderCount() > 0
                            && RESTATED_FUNCTIONS.contains(getFunction(call))));
  }

  /**
   * Returns a node that emits what {@code window} emits for {@code input}.
   *
   * @param splitter divides a window node whose calls all have a reach
   */
  static LogicalNode createPlan(
      WindowNode window, LogicalNode input, UnaryOperator<LogicalNode> splitter) {
    return new WindowDecomposition(window, input).createPlan(splitter);
  }

  private LogicalNode createPlan(UnaryOperator<LogicalNode> splitter) {
    List<WindowCall> aggregates = new ArrayList<>();
    Map<WindowCall, Expression> results = new HashMap<>();
    for (WindowCall call : window.getCallsList()) {
      // Without an order, a join is faster than a sort even for a call that has a reach.
      if (isPartitionAggregate(window, call)
          && (window.getOrderCount() == 0 || !hasReach(window, call))) {
        aggregates.add(call);
      } else if (getFunction(call) != BuiltInAggregate.DENSE_RANK) {
        results.put(call, restateCall(call));
      }
    }
    LogicalNode rows =
        calls.isEmpty()
            ? input
            : splitter.apply(
                Nodes.createWindow(input, window.toBuilder().clearCalls().addAllCalls(calls)));
    if (!aggregates.isEmpty()) {
      List<Integer> keys = window.getPartitionColumnsList();
      List<AggregateCall> functions = aggregates.stream().map(WindowCall::getFunction).toList();
      rows =
          Joins.joinGroups(
              JoinNode.Type.LEFT, rows, keys, Nodes.createAggregate(input, keys, functions));
      for (int index = 0; index < aggregates.size(); index++) {
        results.put(
            aggregates.get(index),
            rows.getColumn(rows.getColumnCount() - aggregates.size() + index));
      }
    }
    if (!results.keySet().containsAll(window.getCallsList())) {
      rows = joinDenseRanks(rows, splitter);
    }
    List<Expression> outputs = input.getColumns();
    for (WindowCall call : window.getCallsList()) {
      outputs.add(
          Expressions.createCast(
              results.getOrDefault(call, rows.getColumns().getLast()),
              call.getFunction().getResultType()));
    }
    return rows.addProject(List.of(), outputs);
  }

  private LogicalNode joinDenseRanks(LogicalNode rows, UnaryOperator<LogicalNode> splitter) {
    List<Integer> keys = new ArrayList<>(window.getPartitionColumnsList());
    window.getOrderList().forEach(key -> Nodes.findOrAdd(keys, key.getColumnIndex()));
    WindowNode.Builder numbering =
        WindowNode.newBuilder()
            .addAllPartitionColumns(Nodes.listRange(0, window.getPartitionColumnsCount()))
            .addAllOrder(Nodes.remapSortKeys(window.getOrderList(), keys::indexOf))
            .addCalls(createCall(BuiltInAggregate.RANK, FrameBound.Kind.CURRENT_ROW));
    LogicalNode distinctKeys = Nodes.createAggregate(input, keys, List.of());
    return Joins.joinGroups(
        JoinNode.Type.LEFT,
        rows,
        keys,
        splitter.apply(Nodes.createWindow(distinctKeys, numbering)));
  }

  /** Returns the result of {@code call} over the columns of the remaining window. */
  private Expression restateCall(WindowCall call) {
    return switch (getFunction(call)) {
      case NTILE -> computeTile(input.getColumn(call.getFunction().getArgumentColumns(0)));
      case PERCENT_RANK ->
          divideCounts(
              combine(BuiltInScalar.SUBTRACT, addRank(BuiltInAggregate.RANK), ONE),
              combine(
                  BuiltInScalar.GREATEST,
                  combine(BuiltInScalar.SUBTRACT, addRowCount(), ONE),
                  ONE));
      case CUME_DIST -> divideCounts(addRank(BuiltInAggregate.COUNT), addRowCount());
      default -> addCall(call);
    };
  }

  /** The first tiles have one row more than the others. */
  private Expression computeTile(Expression argument) {
    Expression tileCount = Expressions.createCast(argument, Expressions.BIGINT);
    Expression index = combine(BuiltInScalar.SUBTRACT, addRank(BuiltInAggregate.ROW_NUMBER), ONE);
    Expression smallSize = combine(BuiltInScalar.DIV, addRowCount(), tileCount);
    Expression largeSize = combine(BuiltInScalar.ADD, smallSize, ONE);
    Expression largeCount = combine(BuiltInScalar.MOD, addRowCount(), tileCount);
    Expression isInLargeTile =
        Expressions.createCall(
            BuiltInScalar.LESS,
            Expressions.BOOLEAN,
            index,
            combine(BuiltInScalar.MULTIPLY, largeCount, largeSize));
    Expression tileIndex =
        combine(
            BuiltInScalar.CASE,
            isInLargeTile,
            combine(BuiltInScalar.DIV, index, largeSize),
            combine(
                BuiltInScalar.DIV, combine(BuiltInScalar.SUBTRACT, index, largeCount), smallSize));
    return combine(BuiltInScalar.ADD, tileIndex, ONE);
  }

  private Expression addRank(BuiltInAggregate function) {
    return addCall(createCall(function, FrameBound.Kind.CURRENT_ROW));
  }

  private Expression addRowCount() {
    return addCall(createCall(BuiltInAggregate.COUNT, FrameBound.Kind.UNBOUNDED_FOLLOWING));
  }

  private Expression addCall(WindowCall call) {
    return Expressions.createColumn(
        input.getColumnCount() + Nodes.findOrAdd(calls, call), call.getFunction().getResultType());
  }

  private static WindowCall createCall(BuiltInAggregate function, FrameBound.Kind frameEnd) {
    return WindowCall.newBuilder()
        .setFunction(Nodes.createAggregateCall(function, Expressions.BIGINT, List.of()))
        .setFrameEnd(FrameBound.newBuilder().setKind(frameEnd))
        .build();
  }

  private static Expression combine(BuiltInScalar function, Expression... arguments) {
    return Expressions.createCall(function, Expressions.BIGINT, arguments);
  }

  private static Expression divideCounts(Expression dividend, Expression divisor) {
    return Expressions.createCall(
        BuiltInScalar.DIVIDE,
        Expressions.DOUBLE,
        Expressions.createCast(dividend, Expressions.DOUBLE),
        Expressions.createCast(divisor, Expressions.DOUBLE));
  }

  private static boolean hasReach(WindowNode window, WindowCall call) {
    return WindowCallReach.findReach(window, call).isPresent();
  }

  private static boolean isPartitionAggregate(WindowNode window, WindowCall call) {
    boolean isOnePeerGroup =
        window.getOrderCount() == 0 && call.getFrameUnit() != WindowCall.FrameUnit.ROWS;
    return !WindowOperator.isWindowFunction(getFunction(call))
        && AggregateFunctions.isDecomposable(
            call.getFunction().toBuilder().clearIsDistinct().build())
        && AggregateFunctions.isSupported(
            getFunction(call), TypeCodec.decodeTypes(call.getFunction().getArgumentTypesList()))
        && call.getExclusion() == WindowCall.Exclusion.EXCLUDE_NO_OTHER
        && Stream.of(call.getFrameStart(), call.getFrameEnd())
            .allMatch(
                bound ->
                    !bound.hasOffset()
                        && (isOnePeerGroup || bound.getKind() != FrameBound.Kind.CURRENT_ROW));
  }

  private static BuiltInAggregate getFunction(WindowCall call) {
    return BuiltInAggregate.getFunction(call.getFunction());
  }
}
