package dev.keelson.planner;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/** Settings under which the same query gets different stages. */
public enum PlanConfiguration {
  ADAPTIVE(Map.of(), 256 << 20),
  BROADCAST_JOINS(Map.of("batch.shuffle.partitions", "3"), 256 << 20),
  SHUFFLE_JOINS(
      Map.of("batch.shuffle.partitions", "4", "batch.join.broadcast.max-rows", "0"), 256 << 20),
  SKEW_SPLITS(
      Map.of(
          "batch.shuffle.partitions", "7",
          "batch.join.broadcast.max-rows", "5",
          "batch.skew.min-rows", "1"),
      256 << 20),
  /** Gives the adaptive planner random sizes, as if the tables were large and skewed. */
  DISTORTED_SIZES(Map.of(), 256 << 20),
  /** Random sizes for which two partitions are often too few, so that they get sub-partitions. */
  SUB_PARTITIONS(
      Map.of("batch.shuffle.partitions", "2", "batch.join.broadcast.max-rows", "2000000"),
      256 << 20),
  LOW_MEMORY(Map.of("batch.join.broadcast.max-rows", "20"), 1 << 20);

  public static final List<PlanConfiguration> ALL = List.of(values());

  private final ImmutableMap<String, String> options;
  private final long taskMemoryBytes;

  PlanConfiguration(Map<String, String> options, long taskMemoryBytes) {
    this.options = ImmutableMap.copyOf(options);
    this.taskMemoryBytes = taskMemoryBytes;
  }

  /** Returns whether each task fails once, and map outputs are recomputed while they are read. */
  public boolean injectsFailures() {
    return this == BROADCAST_JOINS
        || this == SKEW_SPLITS
        || this == LOW_MEMORY
        || this == SUB_PARTITIONS;
  }

  public boolean distortsSizes() {
    return this == DISTORTED_SIZES || this == SUB_PARTITIONS;
  }

  PlanSettings getSettings() {
    return new PlanSettings(
        options,
        new ClusterShape(4, 8, taskMemoryBytes),
        injectsFailures(),
        distortsSizes()
            ? OptionalDouble.of(this == SUB_PARTITIONS ? 6 : 3.5)
            : OptionalDouble.empty());
  }
}
