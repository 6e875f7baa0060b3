package dev.keelson.master.leader;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.state.DecisionLog;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.LogRecord;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the blocking work of an epoch's jobs: planning, log appends, storage and sink calls. An
 * exception fails the job. The admission limits bound the number of threads. Thread-safe.
 */
final class JobExecutor {
  private static final Logger logger = LoggerFactory.getLogger(JobExecutor.class);

  /** Blocking work, which the end of the epoch interrupts. */
  interface JobTask {
    void run() throws InterruptedException;
  }

  private final DecisionLog log;
  private final Map<String, CompletableFuture<Void>> lastTaskByJobId = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Void>> lastAppendByJobId = new ConcurrentHashMap<>();
  private final Executor threads;
  private final LeaderEnvironment.StepPlanner planner;
  private volatile boolean isStopped;

  JobExecutor(DecisionLog log, Executor threads, LeaderEnvironment.StepPlanner planner) {
    this.threads = threads;
    this.planner = planner;
    this.log = log;
  }

  /**
   * Runs {@code task} after the job's earlier sequential tasks, which keeps its records in order.
   */
  void executeSequentially(String jobId, JobTask task) {
    executeAfterLastTask(lastTaskByJobId, jobId, task);
  }

  /**
   * Appends a job's records in the order of the calls, without waiting for its sequential tasks.
   */
  void appendSequentially(LogRecord.Builder record) {
    executeAfterLastTask(lastAppendByJobId, record.getJobId(), () -> log.appendRecord(record));
  }

  private void executeAfterLastTask(
      Map<String, CompletableFuture<Void>> lastTasks, String jobId, JobTask task) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    CompletableFuture<Void> previous = lastTasks.put(jobId, completion);
    var _ =
        (previous != null ? previous : CompletableFuture.completedFuture(null))
            .thenRunAsync(
                () -> {
                  runTask(jobId, task);
                  var _ = lastTasks.remove(jobId, completion);
                  completion.complete(null);
                },
                threads);
  }

  boolean hasSequentialTasks(String jobId) {
    return lastTaskByJobId.containsKey(jobId);
  }

  /** Returns the executor of work whose failure does not fail a job. */
  Executor getThreads() {
    return threads;
  }

  LeaderEnvironment.StepPlanner getPlanner() {
    return planner;
  }

  void executeConcurrently(String jobId, JobTask task) {
    threads.execute(() -> runTask(jobId, task));
  }

  private void runTask(String jobId, JobTask task) {
    try {
      task.run();
    } catch (InterruptedException | LeadershipLostException | CancellationException _) {
      // The epoch or the job has ended.
    } catch (RuntimeException | Error e) {
      if (!isStopped) {
        failJob(jobId, e);
      }
    }
  }

  /** Blocks. */
  void failJob(String jobId, Throwable error) {
    if (!(error instanceof KeelsonException)) {
      logger.error("Job {} failed in the leader", jobId, error);
    }
    try {
      log.appendJobEnd(
          jobId,
          JobEnd.newBuilder()
              .setOutcome(JobOutcome.FAILED)
              .setFailure(FailureCodec.encodeFailure(error)));
    } catch (LeadershipLostException _) {
      // The next leader repeats the work.
    }
  }

  void stop() {
    isStopped = true;
  }
}
