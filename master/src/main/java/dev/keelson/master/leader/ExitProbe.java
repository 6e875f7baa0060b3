package dev.keelson.master.leader;

import com.google.protobuf.Empty;
import com.google.protobuf.Parser;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.transport.Connection;
import dev.keelson.protocol.transport.ConnectionKind;
import dev.keelson.protocol.transport.FrameHandler;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether a disconnected worker's process has ended: its data port then refuses
 * connections.
 */
final class ExitProbe implements FrameHandler<Empty> {
  // An ending process closes its listening socket shortly after its connections.
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final long RETRY_DELAY_MILLIS = 50;
  private static final long CONNECT_TIMEOUT_MILLIS = 2000;

  private final Transport transport;

  ExitProbe(Transport transport) {
    this.transport = transport;
  }

  /** Calls {@code exitListener} on another thread if the worker refuses a connection. */
  void probeWorker(WorkerDescriptor worker, Runnable exitListener) {
    probeAddress(NodeAddress.parse(worker.getDataAddress()), MAX_ATTEMPT_COUNT, exitListener);
  }

  private void probeAddress(NodeAddress address, int remainingAttemptCount, Runnable exitListener) {
    var _ =
        transport
            .connect(address, ConnectionKind.SHUFFLE, this)
            .orTimeout(CONNECT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .whenComplete(
                (_, error) -> {
                  if (Transport.isRefusedConnection(error)) {
                    exitListener.run();
                  } else if (remainingAttemptCount > 1) {
                    CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS)
                        .execute(
                            () -> probeAddress(address, remainingAttemptCount - 1, exitListener));
                  }
                });
  }

  @Override
  public Parser<Empty> getHeaderParser() {
    return Empty.parser();
  }

  @Override
  public void handleOpen(Connection connection) {
    connection.close();
  }

  @Override
  public void handleFrame(Connection connection, Empty header, ByteBuf payload) {}
}
