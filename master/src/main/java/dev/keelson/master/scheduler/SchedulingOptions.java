package dev.keelson.master.scheduler;

import java.util.Locale;
import java.util.Map;

/**
 * The job options that the scheduler reads. The planner has validated them.
 *
 * @param minRecomputationSeconds the least time that the whole cluster would need to recompute a
 *     stage for the stage to get a lineage checkpoint
 */
record SchedulingOptions(
    int weight, CheckpointMode checkpointMode, double minRecomputationSeconds) {
  enum CheckpointMode {
    /** Copies in durable storage, after which the ancestors are deleted. */
    STORAGE,
    /**
     * A second copy in another rack, after which the ancestors are deleted. It spares durable
     * storage, but it is not the default because a loss that spans racks takes both copies of some
     * output, and the job then starts again from its input. Use it when durable storage is slow.
     * See journal/lineage-checkpoints.md.
     */
    REPLICA,
    OFF
  }

  static SchedulingOptions parseOptions(Map<String, String> options) {
    String mode = options.getOrDefault("batch.lineage-checkpoint.mode", "storage");
    return new SchedulingOptions(
        Integer.parseInt(options.getOrDefault("job.weight", "1")),
        CheckpointMode.valueOf(mode.toUpperCase(Locale.ROOT)),
        Double.parseDouble(
            options.getOrDefault("batch.lineage-checkpoint.min-recomputation-seconds", "3")));
  }
}
