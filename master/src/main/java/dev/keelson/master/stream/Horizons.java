package dev.keelson.master.stream;

import dev.keelson.protocol.control.EventTimeProgress;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.TaskSnapshot;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Advances a job's event-time horizon, which never decreases. A source's horizon is the earliest of
 * its active readers, or the latest if all are idle, and the job's is the earliest of its sources
 * that have not timed out, or the latest if all have.
 */
final class Horizons {
  private static final long UNKNOWN = Long.MIN_VALUE;

  private Horizons() {}

  static void advanceHorizons(
      StreamCheckpoint previous, List<TaskSnapshot> snapshots, StreamCheckpoint.Builder next) {
    Map<String, List<EventTimeProgress>> readersBySource =
        snapshots.stream()
            .filter(TaskSnapshot::hasEventTime)
            .map(TaskSnapshot::getEventTime)
            .collect(Collectors.groupingBy(EventTimeProgress::getSourceId));
    readersBySource.forEach(
        (sourceId, readers) ->
            next.putHorizonsBySource(
                sourceId,
                Math.max(
                    previous.getHorizonsBySourceOrDefault(sourceId, UNKNOWN),
                    combineReaders(readers))));
    Map<String, Long> horizons = next.getHorizonsBySourceMap();
    long sourcesMicros =
        readersBySource.entrySet().stream()
            .filter(
                source -> !source.getValue().stream().allMatch(EventTimeProgress::getHasTimedOut))
            .mapToLong(source -> horizons.getOrDefault(source.getKey(), UNKNOWN))
            .min()
            .orElseGet(() -> horizons.values().stream().reduce(UNKNOWN, Math::max));
    long horizonMicros =
        Math.max(
            previous.hasHorizonMicros() ? previous.getHorizonMicros() : UNKNOWN, sourcesMicros);
    if (horizonMicros != UNKNOWN) {
      next.setHorizonMicros(horizonMicros);
    }
  }

  private static long combineReaders(List<EventTimeProgress> readers) {
    long earliestActiveMicros = Long.MAX_VALUE;
    long latestMicros = UNKNOWN;
    for (EventTimeProgress reader : readers) {
      long horizonMicros = reader.hasHorizonMicros() ? reader.getHorizonMicros() : UNKNOWN;
      latestMicros = Math.max(latestMicros, horizonMicros);
      if (!reader.getIsIdle()) {
        earliestActiveMicros = Math.min(earliestActiveMicros, horizonMicros);
      }
    }
    return Math.min(earliestActiveMicros, latestMicros);
  }
}
