package dev.keelson.master.leader;

import dev.keelson.api.client.StageStatus;
import dev.keelson.master.scheduler.JobProgress.StageProgress;
import dev.keelson.protocol.plan.PlanNode;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Converts the scheduler's figures of a job's stages for the API. */
final class StageStatuses {
  private static final Set<PlanNode.KindCase> UNLISTED_OPERATORS =
      Set.of(
          PlanNode.KindCase.EXCHANGE_READ,
          PlanNode.KindCase.EXCHANGE_WRITE,
          PlanNode.KindCase.PROJECT);

  /** Of the stages with running tasks, the one with the longest task counts as ending last. */
  private static final Comparator<StageProgress> END_ORDER =
      Comparator.comparing(StageStatuses::isRunning)
          .thenComparingDouble(
              stage -> isRunning(stage) ? stage.maxTaskSeconds() : stage.endSeconds())
          .thenComparingInt(StageProgress::stageId);

  private StageStatuses() {}

  /** The index of each of {@code stages} is its id. */
  static List<StageStatus> createStatuses(
      List<StageProgress> stages, Map<String, String> linesByRelation) {
    BitSet criticalIds = new BitSet();
    for (List<StageProgress> candidates = stages; !candidates.isEmpty(); ) {
      StageProgress last = Collections.max(candidates, END_ORDER);
      criticalIds.set(last.stageId());
      candidates = last.inputStageIds().stream().map(stages::get).toList();
    }
    return stages.stream()
        .map(stage -> createStatus(stage, criticalIds.get(stage.stageId()), linesByRelation))
        .toList();
  }

  private static boolean isRunning(StageProgress stage) {
    return stage.activeAttemptCount() > 0 && stage.finishedTaskCount() < stage.taskCount();
  }

  private static StageStatus createStatus(
      StageProgress stage, boolean isCritical, Map<String, String> linesByRelation) {
    return new StageStatus(
        stage.stageId(),
        stage.definition().getName(),
        stage.inputStageIds(),
        stage.taskCount(),
        stage.activeAttemptCount(),
        stage.finishedTaskCount(),
        stage.outputRowCount(),
        stage.outputBytes(),
        stage.spilledBytes(),
        stage.taskSeconds(),
        stage.meanTaskSeconds(),
        stage.maxTaskSeconds(),
        stage.startSeconds(),
        stage.endSeconds(),
        stage.isCheckpointed(),
        stage.isPartial(),
        isCritical,
        stage.definition().getFragment().getNodesList().stream()
            .map(PlanNode::getKindCase)
            .filter(kind -> !UNLISTED_OPERATORS.contains(kind))
            .distinct()
            .map(kind -> kind.name().toLowerCase(Locale.ROOT).replace('_', ' '))
            .toList(),
        stage.definition().getRelationNamesList().stream()
            .map(name -> linesByRelation.get(name.toLowerCase(Locale.ROOT)))
            .filter(Objects::nonNull)
            .distinct()
            .toList());
  }
}
