package dev.keelson.worker.control;

import com.google.common.base.Throwables;
import com.google.protobuf.Parser;
import dev.keelson.protocol.control.Heartbeat;
import dev.keelson.protocol.control.MasterMessage;
import dev.keelson.protocol.control.StorageIdentity;
import dev.keelson.protocol.control.WorkerMessage;
import dev.keelson.protocol.transport.Connection;
import dev.keelson.protocol.transport.ConnectionKind;
import dev.keelson.protocol.transport.FrameHandler;
import dev.keelson.protocol.transport.HandshakeException;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.Transport;
import dev.keelson.worker.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends heartbeats on their own thread and connections. While a leader replies, the other masters
 * get one only rarely; otherwise every master gets all, and whichever replies is reported as a
 * leader.
 *
 * <p>The connections to the other masters stay open, so that a new leader announces itself at once,
 * and the handshakes of all workers do not coincide with its election.
 */
final class LeaderFinder implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(LeaderFinder.class);

  // Time is counted in ticks, so that a pause of this process does not look like a silent leader.
  private static final Duration TICK_INTERVAL = Duration.ofMillis(125);
  private static final int HEARTBEAT_TICKS = 4;
  private static final int STANDBY_HEARTBEAT_TICKS = 80;
  private static final long NEVER = Long.MAX_VALUE;
  private static final int SILENT_LEADER_TICKS = 10;
  private static final int MIN_RECONNECT_TICKS = 24;
  private static final int MAX_RECONNECT_TICKS = 96;
  private static final int FAST_SEARCH_TICKS = 80;

  /** Receives each heartbeat reply, on the heartbeat thread. */
  @FunctionalInterface
  interface Listener {
    void handleLeader(NodeAddress address, long epoch, StorageIdentity storage);
  }

  private final EventLoop loop = new EventLoop("worker-heartbeat");
  private final Transport transport;
  private final Supplier<Heartbeat> heartbeatSupplier;
  private final Listener listener;
  private final List<MasterLink> links;
  private long highestEpoch;
  private long tickCount;
  private long lastReplyTick = -SILENT_LEADER_TICKS;

  LeaderFinder(
      Transport transport,
      List<NodeAddress> masters,
      Supplier<Heartbeat> heartbeatSupplier,
      Listener listener) {
    this.transport = transport;
    this.heartbeatSupplier = heartbeatSupplier;
    this.listener = listener;
    this.links = new ArrayList<>(masters.stream().map(MasterLink::new).toList());
  }

  void startHeartbeats(long initialEpoch) {
    highestEpoch = initialEpoch;
    loop.execute(this::handleTick);
    loop.scheduleRepeatedly(TICK_INTERVAL, this::handleTick);
  }

  private void handleTick() {
    boolean isHeartbeatDue = tickCount++ % HEARTBEAT_TICKS == 0;
    long silentTicks = tickCount - lastReplyTick;
    boolean isSearching =
        silentTicks > SILENT_LEADER_TICKS && (silentTicks < FAST_SEARCH_TICKS || isHeartbeatDue);
    boolean isStandbyDue = tickCount % STANDBY_HEARTBEAT_TICKS == 0;
    for (MasterLink link : links) {
      if (link.attempt != null && tickCount - link.unansweredSinceTick > link.reconnectTicks) {
        // With a fixed timeout, an overloaded master might never finish a handshake.
        link.reconnectTicks = Math.min(2 * link.reconnectTicks, MAX_RECONNECT_TICKS);
        link.disconnect();
      }
      if (link.attempt == null && (isSearching || isStandbyDue)) {
        link.connect();
      } else if (link.isLeader || isSearching ? isHeartbeatDue : isStandbyDue) {
        link.sendHeartbeat();
      }
    }
  }

  /** Returns null unless {@code failure} shows a mismatch of credentials or versions. */
  static @Nullable String describeRefusal(NodeAddress address, Throwable failure) {
    if (Throwables.getCausalChain(failure).stream().anyMatch(SSLException.class::isInstance)) {
      return "the TLS handshake with %s failed: %s. All nodes need certificates of one authority"
          .formatted(address, Throwables.getRootCause(failure).getMessage());
    }
    return failure instanceof HandshakeException ? failure.getMessage() : null;
  }

  private void addMaster(NodeAddress address) {
    if (links.stream().noneMatch(link -> link.address.equals(address))) {
      links.add(new MasterLink(address));
    }
  }

  @Override
  public void close() {
    loop.close();
  }

  /** The heartbeat connection to one master. Only the heartbeat thread accesses its fields. */
  private final class MasterLink implements FrameHandler<MasterMessage> {
    private final NodeAddress address;
    private @Nullable CompletableFuture<Connection> attempt;
    private @Nullable Connection connection;
    private long unansweredSinceTick = NEVER;
    private int reconnectTicks = MIN_RECONNECT_TICKS;
    private boolean isLeader;
    private String loggedProblem = "";

    MasterLink(NodeAddress address) {
      this.address = address;
    }

    void connect() {
      CompletableFuture<Connection> newAttempt =
          transport.connect(address, ConnectionKind.HEARTBEAT, this);
      attempt = newAttempt;
      unansweredSinceTick = tickCount;
      var _ =
          newAttempt.whenCompleteAsync(
              (opened, failure) -> handleConnectResult(newAttempt, opened, failure), loop);
    }

    @SuppressWarnings("ReferenceEquality") // A future is its own attempt's identity.
    private void handleConnectResult(
        CompletableFuture<Connection> finishedAttempt,
        @Nullable Connection opened,
        @Nullable Throwable failure) {
      if (finishedAttempt != attempt) {
        if (opened != null) {
          opened.close();
        }
      } else if (opened != null && opened.isOpen()) {
        connection = opened;
        sendHeartbeat();
      } else {
        attempt = null;
        String refusal = failure == null ? null : describeRefusal(address, failure);
        if (refusal != null) {
          logProblem(refusal);
        } else if (failure != null
            && tickCount - lastReplyTick > FAST_SEARCH_TICKS
            && loggedProblem.isEmpty()) {
          logProblem(
              "no leader replies, and the connection to %s failed: %s".formatted(address, failure));
        }
      }
    }

    private void logProblem(String problem) {
      if (!problem.equals(loggedProblem)) {
        loggedProblem = problem;
        logger.error("Cannot join the cluster: {}", problem);
      }
    }

    void sendHeartbeat() {
      if (connection != null) {
        connection.send(WorkerMessage.newBuilder().setHeartbeat(heartbeatSupplier.get()).build());
        unansweredSinceTick = Math.min(unansweredSinceTick, tickCount);
      }
    }

    void disconnect() {
      if (attempt != null) {
        attempt.cancel(false);
      }
      if (connection != null) {
        connection.close();
      }
      if (isLeader) {
        lastReplyTick = Math.min(lastReplyTick, tickCount - SILENT_LEADER_TICKS);
      }
      attempt = null;
      connection = null;
      isLeader = false;
    }

    @Override
    public Parser<MasterMessage> getHeaderParser() {
      return MasterMessage.parser();
    }

    @Override
    public void handleFrame(Connection source, MasterMessage message, ByteBuf payload) {
      loop.execute(
          () -> {
            message
                .getRedirect()
                .getAddedMasterAddressesList()
                .forEach(text -> addMaster(NodeAddress.parse(text)));
            if (source.equals(connection)) {
              handleReply(message);
            }
          });
    }

    private void handleReply(MasterMessage message) {
      reconnectTicks = MIN_RECONNECT_TICKS;
      unansweredSinceTick = NEVER;
      if (!message.hasHeartbeat()) {
        // This master does not lead. It sends a heartbeat on this connection if it is elected.
        return;
      }
      if (message.getEpoch() < highestEpoch) {
        if (tickCount - lastReplyTick > FAST_SEARCH_TICKS) {
          logProblem(
              "%s leads epoch %d, but this worker has seen epoch %d"
                  .formatted(address, message.getEpoch(), highestEpoch));
        }
        disconnect();
        return;
      }
      links.forEach(link -> link.isLeader = link.equals(this));
      highestEpoch = message.getEpoch();
      lastReplyTick = tickCount;
      loggedProblem = "";
      listener.handleLeader(address, highestEpoch, message.getRedirect().getStorage());
    }

    @Override
    public void handleClose(Connection source, @Nullable Throwable cause) {
      loop.execute(
          () -> {
            if (source.equals(connection)) {
              disconnect();
            }
          });
    }
  }
}
