package dev.keelson.master.raft;

import com.google.protobuf.Parser;
import dev.keelson.protocol.raft.PositionReport;
import dev.keelson.protocol.raft.RaftCall;
import dev.keelson.protocol.transport.Connection;
import dev.keelson.protocol.transport.FrameHandler;
import dev.keelson.protocol.transport.NodeAddress;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.jspecify.annotations.Nullable;

/** Serves the calls of other masters, as far as the vote gate allows. */
final class RaftCallHandler implements FrameHandler<RaftCall> {
  private final RatisMember member;
  private final VoteGateDriver gate;
  private final Reachability workerReachability;
  private final Reachability storageReachability;
  private final SyncProbe syncProbe;
  private final Executor executor;
  private final Consumer<String> disconnectListener;
  private volatile String restUrl = "";

  /** {@code disconnectListener} gets the id of each master whose connection closes. */
  RaftCallHandler(
      RatisMember member,
      VoteGateDriver gate,
      Reachability workerReachability,
      Reachability storageReachability,
      SyncProbe syncProbe,
      Executor executor,
      Consumer<String> disconnectListener) {
    this.member = member;
    this.gate = gate;
    this.workerReachability = workerReachability;
    this.storageReachability = storageReachability;
    this.syncProbe = syncProbe;
    this.executor = executor;
    this.disconnectListener = disconnectListener;
  }

  void setRestUrl(String url) {
    restUrl = url;
  }

  @Override
  public Parser<RaftCall> getHeaderParser() {
    return RaftCall.parser();
  }

  @Override
  public void handleFrame(Connection connection, RaftCall header, ByteBuf payload) {
    byte[] request = ByteBufUtil.getBytes(payload);
    if (!header.getCallerAddress().isEmpty()) {
      gate.addCaller(
          new RaftMember(connection.getPeerId(), NodeAddress.parse(header.getCallerAddress())));
    }
    executor.execute(
        () -> {
          try {
            connection.send(
                header, Unpooled.wrappedBuffer(executeCall(header.getMethod(), request)));
          } catch (IOException | RuntimeException e) {
            connection.send(header.toBuilder().setError(e.toString()).build());
          }
        });
  }

  private byte[] executeCall(RaftCall.Method method, byte[] content) throws IOException {
    return switch (method) {
      case GET_POSITION -> {
        PositionReport.Builder report =
            member.createPositionReport().toBuilder()
                .setRestUrl(restUrl)
                .setHearsWorkers(workerReachability.hasStableContact())
                .setReachesStorage(storageReachability.hasStableContact());
        syncProbe.findSyncMillis().ifPresent(report::setSyncMillis);
        yield report.build().toByteArray();
      }
      case REQUEST_VOTE -> {
        RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(content);
        gate.checkVote(request);
        if (!request.getPreVote()) {
          member.getTimeouts().endFirstTimeout();
        }
        RequestVoteReplyProto reply = member.getServer().requestVote(request);
        // Ratis ignores the vote of an empty log, unless the reply has no last entry.
        yield (gate.allowsVoteWithEmptyLog() ? reply.toBuilder().clearLastEntry().build() : reply)
            .toByteArray();
      }
      case APPEND_ENTRIES -> {
        AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(content);
        gate.checkAppend(request.getLeaderTerm());
        yield member.appendEntries(request).toByteArray();
      }
      case INSTALL_SNAPSHOT -> {
        InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(content);
        gate.checkAppend(request.getLeaderTerm());
        yield member.installSnapshot(request).toByteArray();
      }
      // The resulting campaign passes the gate in RatisRpc.
      case START_ELECTION ->
          member
              .getServer()
              .startLeaderElection(StartLeaderElectionRequestProto.parseFrom(content))
              .toByteArray();
      case UNRECOGNIZED -> throw new IOException("the Raft method is unknown to this version");
    };
  }

  @Override
  public void handleClose(Connection connection, @Nullable Throwable cause) {
    disconnectListener.accept(connection.getPeerId());
  }
}
