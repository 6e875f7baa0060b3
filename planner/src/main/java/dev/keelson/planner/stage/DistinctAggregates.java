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
import java.util.Iterator;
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
        && (canAggregateTwice(aggregate) || canMergeStatesTwice(aggregate));
  }

  private static boolean canAggregateTwice(AggregateNode aggregate) {
    return aggregate.getCallsList().stream().allMatch(DistinctAggregates::canAggregateTwice);
  }

  private static boolean canMergeStatesTwice(AggregateNode aggregate) {
    return listArgumentSets(aggregate).size() == 1
        && aggregate.getCallsList().stream()
            .allMatch(
                call ->
                    call.getIsDistinct()
                        ? BuiltInAggregate.getFunction(call) == BuiltInAggregate.COUNT
                            && call.getArgumentColumnsCount() == 1
                            && canAggregateTwice(call)
                        : AggregateFunctions.isDecomposable(call));
  }

  private static List<AggregateCall> listArgumentSets(AggregateNode aggregate) {
    return aggregate.getCallsList().stream()
        .filter(AggregateCall::getIsDistinct)
        .map(DistinctAggregates::getArgumentSet)
        .distinct()
        .toList();
  }

  /**
   * Returns whether it rewrote {@code node}. With many groups, one shuffle by the keys is cheaper,
   * unless {@code inputKeys} already keep equal arguments in one task.
   */
  static boolean splitAggregate(LogicalNode node, HashKeys inputKeys) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    boolean isLocal =
        listArgumentSets(aggregate).stream()
            .allMatch(
                set ->
                    !set.hasFilterColumn()
                        && inputKeys.isCoveredBy(
                            Nodes.concatenate(
                                aggregate.getKeyColumnsList(), set.getArgumentColumnsList())));
    if (!canSplit(aggregate) || (aggregate.getHighCardinalityKeysCount() > 0 && !isLocal)) {
      return false;
    }
    if (canAggregateTwice(aggregate)) {
      aggregateTwice(node);
    } else {
      mergeStatesTwice(node);
    }
    return true;
  }

  /** Returns what determines the rows that a DISTINCT call aggregates. */
  private static AggregateCall getArgumentSet(AggregateCall call) {
    return call.toBuilder().clearFunctionName().clearResultType().build();
  }

  /** Returns whether a call reads NULL arguments, so that it needs a filter to skip other rows. */
  private static boolean needsMarker(AggregateNode aggregate, AggregateCall set) {
    return aggregate.getCallsList().stream()
        .anyMatch(call -> getArgumentSet(call).equals(set) && isConcatenation(call));
  }

  private static boolean isConcatenation(AggregateCall call) {
    BuiltInAggregate function = BuiltInAggregate.getFunction(call);
    return function == BuiltInAggregate.ARRAY_AGG || function == BuiltInAggregate.STRING_AGG;
  }

  /**
   * Returns the groups of the keys and one set of arguments, with the results of {@code calls}. The
   * arguments are NULL where the set's FILTER fails. So is a marker after them, if one is needed.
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
    List<Expression> arguments = new ArrayList<>();
    set.getArgumentColumnsList().forEach(argument -> arguments.add(input.getColumn(argument)));
    if (needsMarker(node.getOperator().getAggregate(), set)) {
      arguments.add(Expressions.TRUE);
    }
    for (Expression argument : arguments) {
      int column = Nodes.findOrAdd(columns, Expressions.maskValue(argument, filter));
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
    List<AggregateCall> sets = listArgumentSets(aggregate);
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
                    .mapToInt(
                        set ->
                            set.getArgumentColumnsCount() + (needsMarker(aggregate, set) ? 1 : 0))
                    .sum();
        int end = start + call.getArgumentColumnsCount();
        AggregateCall.Builder outerCall =
            call.toBuilder()
                .clearIsDistinct()
                .clearFilterColumn()
                .clearArgumentColumns()
                .addAllArgumentColumns(Nodes.listRange(start, end))
                .clearOrder()
                .addAllOrder(
                    Nodes.remapSortKeys(
                        call.getOrderList(),
                        column -> start + call.getArgumentColumnsList().indexOf(column)));
        outerCalls.add(
            (isConcatenation(call) ? outerCall.setFilterColumn(end) : outerCall).build());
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

  /**
   * Passes states instead of results between the groupings, which suits every decomposable call.
   */
  private static void mergeStatesTwice(LogicalNode node) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    AggregateCall set = listArgumentSets(aggregate).getFirst();
    LogicalNode input = node.getInput(0);
    List<Expression> columns = input.getColumns();
    Expression argument =
        Expressions.maskValue(
            input.getColumn(set.getArgumentColumns(0)),
            set.hasFilterColumn() ? input.getColumn(set.getFilterColumn()) : Expressions.TRUE);
    List<Integer> groupColumns = new ArrayList<>(aggregate.getKeyColumnsList());
    int argumentKey = Nodes.findOrAdd(groupColumns, Nodes.findOrAdd(columns, argument));
    List<AggregateCall> innerCalls =
        aggregate.getCallsList().stream().filter(call -> !call.getIsDistinct()).toList();
    LogicalNode partial =
        AggregateSteps.createStep(
                AggregateNode.Step.PARTIAL, input.addProject(columns), groupColumns, innerCalls)
            .setName(node.getName());
    LogicalNode groups =
        AggregateSteps.mergeStates(
                AggregateNode.Step.INTERMEDIATE, partial, groupColumns.size(), innerCalls)
            .setName(node.getName());
    Expression count =
        Expressions.createCall(
            BuiltInScalar.CASE,
            Expressions.BIGINT,
            Expressions.createCall(
                BuiltInScalar.IS_NULL, Expressions.BOOLEAN, groups.getColumn(argumentKey)),
            Expressions.createLiteral(0, Expressions.BIGINT),
            Expressions.createLiteral(1, Expressions.BIGINT));
    List<Expression> states =
        new ArrayList<>(groups.getColumns().subList(0, aggregate.getKeyColumnsCount()));
    Iterator<AggregateCall> mergeCalls =
        groups.getOperator().getAggregate().getCallsList().iterator();
    for (AggregateCall call : aggregate.getCallsList()) {
      if (call.getIsDistinct()) {
        states.add(count);
      } else {
        mergeCalls
            .next()
            .getArgumentColumnsList()
            .forEach(column -> states.add(groups.getColumn(column)));
      }
    }
    node.replaceWith(
        AggregateSteps.mergeStates(
            AggregateNode.Step.FINAL,
            groups.addProject(states),
            aggregate.getKeyColumnsCount(),
            aggregate.getCallsList().stream()
                .map(call -> call.toBuilder().clearIsDistinct().build())
                .toList()));
  }

  private static boolean canAggregateTwice(AggregateCall call) {
    if (call.getIsDistinct() && isConcatenation(call)) {
      return call.getOrderList().stream()
          .allMatch(key -> call.getArgumentColumnsList().contains(key.getColumnIndex()));
    }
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
