package dev.keelson.master.raft;

import dev.keelson.protocol.raft.PositionReport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Decides that the leader's disk is so much slower than those of its followers that one of them
 * should lead. Every append waits for the leader's disk, but not for that of a slow follower.
 */
final class SlowDiskPolicy {
  /** Below this, a handover costs more than it gains. */
  private static final long MIN_SLOW_SYNC_MILLIS = 200;

  private static final int MIN_SLOWDOWN_FACTOR = 5;

  /** The checks are a second apart, so a single sync of up to 3 s causes no election. */
  private static final int MIN_CHECK_COUNT = 5;

  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private List<CompletableFuture<PositionReport>> reports = List.of();
  private long lastCheckNanos;
  private int slowCheckCount;

  /**
   * Does not block. Each check uses the reports that the previous one has requested.
   *
   * @param reportRequester asks all followers
   */
  boolean shouldLeaderResign(
      long leaderSyncMillis,
      Supplier<List<CompletableFuture<PositionReport>>> reportRequester,
      long nowNanos) {
    if (leaderSyncMillis < MIN_SLOW_SYNC_MILLIS) {
      reports = List.of();
      slowCheckCount = 0;
      return false;
    }
    if (!reports.isEmpty() && nowNanos - lastCheckNanos < CHECK_INTERVAL_NANOS) {
      return false;
    }
    lastCheckNanos = nowNanos;
    // Without a fast majority, the successor would wait for a slow disk too.
    slowCheckCount =
        2 * countFastFollowers(leaderSyncMillis) > reports.size() + 1 ? slowCheckCount + 1 : 0;
    boolean shouldResign = slowCheckCount >= MIN_CHECK_COUNT;
    reports = shouldResign ? List.of() : List.copyOf(reportRequester.get());
    return shouldResign;
  }

  private long countFastFollowers(long leaderSyncMillis) {
    return reports.stream()
        .filter(report -> report.state() == Future.State.SUCCESS)
        .map(Future::resultNow)
        .filter(report -> report.getIsCaughtUp() && report.getHasOpenGate())
        .filter(
            report ->
                report.hasSyncMillis()
                    && report.getSyncMillis() * MIN_SLOWDOWN_FACTOR <= leaderSyncMillis)
        .count();
  }
}
