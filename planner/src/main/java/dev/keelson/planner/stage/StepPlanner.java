package dev.keelson.planner.stage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Recursions;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.protocol.plan.Stage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Plans every stage whose inputs have finished, or have a size that no choice depends on. */
public final class StepPlanner {
  private StepPlanner() {}

  /** Removes the planned nodes from {@code plan}. Returns nothing if no stage can be planned. */
  public static Optional<PlanStep> planStep(RemainingPlan plan, ClusterShape cluster) {
    Sizing sizing = new Sizing(cluster, plan.getOptions());
    PlanStep.Builder step = PlanStep.newBuilder();
    int assumedCount;
    do {
      assumedCount = plan.getAssumedSizeCount();
      step.addAllStages(plan.profileStages(planStages(plan, sizing)));
    } while (plan.getAssumedSizeCount() > assumedCount);

    List<LogicalNode> remainingNodes = plan.getPlan().listNodes();
    List<LogicalNode> reads =
        remainingNodes.stream().filter(node -> node.getOperator().hasExchangeRead()).toList();
    if (step.getStagesCount() == 0 && !remainingNodes.isEmpty()) {
      if (reads.stream().allMatch(plan::isMeasured)) {
        throw new KeelsonException(
            ErrorCode.INTERNAL_ERROR, "No stage can start, and no stage is running");
      }
      return Optional.empty();
    }
    Stream.concat(reads.stream().map(RemainingPlan::getExchangeId), plan.streamProfileExchanges())
        .map(ExchangeId::getStageId)
        .distinct()
        .sorted()
        .forEach(step::addRetainedStageIds);
    step.putAllRemainingDepths(computeRemainingDepths(remainingNodes));
    RowEstimator estimator = plan.createEstimator();
    return Optional.of(
        step.setPlannerState(plan.encodeState())
            .setIsLast(remainingNodes.isEmpty())
            .setRemainingCost(CostModel.estimateSeconds(remainingNodes, 0, estimator))
            .build());
  }

  /**
   * Returns {@link PlanStep#getRemainingDepthsMap}. In {@code nodes}, inputs precede their
   * consumers.
   */
  private static Map<Integer, Integer> computeRemainingDepths(List<LogicalNode> nodes) {
    Map<LogicalNode, Integer> depthsByNode = new HashMap<>();
    Map<Integer, Integer> depthsByStageId = new TreeMap<>();
    for (LogicalNode node : nodes.reversed()) {
      int depth =
          depthsByNode.getOrDefault(node, 1)
              + switch (node.getKind()) {
                case AGGREGATE, JOIN, SORT, WINDOW, TOP_RANK, RECURSION -> 1;
                default -> 0;
              };
      node.getInputs().forEach(input -> depthsByNode.merge(input, depth, Math::max));
      if (node.getOperator().hasExchangeRead()) {
        depthsByStageId.merge(RemainingPlan.getExchangeId(node).getStageId(), depth, Math::max);
      }
    }
    return depthsByStageId;
  }

  /** Unrolls {@code node} if it is a recursion, for as long as its new rows are measured. */
  private static void advanceRecursion(RemainingPlan plan, LogicalNode node) {
    while (node.getOperator().hasRecursion()) {
      LogicalNode newRows = JoinInputs.skipColumnSelection(node.getInput(Recursions.NEW_ROWS));
      if (!plan.isMeasured(newRows)) {
        return;
      }
      Recursions.advanceRecursion(node, plan.getLeafRowCount(newRows) > 0);
    }
  }

  /**
   * Returns whether one task computes everything above the gathered {@code node}, whatever its
   * size.
   */
  private static boolean leadsOnlyToResult(LogicalNode node, LogicalPlan.Consumers consumers) {
    if (consumers.getEdges(node).size() != 1) {
      return false;
    }
    LogicalNode consumer = consumers.getEdges(node).getFirst().consumer();
    return switch (consumer.getKind()) {
      case RESULT -> true;
      case PROJECT, SORT, AGGREGATE -> leadsOnlyToResult(consumer, consumers);
      default -> false;
    };
  }

  private static List<Stage> planStages(RemainingPlan plan, Sizing sizing) {
    plan.getPlan().listNodes().forEach(node -> advanceRecursion(plan, node));
    JoinChains chains = new JoinChains(plan, sizing, plan.getPlan().findConsumers());
    plan.getPlan().listNodes().forEach(chains::reviewPartitions);
    NodePlacer placer = new NodePlacer(plan, sizing);
    plan.getPlan().listNodes().forEach(placer::placeNode);

    LogicalPlan.Consumers consumers = plan.getPlan().findConsumers();
    PartitioningChooser chooser = new PartitioningChooser(placer, plan, sizing, consumers);
    Map<TaskGroup, List<LogicalNode>> targets = new LinkedHashMap<>();
    for (LogicalNode node : plan.getPlan().listNodes()) {
      ExchangeWriteNode write = node.getOperator().getExchangeWrite();
      if (write.getHashColumnsCount() > 0 && write.getPartitionCount() == 0) {
        chooser.completeExchange(node);
      }
      if (write.getPartitionCount() == 1
          && write.getHashColumnsCount() == 0
          && leadsOnlyToResult(node, consumers)) {
        placer.assumeSize(node);
      }
      boolean isWrite = node.getOperator().hasExchangeWrite();
      if (isWrite || RemainingPlan.isRoot(node) || placer.isStorageRequested(node)) {
        placer
            .placeNode(isWrite ? node.getInput(0) : node)
            .map(placement -> targets.computeIfAbsent(placement.getGroup(), _ -> new ArrayList<>()))
            .ifPresent(groupTargets -> groupTargets.add(node));
      }
    }
    List<Stage> stages = new ArrayList<>();
    targets.forEach(
        (group, nodes) ->
            stages.add(new StageBuilder(plan, sizing, placer, group).buildStage(nodes)));
    return stages;
  }
}
