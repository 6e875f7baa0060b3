package dev.keelson.worker.health;

import com.google.protobuf.Empty;
import com.google.protobuf.Parser;
import dev.keelson.protocol.transport.Connection;
import dev.keelson.protocol.transport.ConnectionKind;
import dev.keelson.protocol.transport.FrameHandler;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Measures the rate at which one peer sends blocks back, on a connection of its own. Thread-safe.
 */
final class NetworkProbe implements FrameHandler<Empty> {
  /** The peer's side of a probe. */
  static final FrameHandler<Empty> ECHO_HANDLER =
      new FrameHandler<>() {
        @Override
        public Parser<Empty> getHeaderParser() {
          return Empty.parser();
        }

        @Override
        public void handleFrame(Connection connection, Empty header, ByteBuf payload) {
          connection.send(header, payload.retain());
        }
      };

  // Enough packets that a loss rate of a few percent causes retransmission timeouts.
  private static final int BLOCK_BYTES = 128 << 10;
  private static final int BLOCK_COUNT = 4;
  private static final long MAX_MILLIS = 500;
  private static final long CONNECT_TIMEOUT_MILLIS = 800;

  /** The result for a peer that does not accept the connection within the timeout. */
  static final double CONNECT_TIMEOUT_RATE = 2e3 * BLOCK_BYTES / CONNECT_TIMEOUT_MILLIS;

  private final CompletableFuture<Double> rate = new CompletableFuture<>();
  private final AtomicInteger receivedCount = new AtomicInteger();
  private volatile long startNanos = System.nanoTime();

  private NetworkProbe() {}

  /**
   * Returns the bytes per second of both directions together, or 0 if the peer refuses the
   * connection.
   */
  static CompletableFuture<Double> measureRate(Transport transport, NodeAddress address) {
    NetworkProbe probe = new NetworkProbe();
    var _ =
        transport
            .connect(address, ConnectionKind.ECHO, probe)
            .orTimeout(CONNECT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .whenComplete(
                (_, failure) -> {
                  if (failure instanceof TimeoutException) {
                    probe.rate.complete(CONNECT_TIMEOUT_RATE);
                  } else if (failure != null) {
                    probe.rate.complete(0.0);
                  }
                });
    return probe.rate;
  }

  @Override
  public Parser<Empty> getHeaderParser() {
    return Empty.parser();
  }

  @Override
  public void handleOpen(Connection connection) {
    startNanos = System.nanoTime();
    var _ = connection.getExecutor().schedule(this::finishProbe, MAX_MILLIS, TimeUnit.MILLISECONDS);
    var _ = rate.thenRun(connection::close);
    connection.send(
        Empty.getDefaultInstance(),
        connection.getAllocator().buffer(BLOCK_BYTES).writeZero(BLOCK_BYTES));
  }

  @Override
  public void handleFrame(Connection connection, Empty header, ByteBuf payload) {
    if (receivedCount.incrementAndGet() == BLOCK_COUNT) {
      finishProbe();
    } else {
      connection.send(header, payload.retain());
    }
  }

  @Override
  public void handleClose(Connection connection, @Nullable Throwable cause) {
    rate.complete(0.0);
  }

  private void finishProbe() {
    rate.complete(
        2e9 * BLOCK_BYTES * Math.max(1, receivedCount.get()) / (System.nanoTime() - startNanos));
  }
}
