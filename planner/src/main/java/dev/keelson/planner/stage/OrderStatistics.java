package dev.keelson.planner.stage;

import dev.keelson.columnar.LongColumn;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.execution.aggregation.OrderedStage;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.RangeIndexNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.TopRankNode;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Computes the percentiles and modes of groups that are too large for one task, with the same
 * results. A mode is the top row of the counts per value. For a percentile, the rows are counted
 * per sampled range of their values, and only those in the range of its position are sorted.
 */
final class OrderStatistics {
  private static final int MAX_RANGE_COUNT = 1024;
  private static final int MIN_RANGE_ROWS = 16;

  /** Covers the rounding of a position, and the next value, which an interpolation reads. */
  private static final int POSITION_MARGIN = 3;

  /** The rows of a call are the values that are not NULL and pass the filter, in this order. */
  private record ValueSet(SortKey order, Optional<Integer> filterColumn, boolean isMode) {
    static ValueSet fromCall(AggregateCall call) {
      return new ValueSet(
          OrderedStage.getOrder(call).getFirst(),
          Optional.of(call.getFilterColumn()).filter(_ -> call.hasFilterColumn()),
          BuiltInAggregate.getFunction(call) == BuiltInAggregate.MODE);
    }
  }

  private final LogicalNode input;
  private final List<Integer> keys;
  private final List<Integer> keyIndexes;
  private final double rowCount;

  private OrderStatistics(LogicalNode input, List<Integer> keys, double rowCount) {
    this.input = input;
    this.keys = keys;
    this.keyIndexes = Nodes.listRange(0, keys.size());
    this.rowCount = rowCount;
  }

  /** Returns whether there are such calls, and all other calls can be divided too. */
  static boolean canSplit(AggregateNode aggregate) {
    return aggregate.getCallsList().stream().anyMatch(OrderStatistics::isOrderStatistic)
        && aggregate.getCallsList().stream()
            .allMatch(
                call ->
                    isOrderStatistic(call)
                        || AggregateFunctions.isDecomposable(
                            call.toBuilder().clearIsDistinct().build()));
  }

  private static boolean isOrderStatistic(AggregateCall call) {
    List<Integer> arguments = call.getArgumentColumnsList();
    return !call.getIsDistinct()
        && switch (BuiltInAggregate.getFunction(call)) {
          case MEDIAN, MODE -> true;
          case PERCENTILE_CONT, PERCENTILE_DISC ->
              arguments.size() == 2
                  && call.getOrderCount() == 1
                  && call.getOrder(0).getColumnIndex() == arguments.getLast();
          default -> false;
        };
  }

  /** Returns a node that emits what {@code aggregate} emits for {@code input}. */
  static LogicalNode createPlan(AggregateNode aggregate, LogicalNode input, double rowCount) {
    OrderStatistics statistics =
        new OrderStatistics(input, aggregate.getKeyColumnsList(), rowCount);
    // The calls in the order of their results, which follow the keys in `groups`.
    List<AggregateCall> computedCalls = new ArrayList<>(List.of(createCount()));
    Map<ValueSet, List<AggregateCall>> callsBySet = new LinkedHashMap<>();
    for (AggregateCall call : aggregate.getCallsList()) {
      if (isOrderStatistic(call)) {
        Nodes.findOrAdd(
            callsBySet.computeIfAbsent(ValueSet.fromCall(call), _ -> new ArrayList<>()), call);
      } else {
        computedCalls.add(call);
      }
    }
    LogicalNode groups = Nodes.createAggregate(input, statistics.keys, computedCalls);
    for (Map.Entry<ValueSet, List<AggregateCall>> entry : callsBySet.entrySet()) {
      LogicalNode results =
          entry.getKey().isMode
              ? statistics.computeMode(entry.getKey(), entry.getValue().size())
              : statistics.computePercentiles(entry.getKey(), entry.getValue());
      groups = Joins.joinGroups(JoinNode.Type.LEFT, groups, statistics.keyIndexes, results);
      computedCalls.addAll(entry.getValue());
    }
    List<Expression> outputs =
        new ArrayList<>(groups.getColumns().subList(0, statistics.keys.size()));
    for (AggregateCall call : aggregate.getCallsList()) {
      outputs.add(groups.getColumn(statistics.keys.size() + computedCalls.indexOf(call)));
    }
    return groups.addProject(List.of(), outputs);
  }

