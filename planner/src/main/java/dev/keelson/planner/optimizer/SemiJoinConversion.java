package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.LogicalPlan.Edge;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.FunctionProperty;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Turns an inner join into a semi join if it only repeats the rows of one input, and no consumer
 * can tell how often a row occurs. The rows then do not multiply by their matches.
 */
final class SemiJoinConversion {
  /** With fewer matches an inner join is as fast, and its inputs can still be swapped. */
  private static final double MIN_ROWS_PER_KEY = 2;

  private SemiJoinConversion() {}

  /** The columns of {@code plan} must be pruned. */
  static void convertJoins(LogicalPlan plan, JoinCardinality cardinality) {
    LogicalPlan.Consumers consumers = plan.findConsumers();
    Set<LogicalNode> setNodes = new LinkedHashSet<>();
    for (LogicalNode node : plan.listNodes().reversed()) {
      List<Edge> edges = consumers.getEdges(node);
      if (!edges.isEmpty() && edges.stream().allMatch(edge -> ignoresDuplicates(edge, setNodes))) {
        setNodes.add(node);
      }
    }
    setNodes.stream()
        .filter(JoinGraph::isReorderable)
        .forEach(node -> convertJoin(node, cardinality));
  }

  /** The consumers of {@code setNodes} ignore the duplicates in their output. */
  private static boolean ignoresDuplicates(Edge edge, Set<LogicalNode> setNodes) {
    PlanNode operator = edge.consumer().getOperator();
    JoinNode.Type joinType = operator.getJoin().getType();
    return Nodes.isDeterministic(operator)
        && switch (operator.getKindCase()) {
          case AGGREGATE ->
              operator.getAggregate().getCallsList().stream()
                  .allMatch(SemiJoinConversion::ignoresDuplicates);
          case JOIN ->
              (Joins.isFiltering(joinType) && edge.inputIndex() == 1)
                  || (joinType != JoinNode.Type.SINGLE && setNodes.contains(edge.consumer()));
          case PROJECT, UNION -> setNodes.contains(edge.consumer());
          default -> false;
        };
  }

  private static boolean ignoresDuplicates(AggregateCall call) {
    return call.getIsDistinct()
        || BuiltInAggregate.getFunction(call).hasProperty(FunctionProperty.IDEMPOTENT);
  }

  private static void convertJoin(LogicalNode node, JoinCardinality cardinality) {
    LogicalNode candidate = node.copyNode();
    if (!repeatsProbeRows(candidate, cardinality)) {
      Joins.swapInputs(candidate);
    }
    if (repeatsProbeRows(candidate, cardinality)) {
      node.replaceWith(
          Joins.createJoin(
              candidate.getOperator().getJoin().toBuilder().setType(JoinNode.Type.SEMI),
              candidate.getInput(0),
              candidate.getInput(1)));
    }
  }

  private static boolean repeatsProbeRows(LogicalNode node, JoinCardinality cardinality) {
    JoinNode join = node.getOperator().getJoin();
    LogicalNode probe = node.getInput(0);
    LogicalNode build = node.getInput(1);
    return join.getBuildKeyColumnsCount() > 0
        && join.getOutputColumnsList().stream().allMatch(column -> column < probe.getColumnCount())
        && cardinality.estimateRows(build) <= cardinality.estimateRows(probe)
        && MIN_ROWS_PER_KEY * cardinality.estimateGroupCount(build, join.getBuildKeyColumnsList())
            <= cardinality.estimateRows(build);
  }
}
