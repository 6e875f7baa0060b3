package dev.keelson.planner.migration;

import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.KeyConditions;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.function.Consumer;

/**
 * Marks a stored stream plan so that a leader of e39a200f cannot resume, edit or refresh its job.
 *
 * <p>That leader deploys a plan without reading the key conditions of a source. Before it plans a
 * successor, it converts every call of f316c2a, and fails at the unknown type of the marker's call,
 * whose name is in the error. An unknown release number would instead fail its recovery of all
 * jobs.
 */
public final class ResumeMarker {
  static final String TYPE_NAME = "requires-leader-later-than-e39a200f";

  private static final KeyConditions MARKER =
      KeyConditions.newBuilder()
          .addConjuncts(
              Expression.newBuilder()
                  .setType(TypeDescriptor.newBuilder().setKind(TYPE_NAME))
                  .setCall(
                      Call.newBuilder()
                          .setFunctionName(BuiltInScalar.TO_TIMESTAMP_V0.getPlanName())))
          .build();

  private ResumeMarker() {}

  static JobPlan addMarker(JobPlan plan) {
    return updateSources(plan, source -> source.setKeyConditions(MARKER));
  }

  /** Returns {@code storedPlan} as it was planned. A source has no other key conditions. */
  public static JobPlan removeMarker(JobPlan storedPlan) {
    return storedPlan.hasStream()
        ? updateSources(storedPlan, StreamNode.Builder::clearKeyConditions)
        : storedPlan;
  }

  private static JobPlan updateSources(JobPlan plan, Consumer<StreamNode.Builder> update) {
    JobPlan.Builder result = plan.toBuilder();
    for (Stage.Builder stage : result.getStreamBuilder().getStagesBuilderList()) {
      for (PlanNode.Builder node : stage.getFragmentBuilder().getNodesBuilderList()) {
        if (node.getStream().hasSource()) {
          update.accept(node.getStreamBuilder());
        }
      }
    }
    return result.build();
  }
}
