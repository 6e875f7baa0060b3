package dev.keelson.master.trino;

import dev.keelson.protocol.log.JobRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Finds the running statements whose clients have stopped polling. Thread-safe. */
final class AbandonedStatements {
  private final Duration timeout;
  private final LongSupplier nanoClock;
  private final Map<String, Long> pollNanosByJobId = new ConcurrentHashMap<>();
  private long epoch;

  AbandonedStatements(Duration timeout, LongSupplier nanoClock) {
    this.timeout = timeout;
    this.nanoClock = nanoClock;
  }

  void recordPoll(String jobId) {
    pollNanosByJobId.put(jobId, nanoClock.getAsLong());
  }

  /**
   * In each {@code leaderEpoch} the timeouts start again, because another leader got the earlier
   * polls.
   */
  synchronized List<String> listAbandonedJobIds(long leaderEpoch, List<JobRecord> unfinishedJobs) {
    Set<String> jobIds =
        unfinishedJobs.stream()
            .filter(
                job ->
                    job.getSubmission()
                        .getRequestId()
                        .startsWith(StatementStarter.REQUEST_ID_PREFIX))
            .map(JobRecord::getJobId)
            .collect(Collectors.toSet());
    pollNanosByJobId.keySet().retainAll(leaderEpoch == epoch ? jobIds : Set.of());
    epoch = leaderEpoch;
    long nowNanos = nanoClock.getAsLong();
    return jobIds.stream()
        .filter(
            jobId ->
                nowNanos - pollNanosByJobId.computeIfAbsent(jobId, _ -> nowNanos)
                    > timeout.toNanos())
        .toList();
  }
}
