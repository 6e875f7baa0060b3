package dev.keelson.master.simulator;

/** A control connection: ordered and reliable until it is reset, which loses what is in flight. */
final class Connection {
  final SimulatedWorker worker;
  final SimulatedLeader leader;
  int workerIndex = -1;
  // Heartbeats since the leader was deposed.
  int unansweredCount;
  private long lastDeliveryMillis;
  private boolean isReset;

  Connection(SimulatedWorker worker, SimulatedLeader leader) {
    this.worker = worker;
    this.leader = leader;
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
      leader.postAction(1, () -> leader.handleDisconnection(this));
      worker.postAction(1, () -> worker.handleDisconnection(this));
    }
  }
}
