package dev.keelson.execution.hash;

import dev.keelson.columnar.RowBatch;

/** Looks up keys in a {@link GroupTable} without adding any. */
@FunctionalInterface
public interface GroupFinder {
  /** Sets {@code groupIndexes[r]} to the group of row {@code r} of {@code keys}, or to -1. */
  void findGroups(RowBatch keys, int[] groupIndexes);
}
