package dev.keelson.master.leader;

import com.google.protobuf.Parser;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.control.MasterMessage;
import dev.keelson.protocol.control.Redirect;
import dev.keelson.protocol.control.WorkerMessage;
import dev.keelson.protocol.transport.Connection;
import dev.keelson.protocol.transport.FrameHandler;
import io.netty.buffer.ByteBuf;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Receives the workers' frames on the I/O threads and passes them to the event loop. Thread-safe.
 */
final class WorkerConnections {
  // A worker whose control connection is half-open learns that from its heartbeat connection.
  private static final int MAX_UNREGISTERED_HEARTBEAT_COUNT = 20;

  /** Returns the handler of a master that does not lead. */
  static FrameHandler<WorkerMessage> createRefusingHandler(ReplicatedState state) {
    return new FrameHandler<>() {
      @Override
      public Parser<WorkerMessage> getHeaderParser() {
        return WorkerMessage.parser();
      }

      @Override
      public void handleOpen(Connection connection) {
        connection.send(MasterMessage.newBuilder().setRedirect(createRedirect(state)).build());
        connection.close();
      }

      @Override
      public void handleFrame(Connection connection, WorkerMessage message, ByteBuf payload) {}
    };
  }

  private final long epoch;
  private final EventLoop loop;
  private final WorkerHost workers;
  private final ReplicatedState state;
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  WorkerConnections(long epoch, EventLoop loop, WorkerHost workers, ReplicatedState state) {
    this.state = state;
    this.epoch = epoch;
    this.loop = loop;
    this.workers = workers;
  }

  private static Redirect createRedirect(ReplicatedState state) {
    return Redirect.newBuilder()
        .addAllAddedMasterAddresses(state.listAddedMasterAddresses())
        .build();
  }

  private abstract class TrackedHandler implements FrameHandler<WorkerMessage> {
    @Override
    public Parser<WorkerMessage> getHeaderParser() {
      return WorkerMessage.parser();
    }

    @Override
    public void handleOpen(Connection connection) {
      connections.add(connection);
      if (closed) {
        connection.close();
      }
    }

    @Override
    public void handleClose(Connection connection, @Nullable Throwable cause) {
      connections.remove(connection);
      loop.execute(() -> workers.handleDisconnection(connection));
    }
  }

  FrameHandler<WorkerMessage> createControlHandler() {
    return new TrackedHandler() {
      @Override
      public void handleFrame(Connection connection, WorkerMessage message, ByteBuf payload) {
        loop.execute(() -> workers.handleControlMessage(connection, message));
      }
    };
  }

  /** The reply leaves from the I/O thread, so a busy event loop does not drive workers away. */
  FrameHandler<WorkerMessage> createHeartbeatHandler() {
    return new TrackedHandler() {
      private int unregisteredHeartbeatCount; // Only the event loop accesses it.

      @Override
      public void handleFrame(Connection connection, WorkerMessage message, ByteBuf payload) {
        connection.send(
            MasterMessage.newBuilder()
                .setEpoch(epoch)
                .setHeartbeat(message.getHeartbeat())
                .setRedirect(createRedirect(state))
                .build());
        loop.execute(
            () -> {
              unregisteredHeartbeatCount =
                  workers.handleHeartbeat(message.getHeartbeat())
                      ? 0
                      : unregisteredHeartbeatCount + 1;
              if (unregisteredHeartbeatCount > MAX_UNREGISTERED_HEARTBEAT_COUNT) {
                connection.close();
              }
            });
      }
    };
  }

  /** Closes all connections, so that the workers look for the next leader. */
  void close() {
    closed = true;
    connections.forEach(Connection::close);
  }
}
