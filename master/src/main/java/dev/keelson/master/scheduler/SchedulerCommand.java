package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.BatchCommand;
import dev.keelson.protocol.control.ResultOutput;
import dev.keelson.protocol.control.SchedulerDecision;
import dev.keelson.protocol.control.SinkOutput;
import dev.keelson.protocol.plan.ExchangeStatistics;
import dev.keelson.protocol.plan.Failure;
import java.util.List;
import java.util.OptionalInt;

/** An effect that the {@link BatchScheduler} asks its host to perform, in order. */
public sealed interface SchedulerCommand {
  /** Sends {@code command} on the worker's current control connection, if there is one. */
  record SendCommand(int workerIndex, BatchCommand command) implements SchedulerCommand {}

  /**
   * Runs the planner. The host answers with {@link BatchScheduler#addPlanStep} once the step is in
   * the log, or with {@link BatchScheduler#skipPlanStep}. A job has one request at a time.
   *
   * @param statistics of all exchanges of the finished stages that the last step retained
   * @param restartStageId if the job must be planned again from its start, the id of the first new
   *     stage
   */
  record RequestPlanStep(
      String jobId,
      List<ExchangeStatistics> statistics,
      int workerCount,
      int slotCount,
      long taskMemoryBytesPerSlot,
      OptionalInt restartStageId)
      implements SchedulerCommand {}

  /** Appends to the log. The host calls {@link BatchScheduler#applyDecision} on commit. */
  record LogDecision(String jobId, SchedulerDecision decision) implements SchedulerCommand {}

  /**
   * Reports that all sink and result tasks have finished. The scheduler has forgotten the job.
   *
   * @param sinkOutputs those of exactly one attempt per task
   * @param resultOutputs in the order of stages and tasks
   */
  record CompleteJob(
      String jobId,
      List<SinkOutput> sinkOutputs,
      List<ResultOutput> resultOutputs,
      JobProgress progress)
      implements SchedulerCommand {}

  /** Reports that the job cannot finish. The scheduler has forgotten the job. */
  record FailJob(String jobId, Failure failure, JobProgress progress) implements SchedulerCommand {}
}
