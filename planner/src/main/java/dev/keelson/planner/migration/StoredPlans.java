package dev.keelson.planner.migration;

import dev.keelson.planner.stage.RemainingPlan;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.planner.PlannerState;
import dev.keelson.spi.function.Release;
import java.util.List;

/** Converts the plans that earlier releases have logged. */
public final class StoredPlans {
  private static final String MARKER_URI = "requires-workers-later-than-e39a200f";

  private StoredPlans() {}

  /**
   * Returns a stream plan without the markers by which f8fc715c kept it from the nodes of e39a200f
   * during a rolling upgrade: an invalid JAR, and an invalid key condition in each source.
   */
  public static JobPlan removeMarkers(JobPlan plan) {
    List<String> jarUris = plan.getSettings().getJarUrisList();
    if (!jarUris.contains(MARKER_URI)) {
      return plan;
    }
    JobPlan.Builder result = plan.toBuilder();
    result
        .getSettingsBuilder()
        .clearJarUris()
        .addAllJarUris(jarUris.stream().filter(uri -> !uri.equals(MARKER_URI)).toList());
    for (Stage.Builder stage : result.getStreamBuilder().getStagesBuilderList()) {
      for (PlanNode.Builder node : stage.getFragmentBuilder().getNodesBuilderList()) {
        if (node.getStream().hasSource()) {
          node.getStreamBuilder().clearKeyConditions();
        }
      }
    }
    return result.build();
  }

  /**
   * Returns the plan of a batch job with the kernels of the release that has logged {@code
   * submission}. That release has folded the plan's constants, and both must give the same results.
   */
  public static JobPlan selectBatchKernels(JobPlan plan, Submission submission) {
    Release release = StoredJob.getSubmittedRelease(submission);
    List<MeaningChange> changes =
        MeaningChanges.CHANGES.stream()
            .filter(change -> release.isBefore(change.release()))
            .toList();
    if (changes.isEmpty()) {
      return plan;
    }
    PlannerState state = RemainingPlan.decodeState(plan.getBatchPlannerState());
    return plan.toBuilder()
        .setBatchPlannerState(
            state.toBuilder()
                .setPlan(
                    MeaningChanges.createKernelSelector(changes).rewriteFragment(state.getPlan()))
                .build()
                .toByteString())
        .build();
  }
}
