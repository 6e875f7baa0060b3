package dev.keelson.planner.stage;

import dev.keelson.planner.logical.LogicalNode;

/**
 * The tasks in which a node can be computed now, and how its rows are divided among them.
 *
 * @param formerKeys those by which the rows were divided before their last shuffle. They are known
 *     to have enough values to keep all tasks busy.
 */
record Placement(TaskGroup initialGroup, HashKeys keys, HashKeys formerKeys) {
  static Placement createUnpartitioned(TaskGroup group) {
    return new Placement(group, HashKeys.NONE, HashKeys.NONE);
  }

  TaskGroup getGroup() {
    return initialGroup.findRoot();
  }

  /** Returns the placement of {@code node}, given this one of one of its inputs. */
  Placement mapThrough(LogicalNode node, int inputIndex) {
    return new Placement(
        initialGroup, keys.mapThrough(node, inputIndex), formerKeys.mapThrough(node, inputIndex));
  }
}
