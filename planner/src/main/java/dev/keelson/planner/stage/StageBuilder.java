package dev.keelson.planner.stage;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.LogicalPlan.Edge;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ScanSplit;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.planner.ExchangeLayout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Cuts one stage out of the remaining plan. The stage computes what its outputs need. A node that
 * it computes and that also has a consumer in a later stage is stored with its partitioning, so no
 * node is computed twice.
 */
final class StageBuilder {
  private static final int MAX_NAME_COUNT = 4;

  /**
   * An exchange that the stage writes.
   *
   * @param readers the edges of the remaining plan that will read it
   * @param placement that of the written rows
   */
  private record Output(LogicalNode write, List<Edge> readers, Placement placement) {}

  /** A further exchange with the rows of a stored node; see {@link PageRouting}. */
  private record RoutedCopy(LogicalNode write, List<Integer> keyColumns) {}

  private final RemainingPlan plan;
  private final Sizing sizing;
  private final NodePlacer placer;
  private final TaskGroup group;
  private final LogicalPlan.Consumers consumers;
  private final Set<LogicalNode> computedNodes = new HashSet<>();
  private final List<Output> outputs = new ArrayList<>();
  // By the write of a stored node.
  private final Map<LogicalNode, RoutedCopy> routedCopies = new LinkedHashMap<>();

  StageBuilder(RemainingPlan plan, Sizing sizing, NodePlacer placer, TaskGroup group) {
    this.plan = plan;
    this.sizing = sizing;
    this.placer = placer;
    this.group = group;
    this.consumers = plan.getPlan().findConsumers();
  }

  /**
   * Returns the stage that computes {@code targets}: exchange writes, roots, and nodes whose
   * storage was requested. Replaces the computed nodes in the remaining plan by exchange reads.
   */
  Stage buildStage(List<LogicalNode> targets) {
    List<LogicalNode> remainingNodes = plan.getPlan().listNodes();
    Set<LogicalNode> requestedNodes = new HashSet<>();
    for (LogicalNode target : targets) {
      // Selections of one shared node would each store a copy of it.
      boolean storesInput =
          Nodes.isColumnSelection(target) && consumers.isShared(target.getInput(0));
      LogicalNode node = storesInput ? target.getInput(0) : target;
      requestedNodes.add(node);
      addComputedNode(node);
    }
    remainingNodes.forEach(node -> extendToConsumer(node, requestedNodes));

    List<LogicalNode> roots = new ArrayList<>();
    for (LogicalNode node : remainingNodes) {
      if (!computedNodes.contains(node)) {
        continue;
      }
      if (RemainingPlan.isRoot(node)) {
        roots.add(node);
        plan.removeRoot(node);
      } else if (node.getOperator().hasExchangeWrite()) {
        Placement placement = placer.placeNode(node.getInput(0)).orElseThrow();
        outputs.add(new Output(node, consumers.getEdges(node), placement));
      } else if (needsStorage(node, requestedNodes)) {
        storeNode(node);
      }
    }
    outputs.forEach(output -> roots.add(output.write()));
    routedCopies.values().forEach(copy -> roots.add(copy.write()));
    return createStage(new LogicalPlan(roots));
  }

  private void addComputedNode(LogicalNode node) {
    if (computedNodes.add(node)) {
      node.getInputs().forEach(this::addComputedNode);
    }
  }

  private List<Edge> listLaterEdges(LogicalNode node) {
    return consumers.getEdges(node).stream()
        .filter(edge -> !computedNodes.contains(edge.consumer()))
        .toList();
  }

  private boolean needsStorage(LogicalNode node, Set<LogicalNode> requestedNodes) {
    return computedNodes.contains(node)
        && !listLaterEdges(node).isEmpty()
        && (requestedNodes.contains(node) || !(isCheapToRepeat(node) || isBareScan(node)));
  }

  /** A table is stored already, and reading it again needs no disk space. */
  private static boolean isBareScan(LogicalNode node) {
    return (Nodes.isColumnSelection(node) ? node.getInput(0) : node).getOperator().hasScan();
  }

  /** Stored rows are local, so reading them again is cheaper than storing a projection of them. */
  private boolean isCheapToRepeat(LogicalNode node) {
    PlanNode operator = node.getOperator();
    return plan.hasLayout(node, ExchangeLayout.Kind.STORED)
        || operator.hasValues()
        || operator.getExchangeRead().getIsBroadcast()
        || (operator.hasProject()
            && Nodes.isDeterministic(operator)
            && isCheapToRepeat(node.getInput(0)));
  }

