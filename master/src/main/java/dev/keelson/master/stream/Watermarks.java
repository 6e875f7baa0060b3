package dev.keelson.master.stream;

import dev.keelson.protocol.control.EventTimeProgress;
import dev.keelson.protocol.control.PartitionProgress;
import dev.keelson.protocol.control.PartitionWatermarks;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.StreamSettings;
import dev.keelson.spi.option.StreamOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Computes a job's effective watermark, which never decreases. A source's watermark is the minimum
 * over its active partitions, and the job's is the minimum over its active sources. Where all
 * inputs are idle, the maximum replaces the minimum. A versioned table is never idle, and only
 * limits the effective watermark.
 */
final class Watermarks {
  private static final long UNKNOWN = Long.MIN_VALUE;

  /** A partition or a source. */
  private record Input(long watermarkMicros, boolean isIdle) {}

  private Watermarks() {}

  /**
   * Returns the checkpoint that {@code job} starts from. A reset applies only to an effective
   * watermark in the future, so an option that stays in the script does not affect later resumes.
   */
  static StreamCheckpoint applyReset(StreamJobDefinition job) {
    StreamCheckpoint checkpoint = job.checkpoint();
    StreamSettings settings = job.plan().getStream().getSettings();
    // With a clock skew, a valid effective watermark is ahead of the time of submission.
    long clockMicros =
        job.plan().getSettings().getSubmissionTimeMicros()
            + TimeUnit.MICROSECONDS.convert(
                StreamOptions.MAX_CLOCK_SKEW.getValue(job.plan().getSettings()));
    if (!settings.hasWatermarkResetMicros()
        || checkpoint.getExecution().getJobId().equals(job.jobId())
        || checkpoint.getEffectiveWatermarkMicros() <= clockMicros) {
      return checkpoint;
    }
    long resetMicros =
        Math.min(settings.getWatermarkResetMicros(), checkpoint.getEffectiveWatermarkMicros());
    StreamCheckpoint.Builder result =
        checkpoint.toBuilder()
            .setEffectiveWatermarkMicros(resetMicros)
            .clearPartitionWatermarks()
            .clearReplayStartCheckpointId();
    checkpoint
        .getWatermarksBySourceMap()
        .forEach((id, micros) -> result.putWatermarksBySource(id, Math.min(micros, resetMicros)));
    return result.build();
  }

  static void advanceWatermarks(
      StreamCheckpoint previous, List<TaskSnapshot> snapshots, StreamCheckpoint.Builder next) {
    List<EventTimeProgress> readers =
        snapshots.stream()
            .filter(TaskSnapshot::hasEventTime)
            .map(TaskSnapshot::getEventTime)
            .toList();
    List<Input> sources = new ArrayList<>();
    List<Input> versionedSources = new ArrayList<>();
    readers.stream()
        .collect(Collectors.groupingBy(EventTimeProgress::getSourceId))
        .forEach(
            (id, sourceReaders) ->
                (sourceReaders.getFirst().getHasVersions() ? versionedSources : sources)
                    .add(advanceSource(id, sourceReaders, previous, next)));
    // An idle input limits the watermark too, because it was seen to be empty only up to some time.
    long limitMicros =
        versionedSources.stream()
            .mapToLong(Input::watermarkMicros)
            .reduce(findLimit(readers), Math::min);
    long effectiveWatermarkMicros =
        Math.max(
            previous.hasEffectiveWatermarkMicros()
                ? previous.getEffectiveWatermarkMicros()
                : UNKNOWN,
            Math.min(combineInputs(sources), limitMicros));
    if (effectiveWatermarkMicros != UNKNOWN) {
      next.setEffectiveWatermarkMicros(effectiveWatermarkMicros);
    }
  }

  private static Input advanceSource(
      String sourceId,
      List<EventTimeProgress> readers,
      StreamCheckpoint previous,
      StreamCheckpoint.Builder next) {
    PartitionWatermarks.Builder watermarks =
        previous
            .getPartitionWatermarksOrDefault(sourceId, PartitionWatermarks.getDefaultInstance())
            .toBuilder();
    long previousMicros = previous.getWatermarksBySourceOrDefault(sourceId, UNKNOWN);
    if (previousMicros > readers.getFirst().getClockMicros()) {
      // A version without a plausibility check stored the time of a future event.
      previousMicros = UNKNOWN;
    }
    List<Input> partitions = new ArrayList<>();
    for (EventTimeProgress reader : readers) {
      for (PartitionProgress partition : reader.getPartitionsList()) {
        long micros = watermarks.getWatermarksOrDefault(partition.getName(), UNKNOWN);
        if (micros > reader.getClockMicros()) {
          // A run with too large a clock skew stored it. The partition would never hold others
          // back.
          micros = UNKNOWN;
          watermarks.removeWatermarks(partition.getName());
        }
        if (partition.hasPendingTimes()) {
          watermarks.putPendingTimes(partition.getName(), partition.getPendingTimes());
        } else {
          watermarks.removePendingTimes(partition.getName());
        }
        if (partition.hasWatermarkMicros() && partition.getWatermarkMicros() > micros) {
          micros = partition.getWatermarkMicros();
          watermarks.putWatermarks(partition.getName(), micros);
        }
        partitions.add(new Input(micros, partition.getIsIdle()));
      }
    }
    if (readers.stream().anyMatch(reader -> reader.getTablePartitionCount() > partitions.size())) {
      // One reader has discovered a partition before the reader that it is assigned to.
      partitions.add(new Input(UNKNOWN, false));
    }
    long sourceMicros = Math.max(previousMicros, combineInputs(partitions));
    next.putWatermarksBySource(sourceId, sourceMicros)
        .putPartitionWatermarks(sourceId, watermarks.build());
    boolean isIdle =
        readers.getFirst().getCanTableBeIdle() && partitions.stream().allMatch(Input::isIdle);
    if (readers.getFirst().getHasVersions()) {
      next.putVersionWatermarks(sourceId, Math.min(sourceMicros, findLimit(readers)));
    }
    return new Input(sourceMicros, isIdle);
  }

  private static long findLimit(List<EventTimeProgress> readers) {
    return readers.stream()
        .mapToLong(
            reader -> reader.hasMaxWatermarkMicros() ? reader.getMaxWatermarkMicros() : UNKNOWN)
        .min()
        .orElse(UNKNOWN);
  }

  private static long combineInputs(List<Input> inputs) {
    return inputs.stream()
        .filter(input -> !input.isIdle())
        .mapToLong(Input::watermarkMicros)
        .min()
        .orElseGet(() -> inputs.stream().mapToLong(Input::watermarkMicros).max().orElse(UNKNOWN));
  }
}
