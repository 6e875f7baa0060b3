package dev.keelson.execution.fragment;

import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;

/** Divides a task's wall time among the nodes of its fragment, for EXPLAIN ANALYZE. */
final class NodeTimer {
  private final boolean isEnabled;
  private final long[] nodeNanos;
  private int currentNode;
  private long switchTimeNanos = System.nanoTime();

  NodeTimer(Fragment fragment) {
    this.isEnabled = fragment.getNodesList().stream().anyMatch(PlanNode::hasProfile);
    this.nodeNanos = new long[fragment.getNodesCount()];
  }

  /** Charges the time from now on to {@code nodeIndex}, and returns the node charged until now. */
  int switchTo(int nodeIndex) {
    int previousNode = currentNode;
    if (isEnabled) {
      long nowNanos = System.nanoTime();
      nodeNanos[previousNode] += nowNanos - switchTimeNanos;
      switchTimeNanos = nowNanos;
      currentNode = nodeIndex;
    }
    return previousNode;
  }

  long getNanos(int nodeIndex) {
    return nodeNanos[nodeIndex];
  }
}
