package dev.keelson.planner.stream;

import dev.keelson.execution.stream.state.KeyGroupRange;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.ExchangeReadNode;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.StreamSettings;
import dev.keelson.protocol.plan.Task;
import dev.keelson.spi.TableSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Divides a stream plan into stages at its exchanges. A stage starts at a source or at the operator
 * after an exchange, and has its own copy of each bounded input that it joins.
 */
final class StageBuilder {
  private final class PendingStage {
    final int stageId = stages.size();
    final Fragment.Builder fragment = Fragment.newBuilder();
    final Task.Builder task = Task.newBuilder();
    final Map<LogicalNode, Integer> nodeIndexes = new HashMap<>();
    final Set<String> names = new LinkedHashSet<>();
    final int maxParallelism;

    PendingStage(int maxParallelism) {
      this.maxParallelism = Math.clamp(maxParallelism, 1, KeyGroupRange.KEY_GROUP_COUNT);
    }

    /** Adds {@code node} and those of its inputs that the stage lacks, and returns its index. */
    int addNode(LogicalNode node) {
      Integer existingIndex = nodeIndexes.get(node);
      if (existingIndex != null) {
        return existingIndex;
      }
      PendingStage owner = owners.getOrDefault(node, this);
      PlanNode.Builder operator = node.getOperator().toBuilder();
      if (owner == this) {
        node.getInputs().forEach(input -> operator.addInputNodes(addNode(input)));
      } else {
        ExchangeId.Builder exchange =
            ExchangeId.newBuilder().setStageId(owner.stageId).setNodeIndex(owner.addNode(node));
        operator.setExchangeRead(ExchangeReadNode.newBuilder().setExchange(exchange));
      }
      int nodeIndex = fragment.getNodesCount();
      fragment.addNodes(operator);
      nodeIndexes.put(node, nodeIndex);
      if (owner == this && !node.getName().isEmpty()) {
        names.add(node.getName());
      }
      if (operator.hasScan()) {
        sources
            .listSplits(node)
            .forEach(split -> task.addSplits(split.toBuilder().setNodeIndex(nodeIndex)));
      }
      return nodeIndex;
    }
  }

  private final Sources sources;
  private final List<PendingStage> stages = new ArrayList<>();

  /** The stage of each node that depends on a source. An exchange belongs to its producer. */
  private final Map<LogicalNode, PendingStage> owners = new HashMap<>();

  StageBuilder(Sources sources) {
    this.sources = sources;
  }

  void addNodes(LogicalPlan plan) {
    for (LogicalNode node : plan.listNodes()) {
      Optional<LogicalNode> streamInput =
          node.getInputs().stream().filter(owners::containsKey).findFirst();
      StreamNode operator = node.getOperator().getStream();
      PendingStage stage;
      if (operator.hasSource()) {
        TableSource.Unbounded table = sources.getUnboundedTable(operator.getSource().getSourceId());
        stage = addStage(table.getMaxParallelism());
      } else if (streamInput.isEmpty()) {
        continue;
      } else if (streamInput.get().getOperator().hasExchangeWrite()) {
        stage = addStage(streamInput.get().getOperator().getExchangeWrite().getPartitionCount());
      } else {
        stage = Objects.requireNonNull(owners.get(streamInput.get()));
      }
      owners.put(node, stage);
      stage.addNode(node);
    }
  }

  /** Gives each stage that can reject a record its own copy of {@code root} and its inputs. */
  void addToRejectingStages(LogicalNode root) {
    for (PendingStage stage : stages) {
      if (stage.fragment.getNodesList().stream()
          .map(PlanNode::getStream)
          .anyMatch(node -> node.hasSource() || node.hasChangelog() || node.hasTemporalJoin())) {
        stage.addNode(root);
      }
    }
  }

  StreamPlan buildPlan(StreamSettings.Builder settings) {
    StreamPlan.Builder plan = StreamPlan.newBuilder();
    for (PendingStage stage : stages) {
      settings.addMaxStageParallelisms(stage.maxParallelism);
      plan.addStagesBuilder()
          .setStageId(stage.stageId)
          .setName(String.join(", ", stage.names))
          .setFragment(stage.fragment)
          .addTasks(stage.task);
    }
    return plan.setSettings(settings).build();
  }

  private PendingStage addStage(int maxParallelism) {
    stages.add(new PendingStage(maxParallelism));
    return stages.getLast();
  }
}
