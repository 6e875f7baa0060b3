package dev.keelson.execution.fragment;

import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Chooses the order in which a batch task reads its leaves. An operator with a build input buffers
 * the probe rows that arrive before that input ends, so the order avoids this where the DAG allows.
 */
final class LeafOrder {
  /** The leaves below the two inputs of one operator. */
  private record BuildDependency(BitSet probeLeaves, BitSet buildLeaves) {}

  private final List<BuildDependency> dependencies = new ArrayList<>();
  private final BitSet sharedBuildLeaves = new BitSet();

  private LeafOrder(Fragment fragment) {
    List<BitSet> leavesByNode = new ArrayList<>();
    for (PlanNode node : fragment.getNodesList()) {
      BitSet leaves = new BitSet();
      leaves.set(leavesByNode.size(), node.getInputNodesCount() == 0);
      for (int inputNode : node.getInputNodesList()) {
        leaves.or(leavesByNode.get(inputNode));
      }
      leavesByNode.add(leaves);
      if (node.hasJoin()
          || node.hasRangeIndex()
          || node.hasFingerprintFilter()
          || node.hasSubtract()) {
        BitSet buildLeaves = leavesByNode.get(node.getInputNodes(1));
        dependencies.add(new BuildDependency(leavesByNode.get(node.getInputNodes(0)), buildLeaves));
        if (node.getJoin().getIsBuildShared()) {
          sharedBuildLeaves.or(buildLeaves);
        }
      }
    }
  }

  /** Returns the node indexes in {@code leaves}, in the order in which to read them. */
  static int[] sortLeaves(Fragment fragment, BitSet leaves) {
    LeafOrder order = new LeafOrder(fragment);
    BitSet unread = (BitSet) leaves.clone();
    int[] result = new int[leaves.cardinality()];
    for (int position = 0; position < result.length; position++) {
      result[position] = order.chooseLeaf(unread);
      unread.clear(result[position]);
    }
    return result;
  }

  private int chooseLeaf(BitSet unread) {
    int bestLeaf = -1;
    int bestCost = Integer.MAX_VALUE;
    for (int leaf = unread.nextSetBit(0); leaf >= 0; leaf = unread.nextSetBit(leaf + 1)) {
      // Among equal leaves, shared builds go first because other tasks wait for them.
      int cost = 2 * countUnfinishedBuilds(leaf, unread) + (sharedBuildLeaves.get(leaf) ? 0 : 1);
      if (cost < bestCost) {
        bestLeaf = leaf;
        bestCost = cost;
      }
    }
    return bestLeaf;
  }

  private int countUnfinishedBuilds(int leaf, BitSet unread) {
    BitSet otherUnread = (BitSet) unread.clone();
    otherUnread.clear(leaf);
    int count = 0;
    for (BuildDependency dependency : dependencies) {
      if (dependency.probeLeaves().get(leaf) && dependency.buildLeaves().intersects(otherUnread)) {
        count++;
      }
    }
    return count;
  }
}
