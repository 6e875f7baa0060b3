package dev.keelson.worker.control;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Parser;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.StallMonitor;
import dev.keelson.protocol.control.Heartbeat;
import dev.keelson.protocol.control.MasterMessage;
import dev.keelson.protocol.control.Registration;
import dev.keelson.protocol.control.WorkerMessage;
import dev.keelson.protocol.transport.ClusterCredentials;
import dev.keelson.protocol.transport.Connection;
import dev.keelson.protocol.transport.ConnectionKind;
import dev.keelson.protocol.transport.FrameHandler;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.Transport;
import dev.keelson.worker.runtime.EventLoop;
import dev.keelson.worker.runtime.FetchDelays;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The control connection to the current leader. It registers again after every reconnection, so a
 * message that is sent without a leader is dropped. Belongs to the event loop.
 */
public final class LeaderSession implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(LeaderSession.class);
  private static final Duration REFUSAL_RETRY_DELAY = Duration.ofSeconds(5);
  private static final Duration STOP_ANNOUNCEMENT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(12);
  // The silence of the control connection is counted in replies on the heartbeat connection, two
  // per
  // second, so that a pause of the worker or of the leader does not count.
  private static final int PROBE_REPLY_COUNT = 6;
  private static final int MIN_TIMEOUT_REPLY_COUNT = 20;
  private static final int MAX_TIMEOUT_REPLY_COUNT = 160;
  private static final WorkerMessage PROBE =
      WorkerMessage.newBuilder().setHeartbeat(Heartbeat.getDefaultInstance()).build();

  /** The worker's side of the control protocol. Called on the event loop. */
  public interface Handler {
    /** Returns the worker's complete state. */
    Registration createRegistration();

    /** Handles a message whose epoch is the highest that this worker has seen. */
    void handleMessage(MasterMessage message);
  }

  private final EventLoop loop;
  private final WorkerStateFile stateFile;
  private final Transport transport;
  private final LeaderFinder finder;
  private final AtomicBoolean isReplyPending = new AtomicBoolean();
  private @Nullable Handler handler;
  private @Nullable ControlLink link;
  private volatile boolean isRegistered;
  private long unstoredEpoch;
  private int timeoutReplyCount = MIN_TIMEOUT_REPLY_COUNT;
  private String loggedRefusal = "";
  private long nextAttemptNanos = System.nanoTime();

  public LeaderSession(
      String workerId,
      ClusterCredentials credentials,
      List<NodeAddress> masters,
      WorkerStateFile stateFile,
      StorageCheck storageCheck,
      StallDetector stallDetector,
      StallMonitor stallMonitor,
      FetchDelays fetchDelays,
      EventLoop loop) {
    this.loop = loop;
    this.stateFile = stateFile;
    // Parsing a large or a first command must not delay the heartbeats.
    this.transport =
        new Transport(
            credentials, workerId, "worker-control", 1, Map.of(ConnectionKind.HEARTBEAT, 1));
    transport.listThreads(ConnectionKind.CONTROL).forEach(stallDetector::monitorThread);
    Heartbeat heartbeat =
        Heartbeat.newBuilder()
            .setWorkerId(workerId)
            .setIncarnation(stateFile.getIncarnation())
            .build();
    this.finder =
        new LeaderFinder(
            transport,
            masters,
            () ->
                heartbeat.toBuilder()
                    .setStallCause(stallDetector.getStallCause())
                    .setHungOperation(stallMonitor.findHangCause().orElse(""))
                    .addAllFetchDelays(fetchDelays.pollDelays())
                    .build(),
            (address, epoch, storage) -> {
              // A registration would make a stalled worker ALIVE.
              if (!stallDetector.getStallCause().isEmpty() || isReplyPending.getAndSet(true)) {
                return;
              }
              var _ =
                  storageCheck
                      .checkLeaderStorage(storage)
                      .whenCompleteAsync(
                          (mayRegister, failure) -> {
                            isReplyPending.set(false);
                            if (failure == null && mayRegister) {
                              handleLeader(address, epoch);
                            }
                          },
                          loop);
            });
  }

  /** Starts to look for the leader. Called once, before the event loop uses this session. */
  public void startSession(Handler messageHandler) {
    handler = messageHandler;
    finder.startHeartbeats(stateFile.getHighestEpoch());
  }

  /** Returns whether a leader has answered the current registration. Any thread may call it. */
  public boolean isRegistered() {
    return isRegistered;
  }

  public void sendMessage(WorkerMessage message) {
    if (link != null && link.connection != null) {
      link.connection.send(message);
    }
  }

  /**
   * Tells the leader and the next process that no task causes the coming shutdown. It blocks,
   * outside the event loop.
   */
  public void announceStop() {
    CountDownLatch sent = new CountDownLatch(2);
    loop.execute(
        () -> {
          if (link == null || link.connection == null) {
            sent.countDown();
          } else {
            var _ =
                link.connection
                    .sendTracked(WorkerMessage.newBuilder().setIsStopping(true).build(), List.of())
                    .addListener(_ -> sent.countDown());
          }
          try {
            stateFile.recordOrderlyStop();
          } catch (IOException e) {
            logger.warn("Cannot record the orderly shutdown in the worker's directory", e);
          } finally {
            sent.countDown();
          }
        });
    var _ = Uninterruptibles.awaitUninterruptibly(sent, STOP_ANNOUNCEMENT_TIMEOUT);
  }

  private void handleLeader(NodeAddress address, long epoch) {
    if (handler == null
        || System.nanoTime() - nextAttemptNanos < 0
        || !tryAcceptEpoch(epoch)
        || (link != null && link.epoch == epoch && link.checkConnection())) {
      return;
    }
    disconnect();
    ControlLink newLink = new ControlLink(epoch, handler);
    link = newLink;
    CompletableFuture<Connection> attempt =
        transport.connect(address, ConnectionKind.CONTROL, newLink);
    loop.scheduleOnce(CONNECT_TIMEOUT, () -> attempt.cancel(false));
    var _ =
        attempt.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                newLink.runIfCurrent(this::disconnect);
              }
            });
  }

  /**
   * While the disk refuses writes, the worker obeys no new leader and tries again with each
   * heartbeat.
   */
  private boolean tryAcceptEpoch(long epoch) {
    try {
      return stateFile.acceptEpoch(epoch);
    } catch (KeelsonException e) {
      if (unstoredEpoch != epoch) {
        unstoredEpoch = epoch;
        logger.error("Cannot register with the leader of epoch {}: {}", epoch, e.getMessage());
      }
      return false;
    }
  }

  private void disconnect() {
    if (link != null && link.connection != null) {
      logger.info("Disconnected from the leader of epoch {}", link.epoch);
      link.connection.close();
    }
    link = null;
    isRegistered = false;
  }

  @Override
  public void close() {
    finder.close();
    transport.close();
  }

  private final class ControlLink implements FrameHandler<MasterMessage> {
    private final long epoch;
    private final Handler messageHandler;
    private @Nullable Connection connection;
    private int silentReplyCount;
    private boolean isCountPending;

    ControlLink(long epoch, Handler messageHandler) {
      this.epoch = epoch;
      this.messageHandler = messageHandler;
    }

    /** Handles a heartbeat reply of the leader. Returns false if this connection is stalled. */
    boolean checkConnection() {
      Connection current = connection;
      if (current != null && !isCountPending) {
        isCountPending = true;
        // The connection is not silent while its I/O thread is still parsing a frame.
        current.getExecutor().execute(() -> runIfCurrent(() -> countSilence(current)));
      }
      if (silentReplyCount < timeoutReplyCount) {
        return true;
      }
      logger.warn(
          "The leader of epoch {} answers heartbeats, but not on the control connection", epoch);
      // With a fixed timeout, a large registration might never pass a congested network.
      timeoutReplyCount = Math.min(2 * timeoutReplyCount, MAX_TIMEOUT_REPLY_COUNT);
      return false;
    }

    private void countSilence(Connection current) {
      isCountPending = false;
      if (++silentReplyCount == PROBE_REPLY_COUNT) {
        current.send(PROBE);
      }
    }

    void runIfCurrent(Runnable event) {
      loop.execute(
          () -> {
            if (equals(link)) {
              event.run();
            }
          });
    }

    @Override
    public Parser<MasterMessage> getHeaderParser() {
      return MasterMessage.parser();
    }

    @Override
    public void handleOpen(Connection opened) {
      loop.execute(
          () -> {
            if (!equals(link)) {
              opened.close();
              return;
            }
            logger.info("Registering with {}, the leader of epoch {}", opened.getPeerId(), epoch);
            opened.send(
                WorkerMessage.newBuilder()
                    .setRegistration(messageHandler.createRegistration())
                    .build());
            connection = opened;
          });
    }

    @Override
    public void handleFrame(Connection source, MasterMessage message, ByteBuf payload) {
      runIfCurrent(() -> handleMessage(message));
    }

    private void handleMessage(MasterMessage message) {
      silentReplyCount = 0;
      if (message.hasHeartbeat()) {
        timeoutReplyCount = MIN_TIMEOUT_REPLY_COUNT;
      } else if (message.hasRefusal()) {
        if (!message.getRefusal().equals(loggedRefusal)) {
          loggedRefusal = message.getRefusal();
          logger.error("The leader refuses this worker: {}", loggedRefusal);
        }
        nextAttemptNanos = System.nanoTime() + REFUSAL_RETRY_DELAY.toNanos();
        disconnect();
      } else if (message.hasRedirect() || !stateFile.acceptEpoch(message.getEpoch())) {
        disconnect();
      } else {
        isRegistered = true;
        messageHandler.handleMessage(message);
      }
    }

    @Override
    public void handleClose(Connection source, @Nullable Throwable cause) {
      runIfCurrent(LeaderSession.this::disconnect);
    }
  }
}
