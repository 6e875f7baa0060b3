package dev.keelson.master.raft;

import dev.keelson.protocol.raft.PositionReport;
import dev.keelson.protocol.transport.Transport;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a lost leader sooner than Ratis, whose followers check only once per election timeout. A
 * refused connection proves that the leader's process has ended; silence counts only if a majority
 * reports it. Only the member with the most recent log campaigns, which avoids a split vote.
 */
final class EarlyElection {
  private static final Logger logger = LoggerFactory.getLogger(EarlyElection.class);
  private static final long REPORT_TIMEOUT_MILLIS = 200;
  // An ending process closes its listening socket shortly after its connections.
  private static final int PROBE_COUNT = 10;
  private static final long PROBE_INTERVAL_MILLIS = 20;

  private final String nodeId;
  private final RatisMember member;
  private final RaftPeers peers;

  EarlyElection(String nodeId, RatisMember member, RaftPeers peers) {
    this.nodeId = nodeId;
    this.member = member;
    this.peers = peers;
  }

  /** Handles the closing of a connection from {@code peerId}. Blocks. */
  void handleDisconnect(String peerId) {
    Optional<RaftMember> leader =
        member.getMembers().stream()
            .filter(
                candidate ->
                    candidate.nodeId().equals(peerId)
                        && member.getLeaderId().equals(Optional.of(peerId)))
            .findFirst();
    try {
      if (leader.isPresent() && refusesConnections(leader.get()) && shouldCampaign(peerId, 0)) {
        logger.info("The leader {} refuses connections; starting an election", peerId);
        member.startElection(peerId);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      logger.debug("Cannot start an election before the timeout", e);
    } catch (IllegalStateException e) {
      // A member that stops during the probes closes its log.
      if (member.getInfo().isAlive()) {
        throw e;
      }
    }
  }

  /** Handles that {@code leaderId} has been silent for the longest election timeout. Blocks. */
  void handleSilence(String leaderId) {
    try {
      if (shouldCampaign(leaderId, RatisSettings.MIN_ELECTION_TIMEOUT_MILLIS)) {
        logger.info("The leader {} is silent; starting an election", leaderId);
        member.startElection(leaderId);
      }
    } catch (IOException e) {
      logger.debug("Cannot start an election before the timeout", e);
    }
  }

  private boolean refusesConnections(RaftMember leader) throws InterruptedException {
    for (int probeIndex = 0; probeIndex < PROBE_COUNT; probeIndex++) {
      try {
        peers.requestPosition(leader).get(REPORT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      } catch (ExecutionException | TimeoutException e) {
        if (Transport.isRefusedConnection(e.getCause())) {
          return true;
        }
      }
      Thread.sleep(PROBE_INTERVAL_MILLIS);
    }
    return false;
  }

  /**
   * Returns whether a majority has not heard from the leader for {@code minSilenceMillis}, and this
   * member precedes the rest of it by last entry, then by id.
   */
  private boolean shouldCampaign(String leaderId, long minSilenceMillis) {
    Map<String, CompletableFuture<Optional<PositionReport>>> requests = new HashMap<>();
    for (RaftMember other : member.getMembers()) {
      if (!other.nodeId().equals(nodeId) && !other.nodeId().equals(leaderId)) {
        requests.put(
            other.nodeId(),
            peers
                .requestPosition(other)
                .thenApply(Optional::of)
                .exceptionally(_ -> Optional.empty())
                .completeOnTimeout(Optional.empty(), REPORT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
      }
    }
    Map<String, PositionReport> reports = new HashMap<>();
    requests.forEach(
        (otherId, request) ->
            request
                .join()
                .filter(report -> report.getLeaderSilenceMillis() >= minSilenceMillis)
                .ifPresent(report -> reports.put(otherId, report)));
    LogPosition ownLastEntry = VoteGate.getLastEntry(member.createPositionReport());
    return 2 * (reports.size() + 1) > member.getMembers().size()
        && reports.entrySet().stream()
            .allMatch(
                entry -> {
                  int order = ownLastEntry.compareTo(VoteGate.getLastEntry(entry.getValue()));
                  return order > 0 || (order == 0 && nodeId.compareTo(entry.getKey()) < 0);
                });
  }
}
