package dev.keelson.master.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.raft.RaftCall;
import dev.keelson.protocol.transport.ClusterCredentials;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.Transport;
import dev.keelson.testservices.LoopbackPorts;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FollowerCommitTest {
  private final List<RaftMember> group =
      Stream.of("a", "b", "c")
          .map(id -> new RaftMember(id, NodeAddress.createLoopback(LoopbackPorts.findFreePort())))
          .toList();

  @Test
  void replacesFirstEntryOfFormerLeaderAfterHeartbeatWithoutPreviousEntry(@TempDir Path directory)
      throws Exception {
    try (TestMember follower = new TestMember(group.getFirst(), group, directory, true, 1000);
        Transport transport =
            new Transport(new ClusterCredentials("cluster", "token"), "b", "b", 1);
        RaftPeers peers = new RaftPeers(transport, "b", group)) {
      RaftPeerClient client = peers.getClient(follower.identity);
      AppendEntriesRequestProto.Builder formerAppend = createRequest(1, -1);
      formerAppend
          .addEntriesBuilder()
          .setTerm(1)
          .getStateMachineLogEntryBuilder()
          .setClientId(ClientId.randomId().toByteString());
      assertThat(sendRequest(client, formerAppend).getNextIndex()).isEqualTo(1);

      assertThat(sendRequest(client, createRequest(2, 0)).getFollowerCommit()).isEqualTo(-1);

      AppendEntriesRequestProto.Builder append =
          createRequest(2, 0).addEntries(formerAppend.getEntries(0).toBuilder().setTerm(2));
      AppendEntriesReplyProto reply = sendRequest(client, append);
      assertThat(reply.getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
      assertThat(reply.getFollowerCommit()).isZero();
    }
  }

  private AppendEntriesRequestProto.Builder createRequest(long term, long commitIndex) {
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder().setLeaderTerm(term).setLeaderCommit(commitIndex);
    request
        .getServerRequestBuilder()
        .setRequestorId(group.get(1).toPeer().getId().toByteString())
        .getRaftGroupIdBuilder()
        .setId(
            RaftGroupId.valueOf(UUID.nameUUIDFromBytes("cluster".getBytes(UTF_8))).toByteString());
    return request;
  }

  private static AppendEntriesReplyProto sendRequest(
      RaftPeerClient client, AppendEntriesRequestProto.Builder request) throws Exception {
    return AppendEntriesReplyProto.parseFrom(
        client.call(RaftCall.Method.APPEND_ENTRIES, request.build().toByteArray()).get());
  }
}
