package dev.keelson.planner.stage;

import dev.keelson.planner.logical.AggregateSteps;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.LogicalPlan.Edge;
import dev.keelson.planner.logical.Recursions;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.protocol.planner.ExchangeLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the nodes that can be computed from the leaves that are ready, without another exchange.
 * Where an operator needs its input divided differently, it inserts an exchange, and the nodes
 * above it are blocked until a later step.
 */
final class NodePlacer {

  private final RemainingPlan plan;
  private final Sizing sizing;
  private final RowEstimator estimator;
  private final LogicalPlan.Consumers consumers;
  private final ReplicatedBuilds replicatedBuilds;
  private final Map<LogicalNode, Optional<Placement>> placements = new HashMap<>();
  private final Set<LogicalNode> exchangesWithAssumedSize = new HashSet<>();
  private final Set<LogicalNode> nodesToStore = new HashSet<>();
  private final Map<LogicalNode, ExchangeLayout.PageRouting> pageRoutings = new HashMap<>();

  NodePlacer(RemainingPlan plan, Sizing sizing) {
    this.plan = plan;
    this.sizing = sizing;
    this.consumers = plan.getPlan().findConsumers();
    this.estimator = plan.createEstimator();
    this.replicatedBuilds = new ReplicatedBuilds(plan, consumers);
    skipReplicatedBuilds(plan.getPlan().listNodes());
  }

  ReplicatedBuilds getReplicatedBuilds() {
    return replicatedBuilds;
  }

  /** The replicated builds of {@code joins} run wherever these do, so they get no placement. */
  void skipReplicatedBuilds(List<LogicalNode> joins) {
    ReplicatedBuilds.listReplicatedNodes(joins)
        .forEach(node -> placements.put(node, Optional.empty()));
  }

  double estimateRows(LogicalNode node) {
    return estimator.estimateRows(node);
  }

  double estimateRetainedFraction(LogicalNode node) {
    return estimator.estimateRetainedFraction(node);
  }

  /**
   * Returns the edges on which joins that are not yet placed will probably need {@code node}
   * shuffled by {@code keyColumns}.
   */
  List<Edge> findJoinsOnKeys(LogicalNode node, List<Integer> keyColumns) {
    List<Edge> edges = new ArrayList<>();
    for (Edge edge : consumers.getEdges(node)) {
      LogicalNode consumer = edge.consumer();
      JoinNode join = consumer.getOperator().getJoin();
      if (consumer.getOperator().hasJoin()
          && !join.getIsBuildShared()
          && placements.getOrDefault(consumer, Optional.empty()).isEmpty()
          && edge.getInput().equals(node)
          && Joins.getKeyColumns(join, edge.inputIndex()).equals(keyColumns)) {
        edges.add(edge);
      }
    }
    // Each broadcast would save only its share of the one shuffle.
    double savedRowCount = estimateRows(node) / Math.max(1, edges.size());
    edges.removeIf(
        edge -> {
          LogicalNode build = edge.consumer().getInput(1 - edge.inputIndex());
          return sizing.isLikelyBroadcast(estimateRows(build), build, savedRowCount);
        });
    return edges;
  }

  /**
   * Returns whether the only use of {@code node} is an aggregation of many groups by {@code keys}.
   */
  boolean isAggregatedBy(LogicalNode node, HashKeys keys) {
    if (consumers.getEdges(node).size() != 1) {
      return false;
    }
    LogicalNode consumer = consumers.getEdges(node).getFirst().consumer();
    if (consumer.getOperator().hasProject()
        && !consumer.getOperator().getProject().hasCondition()) {
      return isAggregatedBy(consumer, keys.mapThrough(consumer, 0));
    }
    AggregateNode aggregate = consumer.getOperator().getAggregate();
    return keys.isCoveredBy(
        aggregate.getHighCardinalityKeysList().stream().map(aggregate::getKeyColumns).toList());
  }

  /** Returns how many consumers of {@code node} would shuffle it by {@code keys}. */
  long countConsumersOfKeys(LogicalNode node, HashKeys keys) {
    return new PartitioningDemand(consumers, input -> isTooLargeToBroadcast(input, node))
        .countConsumers(node, keys);
  }

