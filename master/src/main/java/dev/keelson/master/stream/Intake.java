package dev.keelson.master.stream;

import dev.keelson.protocol.control.StreamTaskStatus;
import dev.keelson.protocol.control.TaskIntake;
import java.util.Collection;

/**
 * What the next checkpoint has so far, by the {@link TaskIntake} of all tasks, and what the readers
 * have yet to read.
 *
 * @param maxRecordCount the records of the source task that has read the most
 */
record Intake(
    long recordCount,
    long maxRecordCount,
    long writtenRowCount,
    long mergedRowCount,
    boolean isMergeBufferFull,
    long backlogRecordCount,
    long unreadAgeMillis) {

  /** The counts are 0 until each task has reported since the barrier of {@code checkpointId}. */
  static Intake sumStatuses(Collection<StreamTaskStatus> statuses, long checkpointId) {
    boolean isCurrent =
        checkpointId > 0
            && statuses.stream()
                .allMatch(status -> status.getIntake().getCheckpointId() == checkpointId);
    Intake sum = new Intake(0, 0, 0, 0, false, 0, 0);
    for (StreamTaskStatus status : statuses) {
      TaskIntake task = isCurrent ? status.getIntake() : TaskIntake.getDefaultInstance();
      sum =
          new Intake(
              sum.recordCount + task.getRecordCount(),
              Math.max(sum.maxRecordCount, task.getRecordCount()),
              sum.writtenRowCount + task.getWrittenRowCount(),
              sum.mergedRowCount + task.getMergedRowCount(),
              sum.isMergeBufferFull || task.getIsMergeBufferFull(),
              sum.backlogRecordCount + status.getSource().getBacklogRecordCount(),
              Math.max(sum.unreadAgeMillis, status.getSource().getUnreadAgeMillis()));
    }
    return sum;
  }

  long getRowCount() {
    return writtenRowCount + mergedRowCount;
  }
}
