package dev.keelson.systemtests.nemesis;

import dev.keelson.api.client.ClientException;
import dev.keelson.api.client.ClusterStatus;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What an operator sees while draining a worker.
 *
 * @param states the worker's distinct consecutive states, from the acknowledgement of the request
 * @param runningTaskCount its batch tasks when it is first {@code DRAINED}
 * @param streamJobIds the running stream jobs that have tasks on it afterwards
 */
public record WorkerDrain(
    String workerId, List<String> states, int runningTaskCount, List<String> streamJobIds) {
  private static final String DRAINED_STATE = "DRAINED";

  /** Returns when the worker is {@code DRAINED}, or {@code ALIVE} because the drain was lost. */
  public static WorkerDrain drainWorker(KeelsonClient client, String workerId)
      throws InterruptedException {
    // A worker that is restarting would end the drain with its registration.
    Retries.retryUntilPresent(
        "worker %s to be alive".formatted(workerId),
        () -> findWorker(client, workerId).filter(WorkerDrain::isAlive));
    Retries.retryUntilPresent(
        "the acknowledgement of the drain of " + workerId, () -> tryDrain(client, workerId));
    List<String> states = new ArrayList<>();
    NodeStatus lastStatus =
        Retries.retryUntilPresent(
            "the drain of " + workerId,
            () -> {
              Optional<NodeStatus> status = findWorker(client, workerId);
              status
                  .map(NodeStatus::state)
                  .filter(state -> states.isEmpty() || !states.getLast().equals(state))
                  .ifPresent(states::add);
              return status.filter(node -> node.state().equals(DRAINED_STATE) || isAlive(node));
            });
    List<String> streamJobIds =
        Retries.retryRequest("the job list", client::listJobs).stream()
            .filter(job -> job.state() == JobState.RUNNING)
            .filter(job -> job.stream() != null && job.stream().workerIds().contains(workerId))
            .map(JobStatus::id)
            .toList();
    return new WorkerDrain(workerId, states, lastStatus.runningTaskCount(), streamJobIds);
  }

  /** Returns whether the worker could be stopped without affecting a job. */
  public boolean leavesWorkerIdle() {
    return states.getLast().equals(DRAINED_STATE)
        && runningTaskCount == 0
        && streamJobIds.isEmpty();
  }

  private static Optional<ClusterStatus> tryDrain(KeelsonClient client, String workerId) {
    try {
      return Optional.of(client.drainWorker(workerId));
    } catch (ClientException _) {
      // A new leader refuses the request as invalid until the worker has registered with it.
      return Optional.empty();
    }
  }

  private static boolean isAlive(NodeStatus node) {
    return node.state().equals(NodeStatus.ALIVE_STATE);
  }

  private static Optional<NodeStatus> findWorker(KeelsonClient client, String workerId) {
    return Retries.tryRequest(client::getCluster).stream()
        .flatMap(cluster -> cluster.nodes().stream())
        .filter(node -> node.id().equals(workerId))
        .findFirst();
  }
}
