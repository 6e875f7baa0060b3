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

  /** Writers of Parquet files abandon a dictionary at about this many distinct values per row. */
  private static final double DISTINCT_STRING_FRACTION = 0.2;

  /** With a smaller input, testing every pair is as fast as a hash join. */
  private static final double MIN_HASHED_ROWS = 8;

  /** Testing this many pairs takes about as long as joining a row once more. */
  private static final double MAX_PAIRS_PER_ROW = 32;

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

  /** Returns whether the keys of a join, if any, leave many pairs per input row to be tested. */
  boolean needsFurtherKey(LogicalNode node) {
    JoinNode join = node.getOperator().getJoin();
    double probeRows = estimateRows(node.getInput(0));
    double buildRows = estimateRows(node.getInput(1));
    if (join.getProbeKeyColumnsCount() == 0) {
      return Math.min(probeRows, buildRows) >= MIN_HASHED_ROWS;
    }
    double keyCount =
        Math.max(
            estimateGroupCount(node.getInput(0), join.getProbeKeyColumnsList()),
            estimateGroupCount(node.getInput(1), join.getBuildKeyColumnsList()));
    return probeRows * buildRows / keyCount > MAX_PAIRS_PER_ROW * (probeRows + buildRows);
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
            if (bound.isPresent()) {
              yield (double) bound.getAsLong();
            }
            yield statistics.hasMostlyDistinctValues(node, column)
                ? Math.max(defaultCount, DISTINCT_STRING_FRACTION * estimateUnfilteredRows(node))
                : defaultCount;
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
