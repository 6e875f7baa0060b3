package dev.keelson.master.stream;

import dev.keelson.protocol.control.StreamTaskStatus;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.StreamPlan;
import java.util.List;

/**
 * Lets a checkpoint grow while its changes merge by key. A further change of a key adds no row to
 * the commit, so a slow keyed sink catches up only through few, large checkpoints. Each is an
 * ordinary checkpoint: this only chooses when its barrier starts, and how much input precedes it.
 * See journal/keyed-catch-up.md.
 */
final class ChangeMergePolicy {
  /** Bounds the publication of merged rows, and the delay of their barrier. */
  static final long MAX_MERGE_MILLIS = 60_000;

  /** The time of a smaller commit is mostly its fixed cost, which a delay does not save. */
  static final long MIN_DELAYING_ROW_COUNT = 100_000;

  /** Two of the periods at which the tasks report their statuses. */
  private static final long STATUS_DELAY_MILLIS = 1000;

  /** Bounds the input between a full buffer and the status that reports it. */
  private static final int MAX_LIMIT_GROWTH_FACTOR = 2;

  /** The rate may be that of new keys, which PostgreSQL takes this much faster than stored ones. */
  private static final int PUBLICATION_ESTIMATE_FACTOR = 4;

  /** Even a reader that keeps up with its source has a small backlog. */
  private static final long MIN_DRAIN_MILLIS = 100;

  private final long intervalMillis;
  private final boolean hasMergingSink;
  private final RecordLimitPolicy limits;

  // The last checkpoint that had records.
  private long lastRecordCount = 1;
  private long lastMergedRowCount;
  private long lastWrittenRowCount;

  ChangeMergePolicy(StreamPlan plan, RecordLimitPolicy limits) {
    intervalMillis = plan.getSettings().getCheckpointIntervalMillis();
    List<StreamNode> nodes =
        plan.getStagesList().stream()
            .flatMap(stage -> stage.getFragment().getNodesList().stream())
            .map(PlanNode::getStream)
            .toList();
    // A hold spills any number of changes before the barrier, and no task reports them.
    hasMergingSink =
        nodes.stream().anyMatch(StreamNode::hasMiniBatch)
            && nodes.stream().noneMatch(StreamNode::hasHold);
    this.limits = limits;
  }

  boolean hasMergingSink() {
    return hasMergingSink;
  }

  void recordCheckpoint(List<TaskSnapshot> snapshots) {
    long recordCount = snapshots.stream().mapToLong(TaskSnapshot::getRecordCount).sum();
    if (recordCount > 0) {
      lastRecordCount = recordCount;
      lastMergedRowCount = snapshots.stream().mapToLong(TaskSnapshot::getMergedRowCount).sum();
      lastWrittenRowCount =
          snapshots.stream().mapToLong(TaskSnapshot::getSinkRowCount).sum() - lastMergedRowCount;
    }
  }

  /**
   * Partial aggregations and windows emit their rows only at the barrier, so the last checkpoint
   * supplies a lower estimate. Further records need not change further keys.
   */
  Intake addHiddenRows(Intake intake) {
    double ratio = (double) intake.recordCount() / lastRecordCount;
    return new Intake(
        intake.recordCount(),
        intake.maxRecordCount(),
        Math.max(intake.writtenRowCount(), (long) (lastWrittenRowCount * ratio)),
        Math.max(intake.mergedRowCount(), (long) (lastMergedRowCount * Math.min(1, ratio))),
        intake.isMergeBufferFull(),
        intake.backlogRecordCount(),
        intake.unreadAgeMillis());
  }

  /**
   * Returns how many records each source task may read since the last barrier, or 0. During an
   * outage of a sink, the time limit keeps the state from growing without a checkpoint.
   */
  long computeRecordLimit(Intake intake, long elapsedMillis) {
    return hasCapacity(intake) && elapsedMillis < MAX_MERGE_MILLIS
        ? (long)
            (intake.maxRecordCount()
                * Math.min(
                    MAX_LIMIT_GROWTH_FACTOR,
                    getRowBudget(intake) / Math.max(1, intake.getRowCount())))
        : 0;
  }

  private boolean hasCapacity(Intake intake) {
    return !intake.isMergeBufferFull() && intake.getRowCount() < getRowBudget(intake);
  }

  /** Rows that do not merge gain nothing from a long checkpoint, so their share shortens it. */
  private double getRowBudget(Intake intake) {
    double mergedShare = (double) intake.mergedRowCount() / Math.max(1, intake.getRowCount());
    return Math.max(
        limits.getRowBudget(), limits.getRowsPerMillisecond() * MAX_MERGE_MILLIS * mergedShare);
  }

  /** Returns whether new {@code readers} may be far behind, but have yet to report it. */
  static boolean awaitsBacklog(List<StreamTaskStatus> readers, long elapsedMillis) {
    return elapsedMillis < STATUS_DELAY_MILLIS
        && readers.stream()
            .map(StreamTaskStatus::getSource)
            .anyMatch(source -> !source.hasBacklogRecordCount() || !source.hasUnreadAgeMillis());
  }

  /**
   * Returns whether the sinks catch up sooner if a barrier that is due starts later: they are busy
   * with the previous checkpoint, or the readers are about to reach the end of their backlog.
   *
   * @param elapsedMillis the time since the last barrier
   * @param lagMillis the age of the oldest event that the sinks do not show
   */
  boolean delaysBarrier(Intake intake, long elapsedMillis, long lagMillis, boolean isPublishing) {
    if (elapsedMillis < STATUS_DELAY_MILLIS
        && intake.backlogRecordCount() >= MIN_DELAYING_ROW_COUNT
        && intake.unreadAgeMillis() > 2 * Math.max(intervalMillis, STATUS_DELAY_MILLIS)) {
      return true;
    }
    double publicationMillis = intake.mergedRowCount() / limits.getRowsPerMillisecond();
    // The lag is about two publications, so a job with shorter ones can meet its interval.
    if (intake.mergedRowCount() < MIN_DELAYING_ROW_COUNT
        || publicationMillis <= intervalMillis / 2.0
        || !hasCapacity(intake)
        || elapsedMillis >= MAX_MERGE_MILLIS) {
      return false;
    }
    double drainMillis =
        (double) elapsedMillis * intake.backlogRecordCount() / Math.max(1, intake.recordCount());
    // The wait for the end of the backlog takes about as long as a commit, or doubles the lag.
    double maxDelayMillis =
        Math.max(PUBLICATION_ESTIMATE_FACTOR * publicationMillis, lagMillis - elapsedMillis);
    return isPublishing
        || (drainMillis > MIN_DRAIN_MILLIS
            && elapsedMillis + drainMillis <= Math.min(maxDelayMillis, MAX_MERGE_MILLIS));
  }
}