  /** Also computes the only later consumer of a node, if storing that one is no more expensive. */
  private void extendToConsumer(LogicalNode node, Set<LogicalNode> requestedNodes) {
    if (!needsStorage(node, requestedNodes)
        || requestedNodes.contains(node)
        || listLaterEdges(node).size() > 1) {
      return;
    }
    LogicalNode consumer = listLaterEdges(node).getFirst().consumer();
    if (placer.placeNode(consumer).filter(found -> found.getGroup().equals(group)).isPresent()
        && placer.estimateRows(consumer) <= placer.estimateRows(node)) {
      addComputedNode(consumer);
    }
  }

  private void storeNode(LogicalNode node) {
    List<Edge> readers = listLaterEdges(node);
    BitSet usedColumns = new BitSet();
    for (Edge edge : readers) {
      PlanNode consumer = edge.consumer().getOperator();
      if (consumer.hasProject()) {
        usedColumns.or(Expressions.findColumns(Nodes.listExpressions(consumer.getProject())));
      } else {
        usedColumns.set(0, node.getColumnCount());
      }
    }
    List<Integer> columns = usedColumns.stream().boxed().toList();
    LogicalNode selection = node.selectColumns(columns);
    for (Edge edge : readers) {
      if (columns.size() < node.getColumnCount()) {
        Nodes.redirectProject(edge.consumer(), node, columns::indexOf);
      }
    }
    Placement placement = placer.placeNode(node).orElseThrow();
    Placement stored = selection.equals(node) ? placement : placement.mapThrough(selection, 0);
    outputs.add(new Output(Exchanges.addUnpartitionedExchange(selection), readers, stored));
    placer
        .findPageRouting(node)
        .ifPresent(
            routing -> {
              List<Integer> keyColumns =
                  routing.getKeyColumnsList().stream().map(columns::indexOf).toList();
              routedCopies.put(
                  outputs.getLast().write(),
                  new RoutedCopy(
                      PageRouting.addExchange(selection, keyColumns, routing.getPartitionCount()),
                      keyColumns));
            });
  }

  private Stage createStage(LogicalPlan fragmentPlan) {
    List<LogicalNode> nodes = fragmentPlan.listNodes();
    Map<LogicalNode, Integer> nodeIndexes = new HashMap<>();
    nodes.forEach(node -> nodeIndexes.put(node, nodeIndexes.size()));
    RowEstimator estimator = plan.createEstimator();
    SplitInterleaving.interleavePrunedScans(nodes, plan, sizing, estimator);
    TaskLayout tasks = new TaskLayout(plan, sizing, group, nodeIndexes);
    ReplicatedBuilds.listReplicatedNodes(nodes).forEach(tasks::addSplitsToEachTask);
    nodes.forEach(tasks::addRoutedSlices);
    Fragment.Builder fragment = fragmentPlan.encodeFragment().toBuilder();
    nodeIndexes.forEach(
        (node, index) ->
            plan.findDividedSplit(node)
                .map(split -> split.getSplit().getSplit())
                .ifPresent(
                    split ->
                        fragment.getNodesBuilder(index).getScanBuilder().setDividedSplit(split)));
    tasks
        .getSubPartitionings()
        .forEach(
            (nodeIndex, partitioning) ->
                fragment
                    .getNodesBuilder(nodeIndex)
                    .getExchangeReadBuilder()
                    .setSubPartitioning(partitioning));
    Stage.Builder stage =
        Stage.newBuilder()
            .setStageId(plan.allocateStageId())
            .setName(createName(listRelationNames(nodes)))
            .addAllRelationNames(listRelationNames(nodes))
            .addAllTasks(tasks.getTasks())
            .setFeedsRecursion(feedsRecursion())
            .setEstimatedCost(CostModel.estimateSeconds(nodes, tasks.getTasks().size(), estimator))
            .setIsNondeterministic(
                nodes.stream().anyMatch(node -> !Nodes.isDeterministic(node.getOperator()))
                    || tasks.getTasks().stream()
                        .flatMap(task -> task.getSplitsList().stream())
                        .anyMatch(ScanSplit::getIsNondeterministic));
    for (Output output : outputs) {
      LogicalNode write = output.write();
      int nodeIndex = nodeIndexes.getOrDefault(write, -1);
      ExchangeId id =
          ExchangeId.newBuilder().setStageId(stage.getStageId()).setNodeIndex(nodeIndex).build();
      ExchangeLayout layout =
          createLayout(output, tasks, nodeIndexes)
              .setEstimatedRowCount(estimator.estimateRows(write))
              .setSourceRowCount(estimator.findSourceRows(write))
              .build();
      if (layout.getKind() == ExchangeLayout.Kind.STORED) {
        fragment.getNodesBuilder(nodeIndex).getExchangeWriteBuilder().setPartitionCount(1);
      }
      LogicalNode read = plan.addExchange(id, write.getTypes(), layout);
      output.readers().forEach(edge -> edge.setInput(read));
    }
    return stage.setFragment(fragment).build();
  }

