package dev.keelson.master.raft;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.keelson.protocol.raft.PositionReport;
import dev.keelson.protocol.transport.FrameHandler;
import dev.keelson.protocol.transport.Transport;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One master's member of the Raft group. Thread-safe. */
public final class ReplicatedLog implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ReplicatedLog.class);
  private static final long POLL_INTERVAL_MILLIS = 50;
  // A longer gap between two polls means that this process did not run.
  private static final long MIN_PAUSE_MILLIS = 400;
  private static final long STATUS_TIMEOUT_MILLIS = 250;
  private static final long MAX_APPEND_MILLIS = 15_000;
  private static final long CHANGE_CONFIRMATION_INTERVAL_MILLIS = 1000;

  // Bounds the log of a stream job whose checkpoints are large records.
  static final long MAX_BYTES_BETWEEN_SNAPSHOTS = 64 << 20;

  private final RaftPeers peers;
  private final RatisRpc rpc;
  private final Reachability workerReachability;
  private final Reachability storageReachability;
  private final SyncProbe syncProbe;
  private final SlowDiskPolicy slowDiskPolicy = new SlowDiskPolicy();
  private final String nodeId;
  private final RatisStateMachine stateMachine;
  private final VoteGateDriver gate;
  private final RatisMember member;
  private final EarlyElection earlyElection;
  private final RaftCallHandler callHandler;
  private final ExecutorService callExecutor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("raft-call-", 0).daemon().factory());
  private final Map<String, String> restUrlsByNodeId = new ConcurrentHashMap<>();
  private final Semaphore roleChanges = new Semaphore(0);
  private volatile @Nullable Throwable failure;
  private volatile boolean closed;
  private volatile @Nullable Thread monitorThread;

  // Only the monitor thread writes these.
  private volatile @Nullable LeaderLog leaderLog;
  private long lastOwnEpoch;
  private long lastPollNanos = System.nanoTime();
  private long lastPauseEndNanos = lastPollNanos;
  // The age of the batch in flight, without the pauses of this process.
  private long appendMillis;

  /**
   * Loads the log and restores {@code application} from its latest snapshot. The caller serves
   * {@link #getCallHandler()} to the other masters and then calls {@link #start}.
   */
  public ReplicatedLog(
      RaftConfiguration configuration, Transport transport, LogApplication application)
      throws IOException {
    nodeId = configuration.nodeId();
    peers = new RaftPeers(transport, nodeId, configuration.initialMembers());
    workerReachability = Reachability.createForWorkers(peers);
    storageReachability = Reachability.createForStorage(peers);
    gate =
        new VoteGateDriver(
            configuration.nodeId(),
            peers,
            configuration.skipsVoteGate() ? VoteGate.OPEN : VoteGate.CLOSED);
    stateMachine =
        new RatisStateMachine(application, roleChanges::release, cause -> failure = cause);
    rpc = new RatisRpc(peers, gate);
    member = new RatisMember(configuration, stateMachine, rpc, gate);
    earlyElection = new EarlyElection(configuration.nodeId(), member, peers);
    syncProbe = new SyncProbe(configuration.directory());
    callHandler =
        new RaftCallHandler(
            member,
            gate,
            workerReachability,
            storageReachability,
            syncProbe,
            this::executeCall,
            peerId -> executeCall(() -> earlyElection.handleDisconnect(peerId)));
  }

  /** Returns the handler for inbound connections of kind {@code RAFT}. */
  public FrameHandler<?> getCallHandler() {
    return callHandler;
  }

  public void start(LeadershipListener listener) {
    syncProbe.startProbes();
    monitorThread =
        Thread.ofPlatform().name("raft-monitor").daemon().start(() -> monitorMember(listener));
  }

  @VisibleForTesting
  RaftServer getServer() {
    return member.getServer();
  }

  public List<RaftMember> getMembers() {
    return member.getMembers();
  }

  /** Returns the leader as far as this member knows, which may be out of date. */
  public Optional<RaftMember> findLeader() {
    Optional<String> leaderId = member.getLeaderId();
    return getMembers().stream()
        .filter(candidate -> leaderId.equals(Optional.of(candidate.nodeId())))
        .findFirst();
  }

  /**
   * Returns the ids of the members that have answered this leader within {@code maxSilenceMillis}.
   */
  public List<String> getResponsiveFollowerIds(long maxSilenceMillis) {
    return member.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
        .filter(follower -> follower.getLastRpcElapsedTimeMs() <= maxSilenceMillis)
        .map(follower -> follower.getId().getId().toStringUtf8())
        .toList();
  }

  /**
   * Returns those of {@link #getResponsiveFollowerIds} that have not stopped or restarted since
   * their last answer. It asks them, and takes a slow one for unchanged. Blocks.
   */
  public List<String> listVotingFollowerIds(long maxSilenceMillis) {
    List<String> responsiveIds = getResponsiveFollowerIds(maxSilenceMillis);
    Map<String, CompletableFuture<Boolean>> votesById = new HashMap<>();
    for (RaftMember other : getMembers()) {
      if (responsiveIds.contains(other.nodeId())) {
        votesById.put(
            other.nodeId(),
            peers
                .requestPosition(other)
                .handle((report, error) -> error == null && report.getHasOpenGate())
                .completeOnTimeout(true, STATUS_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
      }
    }
    return List.copyOf(Maps.filterValues(votesById, CompletableFuture::join).keySet());
  }

  /** Returns why this member cannot serve or redirect requests, if that is so. */
  public Optional<String> getWaitCause() {
    return gate.getWaitCause()
        .or(
            () ->
                findLeader().isPresent()
                    ? Optional.empty()
                    : Optional.of("the masters have no leader; a majority must be reachable"));
  }

  /** Returns why the group cannot yet rely on this member's copy of the log, if that is so. */
  public Optional<String> findUnreadyCause() {
    return getWaitCause()
        .or(
            () ->
                member.isCaughtUp()
                    ? Optional.empty()
                    : Optional.of("this master is catching up with the leader's log"));
  }

  /**
   * Changes the group to {@code members}, on the leader. Blocks until added members, which must be
   * running, have caught up.
   */
  public void setMembers(List<RaftMember> members) throws IOException {
    CompletableFuture<Void> change = member.setMembers(members);
    while (true) {
      try {
        change.get(CHANGE_CONFIRMATION_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        return;
      } catch (TimeoutException _) {
        rpc.checkJoiningMembers();
        // Ratis has no timeout for a change's entries. A later append either commits them too, or
        // makes this leader resign after MAX_APPEND_MILLIS, which fails the change.
        LeaderLog log = leaderLog;
        if (log != null) {
          var _ = log.confirmLeadership();
        }
      } catch (ExecutionException e) {
        throw IOUtils.toIOException(e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw IOUtils.toInterruptedIOException("interrupted during a change of the group", e);
      }
    }
  }

  public void announceRestUrl(String url) {
    callHandler.setRestUrl(url);
    restUrlsByNodeId.put(nodeId, url);
  }

  /**
   * Returns the URLs that the members have announced so far, and asks them again without blocking.
   */
  public List<String> listRestUrls() {
    List<RaftMember> members = getMembers();
    for (RaftMember other : members) {
      if (!other.nodeId().equals(nodeId)) {
        var _ =
            peers
                .requestPosition(other)
                .thenAccept(report -> restUrlsByNodeId.put(other.nodeId(), report.getRestUrl()));
      }
    }
    return members.stream()
        .map(other -> restUrlsByNodeId.getOrDefault(other.nodeId(), ""))
        .filter(url -> !url.isEmpty())
        .toList();
  }

  public void recordWorkerHeartbeat() {
    workerReachability.recordContact();
  }

  /** Call it once a second while the storage answers. */
  public void recordStorageAccess() {
    storageReachability.recordContact();
  }

  /** Calls {@code other} at its address. Blocks. */
  public PositionReport requestPosition(RaftMember other) throws IOException {
    RaftMember configured = peers.resolveMember(other);
    if (!configured.equals(other)) {
      throw new IOException(
          "the leader's --masters has %s; give the new master another id".formatted(configured));
    }
    try {
      return peers.requestPosition(other).join();
    } catch (CompletionException e) {
      throw new IOException(Throwables.getRootCause(e).toString(), e);
    }
  }

  private void executeCall(Runnable call) {
    synchronized (callExecutor) {
      if (!callExecutor.isShutdown()) {
        callExecutor.execute(call);
      }
    }
  }

  private void monitorMember(LeadershipListener listener) {
    try {
      while (!closed && failure == null) {
        if (!member.getInfo().isAlive()) {
          throw new IOException(
              "the Raft server has stopped; this master was removed from the group or its disk failed");
        }
        PositionReport report = member.createPositionReport();
        gate.collectReports(report, member.getLeaderId().isPresent());
        member
            .getTimeouts()
            .updateTimeouts(
                report.getTerm(), member.getLeaderId().isPresent() && report.getIsCaughtUp());
        detectSilence(report);
        updateLeadership(listener);
        rpc.wakeAppenders();
        if (stateMachine.getBytesSinceSnapshot() > MAX_BYTES_BETWEEN_SNAPSHOTS) {
          member.requestSnapshot();
        }
        var _ = roleChanges.tryAcquire(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException | IOException | RuntimeException e) {
      failure = failure != null ? failure : e;
    }
    endEpoch(listener);
    Throwable cause = failure;
    if (!closed && cause != null) {
      listener.handleLogFailure(cause);
    }
  }

  /** Applies Ratis's longest timeout at every poll, unless this process was paused within it. */
  private void detectSilence(PositionReport report) {
    long timeoutMillis = RatisSettings.MAX_ELECTION_TIMEOUT_MILLIS;
    long nowNanos = System.nanoTime();
    long gapMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - lastPollNanos);
    // Ratis appends an entry of its own before a new leader is ready.
    long ageMillis =
        leaderLog != null
            ? leaderLog.getBatchAgeMillis()
            : report.getIsLeader() ? Long.MAX_VALUE : 0;
    appendMillis = Math.min(ageMillis, appendMillis + Math.min(gapMillis, MIN_PAUSE_MILLIS));
    if (gapMillis > MIN_PAUSE_MILLIS) {
      lastPauseEndNanos = nowNanos;
    }
    lastPollNanos = nowNanos;
    if (TimeUnit.NANOSECONDS.toMillis(nowNanos - lastPauseEndNanos) < timeoutMillis) {
      return;
    }
    if (leaderLog != null
        && 2 * (getResponsiveFollowerIds(timeoutMillis).size() + 1) <= getMembers().size()) {
      leaderLog.close();
    } else if (getMembers().size() > 1 && appendMillis > MAX_APPEND_MILLIS) {
      resignAfterHungAppend(leaderLog != null ? leaderLog.getEpoch() : report.getTerm(), leaderLog);
    } else if (leaderLog != null) {
      List<RaftMember> followers =
          getMembers().stream().filter(other -> !other.nodeId().equals(nodeId)).toList();
      if (workerReachability.shouldLeaderResign(followers)) {
        resignForFollower(leaderLog, "workers reach a follower and none reaches this master");
      } else if (storageReachability.shouldLeaderResign(followers)) {
        resignForFollower(leaderLog, "a follower reaches the storage and this master does not");
      } else if (slowDiskPolicy.shouldLeaderResign(
          syncProbe.findSyncMillis().orElse(0),
          () -> Lists.transform(followers, peers::requestPosition),
          nowNanos)) {
        // A step-down would wait for the disk.
        rpc.muteTerm(leaderLog.getEpoch());
        resignForFollower(
            leaderLog, "this master's disk is much slower than those of the followers");
      }
    } else if (report.getLeaderSilenceMillis() >= timeoutMillis) {
      member.getLeaderId().ifPresent(earlyElection::handleSilence);
    }
  }

  private void resignForFollower(LeaderLog log, String cause) {
    logger.warn("Resigning, because {}", cause);
    rpc.suspendCampaigns();
    log.close();
  }

  private void resignAfterHungAppend(long term, @Nullable LeaderLog log) {
    logger.error(
        "Resigning, because an append has taken over {} ms; check this master's disk",
        MAX_APPEND_MILLIS);
    appendMillis = 0;
    rpc.suspendCampaigns();
    rpc.muteTerm(term);
    if (log != null) {
      log.close();
    }
  }

  private void updateLeadership(LeadershipListener listener) {
    DivisionInfo info = member.getInfo();
    long term = info.getCurrentTerm();
    if (leaderLog != null && rpc.getHighestFollowerTerm() > leaderLog.getEpoch()) {
      leaderLog.close();
    }
    if (leaderLog != null
        && (leaderLog.isClosed() || !info.isLeader() || term != leaderLog.getEpoch())) {
      endEpoch(listener);
    }
    if (leaderLog != null || !info.isLeaderReady()) {
      return;
    }
    if (term == lastOwnEpoch) {
      stepDown();
      return;
    }
    lastOwnEpoch = term;
    LeaderLog candidateLog = new LeaderLog(term, member::replicateBatch);
    // The first batch of the epoch proves that `term` is the term of this member's leadership.
    CompletableFuture<Boolean> confirmation =
        candidateLog.confirmLeadership().handle((_, error) -> error == null);
    if (getMembers().size() > 1
        && !confirmation
            .thenApply(_ -> true)
            .completeOnTimeout(false, MAX_APPEND_MILLIS, TimeUnit.MILLISECONDS)
            .join()) {
      resignAfterHungAppend(term, candidateLog);
    } else if (confirmation.join()) {
      logger.info("This master leads epoch {}", term);
      leaderLog = candidateLog;
      listener.handleLeadershipGained(candidateLog);
    }
  }

  /** An epoch is never reopened, so a member that still leads in its term needs a new term. */
  private void stepDown() {
    try {
      member.stepDown();
    } catch (IOException e) {
      logger.debug("Cannot step down", e);
    }
  }

  private void endEpoch(LeadershipListener listener) {
    if (leaderLog != null) {
      logger.info("This master no longer leads epoch {}", leaderLog.getEpoch());
      if (leaderLog.hasOwnFault()) {
        rpc.suspendCampaigns();
      }
      leaderLog.close();
      leaderLog = null;
      listener.handleLeadershipLost();
    }
  }

  @Override
  public void close() throws IOException {
    closed = true;
    syncProbe.close();
    roleChanges.release();
    member.close();
    synchronized (callExecutor) {
      callExecutor.shutdown();
    }
    peers.close();
    Thread monitor = monitorThread;
    try {
      if (monitor != null && !monitor.equals(Thread.currentThread())) {
        monitor.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
