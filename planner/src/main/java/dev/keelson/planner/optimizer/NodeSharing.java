package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.planner.PinnedSplit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Merges nodes that compute the same rows, so that a repeated subquery or shuffle runs once. */
final class NodeSharing {
  private record Signature(PlanNode operator, List<LogicalNode> inputs, List<PinnedSplit> splits) {}

  private NodeSharing() {}

  static void mergeEqualNodes(LogicalPlan plan, TableStatistics statistics) {
    Map<Signature, LogicalNode> firstNodes = new HashMap<>();
    Map<LogicalNode, LogicalNode> replacements = new HashMap<>();
    for (LogicalNode node : plan.listNodes()) {
      for (int inputIndex = 0; inputIndex < node.getInputs().size(); inputIndex++) {
        LogicalNode input = node.getInput(inputIndex);
        node.setInput(inputIndex, replacements.getOrDefault(input, input));
      }
      if (Nodes.isDeterministic(node.getOperator())) {
        Signature signature =
            new Signature(node.getOperator(), node.getInputs(), statistics.getSplits(node));
        replacements.put(node, firstNodes.computeIfAbsent(signature, _ -> node));
      }
    }
  }
}
