package dev.keelson.planner.stage;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.planner.ExchangeLayout;
import java.util.List;

/**
 * Two leaves that divide a hash exchange.
 *
 * @param coldRows keeps the partitioning
 * @param hotRows has the hot partitions, of which any task can read any map's rows
 */
record HotPartitions(LogicalNode coldRows, LogicalNode hotRows) {
  /**
   * Returns whether {@code node} reads a whole hash exchange in which each of its groups has one
   * partition.
   */
  static boolean canDivideInput(RemainingPlan plan, LogicalNode node) {
    LogicalNode input = node.getInput(0);
    return plan.hasLayout(input, ExchangeLayout.Kind.HASH)
        && !plan.isPartialRead(input)
        && HashKeys.decodeKeys(plan.getLayout(input).getKeysList())
            .isCoveredBy(NodePlacer.getGroupingColumns(node.getOperator()));
  }

  static HotPartitions divideInput(RemainingPlan plan, LogicalNode node, List<Integer> partitions) {
    LogicalNode input = node.getInput(0);
    ExchangeLayout.Builder layout =
        plan.getLayout(input).toBuilder().addAllHotPartitions(partitions);
    return new HotPartitions(
        plan.copyRead(input, layout.build()),
        plan.copyRead(input, layout.setKind(ExchangeLayout.Kind.HOT).clearKeys().build())
            .setName(node.getName()));
  }

  /**
   * Corrects the guess that a high-cardinality key spreads an aggregation's rows evenly. The hot
   * partitions are shuffled again, by all keys and DISTINCT arguments, or get {@link
   * OrderStatistics}. Returns whether there are any.
   */
  static boolean splitAggregate(RemainingPlan plan, Sizing sizing, LogicalNode node) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    boolean hasOrderStatistics = OrderStatistics.canSplit(aggregate);
    if ((aggregate.getHighCardinalityKeysCount() == 0 && !hasOrderStatistics)
        || !canDivideInput(plan, node)) {
      return false;
    }
    LogicalNode input = node.getInput(0);
    boolean mergesStates = aggregate.getStep() == AggregateNode.Step.FINAL;
    boolean hasFinerKeys =
        mergesStates
            ? plan.getLayout(input).getKeysCount() < aggregate.getKeyColumnsCount()
            : hasOrderStatistics || DistinctAggregates.canSplit(aggregate);
    List<Integer> partitions = sizing.findPartitionsToReshuffle(plan.getPartitionRows(input));
    if (!hasFinerKeys || partitions.isEmpty()) {
      return false;
    }
    HotPartitions rows = divideInput(plan, node, partitions);
    if (hasOrderStatistics) {
      double rowCount = plan.getLeafRowCount(rows.hotRows());
      rows.replaceNode(node, OrderStatistics.createPlan(aggregate, rows.hotRows(), rowCount));
      return true;
    }
    PlanNode.Builder operator = node.getOperator().toBuilder();
    operator.getAggregateBuilder().clearHighCardinalityKeys();
    LogicalNode hotRows =
        mergesStates
            ? Exchanges.addExchange(rows.hotRows(), aggregate.getKeyColumnsList(), 0)
            : rows.hotRows();
    rows.replaceNode(
        node, new LogicalNode(operator.build(), List.of(hotRows)).setName(node.getName()));
    return true;
  }

  /** Returns whether it rewrote {@code node}, which has no keys, by {@link OrderStatistics}. */
  static boolean splitOnlyGroup(
      RemainingPlan plan, Sizing sizing, LogicalNode node, double rowCount) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    boolean isSplit =
        rowCount > sizing.getMinHotWindowRows()
            && OrderStatistics.canSplit(aggregate)
            && plan.hasRepeatableScans(node);
    if (isSplit) {
      node.replaceWith(OrderStatistics.createPlan(aggregate, node.getInput(0), rowCount));
    }
    return isSplit;
  }

  /** Makes {@code node} the union of itself over the cold rows, and of {@code hotResult}. */
  void replaceNode(LogicalNode node, LogicalNode hotResult) {
    LogicalNode coldResult = node.copyNode();
    coldResult.setInput(0, coldRows);
    node.replaceWith(Nodes.createUnion(List.of(coldResult, hotResult)));
  }
}
