package dev.keelson.execution.stream.state;

import dev.keelson.protocol.plan.StreamPlan;
import java.time.Duration;

/**
 * When a snapshot includes state instead of referring to its upload. That keeps slow storage out of
 * the checkpoints of small state, at the cost of bytes in the master log.
 *
 * @param maxBytes the most that one snapshot of one store includes
 * @param uploadTimeout how long a snapshot first waits for the uploads
 */
public record InlineLimits(long maxBytes, Duration uploadTimeout) {
  /** Every snapshot waits for its uploads. */
  public static final InlineLimits NONE = new InlineLimits(0, Duration.ZERO);

  /** Leaves room for the sinks' rows in a record of the master log. */
  private static final long MAX_CHECKPOINT_BYTES = 1 << 20;

  private static final int UPLOAD_TIMEOUTS_PER_INTERVAL = 25;

  /**
   * More operators share the limit of this many. Each has up to four stores, and all must fit in a
   * worker's report.
   */
  private static final int MAX_OPERATOR_COUNT = 8;

  public static InlineLimits createForJob(StreamPlan plan, int parallelism) {
    long operatorCount =
        plan.getStagesList().stream()
            .flatMap(stage -> stage.getFragment().getNodesList().stream())
            .filter(node -> !node.getStream().getOperatorId().isEmpty())
            .count();
    return new InlineLimits(
        MAX_CHECKPOINT_BYTES
            / parallelism
            / Math.max(1, Math.ceilDiv(operatorCount, MAX_OPERATOR_COUNT)),
        Duration.ofMillis(plan.getSettings().getCheckpointIntervalMillis())
            .dividedBy(UPLOAD_TIMEOUTS_PER_INTERVAL));
  }
}
