package dev.keelson.master.leader;

import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.raft.ReplicatedLog;
import dev.keelson.master.state.DecisionLog;
import dev.keelson.master.upgrade.VersionActivator;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.transport.ProtocolVersions;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link VersionActivator} of one epoch on the real nodes. */
record UpgradeMonitor(ReplicatedLog masters, WorkerGateway workers, DecisionLog log)
    implements VersionActivator.Cluster {
  private static final Logger logger = LoggerFactory.getLogger(UpgradeMonitor.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Returns once this release's version is active, or the epoch has ended. */
  void runUntilActivated(Duration delay) {
    VersionActivator activator =
        new VersionActivator(this, ProtocolVersions.CURRENT.max(), delay, System.nanoTime());
    try {
      while (!activator.tryActivate(System.nanoTime())) {
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException | LeadershipLostException _) {
      // The next leader starts again.
    }
  }

  @Override
  public boolean supportsVersion(int version) {
    return masters.supportsProtocolVersion(version) && !workers.hasWorkerBefore(version);
  }

  @Override
  public void activateVersion(int version) {
    log.confirmLeadership();
    workers.requireProtocolVersion(version);
    log.appendRecord(LogRecord.newBuilder().setProtocolVersion(version));
    logger.info(
        "Protocol version {} is active; nodes of earlier releases are now refused", version);
  }
}
