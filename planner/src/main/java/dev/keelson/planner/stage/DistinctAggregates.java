package dev.keelson.planner.stage;

import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.ExpandNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Rewrites an aggregation with DISTINCT calls into a grouping by its keys and their arguments, and
 * an aggregation of those groups. Both have a partial step, so few or hot keys still use all slots.
 */
final class DistinctAggregates {
  private DistinctAggregates() {}

  /** Returns whether there are DISTINCT calls, and the rewrite keeps every bit of the result. */
  static boolean canSplit(AggregateNode aggregate) {
    return aggregate.getCallsList().stream().anyMatch(AggregateCall::getIsDistinct)
        && aggregate.getCallsList().stream().allMatch(DistinctAggregates::canAggregateTwice);
  }

  /**
   * Returns whether it rewrote {@code node}. With many groups, one shuffle by the keys is cheaper.
   */
  static boolean splitAggregate(LogicalNode node) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    List<AggregateCall> calls = aggregate.getCallsList();
    if (!canSplit(aggregate) || aggregate.getHighCardinalityKeysCount() > 0) {
      return false;
    }
    List<AggregateCall> distinctSets =
        calls.stream()
            .filter(AggregateCall::getIsDistinct)
            .map(DistinctAggregates::getArgumentSet)
            .distinct()
            .toList();
    if (distinctSets.size() > 1 || distinctSets.getFirst().hasFilterColumn()) {
      expandRows(node, distinctSets);
    }
    aggregateTwice(node);
    return true;
  }

  /** Returns what determines the rows that a DISTINCT call aggregates. */
  private static AggregateCall getArgumentSet(AggregateCall call) {
    return call.toBuilder().clearFunctionName().clearResultType().build();
  }

  /**
   * Repeats each row once per argument set, with NULL for the other sets and where a FILTER fails.
   * The first copy also has the arguments of the calls without DISTINCT.
   */
  private static void expandRows(LogicalNode node, List<AggregateCall> sets) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    LogicalNode input = node.getInput(0);
    List<List<Expression>> copies = new ArrayList<>();
    sets.forEach(_ -> copies.add(input.getColumns()));
    Map<AggregateCall, List<Integer>> setColumns = new HashMap<>();
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : aggregate.getCallsList()) {
      Expression filter =
          call.hasFilterColumn() ? input.getColumn(call.getFilterColumn()) : Expressions.TRUE;
      AggregateCall.Builder copy = call.toBuilder();
      if (call.getIsDistinct()) {
        copy.clearFilterColumn()
            .clearArgumentColumns()
            .addAllArgumentColumns(
                setColumns.computeIfAbsent(
                    getArgumentSet(call),
                    set ->
                        set.getArgumentColumnsList().stream()
                            .map(
                                column ->
                                    addColumn(
                                        copies,
                                        sets.indexOf(set),
                                        maskValue(input.getColumn(column), filter)))
                            .toList()));
      } else {
        copy.setFilterColumn(addColumn(copies, 0, filter));
      }
      calls.add(copy.build());
    }
    ExpandNode.Builder expand = ExpandNode.newBuilder();
    copies.forEach(copy -> expand.addProjectionsBuilder().addAllProjections(copy));
    LogicalNode rows =
        LogicalNode.create(
            PlanNode.newBuilder().setExpand(expand),
            Expressions.getTypes(copies.getFirst()),
            input);
    node.replaceWith(Nodes.createAggregate(rows, aggregate.getKeyColumnsList(), calls));
  }

  private static Expression maskValue(Expression value, Expression filter) {
    return filter.equals(Expressions.TRUE)
        ? value
        : Expressions.createCall(
            BuiltInScalar.CASE,
            value.getType(),
            filter,
            value,
            Expressions.createNull(value.getType()));
  }

  /** Appends a column that is NULL except in one copy, and returns its index. */
  private static int addColumn(List<List<Expression>> copies, int copyIndex, Expression value) {
    for (int index = 0; index < copies.size(); index++) {
      copies.get(index).add(index == copyIndex ? value : Expressions.createNull(value.getType()));
    }
    return copies.getFirst().size() - 1;
  }

  /** Expects that in each row the arguments of at most one DISTINCT set are not NULL. */
  private static void aggregateTwice(LogicalNode node) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    List<Integer> groupColumns = new ArrayList<>(aggregate.getKeyColumnsList());
    aggregate.getCallsList().stream()
        .filter(AggregateCall::getIsDistinct)
        .flatMap(call -> call.getArgumentColumnsList().stream())
        .forEach(column -> Nodes.findOrAdd(groupColumns, column));
    List<AggregateCall> innerCalls = new ArrayList<>();
    List<AggregateCall> outerCalls = new ArrayList<>();
    for (AggregateCall call : aggregate.getCallsList()) {
      if (call.getIsDistinct()) {
        outerCalls.add(
            call.toBuilder()
                .clearIsDistinct()
                .clearArgumentColumns()
                .addAllArgumentColumns(
                    call.getArgumentColumnsList().stream().map(groupColumns::indexOf).toList())
                .build());
      } else {
        Expression innerResult =
            Expressions.createColumn(groupColumns.size() + innerCalls.size(), call.getResultType());
        BuiltInAggregate function =
            BuiltInAggregate.getFunction(call) == BuiltInAggregate.COUNT
                ? BuiltInAggregate.SUM
                : BuiltInAggregate.getFunction(call);
        innerCalls.add(call);
        outerCalls.add(
            Nodes.createAggregateCall(function, call.getResultType(), List.of(innerResult)));
      }
    }
    LogicalNode groups =
        Nodes.createAggregate(node.getInput(0), groupColumns, innerCalls).setName(node.getName());
    LogicalNode outer =
        Nodes.createAggregate(
            groups, Nodes.listRange(0, aggregate.getKeyColumnsCount()), outerCalls);
    List<Expression> outputs = outer.getColumns();
    for (int index = 0; index < outerCalls.size(); index++) {
      if (BuiltInAggregate.getFunction(aggregate.getCalls(index)) == BuiltInAggregate.COUNT) {
        // The sum of no counts is NULL.
        Expression count = outputs.get(aggregate.getKeyColumnsCount() + index);
        Expression zero = Expressions.createLiteral(0, count.getType());
        outputs.set(
            count.getColumnIndex(),
            Expressions.createCall(BuiltInScalar.COALESCE, count.getType(), count, zero));
      }
    }
    node.replaceWith(outer.addProject(List.of(), outputs));
  }

  private static boolean canAggregateTwice(AggregateCall call) {
    if (call.getIsDistinct()) {
      return call.getOrderCount() == 0
          && AggregateFunctions.isDecomposable(call.toBuilder().clearIsDistinct().build());
    }
    return call.getClassName().isEmpty()
        && switch (BuiltInAggregate.getFunction(call)) {
          case COUNT, MIN, MAX, BOOL_AND, BOOL_OR -> true;
          case SUM -> !TypeCodec.decodeType(call.getResultType()).isFloatingPoint();
          default -> false;
        };
  }
}
