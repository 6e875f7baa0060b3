package dev.keelson.planner.stage;

import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.JoinNode;
import java.util.List;

/**
 * A runtime filter on a sorted column leaves only a few consecutive splits. Interleaving the splits
 * gives these to different tasks.
 */
final class SplitInterleaving {
  private static final double MAX_RETAINED_FRACTION = 0.25;

  private SplitInterleaving() {}

  /**
   * Interleaves the splits of the scans that feed the selective broadcast joins in {@code nodes}.
   */
  static void interleavePrunedScans(
      List<LogicalNode> nodes, RemainingPlan plan, Sizing sizing, RowEstimator estimator) {
    // Each worker would read the footers of nearly all files.
    if (sizing.isLargeCluster()) {
      return;
    }
    nodes.stream()
        .filter(node -> isSelectiveBroadcastJoin(node, estimator))
        .map(SplitInterleaving::findProbeLeaf)
        .filter(leaf -> leaf.getOperator().hasScan())
        .distinct()
        .forEach(leaf -> plan.setSplits(leaf, TaskLayout.interleaveElements(plan.getSplits(leaf))));
  }

  private static boolean isSelectiveBroadcastJoin(LogicalNode node, RowEstimator estimator) {
    JoinNode join = node.getOperator().getJoin();
    return join.getIsBuildShared()
        && !Joins.emitsUnmatchedRows(join.getType(), 0)
        && estimator.estimateRetainedFraction(node.getInput(1)) <= MAX_RETAINED_FRACTION;
  }

  /** The search ends at a HEAD, whose positions depend on the order of the splits. */
  private static LogicalNode findProbeLeaf(LogicalNode node) {
    return node.getInputs().isEmpty() || node.getOperator().hasHead()
        ? node
        : findProbeLeaf(node.getInput(0));
  }
}