  private boolean isTooLargeToBroadcast(LogicalNode build, LogicalNode probe) {
    return !sizing.isLikelyBroadcast(estimateRows(build), build, estimateRows(probe));
  }

  /** Asks that {@code node} be stored in this step, so that the next one knows its size. */
  void requestStorage(LogicalNode node) {
    nodesToStore.add(node);
  }

  /** Asks that the stage which stores {@code node} also divide its rows by join page. */
  void requestPageRouting(LogicalNode node, ExchangeLayout.PageRouting routing) {
    pageRoutings.put(node, routing);
  }

  Optional<ExchangeLayout.PageRouting> findPageRouting(LogicalNode node) {
    return Optional.ofNullable(pageRoutings.get(node));
  }

  /**
   * Returns the placement that {@code node} will have if the joins that block it broadcast their
   * smaller inputs, and no other exchange is necessary.
   */
  Optional<Placement> predictPlacement(LogicalNode node) {
    return placeNode(node)
        .or(
            () ->
                switch (node.getKind()) {
                  case JOIN -> {
                    int inputIndex = 1 - new JoinInputs(this, plan, sizing, node).getSmallerInput();
                    yield predictPlacement(node.getInput(inputIndex))
                        .map(input -> input.mapThrough(node, inputIndex));
                  }
                  case SUBTRACT -> predictPlacement(node.getInput(0));
                  case PROJECT, AGGREGATE, WINDOW, TOP_RANK ->
                      predictPlacement(node.getInput(0))
                          .filter(
                              input ->
                                  node.getOperator().hasProject()
                                      || input
                                          .keys()
                                          .isCoveredBy(getGroupingColumns(node.getOperator())))
                          .map(input -> input.mapThrough(node, 0));
                  default -> Optional.empty();
                });
  }

  /** Records that the stages which read {@code exchange} can be planned before it is measured. */
  void assumeSize(LogicalNode exchange) {
    exchangesWithAssumedSize.add(exchange);
  }

  boolean isSizeAssumed(LogicalNode exchange) {
    return exchangesWithAssumedSize.contains(exchange);
  }

  boolean isStorageRequested(LogicalNode node) {
    return nodesToStore.contains(node);
  }

  /** Returns where {@code node} can run, or nothing if it is blocked. May rewrite the node. */
  Optional<Placement> placeNode(LogicalNode node) {
    if (!placements.containsKey(node)) {
      Optional<Placement> placement =
          computePlacement(node).filter(found -> !restorePartitioning(node, found));
      placements.put(node, placement);
      placement.ifPresent(
          found -> new JoinChains(plan, sizing, consumers).partitionView(node, found, estimator));
    }
    return placements.getOrDefault(node, Optional.empty());
  }

  private Optional<Placement> computePlacement(LogicalNode node) {
    node.getInputs().forEach(this::placeNode);
    PlanNode operator = node.getOperator();
    return switch (node.getKind()) {
      case SCAN, VALUES -> Optional.of(Placement.createUnpartitioned(new TaskGroup(node, plan)));
      case EXCHANGE_READ ->
          plan.isMeasured(node)
              ? Optional.of(
                  new Placement(
                      new TaskGroup(node, plan),
                      HashKeys.decodeKeys(plan.getLayout(node).getKeysList()),
                      HashKeys.decodeKeys(plan.getLayout(node).getFormerKeysList())))
              : Optional.empty();
      case EXCHANGE_WRITE -> Optional.empty();
      case JOIN -> new JoinPlacer(this, plan, sizing, node).placeJoin();
      case RECURSION -> {
        LogicalNode newRows = node.getInput(Recursions.NEW_ROWS);
        placeNode(newRows).ifPresent(_ -> requestStorage(newRows));
        yield Optional.empty();
      }
      case UNION -> placeUnion(node);
      case SINK -> new SinkPlacer(this, plan, sizing, consumers).placeSink(node);
      case RANGE_INDEX -> placeRangeIndex(node);
      case FINGERPRINT_MERGE, FINGERPRINT_FILTER, SUBTRACT ->
          new FingerprintPlacer(this, plan, sizing).placeNode(node);
      case TOP_RANK ->
          new FingerprintRule(this, plan, sizing, node).tryBlockNode()
              ? Optional.empty()
              : placeGrouped(node, getGroupingColumns(operator));
      case AGGREGATE, WINDOW, SORT ->
          AggregateSteps.isPartial(node)
              ? placeWithInput(node)
              : placeGrouped(node, getGroupingColumns(operator));
      default -> placeWithInput(node);
    };
  }

