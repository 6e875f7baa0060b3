package dev.keelson.protocol.transport;

import dev.keelson.protocol.transport.FrameDecoder.InboundFrame;
import io.netty.channel.ChannelHandlerContext;
import java.io.EOFException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers the server's challenge and verifies the server's proof. */
final class ClientHandshake extends Handshake {
  private final NodeAddress address;
  private final ConnectionKind kind;
  private final FrameHandler<?> handler;
  private final CompletableFuture<Connection> result;
  private @Nullable HandshakeChallenge challenge;
  private HandshakeRequest request = HandshakeRequest.getDefaultInstance();

  ClientHandshake(
      ClusterCredentials credentials,
      String nodeId,
      NodeAddress address,
      ConnectionKind kind,
      FrameHandler<?> handler,
      CompletableFuture<Connection> result) {
    super(credentials, nodeId);
    this.address = address;
    this.kind = kind;
    this.handler = handler;
    this.result = result;
  }

  @Override
  void handleFrame(ChannelHandlerContext context, InboundFrame frame) throws IOException {
    if (challenge == null) {
      challenge = frame.parseHeader(HandshakeChallenge.parser());
      // The refusal of an earlier release would not name the upgrade step.
      if (ProtocolVersion.findMismatch(challenge.getNodeId(), challenge.getProtocolVersion())
              .orElse(null)
          instanceof String mismatch) {
        throw new HandshakeException("Cannot connect to %s: %s".formatted(address, mismatch));
      }
      request =
          HandshakeRequest.newBuilder()
              .setProtocolVersion(ProtocolVersion.CURRENT)
              .setClusterId(credentials.clusterId())
              .setNodeId(nodeId)
              .setKind(kind)
              .setNonce(createNonce())
              .build();
      sendMessage(
          context,
          request.toBuilder().setProof(computeProof(CLIENT_PURPOSE, challenge, request)).build());
      return;
    }
    HandshakeResponse response = frame.parseHeader(HandshakeResponse.parser());
    if (!response.getRefusal().isEmpty()) {
      throw new HandshakeException(
          "%s refused the connection: %s".formatted(address, response.getRefusal()));
    }
    if (!isEqualProof(computeProof(SERVER_PURPOSE, challenge, request), response.getProof())) {
      throw new HandshakeException(
          "%s did not prove that it has the node token".formatted(address));
    }
    Connection connection = new Connection(context.channel(), challenge.getNodeId());
    openConnection(context, connection, handler);
    if (!result.complete(connection)) {
      connection.close();
    }
  }

  @Override
  void handleFailure(ChannelHandlerContext context, Throwable cause) {
    result.completeExceptionally(cause);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    handleFailure(
        context, new EOFException(address + " closed the connection during the handshake"));
  }
}
