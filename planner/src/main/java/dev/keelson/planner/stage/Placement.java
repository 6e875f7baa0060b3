package dev.keelson.planner.stage;

/** The tasks in which a node can be computed now, and how its rows are divided among them. */
record Placement(TaskGroup initialGroup, HashKeys keys) {
  TaskGroup getGroup() {
    return initialGroup.findRoot();
  }

  Placement withKeys(HashKeys newKeys) {
    return new Placement(initialGroup, newKeys);
  }
}
