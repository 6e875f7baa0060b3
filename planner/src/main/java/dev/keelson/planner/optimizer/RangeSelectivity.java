package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Annotates the conjuncts that bound a column of a scan with the fraction of rows that they keep.
 */
final class RangeSelectivity {
  /** The statistics assume evenly spread values, and too few rows is the costlier error. */
  private static final double MIN_SELECTIVITY = 0.01;

  private static final Map<BuiltInScalar, Boolean> IS_UPPER_BOUND =
      Map.of(
          BuiltInScalar.LESS,
          true,
          BuiltInScalar.LESS_OR_EQUAL,
          true,
          BuiltInScalar.GREATER,
          false,
          BuiltInScalar.GREATER_OR_EQUAL,
          false);

  private RangeSelectivity() {}

  static void annotateFilter(LogicalNode node, TableStatistics statistics) {
    ProjectNode project = node.getOperator().getProject();
    if (!project.hasCondition() || !node.getInput(0).getOperator().hasScan()) {
      return;
    }
    List<Expression> conjuncts = new ArrayList<>(Nodes.listConjuncts(project));
    Map<Integer, List<Expression>> boundsByColumn =
        conjuncts.stream()
            .filter(RangeSelectivity::isBound)
            .collect(
                Collectors.groupingBy(bound -> bound.getCall().getArguments(0).getColumnIndex()));
    boundsByColumn.forEach(
        (column, bounds) -> {
          long min = streamValues(bounds, false).max().orElse(Long.MIN_VALUE);
          long max = streamValues(bounds, true).min().orElse(Long.MAX_VALUE);
          statistics
              .estimateRangeFraction(node.getInput(0), column, min, max)
              .ifPresent(fraction -> annotateBounds(conjuncts, bounds, fraction));
        });
    node.replaceWith(node.getInput(0).addProject(conjuncts, project.getProjectionsList()));
  }

  private static boolean isBound(Expression conjunct) {
    List<Expression> operands = Expressions.getArguments(conjunct);
    return IS_UPPER_BOUND.containsKey(BuiltInScalar.getFunction(conjunct.getCall()))
        && operands.getFirst().hasColumnIndex()
        && operands.getLast().getLiteral().hasLongValue();
  }

  private static LongStream streamValues(List<Expression> bounds, boolean isUpper) {
    return bounds.stream()
        .map(Expression::getCall)
        .filter(
            call -> Objects.equals(IS_UPPER_BOUND.get(BuiltInScalar.getFunction(call)), isUpper))
        .mapToLong(call -> call.getArguments(1).getLiteral().getLongValue());
  }

  /** Divides {@code fraction} among the bounds, because an estimate multiplies them. */
  private static void annotateBounds(
      List<Expression> conjuncts, List<Expression> bounds, double fraction) {
    double selectivity = StrictMath.pow(Math.max(MIN_SELECTIVITY, fraction), 1.0 / bounds.size());
    conjuncts.replaceAll(
        conjunct ->
            bounds.contains(conjunct)
                ? conjunct.toBuilder()
                    .setCall(conjunct.getCall().toBuilder().setSelectivity(selectivity))
                    .build()
                : conjunct);
  }
}
