package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.LogicalPlan.Edge;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Filters the rows below the aggregations, windows and large joins of one input of a join by the
 * keys of its other, selective input. A view of all customers' totals then computes only those that
 * the query joins. The stage planner removes such a filter if its measured keys are not selective.
 */
final class SemiJoinReduction {
  private static final double MAX_RETAINED_FRACTION = 0.1;

  /** An operator on fewer rows takes less time than the stage for which it would have to wait. */
  private static final double MIN_REDUCED_ROWS = 500_000;

  private static final double MIN_REDUCED_ROWS_PER_KEY = 16;

  private final LogicalPlan.Consumers consumers;
  private final JoinCardinality cardinality;

  /** The one column of the selective input. */
  private final LogicalNode keys;

  private SemiJoinReduction(
      LogicalPlan.Consumers consumers, JoinCardinality cardinality, LogicalNode keys) {
    this.consumers = consumers;
    this.cardinality = cardinality;
    this.keys = keys;
  }

  static void addSemiJoins(LogicalPlan plan, TableStatistics statistics) {
    JoinCardinality cardinality = new JoinCardinality(statistics);
    LogicalPlan.Consumers consumers = plan.findConsumers();
    for (LogicalNode node : plan.listNodes()) {
      if (node.getOperator().hasJoin()
          && (tryReduceInput(new Edge(node, 0), consumers, cardinality, statistics)
              || tryReduceInput(new Edge(node, 1), consumers, cardinality, statistics))) {
        consumers = plan.findConsumers();
      }
    }
  }

  private static boolean tryReduceInput(
      Edge edge,
      LogicalPlan.Consumers consumers,
      JoinCardinality cardinality,
      TableStatistics statistics) {
    JoinNode join = edge.consumer().getOperator().getJoin();
    int otherIndex = 1 - edge.inputIndex();
    LogicalNode other = edge.consumer().getInput(otherIndex);
    double maxKeyCount =
        Math.min(
            JoinGraph.MAX_BROADCAST_ROWS,
            MAX_RETAINED_FRACTION * cardinality.estimateUnfilteredRows(other));
    if (Joins.emitsUnmatchedRows(join.getType(), edge.inputIndex())
        || cardinality.estimateRows(other) > maxKeyCount) {
      return false;
    }
    for (int key = 0; key < join.getProbeKeyColumnsCount(); key++) {
      SemiJoinReduction reduction =
          new SemiJoinReduction(
              consumers,
              cardinality,
              other.selectColumns(List.of(Joins.getKeyColumns(join, otherIndex).get(key))));
      List<Target> targets =
          reduction
              .findTargets(edge, Joins.getKeyColumns(join, edge.inputIndex()).get(key), false)
              .stream()
              .filter(reduction::canWaitForKeys)
              .toList();
      if (!Joins.matchesNulls(join, key) && !targets.isEmpty() && statistics.isRepeatable(other)) {
        targets.forEach(reduction::addSemiJoin);
        return true;
      }
    }
    return false;
  }

  /** An edge on which only the rows whose {@code column} is among the keys affect the result. */
  private record Target(Edge edge, int column) {}

  /**
   * Returns the lowest edges to which a filter on {@code column} of {@code edge} can move.
   *
   * @param hasSavings whether the filter has already passed an expensive operator
   */
  private List<Target> findTargets(Edge edge, int column, boolean hasSavings) {
    LogicalNode node = edge.getInput();
    List<Target> sources =
        consumers.isShared(node) || !Nodes.isDeterministic(node.getOperator())
            ? List.of()
            : listSources(node, column);
    if (sources.isEmpty()) {
      // A scan's filter must stay directly above it, so that the reader can apply it.
      return hasSavings && !isFilteredScan(edge) ? List.of(new Target(edge, column)) : List.of();
    }
    boolean hasSavingsBelow = hasSavings || isExpensive(node);
    List<Target> targets =
        sources.stream()
            .flatMap(
                source -> findTargets(source.edge(), source.column(), hasSavingsBelow).stream())
            .toList();
    return targets.isEmpty() && hasSavings ? List.of(new Target(edge, column)) : targets;
  }

  private static boolean isFilteredScan(Edge edge) {
    return edge.getInput().getOperator().hasScan()
        && edge.consumer().getOperator().getProject().hasCondition();
  }

  /** Returns the input columns on which a filter has the same effect as on {@code column}. */
  private static List<Target> listSources(LogicalNode node, int column) {
    PlanNode operator = node.getOperator();
    Edge input = new Edge(node, 0);
    return switch (node.getKind()) {
      case PROJECT -> {
        Expression value = operator.getProject().getProjections(column);
        yield value.hasColumnIndex()
            ? List.of(new Target(input, value.getColumnIndex()))
            : List.of();
      }
      case AGGREGATE ->
          column < operator.getAggregate().getKeyColumnsCount()
                  && !node.getInput(0).getOperator().hasExpand()
              ? List.of(new Target(input, operator.getAggregate().getKeyColumns(column)))
              : List.of();
      case WINDOW, TOP_RANK ->
          operator.getWindow().getPartitionColumnsList().contains(column)
                  || operator.getTopRank().getPartitionColumnsList().contains(column)
              ? List.of(new Target(input, column))
              : List.of();
      case UNION ->
          IntStream.range(0, node.getInputs().size())
              .mapToObj(index -> new Target(new Edge(node, index), column))
              .toList();
      case JOIN -> {
        int source = operator.getJoin().getOutputColumns(column);
        int probeCount = node.getInput(0).getColumnCount();
        int inputIndex = source < probeCount ? 0 : 1;
        yield Joins.emitsUnmatchedRows(operator.getJoin().getType(), 1 - inputIndex)
            ? List.of()
            : List.of(new Target(new Edge(node, inputIndex), source - inputIndex * probeCount));
      }
      default -> List.of();
    };
  }

  private boolean isExpensive(LogicalNode node) {
    double minRows =
        Math.max(MIN_REDUCED_ROWS, MIN_REDUCED_ROWS_PER_KEY * cardinality.estimateRows(keys));
    return !node.getOperator().hasProject()
        && !node.getOperator().hasUnion()
        && node.getInputs().stream().allMatch(input -> cardinality.estimateRows(input) >= minRows);
  }

  /** A large view with other consumers would have to be stored until the keys are known. */
  private boolean canWaitForKeys(Target target) {
    return new LogicalPlan(List.of(target.edge().getInput()))
        .listNodes().stream()
            .noneMatch(
                node ->
                    consumers.isShared(node) && cardinality.estimateRows(node) >= MIN_REDUCED_ROWS);
  }

  private void addSemiJoin(Target target) {
    LogicalNode input = target.edge().getInput();
    JoinNode.Builder semiJoin =
        JoinNode.newBuilder()
            .setType(JoinNode.Type.SEMI)
            .setIsRedundant(true)
            .addProbeKeyColumns(target.column())
            .addBuildKeyColumns(0)
            .addAllOutputColumns(Nodes.listRange(0, input.getColumnCount()));
    target.edge().setInput(Joins.createJoin(semiJoin, input, keys).setName(input.getName()));
  }
}
