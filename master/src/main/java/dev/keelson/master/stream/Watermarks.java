package dev.keelson.master.stream;

import dev.keelson.protocol.control.EventTimeProgress;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.TaskSnapshot;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Advances a job's event-time effective watermark, which never decreases. A source's effective
 * watermark is the earliest of its active readers, or the latest if all are idle, and the job's is
 * the earliest of its sources that have not timed out, or the latest if all have.
 */
final class Watermarks {
  private static final long UNKNOWN = Long.MIN_VALUE;

  private Watermarks() {}

  static void advanceWatermarks(
      StreamCheckpoint previous, List<TaskSnapshot> snapshots, StreamCheckpoint.Builder next) {
    Map<String, List<EventTimeProgress>> readersBySource =
        snapshots.stream()
            .filter(TaskSnapshot::hasEventTime)
            .map(TaskSnapshot::getEventTime)
            .collect(Collectors.groupingBy(EventTimeProgress::getSourceId));
    readersBySource.forEach(
        (sourceId, readers) ->
            next.putWatermarksBySource(
                sourceId,
                Math.max(
                    previous.getWatermarksBySourceOrDefault(sourceId, UNKNOWN),
                    combineReaders(readers))));
    Map<String, Long> watermarks = next.getWatermarksBySourceMap();
    long sourcesMicros =
        readersBySource.entrySet().stream()
            .filter(
                source -> !source.getValue().stream().allMatch(EventTimeProgress::getHasTimedOut))
            .mapToLong(source -> watermarks.getOrDefault(source.getKey(), UNKNOWN))
            .min()
            .orElseGet(() -> watermarks.values().stream().reduce(UNKNOWN, Math::max));
    long effectiveWatermarkMicros =
        Math.max(
            previous.hasEffectiveWatermarkMicros()
                ? previous.getEffectiveWatermarkMicros()
                : UNKNOWN,
            sourcesMicros);
    if (effectiveWatermarkMicros != UNKNOWN) {
      next.setEffectiveWatermarkMicros(effectiveWatermarkMicros);
    }
  }

  private static long combineReaders(List<EventTimeProgress> readers) {
    long earliestActiveMicros = Long.MAX_VALUE;
    long latestMicros = UNKNOWN;
    for (EventTimeProgress reader : readers) {
      long effectiveWatermarkMicros =
          reader.hasEffectiveWatermarkMicros() ? reader.getEffectiveWatermarkMicros() : UNKNOWN;
      latestMicros = Math.max(latestMicros, effectiveWatermarkMicros);
      if (!reader.getIsIdle()) {
        earliestActiveMicros = Math.min(earliestActiveMicros, effectiveWatermarkMicros);
      }
    }
    return Math.min(earliestActiveMicros, latestMicros);
  }
}
