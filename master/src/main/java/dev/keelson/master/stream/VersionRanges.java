package dev.keelson.master.stream;

import dev.keelson.protocol.SourceRanges;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.RangeProgress;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.VersionRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Advances the ranges of a job's versioned sources; see {@code version_range.proto}.
 *
 * <p>Invariant: a range begins only at a checkpoint at which all sources have finished theirs. Two
 * busy sources can therefore not keep a sink from ever seeing whole versions of both.
 */
public final class VersionRanges {
  /** The value of {@code CommitDecision.pin_millis} that removes a pin. */
  private static final long NO_PIN = Long.MAX_VALUE;

  private VersionRanges() {}

  /**
   * Completes {@code next}, which has the merged positions and the watermarks of {@code snapshots}.
   */
  static void advanceRanges(
      StreamCheckpoint previous, List<TaskSnapshot> snapshots, StreamCheckpoint.Builder next) {
    List<TaskSnapshot> readers =
        snapshots.stream().filter(snapshot -> snapshot.getSourcesCount() > 0).toList();
    Map<String, List<RangeProgress>> progressBySourceId =
        readers.stream()
            .filter(TaskSnapshot::hasRangeProgress)
            .collect(
                Collectors.groupingBy(
                    reader -> reader.getSources(0).getSourceId(),
                    Collectors.mapping(TaskSnapshot::getRangeProgress, Collectors.toList())));
    boolean areAllFinished =
        progressBySourceId.values().stream()
            .flatMap(List::stream)
            .allMatch(RangeProgress::getIsFinished);
    next.setIsCaughtUp(
        areAllFinished
            && !previous.getMaySplitCommit()
            && readers.stream().allMatch(TaskSnapshot::getIsCaughtUp));
    for (SourcePositions.Builder source : next.getSourcesBuilderList()) {
      List<RangeProgress> progress = progressBySourceId.get(source.getSourceId());
      if (progress == null) {
        continue;
      }
      VersionRange.Builder range = source.getRangeBuilder();
      if (progress.stream().allMatch(RangeProgress::getIsFinished)) {
        source.clearPositions();
        range.setStart(range.getEnd());
        progress.stream()
            .filter(reader -> areAllFinished && reader.hasNextVersion())
            .forEach(reader -> range.setEnd(reader.getNextVersion()));
      } else if (range.getIsFinite()) {
        // The remaining rows can have any event time.
        next.clearEffectiveWatermarkMicros();
        if (previous.hasEffectiveWatermarkMicros()) {
          next.setEffectiveWatermarkMicros(previous.getEffectiveWatermarkMicros());
        }
      }
    }
  }

  /** Returns the sources of {@code plan} whose ranges have rows that {@code checkpoint} lacks. */
  static List<SourcePositions> listUnfinishedSources(StreamPlan plan, StreamCheckpoint checkpoint) {
    return plan.getSettings().getStartPositionsList().stream()
        .map(
            start ->
                checkpoint.getSourcesList().stream()
                    .filter(source -> source.getSourceId().equals(start.getSourceId()))
                    .findFirst()
                    .orElse(start))
        .filter(source -> source.hasRange() && !SourceRanges.isEmpty(source.getRange()))
        .toList();
  }

  /** Returns the tables of the sources that get further versions. */
  public static Set<String> listFollowedTables(StreamPlan plan) {
    return plan.getSettings().getStartPositionsList().stream()
        .filter(source -> source.hasRange() && !source.getRange().getIsFinite())
        .map(source -> source.getRange().getPinName())
        .collect(Collectors.toSet());
  }

  /**
   * Returns {@code StreamCheckpoint.may_split_commit} of {@code next}. New ranges split no commit
   * if all of them end at the latest versions, and no publication has overlapped the polls.
   */
  static boolean maySplitCommit(
      StreamCheckpoint previous,
      List<TaskSnapshot> snapshots,
      StreamCheckpoint next,
      boolean hasOverlappedPublication) {
    List<TaskSnapshot> readers = snapshots.stream().filter(TaskSnapshot::hasRangeProgress).toList();
    if (!readers.stream().allMatch(reader -> reader.getRangeProgress().getIsFinished())) {
      return previous.getMaySplitCommit();
    }
    Map<String, VersionRange> ranges = indexRanges(next);
    Set<String> followedIds =
        readers.stream()
            .map(reader -> reader.getSources(0).getSourceId())
            .filter(id -> ranges.get(id) instanceof VersionRange range && !range.getIsFinite())
            .collect(Collectors.toSet());
    Set<String> currentIds =
        readers.stream()
            .filter(
                reader ->
                    reader.getRangeProgress().hasNextVersion()
                        && !reader.getRangeProgress().getIsBehind())
            .map(reader -> reader.getSources(0).getSourceId())
            .collect(Collectors.toSet());
    return followedIds.size() > 1
        && (previous.getMaySplitCommit() || beginsRange(next))
        && (hasOverlappedPublication || !currentIds.containsAll(followedIds));
  }

  static Map<String, VersionRange> indexRanges(StreamCheckpoint checkpoint) {
    return checkpoint.getSourcesList().stream()
        .filter(SourcePositions::hasRange)
        .collect(Collectors.toMap(SourcePositions::getSourceId, SourcePositions::getRange));
  }

  /**
   * Returns whether {@code checkpoint} begins a range, of which the readers learn with the next
   * barrier.
   */
  static boolean beginsRange(StreamCheckpoint checkpoint) {
    return checkpoint.getSourcesList().stream()
        .anyMatch(
            source ->
                source.getRange().hasStart()
                    && !SourceRanges.isEmpty(source.getRange())
                    && source.getPositionsCount() == 0);
  }

  /**
   * Returns {@code CommitDecision.pin_millis}: by table, the time after which the sources of {@code
   * plan} need its removed files.
   */
  public static Map<String, Long> computePins(StreamCheckpoint checkpoint, StreamPlan plan) {
    Set<String> sourceIds =
        plan.getSettings().getStartPositionsList().stream()
            .map(SourcePositions::getSourceId)
            .collect(Collectors.toSet());
    Map<String, Long> pins = new HashMap<>();
    indexRanges(checkpoint)
        .forEach(
            (sourceId, range) -> {
              boolean isEmpty = SourceRanges.isEmpty(range);
              if (range.getPinName().isEmpty()) {
                return;
              }
              long pinMillis =
                  (isEmpty || !range.hasStart() ? range.getEnd() : range.getStart())
                      .getTimeMillis();
              pins.merge(
                  range.getPinName(),
                  !sourceIds.contains(sourceId) || (range.getIsFinite() && isEmpty)
                      ? NO_PIN
                      : pinMillis,
                  Math::min);
            });
    return pins;
  }
}
