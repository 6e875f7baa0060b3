package dev.keelson.master.scheduler;

import java.util.Map;

/**
 * The job options that the scheduler reads. The planner has validated them.
 *
 * @param minRecomputationSeconds the least time that the whole cluster would need to recompute a
 *     stage for the stage to get a lineage checkpoint
 */
record SchedulingOptions(int weight, boolean allowsCheckpoints, double minRecomputationSeconds) {

  static SchedulingOptions parseOptions(Map<String, String> options) {
    // A plan that an earlier release logged may have the mode `replica`, which now means `storage`.
    String mode = options.getOrDefault("batch.lineage-checkpoint.mode", "storage");
    return new SchedulingOptions(
        Integer.parseInt(options.getOrDefault("job.weight", "1")),
        !mode.equals("off"),
        Double.parseDouble(
            options.getOrDefault("batch.lineage-checkpoint.min-recomputation-seconds", "3")));
  }
}
