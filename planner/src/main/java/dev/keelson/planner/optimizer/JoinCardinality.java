package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.OptionalLong;

/** Estimates the rows and distinct values of the inputs of joins. */
final class JoinCardinality {
  private final TableStatistics statistics;
  private final RowEstimator estimator;

  JoinCardinality(TableStatistics statistics) {
    this.statistics = statistics;
    this.estimator = new RowEstimator(statistics::getRowCount);
  }

  double estimateRows(LogicalNode node) {
    return Math.max(1, estimator.estimateRows(node));
  }

  /** Returns the rows of {@code node} before its filters, which bounds the domain of its keys. */
  double estimateUnfilteredRows(LogicalNode node) {
    return Math.max(1, estimator.estimateUnfilteredRows(node));
  }

  /** Returns the distinct values of a column before filters, from the scan that it comes from. */
  double estimateDistinctCount(LogicalNode node, int column) {
    PlanNode operator = node.getOperator();
    // Without statistics a column is assumed not to be a key, because that error costs less.
    double defaultCount = Math.sqrt(estimateUnfilteredRows(node));
    double count =
        switch (node.getKind()) {
          case SCAN -> {
            OptionalLong bound = statistics.getDistinctCount(node, column);
            yield bound.isPresent() ? (double) bound.getAsLong() : defaultCount;
          }
          case PROJECT -> {
            Expression value = operator.getProject().getProjections(column);
            Expression source =
                Expressions.isCall(value, BuiltInScalar.CAST)
                    ? Expressions.getArguments(value).getFirst()
                    : value;
            yield source.hasColumnIndex()
                ? estimateDistinctCount(node.getInput(0), source.getColumnIndex())
                : defaultCount;
          }
          case AGGREGATE ->
              column < operator.getAggregate().getKeyColumnsCount()
                  ? estimateDistinctCount(
                      node.getInput(0), operator.getAggregate().getKeyColumns(column))
                  : defaultCount;
          case JOIN -> {
            int source = operator.getJoin().getOutputColumns(column);
            int probeCount = node.getInput(0).getColumnCount();
            yield source < probeCount
                ? estimateDistinctCount(node.getInput(0), source)
                : estimateDistinctCount(node.getInput(1), source - probeCount);
          }
          case SORT, WINDOW, TOP_RANK ->
              column < node.getInput(0).getColumnCount()
                  ? estimateDistinctCount(node.getInput(0), column)
                  : defaultCount;
          default -> defaultCount;
        };
    return Math.clamp(count, 1, estimateUnfilteredRows(node));
  }
}