  private static AggregateCall createCount() {
    return Nodes.createAggregateCall(BuiltInAggregate.COUNT, Expressions.BIGINT, List.of());
  }

  /** Returns the given columns of the rows of {@code set}. */
  private LogicalNode selectRows(ValueSet set, List<Integer> columns) {
    List<Expression> conjuncts = new ArrayList<>();
    conjuncts.add(
        Expressions.createCall(
            BuiltInScalar.IS_NOT_NULL,
            Expressions.BOOLEAN,
            input.getColumn(set.order.getColumnIndex())));
    set.filterColumn.map(input::getColumn).ifPresent(conjuncts::add);
    return input.addProject(conjuncts, columns.stream().map(input::getColumn).toList());
  }

  /** Returns the keys, and then the least of the most frequent values once per call. */
  private LogicalNode computeMode(ValueSet set, int callCount) {
    LogicalNode rows =
        selectRows(set, Nodes.concatenate(keys, List.of(set.order.getColumnIndex())));
    LogicalNode counts =
        Nodes.createAggregate(
            rows, Nodes.listRange(0, rows.getColumnCount()), List.of(createCount()));
    TopRankNode.Builder topRank =
        TopRankNode.newBuilder()
            .addAllPartitionColumns(keyIndexes)
            .addOrder(Nodes.createSortKey(keys.size() + 1).toBuilder().setIsDescending(true))
            .addOrder(Nodes.createSortKey(keys.size()))
            .setLimit(1);
    return LogicalNode.create(
            PlanNode.newBuilder().setTopRank(topRank),
            Nodes.concatenate(counts.getTypes(), List.of(Expressions.BIGINT)),
            counts)
        .selectColumns(Nodes.concatenate(keyIndexes, Collections.nCopies(callCount, keys.size())));
  }

  /** Returns the keys, and then the result of each call. */
  private LogicalNode computePercentiles(ValueSet set, List<AggregateCall> calls) {
    int valueColumn = keys.size();
    List<Integer> columns = Nodes.concatenate(keys, List.of(set.order.getColumnIndex()));
    List<SortKey> sampleKeys =
        Nodes.concatenate(keys.stream().map(Nodes::createSortKey).toList(), List.of(set.order));
    int rangeCount = Math.clamp((long) rowCount / MIN_RANGE_ROWS, 2, MAX_RANGE_COUNT);
    LogicalNode sample =
        RangePartitioning.createSample(
            selectRows(set, Nodes.listRange(0, input.getColumnCount())),
            sampleKeys,
            rowCount,
            rangeCount);
    List<SortKey> rangeKeys =
        new ArrayList<>(keyIndexes.stream().map(Nodes::createSortKey).toList());
    rangeKeys.add(set.order.toBuilder().setColumnIndex(valueColumn).build());
    // The fraction of a call is a literal, which by now is a column.
    List<Optional<Integer>> fractionColumns = new ArrayList<>();
    for (AggregateCall call : calls) {
      fractionColumns.add(
          Optional.of(call.getArgumentColumns(0))
              .filter(_ -> call.getArgumentColumnsCount() == 2)
              .map(column -> Nodes.findOrAdd(columns, column)));
    }
    LogicalNode rows =
        RangePartitioning.addRangeIndex(
            selectRows(set, columns),
            sample,
            RangeIndexNode.newBuilder().addAllKeys(rangeKeys).setRangeCount(rangeCount));
    List<Integer> rangeColumns = Nodes.concatenate(keyIndexes, List.of(columns.size()));
    LogicalNode selectedRows =
        Joins.joinGroups(
            JoinNode.Type.INNER,
            rows,
            rangeColumns,
            selectRanges(rows, rangeColumns, fractionColumns));
    List<AggregateCall> selections = new ArrayList<>();
    int countColumn = rows.getColumnCount();
    for (AggregateCall call : calls) {
      int fractionColumn = countColumn + 2 + 2 * selections.size();
      List<Integer> arguments = List.of(fractionColumn, countColumn, countColumn + 1, valueColumn);
      BuiltInAggregate function = BuiltInAggregate.getFunction(call);
      selections.add(
          call.toBuilder()
              .setFunctionName(
                  (function == BuiltInAggregate.MEDIAN
                          ? BuiltInAggregate.PERCENTILE_CONT
                          : function)
                      .getPlanName())
              .clearArgumentColumns()
              .addAllArgumentColumns(arguments)
              .clearArgumentTypes()
              .addAllArgumentTypes(arguments.stream().map(selectedRows.getTypes()::get).toList())
              .clearOrder()
              .addOrder(rangeKeys.getLast())
              .setFilterColumn(fractionColumn + 1)
              .build());
    }
    return Nodes.createAggregate(selectedRows, keyIndexes, selections);
  }

