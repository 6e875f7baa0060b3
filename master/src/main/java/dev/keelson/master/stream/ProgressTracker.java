package dev.keelson.master.stream;

import dev.keelson.master.stream.StreamAction.DecideCheckpoint;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.TaskSnapshot;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Derives a job's lag and input rate from its checkpoints. */
final class ProgressTracker {
  /** Each unpublished checkpoint covers all events that were appended before its time. */
  private final NavigableMap<Long, Long> completeTimesByCheckpointId = new TreeMap<>();

  /** The sinks show all events that were appended before this time. */
  private long visibleTimeMillis;

  private long barrierTimeMillis;
  private long completionTimeMillis;
  private double recordsPerSecond;

  /** Whether the next snapshots may be those of a barrier that an earlier leader sent. */
  private boolean mayAdoptSnapshots;

  /** Continues from {@code checkpoint}, which another leader or job may have written. */
  ProgressTracker(StreamCheckpoint checkpoint, long nowMillis) {
    mayAdoptSnapshots = checkpoint.hasVisibleTimeMillis();
    visibleTimeMillis =
        mayAdoptSnapshots ? Math.min(nowMillis, checkpoint.getVisibleTimeMillis()) : nowMillis;
    completionTimeMillis = nowMillis;
  }

  void recordBarrier(long nowMillis) {
    barrierTimeMillis = nowMillis;
  }

  void recordCompletion(long checkpointId, List<TaskSnapshot> snapshots, long nowMillis) {
    long recordCount = snapshots.stream().mapToLong(TaskSnapshot::getRecordCount).sum();
    recordsPerSecond = recordCount * 1000.0 / Math.max(1, nowMillis - completionTimeMillis);
    completionTimeMillis = nowMillis;
    List<TaskSnapshot> readers =
        snapshots.stream().filter(snapshot -> snapshot.getSourcesCount() > 0).toList();
    // A reader that has never reached its source cannot tell what the checkpoint lacks.
    if (!mayAdoptSnapshots && readers.stream().allMatch(TaskSnapshot::hasUnreadAgeMillis)) {
      long ageMillis = readers.stream().mapToLong(TaskSnapshot::getUnreadAgeMillis).max().orElse(0);
      completeTimesByCheckpointId.put(checkpointId, barrierTimeMillis - ageMillis);
    }
    mayAdoptSnapshots = false;
  }

  /** Returns {@code decision} with the time from which a new leader or a resumed job continues. */
  DecideCheckpoint addVisibleTime(DecideCheckpoint decision) {
    return new DecideCheckpoint(
        decision.jobId(),
        decision.checkpoint().toBuilder().setVisibleTimeMillis(visibleTimeMillis).build(),
        decision.garbageFiles(),
        decision.garbageDirectories());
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

  double getRecordsPerSecond() {
    return recordsPerSecond;
  }
}
