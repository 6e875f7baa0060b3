package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.examples.nightrun.PeriodicTask;
import dev.keelson.systemtests.harness.ProcessCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs a stream job and a sequence of small jobs beside the job under test. {@link #close} asserts
 * that they were unaffected: every job succeeded with the correct rows, the stream job did not
 * restart, no node exited, and the leader did not change. Progress is counted, not timed.
 */
final class IsolationMonitor implements AutoCloseable {
  private static final String SMALL_QUERY =
      """
      CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '100000');
      SELECT COUNT(*), SUM(total) FROM (SELECT id % 2000, SUM(id) AS total FROM numbers GROUP BY 1) t
      """;

  private final ProcessCluster cluster;
  private final PrefixCheckedStream stream;
  private final String streamJobId;
  private final String leaderId;
  private final List<ProcessHandle> processes;
  private final AtomicInteger smallJobCount = new AtomicInteger();
  private final PeriodicTask smallJobs;

  /** Takes ownership of {@code stream}, and returns once its job has caught up. */
  IsolationMonitor(ProcessCluster cluster, PrefixCheckedStream stream) throws InterruptedException {
    this.cluster = cluster;
    this.stream = stream;
    streamJobId = cluster.getClient().submitJob(stream.createRequest());
    stream.waitUntilCaughtUp();
    leaderId = cluster.getLeaderId();
    LocalCluster nodes = cluster.getLocalCluster();
    processes =
        nodes.getDefinition().nodes().stream()
            .flatMap(node -> nodes.getProcess(node.id()).findProcess().stream())
            .toList();
    smallJobs = new PeriodicTask("small job", Duration.ofMillis(250), this::runSmallJob);
  }

  PrefixCheckedStream getStream() {
    return stream;
  }

  /**
   * Returns once a small job has run from start to end and the stream job has committed new events.
   * A test calls it while the job under test is running, to show that this job starves neither.
   */
  void waitForProgress() throws InterruptedException {
    int expectedCount = smallJobCount.get() + 2;
    stream.waitUntil(
        () -> {
          smallJobs.checkFailure();
          return smallJobCount.get() >= expectedCount;
        });
    stream.waitUntilCaughtUp();
  }

  private void runSmallJob() {
    JobStatus job = cluster.getRunner().runJob(SubmitJobRequest.forScript(SMALL_QUERY));
    List<List<String>> rows = new ArrayList<>();
    cluster.getClient().readResult(job.id(), page -> rows.addAll(page.rows()));
    if (!rows.equals(List.of(List.of("2000", "4999950000")))) {
      throw new IllegalStateException("Job %s returned the rows %s".formatted(job.id(), rows));
    }
    smallJobCount.incrementAndGet();
  }

  @Override
  public void close() {
    try (stream;
        smallJobs) {
      waitForProgress();
      assertThat(processes).as("node processes").allMatch(ProcessHandle::isAlive);
      assertThat(cluster.getLeaderId()).as("leader").isEqualTo(leaderId);
      JobStatus streamJob = cluster.getClient().getJob(streamJobId);
      assertThat(streamJob.state()).isEqualTo(JobState.RUNNING);
      assertThat(streamJob.stream().restartCount()).as("restarts of the stream job").isZero();
      cluster.getClient().cancelJob(streamJobId);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while waiting for the monitored jobs", e);
    }
  }
}
