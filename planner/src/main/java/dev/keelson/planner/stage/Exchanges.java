package dev.keelson.planner.stage;

import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.planner.logical.AggregateSteps;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.protocol.plan.TopRankNode;
import java.util.ArrayList;
import java.util.List;

/**
 * Inserts an exchange below an operator, after a local step that reduces the rows to exchange. In a
 * logical plan an exchange write emits its input, and stays until its stage is planned.
 */
final class Exchanges {
  private Exchanges() {}

  /**
   * Returns a node that divides {@code input} by {@code keyColumns}, or gathers it if there are
   * none. A {@code partitionCount} of 0 leaves the choice to {@link PartitioningChooser}.
   */
  static LogicalNode addExchange(LogicalNode input, List<Integer> keyColumns, int partitionCount) {
    ExchangeWriteNode.Builder write =
        ExchangeWriteNode.newBuilder()
            .setPartitionCount(keyColumns.isEmpty() ? 1 : partitionCount)
            .addAllHashColumns(keyColumns);
    return LogicalNode.create(
            PlanNode.newBuilder().setExchangeWrite(write), input.getTypes(), input)
        .setName(input.getName());
  }

  /** Returns a node that stores each task's rows as they are, for any later task to read. */
  static LogicalNode addUnpartitionedExchange(LogicalNode input) {
    return LogicalNode.create(
            PlanNode.newBuilder().setExchangeWrite(ExchangeWriteNode.getDefaultInstance()),
            input.getTypes(),
            input)
        .setName(input.getName());
  }

  static boolean isUnpartitioned(ExchangeWriteNode write) {
    return write.equals(ExchangeWriteNode.getDefaultInstance());
  }

  /** Makes the rows of {@code node} that agree on {@code keyColumns} meet in one task. */
  static void distributeInput(LogicalNode node, List<Integer> keyColumns) {
    PlanNode operator = node.getOperator();
    LogicalNode input = node.getInput(0);
    if (operator.hasAggregate()
        && operator.getAggregate().getCallsList().stream()
            .allMatch(AggregateFunctions::isDecomposable)) {
      splitAggregate(node);
      return;
    }
    if (operator.getSort().hasLimit()) {
      SortNode sort = operator.getSort();
      SortNode.Builder localSort =
          sort.toBuilder().clearOffset().setLimit(sort.getOffset() + sort.getLimit());
      input = LogicalNode.create(PlanNode.newBuilder().setSort(localSort), input.getTypes(), input);
    } else if (operator.hasTopRank() && isLocalTopRankUseful(operator.getTopRank())) {
      input = node.copyNode().selectColumns(Nodes.listRange(0, input.getColumnCount()));
    }
    node.setInput(0, addExchange(input.setName(node.getInput(0).getName()), keyColumns, 0));
  }

  /** One row per key is usually deduplication, in which almost every row survives. */
  private static boolean isLocalTopRankUseful(TopRankNode topRank) {
    return topRank.getPartitionColumnsCount() == 0 || topRank.getLimit() > 1;
  }

  private static void splitAggregate(LogicalNode node) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    List<Integer> keyColumns = Nodes.listRange(0, aggregate.getKeyColumnsCount());
    LogicalNode partial =
        AggregateSteps.createStep(
            AggregateNode.Step.PARTIAL,
            node.getInput(0),
            aggregate.getKeyColumnsList(),
            aggregate.getCallsList());
    node.replaceWith(
        AggregateSteps.createStep(
            AggregateNode.Step.FINAL,
            addExchange(partial.setName(node.getName()), keyColumns, 0),
            keyColumns,
            AggregateSteps.listMergeCalls(keyColumns.size(), aggregate.getCallsList())));
  }

  /**
   * Rewrites an aggregation with DISTINCT calls on one argument list into a grouping by the keys
   * and those arguments, and an aggregation of its groups. Both have a partial step.
   *
   * @return false, without a change, if the result could differ in any bit
   */
  static boolean splitDistinctAggregate(LogicalNode node) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    List<AggregateCall> distinctCalls =
        aggregate.getCallsList().stream().filter(AggregateCall::getIsDistinct).toList();
    if (distinctCalls.stream().map(AggregateCall::getArgumentColumnsList).distinct().count() != 1
        || !aggregate.getCallsList().stream().allMatch(Exchanges::canAggregateTwice)) {
      return false;
    }
    List<Integer> groupColumns = new ArrayList<>(aggregate.getKeyColumnsList());
    List<Integer> distinctColumns =
        distinctCalls.getFirst().getArgumentColumnsList().stream()
            .map(column -> Nodes.findOrAdd(groupColumns, column))
            .toList();
    List<AggregateCall> innerCalls = new ArrayList<>();
    List<AggregateCall> outerCalls = new ArrayList<>();
    for (AggregateCall call : aggregate.getCallsList()) {
      if (call.getIsDistinct()) {
        outerCalls.add(
            call.toBuilder()
                .clearIsDistinct()
                .clearArgumentColumns()
                .addAllArgumentColumns(distinctColumns)
                .build());
      } else {
        Expression innerResult =
            Expressions.createColumn(groupColumns.size() + innerCalls.size(), call.getResultType());
        String name = call.getFunctionName().equals("count") ? "sum" : call.getFunctionName();
        innerCalls.add(call);
        outerCalls.add(Nodes.createAggregateCall(name, call.getResultType(), List.of(innerResult)));
      }
    }
    LogicalNode groups =
        Nodes.createAggregate(node.getInput(0), groupColumns, innerCalls).setName(node.getName());
    LogicalNode outer =
        Nodes.createAggregate(
            groups, Nodes.listRange(0, aggregate.getKeyColumnsCount()), outerCalls);
    List<Expression> outputs = outer.getColumns();
    for (int index = 0; index < outerCalls.size(); index++) {
      if (aggregate.getCalls(index).getFunctionName().equals("count")) {
        // The sum of no counts is NULL.
        Expression count = outputs.get(aggregate.getKeyColumnsCount() + index);
        Expression zero = Expressions.createLiteral(0, count.getType());
        outputs.set(
            count.getColumnIndex(),
            Expressions.createCall("coalesce", count.getType(), count, zero));
      }
    }
    node.replaceWith(outer.addProject(List.of(), outputs));
    return true;
  }

  private static boolean canAggregateTwice(AggregateCall call) {
    if (call.getIsDistinct()) {
      return !call.hasFilterColumn()
          && call.getOrderCount() == 0
          && AggregateFunctions.isDecomposable(call.toBuilder().clearIsDistinct().build());
    }
    return call.getClassName().isEmpty()
        && switch (call.getFunctionName()) {
          case "count", "min", "max", "bool_and", "bool_or" -> true;
          case "sum" -> !TypeCodec.decodeType(call.getResultType()).isFloatingPoint();
          default -> false;
        };
  }
}
