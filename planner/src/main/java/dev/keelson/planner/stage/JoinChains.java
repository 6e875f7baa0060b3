package dev.keelson.planner.stage;

import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.LogicalPlan.Edge;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.planner.optimizer.UniqueKeys;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.planner.ExchangeLayout;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Partitions a view for a <em>chain</em>: rounds that each join the view and aggregate the result
 * by other keys, as an iterative algorithm has. If some key is common to all rounds, one shuffle by
 * that key replaces the shuffle of each round. Such a key often has few values, so its partitions
 * are measured before the rounds are planned.
 */
final class JoinChains {
  /** A shorter chain does not repay the shuffle that is wasted if its partitions are too large. */
  private static final int MIN_SAVED_EXCHANGE_COUNT = 4;

  /**
   * A node that the tasks of the partitioned view can compute.
   *
   * @param joinKeys the keys of the last join, by which the rows would otherwise be partitioned
   * @param isAggregated whether an aggregation has reduced the view's rows since that join
   */
  private record Link(HashKeys keys, HashKeys joinKeys, boolean isAggregated) {
    static final Link NONE = new Link(HashKeys.NONE, HashKeys.NONE, true);
  }

  private final RemainingPlan plan;
  private final Sizing sizing;
  private final LogicalPlan.Consumers consumers;

  JoinChains(RemainingPlan plan, Sizing sizing, LogicalPlan.Consumers consumers) {
    this.plan = plan;
    this.sizing = sizing;
    this.consumers = consumers;
  }

  /** Makes the consumers of {@code view} read an exchange, if it starts a chain. */
  void partitionView(LogicalNode view, Placement placement, RowEstimator estimator) {
    if (!consumers.isShared(view)
        || view.getOperator().hasExchangeRead()
        || !placement.getGroup().canBecomeSingle()
        || countJoins(view) < MIN_SAVED_EXCHANGE_COUNT
        || sizing.fitsSingleTask(estimator.estimateRows(view), 0)) {
      return;
    }
    List<Integer> keyColumns =
        Nodes.listRange(0, view.getColumnCount()).stream()
            .filter(column -> startsChain(view, HashKeys.ofColumns(List.of(column))))
            .toList();
    if (!keyColumns.isEmpty()
        && !placement.keys().isCoveredBy(keyColumns)
        && startsChain(view, HashKeys.ofColumns(keyColumns))) {
      LogicalNode exchange =
          Exchanges.addExchange(
              view,
              keyColumns,
              sizing.chooseChainPartitionCount(
                  estimator.estimateRows(view), RowEstimator.estimateRowBytes(view)));
      consumers.getEdges(view).stream()
          .filter(edge -> edge.getInput().equals(view) && !dependsOnTasks(edge))
          .forEach(edge -> edge.setInput(exchange));
    }
  }

  /**
   * Returns whether a consumer relies on the order of the rows, or on each task having them all.
   */
  private boolean dependsOnTasks(Edge edge) {
    LogicalNode consumer = edge.consumer();
    return switch (consumer.getKind()) {
      case HEAD, RESULT -> true;
      case JOIN -> edge.inputIndex() == 1 && consumer.getOperator().getJoin().getIsBuildShared();
      case PROJECT -> consumers.getEdges(consumer).stream().anyMatch(this::dependsOnTasks);
      default -> false;
    };
  }

  /**
   * If {@code read} reads the measured exchange of a chain, either commits the chain to its
   * partitions, or makes it an unpartitioned input that the joins shuffle again.
   */
  void reviewPartitions(LogicalNode read) {
    if (!plan.hasLayout(read, ExchangeLayout.Kind.HASH)
        || !plan.isMeasured(read)
        || plan.isPartialRead(read)
        || countJoins(read) < MIN_SAVED_EXCHANGE_COUNT
        || !startsChain(read, HashKeys.decodeKeys(plan.getLayout(read).getKeysList()))) {
      return;
    }
    double[] partitionRows = plan.getPartitionRows(read);
    ExchangeLayout.Builder layout = plan.getLayout(read).toBuilder();
    if (Arrays.stream(partitionRows).max().orElse(0)
        <= sizing.getMaxChainPartitionRows(plan.getLeafRowCount(read))) {
      layout.setIsUnsplittable(true);
      consumers.getEdges(read).forEach(edge -> copyProjection(edge.consumer()));
    } else {
      layout.setKind(ExchangeLayout.Kind.HOT).clearKeys();
      IntStream.range(0, partitionRows.length).forEach(layout::addHotPartitions);
    }
    plan.setLayout(read, layout.build());
  }

