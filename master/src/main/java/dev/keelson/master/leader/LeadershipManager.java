package dev.keelson.master.leader;

import dev.keelson.master.commit.JobIds;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.PinnedTables;
import dev.keelson.master.commit.WaitCauses;
import dev.keelson.master.raft.LeaderLog;
import dev.keelson.master.raft.LeadershipListener;
import dev.keelson.master.stall.LeaderOperations;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.DecisionLog;
import dev.keelson.master.state.EncryptionKey;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.log.LeaderDescriptor;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.transport.ProtocolVersion;
import dev.keelson.protocol.transport.Transport;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import java.time.InstantSource;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Leader} for each epoch that this master leads. Thread-safe. */
public final class LeadershipManager implements LeadershipListener, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(LeadershipManager.class);

  private final String clusterId;
  private final LeaderSettings settings;
  private final ReplicatedState state;
  private final Transport transport;
  private final WorkerGateway gateway;
  private final ConnectorContext connectorContext;
  private final BlobStore blobs;
  private final StorageVerifier storageVerifier;
  private final Thread prefetchThread;
  private final CompletableFuture<Void> termination;
  private volatile LeaderDescriptor descriptor = LeaderDescriptor.getDefaultInstance();
  private volatile @Nullable Leader leader;
  private volatile boolean isStalled;
  // This master's consecutive epochs that a stall has ended. Only the log's monitor accesses it.
  private int stallCount;

  /** {@code termination} fails when the log does. */
  public LeadershipManager(
      String clusterId,
      LeaderSettings settings,
      ReplicatedState state,
      Transport transport,
      ConnectorContext connectorContext,
      EncryptionKey key,
      StorageVerifier storageVerifier,
      CompletableFuture<Void> termination) {
    this.clusterId = clusterId;
    this.settings = settings;
    this.state = state;
    this.transport = transport;
    this.storageVerifier = storageVerifier;
    this.gateway = new WorkerGateway(state, connectorContext.storageUri());
    this.connectorContext = connectorContext;
    this.blobs = new BlobStore(connectorContext.objectStore(), connectorContext.storageUri(), key);
    this.termination = termination;
    PlanPrefetcher prefetcher = new PlanPrefetcher(state, blobs);
    prefetchThread =
        Thread.ofPlatform()
            .name("plan-prefetch")
            .daemon()
            .start(() -> prefetcher.prefetchUntilInterrupted(() -> leader == null));
  }

  /** Sets what this master logs when it leads, so that the others can redirect clients to it. */
  public void setDescriptor(LeaderDescriptor newDescriptor) {
    descriptor = newDescriptor;
  }

  public Optional<Leader> findLeader() {
    return Optional.ofNullable(leader);
  }

  public WorkerGateway getWorkerGateway() {
    return gateway;
  }

  @Override
  public void handleLeadershipGained(LeaderLog leaderLog) {
    DecisionLog log =
        new DecisionLog(
            (record, maxDelay) -> leaderLog.append(record, maxDelay), InstantSource.system());
    if (!storageVerifier.beginEpoch(log)) {
      leaderLog.close();
      return;
    }

    PinnedTables pinnedTables = new PinnedTables(state, InstantSource.system());
    LeaderContext context =
        new LeaderContext(
            leaderLog.getEpoch(),
            state,
            log,
            blobs,
            connectorContext,
            new ConnectorRegistry(connectorContext)::createSink,
            pinnedTables,
            new WaitCauses(),
            new JobIds(clusterId));
    if (state.getCluster().getProtocolVersion() < ProtocolVersion.CURRENT) {
      // A master of an earlier release stops at this record, so it reads none of the later ones.
      log.startAppend(LogRecord.newBuilder().setProtocolVersion(ProtocolVersion.CURRENT));
    }
    log.startAppend(
        LogRecord.newBuilder()
            .setLeader(
                descriptor.toBuilder()
                    .setEpoch(leaderLog.getEpoch())
                    .setEpochId(UUID.randomUUID().toString())));
    LeaderOperations operations =
        new LeaderOperations(
            leaderLog.getEpoch(),
            stallCount,
            () -> {
              isStalled = true;
              leaderLog.handOverLeadership();
            });
    Leader newLeader = new Leader(context, settings, transport, operations, leaderLog::close);
    newLeader.start();
    leader = newLeader;
    gateway.beginEpoch(newLeader.getWorkerReceiver());
  }

  @Override
  public void handleLeadershipLost() {
    Optional<Leader> previous = findLeader();
    leader = null;
    previous.ifPresent(Leader::stop);
    stallCount = isStalled ? stallCount + 1 : 0;
    isStalled = false;
    gateway.endEpoch();
    storageVerifier.endEpoch();
  }

  @Override
  public void handleLogFailure(Throwable cause) {
    logger.error("The replicated log has failed", cause);
    termination.completeExceptionally(cause);
  }

  @Override
  public void close() {
    prefetchThread.interrupt();
  }
}