  private boolean feedsRecursion() {
    List<LogicalNode> recursions =
        plan.getPlan().listNodes().stream()
            .filter(node -> node.getOperator().hasRecursion())
            .toList();
    return new LogicalPlan(recursions).listNodes().stream().anyMatch(computedNodes::contains);
  }

  private ExchangeLayout.Builder createLayout(
      Output output, TaskLayout tasks, Map<LogicalNode, Integer> nodeIndexes) {
    ExchangeWriteNode write = output.write().getOperator().getExchangeWrite();
    ExchangeLayout.Builder layout =
        ExchangeLayout.newBuilder().setMapCount(tasks.getTasks().size());
    HashKeys keys = output.placement().keys();
    boolean keepsKeys =
        keys.isKnown() && group.isPartitioned() && group.getSplitPartitions().isEmpty();
    if (write.getHashColumnsCount() > 0) {
      return layout
          .addAllFormerKeys((keepsKeys ? keys : output.placement().formerKeys()).encodeKeys())
          .setIsSizeAssumed(placer.isSizeAssumed(output.write()))
          .setKind(ExchangeLayout.Kind.HASH)
          .setPartitionCount(write.getPartitionCount())
          .addAllKeys(HashKeys.ofColumns(write.getHashColumnsList()).encodeKeys());
    }
    if (write.getHasPartitionColumn()) {
      return layout
          .setIsSizeAssumed(placer.isSizeAssumed(output.write()))
          .setKind(ExchangeLayout.Kind.RANGE)
          .setNeedsTaskPerPartition(write.getNeedsTaskPerPartition())
          .setPartitionsPerMap(write.getPartitionsPerMap())
          .setPartitionCount(write.getPartitionCount());
    }
    if (!Exchanges.isUnpartitioned(write)) {
      return layout
          .setIsSizeAssumed(placer.isSizeAssumed(output.write()))
          .setKind(ExchangeLayout.Kind.GATHERED);
    }
    if (keepsKeys) {
      layout
          .setPartitionCount(group.getPartitionCount())
          .addAllKeys(keys.encodeKeys())
          .addAllMapBoundaries(tasks.getBoundaries());
      tasks.getSubPartitionings().values().stream()
          .findAny()
          .ifPresent(leaf -> layout.setSubPartitionCount(leaf.getSubPartitionCount()));
    }
    if (routedCopies.get(output.write()) instanceof RoutedCopy copy) {
      layout
          .getPageRoutingBuilder()
          .setNodeIndex(nodeIndexes.getOrDefault(copy.write(), -1))
          .setPartitionCount(copy.write().getOperator().getExchangeWrite().getPartitionCount())
          .addAllKeyColumns(copy.keyColumns());
    }
    return layout
        .setKind(ExchangeLayout.Kind.STORED)
        .addAllFormerKeys(output.placement().formerKeys().encodeKeys());
  }

  private static List<String> listRelationNames(List<LogicalNode> nodes) {
    return nodes.stream()
        .filter(node -> !Nodes.isColumnSelection(node))
        .map(LogicalNode::getName)
        .filter(name -> !name.isEmpty())
        .distinct()
        .toList();
  }

  private static String createName(List<String> names) {
    return names.stream().limit(MAX_NAME_COUNT).collect(Collectors.joining(", "))
        + (names.size() > MAX_NAME_COUNT ? ", ..." : "");
  }
}
