package dev.keelson.master.planning;

import com.google.protobuf.ByteString;
import dev.keelson.planner.ClusterShape;
import dev.keelson.protocol.plan.PlanStep;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Plans the first step of one submission. The step of a small plan takes less time than handing it
 * to a planner thread, so the planner of the script can prepare it. Thread-safe.
 */
public final class FirstStepPlanner {
  private record PreparedStep(ByteString plannerState, Optional<PlanStep> step) {}

  private final PlanningSupervisor planning;
  private final ClusterShape shape;
  private volatile @Nullable PreparedStep preparedStep;

  public FirstStepPlanner(PlanningSupervisor planning, ClusterShape shape) {
    this.planning = planning;
    this.shape = shape;
  }

  /** Runs on the caller's thread, which must be that of a supervised planner. */
  public void prepareStep(ByteString plannerState) {
    preparedStep =
        new PreparedStep(
            plannerState, PlanningSupervisor.planCheckedStep(plannerState, List.of(), shape));
  }

  /** Returns the step that was prepared for {@code plannerState}, or else plans it. Blocks. */
  public Optional<PlanStep> planStep(
      ByteString plannerState, PlanningSupervisor.Requester requester) throws InterruptedException {
    return preparedStep instanceof PreparedStep prepared
            && prepared.plannerState().equals(plannerState)
        ? prepared.step()
        : planning.planNextStep(plannerState, List.of(), shape, requester);
  }
}
