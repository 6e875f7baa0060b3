package dev.keelson.planner.stage;

import com.google.protobuf.ByteString;
import dev.keelson.planner.ClusterShape;
import dev.keelson.protocol.plan.ExchangeStatistics;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.protocol.planner.PlannerState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** Adds stages to a batch job as the sizes of its earlier stages become known. */
public final class StagePlanner {
  private StagePlanner() {}

  /**
   * Returns the stages that can start now, or nothing if the planner needs a running stage to
   * finish first. A pure function: call it when the job starts and whenever a stage finishes, until
   * a step is the last.
   *
   * @param plannerState that of the previous step, or of the {@code JobPlan}
   * @param statistics one entry per exchange of each finished stage, also for an empty exchange
   */
  public static Optional<PlanStep> planNextStep(
      ByteString plannerState, Collection<ExchangeStatistics> statistics, ClusterShape cluster) {
    return StepPlanner.planStep(RemainingPlan.decodeState(plannerState, statistics), cluster)
        .map(step -> step.toBuilder().setMarksRecursionInputs(true).build());
  }

  /**
   * Returns the logged {@code steps} of a job. Releases up to 272d3c3b did not mark the stages that
   * feed a recursion, so in their steps this marks each stage that was planned while a recursion
   * remained.
   */
  public static List<PlanStep> upgradeSteps(ByteString initialState, List<PlanStep> steps) {
    List<PlanStep> upgradedSteps = new ArrayList<>();
    ByteString state = initialState;
    for (PlanStep step : steps) {
      PlanStep.Builder upgraded = step.toBuilder();
      if (!step.getMarksRecursionInputs()
          && RemainingPlan.decodeState(state).getPlan().getNodesList().stream()
              .anyMatch(PlanNode::hasRecursion)) {
        upgraded.getStagesBuilderList().forEach(stage -> stage.setFeedsRecursion(true));
      }
      upgradedSteps.add(upgraded.build());
      state = step.getPlannerState();
    }
    return upgradedSteps;
  }

  /**
   * Returns the state of a {@code JobPlan}, changed so that its first stage gets {@code stageId}.
   */
  public static ByteString setFirstStageId(ByteString initialState, int stageId) {
    // Of two values of a protobuf field, the parser keeps the last.
    return initialState.concat(
        PlannerState.newBuilder().setNextStageId(stageId).build().toByteString());
  }
}
