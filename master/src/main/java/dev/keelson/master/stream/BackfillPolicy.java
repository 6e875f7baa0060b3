package dev.keelson.master.stream;

import com.google.common.math.LongMath;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.spi.option.StreamOptions;
import java.util.List;

/**
 * Decides whether batch tasks compute a job's next checkpoint. The decision depends only on the
 * plan and the last checkpoint, so every leader makes the same one.
 */
final class BackfillPolicy {
  /** A running job must restart its tasks for a backfill, so its range must be this much larger. */
  private static final int CHANGE_SIZE_FACTOR = 16;

  /**
   * The factor grows by 1 per this many bytes of state, which the batch tasks read from storage.
   */
  private static final long STATE_BYTES_PER_FACTOR = 16 << 20;

  private final StreamPlan plan;
  private final long minInputBytes;
  private final boolean isPlanSupported;

  BackfillPolicy(JobPlan job) {
    plan = job.getStream();
    minInputBytes = (long) StreamOptions.BACKFILL_MIN_INPUT_MIB.getValue(job.getSettings()) << 20;
    isPlanSupported =
        plan.getStagesList().stream()
            .flatMap(stage -> stage.getFragment().getNodesList().stream())
            .allMatch(BackfillPolicy::isSupported);
  }

  /**
   * Two attempts of a task must have the same effect, which excludes random values and operators
   * that depend on the arrival of rows. Each of up to 1,024 tasks would read a joined bounded
   * table.
   */
  private static boolean isSupported(PlanNode node) {
    StreamNode stream = node.getStream();
    return Nodes.isDeterministic(node)
        && !node.hasScan()
        && !stream.hasChangelog()
        && !stream.hasTemporalJoin()
        && !stream.getSource().hasTimeColumn();
  }

  boolean isBackfillDue(StreamCheckpoint checkpoint) {
    if (!isPlanSupported) {
      return false;
    }
    List<SourcePositions> unread = VersionRanges.listUnfinishedSources(plan, checkpoint);
    // The rows of a finite source may reach a slow sink in several commits, but a backfill has one.
    if (unread.isEmpty()
        || unread.stream()
            .anyMatch(
                source -> source.getPositionsCount() > 0 || source.getRange().getIsFinite())) {
      return false;
    }
    long stateBytes =
        CheckpointAssembler.listStateFiles(checkpoint).values().stream()
            .mapToLong(Long::longValue)
            .sum();
    long factor =
        checkpoint.getCheckpointId() == 0
            ? 1
            : CHANGE_SIZE_FACTOR + stateBytes / STATE_BYTES_PER_FACTOR;
    return unread.stream().mapToLong(source -> source.getRange().getEnd().getByteCount()).sum()
        >= LongMath.saturatedMultiply(minInputBytes, factor);
  }
}
