package dev.keelson.master.raft;

import dev.keelson.protocol.raft.PositionReport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the epoch of a leader that no worker reaches while they reach a follower. Thread-safe. */
final class WorkerReachability {
  private static final Logger logger = LoggerFactory.getLogger(WorkerReachability.class);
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
   * Acts on the previous check's reports, so that workers that return to all masters are heard
   * first.
   */
  void checkLeader(LeaderLog log, List<RaftMember> members) {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastHeartbeatNanos < MAX_LEADER_SILENCE_NANOS) {
      reports = List.of();
    } else if (nowNanos - lastCheckNanos >= CHECK_INTERVAL_NANOS) {
      lastCheckNanos = nowNanos;
      if (reports.stream()
          .anyMatch(
              report ->
                  report.state() == Future.State.SUCCESS && report.resultNow().getHearsWorkers())) {
        logger.warn("Resigning, because workers reach a follower and none reaches this master");
        log.close();
      }
      reports = members.stream().map(peers::requestPosition).toList();
    }
  }
}
