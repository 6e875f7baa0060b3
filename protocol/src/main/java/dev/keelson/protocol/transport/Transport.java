package dev.keelson.protocol.transport;

import dev.keelson.columnar.BackgroundThreads;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MessageSizeEstimator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * A pool of I/O threads that opens and accepts authenticated connections between nodes. Traffic
 * that must not wait behind bulk data, such as heartbeats, uses a second instance. Thread-safe.
 */
public final class Transport implements AutoCloseable {

  /** The limit on a frame's header and payload together. A larger frame closes the connection. */
  public static final int MAX_FRAME_BYTES = 64 << 20;

  // Tunnels and address translators forget an idle path, and the next shuffle then starts slowly.
  private static final int KEEPALIVE_IDLE_SECONDS = 15;
  // Longer than the 30 s pause that a node must survive without a failure.
  private static final int CONNECT_TIMEOUT_MILLIS = 45_000;
  // Linux gives up after 3 s with the lowest value of tcp_syn_retries.
  private static final Duration MIN_KERNEL_CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final int ACCEPT_BACKLOG = 4096;
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(128 << 10, 512 << 10);
  private static final RecvByteBufAllocator READ_BUFFER_SIZES =
      new AdaptiveRecvByteBufAllocator(256, 1024, 256 << 10);
  private static final MessageSizeEstimator SIZE_ESTIMATOR =
      () -> message -> (int) Math.min(OutboundFrame.getSizeInBytes(message), MAX_FRAME_BYTES);

  private final ClusterCredentials credentials;
  private final String nodeId;
  private final EventLoopGroup ioThreads;
  private final Map<ConnectionKind, EventLoopGroup> dedicatedThreads =
      new EnumMap<>(ConnectionKind.class);
  private final FrameEncoder encoder;
  private final Optional<SslContext> clientTls;

  /** Creates a transport with {@code threadCount} daemon threads named after {@code threadName}. */
  public Transport(
      ClusterCredentials credentials, String nodeId, String threadName, int threadCount) {
    this(credentials, nodeId, threadName, threadCount, Map.of());
  }

  /**
   * Creates a transport on which each kind in {@code dedicatedThreadCounts} has its own threads, so
   * that it shares a port with the other kinds but never waits for their handlers.
   */
  public Transport(
      ClusterCredentials credentials,
      String nodeId,
      String threadName,
      int threadCount,
      Map<ConnectionKind, Integer> dedicatedThreadCounts) {
    this.credentials = credentials;
    this.nodeId = nodeId;
    this.clientTls = credentials.tlsFiles().map(TlsFiles::createClientContext);
    this.encoder = new FrameEncoder(clientTls.isEmpty());
    this.ioThreads = createThreads(threadName, threadCount);
    dedicatedThreadCounts.forEach(
        (kind, count) ->
            dedicatedThreads.put(
                kind,
                createThreads(threadName + "-" + kind.name().toLowerCase(Locale.ROOT), count)));
  }

