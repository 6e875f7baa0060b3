package dev.keelson.master;

import dev.keelson.master.access.Authenticator;
import dev.keelson.master.configuration.MasterConfiguration;
import dev.keelson.master.garbage.LogRollbackDetector;
import dev.keelson.master.leader.LeadershipManager;
import dev.keelson.master.leader.PlannerWarmup;
import dev.keelson.master.leader.StorageProbe;
import dev.keelson.master.leader.StorageVerifier;
import dev.keelson.master.raft.RaftConfiguration;
import dev.keelson.master.raft.ReplicatedLog;
import dev.keelson.master.rest.RestServer;
import dev.keelson.master.state.EncryptionKey;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.master.trino.StatementService;
import dev.keelson.master.trino.TicketStore;
import dev.keelson.protocol.http.BearerTokens;
import dev.keelson.protocol.log.LeaderDescriptor;
import dev.keelson.protocol.transport.ConnectionKind;
import dev.keelson.protocol.transport.Transport;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.storage.GuardedObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.StorageMarker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One master: a member of the Raft group, the REST server, and the leader's work while it leads.
 */
public final class MasterNode implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(MasterNode.class);

  private static final int IO_THREAD_COUNT = 2;

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private int restPort;

  private MasterNode() {}

  /** Returns once both ports accept connections; the group may not have a leader yet. */
  public static MasterNode start(MasterConfiguration configuration) throws IOException {
    MasterNode node = new MasterNode();
    try {
      node.startServices(configuration, new MasterOptions(configuration.options()));
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
    return node;
  }

  private void startServices(MasterConfiguration configuration, MasterOptions options)
      throws IOException {
    String nodeId = configuration.nodeId();
    String clusterId = configuration.credentials().clusterId();
    EncryptionKey key =
        new EncryptionKey(configuration.encryptionKey(), configuration.previousEncryptionKeys());
    ReplicatedState state = new ReplicatedState();
    ObjectStores stores = addResource(new ObjectStores());
    StorageVerifier storageVerifier =
        addResource(
            new StorageVerifier(
                stores, configuration.storageUri(), clusterId, key, state, termination));
    storageVerifier.startCheck();
    ConnectorContext connectorContext =
        new ConnectorContext(
            new GuardedObjectStore(stores, storageVerifier::guardAccess),
            configuration.storageUri(),
            configuration.environment());
    Thread.ofPlatform()
        .name("planner-warmup")
        .daemon()
        .start(() -> PlannerWarmup.planSampleJobs(connectorContext));

    Transport transport =
        addResource(
            new Transport(configuration.credentials(), nodeId, "master-io", IO_THREAD_COUNT));
    RaftConfiguration raftConfiguration =
        new RaftConfiguration(
            clusterId,
            nodeId,
            configuration.directory().resolve("raft"),
            configuration.masters(),
            options.skipsVoteGate,
            options.snapshotIntervalEntries,
            () ->
                LogRollbackDetector.suspendDeletions(
                    stores,
                    StorageMarker.getClusterDirectory(configuration.storageUri(), clusterId)));
    ReplicatedLog log = addResource(new ReplicatedLog(raftConfiguration, transport, state));
    LeadershipManager leadership =
        addResource(
            new LeadershipManager(
                clusterId,
                options.leaderSettings,
                state,
                transport,
                connectorContext,
                key,
                storageVerifier,
                termination));
    addResource(
        transport.listen(
            configuration.nodeBindAddress(),
            Map.of(
                ConnectionKind.RAFT, _ -> log.getCallHandler(),
                ConnectionKind.CONTROL, _ -> leadership.getWorkerGateway().createControlHandler(),
                ConnectionKind.HEARTBEAT,
                    _ ->
                        leadership
                            .getWorkerGateway()
                            .createHeartbeatHandler(log::recordWorkerHeartbeat))));
    StatementService.Settings statementSettings =
        new StatementService.Settings(
            new TicketStore(
                key, connectorContext.objectStore(), connectorContext.storageUri(), clusterId),
            options.abandonTimeout,
            configuration.credentials().tlsFiles());
    Authenticator authenticator =
        new Authenticator(
            new BearerTokens(configuration.credentials()),
            options.identityProvider,
            token ->
                leadership
                    .findLeader()
                    .ifPresent(leader -> leader.getTokenRecorder().recordToken(token)));
    addResource(authenticator.startKeyRefresh());
    RestServer restServer =
        addResource(
            new RestServer(
                configuration, log, state, leadership, authenticator, statementSettings));
    restPort = restServer.getPort();
    leadership.setDescriptor(
        LeaderDescriptor.newBuilder()
            .setNodeId(nodeId)
            .setRestUrl(restServer.getAdvertisedUrl())
            .build());

    addResource(
            new StorageProbe(
                () -> log.getMembers().size() > 1 && storageVerifier.isStorageReadable(),
                log::recordStorageAccess))
        .startProbes();
    log.start(leadership);
    logger.info(
        "Master {} listens on {} and serves {}",
        nodeId,
        configuration.nodeBindAddress(),
        restServer.getAdvertisedUrl());
  }

  private synchronized <R extends AutoCloseable> R addResource(R resource) {
    resources.push(resource);
    return resource;
  }

  public int getRestPort() {
    return restPort;
  }

  /**
   * Completes when the node is closed, or fails when its log or storage is unusable. The process
   * must then exit.
   */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        logger.warn("Cannot release a resource of the master", e);
      }
    }
    termination.complete(null);
  }
}
