package dev.keelson.protocol.transport;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;

/** A listening socket. Closing it leaves the accepted connections open. */
public final class TransportServer implements AutoCloseable {
  private final Channel channel;

  TransportServer(Channel channel) {
    this.channel = channel;
  }

  /** Returns the bound port. The node advertises it with a host of its own choice. */
  public int getPort() {
    return ((InetSocketAddress) channel.localAddress()).getPort();
  }

  @Override
  public void close() {
    channel.close().awaitUninterruptibly();
  }
}