  /** A task reads its input again for each round, unless the rounds share a projection of it. */
  private void copyProjection(LogicalNode node) {
    if (node.getOperator().hasProject() && Nodes.isDeterministic(node.getOperator())) {
      consumers.getEdges(node).stream().skip(1).forEach(edge -> edge.setInput(node.copyNode()));
    }
  }

  /** Counts the joins that read {@code node}, directly or through projections. */
  private int countJoins(LogicalNode node) {
    int joinCount = 0;
    for (Edge edge : consumers.getEdges(node)) {
      joinCount +=
          switch (edge.consumer().getKind()) {
            case JOIN -> 1;
            case PROJECT -> countJoins(edge.consumer());
            default -> 0;
          };
    }
    return joinCount;
  }

  /** Returns whether partitioning {@code view} by {@code keys} saves enough exchanges. */
  private boolean startsChain(LogicalNode view, HashKeys keys) {
    Map<LogicalNode, Link> links = new HashMap<>();
    links.put(view, new Link(keys, HashKeys.NONE, false));
    int savedExchangeCount = 0;
    for (LogicalNode node : plan.getPlan().listNodes()) {
      List<Link> inputs =
          node.getInputs().stream().map(input -> links.getOrDefault(input, Link.NONE)).toList();
      if (inputs.stream().noneMatch(input -> input.keys().isKnown())) {
        continue;
      }
      Link input = inputs.getFirst();
      List<Integer> groupingColumns = NodePlacer.getGroupingColumns(node.getOperator());
      if (node.getOperator().hasJoin()) {
        Link link = followJoin(node, inputs);
        // Any other join of the view may multiply its rows, which needs all slots.
        if (link.equals(Link.NONE) && !inputs.stream().allMatch(Link::isAggregated)) {
          return false;
        }
        links.put(node, link);
      } else if (node.getOperator().hasProject() || input.keys().isCoveredBy(groupingColumns)) {
        boolean savesExchange =
            !groupingColumns.isEmpty()
                && !input.joinKeys().equals(HashKeys.NONE)
                && !input.joinKeys().isCoveredBy(groupingColumns);
        savedExchangeCount += savesExchange ? 1 : 0;
        links.put(
            node,
            new Link(
                input.keys().mapThrough(node, 0),
                savesExchange ? HashKeys.NONE : input.joinKeys().mapThrough(node, 0),
                input.isAggregated() || node.getOperator().hasAggregate()));
      }
    }
    return savedExchangeCount >= MIN_SAVED_EXCHANGE_COUNT;
  }

  /** Returns the link of a join in which each partitioned row has at most one match. */
  private static Link followJoin(LogicalNode node, List<Link> inputs) {
    JoinNode join = node.getOperator().getJoin();
    for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
      Link input = inputs.get(inputIndex);
      HashKeys otherKeys = inputs.get(1 - inputIndex).keys();
      List<Integer> keyColumns = Joins.getKeyColumns(join, inputIndex);
      if (input.keys().isCoveredBy(keyColumns)
          && (!otherKeys.isKnown()
              || inputs.get(0).keys().matchesBuildKeys(join, inputs.get(1).keys()))
          && UniqueKeys.isUnique(
              node.getInput(1 - inputIndex), Joins.getKeyColumns(join, 1 - inputIndex))) {
        return new Link(
            input
                .keys()
                .mapThrough(node, inputIndex)
                .addEqualKeys(otherKeys.mapThrough(node, 1 - inputIndex)),
            HashKeys.ofColumns(keyColumns).mapThrough(node, inputIndex),
            input.isAggregated());
      }
    }
    return Link.NONE;
  }
}
