package dev.keelson.master.stream.resume;

import com.google.common.collect.Maps;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.planner.state.FiniteRead;
import dev.keelson.protocol.SourceRanges;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.FiniteSplit;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Adapts a resumed job to the versioned sources of its checkpoint, which may be in the middle of a
 * range.
 */
final class ResumedRanges {
  private ResumedRanges() {}

  static boolean hasHeldChanges(OperatorSnapshot store) {
    return StoreNames.getStoreName(store).equals(StoreNames.HELD_CHANGES);
  }

  /** Returns whether {@code checkpoint} has held changes for which {@code plan} has no operator. */
  static boolean losesHeldChanges(StreamPlan plan, StreamCheckpoint checkpoint) {
    List<String> operatorIds =
        plan.getStagesList().stream()
            .flatMap(stage -> stage.getFragment().getNodesList().stream())
            .map(node -> node.getStream().getOperatorId())
            .toList();
    return checkpoint.getOperatorsList().stream()
        .filter(store -> hasHeldChanges(store) && store.getFilesCount() > 0)
        .anyMatch(store -> !operatorIds.contains(StoreNames.getOperatorId(store)));
  }

  /** Throws if {@code converted} changes the stores of an operator that has held changes. */
  static void requireUnconvertedHolds(StreamCheckpoint original, StreamCheckpoint converted)
      throws IncompatibleResumeException {
    for (OperatorSnapshot store : original.getOperatorsList()) {
      String operatorId = StoreNames.getOperatorId(store);
      if (hasHeldChanges(store)
          && store.getFilesCount() > 0
          && converted.getOperatorsList().stream()
              .filter(other -> StoreNames.getOperatorId(other).equals(operatorId))
              .anyMatch(other -> !original.getOperatorsList().contains(other))) {
        throw createPartialReadError("a version of a table");
      }
    }
  }

  /**
   * Returns {@code plan} with the splits of its finite sources that the predecessor has yet to
   * read.
   */
  static StreamPlan continueRanges(StreamPlan plan, Predecessor predecessor)
      throws IncompatibleResumeException {
    StreamCheckpoint checkpoint = predecessor.checkpoint();
    Map<String, SourcePositions> positionsById = predecessor.indexPositions();
    Map<String, SourcePositions> startsById =
        Maps.uniqueIndex(plan.getSettings().getStartPositionsList(), SourcePositions::getSourceId);
    if (checkpoint.getOperatorsList().stream()
        .anyMatch(store -> hasHeldChanges(store) && store.getFilesCount() > 0)) {
      requireSameResults(plan, predecessor, "a version of a table");
      if (losesHeldChanges(plan, checkpoint)) {
        throw createPartialReadError("a version of a table");
      }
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
        if (start.getRange().getIsFinite()
            && !SourceRanges.isEmpty(start.getRange())
            && checkpoint.hasEffectiveWatermarkMicros()) {
          throw new IncompatibleResumeException(
              "it adds the bounded table %s to a union, but the job's watermark has passed its rows. Omit that table, or start a new job"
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
                    : findSplits(source, isUnread(positions), plan, predecessor));
      }
    }
    return result.build();
  }

  /** Returns whether {@code positions} are those of a finite source that has emitted no row. */
  static boolean isUnread(SourcePositions positions) {
    return positions.getRange().getIsFinite()
        && !SourceRanges.isEmpty(positions.getRange())
        && positions.getPositionsCount() == 0;
  }

  /** The predecessor's filters have pruned its splits, so they suit no other query. */
  private static List<FiniteSplit> findSplits(
      SourceNode source, boolean isUnread, StreamPlan plan, Predecessor predecessor)
      throws IncompatibleResumeException {
    String tableName = FiniteRead.getTableName(source.getSourceId());
    FiniteRead previous =
        predecessor
            .findStoredPlan()
            .flatMap(stored -> findRead(stored, source))
            .orElseThrow(
                () ->
                    new IncompatibleResumeException(
                        "an earlier job has not finished reading table %s, and the version that it has selected is unknown. After a rotation of encryption.key, add the old key to the masters' previous-encryption.keys; otherwise declare the table under another name"
                            .formatted(tableName)));
    TableDefinition oldTable = previous.source().getTable();
    TableDefinition table = source.getTable();
    if (!isUnread) {
      requireSameResults(plan, predecessor, "table " + tableName);
    } else if (!predecessor.isScriptUnchanged()) {
      if (!Connectors.hasSameLocation(table, oldTable)
          || !table.getVersion().equals(oldTable.getVersion())
          || table.getFiniteSplitsList().equals(oldTable.getFiniteSplitsList())) {
        return table.getFiniteSplitsList();
      }
      if (!listReadColumns(source).equals(listReadColumns(previous.source()))
          || !findRead(plan, source).orElseThrow().filters().equals(previous.filters())) {
        throw new IncompatibleResumeException(
            "that job has selected a version of table %s for other columns or filters. Restore those, or declare the table under another name to read its current version"
                .formatted(tableName));
      }
    }
    return oldTable.getFiniteSplitsList();
  }

  private static Optional<FiniteRead> findRead(StreamPlan plan, SourceNode source) {
    return FiniteRead.listReads(plan).stream()
        .filter(read -> read.getSourceId().equals(source.getSourceId()))
        .findFirst();
  }

  private static List<FieldDescriptor> listReadColumns(SourceNode source) {
    return source.getColumnsList().stream().map(source.getTable()::getColumns).toList();
  }

  private static void requireSameResults(
      StreamPlan plan, Predecessor predecessor, String partlyReadInput)
      throws IncompatibleResumeException {
    if (!predecessor.isScriptUnchanged()
        && !ResumeCompatibility.hasSameResults(plan, predecessor)) {
      throw createPartialReadError(partlyReadInput);
    }
  }

  private static IncompatibleResumeException createPartialReadError(String partlyReadInput) {
    return new IncompatibleResumeException(
        "that job has read only a part of %s; let it read the rest before you edit its queries"
            .formatted(partlyReadInput));
  }
}
