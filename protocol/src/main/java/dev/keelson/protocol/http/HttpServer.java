package dev.keelson.protocol.http;

import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.TlsFiles;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** The HTTP/1.1 server of a node. Its memory per connection is bounded. Thread-safe. */
public final class HttpServer implements AutoCloseable {
  private static final int ACCEPT_BACKLOG = 1024;
  private static final int MAX_REQUEST_LINE_BYTES = 8 << 10;
  private static final int MAX_HEADER_BYTES = 32 << 10;
  private static final int MAX_READ_BYTES = 8 << 10;
  private static final Limits DEFAULT_LIMITS =
      new Limits(2000, Duration.ofSeconds(60), Duration.ofSeconds(30));

  /** Answers requests. */
  public interface Handler {
    /** Runs on the I/O thread when the headers have arrived, and so must not block. */
    CompletionStage<ServerResponse> handleRequest(ServerRequest request);
  }

  /**
   * The limits beyond which a connection is closed.
   *
   * @param maxConnectionCount includes the closed connections whose handler is still running
   * @param readTimeout applies to the wait for a request's headers, and again to its body
   * @param writeTimeout the time for which a client may read none of a response
   */
  record Limits(int maxConnectionCount, Duration readTimeout, Duration writeTimeout) {}

  private final EventLoopGroup ioThread;
  private final InetSocketAddress address;

  /** Starts a server, which uses HTTPS if {@code tlsFiles} is present. */
  public HttpServer(NodeAddress bindAddress, Optional<TlsFiles> tlsFiles, Handler handler)
      throws IOException {
    this(bindAddress, tlsFiles, handler, DEFAULT_LIMITS);
  }

  HttpServer(NodeAddress bindAddress, Optional<TlsFiles> tlsFiles, Handler handler, Limits limits)
      throws IOException {
    Optional<SslContext> tls = tlsFiles.map(files -> files.createServerContext(ClientAuth.NONE));
    ioThread =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(ioThread)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(512, 1024, MAX_READ_BYTES))
            .childHandler(createInitializer(tls, handler, limits))
            .bind(bindAddress.toSocketAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      stopThread(ioThread);
      throw new IOException(
          "cannot listen on %s: %s".formatted(bindAddress, binding.cause().getMessage()),
          binding.cause());
    }
    address = (InetSocketAddress) binding.channel().localAddress();
  }

  private static ChannelInitializer<Channel> createInitializer(
      Optional<SslContext> tls, Handler handler, Limits limits) {
    Semaphore connectionPermits = new Semaphore(limits.maxConnectionCount());
    HttpDecoderConfig decoderConfig =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES);
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (!connectionPermits.tryAcquire()) {
          var _ = channel.close();
          return;
        }
        tls.ifPresent(context -> channel.pipeline().addLast(context.newHandler(channel.alloc())));
        channel
            .pipeline()
            .addLast(
                new HttpRequestDecoder(decoderConfig),
                new HttpResponseEncoder(),
                new HttpConnection(channel, handler, limits, connectionPermits::release));
      }
    };
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  /** Closes the port and all connections. Must not run on the I/O thread. */
  @Override
  public void close() {
    stopThread(ioThread);
  }

  private static void stopThread(EventLoopGroup thread) {
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
