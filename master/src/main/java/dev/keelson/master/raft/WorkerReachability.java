package dev.keelson.master.raft;

import dev.keelson.protocol.raft.PositionReport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Detects a leader that no worker reaches while they reach a follower. Thread-safe. */
final class WorkerReachability {
  private static final long MAX_LEADER_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(15);
  // A worker without a leader sends two heartbeats a second to every master.
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final RaftPeers peers;
  private volatile long lastHeartbeatNanos = System.nanoTime() - CHECK_INTERVAL_NANOS;
  // Only the monitor thread accesses these.
  private long lastCheckNanos = lastHeartbeatNanos;
  private List<CompletableFuture<PositionReport>> reports = List.of();

  WorkerReachability(RaftPeers peers) {
    this.peers = peers;
  }

  void recordHeartbeat() {
    lastHeartbeatNanos = System.nanoTime();
  }

  boolean hasRecentWorkerHeartbeat() {
    return System.nanoTime() - lastHeartbeatNanos < CHECK_INTERVAL_NANOS;
  }

  /**
   * Uses the previous check's reports, so that workers that return to all masters are heard first.
   */
  boolean shouldLeaderResign(List<RaftMember> followers) {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastHeartbeatNanos < MAX_LEADER_SILENCE_NANOS) {
      reports = List.of();
      return false;
    }
    if (nowNanos - lastCheckNanos < CHECK_INTERVAL_NANOS) {
      return false;
    }
    lastCheckNanos = nowNanos;
    boolean isFollowerReachable =
        reports.stream()
            .anyMatch(
                report ->
                    report.state() == Future.State.SUCCESS && report.resultNow().getHearsWorkers());
    reports = followers.stream().map(peers::requestPosition).toList();
    return isFollowerReachable;
  }
}
