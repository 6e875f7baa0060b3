package dev.keelson.planner.stage;

import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.LogicalPlan.Edge;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.planner.ExchangeLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Completes a hash exchange that may use any subset of its keys and any partition count, so that
 * the next join, window or aggregation above it needs no exchange of its own.
 */
final class PartitioningChooser {
  private static final int MAX_SEARCH_DEPTH = 4;
  private static final int SIMILAR_COUNT_DIVISOR = 3;

  /** Positions in the exchange's keys; for a join also its other input's partitions and rows. */
  private record Preference(List<Integer> keyIndexes, int partitionCount, double otherRowCount) {}

  private final NodePlacer placer;
  private final RemainingPlan plan;
  private final Sizing sizing;
  private final LogicalPlan.Consumers consumers;

  PartitioningChooser(
      NodePlacer placer, RemainingPlan plan, Sizing sizing, LogicalPlan.Consumers consumers) {
    this.placer = placer;
    this.plan = plan;
    this.sizing = sizing;
    this.consumers = consumers;
  }

  void completeExchange(LogicalNode exchange) {
    List<Integer> keyColumns = exchange.getOperator().getExchangeWrite().getHashColumnsList();
    int partitionCount =
        sizing.chooseHashPartitionCount(
            placer.estimateRows(exchange), RowEstimator.estimateRowBytes(exchange));
    LogicalNode consumer = consumers.getEdges(exchange).getFirst().consumer();
    Optional<Preference> preference =
        consumers.isShared(exchange)
            ? Optional.empty()
            : findPreference(consumer, HashKeys.ofColumns(keyColumns).mapThrough(consumer, 0));
    ExchangeWriteNode.Builder write =
        ExchangeWriteNode.newBuilder()
            .addAllHashColumns(
                preference
                    .map(choice -> choice.keyIndexes().stream().map(keyColumns::get).toList())
                    .orElse(keyColumns))
            .setPartitionCount(
                preference
                    .map(Preference::partitionCount)
                    .filter(count -> 4 * count >= partitionCount)
                    .orElseGet(() -> findSimilarCount(exchange, partitionCount)));
    // An aggregate that meets a larger input in that input's tasks leaves nothing to choose.
    if (consumer.getOperator().hasAggregate()
        && preference.isPresent()
        && preference.get().partitionCount() == write.getPartitionCount()
        && preference.get().otherRowCount() >= placer.estimateRows(exchange)) {
      placer.assumeSize(exchange);
    }
    if (canPrefetchDuringScan(exchange, consumer)) {
      placer.assumeSize(exchange);
    }
    exchange.setOperator(exchange.getOperator().toBuilder().setExchangeWrite(write));
  }

  /** A view with several consumers may be joined with a table that has been shuffled early. */
  private int findSimilarCount(LogicalNode exchange, int partitionCount) {
    return plan.getPlan().listNodes().stream()
        .filter(
            node -> consumers.isShared(exchange) && plan.hasLayout(node, ExchangeLayout.Kind.HASH))
        .map(leaf -> plan.getLayout(leaf).getPartitionCount())
        .filter(count -> Math.abs(count - partitionCount) <= partitionCount / SIMILAR_COUNT_DIVISOR)
        .findFirst()
        .orElse(partitionCount);
  }

  /**
   * Returns whether {@code exchange} shuffles a whole large table to an operator that splits no hot
   * partition. Planning that operator at once lets its tasks fetch while the scan waits for
   * storage.
   */
  private boolean canPrefetchDuringScan(LogicalNode exchange, LogicalNode consumer) {
    LogicalNode source = exchange.getInput(0);
    while (source.getOperator().hasTopRank()
        || (source.getOperator().hasProject()
            && !source.getOperator().getProject().hasCondition())) {
      source = source.getInput(0);
    }
    return source.getOperator().hasScan()
        && sizing.isLongScanOnLargeCluster(placer.estimateRows(source))
        && !consumers.isShared(exchange)
        && (consumer.getOperator().hasTopRank()
            || (consumer.getOperator().hasWindow()
                && SplitWindow.analyzeWindow(consumer).isEmpty()));
  }

