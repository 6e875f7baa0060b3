package dev.keelson.master.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.base.Verify;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.raft.PositionReport;
import dev.keelson.protocol.raft.RecordBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/** The local Ratis server, in this package's terms. Thread-safe. */
final class RatisMember implements AutoCloseable {
  private static final long STEP_DOWN_TIMEOUT_MILLIS = 3000;

  private static final long SNAPSHOT_TIMEOUT_MILLIS = 60_000;

  private final RaftServer server;
  private final RaftServer.Division division;
  private final RaftGroupId groupId;
  private final VoteGateDriver gate;
  private final ElectionTimeouts timeouts;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong lastCallId = new AtomicLong();
  private final FollowerWrites writes = new FollowerWrites();
  // Keeps appends from changing the membership while a snapshot chunk is checked and installed.
  private final ReadWriteLock installationLock = new ReentrantReadWriteLock();

  /** Loads the log and starts the server. */
  RatisMember(
      RaftConfiguration configuration,
      RatisStateMachine stateMachine,
      RatisRpc rpc,
      VoteGateDriver gate)
      throws IOException {
    this.gate = gate;
    groupId =
        RaftGroupId.valueOf(UUID.nameUUIDFromBytes(configuration.clusterId().getBytes(UTF_8)));
    // The log holds query results.
    Files.setPosixFilePermissions(
        Files.createDirectories(configuration.directory()),
        PosixFilePermissions.fromString("rwx------"));
    checkDirectory(configuration, groupId);
    CopiedLog.claimDirectory(
        configuration.directory(),
        groupId.getUuid().toString(),
        configuration.nodeId(),
        configuration.copyListener());
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(configuration.nodeId()))
            .setGroup(
                RaftGroup.valueOf(
                    groupId,
                    configuration.initialMembers().stream().map(RaftMember::toPeer).toList()))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RatisSettings.createProperties(configuration))
            .setParameters(RatisRpcType.createParameters(rpc))
            .setStateMachine(stateMachine)
            .build();
    try {
      server.start();
      division = server.getDivision(groupId);
    } catch (IOException | CompletionException | IllegalStateException e) {
      server.close();
      boolean hasOtherVersion =
          Throwables.getCausalChain(e).stream()
              .anyMatch(
                  cause ->
                      cause instanceof KeelsonException known
                          && known.getErrorCode() == ErrorCode.UNSUPPORTED);
      throw new IOException(
          "cannot load the log in %s: %s. %s"
              .formatted(
                  configuration.directory(),
                  Throwables.getRootCause(e).getMessage(),
                  hasOtherVersion
                      ? "Install the version that wrote it."
                      : "If the other masters are intact, delete the directory and start again."),
          e);
    }
    timeouts = ElectionTimeouts.install(division);
    rpc.setTimeouts(timeouts);
  }

  /** Ratis would load the log of another cluster as a second group, into the same state machine. */
  private static void checkDirectory(RaftConfiguration configuration, RaftGroupId groupId)
      throws IOException {
    try (Stream<Path> entries = Files.list(configuration.directory())) {
      Optional<Path> otherLog =
          entries
              .filter(Files::isDirectory)
              .filter(entry -> !entry.endsWith(groupId.getUuid().toString()))
              .findAny();
      if (otherLog.isPresent()) {
        throw new IOException(
            "%s is not the log of cluster %s; use that cluster's credentials or another directory"
                .formatted(otherLog.get(), configuration.clusterId()));
      }
    }
  }

  RaftServer getServer() {
    return server;
  }

  ElectionTimeouts getTimeouts() {
    return timeouts;
  }

  DivisionInfo getInfo() {
    return division.getInfo();
  }

  Optional<String> getLeaderId() {
    return Optional.ofNullable(getInfo().getLeaderId()).map(RaftPeerId::toString);
  }

  /** Returns the members by id; during a change, those of both configurations. */
  List<RaftMember> getMembers() {
    var configuration = division.getRaftConf();
    return Stream.concat(
            configuration.getCurrentPeers().stream(), configuration.getPreviousPeers().stream())
        .map(RaftMember::fromPeer)
        .distinct()
        .sorted(Comparator.comparing(RaftMember::nodeId))
        .toList();
  }

  PositionReport createPositionReport() {
    TermIndex lastEntry = getLastEntry();
    long term = getInfo().getCurrentTerm();
    PositionReport.Builder report =
        PositionReport.newBuilder()
            .setLastEntryTerm(lastEntry.getTerm())
            .setLastEntryIndex(lastEntry.getIndex())
            .setTerm(term)
            .setIsLeader(getInfo().isLeader() && getInfo().getCurrentTerm() == term)
            .setIsCaughtUp(isCaughtUp())
            .setHasOpenGate(gate.getWaitCause().isEmpty())
            .setIsWriting(writes.isWriting());
    if (!report.getIsWriting()) {
      report.setLeaderSilenceMillis(
          getInfo().getRoleInfoProto().getFollowerInfo().getLeaderInfo().getLastRpcElapsedTimeMs());
    }
    getMembers()
        .forEach(member -> report.putMemberAddresses(member.nodeId(), member.address().toString()));
    return report.build();
  }

  /**
   * Returns whether it has applied what it may have forgotten, and an entry of the current term.
   */
  boolean isCaughtUp() {
    TermIndex applied = division.getStateMachine().getLastAppliedTermIndex();
    return applied.getTerm() == getInfo().getCurrentTerm()
        && gate.hasRecovered(LogPosition.create(applied.getTerm(), applied.getIndex()));
  }

  /**
   * Ratis adopts the membership in a snapshot chunk even if it rejects the chunk, so a chunk that a
   * paused leader sends late would undo later changes of the group.
   */
  InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    timeouts.endFirstTimeout();
    writes.startWrite();
    installationLock.writeLock().lock();
    try {
      long configurationIndex = division.getRaftConf().getLogEntryIndex();
      boolean isStale =
          request.getLeaderTerm() < getInfo().getCurrentTerm()
              || (request.getLastRaftConfigurationLogEntryProto().getIndex() < configurationIndex
                  && configurationIndex <= division.getRaftLog().getLastCommittedIndex());
      if (!getInfo().isLeader()) {
        commitSnapshotEntries(TermIndex.valueOf(request.getSnapshotChunk().getTermIndex()));
      }
      return server.installSnapshot(
          isStale
              ? request.toBuilder().clearLastRaftConfigurationLogEntryProto().build()
              : request);
    } finally {
      installationLock.writeLock().unlock();
      writes.finishWrite();
    }
  }

  /**
   * A snapshot has only committed entries, so a log that contains {@code lastEntry} is committed up
   * to it. Ratis then skips the installation, which would move its log writer back to that index.
   */
  private void commitSnapshotEntries(TermIndex lastEntry) {
    if (division.getRaftLog().contains(lastEntry)) {
      division.getRaftLog().updateCommitIndex(lastEntry.getIndex(), lastEntry.getTerm(), false);
    }
  }

  AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
    timeouts.endFirstTimeout();
    writes.startWrite();
    installationLock.readLock().lock();
    try {
      return server.appendEntries(limitCommitIndex(request));
    } finally {
      installationLock.readLock().unlock();
      writes.finishWrite();
    }
  }

  /**
   * Without a previous entry in the request, Ratis commits one entry more than the request has
   * matched. That entry may be from a former leader, and could then never be replaced.
   */
  private static AppendEntriesRequestProto limitCommitIndex(AppendEntriesRequestProto request) {
    return request.hasPreviousLog()
        ? request
        : request.toBuilder()
            .setLeaderCommit(Math.min(request.getLeaderCommit(), request.getEntriesCount() - 1L))
            .build();
  }

  private TermIndex getLastEntry() {
    TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
    if (lastEntry != null) {
      return lastEntry;
    }
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    return snapshot != null ? snapshot.getTermIndex() : TermIndex.INITIAL_VALUE;
  }

  /** Completes with whether {@code batch} was committed and took effect. */
  CompletableFuture<Boolean> replicateBatch(RecordBatch batch) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(groupId)
            .setCallId(lastCallId.incrementAndGet())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(batch.toByteArray())))
            .build();
    try {
      return server
          .submitClientRequestAsync(request)
          .thenApply(
              reply ->
                  reply.isSuccess()
                      && reply
                          .getMessage()
                          .getContent()
                          .equals(RatisStateMachine.APPLIED.getContent()));
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Completes once the group has exactly {@code members}. Only the leader can do this. */
  CompletableFuture<Void> setMembers(List<RaftMember> members) throws IOException {
    return server
        .setConfigurationAsync(
            new SetConfigurationRequest(
                clientId,
                server.getId(),
                groupId,
                lastCallId.incrementAndGet(),
                members.stream().map(RaftMember::toPeer).toList()))
        .thenCompose(
            reply ->
                reply.isSuccess()
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(reply.getException()));
  }

  /** Does not block. A request while another is pending has no effect. */
  void requestSnapshot() {
    var _ =
        server.snapshotManagementAsync(
            SnapshotManagementRequest.newCreate(
                clientId,
                server.getId(),
                groupId,
                lastCallId.incrementAndGet(),
                SNAPSHOT_TIMEOUT_MILLIS,
                1));
  }

  void stepDown() throws IOException {
    server.transferLeadership(
        new TransferLeadershipRequest(
            clientId,
            server.getId(),
            groupId,
            lastCallId.incrementAndGet(),
            null,
            STEP_DOWN_TIMEOUT_MILLIS));
  }

  /** Campaigns at once, without a pre-vote, if {@code leaderId} is still this member's leader. */
  void startElection(String leaderId) throws IOException {
    StartLeaderElectionRequestProto request =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(ByteString.copyFromUtf8(leaderId))
                    .setReplyId(server.getId().toByteString())
                    .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(groupId.toByteString())))
            .setLeaderLastEntry(getLastEntry().toProto())
            .build();
    // Ratis closes a candidate that its configuration lacks, and appends change that under this
    // lock.
    synchronized (division) {
      if (timeouts.isInConfiguration()) {
        server.startLeaderElection(request);
      }
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
    // A vote that has already started stores its term under this lock.
    synchronized (division) {
      Verify.verify(!getInfo().isAlive(), "the Raft server has not stopped");
    }
  }
}
