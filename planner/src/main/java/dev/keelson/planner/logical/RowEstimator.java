package dev.keelson.planner.logical;

import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Estimates row counts from those of the leaves. The estimates only decide what is measured first
 * and how many partitions an exchange gets, so they are simple and lean toward too many rows.
 */
public final class RowEstimator {
  private static final double ELEMENTS_PER_ARRAY = 10;
  private static final double GROUPS_PER_ROW = 0.25;
  private static final double EQUALITY_SELECTIVITY = 0.1;
  private static final double DEFAULT_SELECTIVITY = 0.5;
  private static final double MAX_REFERENCED_SELECTIVITY = 0.2;
  private static final double MAX_ROW_COUNT = 1e15;
  private static final int VARIABLE_WIDTH_BYTES = 24;

  private final ToDoubleFunction<LogicalNode> leafRowCounts;
  private final ToDoubleFunction<LogicalNode> leafSourceRowCounts;
  private final Map<LogicalNode, Double> sourceRowCounts = new HashMap<>();
  private final Map<LogicalNode, Double> rowCounts = new HashMap<>();

  /** {@code leafRowCounts} gives the row count of a scan or an exchange read. */
  public RowEstimator(ToDoubleFunction<LogicalNode> leafRowCounts) {
    this(leafRowCounts, leafRowCounts);
  }

  /** {@code leafSourceRowCounts} gives the value of {@link #findSourceRows} for a leaf. */
  public RowEstimator(
      ToDoubleFunction<LogicalNode> leafRowCounts,
      ToDoubleFunction<LogicalNode> leafSourceRowCounts) {
    this.leafRowCounts = leafRowCounts;
    this.leafSourceRowCounts = leafSourceRowCounts;
  }

  public double estimateRows(LogicalNode node) {
    Double rowCount = rowCounts.get(node);
    if (rowCount == null) {
      rowCount = Math.min(MAX_ROW_COUNT, computeRows(node));
      rowCounts.put(node, rowCount);
    }
    return rowCount;
  }

  public static boolean isSemiJoin(LogicalNode node) {
    return node.getOperator().getJoin().getType() == JoinNode.Type.SEMI;
  }

  /** Returns the size of one row of {@code node} in memory. */
  public static int estimateRowBytes(LogicalNode node) {
    int byteCount = 0;
    for (TypeDescriptor type : node.getTypes()) {
      byteCount +=
          switch (TypeCodec.decodeType(type).getLayout()) {
            case LONG -> Long.BYTES;
            case INT128 -> 2 * Long.BYTES;
            case BYTES -> VARIABLE_WIDTH_BYTES;
          };
    }
    return Math.max(Long.BYTES, byteCount);
  }

  /** Returns the estimated fraction of rows that satisfy {@code condition}. */
  public static double estimateSelectivity(Expression condition) {
    List<Expression> arguments = Expressions.getArguments(condition);
    if (condition.getCall().hasSelectivity()) {
      return condition.getCall().getSelectivity();
    }
    if (Expressions.isCall(condition, BuiltInScalar.EQUAL)
        && arguments.getFirst().equals(arguments.getLast())) {
      // Such as a filter on the constant that tags a branch of a union.
      return 1;
    }
    if (Predicates.isTolerant(condition)) {
      return estimateSelectivity(arguments.getFirst());
    }
    return switch (BuiltInScalar.getFunction(condition.getCall())) {
      case AND ->
          arguments.stream()
              .mapToDouble(RowEstimator::estimateSelectivity)
              .reduce(1, (a, b) -> a * b);
      case OR ->
          Math.min(1, arguments.stream().mapToDouble(RowEstimator::estimateSelectivity).sum());
      case NOT -> Math.max(EQUALITY_SELECTIVITY, 1 - estimateSelectivity(arguments.getFirst()));
      case EQUAL, LIKE, IS_NULL -> EQUALITY_SELECTIVITY;
      case IN -> Math.min(DEFAULT_SELECTIVITY, EQUALITY_SELECTIVITY * (arguments.size() - 1));
      case NOT_EQUAL, IS_NOT_NULL, IS_DISTINCT_FROM -> 1 - EQUALITY_SELECTIVITY;
      default -> DEFAULT_SELECTIVITY;
    };
  }

