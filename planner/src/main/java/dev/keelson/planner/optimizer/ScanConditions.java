package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Restates the filter above a scan of a batch job so that the table's reader can use more of it. A
 * reader skips files by comparisons of bare columns, and drops rows by the conjuncts before the
 * first one that can fail.
 */
final class ScanConditions {
  private static final Set<BuiltInScalar> CONSTRAINT_CHECKS =
      Set.of(
          BuiltInScalar.REQUIRE_NOT_NULL,
          BuiltInScalar.REQUIRE_TRUE,
          BuiltInScalar.REQUIRE_MAX_LENGTH);

  private ScanConditions() {}

  static void rewriteFilter(LogicalNode node) {
    ProjectNode project = node.getOperator().getProject();
    if (!project.hasCondition() || !node.getInput(0).getOperator().hasScan()) {
      return;
    }
    List<Expression> conjuncts = new ArrayList<>();
    Nodes.listConjuncts(project)
        .forEach(conjunct -> conjuncts.addAll(MonotonicComparisons.unwrapComparison(conjunct)));
    int unguardedCount = (int) conjuncts.stream().takeWhile(ScanConditions::canBePostponed).count();
    conjuncts
        .subList(0, unguardedCount)
        .sort(Comparator.comparing(conjunct -> !Predicates.isInfallible(conjunct)));
    if (!conjuncts.equals(Nodes.listConjuncts(project))) {
      node.replaceWith(node.getInput(0).addProject(conjuncts, project.getProjectionsList()));
    }
  }

  private static boolean canBePostponed(Expression conjunct) {
    return Expressions.isDeterministic(conjunct)
        && !Predicates.needsGuard(conjunct)
        && !hasConstraintCheck(conjunct);
  }

  private static boolean hasConstraintCheck(Expression expression) {
    return CONSTRAINT_CHECKS.contains(BuiltInScalar.getFunction(expression.getCall()))
        || Expressions.getArguments(expression).stream()
            .anyMatch(ScanConditions::hasConstraintCheck);
  }
}
