package dev.keelson.worker;

import com.google.common.collect.Sets;
import dev.keelson.columnar.StallMonitor;
import dev.keelson.execution.memory.MemoryManager;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.protocol.control.DirectoryUpdate;
import dev.keelson.protocol.control.HealthReport;
import dev.keelson.protocol.control.JobRetention;
import dev.keelson.protocol.control.MasterMessage;
import dev.keelson.protocol.control.Registration;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.control.WorkerMessage;
import dev.keelson.protocol.http.MetricsPage;
import dev.keelson.protocol.transport.ConnectionKind;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.Transport;
import dev.keelson.protocol.transport.TransportServer;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.storage.GuardedObjectStore;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.StorageMarker;
import dev.keelson.storage.throttling.BackpressureClient;
import dev.keelson.worker.batch.BatchRuntime;
import dev.keelson.worker.control.LeaderSession;
import dev.keelson.worker.control.ShutdownDrain;
import dev.keelson.worker.control.StallDetector;
import dev.keelson.worker.control.StorageCheck;
import dev.keelson.worker.control.WorkerStateFile;
import dev.keelson.worker.copy.TableCopyRuntime;
import dev.keelson.worker.health.HealthProber;
import dev.keelson.worker.publish.PublishRuntime;
import dev.keelson.worker.runtime.EventLoop;
import dev.keelson.worker.runtime.JobClassLoaders;
import dev.keelson.worker.runtime.LocalDisk;
import dev.keelson.worker.runtime.WorkerDirectory;
import dev.keelson.worker.runtime.WorkerServices;
import dev.keelson.worker.stream.StreamRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running worker. It keeps its tasks and its data while there is no leader. */
public final class WorkerNode implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(WorkerNode.class);
  private static final int CORES_PER_SHUFFLE_THREAD = 2;
  private static final int CORES_PER_STREAM_THREAD = 4;

  /** After a scan, its buffers would fill an eighth of a small worker's old generation. */
  private static final Duration IDLE_BUFFER_TIMEOUT = Duration.ofSeconds(1);

  private final Deque<AutoCloseable> resources;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final ObjectStores stores;
  private final WorkerServices services;
  private final LeaderSession session;
  private final ShutdownDrain drain;
  private final HealthProber healthProber;
  private final TableCopyRuntime copyRuntime;
  private final StreamRuntime streamRuntime;
  private final BatchRuntime batchRuntime;
  private final PublishRuntime publishRuntime;
  private final WorkerDescriptor descriptor;
  private @Nullable MonitoringServer monitoringServer;

  private WorkerNode(WorkerConfiguration configuration, Deque<AutoCloseable> resources)
      throws IOException {
    this.resources = resources;
    WorkerStateFile stateFile =
        addResource(
            new WorkerStateFile(
                configuration.directory(),
                configuration.credentials().clusterId(),
                configuration.nodeId()));
    stores = addResource(new ObjectStores());
    StorageCheck storageCheck =
        new StorageCheck(
            configuration.storageUri(),
            new StorageMarker(
                stores,
                configuration.storageUri(),
                configuration.credentials().clusterId(),
                termination));
    services =
        createServices(
            configuration,
            stateFile.getIncarnation(),
            new GuardedObjectStore(stores, storageCheck::guardAccess));
    StallDetector stallDetector =
        addResource(
            new StallDetector(
                services.eventLoop(), configuration.directory(), StallDetector.DEFAULT_TIMEOUT));
    services
        .dataTransport()
        .listThreads(ConnectionKind.STREAM)
        .forEach(stallDetector::monitorThread);
    session =
        new LeaderSession(
            configuration.nodeId(),
            configuration.credentials(),
            configuration.masters(),
            stateFile,
            storageCheck,
            stallDetector,
            services.stallMonitor(),
            services.workers().getFetchDelays(),
            services.eventLoop());
    drain = new ShutdownDrain(session, services.eventLoop());

    copyRuntime =
        addResource(
            new TableCopyRuntime(
                services,
                report ->
                    session.sendMessage(
                        WorkerMessage.newBuilder().setTableCopyReport(report).build())));
    streamRuntime =
        addResource(
            new StreamRuntime(
                services,
                report ->
                    session.sendMessage(
                        WorkerMessage.newBuilder().setStreamReport(report).build())));
    batchRuntime =
        addResource(
            new BatchRuntime(
                services.withLowPriority(),
                configuration.slotCount(),
                configuration.getMemoryBudget(),
                report ->
                    session.sendMessage(
                        WorkerMessage.newBuilder().setBatchReport(report).build())));
    healthProber =
        addResource(
            new HealthProber(
                services.dataTransport(),
                services.temporaryDirectory(),
                batchRuntime::getTransferredBytes));
    publishRuntime =
        addResource(
            new PublishRuntime(
                services,
                configuration.credentials().clusterId(),
                response ->
                    session.sendMessage(
                        WorkerMessage.newBuilder().setPublishResponse(response).build())));
    addResource(services.eventLoop());
    addResource(session);
    TransportServer server =
        addResource(
            services
                .dataTransport()
                .listen(
                    configuration.dataBindAddress(),
                    Map.of(
                        ConnectionKind.SHUFFLE,
                        batchRuntime.getShuffleAcceptor(),
                        ConnectionKind.STREAM,
                        streamRuntime.getConnectionAcceptor(),
                        ConnectionKind.ECHO,
                        HealthProber.getEchoAcceptor())));
    descriptor = createDescriptor(configuration, server.getPort(), stateFile.followsOrderlyStop());
    if (configuration.httpBindAddress().isPresent()) {
      monitoringServer =
          addResource(
              new MonitoringServer(
                  configuration.httpBindAddress().get(),
                  configuration.credentials(),
                  services.eventLoop(),
                  session::isRegistered,
                  this::addMetrics));
    }
    services.eventLoop().scheduleRepeatedly(IDLE_BUFFER_TIMEOUT, BufferPool::evictIdleBuffers);
    WorkerPageCache.startCache(services);
    session.startSession(new ControlHandler());
  }

  /**
   * Starts a worker, which then looks for the leader in the background.
   *
   * @throws IOException if the directory is not writable or an address cannot be bound
   */
  public static WorkerNode start(WorkerConfiguration configuration) throws IOException {
    Deque<AutoCloseable> resources = new ArrayDeque<>();
    try {
      return new WorkerNode(configuration, resources);
    } catch (IOException | RuntimeException e) {
      closeResources(resources);
      throw e;
    }
  }

  /** Fails if the worker's storage is not the cluster's. The process must then exit. */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  public WorkerDescriptor getDescriptor() {
    return descriptor;
  }

  /** Returns whether a leader has accepted this worker's registration. */
  public boolean isRegistered() {
    return session.isRegistered();
  }

  /** Returns the port of the metrics and health checks, if this worker serves them. */
  public Optional<Integer> getHttpPort() {
    return Optional.ofNullable(monitoringServer).map(MonitoringServer::getPort);
  }

  private void addMetrics(MetricsPage page) {
    page.addCounter(
        "keelson_storage_throttled_requests_total",
        "S3 requests that the server has throttled",
        Map.of(),
        BackpressureClient.getThrottledCount());
    page.addGauge(
        "keelson_worker_registered",
        "1 if a leader has this worker's state",
        isRegistered() ? 1 : 0);
    page.addGauge(
        "keelson_worker_task_memory_bytes",
        "Operator memory that is reserved",
        services.memoryManager().getReservedBytes());
    page.addGauge(
        "keelson_worker_task_memory_limit_bytes",
        "Operator memory of all slots",
        services.memoryManager().getCapacityBytes());
    WorkerPageCache.addMetrics(page);
    batchRuntime.addMetrics(page);
  }

  private WorkerServices createServices(
      WorkerConfiguration configuration, long incarnation, ObjectStore objectStores)
      throws IOException {
    Path temporaryDirectory = configuration.directory().resolve("temporary");
    LocalDisk.prepareEmptyDirectory(temporaryDirectory);

    ConnectorContext connectorContext =
        new ConnectorContext(objectStores, configuration.storageUri(), configuration.environment());
    // Each I/O thread keeps its own direct buffers.
    int coreCount = Math.min(configuration.slotCount(), Runtime.getRuntime().availableProcessors());
    return new WorkerServices(
        configuration.nodeId(),
        incarnation,
        configuration.directory(),
        temporaryDirectory,
        new EventLoop("worker-events"),
        addResource(
            new StallMonitor(
                StallMonitor.DEFAULT_TIMEOUT,
                stall ->
                    logger.warn(
                        "{}; its threads:{}", stall.error().getMessage(), stall.threadStacks()))),
        new WorkerDirectory(),
        addResource(
            new Transport(
                configuration.credentials(),
                configuration.nodeId(),
                "worker-data",
                Math.ceilDiv(coreCount, CORES_PER_SHUFFLE_THREAD),
                // The shuffle threads block on the disk, which must not delay barriers and probes.
                Map.of(
                    ConnectionKind.STREAM,
                    Math.ceilDiv(coreCount, CORES_PER_STREAM_THREAD),
                    ConnectionKind.ECHO,
                    1))),
        connectorContext,
        new ConnectorRegistry(connectorContext),
        new MemoryManager(
            configuration.getMemoryBudget().getReservableBytes(), configuration.slotCount()),
        new JobClassLoaders(objectStores));
  }

  private WorkerDescriptor createDescriptor(
      WorkerConfiguration configuration, int dataPort, boolean followsOrderlyStop)
      throws IOException {
    Path hostMarker =
        Files.createFile(services.temporaryDirectory().resolve("host-" + UUID.randomUUID()));
    NodeAddress dataAddress =
        configuration
            .advertisedAddress()
            .orElse(new NodeAddress(configuration.dataBindAddress().host(), dataPort));
    return WorkerDescriptor.newBuilder()
        .setWorkerId(configuration.nodeId())
        .setIncarnation(services.incarnation())
        .setFollowsOrderlyStop(followsOrderlyStop)
        .setHostMarkerPath(hostMarker.toAbsolutePath().toString())
        .setRack(configuration.rack())
        .setDataAddress(dataAddress.toString())
        .setSlotCount(configuration.slotCount())
        .setTaskMemoryBytes(configuration.getMemoryBudget().getReservableBytes())
        .build();
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  /**
   * Waits at most {@code timeout} until the leader has moved this worker's tasks and needed outputs
   * to other workers. The caller then invokes {@link #close}.
   */
  public void drainWorker(Duration timeout) {
    if (timeout.isPositive() && !isExitRequestedByCode()) {
      drain.drainWorker(
          timeout, () -> batchRuntime.hasWork() || !streamRuntime.getState().isEmpty());
    }
  }

  /** Stops the tasks and closes all connections. The outputs stay on disk. */
  @Override
  public synchronized void close() {
    if (!resources.isEmpty() && !isExitRequestedByCode()) {
      session.announceStop();
    }
    closeResources(resources);
  }

  /** A signal does not call {@link Runtime#exit}. A call by user code is a crash of its task. */
  private static boolean isExitRequestedByCode() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(
            frame ->
                frame.getClassName().equals(Runtime.class.getName())
                    && frame.getMethodName().equals("exit"));
  }

  private static void closeResources(Deque<AutoCloseable> resources) {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        logger.warn("Cannot close a part of the worker", e);
      }
    }
  }

  /** Routes the leader's messages to the runtimes. */
  private final class ControlHandler implements LeaderSession.Handler {
    @Override
    public Registration createRegistration() {
      // Planning reports invalid keys, and a task may send this worker's first request during a
      // renewal.
      stores.assumeAuthenticated();
      copyRuntime.cancelAllCopies();
      services.workers().clearIndexes();
      publishRuntime.stopPublishers();
      Registration.Builder registration = Registration.newBuilder();
      drain.findRequest().ifPresent(registration::setDrainRequest);
      return registration
          .setWorker(descriptor)
          .setBatchState(batchRuntime.createState())
          .addAllStreamState(streamRuntime.getState())
          .addAllLocalStateJobIds(streamRuntime.getLocalStateJobIds())
          .setKnownWorkerCount(services.workers().listAliveWorkers().size())
          .build();
    }

    @Override
    public void handleMessage(MasterMessage message) {
      switch (message.getKindCase()) {
        case DIRECTORY_UPDATE -> updateDirectory(message.getDirectoryUpdate());
        case TABLE_COPY_COMMAND -> copyRuntime.handleCommand(message.getTableCopyCommand());
        case BATCH_COMMAND -> batchRuntime.handleCommand(message.getBatchCommand());
        case STREAM_COMMAND -> streamRuntime.handleCommand(message.getStreamCommand());
        case PUBLISH_COMMAND ->
            publishRuntime.handleCommand(message.getEpoch(), message.getPublishCommand());
        case IS_DRAINED -> drain.markDrained();
        case HEALTH_PROBE ->
            healthProber.startProbe(message.getHealthProbe(), this::sendHealthReport);
        case JOB_RETENTION -> removeJobs(message.getJobRetention());
        default -> logger.debug("Ignoring a message of kind {}", message.getKindCase());
      }
    }

    private void sendHealthReport(HealthReport report) {
      services
          .eventLoop()
          .execute(
              () ->
                  session.sendMessage(WorkerMessage.newBuilder().setHealthReport(report).build()));
    }

    private void updateDirectory(DirectoryUpdate update) {
      WorkerDirectory workers = services.workers();
      boolean followsRegistration = workers.getWorkerCount() == 0;
      workers.applyUpdate(update);
      if (followsRegistration) {
        services
            .eventLoop()
            .scheduleOnce(workers.getPeerTimeout(), workers::suspectUnlistedWorkers);
      }
    }

    private void removeJobs(JobRetention retention) {
      Set<String> jobIds = Set.copyOf(retention.getEndedJobIdsList());
      batchRuntime.removeJobs(
          Sets.union(jobIds, Set.copyOf(retention.getEndedBackfillJobIdsList())));
      jobIds.forEach(streamRuntime::removeJob);
      jobIds.forEach(services.classLoaders()::removeJob);
    }
  }
}
