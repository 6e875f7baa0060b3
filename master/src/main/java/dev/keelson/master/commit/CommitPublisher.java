package dev.keelson.master.commit;

import dev.keelson.master.state.JobRecords;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.spi.publish.SinkCommit;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Publishes decided commits to their sinks, for batch and stream jobs, before and after a failover.
 * A decided commit is never given up: any error is retried until the operator resolves the job.
 */
public final class CommitPublisher {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final LeaderContext context;
  private final ReplicatedState state;
  private final ReadIsolation readIsolation;

  public CommitPublisher(LeaderContext context, ReadIsolation readIsolation) {
    this.context = context;
    this.state = context.state();
    this.readIsolation = readIsolation;
  }

  /**
   * Publishes the job's commits as they are decided, and returns when the job is finished.
   *
   * @param publicationListener gets the checkpoint id of each commit that all sinks hold
   */
  public void publishCommits(String jobId, JobSinks sinks, LongConsumer publicationListener)
      throws InterruptedException {
    // An earlier leader may have partly published any of the commits that are pending now.
    long lastInheritedCheckpointId = getJob(jobId).getLastCommit().getCheckpointId();
    try {
      for (JobRecord job = awaitCommit(jobId);
          !JobRecords.isFinished(job);
          job = awaitCommit(jobId)) {
        Commit commit = job.getPendingCommits(0);
        publishCommit(job, commit, sinks);
        publicationListener.accept(commit.getCheckpointId());
        context
            .log()
            .appendRecord(
                LogRecord.newBuilder()
                    .setJobId(jobId)
                    .setPublishedCheckpointId(commit.getCheckpointId()));
        if (commit.getCheckpointId() >= lastInheritedCheckpointId) {
          readIsolation.endPublication(jobId);
        }
      }
    } catch (CancellationException _) {
      // The operator has resolved the job.
    } finally {
      readIsolation.endPublication(jobId);
    }
  }

  private JobRecord awaitCommit(String jobId) throws InterruptedException {
    state.waitUntil(() -> isReady(getJob(jobId)));
    return getJob(jobId);
  }

  private static boolean isReady(JobRecord job) {
    return job.getPendingCommitsCount() > 0 || !JobRecords.isLive(job);
  }

  private JobRecord getJob(String jobId) {
    return state.findJob(jobId).orElseThrow(CancellationException::new);
  }

  private void publishCommit(JobRecord job, Commit commit, JobSinks sinks)
      throws InterruptedException {
    awaitEarlierCommits(job, other -> other.getPendingCommits(0).getOrder() < commit.getOrder());
    Retrier retrier =
        new Retrier(
            context,
            job.getJobId(),
            _ -> true,
            () -> !JobRecords.isFinished(getJob(job.getJobId())));
    CommitContent content =
        retrier.call(
            "Reading the commit", () -> CommitContent.readCommit(context.blobs(), job, commit));
    try (WaitCauses.Wait wait = context.waitCauses().startWait(job.getJobId())) {
      readIsolation.beginPublication(
          job, () -> wait.setCause("Another job is pinning one of the tables as its input"));
    }
    for (SinkWrites writes : content.sinks()) {
      SinkCommit sinkCommit =
          JobSinks.createCommit(content.ownerId(), JobRecords.isStream(job), writes);
      if (writes.getHasCommit()) {
        retrier.run(
            "Publishing to table " + sinks.getTableName(writes.getSinkIndex()),
            () -> sinks.getFencedCommitter(writes.getSinkIndex()).publishCommit(sinkCommit));
      } else {
        retrier.run(
            "Renewing the marker of table " + sinks.getTableName(writes.getSinkIndex()),
            () -> sinks.getCommitter(writes.getSinkIndex()).renewMarker(sinkCommit));
      }
    }
  }

  /**
   * Blocks while another job that matches {@code isEarlier} has a pending commit to one of the
   * job's tables.
   */
  void awaitEarlierCommits(JobRecord job, Predicate<JobRecord> isEarlier)
      throws InterruptedException {
    try (WaitCauses.Wait wait = context.waitCauses().startWait(job.getJobId())) {
      while (!state.waitUntil(() -> findEarlierJob(job, isEarlier).isEmpty(), POLL_INTERVAL)) {
        if (JobRecords.isFinished(getJob(job.getJobId()))) {
          throw new CancellationException();
        }
        findEarlierJob(job, isEarlier)
            .ifPresent(
                other ->
                    wait.setCause(
                        "Job %s has an earlier commit to the same table"
                            .formatted(other.getJobId())));
      }
    }
  }

  private Optional<JobRecord> findEarlierJob(JobRecord job, Predicate<JobRecord> isEarlier) {
    return state.listUnfinishedJobs().stream()
        .filter(
            other -> other.getPendingCommitsCount() > 0 && !other.getJobId().equals(job.getJobId()))
        .filter(isEarlier)
        .filter(
            other ->
                !Collections.disjoint(
                    other.getSubmission().getTableIdentitiesList(),
                    job.getSubmission().getTableIdentitiesList()))
        .findFirst();
  }
}
