package dev.keelson.master.leader;

import com.google.protobuf.Parser;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.control.Heartbeat;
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
 * Receives the workers' frames on the I/O threads, and passes them to the event loop while this
 * master leads. Thread-safe.
 *
 * <p>A master that does not lead keeps the heartbeat connections of searching workers, and tells
 * them when it is elected. If they had to reconnect to ask, their handshakes would delay the
 * election.
 */
public final class WorkerGateway {

  /** Where the frames of one epoch go. */
  record Receiver(long epoch, EventLoop loop, LeaderCore core) {}

  private record ConnectionChannel(Connection connection) implements WorkerChannel {
    @Override
    public String getPeerId() {
      return connection.getPeerId();
    }

    @Override
    public void send(MasterMessage message) {
      connection.send(message);
    }

    @Override
    public void close() {
      connection.close();
    }
  }

  private final ReplicatedState state;
  private final String storageUri;
  private final Set<Connection> heartbeatConnections = ConcurrentHashMap.newKeySet();
  private final Set<Connection> controlConnections = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Receiver receiver;

  public WorkerGateway(ReplicatedState state, String storageUri) {
    this.storageUri = storageUri;
    this.state = state;
  }

  void beginEpoch(Receiver newReceiver) {
    receiver = newReceiver;
    heartbeatConnections.forEach(
        connection -> sendReply(connection, newReceiver, Heartbeat.getDefaultInstance()));
  }

  /** Closes all connections, so that the workers look for the next leader. */
  void endEpoch() {
    receiver = null;

    controlConnections.forEach(Connection::close);
    heartbeatConnections.forEach(Connection::close);
  }

  private void sendReply(Connection connection, @Nullable Receiver current, Heartbeat heartbeat) {
    MasterMessage.Builder reply =
        MasterMessage.newBuilder()
            .setRedirect(
                Redirect.newBuilder()
                    .addAllAddedMasterAddresses(state.getCluster().listAddedMasterAddresses()));
    if (current != null) {
      reply.setEpoch(current.epoch()).setHeartbeat(heartbeat);
      reply
          .getRedirectBuilder()
          .setStorage(state.getCluster().getStorage().toBuilder().setUri(storageUri));
    }
    connection.send(reply.build());
  }

  public FrameHandler<WorkerMessage> createControlHandler() {
    return new ControlHandler();
  }

  /** {@code heartbeatListener} runs for each heartbeat, whether or not this master leads. */
  public FrameHandler<WorkerMessage> createHeartbeatHandler(Runnable heartbeatListener) {
    return new HeartbeatHandler(heartbeatListener);
  }

  /** Belongs to the epoch in which its connection opened. */
  private final class ControlHandler implements FrameHandler<WorkerMessage> {
    private @Nullable ControlReceiver target;

    @Override
    public Parser<WorkerMessage> getHeaderParser() {
      return WorkerMessage.parser();
    }

    @Override
    public void handleOpen(Connection connection) {
      // In this order, either endEpoch sees the connection or this method sees the end.
      controlConnections.add(connection);
      Receiver owner = receiver;
      if (owner == null) {
        connection.close();
      } else {
        target = owner.core().acceptConnection(new ConnectionChannel(connection));
      }
    }

    @Override
    public void handleFrame(Connection connection, WorkerMessage message, ByteBuf payload) {
      if (message.hasHeartbeat()) {
        connection.send(MasterMessage.newBuilder().setHeartbeat(message.getHeartbeat()).build());
      } else if (target != null) {
        target.handleMessage(message);
      }
    }

    @Override
    public void handleClose(Connection connection, @Nullable Throwable cause) {
      controlConnections.remove(connection);
      if (target != null) {
        target.handleClose();
      }
    }
  }

  /**
   * Replies from the I/O thread, so that a busy event loop does not make workers search for a
   * leader.
   */
  private final class HeartbeatHandler implements FrameHandler<WorkerMessage> {
    private final Runnable heartbeatListener;

    HeartbeatHandler(Runnable heartbeatListener) {
      this.heartbeatListener = heartbeatListener;
    }

    @Override
    public Parser<WorkerMessage> getHeaderParser() {
      return WorkerMessage.parser();
    }

    @Override
    public void handleOpen(Connection connection) {
      heartbeatConnections.add(connection);
    }

    @Override
    public void handleFrame(Connection connection, WorkerMessage message, ByteBuf payload) {
      heartbeatListener.run();
      Receiver current = receiver;
      sendReply(connection, current, message.getHeartbeat());
      if (current != null) {
        current
            .loop()
            .executeLazily(
                () -> current.core().getWorkers().handleHeartbeat(message.getHeartbeat()));
      }
    }

    @Override
    public void handleClose(Connection connection, @Nullable Throwable cause) {
      heartbeatConnections.remove(connection);
    }
  }
}
