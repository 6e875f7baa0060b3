package dev.keelson.protocol.transport;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.FileRegion;
import io.netty.util.ReferenceCounted;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;

/**
 * An authenticated connection to another node. All methods are thread-safe and none blocks.
 *
 * <p>The frames that one thread sends arrive in order. Each {@code send} method takes ownership of
 * the payload and releases it, also on failure. A failed write closes the connection. Sending never
 * refuses for lack of buffer space, so a bulk sender stops while {@link #isWritable()} is false and
 * resumes in {@link FrameHandler#handleWritable}.
 */
public final class Connection implements AutoCloseable {
  private final Channel channel;
  private final String peerId;

  Connection(Channel channel, String peerId) {
    this.channel = channel;
    this.peerId = peerId;
  }

  /** Returns the node id that the peer declared in the handshake. */
  public String getPeerId() {
    return peerId;
  }

  /** Sends a frame without a payload. */
  public void send(MessageLite header) {
    send(header, List.of());
  }

  public void send(MessageLite header, ByteBuf payload) {
    send(header, List.of(payload));
  }

  /** Sends {@code payload} without copying it to user space, unless the connection uses TLS. */
  public void send(MessageLite header, FileRegion payload) {
    send(header, List.of(payload));
  }

  /**
   * Sends a frame whose payload is the concatenation of {@link ByteBuf} and {@link FileRegion}
   * parts.
   */
  public void send(MessageLite header, List<? extends ReferenceCounted> payloadParts) {
    var _ = channel.writeAndFlush(new OutboundFrame(header, payloadParts), channel.voidPromise());
  }

  /**
   * As {@link #send(MessageLite, List)}; the future completes once the socket has taken the frame.
   */
  public ChannelFuture sendTracked(
      MessageLite header, List<? extends ReferenceCounted> payloadParts) {
    return channel
        .writeAndFlush(new OutboundFrame(header, payloadParts))
        .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
  }

  /** Returns whether the unsent bytes, file regions included, are below the high-water mark. */
  public boolean isWritable() {
    return channel.isWritable();
  }

  public boolean isOpen() {
    return channel.isActive();
  }

  /**
   * Stops or resumes reading from the socket. Frames that were already read are still delivered.
   */
  public void setReadingEnabled(boolean readingEnabled) {
    channel.config().setAutoRead(readingEnabled);
  }

  public ByteBufAllocator getAllocator() {
    return channel.alloc();
  }

  /** Returns the I/O thread that calls this connection's {@link FrameHandler}. */
  public ScheduledExecutorService getExecutor() {
    return channel.eventLoop();
  }

  /** Closes the connection asynchronously. Unsent frames are dropped. */
  @Override
  public void close() {
    var _ = channel.close();
  }

  @Override
  public String toString() {
    return peerId + " at " + channel.remoteAddress();
  }
}
