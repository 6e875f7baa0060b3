package dev.keelson.master.stream.resume;

import com.google.common.collect.Maps;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.protocol.SourceRanges;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.plan.FiniteSplit;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamPlan;
import java.util.List;
import java.util.Map;

/**
 * Adapts a resumed job to the versioned sources of its checkpoint, which may be in the middle of a
 * range.
 */
final class ResumedRanges {
  private ResumedRanges() {}

  static boolean hasHeldChanges(OperatorSnapshot store) {
    return StoreNames.getStoreName(store).equals(StoreNames.HELD_CHANGES);
  }

  /**
   * Returns {@code plan} with the splits of its finite sources that the predecessor has yet to
   * read.
   */
  static StreamPlan continueRanges(StreamPlan plan, Predecessor predecessor)
      throws IncompatibleResumeException {
    StreamCheckpoint checkpoint = predecessor.checkpoint();
    Map<String, SourcePositions> positionsById =
        Maps.uniqueIndex(checkpoint.getSourcesList(), SourcePositions::getSourceId);
    Map<String, SourcePositions> startsById =
        Maps.uniqueIndex(plan.getSettings().getStartPositionsList(), SourcePositions::getSourceId);
    if (checkpoint.getOperatorsList().stream()
        .anyMatch(store -> hasHeldChanges(store) && store.getFilesCount() > 0)) {
      requireSameResults(plan, predecessor, "a version of a table");
    }
    StreamPlan.Builder result = plan.toBuilder();
    for (Stage.Builder stage : result.getStagesBuilderList()) {
      SourceNode source = stage.getFragment().getNodes(0).getStream().getSource();
      SourcePositions start = startsById.get(source.getSourceId());
      SourcePositions positions = positionsById.get(source.getSourceId());
      if (start == null) {
        continue;
      }
      if (positions == null) {
        if (start.getRange().getIsFinite() && checkpoint.hasEffectiveWatermarkMicros()) {
          throw new IncompatibleResumeException(
              "it adds the bounded table %s to a union, but the job's watermark has passed its rows"
                  .formatted(source.getSourceId()));
        }
      } else if (positions.hasRange() != start.hasRange()
          || positions.getRange().getIsFinite() != start.getRange().getIsFinite()) {
        throw new IncompatibleResumeException(
            "the positions of table %s are those of another kind of source; restore its options, or give it another name"
                .formatted(source.getSourceId()));
      } else if (start.getRange().getIsFinite()) {
        stage
            .getFragmentBuilder()
            .getNodesBuilder(0)
            .getStreamBuilder()
            .getSourceBuilder()
            .getTableBuilder()
            .clearFiniteSplits()
            .addAllFiniteSplits(
                SourceRanges.isEmpty(positions.getRange())
                    ? List.of()
                    : findSplits(source, plan, predecessor));
      }
    }
    return result.build();
  }

  /** The predecessor's filters have pruned its splits, so they suit no other query. */
  private static List<FiniteSplit> findSplits(
      SourceNode source, StreamPlan plan, Predecessor predecessor)
      throws IncompatibleResumeException {
    requireSameResults(plan, predecessor, "table " + source.getSourceId());
    return predecessor.plan().filter(_ -> !predecessor.isPlanReconstructed()).stream()
        .flatMap(previous -> previous.getStream().getStagesList().stream())
        .map(stage -> stage.getFragment().getNodes(0).getStream().getSource())
        .filter(previous -> previous.getSourceId().equals(source.getSourceId()))
        .findFirst()
        .orElseThrow(
            () ->
                new IncompatibleResumeException(
                    "that job has read a part of table %s, and its plan is not readable"
                        .formatted(source.getSourceId())))
        .getTable()
        .getFiniteSplitsList();
  }

  private static void requireSameResults(
      StreamPlan plan, Predecessor predecessor, String partlyReadInput)
      throws IncompatibleResumeException {
    if (!predecessor.isScriptUnchanged()
        && !ResumeCompatibility.hasSameResults(plan, predecessor)) {
      throw new IncompatibleResumeException(
          "that job has read only a part of %s; let it read the rest before you edit its queries"
              .formatted(partlyReadInput));
    }
  }
}
