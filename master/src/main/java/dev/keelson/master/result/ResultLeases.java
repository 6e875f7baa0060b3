package dev.keelson.master.result;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import java.time.Duration;

/** The results whose pages a client is reading, and which stay in the history. Thread-safe. */
public final class ResultLeases {
  private static final Duration LEASE_DURATION = Duration.ofMinutes(5);

  /** A new leader does not know the earlier leases, so at first it keeps all result files. */
  private static final Duration INHERITED_LEASE_DURATION = Duration.ofMinutes(2);

  /** Bounds the job records that the leases keep in memory. */
  private static final int MAX_LEASE_COUNT = 2000;

  private final Cache<String, Boolean> leasedJobIds;
  private final Stopwatch leaderAge;

  ResultLeases(Ticker ticker) {
    leasedJobIds =
        CacheBuilder.newBuilder()
            .ticker(ticker)
            .maximumSize(MAX_LEASE_COUNT)
            .expireAfterWrite(LEASE_DURATION)
            .build();
    leaderAge = Stopwatch.createStarted(ticker);
  }

  void renewLease(String jobId) {
    leasedJobIds.put(jobId, true);
  }

  public boolean isLeased(JobRecord job) {
    return leasedJobIds.asMap().containsKey(job.getJobId())
        || (job.getOutcome() == JobOutcome.SUCCEEDED
            && !job.getHasNoFiles()
            && leaderAge.elapsed().compareTo(INHERITED_LEASE_DURATION) < 0);
  }
}