  /** Returns the columns whose equal values {@code operator} needs in one task. */
  static List<Integer> getGroupingColumns(PlanNode operator) {
    return switch (operator.getKindCase()) {
      case AGGREGATE -> operator.getAggregate().getKeyColumnsList();
      case WINDOW -> operator.getWindow().getPartitionColumnsList();
      case TOP_RANK -> operator.getTopRank().getPartitionColumnsList();
      default -> List.of();
    };
  }

  /**
   * Shuffles a view back to its former keys once, if several of its consumers would each do that.
   * Returns whether it inserted the exchange.
   */
  private boolean restorePartitioning(LogicalNode node, Placement placement) {
    HashKeys keys = placement.formerKeys();
    double rowCount = estimateRows(node);
    if (!keys.isKnown()
        || node.getInputs().isEmpty()
        || placement.getGroup().isSingle()
        || placement.keys().isCoveredBy(keys.listColumns())
        || sizing.fitsSingleTask(rowCount, 0)
        || countConsumersOfKeys(node, keys) < 2) {
      return false;
    }
    LogicalNode input = node.copyNode();
    placements.put(input, Optional.of(placement));
    node.replaceWith(Exchanges.addExchange(input, keys.listColumns(), 0));
    return true;
  }

  private Optional<Placement> placeWithInput(LogicalNode node) {
    return placeNode(node.getInput(0)).map(input -> input.mapThrough(node, 0));
  }

  /** Places an operator that needs all rows with equal {@code keyColumns} in one task. */
  private Optional<Placement> placeGrouped(LogicalNode node, List<Integer> keyColumns) {
    skipRangesOfSmallSort(node);
    Optional<Placement> input = placeNode(node.getInput(0));
    WindowSplitter windowSplitter = new WindowSplitter(this, plan, sizing);
    if (input.isPresent()
        && (windowSplitter.splitHotPartitions(node)
            || HotPartitions.splitAggregate(plan, sizing, node))) {
      return computePlacement(node);
    }
    if (input.isEmpty()
        || input.get().keys().isCoveredBy(keyColumns)
        || input.get().getGroup().isSingle()
        || plan.hasLayout(node.getInput(0), ExchangeLayout.Kind.RANGE)
        || mergeIntoSingleTask(node.getInputs())) {
      return placeWithInput(node);
    }
    HashKeys formerKeys = input.get().formerKeys();
    if (!formerKeys.isCoveredBy(keyColumns)
        && node.getOperator().hasAggregate()
        && DistinctAggregates.splitAggregate(node, input.get().keys())) {
      return computePlacement(node);
    }
    LogicalNode originalInput = node.getInput(0);
    double rowCount = estimateRows(originalInput);
    SortNode sort = node.getOperator().getSort();
    if (node.getOperator().hasSort()
        && !sort.hasLimit()
        && sort.getOffset() == 0
        && !sort.getIsSingleTask()) {
      int rangeCount = chooseRangeCount(originalInput);
      LogicalNode indexed =
          RangePartitioning.addRangeIndex(originalInput, sort.getKeysList(), rowCount, rangeCount);
      node.setInput(0, RangePartitioning.addRangeExchange(indexed, rangeCount));
      return computePlacement(node);
    }
    if (keyColumns.isEmpty()
        && (windowSplitter.splitOnlyPartition(node)
            || HotPartitions.splitOnlyGroup(plan, sizing, node, rowCount))) {
      return computePlacement(node);
    }
    Exchanges.distributeInput(node, keyColumns);
    placeLocalSteps(node.getInput(0).getInput(0), originalInput);
    windowSplitter.addSample(node, originalInput);
    return Optional.empty();
  }

