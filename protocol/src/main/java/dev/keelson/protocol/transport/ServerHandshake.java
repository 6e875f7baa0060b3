package dev.keelson.protocol.transport;

import dev.keelson.protocol.transport.FrameDecoder.InboundFrame;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Challenges a client, verifies its request and hands the connection to an acceptor. */
final class ServerHandshake extends Handshake {
  private static final Logger logger = LoggerFactory.getLogger(ServerHandshake.class);

  private final Map<ConnectionKind, ConnectionAcceptor> acceptors;
  private final HandshakeChallenge challenge;

  ServerHandshake(
      ClusterCredentials credentials,
      String nodeId,
      Map<ConnectionKind, ConnectionAcceptor> acceptors) {
    super(credentials, nodeId);
    this.acceptors = acceptors;
    this.challenge =
        HandshakeChallenge.newBuilder().setNodeId(nodeId).setNonce(createNonce()).build();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    sendMessage(context, challenge);
  }

  @Override
  void handleFrame(ChannelHandlerContext context, InboundFrame frame) throws IOException {
    HandshakeRequest request = frame.parseHeader(HandshakeRequest.parser());
    Optional<String> refusal = findRefusal(request);
    if (refusal.isPresent()) {
      logger.warn(
          "Refused a connection from {}: {}", context.channel().remoteAddress(), refusal.get());
      sendMessage(context, HandshakeResponse.newBuilder().setRefusal(refusal.get()).build());
      var _ = context.close();
      return;
    }
    sendMessage(
        context,
        HandshakeResponse.newBuilder()
            .setProof(computeProof(SERVER_PURPOSE, challenge, request))
            .build());
    Connection connection = new Connection(context.channel(), request.getNodeId());
    ConnectionAcceptor acceptor = Objects.requireNonNull(acceptors.get(request.getKind()));
    openConnection(context, connection, acceptor.acceptConnection(connection));
  }

  private Optional<String> findRefusal(HandshakeRequest request) {
    if (request.getProtocolVersion() != Transport.PROTOCOL_VERSION) {
      return Optional.of(
          "protocol version is %d; expected %d"
              .formatted(request.getProtocolVersion(), Transport.PROTOCOL_VERSION));
    }
    if (!isEqualProof(computeProof(CLIENT_PURPOSE, challenge, request), request.getProof())) {
      return Optional.of("the node token is wrong");
    }
    if (!request.getClusterId().equals(credentials.clusterId())) {
      return Optional.of(
          "cluster id is '%s'; expected '%s'"
              .formatted(request.getClusterId(), credentials.clusterId()));
    }
    if (!acceptors.containsKey(request.getKind())) {
      return Optional.of(
          "node %s does not serve connections of kind %s".formatted(nodeId, request.getKind()));
    }
    return Optional.empty();
  }

  @Override
  void handleFailure(ChannelHandlerContext context, Throwable cause) {
    logger.debug(
        "Handshake with {} failed: {}", context.channel().remoteAddress(), cause.toString());
  }
}
