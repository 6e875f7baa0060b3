package dev.keelson.execution.fragment;

import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import java.util.BitSet;

/**
 * Finds the nodes whose operators stay open between the passes of a task: its outputs, and the
 * projections, unions, partial aggregations and broadcast joins that lead only to them. The other
 * operators emit all their rows in each pass.
 */
final class ContinuingNodes {
  private ContinuingNodes() {}

  static BitSet findNodes(Fragment fragment) {
    BitSet continuingNodes = new BitSet();
    // The nodes with a consumer that needs all rows of a pass within that pass.
    BitSet endingNodes = new BitSet();
    for (int index = fragment.getNodesCount() - 1; index >= 0; index--) {
      PlanNode node = fragment.getNodes(index);
      continuingNodes.set(index, !endingNodes.get(index) && canContinue(node));
      // A stored view records the pass of each row.
      if (!continuingNodes.get(index) || node.getExchangeWrite().getPartitionCount() == 1) {
        node.getInputNodesList().forEach(endingNodes::set);
      } else if (node.hasJoin()) {
        endingNodes.set(node.getInputNodes(1));
      }
    }
    return continuingNodes;
  }

  private static boolean canContinue(PlanNode node) {
    return switch (node.getKindCase()) {
      case EXCHANGE_WRITE, SINK, RESULT, PROJECT, UNION -> true;
      case JOIN -> node.getJoin().getIsBuildShared();
      case AGGREGATE ->
          node.getAggregate().getStep() == AggregateNode.Step.PARTIAL
              || node.getAggregate().getStep() == AggregateNode.Step.PARTIAL_MERGE;
      default -> false;
    };
  }
}