  /**
   * Sampling has also stored and measured the input of a sort, which may fit one task after all.
   */
  private void skipRangesOfSmallSort(LogicalNode node) {
    LogicalNode exchange = node.getInput(0);
    if (node.getOperator().hasSort()
        && exchange.getOperator().hasExchangeWrite()
        && exchange.getInput(0).getOperator().hasRangeIndex()) {
      LogicalNode rows = exchange.getInput(0).getInput(0);
      if (plan.isMeasured(rows) && mergeIntoSingleTask(List.of(rows))) {
        node.setInput(0, rows);
      }
    }
  }

  /** Places the operators between {@code input} and a new exchange, which need no grouping. */
  private void placeLocalSteps(LogicalNode node, LogicalNode input) {
    if (!node.equals(input)) {
      placeLocalSteps(node.getInput(0), input);
      placements.put(node, placeWithInput(node));
    }
  }

  /** Makes one task compute all of the placed {@code nodes}, if they are small enough. */
  boolean mergeIntoSingleTask(List<LogicalNode> nodes) {
    List<TaskGroup> groups = listGroups(nodes);
    if (!groups.stream().allMatch(TaskGroup::isSingle)) {
      double rowCount =
          Math.max(
              groups.stream().mapToDouble(this::countWeightedRows).sum(),
              nodes.stream().mapToDouble(this::estimateRows).sum());
      if (!groups.stream().allMatch(TaskGroup::canBecomeSingle)
          || !sizing.fitsSingleTask(
              rowCount, groups.stream().mapToDouble(TaskGroup::getByteCount).sum())) {
        return false;
      }
    }
    groups.forEach(TaskGroup::makeSingle);
    groups.forEach(groups.getFirst()::mergeGroup);
    return true;
  }

  private double countWeightedRows(TaskGroup group) {
    boolean hasScan = group.getLeaves().stream().anyMatch(leaf -> leaf.getOperator().hasScan());
    return group.getRowCount() * (hasScan ? 1 : sizing.getExchangeRowWeight());
  }

  private List<TaskGroup> listGroups(List<LogicalNode> nodes) {
    return nodes.stream().map(node -> placeNode(node).orElseThrow().getGroup()).distinct().toList();
  }

  /** A single group may emit rows for empty input, so it cannot share a stage with other tasks. */
  private Optional<Placement> placeUnion(LogicalNode node) {
    if (node.getInputs().stream().anyMatch(input -> placeNode(input).isEmpty())) {
      return Optional.empty();
    }
    List<TaskGroup> groups = listGroups(node.getInputs());
    if (groups.size() == 1 || mergeIntoSingleTask(node.getInputs())) {
      return Optional.of(Placement.createUnpartitioned(groups.getFirst()));
    }
    if (groups.stream().noneMatch(TaskGroup::isSingle)) {
      return Optional.of(Placement.createUnpartitioned(TaskGroup.concatenateGroups(groups)));
    }
    for (int inputIndex = 0; inputIndex < node.getInputs().size(); inputIndex++) {
      LogicalNode input = node.getInput(inputIndex);
      if (placeNode(input).orElseThrow().getGroup().isSingle()) {
        node.setInput(inputIndex, Exchanges.addUnpartitionedExchange(input));
      }
    }
    return Optional.empty();
  }

  private Optional<Placement> placeRangeIndex(LogicalNode node) {
    LogicalNode sample = node.getInput(1);
    if (!plan.isMeasured(sample)) {
      placeNode(sample).ifPresent(_ -> requestStorage(sample));
      return Optional.empty();
    }
    node.setInput(1, plan.createBroadcast(sample));
    return placeWithInput(node);
  }

  private int chooseRangeCount(LogicalNode input) {
    return sizing.choosePartitionCount(estimateRows(input), RowEstimator.estimateRowBytes(input));
  }
}
