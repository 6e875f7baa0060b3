package dev.keelson.master.rest;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.api.client.StageStatus;
import dev.keelson.api.client.StreamStatus;
import java.util.List;

/** Computes the number of workers that the unfinished jobs could use at once. */
final class WorkerDemand {
  private WorkerDemand() {}

  static long countDesiredWorkers(List<JobStatus> jobs, List<NodeStatus> workers) {
    double slotsPerWorker =
        workers.stream()
            .filter(worker -> worker.state().equals(NodeStatus.ALIVE_STATE))
            .mapToInt(NodeStatus::slotCount)
            .average()
            .orElse(Integer.MAX_VALUE);
    return (long)
        Math.ceil(
            jobs.stream()
                    .filter(job -> job.state() == JobState.RUNNING)
                    .mapToLong(WorkerDemand::countRunnableTasks)
                    .sum()
                / slotsPerWorker);
  }

  private static long countRunnableTasks(JobStatus job) {
    if (job.stream() instanceof StreamStatus stream) {
      return Math.max(1, stream.parallelism());
    }
    // A job plans its first stage only once a worker exists.
    return Math.max(
        1,
        job.stages().stream()
            .filter(
                stage ->
                    stage.inputStageIds().stream()
                        .allMatch(id -> countUnfinishedTasks(job.stages().get(id)) == 0))
            .mapToLong(stage -> Math.max(stage.runningTaskCount(), countUnfinishedTasks(stage)))
            .sum());
  }

  private static int countUnfinishedTasks(StageStatus stage) {
    return stage.taskCount() - stage.finishedTaskCount();
  }
}
