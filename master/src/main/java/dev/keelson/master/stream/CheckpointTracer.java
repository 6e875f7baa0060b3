package dev.keelson.master.stream;

import dev.keelson.protocol.control.SnapshotTiming;
import dev.keelson.protocol.control.TaskSnapshot;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Logs the time of each phase of a job's checkpoints: at INFO if an event came close to exceeding
 * the lag bound, and otherwise at DEBUG. docs/streaming.md defines the phases.
 */
final class CheckpointTracer {
  private static final Logger logger = LoggerFactory.getLogger(CheckpointTracer.class);

  /** A checkpoint is slow if its greatest lag exceeds this fraction of the interval. */
  private static final double SLOW_LAG_FRACTION = 0.9;

  private static final class Trace {
    final long startTimeMillis;
    final long periodMillis;
    long triggerMillis;
    SnapshotTiming lastTiming = SnapshotTiming.getDefaultInstance();
    String lastTask = "";
    long completionTimeMillis;
    long decisionTimeMillis;
    long longestTickMillis;
    long backlogRecordCount;

    Trace(long startTimeMillis, long periodMillis) {
      this.startTimeMillis = startTimeMillis;
      this.periodMillis = periodMillis;
    }
  }

  private final String jobId;
  private final long intervalMillis;
  private final NavigableMap<Long, Trace> unpublishedTraces = new TreeMap<>();
  private long lastBarrierTimeMillis;
  private long lastTickTimeMillis;

  CheckpointTracer(String jobId, long intervalMillis, long nowMillis) {
    this.jobId = jobId;
    this.intervalMillis = intervalMillis;
    this.lastBarrierTimeMillis = nowMillis;
    this.lastTickTimeMillis = nowMillis;
  }

  void recordTick(long nowMillis) {
    for (Trace trace : unpublishedTraces.values()) {
      trace.longestTickMillis = Math.max(trace.longestTickMillis, nowMillis - lastTickTimeMillis);
    }
    lastTickTimeMillis = nowMillis;
  }

  void recordBarrier(long checkpointId, long nowMillis) {
    unpublishedTraces.put(checkpointId, new Trace(nowMillis, nowMillis - lastBarrierTimeMillis));
    lastBarrierTimeMillis = nowMillis;
  }

  void recordCompletion(Execution execution, List<TaskSnapshot> snapshots, long nowMillis) {
    TaskSnapshot lastSnapshot = execution.getLastSnapshot();
    Trace trace = unpublishedTraces.get(lastSnapshot.getCheckpointId());
    if (trace == null) {
      return;
    }
    trace.triggerMillis =
        snapshots.stream()
            .filter(snapshot -> snapshot.getSourcesCount() > 0)
            .mapToLong(snapshot -> snapshot.getTiming().getBarrierWaitMillis())
            .max()
            .orElse(0);
    trace.lastTiming = lastSnapshot.getTiming();
    trace.lastTask = execution.describeTask(lastSnapshot.getTask());
    trace.backlogRecordCount = execution.getKnownBacklogRecordCount();
    trace.completionTimeMillis = nowMillis;
  }

  void recordDecision(long checkpointId, long nowMillis) {
    Trace trace = unpublishedTraces.get(checkpointId);
    if (trace != null) {
      trace.decisionTimeMillis = nowMillis;
    }
  }

  /** Logs the checkpoints up to {@code checkpointId}. */
  void recordPublication(long checkpointId, long nowMillis) {
    NavigableMap<Long, Trace> published = unpublishedTraces.headMap(checkpointId, true);
    published.forEach(
        (id, trace) -> {
          long lagMillis = trace.periodMillis + nowMillis - trace.startTimeMillis;
          boolean isSlow = lagMillis > intervalMillis * SLOW_LAG_FRACTION;
          if (isSlow || logger.isDebugEnabled()) {
            String line =
                "Checkpoint %d of job %s had a lag of %d ms: %s"
                    .formatted(id, jobId, lagMillis, formatPhases(trace, nowMillis));
            logger.atLevel(isSlow ? Level.INFO : Level.DEBUG).log(line);
          }
        });
    published.clear();
  }

  private static String formatPhases(Trace trace, long publicationTimeMillis) {
    SnapshotTiming timing = trace.lastTiming;
    long triggerMillis = Math.min(trace.triggerMillis, timing.getBarrierWaitMillis());
    long workerMillis =
        (long) timing.getBarrierWaitMillis()
            + timing.getSnapshotMillis()
            + timing.getUploadMillis();
    // The publisher may see the decision before the coordinator does.
    long decisionTimeMillis =
        trace.decisionTimeMillis == 0 ? publicationTimeMillis : trace.decisionTimeMillis;
    return ("period %d, trigger %d, alignment %d, snapshot %d, upload %d, transit %d, log append %d,"
            + " publish %d; the longest coordinator tick was %d;"
            + " the backlog was %d records; the last snapshot was of %s")
        .formatted(
            trace.periodMillis,
            triggerMillis,
            timing.getBarrierWaitMillis() - triggerMillis,
            timing.getSnapshotMillis(),
            timing.getUploadMillis(),
            Math.max(0, trace.completionTimeMillis - trace.startTimeMillis - workerMillis),
            decisionTimeMillis - trace.completionTimeMillis,
            publicationTimeMillis - decisionTimeMillis,
            trace.longestTickMillis,
            trace.backlogRecordCount,
            trace.lastTask);
  }
}
