package dev.keelson.master.simulator;

import dev.keelson.master.leader.ControlReceiver;
import dev.keelson.master.leader.WorkerChannel;
import dev.keelson.protocol.control.MasterMessage;
import dev.keelson.protocol.control.WorkerMessage;

/** A control connection: ordered and reliable until it is reset, which loses what is in flight. */
final class Connection implements WorkerChannel {
  final SimulatedWorker worker;
  final SimulatedLeader leader;
  private final ControlReceiver leaderEnd;
  // Heartbeats since the leader was deposed.
  int unansweredCount;
  private long lastDeliveryMillis;
  private boolean isReset;
  private boolean isRegistered;

  Connection(SimulatedWorker worker, SimulatedLeader leader) {
    this.worker = worker;
    this.leader = leader;
    leaderEnd = leader.acceptConnection(this);
  }

  @Override
  public String getPeerId() {
    return worker.host.workerId;
  }

  @Override
  public void send(MasterMessage message) {
    if (message.hasBatchCommand()) {
      worker.cluster.metrics.recordCommand(message.getBatchCommand());
    }
    // Simulated workers look up their peers directly.
    if (!message.hasDirectoryUpdate()) {
      sendMessage(worker, () -> worker.handleMessage(this, message));
    } else if (!isRegistered) {
      isRegistered = true;
      leader.recordIndex(worker.host);
    }
  }

  @Override
  public void close() {
    resetConnection();
  }

  void sendToLeader(WorkerMessage message) {
    worker.cluster.metrics.leaderMessageCount++;
    worker.cluster.metrics.taskEventCount += message.getBatchReport().getResultsCount();
    sendMessage(leader, () -> leaderEnd.handleMessage(message));
  }

  void sendMessage(SimulatedProcess receiver, Runnable handler) {
    SimulatedCluster cluster = worker.cluster;
    long nowMillis = cluster.events.getNowMillis();
    long deliveryMillis = Math.max(nowMillis, worker.host.disconnectedUntilMillis);
    lastDeliveryMillis =
        Math.max(lastDeliveryMillis, deliveryMillis + 1 + cluster.random.nextInt(2));
    receiver.postAction(
        lastDeliveryMillis - nowMillis,
        () -> {
          if (!isReset) {
            handler.run();
          }
        });
  }

  void resetConnection() {
    if (!isReset) {
      isReset = true;
      leader.postAction(1, leaderEnd::handleClose);
      worker.postAction(1, () -> worker.handleDisconnection(this));
    }
  }
}
