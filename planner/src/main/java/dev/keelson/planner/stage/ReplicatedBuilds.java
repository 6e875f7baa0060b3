package dev.keelson.planner.stage;

import dev.keelson.planner.logical.AggregateSteps;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.LogicalPlan.Edge;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.optimizer.UniqueKeys;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A replicated build is a join input that each worker computes for itself, within the stage that
 * probes it. For a tiny input, that is faster than a stage of its own and a broadcast.
 */
final class ReplicatedBuilds {
  private static final int MAX_NODE_COUNT = 12;
  private static final int MAX_SPLIT_COUNT = 3;
  private static final double MAX_SCAN_BYTES = 2 << 20;
  private static final double MAX_SCAN_ROWS = 200_000;
  private static final double MAX_EXCHANGE_ROWS = 20_000;

  private final RemainingPlan plan;
  private final LogicalPlan.Consumers consumers;

  ReplicatedBuilds(RemainingPlan plan, LogicalPlan.Consumers consumers) {
    this.plan = plan;
    this.consumers = consumers;
  }

  /** Returns the nodes of the replicated builds of the joins among {@code nodes}. */
  static List<LogicalNode> listReplicatedNodes(Collection<LogicalNode> nodes) {
    return new LogicalPlan(
            nodes.stream()
                .filter(node -> node.getOperator().getJoin().getIsBuildShared())
                .map(join -> join.getInput(1))
                .filter(
                    build ->
                        !build.getOperator().hasExchangeRead()
                            && !build.getOperator().hasPageDecode())
                .toList())
        .listNodes();
  }

  /** Returns whether replicating input {@code inputIndex} of {@code join} saves a stage. */
  boolean shouldReplicate(LogicalNode join, int inputIndex) {
    LogicalNode input = join.getInput(inputIndex);
    return isTiny(input)
        && (listNodes(input).stream().noneMatch(node -> node.getOperator().hasScan())
            || !hasLaterJoinChoice(join));
  }

  /** The measured size of a filtered table decides which input of a later join is the smaller. */
  private boolean hasLaterJoinChoice(LogicalNode node) {
    for (Edge edge : consumers.getEdges(node)) {
      LogicalNode consumer = edge.consumer();
      boolean hasChoice =
          switch (consumer.getKind()) {
            case JOIN ->
                !isTiny(consumer.getInput(1 - edge.inputIndex())) || hasLaterJoinChoice(consumer);
            case AGGREGATE -> AggregateSteps.isPartial(consumer) && hasLaterJoinChoice(consumer);
            case PROJECT, UNION -> hasLaterJoinChoice(consumer);
            default -> false;
          };
      if (hasChoice || consumers.isShared(node)) {
        return hasChoice;
      }
    }
    return false;
  }

  private static List<LogicalNode> listNodes(LogicalNode root) {
    return new LogicalPlan(List.of(root)).listNodes();
  }

  private boolean isTiny(LogicalNode root) {
    List<LogicalNode> nodes = listNodes(root);
    return nodes.size() <= MAX_NODE_COUNT && nodes.stream().allMatch(this::canReplicate);
  }

  private boolean canReplicate(LogicalNode node) {
    PlanNode operator = node.getOperator();
    return Nodes.isDeterministic(operator)
        && switch (node.getKind()) {
          case SCAN ->
              plan.getSplits(node).size() <= MAX_SPLIT_COUNT
                  && plan.findDividedSplit(node).isEmpty()
                  && plan.getSplits(node).stream()
                      .noneMatch(split -> split.getSplit().getIsNondeterministic())
                  && plan.getLeafByteCount(node) <= MAX_SCAN_BYTES
                  && plan.getLeafRowCount(node) <= MAX_SCAN_ROWS;
          case EXCHANGE_READ ->
              plan.isMeasured(node)
                  && !plan.getLayout(node).getIsSizeAssumed()
                  && !plan.isPartialRead(node)
                  && plan.getLeafByteCount(node) <= MAX_SCAN_BYTES
                  && plan.getLeafRowCount(node) <= MAX_EXCHANGE_ROWS;
          case PROJECT -> true;
          case AGGREGATE -> !AggregateSteps.isPartial(node);
          case JOIN -> !operator.getJoin().getIsBuildShared() && findMaxRows(node) <= MAX_SCAN_ROWS;
          default -> false;
        };
  }

  /** Returns a bound and not an estimate, because nothing measures the build before its use. */
  private double findMaxRows(LogicalNode node) {
    if (node.getInputs().isEmpty()) {
      return plan.getLeafRowCount(node);
    }
    JoinNode join = node.getOperator().getJoin();
    double rowCount = findMaxRows(node.getInput(0));
    if (!node.getOperator().hasJoin()) {
      return rowCount;
    }
    double buildRowCount = findMaxRows(node.getInput(1));
    return UniqueKeys.isUnique(node.getInput(1), join.getBuildKeyColumnsList())
        ? rowCount + buildRowCount
        : (rowCount + 1) * (buildRowCount + 1);
  }

  /** Returns a copy of {@code root} that has no other consumers, and reads whole exchanges. */
  LogicalNode copyNodes(LogicalNode root) {
    Map<LogicalNode, LogicalNode> copies = new HashMap<>();
    for (LogicalNode node : listNodes(root)) {
      LogicalNode copy =
          node.getOperator().hasExchangeRead() ? plan.createBroadcast(node) : node.copyNode();
      plan.setSplits(copy, plan.getSplits(node));
      for (int index = 0; index < node.getInputs().size(); index++) {
        copy.setInput(index, Objects.requireNonNull(copies.get(node.getInput(index))));
      }
      copies.put(node, copy);
    }
    return Objects.requireNonNull(copies.get(root));
  }
}
