package dev.keelson.master.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import dev.keelson.protocol.raft.RaftCall;
import dev.keelson.protocol.transport.ClusterCredentials;
import dev.keelson.protocol.transport.Connection;
import dev.keelson.protocol.transport.ConnectionKind;
import dev.keelson.protocol.transport.FrameHandler;
import dev.keelson.protocol.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/** A running member whose replicated state is the list of its records, as text. */
final class TestMember implements LogApplication, LeadershipListener, AutoCloseable {

  final RaftMember identity;
  final ReplicatedLog log;
  final List<String> records = new CopyOnWriteArrayList<>();
  volatile Optional<LeaderLog> leaderLog = Optional.empty();
  volatile Optional<Throwable> failure = Optional.empty();
  volatile CompletableFuture<Void> applyPermission = CompletableFuture.completedFuture(null);

  /** The appends of this term lose their entries, so they act as heartbeats. */
  volatile long stalledTerm = -1;

  volatile long voteDelayMillis;

  /** Unlike {@link #voteDelayMillis}, it does not apply to pre-votes, which write nothing. */
  volatile long voteWriteDelayMillis;

  private final Transport transport;

  TestMember(
      RaftMember identity,
      List<RaftMember> members,
      Path directory,
      boolean skipsVoteGate,
      int snapshotIntervalEntries)
      throws IOException {
    this.identity = identity;
    transport =
        new Transport(
            new ClusterCredentials("cluster", "token"), identity.nodeId(), identity.nodeId(), 1);
    log =
        new ReplicatedLog(
            new RaftConfiguration(
                "cluster",
                identity.nodeId(),
                directory,
                members,
                skipsVoteGate,
                snapshotIntervalEntries,
                () -> {}),
            transport,
            this);
    var _ =
        transport.listen(
            identity.address(), Map.of(ConnectionKind.RAFT, _ -> new StallingHandler()));
    log.start(this);
  }

  private final class StallingHandler implements FrameHandler<RaftCall> {
    private final RaftCallHandler delegate = (RaftCallHandler) log.getCallHandler();

    @Override
    public Parser<RaftCall> getHeaderParser() {
      return delegate.getHeaderParser();
    }

    @Override
    public void handleFrame(Connection connection, RaftCall header, ByteBuf payload) {
      long delayMillis =
          header.getMethod() == RaftCall.Method.REQUEST_VOTE ? getVoteDelayMillis(payload) : 0;
      if (delayMillis > 0) {
        ByteBuf copy = Unpooled.copiedBuffer(payload);
        CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS)
            .execute(() -> delegate.handleFrame(connection, header, copy));
        return;
      }
      boolean mayStall = stalledTerm >= 0 && header.getMethod() == RaftCall.Method.APPEND_ENTRIES;
      delegate.handleFrame(connection, header, mayStall ? removeStalledEntries(payload) : payload);
    }

    private long getVoteDelayMillis(ByteBuf payload) {
      try {
        boolean isPreVote =
            RequestVoteRequestProto.parseFrom(ByteBufUtil.getBytes(payload)).getPreVote();
        return voteDelayMillis + (isPreVote ? 0 : voteWriteDelayMillis);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private ByteBuf removeStalledEntries(ByteBuf payload) {
      try {
        AppendEntriesRequestProto request =
            AppendEntriesRequestProto.parseFrom(ByteBufUtil.getBytes(payload));
        if (request.getLeaderTerm() != stalledTerm) {
          return payload;
        }
        // The leader sends the entries again at once.
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
        return Unpooled.wrappedBuffer(request.toBuilder().clearEntries().build().toByteArray());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void handleClose(Connection connection, Throwable cause) {
      delegate.handleClose(connection, cause);
    }
  }

  @Override
  public void applyRecord(ByteString record) {
    applyPermission.join();
    records.add(record.toStringUtf8());
  }

  @Override
  public ByteString createSnapshot() {
    return ByteString.copyFromUtf8(String.join("\n", records));
  }

  @Override
  public void restoreSnapshot(ByteString snapshot) {
    records.clear();
    records.addAll(snapshot.toStringUtf8().lines().toList());
  }

  @Override
  public void handleLeadershipGained(LeaderLog newLog) {
    leaderLog = Optional.of(newLog);
  }

  @Override
  public void handleLeadershipLost() {
    leaderLog = Optional.empty();
  }

  @Override
  public void handleLogFailure(Throwable cause) {
    failure = Optional.of(cause);
  }

  /** Closes the sockets first, as the end of a process would. */
  @Override
  public void close() throws IOException {
    transport.close();
    log.close();
  }
}
