package dev.keelson.planner.stage;

import com.google.protobuf.ByteString;
import dev.keelson.planner.ClusterShape;
import dev.keelson.protocol.plan.ExchangeStatistics;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.protocol.planner.PlannerState;
import java.util.Collection;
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
    return StepPlanner.planStep(RemainingPlan.decodeState(plannerState, statistics), cluster);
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
