package dev.keelson.master.leader;

import com.google.protobuf.ByteString;
import dev.keelson.planner.ClusterShape;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.plan.ExchangeStatistics;
import dev.keelson.protocol.plan.PlanStep;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * The threads, time and outside calls of a {@link LeaderCore}, which the simulator replaces.
 *
 * @param loop runs the failure detector and the batch scheduler
 * @param streamLoop runs the stream and commit coordinators
 * @param jobThreads runs the jobs' blocking work, without queueing it
 * @param exitProbe runs its second argument if it finds that the worker's process has ended
 */
public record LeaderEnvironment(
    EventLoop loop,
    EventLoop streamLoop,
    Executor jobThreads,
    StepPlanner planner,
    BiConsumer<WorkerDescriptor, Runnable> exitProbe) {
  /** Plans the next stages of a batch job. Blocks. */
  public interface StepPlanner {
    Optional<PlanStep> planNextStep(
        ByteString plannerState, List<ExchangeStatistics> statistics, ClusterShape shape)
        throws InterruptedException;
  }
}
