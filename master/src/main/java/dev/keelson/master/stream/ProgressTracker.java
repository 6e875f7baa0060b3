package dev.keelson.master.stream;

import dev.keelson.master.stream.StreamAction.DecideCheckpoint;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.TaskSnapshot;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalDouble;
import java.util.TreeMap;

/** Derives a job's lag, input rate and restart count from its checkpoints. */
final class ProgressTracker {
  /** One checkpoint can be much shorter than the interval at which a source delivers records. */
  private static final long MIN_RATE_WINDOW_MILLIS = 5000;

  private static final long MIN_STALL_MILLIS = 3000;

  /** A longer time between two checkpoints was an outage, and does not predict the next one. */
  private static final long MAX_EXPECTED_GAP_MILLIS = 30_000;

  /**
   * The total record count at each recent barrier. It is unknown since when the first has counted.
   */
  private final NavigableMap<Long, Long> recordCountsByTimeMillis = new TreeMap<>();

  /** Each unpublished checkpoint covers all events that were appended before its time. */
  private final NavigableMap<Long, Long> completeTimesByCheckpointId = new TreeMap<>();

  /** The sinks show all events that were appended before this time. */
  private long visibleTimeMillis;

  private final long intervalMillis;
  private long barrierTimeMillis;

  /** The next checkpoint is overdue after this time. */
  private long stallTimeMillis;

  private int restartCount;
  private long totalRecordCount;
  private long unreadAgeMillis;
  private boolean isCatchingUp;

  /** Whether the next snapshots may be those of a barrier that an earlier leader sent. */
  private boolean mayAdoptSnapshots;

  /** Continues from {@code checkpoint}, which another leader or job may have written. */
  ProgressTracker(String jobId, StreamCheckpoint checkpoint, long intervalMillis, long nowMillis) {
    this.intervalMillis = intervalMillis;
    stallTimeMillis = computeStallTime(nowMillis, 0);
    mayAdoptSnapshots = checkpoint.hasVisibleTimeMillis();
    visibleTimeMillis =
        mayAdoptSnapshots ? Math.min(nowMillis, checkpoint.getVisibleTimeMillis()) : nowMillis;
    barrierTimeMillis = nowMillis;
    restartCount =
        checkpoint.getExecution().getJobId().equals(jobId) ? checkpoint.getRestartCount() : 0;
  }

  /** Adds the restarts that an earlier leader has logged after the last checkpoint. */
  void restoreRestartCount(int loggedCount) {
    restartCount = Math.max(restartCount, loggedCount);
  }

  void recordRestart() {
    restartCount++;
  }

  int getRestartCount() {
    return restartCount;
  }

  /** A barrier that is delayed on purpose is not overdue. */
  void recordDelayedBarrier(long nowMillis) {
    stallTimeMillis = Math.max(stallTimeMillis, computeStallTime(nowMillis, 0));
  }

  void recordBarrier(long nowMillis) {
    barrierTimeMillis = nowMillis;
  }

  void recordCompletion(long checkpointId, List<TaskSnapshot> snapshots, long nowMillis) {
    stallTimeMillis =
        computeStallTime(
            nowMillis,
            recordCountsByTimeMillis.isEmpty()
                ? 0
                : barrierTimeMillis - recordCountsByTimeMillis.lastKey());
    addRecordCount(snapshots.stream().mapToLong(TaskSnapshot::getRecordCount).sum());
    List<TaskSnapshot> readers =
        snapshots.stream().filter(snapshot -> snapshot.getSourcesCount() > 0).toList();
    // A reader that has never reached its source cannot tell what the checkpoint lacks.
    if (!mayAdoptSnapshots && readers.stream().allMatch(TaskSnapshot::hasUnreadAgeMillis)) {
      long ageMillis = readers.stream().mapToLong(TaskSnapshot::getUnreadAgeMillis).max().orElse(0);
      completeTimesByCheckpointId.put(checkpointId, barrierTimeMillis - ageMillis);
      isCatchingUp = ageMillis < unreadAgeMillis;
      unreadAgeMillis = ageMillis;
    }
    mayAdoptSnapshots = false;
  }

  private long computeStallTime(long nowMillis, long lastGapMillis) {
    long gapMillis = Math.max(intervalMillis, Math.min(lastGapMillis, MAX_EXPECTED_GAP_MILLIS));
    return nowMillis + Math.max(MIN_STALL_MILLIS, 2 * gapMillis);
  }

  private void addRecordCount(long recordCount) {
    totalRecordCount += recordCount;
    recordCountsByTimeMillis.put(barrierTimeMillis, totalRecordCount);
    Long startMillis =
        recordCountsByTimeMillis.floorKey(barrierTimeMillis - MIN_RATE_WINDOW_MILLIS);
    if (startMillis != null) {
      recordCountsByTimeMillis.headMap(startMillis).clear();
    }
  }

  /**
   * Returns {@code decision} with the time and the restart count from which a new leader or a
   * resumed job continues.
   */
  DecideCheckpoint addVisibleTime(DecideCheckpoint decision) {
    return decision.withCheckpoint(
        decision.checkpoint().toBuilder()
            .setVisibleTimeMillis(visibleTimeMillis)
            .setRestartCount(restartCount)
            .build());
  }

  void recordPublication(long checkpointId) {
    NavigableMap<Long, Long> published = completeTimesByCheckpointId.headMap(checkpointId, true);
    if (!published.isEmpty()) {
      visibleTimeMillis = published.sequencedValues().getLast();
      published.clear();
    }
  }

  /** Returns an upper bound of the age of the oldest event that the sinks do not show. */
  long getLagMillis(long nowMillis) {
    return nowMillis - visibleTimeMillis;
  }

  /** Returns whether the oldest unread event was younger at the last checkpoint than before. */
  boolean isCatchingUp() {
    return isCatchingUp;
  }

  /** Returns whether the next checkpoint is overdue. */
  boolean isStalled(long nowMillis) {
    return nowMillis > stallTimeMillis;
  }

  /** Returns 0 for a stalled job, and nothing until the checkpoints span the rate's window. */
  OptionalDouble getRecordsPerSecond(long nowMillis) {
    if (isStalled(nowMillis)) {
      return OptionalDouble.of(0);
    }
    if (recordCountsByTimeMillis.isEmpty()) {
      return OptionalDouble.empty();
    }
    Map.Entry<Long, Long> start = recordCountsByTimeMillis.sequencedEntrySet().getFirst();
    long windowMillis = recordCountsByTimeMillis.lastKey() - start.getKey();
    return windowMillis < MIN_RATE_WINDOW_MILLIS
        ? OptionalDouble.empty()
        : OptionalDouble.of((totalRecordCount - start.getValue()) * 1000.0 / windowMillis);
  }
}
