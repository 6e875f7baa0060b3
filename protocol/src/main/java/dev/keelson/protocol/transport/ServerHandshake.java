package dev.keelson.protocol.transport;

import dev.keelson.protocol.transport.FrameDecoder.InboundFrame;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Challenges a client, verifies its request and hands the connection to an acceptor. */
final class ServerHandshake extends Handshake {
  private static final Logger logger = LoggerFactory.getLogger(ServerHandshake.class);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);
  private static final AtomicLong nextWarningNanos = new AtomicLong(System.nanoTime());

  private final Map<ConnectionKind, ConnectionAcceptor> acceptors;
  private final Map<ConnectionKind, EventLoopGroup> dedicatedThreads;

  private final HandshakeChallenge challenge;

  ServerHandshake(
      ClusterCredentials credentials,
      String nodeId,
      Map<ConnectionKind, ConnectionAcceptor> acceptors,
      Map<ConnectionKind, EventLoopGroup> dedicatedThreads) {
    super(credentials, nodeId);

    this.acceptors = acceptors;
    this.dedicatedThreads = dedicatedThreads;
    this.challenge =
        HandshakeChallenge.newBuilder()
            .setNodeId(nodeId)
            .setNonce(createNonce())
            .setProtocolVersion(ProtocolVersion.CURRENT)
            .build();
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
      logRefusal(context.channel().remoteAddress(), refusal.get());
      sendMessage(context, HandshakeResponse.newBuilder().setRefusal(refusal.get()).build());
      var _ = context.close();
      return;
    }
    EventLoopGroup threads = dedicatedThreads.get(request.getKind());
    if (threads == null) {
      acceptRequest(context, request);
      return;
    }
    // The client sends nothing before it has the response, so no frame is in flight during the
    // move.
    Channel channel = context.channel();
    channel
        .deregister()
        .addListener(
            _ ->
                threads
                    .register(channel)
                    .addListener(
                        registration -> {
                          if (registration.isSuccess()) {
                            acceptRequest(context, request);
                          }
                        }));
  }

  private void acceptRequest(ChannelHandlerContext context, HandshakeRequest request) {
    sendMessage(
        context,
        HandshakeResponse.newBuilder()
            .setProof(computeProof(SERVER_PURPOSE, challenge, request))
            .build());
    Connection connection = new Connection(context.channel(), request.getNodeId());
    ConnectionAcceptor acceptor = Objects.requireNonNull(acceptors.get(request.getKind()));
    openConnection(context, connection, acceptor.acceptConnection(connection));
  }

  /** A refused node retries several times a second, which would fill the log. */
  private static void logRefusal(SocketAddress address, String reason) {
    long nowNanos = System.nanoTime();
    long dueNanos = nextWarningNanos.get();
    boolean isDue =
        nowNanos - dueNanos >= 0
            && nextWarningNanos.compareAndSet(dueNanos, nowNanos + WARNING_INTERVAL.toNanos());
    logger
        .atLevel(isDue ? Level.WARN : Level.DEBUG)
        .log("Refused a connection from {}: {}", address, reason);
  }

  private Optional<String> findRefusal(HandshakeRequest request) {
    Optional<String> mismatch =
        ProtocolVersion.findMismatch(request.getNodeId(), request.getProtocolVersion());
    if (mismatch.isPresent()) {
      return mismatch;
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
