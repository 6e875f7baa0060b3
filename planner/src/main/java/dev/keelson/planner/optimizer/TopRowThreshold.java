package dev.keelson.planner.optimizer;

import com.google.common.math.LongMath;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.LogicalPlan.Edge;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the last value of the first key of an ORDER BY with a LIMIT in a scan of its own, and then
 * reads only the rows up to that value. That pays if the rows are wide, or pass through left joins.
 * All ties pass the filter, so the sort returns the same rows.
 */
final class TopRowThreshold {
  /** Sorting fewer rows takes less time than the added stages. */
  private static final double MIN_INPUT_ROWS = 500_000;

  /** With more rows, nearly every page of a table has one of them. */
  private static final double MIN_INPUT_ROWS_PER_WIDE_ROW = 50_000;

  private static final double MIN_INPUT_ROWS_PER_JOINED_ROW = 1000;

  /** The size of a row, relative to that of the columns which the added scan reads. */
  private static final int MIN_WIDTH_RATIO = 8;

  private final LogicalPlan.Consumers consumers;
  private final TableStatistics statistics;
  private final SortKey key;
  private final long rowCount;

  private TopRowThreshold(
      LogicalPlan.Consumers consumers, TableStatistics statistics, SortNode sort) {
    this.consumers = consumers;
    this.statistics = statistics;
    this.key = sort.getKeys(0);
    this.rowCount = LongMath.saturatedAdd(sort.getOffset(), sort.getLimit());
  }

  /** The columns of {@code plan} must be pruned before and afterwards. */
  static void addThresholds(LogicalPlan plan, TableStatistics statistics) {
    for (LogicalNode node : plan.listNodes()) {
      SortNode sort = node.getOperator().getSort();
      if (sort.getLimit() > 0 && sort.getKeysCount() > 0) {
        new TopRowThreshold(plan.findConsumers(), statistics, sort)
            .pushThreshold(new Edge(node, 0), sort.getKeys(0).getColumnIndex(), false);
      }
    }
  }

  /** Follows {@code column} of {@code edge} down through the operators that drop no row. */
  private void pushThreshold(Edge edge, int column, boolean passesJoin) {
    LogicalNode node = edge.getInput();
    PlanNode operator = node.getOperator();
    if (consumers.isShared(node) || !Nodes.isDeterministic(operator)) {
      return;
    }
    if (operator.hasScan()) {
      addThresholdIfUseful(edge, column, node, column, passesJoin);
    } else if (operator.hasProject()
        && operator.getProject().getProjections(column).hasColumnIndex()) {
      int source = operator.getProject().getProjections(column).getColumnIndex();
      if (node.getInput(0).getOperator().hasScan()) {
        addThresholdIfUseful(edge, column, node.getInput(0), source, passesJoin);
      } else if (!operator.getProject().hasCondition()) {
        pushThreshold(new Edge(node, 0), source, passesJoin);
      }
    } else if (operator.getJoin().getType() == JoinNode.Type.LEFT
        && operator.getJoin().getOutputColumns(column) < node.getInput(0).getColumnCount()) {
      pushThreshold(new Edge(node, 0), operator.getJoin().getOutputColumns(column), true);
    }
  }

  /** {@code column} of {@code edge} is a copy of {@code scanColumn} of {@code scan}. */
  private void addThresholdIfUseful(
      Edge edge, int column, LogicalNode scan, int scanColumn, boolean passesJoin) {
    LogicalNode input = edge.getInput();
    BitSet rescannedColumns =
        Expressions.findColumns(Nodes.listConjuncts(input.getOperator().getProject()));
    rescannedColumns.set(scanColumn);
    boolean isWide =
        RowEstimator.estimateRowBytes(scan)
            >= MIN_WIDTH_RATIO
                * RowEstimator.estimateRowBytes(
                    scan.selectColumns(rescannedColumns.stream().boxed().toList()));
    double minRows =
        Math.max(
            MIN_INPUT_ROWS,
            rowCount * (passesJoin ? MIN_INPUT_ROWS_PER_JOINED_ROW : MIN_INPUT_ROWS_PER_WIDE_ROW));
    if ((passesJoin || isWide)
        && new JoinCardinality(statistics).estimateRows(input) >= minRows
        && statistics.isRepeatable(input)
        // Only a columnar format has these statistics, and reads one column faster than all.
        && statistics
            .estimateRangeFraction(scan, scanColumn, Long.MIN_VALUE, Long.MAX_VALUE)
            .isPresent()) {
      LogicalNode threshold =
          createThreshold(statistics.copyScanChain(input).selectColumns(List.of(column)));
      edge.setInput(addFilter(input, column, threshold));
    }
  }

  /** Returns one row with the last of the first {@code values}, which may be NULL. */
  private LogicalNode createThreshold(LogicalNode values) {
    SortNode.Builder sort =
        SortNode.newBuilder().addKeys(key.toBuilder().setColumnIndex(0)).setLimit(rowCount);
    LogicalNode firstValues =
        LogicalNode.create(PlanNode.newBuilder().setSort(sort), values.getTypes(), values);
    LogicalNode summary =
        Nodes.createAggregate(
            firstValues,
            List.of(),
            List.of(
                Nodes.createAggregateCall(
                    key.getIsDescending() ? BuiltInAggregate.MIN : BuiltInAggregate.MAX,
                    values.getTypes().getFirst(),
                    values.getColumns()),
                Nodes.createAggregateCall(
                    BuiltInAggregate.COUNT, Expressions.BIGINT, values.getColumns())));
    Expression hasEnoughValues =
        key.getNullsFirst()
            ? Expressions.TRUE
            : Expressions.compareWithInteger(BuiltInScalar.EQUAL, summary.getColumn(1), rowCount);
    return summary.addProject(
        List.of(Expressions.maskValue(summary.getColumn(0), hasEnoughValues)));
  }

  private LogicalNode addFilter(LogicalNode input, int column, LogicalNode threshold) {
    Expression value = input.getColumn(column);
    Expression bound = Joins.listInputColumns(input, threshold).getLast();
    Expression condition =
        Expressions.combineDisjuncts(
            List.of(
                Expressions.createCall(
                    key.getIsDescending()
                        ? BuiltInScalar.GREATER_OR_EQUAL
                        : BuiltInScalar.LESS_OR_EQUAL,
                    Expressions.BOOLEAN,
                    value,
                    bound),
                Expressions.createCall(
                    BuiltInScalar.IS_NULL,
                    Expressions.BOOLEAN,
                    key.getNullsFirst() ? value : bound)));
    double selectivity = rowCount / new JoinCardinality(statistics).estimateRows(input);
    return Joins.createJoin(
            JoinNode.Type.SEMI,
            input,
            threshold,
            List.of(
                condition.toBuilder()
                    .setCall(condition.getCall().toBuilder().setSelectivity(selectivity))
                    .build()))
        .setName(input.getName());
  }
}
