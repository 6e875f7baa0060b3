package dev.keelson.systemtests.nemesis;

import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.testservices.KafkaServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Pauses and kills workers while one of their publishers is in the middle of a commit.
 *
 * @param client has a retry timeout of a few seconds at most
 */
public record PublisherFaults(ProcessCluster cluster, KeelsonClient client, KafkaServer kafka) {
  private static final Pattern WAIT_CAUSE =
      Pattern.compile("Publishing to the tables is slow: worker (\\S+)");
  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_SEARCH_COUNT = 3;

  /** Keeps the pause under the 30 s through which jobs must complete. */
  private static final Duration REPLACEMENT_TIMEOUT = Duration.ofSeconds(22);

  /** A publisher on {@code workerId} that has started a commit of {@code job}. */
  private record ActivePublisher(String workerId, JobStatus job) {}

  /**
   * Pauses a publisher until its replacement has published, and then lets it run for a while
   * without a connection to the leader, which would close it. Returns nothing unless all of that
   * has happened.
   *
   * @param replacesLeader whether the replacement must publish in a later epoch
   */
  Optional<String> pausePublisher(boolean replacesLeader) throws IOException, InterruptedException {
    ActivePublisher publisher = pauseDuringCommit().orElse(null);
    if (publisher == null) {
      return Optional.empty();
    }
    if (replacesLeader) {
      // The leader needs seconds to notice the pause, so it has not replaced the publisher yet.
      cluster.restartNode(cluster.getLeaderId());
    }
    Optional<JobStatus> advancedJob =
        findJob(REPLACEMENT_TIMEOUT, job -> hasAdvanced(publisher.job(), job));
    cluster.resumeNodes(List.of(publisher.workerId()));
    Thread.sleep(3000);
    setControlLinksBlocked(publisher.workerId(), false);
    return advancedJob.map(_ -> publisher.workerId());
  }

  /** Returns the id of the restarted worker, or nothing if no commit was found. */
  Optional<String> killPublisher() throws IOException, InterruptedException {
    Optional<String> workerId = pauseDuringCommit().map(ActivePublisher::workerId);
    if (workerId.isPresent()) {
      setControlLinksBlocked(workerId.get(), false);
      cluster.restartNode(workerId.get());
    }
    return workerId;
  }

  /**
   * Pauses Kafka until the status of a job names the worker whose commit waits for it, and then
   * pauses and disconnects that worker instead.
   */
  private Optional<ActivePublisher> pauseDuringCommit() throws IOException, InterruptedException {
    for (int searchCount = 0; searchCount < MAX_SEARCH_COUNT; searchCount++) {
      // A fault of the masters may have stopped all commits.
      long startMillis = System.currentTimeMillis();
      if (findJob(
              REPLACEMENT_TIMEOUT,
              job -> job.stream() != null && job.stream().checkpointTimeMillis() > startMillis)
          .isEmpty()) {
        break;
      }
      kafka.pause();
      try {
        Optional<ActivePublisher> publisher =
            findJob(SEARCH_TIMEOUT, job -> findPublisher(job).isPresent())
                .flatMap(PublisherFaults::findPublisher);
        if (publisher.isPresent()) {
          cluster.pauseNodes(List.of(publisher.get().workerId()));
          setControlLinksBlocked(publisher.get().workerId(), true);
          return publisher;
        }
      } finally {
        kafka.resume();
      }
    }
    return Optional.empty();
  }

  private void setControlLinksBlocked(String workerId, boolean isBlocked) {
    cluster.getNetwork().setBlocked(link -> link.sourceId().equals(workerId), isBlocked);
  }

  private static Optional<ActivePublisher> findPublisher(JobStatus job) {
    return job.waitCauses().stream()
        .flatMap(cause -> WAIT_CAUSE.matcher(cause).results())
        .map(match -> new ActivePublisher(match.group(1), job))
        .findFirst();
  }

  private static boolean hasAdvanced(JobStatus earlier, JobStatus later) {
    return later.id().equals(earlier.id())
        && ((later.state().isTerminal() && later.error() == null)
            || (earlier.stream() != null
                && later.stream() != null
                && later.stream().checkpointId() > earlier.stream().checkpointId()));
  }

  private Optional<JobStatus> findJob(Duration timeout, Predicate<JobStatus> condition)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Optional<JobStatus> job = Optional.empty();
    while (job.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(100);
      job =
          Retries.tryRequest(client::listJobs).orElse(List.of()).stream()
              .filter(condition)
              .findFirst();
    }
    return job;
  }
}
