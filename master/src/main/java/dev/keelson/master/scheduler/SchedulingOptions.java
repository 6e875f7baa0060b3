package dev.keelson.master.scheduler;

import dev.keelson.spi.option.BatchOptions;
import dev.keelson.spi.option.BatchOptions.LineageCheckpointMode;
import dev.keelson.spi.option.CommonOptions;
import java.util.Map;

/**
 * The job options that the scheduler reads. The planner has validated them.
 *
 * @param minRecomputationSeconds the least time that the whole cluster would need to recompute a
 *     stage for the stage to get a lineage checkpoint
 * @param maxLostSeconds the time above which it gets one whatever that costs; infinite by default
 */
record SchedulingOptions(
    int weight,
    long outageTimeoutMillis,
    boolean allowsCheckpoints,
    double minRecomputationSeconds,
    double maxLostSeconds) {

  static SchedulingOptions parseOptions(Map<String, String> options) {
    return new SchedulingOptions(
        CommonOptions.WEIGHT.getValue(options),
        BatchOptions.OUTAGE_TIMEOUT.getValue(options).toMillis(),
        BatchOptions.LINEAGE_CHECKPOINT_MODE.getValue(options) != LineageCheckpointMode.OFF,
        BatchOptions.MIN_RECOMPUTATION_SECONDS.getValue(options),
        BatchOptions.MAX_LOST_TIME
            .getValue(options)
            .map(time -> time.toMillis() / 1e3)
            .orElse(Double.POSITIVE_INFINITY));
  }
}