  /**
   * Returns the ranges that some call needs: the keys and the range index, the count of the group's
   * values before the range and in all, and per call its fraction and whether it needs the range.
   */
  private LogicalNode selectRanges(
      LogicalNode rows, List<Integer> rangeColumns, List<Optional<Integer>> fractionColumns) {
    List<AggregateCall> calls = new ArrayList<>(List.of(createCount()));
    Expression half = Expressions.createLiteral(LongColumn.encodeDouble(0.5), Expressions.DOUBLE);
    List<Expression> fractions = new ArrayList<>();
    for (Optional<Integer> column : fractionColumns) {
      Optional<AggregateCall> call =
          column
              .map(rows::getColumn)
              .map(
                  value ->
                      Nodes.createAggregateCall(
                          BuiltInAggregate.MIN, value.getType(), List.of(value)));
      fractions.add(
          call.map(
                  found ->
                      Expressions.createColumn(
                          rangeColumns.size() + Nodes.findOrAdd(calls, found),
                          found.getResultType()))
              .orElse(half));
    }
    LogicalNode counts = Nodes.createAggregate(rows, rangeColumns, calls);
    Expression count = counts.getColumn(rangeColumns.size());
    WindowNode.Builder window =
        WindowNode.newBuilder()
            .addAllPartitionColumns(keyIndexes)
            .addOrder(Nodes.createSortKey(keys.size()));
    for (FrameBound.Kind end :
        List.of(FrameBound.Kind.CURRENT_ROW, FrameBound.Kind.UNBOUNDED_FOLLOWING)) {
      window
          .addCallsBuilder()
          .setFunction(
              Nodes.createAggregateCall(BuiltInAggregate.SUM, Expressions.BIGINT, List.of(count)))
          .setFrameEnd(FrameBound.newBuilder().setKind(end));
    }
    LogicalNode sums = Nodes.createWindow(counts, window);
    Expression end = sums.getColumn(counts.getColumnCount());
    Expression total = sums.getColumns().getLast();
    Expression start =
        Expressions.createCall(BuiltInScalar.SUBTRACT, Expressions.BIGINT, end, count);
    List<Expression> outputs = new ArrayList<>(sums.getColumns().subList(0, rangeColumns.size()));
    outputs.addAll(List.of(start, total));
    List<Expression> selections = new ArrayList<>();
    for (Expression fraction : fractions) {
      selections.add(isNearPosition(start, end, total, fraction));
      outputs.addAll(List.of(fraction, selections.getLast()));
    }
    return sums.addProject(List.of(Expressions.combineDisjuncts(selections)), outputs);
  }

  /** An invalid fraction selects the first or the last range, so that its call fails as usual. */
  private static Expression isNearPosition(
      Expression start, Expression end, Expression total, Expression fraction) {
    BiFunction<BuiltInScalar, List<Expression>, Expression> compute =
        (function, operands) ->
            Expressions.createCall(
                function,
                Expressions.DOUBLE,
                operands.stream()
                    .map(value -> Expressions.createCast(value, Expressions.DOUBLE))
                    .toList());
    LongFunction<Expression> createNumber =
        value -> Expressions.createLiteral(value, Expressions.BIGINT);
    Expression validFraction =
        compute.apply(
            BuiltInScalar.LEAST,
            List.of(
                compute.apply(BuiltInScalar.GREATEST, List.of(fraction, createNumber.apply(0))),
                createNumber.apply(1)));
    Expression position = compute.apply(BuiltInScalar.MULTIPLY, List.of(validFraction, total));
    return Expressions.combineConjuncts(
        Stream.of(List.of(start, position), List.of(position, end))
            .map(
                pair ->
                    Expressions.createCall(
                        BuiltInScalar.LESS,
                        Expressions.BOOLEAN,
                        compute.apply(BuiltInScalar.SUBTRACT, pair),
                        Expressions.createLiteral(
                            LongColumn.encodeDouble(POSITION_MARGIN), Expressions.DOUBLE)))
            .toList());
  }
}
