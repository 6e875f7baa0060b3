package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.AggregateSteps;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.LogicalPlan.Edge;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.AggregateNode.Step;
import dev.keelson.protocol.plan.ExpandNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import java.util.List;
import java.util.stream.Stream;

/**
 * Aggregates partially by all keys of a GROUP BY with grouping sets, so that groups and not rows
 * are repeated for each set.
 */
final class GroupingSetsAggregation {
  private GroupingSetsAggregation() {}

  /** No column pruning may follow, because it expects only the SINGLE step. */
  static void addPartialSteps(LogicalPlan plan) {
    for (LogicalNode node : plan.listNodes()) {
      if (isSingleStep(node) && node.getInput(0).getOperator().hasExpand()) {
        addPartialStep(node, plan.findConsumers());
      }
    }
  }

  private static boolean isSingleStep(LogicalNode node) {
    return AggregateSteps.isDecomposable(node)
        && node.getOperator().getAggregate().getStep() == Step.SINGLE;
  }

  private static void addPartialStep(LogicalNode node, LogicalPlan.Consumers consumers) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    LogicalNode input = node.getInput(0).getInput(0);
    List<ProjectNode> sets = node.getInput(0).getOperator().getExpand().getProjectionsList();
    for (int column : AggregateSteps.listOperandColumns(aggregate.getCallsList())) {
      Expression operand = sets.getFirst().getProjections(column);
      if (!operand.hasColumnIndex()
          || !sets.stream().allMatch(set -> set.getProjections(column).equals(operand))) {
        return;
      }
    }
    List<List<Expression>> setKeys =
        sets.stream()
            .map(set -> aggregate.getKeyColumnsList().stream().map(set::getProjections).toList())
            .toList();
    List<Integer> keyColumns =
        Expressions.findColumns(setKeys.stream().flatMap(List::stream).toList()).stream()
            .boxed()
            .toList();
    List<AggregateCall> calls = mapToInput(aggregate.getCallsList(), sets.getFirst());
    LogicalNode partial = AggregateSteps.createStep(Step.PARTIAL, input, keyColumns, calls);
    List<Expression> states =
        partial.getColumns().subList(keyColumns.size(), partial.getColumnCount());
    ExpandNode.Builder expand = ExpandNode.newBuilder();
    for (List<Expression> keys : setKeys) {
      ProjectNode.Builder set = expand.addProjectionsBuilder();
      keys.forEach(key -> set.addProjections(Expressions.remapColumns(key, keyColumns::indexOf)));
      set.addAllProjections(states);
    }
    LogicalNode expanded =
        LogicalNode.create(
            PlanNode.newBuilder().setExpand(expand),
            Expressions.getTypes(expand.getProjections(0).getProjectionsList()),
            partial);
    node.replaceWith(
        AggregateSteps.mergeStates(Step.FINAL, expanded, aggregate.getKeyColumnsCount(), calls));
    for (LogicalNode total : findGrandTotals(input, calls, consumers)) {
      total.replaceWith(
          AggregateSteps.mergeStates(Step.FINAL, partial.addProject(states), 0, calls));
    }
  }

  /**
   * Returns the aggregations without keys that apply {@code calls} to the rows of {@code input}.
   */
  private static List<LogicalNode> findGrandTotals(
      LogicalNode input, List<AggregateCall> calls, LogicalPlan.Consumers consumers) {
    LogicalNode source = Nodes.isColumnSelection(input) ? input.getInput(0) : input;
    List<AggregateCall> sourceCalls = mapThroughSelection(calls, input);
    return consumers.getEdges(source).stream()
        .flatMap(
            edge ->
                Nodes.isColumnSelection(edge.consumer())
                    ? consumers.getEdges(edge.consumer()).stream()
                    : Stream.of(edge))
        .map(Edge::consumer)
        .filter(
            node -> {
              AggregateNode aggregate = node.getOperator().getAggregate();
              return isSingleStep(node)
                  && aggregate.getKeyColumnsCount() == 0
                  && !Nodes.isColumnSelection(source)
                  && mapThroughSelection(aggregate.getCallsList(), node.getInput(0))
                      .equals(sourceCalls);
            })
        .toList();
  }

  private static List<AggregateCall> mapThroughSelection(
      List<AggregateCall> calls, LogicalNode node) {
    return Nodes.isColumnSelection(node)
        ? mapToInput(calls, node.getOperator().getProject())
        : calls;
  }

  private static List<AggregateCall> mapToInput(List<AggregateCall> calls, ProjectNode project) {
    return calls.stream()
        .map(
            call ->
                Nodes.remapCall(call, column -> project.getProjections(column).getColumnIndex()))
        .toList();
  }
}
