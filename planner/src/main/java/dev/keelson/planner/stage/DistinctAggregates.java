package dev.keelson.planner.stage;

import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.planner.logical.AggregateSteps;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;

/**
 * Rewrites an aggregation with DISTINCT calls into a grouping by its keys and each set of their
 * arguments, and an aggregation of those groups. Both have a partial step, so few or hot keys still
 * use all slots.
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
    if (!canSplit(aggregate) || aggregate.getHighCardinalityKeysCount() > 0) {
      return false;
    }
    aggregateTwice(node);
    return true;
  }

  /** Returns what determines the rows that a DISTINCT call aggregates. */
  private static AggregateCall getArgumentSet(AggregateCall call) {
    return call.toBuilder().clearFunctionName().clearResultType().build();
  }

  /**
   * Returns the groups of the keys and one set of arguments, with the results of {@code calls}. The
   * arguments are NULL where the set's FILTER fails.
   */
  private static LogicalNode groupByArguments(
      LogicalNode node, AggregateCall set, List<AggregateCall> calls) {
    LogicalNode input = node.getInput(0);
    List<Expression> columns = input.getColumns();
    List<Integer> groupColumns =
        new ArrayList<>(node.getOperator().getAggregate().getKeyColumnsList());
    List<Integer> outputs = new ArrayList<>(Nodes.listRange(0, groupColumns.size()));
    Expression filter =
        set.hasFilterColumn() ? input.getColumn(set.getFilterColumn()) : Expressions.TRUE;
    for (int argument : set.getArgumentColumnsList()) {
      int column =
          Nodes.findOrAdd(columns, Expressions.maskValue(input.getColumn(argument), filter));
      outputs.add(Nodes.findOrAdd(groupColumns, column));
    }
    outputs.addAll(Nodes.listRange(groupColumns.size(), groupColumns.size() + calls.size()));
    return Nodes.createAggregate(input.addProject(columns), groupColumns, calls)
        .setName(node.getName())
        .selectColumns(outputs);
  }

  /**
   * Returns the rows of all groupings: the keys, then each one's columns, which are NULL in the
   * others.
   */
  private static LogicalNode combineGroupings(List<LogicalNode> groupings, int keyCount) {
    List<LogicalNode> inputs = new ArrayList<>();
    for (LogicalNode grouping : groupings) {
      List<Expression> outputs = new ArrayList<>(grouping.getColumns().subList(0, keyCount));
      for (LogicalNode other : groupings) {
        for (Expression column : other.getColumns().subList(keyCount, other.getColumnCount())) {
          outputs.add(other.equals(grouping) ? column : Expressions.createNull(column.getType()));
        }
      }
      inputs.add(grouping.addProject(outputs));
    }
    return Nodes.createUnion(inputs);
  }

  private static void aggregateTwice(LogicalNode node) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    int keyCount = aggregate.getKeyColumnsCount();
    List<AggregateCall> innerCalls =
        aggregate.getCallsList().stream()
            .filter(call -> !call.getIsDistinct())
            .map(AggregateSteps::widenSum)
            .toList();
    List<AggregateCall> sets =
        aggregate.getCallsList().stream()
            .filter(AggregateCall::getIsDistinct)
            .map(DistinctAggregates::getArgumentSet)
            .distinct()
            .toList();
    // The last grouping also computes the calls without DISTINCT.
    LogicalNode groups =
        combineGroupings(
                sets.stream()
                    .map(
                        set ->
                            groupByArguments(
                                node, set, set.equals(sets.getLast()) ? innerCalls : List.of()))
                    .toList(),
                keyCount)
            .setName(node.getName());
    List<AggregateCall> outerCalls = new ArrayList<>();
    int innerColumn = groups.getColumnCount() - innerCalls.size();
    for (AggregateCall call : aggregate.getCallsList()) {
      if (call.getIsDistinct()) {
        int start =
            keyCount
                + sets.subList(0, sets.indexOf(getArgumentSet(call))).stream()
                    .mapToInt(AggregateCall::getArgumentColumnsCount)
                    .sum();
        outerCalls.add(
            call.toBuilder()
                .clearIsDistinct()
                .clearFilterColumn()
                .clearArgumentColumns()
                .addAllArgumentColumns(
                    Nodes.listRange(start, start + call.getArgumentColumnsCount()))
                .build());
      } else {
        BuiltInAggregate function =
            BuiltInAggregate.getFunction(call) == BuiltInAggregate.COUNT
                ? BuiltInAggregate.SUM
                : BuiltInAggregate.getFunction(call);
        outerCalls.add(
            Nodes.createAggregateCall(
                function, call.getResultType(), List.of(groups.getColumn(innerColumn++))));
      }
    }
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
          case SUM -> AggregateSteps.canSumTwice(call);
          default -> false;
        };
  }
}
