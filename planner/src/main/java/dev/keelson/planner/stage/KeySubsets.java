package dev.keelson.planner.stage;

import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.LogicalPlan.Edge;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Finds the subset of an exchange's keys that spares the most later operators their own exchange.
 */
final class KeySubsets {
  private static final int MAX_SEARCH_DEPTH = 10;

  /** Bounds the search in plans whose views have many consumers. */
  private static final int MAX_VISITED_EDGE_COUNT = 256;

  /**
   * An operator that needs its rows divided by some of the exchange's keys.
   *
   * @param keyIndexes the positions of the keys that suit this operator and all before it
   * @param hasEnoughValues whether those keys alone will probably keep all slots busy
   */
  private record Demand(List<Integer> keyIndexes, boolean hasEnoughValues) {}

  private final LogicalPlan.Consumers consumers;
  private final List<Integer> highCardinalityKeys;
  private final Predicate<Edge> isShuffledJoinInput;
  private final Predicate<Edge> isSmallerJoinInput;
  private final List<Demand> demands = new ArrayList<>();
  private int visitedEdgeCount;

  KeySubsets(
      LogicalPlan.Consumers consumers,
      List<Integer> highCardinalityKeys,
      Predicate<Edge> isShuffledJoinInput,
      Predicate<Edge> isSmallerJoinInput) {
    this.consumers = consumers;
    this.highCardinalityKeys = highCardinalityKeys;
    this.isShuffledJoinInput = isShuffledJoinInput;
    this.isSmallerJoinInput = isSmallerJoinInput;
  }

  /**
   * Returns positions in {@code keys}, which are the exchange's keys in the output of {@code node}.
   */
  Optional<List<Integer>> chooseSubset(LogicalNode node, HashKeys keys) {
    collectDemands(node, keys, Nodes.listRange(0, keys.keys().size()), 0);
    return demands.stream()
        .filter(Demand::hasEnoughValues)
        .map(Demand::keyIndexes)
        .max(Comparator.comparingLong(this::countSatisfiedDemands).thenComparingInt(List::size));
  }

  private long countSatisfiedDemands(List<Integer> keyIndexes) {
    return demands.stream().filter(demand -> demand.keyIndexes().containsAll(keyIndexes)).count();
  }

  private void collectDemands(
      LogicalNode node, HashKeys keys, List<Integer> keyIndexes, int depth) {
    for (Edge edge : consumers.getEdges(node)) {
      if (depth > MAX_SEARCH_DEPTH
          || keys.keys().isEmpty()
          || ++visitedEdgeCount > MAX_VISITED_EDGE_COUNT) {
        return;
      }
      PlanNode operator = edge.consumer().getOperator();
      List<Integer> columns =
          operator.hasJoin() && isShuffledJoinInput.test(edge)
              ? Joins.getKeyColumns(operator.getJoin(), edge.inputIndex())
              : NodePlacer.getGroupingColumns(operator);
      List<Integer> remainingKeys = keyIndexes;
      if (!columns.isEmpty()) {
        remainingKeys =
            columns.stream()
                .flatMap(
                    column ->
                        keyIndexes.stream()
                            .filter(key -> keys.keys().get(key).contains(column))
                            .limit(1))
                .distinct()
                .toList();
        // One column alone, or the keys of a second aggregation, often have too few values.
        boolean isOwnPartitioning =
            remainingKeys.size() == columns.size()
                && columns.size() > 1
                && !operator.hasAggregate();
        demands.add(
            new Demand(
                remainingKeys,
                isOwnPartitioning || !Collections.disjoint(remainingKeys, highCardinalityKeys)));
      } else if (operator.hasJoin() ? isSmallerJoinInput.test(edge) : !operator.hasProject()) {
        // A join that broadcasts its smaller input has the partitioning of the other.
        continue;
      }
      if (!remainingKeys.isEmpty()) {
        collectDemands(
            edge.consumer(),
            keys.mapThrough(edge.consumer(), edge.inputIndex()),
            remainingKeys,
            depth + 1);
      }
    }
  }
}
