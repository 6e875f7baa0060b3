package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ProjectNode;
import java.util.List;

/** Merges adjacent projections where that evaluates nothing twice, and drops identities. */
final class ProjectMerging {

  private ProjectMerging() {}

  static void mergeProjects(LogicalPlan plan) {
    // Bypassing a shared projection adds consumers to its input, so that comes before counting.
    for (LogicalNode node : plan.listNodes()) {
      if (node.getOperator().hasProject() && Nodes.isColumnSelection(node.getInput(0))) {
        mergeWithInput(node);
      }
      bypassIdentities(node);
    }
    LogicalPlan.Consumers consumers = plan.findConsumers();
    for (LogicalNode node : plan.listNodes()) {
      if (node.getOperator().hasProject()
          && node.getInput(0).getOperator().hasProject()
          && !consumers.isShared(node.getInput(0))
          && canMerge(node.getOperator().getProject(), node.getInput(0))) {
        mergeWithInput(node);
      }
    }
    plan.listNodes().forEach(ProjectMerging::bypassIdentities);
  }

  private static void bypassIdentities(LogicalNode node) {
    for (int inputIndex = 0; inputIndex < node.getInputs().size(); inputIndex++) {
      LogicalNode input = node.getInput(inputIndex);
      if (Nodes.isColumnSelection(input)
          && input
              .getOperator()
              .getProject()
              .getProjectionsList()
              .equals(input.getInput(0).getColumns())) {
        node.setInput(inputIndex, input.getInput(0));
      }
    }
  }

  private static boolean canMerge(ProjectNode outer, LogicalNode input) {
    List<Expression> inner = input.getOperator().getProject().getProjectionsList();
    int[] useCounts = new int[inner.size()];
    List<Expression> outerExpressions = Nodes.listExpressions(outer);
    outerExpressions.forEach(expression -> countUses(expression, useCounts));
    for (int column = 0; column < inner.size(); column++) {
      if (inner.get(column).hasCall() && useCounts[column] > 1) {
        return false;
      }
    }
    return NestingLimits.getMaxDepth(outerExpressions) + NestingLimits.getMaxDepth(inner)
        <= NestingLimits.TARGET_EXPRESSION_DEPTH;
  }

  private static void countUses(Expression expression, int[] useCounts) {
    if (expression.hasColumnIndex()) {
      useCounts[expression.getColumnIndex()]++;
    }
    Expressions.getArguments(expression).forEach(argument -> countUses(argument, useCounts));
  }

  private static void mergeWithInput(LogicalNode node) {
    ProjectNode outer = node.getOperator().getProject();
    LogicalNode input = node.getInput(0);
    ProjectNode inner = input.getOperator().getProject();
    node.replaceWith(
        input
            .getInput(0)
            .addProject(
                Nodes.concatenate(
                    Nodes.listConjuncts(inner),
                    Expressions.substituteAll(Nodes.listConjuncts(outer), inner::getProjections)),
                Expressions.substituteAll(outer.getProjectionsList(), inner::getProjections)));
  }
}