  private static EventLoopGroup createThreads(String threadName, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(threadName, true), NioIoHandler.newFactory());
  }

  /** Returns an executor for each I/O thread that serves connections of {@code kind}. */
  public List<Executor> listThreads(ConnectionKind kind) {
    List<Executor> threads = new ArrayList<>();
    dedicatedThreads.getOrDefault(kind, ioThreads).forEach(threads::add);
    return threads;
  }

  /** Returns the memory that the unsent frames of all connections of this process share. */
  public static long getMaxBufferBytes() {
    return PlatformDependent.maxDirectMemory();
  }

  /**
   * Listens on {@code bindAddress} and gives each authenticated connection to the acceptor of its
   * kind.
   *
   * @throws IOException if the address cannot be bound
   */
  public TransportServer listen(
      NodeAddress bindAddress, Map<ConnectionKind, ConnectionAcceptor> acceptors)
      throws IOException {

    Optional<SslContext> serverTls =
        credentials.tlsFiles().map(files -> files.createServerContext(ClientAuth.REQUIRE));
    ChannelFuture binding =
        new ServerBootstrap()
            .group(ioThreads)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.MESSAGE_SIZE_ESTIMATOR, SIZE_ESTIMATOR)
            .childHandler(
                createInitializer(
                    serverTls,
                    () -> new ServerHandshake(credentials, nodeId, acceptors, dedicatedThreads)))
            .bind(bindAddress.toSocketAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on %s: %s".formatted(bindAddress, binding.cause()), binding.cause());
    }
    return new TransportServer(binding.channel());
  }

  /**
   * Connects to {@code address}. The future completes on the I/O thread, after {@link
   * FrameHandler#handleOpen}; cancelling it abandons the attempt. If it fails, {@code handler} is
   * never called, and the cause is a {@link java.net.ConnectException} for a refused connection
   * (its subclass {@link io.netty.channel.ConnectTimeoutException} for a timeout), a {@link
   * HandshakeException} for mismatched credentials, or another {@link IOException}.
   */
  public CompletableFuture<Connection> connect(
      NodeAddress address, ConnectionKind kind, FrameHandler<?> handler) {
    CompletableFuture<Connection> result = new CompletableFuture<>();
    Runnable attempt = () -> openChannel(address, kind, handler, result);
    if (NetUtil.isValidIpV4Address(address.host())) {
      attempt.run();
    } else {
      // A name lookup can block for seconds, which would stall every connection of an I/O thread.
      BackgroundThreads.startDetachedTask("name-lookup", attempt);
    }
    return result;
  }

  private void openChannel(
      NodeAddress address,
      ConnectionKind kind,
      FrameHandler<?> handler,
      CompletableFuture<Connection> result) {
    InetSocketAddress socketAddress = address.toSocketAddress();
    if (socketAddress.isUnresolved() || ioThreads.isShuttingDown()) {
      result.completeExceptionally(
          socketAddress.isUnresolved()
              ? new UnknownHostException(address.host())
              : new ClosedChannelException());
      return;
    }
    long startNanos = System.nanoTime();
    ChannelFuture attempt =
        new Bootstrap()
            .group(dedicatedThreads.getOrDefault(kind, ioThreads))
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .option(ChannelOption.MESSAGE_SIZE_ESTIMATOR, SIZE_ESTIMATOR)
            .handler(
                createInitializer(
                    clientTls,
                    () -> new ClientHandshake(credentials, nodeId, address, kind, handler, result)))
            .connect(socketAddress);
    attempt.addListener(
        _ -> {
          if (!attempt.isSuccess()) {
            result.completeExceptionally(
                classifyFailure(attempt.cause(), Duration.ofNanos(System.nanoTime() - startNanos)));
          }
        });
    result.exceptionally(
        _ -> {
          var _ = attempt.channel().close();
          return null;
        });
  }

  /**
   * Returns whether {@code error}, from {@link #connect}, shows that nothing listens on the port.
   */
  public static boolean isRefusedConnection(@Nullable Throwable error) {
    return error instanceof ConnectException && !(error instanceof ConnectTimeoutException);
  }

  /**
   * The JDK reports a refusal and the kernel's timeout as the same exception, with a message in the
   * language of the locale. Only the duration of the attempt tells them apart.
   */
  static Throwable classifyFailure(Throwable error, Duration attemptDuration) {
    return isRefusedConnection(error) && attemptDuration.compareTo(MIN_KERNEL_CONNECT_TIMEOUT) >= 0
        ? new ConnectTimeoutException(error.getMessage())
        : error;
  }

  private ChannelHandler createInitializer(
      Optional<SslContext> tls, Supplier<Handshake> handshakeFactory) {
    return new ChannelInitializer<Channel>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel
            .config()
            .setOption(
                NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), KEEPALIVE_IDLE_SECONDS);
        channel
            .config()
            .setWriteBufferWaterMark(WATER_MARK)
            .setRecvByteBufAllocator(READ_BUFFER_SIZES);
        if (tls.isPresent()) {
          SslHandler tlsHandler = tls.get().newHandler(channel.alloc());
          tlsHandler.setHandshakeTimeoutMillis(0); // Handshake has a timeout that covers TLS.
          channel.pipeline().addLast(tlsHandler);
        }
        channel.pipeline().addLast(new FrameDecoder(), encoder, handshakeFactory.get());
      }
    };
  }

  /** Closes all servers and connections and stops the threads. Must not run on an I/O thread. */
  @Override
  public void close() {
    stopThreads(ioThreads);
    dedicatedThreads.values().forEach(Transport::stopThreads);
  }

  private static void stopThreads(EventLoopGroup threads) {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
