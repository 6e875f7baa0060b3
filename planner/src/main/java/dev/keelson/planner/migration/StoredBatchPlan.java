package dev.keelson.planner.migration;

import com.google.protobuf.ByteString;
import dev.keelson.planner.stage.RemainingPlan;
import dev.keelson.planner.state.PlanRewriter;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.planner.PlannerState;
import dev.keelson.spi.function.Release;
import java.util.ArrayList;
import java.util.List;

/** The plan and the logged steps of an unfinished batch job. */
public record StoredBatchPlan(JobPlan plan, List<PlanStep> steps) {
  /**
   * Converts the job that an earlier release has logged as {@code submission}. The job keeps that
   * release's kernels, because its remaining tasks combine their rows with stored task outputs.
   */
  public StoredBatchPlan upgradePlan(Submission submission) {
    Release release = StoredJob.getSubmittedRelease(submission);
    if (release == Release.CURRENT) {
      return this;
    }
    PlanRewriter kernelSelector =
        MeaningChanges.createKernelSelector(
            MeaningChanges.CHANGES.stream()
                .filter(change -> release.isBefore(change.release()))
                .toList());
    List<PlanStep> upgradedSteps = new ArrayList<>();
    ByteString state = plan.getBatchPlannerState();
    for (PlanStep step : steps) {
      // Releases up to 272d3c3b did not mark the stages that feed a recursion.
      boolean mayFeedRecursion =
          !step.getMarksRecursionInputs()
              && RemainingPlan.decodeState(state).getPlan().getNodesList().stream()
                  .anyMatch(PlanNode::hasRecursion);
      state = step.getPlannerState();
      PlanStep.Builder upgraded =
          step.toBuilder().setPlannerState(rewriteState(state, kernelSelector));
      for (Stage.Builder stage : upgraded.getStagesBuilderList()) {
        stage
            .setFragment(kernelSelector.rewriteFragment(stage.getFragment()))
            .setFeedsRecursion(stage.getFeedsRecursion() || mayFeedRecursion);
      }
      upgradedSteps.add(upgraded.build());
    }
    return new StoredBatchPlan(
        plan.toBuilder()
            .setBatchPlannerState(rewriteState(plan.getBatchPlannerState(), kernelSelector))
            .build(),
        upgradedSteps);
  }

  static ByteString rewriteState(ByteString bytes, PlanRewriter rewriter) {
    PlannerState state = RemainingPlan.decodeState(bytes);
    return state.hasPlan()
        ? state.toBuilder()
            .setPlan(rewriter.rewriteFragment(state.getPlan()))
            .build()
            .toByteString()
        : bytes;
  }
}
