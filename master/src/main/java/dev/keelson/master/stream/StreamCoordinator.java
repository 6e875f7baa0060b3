package dev.keelson.master.stream;

import dev.keelson.master.membership.Liveness;
import dev.keelson.master.membership.WorkerStatus;
import dev.keelson.protocol.control.ExecutionId;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.StreamReport;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.Failure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Runs the stream jobs of one leader: places their tasks, starts and decides their checkpoints, and
 * restarts them after failures.
 *
 * <p>This is a state machine without a clock, a socket or a disk. It is thread-safe, so that
 * checkpoints need not wait for the thread that schedules batch tasks. The host passes in events,
 * calls {@link #advanceTime} after each group of events and at least every {@link #TICK_MILLIS},
 * and performs the actions that it returns. Times come from a monotonic clock. Events for an
 * unknown job are ignored.
 */
public final class StreamCoordinator {
  /** The longest interval between two calls of {@link #advanceTime} that keeps the lag bound. */
  public static final long TICK_MILLIS = 10;

  private final long epoch;

  private final WorkerPool workers = new WorkerPool();
  private final Map<String, StreamJob> jobs = new LinkedHashMap<>();
  private final List<StreamAction> actions = new ArrayList<>();

  public StreamCoordinator(long epoch) {

    this.epoch = epoch;
  }

  /** Adds a job. A new leader adds the jobs in the log before it accepts any registration. */
  public synchronized void addJob(
      StreamJobDefinition definition, PublicationMonitor publications, long nowMillis) {
    jobs.put(
        definition.jobId(),
        new StreamJob(definition, publications, epoch, workers, actions::add, nowMillis));
  }

  /**
   * Lets a job that is in the log compute checkpoints with batch tasks.
   *
   * @param isBackfillInherited whether the host continues a backfill that an earlier leader has
   *     logged
   */
  public synchronized void enableBackfills(String jobId, boolean isBackfillInherited) {
    updateJob(jobId, job -> job.enableBackfills(isBackfillInherited));
  }

  /** Handles that each task of the backfill {@code execution} has reported its snapshot. */
  public synchronized void completeBackfill(
      ExecutionId execution, List<TaskSnapshot> snapshots, long nowMillis) {
    updateJob(execution.getJobId(), job -> job.completeBackfill(execution, snapshots, nowMillis));
  }

  public synchronized void failBackfill(String jobId, Failure failure, long nowMillis) {
    updateJob(jobId, job -> job.failBackfill(failure, nowMillis));
  }

  /** Cancels the job's tasks and forgets the job. */
  public synchronized void removeJob(String jobId) {
    StreamJob job = jobs.remove(jobId);
    if (job != null) {
      job.cancelExecution();
    }
  }

  /**
   * Takes a last checkpoint if the job is running, and then returns {@link StreamAction.StopJob}.
   */
  public synchronized void requestStop(String jobId, long nowMillis) {
    updateJob(jobId, job -> job.requestStop(nowMillis));
  }

  /**
   * Makes the job take one more checkpoint, and then run no tasks until {@link #endSuspension}.
   * Returns false if it is unknown, stopping or already suspending.
   */
  public synchronized boolean trySuspend(String jobId) {
    return jobs.get(jobId) instanceof StreamJob job && job.trySuspend();
  }

  /** Returns whether the checkpoint of {@link #trySuspend} is decided. */
  public synchronized boolean isSuspended(String jobId) {
    return jobs.get(jobId) instanceof StreamJob job && job.isSuspended();
  }

  public synchronized void endSuspension(String jobId) {
    updateJob(jobId, StreamJob::endSuspension);
  }

  public synchronized boolean hasJob(String jobId) {
    return jobs.containsKey(jobId);
  }

  /** Handles the first message of a control connection. The worker is then {@code ALIVE}. */
  public synchronized void handleRegistration(
      WorkerStatus worker, List<StreamReport> streamState, long nowMillis) {
    workers.updateWorker(worker);
    for (StreamReport report : streamState) {
      if (!jobs.containsKey(report.getExecution().getJobId())) {
        actions.add(Execution.createCancellation(worker.getWorkerId(), report.getExecution()));
      }
    }
    for (StreamJob job : jobs.values()) {
      job.handleRegistration(worker.descriptor(), streamState, nowMillis);
    }
  }

  public synchronized void updateWorker(WorkerStatus worker) {
    workers.updateWorker(worker);
    if (!worker.isLeaving()
        && (worker.liveness() == Liveness.EXITED
            || worker.liveness() == Liveness.LOST_AFTER_SILENCE)) {
      jobs.values().forEach(job -> job.handleWorkerCrash(worker.descriptor()));
    }
    if (worker.isLost()) {
      jobs.values().forEach(job -> job.handleWorkerLoss(worker.getWorkerId()));
    }
  }

  public synchronized void removeWorker(String workerId) {
    workers.removeWorker(workerId);
  }

  public synchronized void handleReport(String workerId, StreamReport report, long nowMillis) {
    updateJob(
        report.getExecution().getJobId(), job -> job.handleReport(workerId, report, nowMillis));
  }

  /** Handles the commit of the log entry of a {@link StreamAction.DecideCheckpoint}. */
  public synchronized void handleDecision(String jobId, long checkpointId, long nowMillis) {
    updateJob(jobId, job -> job.handleDecision(checkpointId, nowMillis));
  }

  /**
   * Continues the job from {@code checkpoint}, which is in the log. It answers a {@link
   * StreamAction.RestoreState}, or the decision of a replay's checkpoint, which the host has
   * completed.
   */
  public synchronized void handleRestore(
      String jobId, StreamCheckpoint checkpoint, long nowMillis) {
    updateJob(jobId, job -> job.handleRestore(checkpoint, nowMillis));
  }

  /** Handles that all sinks hold the checkpoints up to {@code checkpointId}. */
  public synchronized void handlePublication(String jobId, long checkpointId, long nowMillis) {
    updateJob(jobId, job -> job.handlePublication(checkpointId, nowMillis));
  }

  /** Handles timeouts, and returns the actions that arose since the previous call. */
  public synchronized List<StreamAction> advanceTime(long nowMillis) {
    for (StreamJob job : jobs.values()) {
      job.advanceTime(nowMillis);
    }
    jobs.values().removeIf(StreamJob::hasEnded);
    List<StreamAction> result = List.copyOf(actions);
    actions.clear();
    return result;
  }

  public synchronized Optional<StreamJobStatus> getStatus(String jobId, long nowMillis) {
    return Optional.ofNullable(jobs.get(jobId)).map(job -> job.getStatus(nowMillis));
  }

  /** Returns the workers of the jobs that miss their checkpoint interval. */
  public synchronized List<String> listLaggingWorkerIds(long nowMillis) {
    return jobs.values().stream()
        .flatMap(job -> job.listLaggingWorkerIds(nowMillis).stream())
        .toList();
  }

  /** Returns the workers that host stream tasks. Any thread may call it, and it never blocks. */
  public Set<String> getReservedWorkerIds() {
    return workers.getReservedWorkerIds();
  }

  /** Returns how many of the worker's slots hold stream tasks. */
  public synchronized int getReservedSlotCount(String workerId) {
    return workers.getReservedSlotCount(workerId);
  }

  private void updateJob(String jobId, Consumer<StreamJob> update) {
    StreamJob job = jobs.get(jobId);
    if (job != null && !job.hasEnded()) {
      update.accept(job);
    }
  }
}
