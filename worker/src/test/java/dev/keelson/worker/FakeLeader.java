package dev.keelson.worker;

import com.google.protobuf.Parser;
import dev.keelson.protocol.control.AttemptFailure;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.AttemptStatus;
import dev.keelson.protocol.control.BatchReport;
import dev.keelson.protocol.control.Heartbeat;
import dev.keelson.protocol.control.MasterMessage;
import dev.keelson.protocol.control.Redirect;
import dev.keelson.protocol.control.Registration;
import dev.keelson.protocol.control.StorageIdentity;
import dev.keelson.protocol.control.Subscription;
import dev.keelson.protocol.control.SubscriptionStatus;
import dev.keelson.protocol.control.WorkerMessage;
import dev.keelson.protocol.transport.ClusterCredentials;
import dev.keelson.protocol.transport.Connection;
import dev.keelson.protocol.transport.ConnectionKind;
import dev.keelson.protocol.transport.FrameHandler;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** A master that a test drives: it records what workers send, and decides nothing. */
final class FakeLeader implements FrameHandler<WorkerMessage>, AutoCloseable {
  static final ClusterCredentials CREDENTIALS = new ClusterCredentials("cluster", "token");
  static final String STORAGE_ID = "storage-id";
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Transport transport = new Transport(CREDENTIALS, "master", "fake-leader", 1);
  private final NodeAddress address;
  private final Map<String, Connection> controlConnections = new HashMap<>();
  private final Set<Connection> connections = new HashSet<>();
  private final Map<String, Registration> registrations = new HashMap<>();
  private final BatchReport.Builder reports = BatchReport.newBuilder();
  private final Set<Connection> stalledConnections = new HashSet<>();
  private long epoch;
  private String storageUri = "";
  private int heartbeatCount;

  /** Creates a master that leads {@code epoch}, or a follower if that is 0. */
  FakeLeader(long epoch) throws IOException {
    this.epoch = epoch;
    int port =
        transport
            .listen(
                NodeAddress.createLoopback(0),
                Map.of(ConnectionKind.CONTROL, _ -> this, ConnectionKind.HEARTBEAT, _ -> this))
            .getPort();
    address = NodeAddress.createLoopback(port);
  }

  synchronized void setStorageUri(String uri) {
    storageUri = uri;
  }

  NodeAddress getAddress() {
    return address;
  }

  /** Closes all connections, and then leads {@code newEpoch}, or follows if that is 0. */
  synchronized void changeEpoch(long newEpoch) {
    epoch = newEpoch;
    connections.forEach(Connection::close);
    registrations.clear();
  }

  /**
   * Waits for a worker's connection, and announces on it that this master leads {@code newEpoch}.
   */
  synchronized void announceEpoch(long newEpoch) {
    Connection connection =
        waitUntil(() -> connections.stream().filter(Connection::isOpen).findFirst());
    epoch = newEpoch;
    connection.send(
        MasterMessage.newBuilder()
            .setEpoch(epoch)
            .setHeartbeat(Heartbeat.getDefaultInstance())
            .build());
  }

  /** Ignores all further frames of the established control connections, and keeps them open. */
  synchronized void stallControlConnections() {
    stalledConnections.addAll(controlConnections.values());
    registrations.clear();
  }

  @Override
  public Parser<WorkerMessage> getHeaderParser() {
    return WorkerMessage.parser();
  }

  @Override
  public synchronized void handleFrame(Connection source, WorkerMessage message, ByteBuf payload) {
    connections.add(source);
    if (stalledConnections.contains(source)) {
      return;
    }
    if (epoch == 0 && message.hasHeartbeat()) {
      source.send(MasterMessage.getDefaultInstance());
    } else if (epoch == 0) {
      source.close();
    } else if (message.hasHeartbeat()) {
      heartbeatCount++;
      source.send(
          MasterMessage.newBuilder()
              .setEpoch(epoch)
              .setHeartbeat(message.getHeartbeat())
              .setRedirect(
                  Redirect.newBuilder()
                      .setStorage(
                          StorageIdentity.newBuilder()
                              .setStorageId(STORAGE_ID)
                              .setIsConfirmed(true)
                              .setUri(storageUri)))
              .build());
    } else if (message.hasRegistration()) {
      controlConnections.put(source.getPeerId(), source);
      registrations.put(source.getPeerId(), message.getRegistration());
    } else {
      reports.mergeFrom(message.getBatchReport());
    }
    notifyAll();
  }

  synchronized void sendMessage(String workerId, MasterMessage.Builder message) {
    controlConnections.get(workerId).send(message.setEpoch(epoch).build());
  }

  /** Returns all reports so far, merged. */
  synchronized BatchReport getReports() {
    return reports.build();
  }

  synchronized boolean hasRegistrations() {
    return !registrations.isEmpty();
  }

  Registration waitForRegistration(String workerId, long incarnation) {
    return waitUntil(
        () ->
            Optional.ofNullable(registrations.get(workerId))
                .filter(registration -> registration.getWorker().getIncarnation() == incarnation));
  }

  synchronized int getHeartbeatCount() {
    return heartbeatCount;
  }

  void waitForHeartbeats(int count) {
    waitUntil(() -> Optional.of(heartbeatCount).filter(actualCount -> actualCount >= count));
  }

  AttemptResult waitForResult(AttemptId id) {
    return waitUntil(
        () -> {
          Optional<AttemptFailure> failure = findFailure(id);
          if (failure.isPresent()) {
            throw new AssertionError("The attempt failed: " + failure.get());
          }
          return reports.getResultsList().stream()
              .filter(result -> result.getAttempt().equals(id))
              .findFirst();
        });
  }

  AttemptFailure waitForFailure(AttemptId id) {
    return waitUntil(() -> findFailure(id));
  }

  AttemptStatus waitUntilBlocked(AttemptId id) {
    return waitUntil(
        () ->
            reports.getStatusesList().stream()
                .filter(status -> status.getAttempt().equals(id))
                .filter(status -> status.getState() == AttemptStatus.State.BLOCKED)
                .findFirst());
  }

  /** Checks {@code path} after each heartbeat. */
  SubscriptionStatus.State waitForSubscription(Subscription subscription) {
    return waitUntil(
        () ->
            reports.getSubscriptionsList().stream()
                .filter(status -> status.getSubscription().equals(subscription))
                .map(SubscriptionStatus::getState)
                .findFirst());
  }

  void waitUntilDeleted(Path path) {
    waitUntil(() -> Optional.of(path).filter(Files::notExists));
  }

  void waitUntilLost(AttemptId id) {
    waitUntil(() -> reports.getLostOutputsList().stream().filter(id::equals).findFirst());
  }

  private Optional<AttemptFailure> findFailure(AttemptId id) {
    return reports.getFailuresList().stream()
        .filter(failure -> failure.getAttempt().equals(id))
        .findFirst();
  }

  private synchronized <T> T waitUntil(Supplier<Optional<T>> condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    Optional<T> value = condition.get();
    for (; value.isEmpty(); value = condition.get()) {
      if (System.nanoTime() > deadlineNanos) {
        throw new AssertionError("Timed out; the statuses are " + reports.getStatusesList());
      }
      try {
        wait(TIMEOUT.toMillis());
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }
    return value.get();
  }

  @Override
  public void close() {
    transport.close();
  }
}
