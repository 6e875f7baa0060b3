package dev.keelson.execution.window;

/**
 * A multiset of ranks, as a complete binary tree whose leaves count each rank. An inner node has
 * the sum of its children, or their maximum. Every operation takes logarithmic time.
 */
final class RankCounts {
  /** What an inner node holds, which decides the search that the tree supports. */
  enum Summary {
    NONE,
    SUM,
    MAXIMUM
  }

  private final Summary summary;
  private final int leafOffset;

  /** Node 1 is the root, and node {@code n} has the children {@code 2n} and {@code 2n + 1}. */
  private final int[] nodes;

  private int size;

  RankCounts(int rankCount, Summary summary) {
    this.summary = summary;
    this.leafOffset = Integer.highestOneBit(2 * Math.max(1, rankCount) - 1);
    // One leaf more, for the sibling of the last one.
    this.nodes = new int[leafOffset + rankCount + 1];
  }

  int getSize() {
    return size;
  }

  /** Adds {@code change} to the count of {@code rank}, and returns the new count. */
  int changeCount(int rank, int change) {
    size += change;
    int node = leafOffset + rank;
    nodes[node] += change;
    for (; summary != Summary.NONE && node > 1; node >>= 1) {
      nodes[node >> 1] =
          summary == Summary.SUM
              ? nodes[node] + nodes[node ^ 1]
              : Math.max(nodes[node], nodes[node ^ 1]);
    }
    return nodes[leafOffset + rank];
  }

  /** Returns the element at {@code index} in ascending order. Needs {@link Summary#SUM}. */
  int findRank(int index) {
    int node = 1;
    for (int remainingCount = index; node < leafOffset; ) {
      node *= 2;
      if (remainingCount >= nodes[node]) {
        remainingCount -= nodes[node++];
      }
    }
    return node - leafOffset;
  }

  /** Returns the smallest of the most frequent ranks. Needs {@link Summary#MAXIMUM}. */
  int findMostFrequentRank() {
    int node = 1;
    while (node < leafOffset) {
      node = nodes[2 * node] == nodes[node] ? 2 * node : 2 * node + 1;
    }
    return node - leafOffset;
  }
}
