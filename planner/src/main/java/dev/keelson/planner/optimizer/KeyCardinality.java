package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;

/** Marks the grouping keys by which alone the stage planner may shuffle an aggregation. */
record KeyCardinality(TableStatistics statistics, JoinCardinality cardinality) {
  private static final double MIN_VALUE_COUNT = 1 << 16;
  private static final double MAX_ROWS_PER_VALUE = 256;

  void annotateAggregate(LogicalNode node) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    if (aggregate.getKeyColumnsCount() < 2
        && aggregate.getCallsList().stream().noneMatch(AggregateCall::getIsDistinct)) {
      return;
    }
    LogicalNode input = node.getInput(0);
    double minCount =
        Math.max(MIN_VALUE_COUNT, cardinality.estimateRows(input) / MAX_ROWS_PER_VALUE);
    PlanNode.Builder operator = node.getOperator().toBuilder();
    for (int key = 0; key < aggregate.getKeyColumnsCount(); key++) {
      if (hasValueCount(input, aggregate.getKeyColumns(key), minCount)) {
        operator.getAggregateBuilder().addHighCardinalityKeys(key);
      }
    }
    node.setOperator(operator);
  }

  /**
   * Returns whether the column is a copy of a scanned one with at least {@code minCount} values.
   */
  private boolean hasValueCount(LogicalNode node, int column, double minCount) {
    PlanNode operator = node.getOperator();
    return switch (node.getKind()) {
      case SCAN ->
          statistics.getRowCount(node) >= minCount
              && (statistics.getDistinctCount(node, column).orElse(0) >= minCount
                  || statistics.hasMostlyDistinctValues(node, column));
      case PROJECT -> {
        Expression value = operator.getProject().getProjections(column);
        yield value.hasColumnIndex()
            && hasValueCount(node.getInput(0), value.getColumnIndex(), minCount);
      }
      case AGGREGATE ->
          column < operator.getAggregate().getKeyColumnsCount()
              && hasValueCount(
                  node.getInput(0), operator.getAggregate().getKeyColumns(column), minCount);
      case JOIN -> {
        int source = operator.getJoin().getOutputColumns(column);
        int probeCount = node.getInput(0).getColumnCount();
        yield source < probeCount
            ? hasValueCount(node.getInput(0), source, minCount)
            : hasValueCount(node.getInput(1), source - probeCount, minCount);
      }
      case SORT, WINDOW, TOP_RANK, UNION ->
          column < node.getInput(0).getColumnCount()
              && hasValueCount(node.getInput(0), column, minCount);
      default -> false;
    };
  }
}
