package dev.keelson.planner.stream;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.NodeAnalysis;
import dev.keelson.protocol.plan.PlanNode;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Finds the bounded tables that the output of a stateful operator is joined with. */
final class JoinedTables extends NodeAnalysis<JoinedTables.Result> {
  /**
   * What precedes a relation.
   *
   * @param isDerivedFromState whether a stateful operator does
   * @param tableNames the bounded tables that the output of such an operator was joined with
   */
  record Result(boolean isDerivedFromState, Set<String> tableNames) {}

  private static final Set<PlanNode.KindCase> STATELESS_KINDS =
      Set.of(
          PlanNode.KindCase.SCAN,
          PlanNode.KindCase.PROJECT,
          PlanNode.KindCase.UNION,
          PlanNode.KindCase.EXPAND,
          PlanNode.KindCase.UNNEST);

  private final Sources sources;

  JoinedTables(Sources sources) {
    this.sources = sources;
  }

  @Override
  protected Result computeResult(LogicalNode node) {
    List<LogicalNode> boundedInputs =
        node.getInputs().stream().filter(input -> !sources.isUnbounded(input)).toList();
    List<Result> streamInputs =
        node.getInputs().stream().filter(sources::isUnbounded).map(this::getResult).toList();
    boolean hasStatefulInput = streamInputs.stream().anyMatch(Result::isDerivedFromState);
    Set<String> tableNames = new TreeSet<>();
    streamInputs.forEach(input -> tableNames.addAll(input.tableNames()));
    if (hasStatefulInput) {
      new LogicalPlan(boundedInputs)
          .listNodes().stream()
              .map(LogicalNode::getOperator)
              .filter(PlanNode::hasScan)
              .forEach(scan -> tableNames.add(scan.getScan().getTable().getName()));
    }
    boolean isStateful = boundedInputs.isEmpty() && !STATELESS_KINDS.contains(node.getKind());
    return new Result(hasStatefulInput || isStateful, tableNames);
  }
}