  private double computeRows(LogicalNode node) {
    PlanNode operator = node.getOperator();
    double inputRows = node.getInputs().isEmpty() ? 0 : estimateRows(node.getInput(0));
    return switch (node.getKind()) {
      case SCAN, EXCHANGE_READ -> leafRowCounts.applyAsDouble(node);
      case VALUES -> operator.getValues().getRowsCount();
      case PROJECT ->
          operator.getProject().hasCondition()
              ? inputRows * estimateSelectivity(operator.getProject().getCondition())
              : inputRows;
      case UNNEST -> inputRows * ELEMENTS_PER_ARRAY;
      case EXPAND -> inputRows * operator.getExpand().getProjectionsCount();
      case UNION -> node.getInputs().stream().mapToDouble(this::estimateRows).sum();
      case AGGREGATE -> {
        AggregateNode aggregate = operator.getAggregate();
        double fraction =
            aggregate.getStep() == AggregateNode.Step.SINGLE
                ? GROUPS_PER_ROW
                : Math.sqrt(GROUPS_PER_ROW);
        yield aggregate.getKeyColumnsCount() == 0 ? 1 : inputRows * fraction;
      }
      case HEAD -> Math.min(inputRows, (double) operator.getHead().getLimit());
      case PAGE_DECODE -> operator.getPageDecode().getEstimatedRowCount();
      case FINGERPRINT_FILTER -> inputRows * operator.getFingerprintFilter().getRepeatedFraction();
      case JOIN -> estimateJoinRows(node);
      case SORT -> {
        SortNode sort = operator.getSort();
        yield sort.hasLimit() ? Math.min(inputRows, (double) sort.getLimit()) : inputRows;
      }
      default -> inputRows;
    };
  }

  /** Assumes a foreign key from the input that was larger before its filters to the other. */
  private double estimateJoinRows(LogicalNode node) {
    JoinNode join = node.getOperator().getJoin();
    double probeRows = estimateRows(node.getInput(0));
    double buildRows = estimateRows(node.getInput(1));
    if (isSemiJoin(node) && join.getResidualCondition().getCall().hasSelectivity()) {
      return probeRows * estimateSelectivity(join.getResidualCondition());
    }
    if (!Joins.canSwapInputs(join.getType()) || join.getIsLookup()) {
      return isSemiJoin(node) ? probeRows * DEFAULT_SELECTIVITY : probeRows;
    }
    if (join.getProbeKeyColumnsCount() == 0) {
      return Math.max(1, probeRows) * Math.max(1, buildRows);
    }
    if (join.getType() != JoinNode.Type.INNER) {
      return Math.max(probeRows, buildRows);
    }
    int referringInput = findReferringInput(node);
    double fraction = estimateRetainedFraction(node.getInput(1 - referringInput));
    if (join.getReferencedKeyFraction() > 0) {
      // A query usually selects keys that occur, such as the dates for which there are sales.
      fraction =
          Math.max(
              fraction,
              Math.min(MAX_REFERENCED_SELECTIVITY, fraction / join.getReferencedKeyFraction()));
    }
    return estimateRows(node.getInput(referringInput)) * fraction;
  }

  private int findReferringInput(LogicalNode join) {
    return estimateUnfilteredRows(join.getInput(0)) >= estimateUnfilteredRows(join.getInput(1))
        ? 0
        : 1;
  }

  /** Returns the rows that {@code node} would have without its filters. */
  public double estimateUnfilteredRows(LogicalNode node) {
    return Math.max(estimateRows(node), findSourceRows(node));
  }

  /** Returns the fraction of rows that the filters below {@code node} keep. */
  public double estimateRetainedFraction(LogicalNode node) {
    return Math.max(1, estimateRows(node)) / Math.max(1, estimateUnfilteredRows(node));
  }

  /** Returns the rows of the table of which {@code node} has a subset, or 0 if there is none. */
  public double findSourceRows(LogicalNode node) {
    Double rowCount = sourceRowCounts.get(node);
    if (rowCount == null) {
      rowCount =
          switch (node.getKind()) {
            case SCAN, EXCHANGE_READ -> leafSourceRowCounts.applyAsDouble(node);
            case PROJECT, WINDOW, SUBTRACT, EXCHANGE_WRITE -> findSourceRows(node.getInput(0));
            case PAGE_DECODE -> node.getOperator().getPageDecode().getSourceRowCount();
            case JOIN ->
                findSourceRows(
                    node.getInput(
                        Joins.canSwapInputs(node.getOperator().getJoin().getType())
                            ? findReferringInput(node)
                            : 0));
            default -> 0.0;
          };
      sourceRowCounts.put(node, rowCount);
    }
    return rowCount;
  }
}