  private Optional<Preference> findPreference(LogicalNode consumer, HashKeys keys) {
    return findPartitionedJoin(consumer, keys, 0)
        .or(() -> chooseKeySubset(consumer, keys).map(indexes -> new Preference(indexes, 0, 0)));
  }

  /** Returns positions in {@code keys}, which are columns of the output of {@code consumer}. */
  Optional<List<Integer>> chooseKeySubset(LogicalNode consumer, HashKeys keys) {
    return new KeySubsets(
            consumers,
            consumer.getOperator().getAggregate().getHighCardinalityKeysList(),
            this::isShuffledJoinInput,
            this::isSmallerJoinInput)
        .chooseSubset(consumer, keys);
  }

  /**
   * Returns whether the other input is certainly too large for a broadcast, or is as large as this
   * one.
   */
  boolean isShuffledJoinInput(Edge edge) {
    LogicalNode other = edge.consumer().getInput(1 - edge.inputIndex());
    return !edge.consumer().getOperator().getJoin().getIsBuildShared()
        && (other.equals(edge.getInput()) || JoinInputs.hasKnownSize(other))
        && !sizing.isLikelyBroadcast(
            placer.estimateRows(other), other, placer.estimateRows(edge.getInput()));
  }

  boolean isSmallerJoinInput(Edge edge) {
    return 2 * placer.estimateRows(edge.getInput())
        < placer.estimateRows(edge.consumer().getInput(1 - edge.inputIndex()));
  }

  private Optional<Preference> findPartitionedJoin(LogicalNode node, HashKeys keys, int depth) {
    for (Edge edge : consumers.getEdges(node)) {
      LogicalNode consumer = edge.consumer();
      Optional<Preference> preference =
          switch (consumer.getKind()) {
            case JOIN -> matchOtherInput(edge, keys);
            case PROJECT ->
                depth < MAX_SEARCH_DEPTH
                    ? findPartitionedJoin(consumer, keys.mapThrough(consumer, 0), depth + 1)
                    : Optional.empty();
            default -> Optional.empty();
          };
      if (preference.isPresent()) {
        return preference;
      }
    }
    return Optional.empty();
  }

  private Optional<Preference> matchOtherInput(Edge edge, HashKeys keys) {
    JoinNode join = edge.consumer().getOperator().getJoin();
    int otherIndex = 1 - edge.inputIndex();
    Optional<Placement> other = placer.placeNode(edge.consumer().getInput(otherIndex));
    if (other.isEmpty()
        || join.getIsBuildShared()
        || !other.get().getGroup().isPartitioned()
        || !other.get().keys().isCoveredBy(Joins.getKeyColumns(join, otherIndex))) {
      return Optional.empty();
    }
    List<Set<Integer>> requiredKeys =
        other.get().keys().keys().stream()
            .map(key -> HashKeys.findEqualColumns(key, join, otherIndex))
            .toList();
    int partitionCount = other.get().getGroup().getPartitionCount();
    return findKeyIndexes(requiredKeys, keys)
        .map(
            indexes ->
                new Preference(indexes, partitionCount, other.get().getGroup().getRowCount()));
  }

  private static Optional<List<Integer>> findKeyIndexes(
      List<Set<Integer>> requiredKeys, HashKeys keys) {
    List<Integer> keyIndexes = new ArrayList<>();
    for (Set<Integer> required : requiredKeys) {
      int keyIndex = 0;
      while (keyIndex < keys.keys().size()
          && Collections.disjoint(keys.keys().get(keyIndex), required)) {
        keyIndex++;
      }
      if (keyIndex == keys.keys().size()) {
        return Optional.empty();
      }
      keyIndexes.add(keyIndex);
    }
    return Optional.of(keyIndexes);
  }
}
