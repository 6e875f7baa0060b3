package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;

/** Estimates the rows and distinct values of the inputs of joins. */
final class JoinCardinality {
  private static final double MAX_ANNOTATED_KEY_FRACTION = 0.1;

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

  /**
   * Marks a join whose larger input uses only a small part of the other's keys, as of a calendar.
   */
  void annotateJoin(LogicalNode node) {
    JoinNode join = node.getOperator().getJoin();
    if (join.getProbeKeyColumnsCount() != 1) {
      return;
    }
    int largerIndex =
        estimateUnfilteredRows(node.getInput(0)) >= estimateUnfilteredRows(node.getInput(1))
            ? 0
            : 1;
    IntToDoubleFunction countKeys =
        index ->
            findDistinctCount(
                node.getInput(index), Joins.getKeyColumns(join, index).getFirst(), _ -> Double.NaN);
    double fraction =
        countKeys.applyAsDouble(largerIndex) / countKeys.applyAsDouble(1 - largerIndex);
    if (fraction <= MAX_ANNOTATED_KEY_FRACTION) {
      node.setOperator(
          node.getOperator().toBuilder()
              .setJoin(join.toBuilder().setReferencedKeyFraction(fraction)));
    }
  }

  /** Returns the distinct values of a column before filters, from the scan that it comes from. */
  double estimateDistinctCount(LogicalNode node, int column) {
    // Without statistics a column is assumed not to be a key, because that error costs less.
    return findDistinctCount(node, column, source -> Math.sqrt(estimateUnfilteredRows(source)));
  }

  /** Returns the combinations of values in {@code columns} before filters, if all can occur. */
  double estimateGroupCount(LogicalNode node, List<Integer> columns) {
    return columns.stream()
        .mapToDouble(column -> estimateDistinctCount(node, column))
        .reduce(1, (left, right) -> left * right);
  }

  private double findDistinctCount(
      LogicalNode node, int column, ToDoubleFunction<LogicalNode> fallback) {
    PlanNode operator = node.getOperator();
    double defaultCount = fallback.applyAsDouble(node);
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
                ? findDistinctCount(node.getInput(0), source.getColumnIndex(), fallback)
                : defaultCount;
          }
          case AGGREGATE ->
              column < operator.getAggregate().getKeyColumnsCount()
                  ? findDistinctCount(
                      node.getInput(0), operator.getAggregate().getKeyColumns(column), fallback)
                  : defaultCount;
          case JOIN -> {
            int source = operator.getJoin().getOutputColumns(column);
            int probeCount = node.getInput(0).getColumnCount();
            yield source < probeCount
                ? findDistinctCount(node.getInput(0), source, fallback)
                : findDistinctCount(node.getInput(1), source - probeCount, fallback);
          }
          case SORT, WINDOW, TOP_RANK ->
              column < node.getInput(0).getColumnCount()
                  ? findDistinctCount(node.getInput(0), column, fallback)
                  : defaultCount;
          default -> defaultCount;
        };
    return Math.clamp(count, 1, estimateUnfilteredRows(node));
  }
}
