package dev.keelson.planner.stage;

import dev.keelson.planner.logical.AggregateSteps;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.protocol.plan.TopRankNode;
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
    // An INTERMEDIATE step is created together with its partial step.
    if (AggregateSteps.isDecomposable(node)
        && operator.getAggregate().getStep() != AggregateNode.Step.INTERMEDIATE) {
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
            aggregate.getStep() == AggregateNode.Step.FINAL
                ? AggregateNode.Step.PARTIAL_MERGE
                : AggregateNode.Step.PARTIAL,
            node.getInput(0),
            aggregate.getKeyColumnsList(),
            aggregate.getCallsList());
    node.replaceWith(
        AggregateSteps.createStep(
            AggregateNode.Step.FINAL,
            addExchange(partial.setName(node.getName()), keyColumns, 0),
            keyColumns,
            AggregateSteps.listMergeCalls(keyColumns.size(), aggregate.getCallsList())));
    PlanNode.Builder operator = node.getOperator().toBuilder();
    operator
        .getAggregateBuilder()
        .addAllHighCardinalityKeys(aggregate.getHighCardinalityKeysList());
    node.setOperator(operator);
  }
}
