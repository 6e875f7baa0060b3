package dev.keelson.planner;

import java.util.List;
import java.util.Map;

/** Settings under which the same query gets different stages. */
enum PlanConfiguration {
  ADAPTIVE(0, Integer.MAX_VALUE, 256 << 20),
  BROADCAST_JOINS(3, Integer.MAX_VALUE, 256 << 20),
  SHUFFLE_JOINS(4, 0, 256 << 20),
  LOW_MEMORY(0, 20, 1 << 20);

  static final List<PlanConfiguration> ALL = List.of(values());

  private final int partitionCount;
  private final int maxBroadcastRowCount;
  private final long taskMemoryBytes;

  PlanConfiguration(int partitionCount, int maxBroadcastRowCount, long taskMemoryBytes) {
    this.partitionCount = partitionCount;
    this.maxBroadcastRowCount = maxBroadcastRowCount;
    this.taskMemoryBytes = taskMemoryBytes;
  }

  Map<String, String> getOptions() {
    String maxRows = String.valueOf(maxBroadcastRowCount);
    return partitionCount == 0
        ? Map.of("batch.join.broadcast.max-rows", maxRows)
        : Map.of(
            "batch.join.broadcast.max-rows",
            maxRows,
            "batch.shuffle.partitions",
            String.valueOf(partitionCount));
  }

  ClusterShape getCluster() {
    return new ClusterShape(2, 4, taskMemoryBytes);
  }
}
