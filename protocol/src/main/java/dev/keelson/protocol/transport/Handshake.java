package dev.keelson.protocol.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.keelson.protocol.transport.FrameDecoder.InboundFrame;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What both sides of the mutual challenge-response handshake share; see transport.proto. */
abstract sealed class Handshake extends ChannelInboundHandlerAdapter
    permits ClientHandshake, ServerHandshake {
  static final String CLIENT_PURPOSE = "keelson client";
  static final String SERVER_PURPOSE = "keelson server";

  // Longer than the 30 s pause that a node must survive without a failure.
  private static final int TIMEOUT_SECONDS = 45;
  private static final int NONCE_BYTES = 16;
  private static final SecureRandom random = new SecureRandom();

  final ClusterCredentials credentials;
  final String nodeId;
  private @Nullable Future<?> timeout;

  Handshake(ClusterCredentials credentials, String nodeId) {
    this.credentials = credentials;
    this.nodeId = nodeId;
  }

  abstract void handleFrame(ChannelHandlerContext context, InboundFrame frame) throws IOException;

  abstract void handleFailure(ChannelHandlerContext context, Throwable cause);

  static ByteString createNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    return ByteString.copyFrom(nonce);
  }

  static void sendMessage(ChannelHandlerContext context, MessageLite message) {
    var _ = context.writeAndFlush(new OutboundFrame(message, List.of()));
  }

  static boolean isEqualProof(ByteString expected, ByteString actual) {
    return MessageDigest.isEqual(expected.toByteArray(), actual.toByteArray());
  }

  /** Computes a proof that binds both nonces, both node ids, the cluster id and the kind. */
  ByteString computeProof(String purpose, HandshakeChallenge challenge, HandshakeRequest request) {
    return ByteString.copyFrom(
        credentials.computeProof(
            purpose,
            challenge.toByteArray(),
            request.toBuilder().clearProof().build().toByteArray()));
  }

  /** Replaces this handler with a dispatcher to {@code handler}. */
  <H> void openConnection(
      ChannelHandlerContext context, Connection connection, FrameHandler<H> handler) {
    context.pipeline().get(FrameDecoder.class).markAuthenticated();
    context.pipeline().replace(this, "dispatcher", new FrameDispatcher<>(connection, handler));
    handler.handleOpen(connection);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    timeout =
        context
            .executor()
            .schedule(
                () ->
                    exceptionCaught(
                        context,
                        new SocketTimeoutException(
                            "no handshake within " + TIMEOUT_SECONDS + " s")),
                TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    handleFrame(context, (InboundFrame) message);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    handleFailure(context, cause);
    var _ = context.close();
  }
}
