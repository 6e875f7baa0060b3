package dev.keelson.master.leader;

import dev.keelson.api.client.NodeStatus;
import dev.keelson.master.commit.CommitCoordinator;
import dev.keelson.master.membership.Lifecycle;
import dev.keelson.master.membership.SlowWorkerDetector;
import dev.keelson.master.membership.WorkerRegistry;
import dev.keelson.master.membership.WorkerStatus;
import dev.keelson.master.scheduler.BatchScheduler;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.master.stream.StreamCoordinator;
import dev.keelson.planner.ClusterShape;
import dev.keelson.protocol.control.AttemptFailure;
import dev.keelson.protocol.control.BatchReport;
import dev.keelson.protocol.control.DrainRequest;
import dev.keelson.protocol.control.FetchDelay;
import dev.keelson.protocol.control.Heartbeat;
import dev.keelson.protocol.control.MasterMessage;
import dev.keelson.protocol.control.PublishResponse;
import dev.keelson.protocol.control.Registration;
import dev.keelson.protocol.control.StreamReport;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.control.WorkerMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Turns the workers' messages into events of the worker registry, the batch scheduler and the
 * stream and commit coordinators, and passes the changes of the registry to the others. Only the
 * event loop calls it.
 */
public final class WorkerManager {
  private static final long LAG_CHECK_INTERVAL_MILLIS = 1_000;
  private static final long MIN_LATE_COMMIT_MILLIS = 3_000;

  private final EventLoop loop;
  private final ReplicatedState state;
  private final WorkerRegistry registry;
  private final SlowWorkerDetector slowWorkers;
  private final WorkerSessions sessions;
  private final BatchScheduler scheduler;
  private final StreamCoordinator coordinator;
  private final EventLoop streamLoop;
  private final CommitCoordinator commits;
  private final ClusterTimeline timeline;
  private final WorkerLog workerLog;
  private final ReaderWarningLog readerWarnings;
  private final BiConsumer<String, AttemptFailure> failureListener;
  private final Consumer<List<String>> endedJobListener;
  private final BiConsumer<WorkerDescriptor, Runnable> exitProbe;
  private final TableCopyTracker tableCopies;

  // The last logged cause of each worker's refusal or stall.
  private final Map<String, String> lastProblemsByWorkerId = new HashMap<>();
  // The workers that wait for the reply to their drain request.
  private final Set<String> terminatingWorkerIds = new LinkedHashSet<>();
  private long nextTickMillis;
  private long nextLagCheckMillis;

  WorkerManager(
      StateMachines machines,
      ReplicatedState state,
      WorkerLog workerLog,
      ReaderWarningLog readerWarnings,
      ClusterTimeline timeline,
      BiConsumer<String, AttemptFailure> failureListener,
      Consumer<List<String>> endedJobListener,
      BiConsumer<WorkerDescriptor, Runnable> exitProbe) {
    this.endedJobListener = endedJobListener;
    this.failureListener = failureListener;
    this.loop = machines.loop();
    this.registry = machines.registry();
    this.slowWorkers = machines.slowWorkers();
    this.sessions = machines.sessions();
    this.scheduler = machines.scheduler();
    this.coordinator = machines.coordinator();
    this.streamLoop = machines.streamLoop();
    this.commits = machines.commits();
    this.state = state;
    this.timeline = timeline;
    this.workerLog = workerLog;
    this.readerWarnings = readerWarnings;
    this.exitProbe = exitProbe;
    tableCopies =
        new TableCopyTracker(this::listAvailableWorkerIds, sessions::sendWithoutDirectory);
    registry.addListener(new StatusListener());
  }

  WorkerLog getWorkerLog() {
    return workerLog;
  }

  TableCopyTracker getTableCopies() {
    return tableCopies;
  }

  /** Includes excluded workers only if there is no other. */
  private List<String> listAvailableWorkerIds() {
    List<WorkerStatus> workers = registry.listStatuses();
    boolean hasAvailableWorker = workers.stream().anyMatch(WorkerStatus::isAvailable);
    return workers.stream()
        .filter(
            status ->
                hasAvailableWorker ? status.isAvailable() : status.isAlive() && !status.isLeaving())
        .map(WorkerStatus::getWorkerId)
        .toList();
  }

  void handleControlMessage(WorkerChannel connection, WorkerMessage message) {
    if (message.hasRegistration()) {
      registerWorker(connection, message.getRegistration());
      return;
    }
    WorkerSessions.Session session = sessions.findSession(connection);
    if (session == null) {
      connection.close();
    } else if (message.getIsStopping()) {
      registry.advanceLifecycle(connection.getPeerId(), Lifecycle.STOPPED);
    } else if (message.hasDrainRequest()) {
      startDrain(connection.getPeerId(), message.getDrainRequest());
    } else if (message.hasHealthReport()) {
      slowWorkers.handleReport(connection.getPeerId(), message.getHealthReport());
    } else if (message.hasTableCopyReport()) {
      tableCopies.handleReport(message.getTableCopyReport());
    } else if (message.hasBatchReport()) {
      message
          .getBatchReport()
          .getFailuresList()
          .forEach(failure -> failureListener.accept(connection.getPeerId(), failure));
      readerWarnings.logBatchReport(message.getBatchReport());
      scheduler.setTime(loop.getNowMillis());
      scheduler.applyReport(session.workerIndex, message.getBatchReport());
    } else if (message.hasStreamReport()) {
      handleStreamReport(connection, message.getStreamReport());
    } else if (message.hasPublishResponse()) {
      handlePublishResponse(message.getPublishResponse());
    }
  }

  /** Thread-safe. */
  void handlePublishResponse(PublishResponse response) {
    streamLoop.execute(() -> commits.handleResponse(response, loop.getNowMillis()));
  }

  /** Thread-safe. Ignores a connection that a later registration has replaced. */
  void handleStreamReport(WorkerChannel connection, StreamReport report) {
    if (sessions.findSession(connection) != null) {
      readerWarnings.logStreamReport(report);
      coordinator.handleReport(connection.getPeerId(), report, loop.getNowMillis());
    }
  }

  private void registerWorker(WorkerChannel connection, Registration registration) {
    WorkerDescriptor worker = registration.getWorker();
    Optional<WorkerStatus> previous = registry.findStatus(worker.getWorkerId());
    Optional<WorkerStatus> registered =
        worker.getWorkerId().equals(connection.getPeerId())
            ? registry.registerWorker(worker, getLoggedLifecycle(worker), loop.getNowMillis())
            : Optional.empty();
    if (registered.isEmpty()) {
      refuseRegistration(connection, worker, previous);
      return;
    }
    WorkerStatus status = registered.get();
    previous.ifPresent(
        known ->
            recordEvent(
                status,
                "INFO",
                known.hasIncarnationOf(worker) ? "has reconnected" : "has restarted"));
    workerLog.recordRegistration(worker);
    lastProblemsByWorkerId.remove(worker.getWorkerId());
    tableCopies.abandonCopies(worker.getWorkerId());
    sessions.addDirectoryChange(status);
    sessions.openSession(status, connection, registry.listStatuses());
    List<String> endedJobIds =
        listJobIds(registration)
            .distinct()
            .filter(
                jobId ->
                    !coordinator.hasJob(jobId)
                        && !scheduler.hasJob(jobId)
                        && !state.getJobs().isJobLive(jobId))
            .toList();
    if (!endedJobIds.isEmpty()) {
      sessions.sendEndedJobs(status.index(), endedJobIds);
      endedJobListener.accept(endedJobIds);
    }
    List<String> endedBackfillJobIds =
        listBatchJobIds(registration.getBatchState())
            .distinct()
            .filter(
                jobId ->
                    coordinator.hasJob(jobId)
                        && !scheduler.hasJob(jobId)
                        && state
                            .getJobs()
                            .findJob(jobId)
                            .filter(JobRecords::hasBatchTasks)
                            .isEmpty())
            .toList();
    if (!endedBackfillJobIds.isEmpty()) {
      sessions.sendEndedBackfills(status.index(), endedBackfillJobIds);
    }
    readerWarnings.logBatchReport(registration.getBatchState());
    registration.getStreamStateList().forEach(readerWarnings::logStreamReport);
    scheduler.registerWorker(status, registration);
    coordinator.handleRegistration(status, registration.getStreamStateList(), loop.getNowMillis());
    streamLoop.execute(() -> commits.handleRegistration(status));
    if (registration.hasDrainRequest()) {
      startDrain(worker.getWorkerId(), registration.getDrainRequest());
    }
  }

  private void startDrain(String workerId, DrainRequest request) {
    registry.recordTermination(workerId, loop.getNowMillis() + request.getTimeoutMillis());
    terminatingWorkerIds.add(workerId);
  }

  /**
   * Returns whether the worker's drain request is now answered, or has ended with its connection.
   */
  private boolean tryFinishDrain(String workerId) {
    WorkerStatus status = registry.findStatus(workerId).orElse(null);
    if (status == null
        || status.lifecycle() != Lifecycle.TERMINATING
        || !status.liveness().isConnected()) {
      return true;
    }
    boolean isDrained =
        scheduler.isWorkerDrained(status.index())
            && !tableCopies.hasCopies(workerId)
            // Stream tasks that have no other worker to move to would stay until the deadline.
            && (coordinator.getReservedSlotCount(workerId) == 0
                || listAvailableWorkerIds().isEmpty());
    if (isDrained) {
      sessions.sendWithoutDirectory(workerId, MasterMessage.newBuilder().setIsDrained(true));
    }
    return isDrained;
  }

  private void refuseRegistration(
      WorkerChannel connection, WorkerDescriptor worker, Optional<WorkerStatus> previous) {
    if (previous.isEmpty() || !worker.getWorkerId().equals(connection.getPeerId())) {
      connection.close();
      return;
    }
    WorkerDescriptor other = previous.get().descriptor();
    String cause =
        "the process at %s has registered with the same id and a higher incarnation (%d, not %d); stop it, or give each worker its own id"
            .formatted(other.getDataAddress(), other.getIncarnation(), worker.getIncarnation());
    recordProblem(previous.get(), "is refused at %s: %s".formatted(worker.getDataAddress(), cause));
    sessions.sendRefusal(connection, cause);
  }

  private void recordProblem(WorkerStatus status, String predicate) {
    if (!predicate.equals(lastProblemsByWorkerId.put(status.getWorkerId(), predicate))) {
      recordEvent(status, "WARN", predicate);
    }
  }

  private static Stream<String> listBatchJobIds(BatchReport state) {
    return Stream.of(
            state.getStatusesList().stream().map(status -> status.getAttempt().getStage()),
            state.getResultsList().stream().map(result -> result.getAttempt().getStage()),
            state.getSubscriptionsList().stream().map(owned -> owned.getSubscription().getStage()))
        .flatMap(stages -> stages.map(stage -> stage.getJobId()));
  }

  private static Stream<String> listJobIds(Registration registration) {
    return Stream.of(
            listBatchJobIds(registration.getBatchState()),
            registration.getStreamStateList().stream()
                .map(report -> report.getExecution().getJobId()),
            registration.getLocalStateJobIdsList().stream())
        .flatMap(jobIds -> jobIds);
  }

  public void handleHeartbeat(Heartbeat heartbeat) {
    for (FetchDelay delay : heartbeat.getFetchDelaysList()) {
      slowWorkers.recordDelay(heartbeat.getWorkerId(), delay.getDelayMillis());
      slowWorkers.recordDelay(delay.getSourceWorkerId(), delay.getDelayMillis());
    }
    if (!heartbeat.getStallCause().isEmpty()) {
      registry
          .findStatus(heartbeat.getWorkerId())
          .ifPresent(status -> recordProblem(status, "is stalled: " + heartbeat.getStallCause()));
      return;
    }
    registry.recordHungOperation(heartbeat.getWorkerId(), heartbeat.getHungOperation());
    registry.recordHeartbeat(
        heartbeat.getWorkerId(), heartbeat.getIncarnation(), loop.getNowMillis());
  }

  void handleDisconnection(WorkerChannel connection) {
    if (sessions.findSession(connection) == null) {
      return;
    }
    WorkerDescriptor worker =
        registry.findStatus(connection.getPeerId()).orElseThrow().descriptor();
    sessions.closeSession(worker.getWorkerId());

    registry.recordDisconnection(
        worker.getWorkerId(), worker.getIncarnation(), loop.getNowMillis());
    exitProbe.accept(worker, () -> loop.execute(() -> handleExit(worker)));
  }

  private void handleExit(WorkerDescriptor worker) {
    registry.recordRefusedConnection(
        worker.getWorkerId(), worker.getIncarnation(), loop.getNowMillis());
  }

  void advanceTime(long nowMillis) {
    if (nowMillis >= nextTickMillis) {
      nextTickMillis = nowMillis + WorkerRegistry.TICK_INTERVAL_MILLIS / 2;
      registry.advanceTime(nowMillis);
      slowWorkers.advanceTime(nowMillis);
      workerLog.advanceTime(nowMillis);
      terminatingWorkerIds.removeIf(this::tryFinishDrain);
      sessions.setSuspectTimeout(registry.getSuspectTimeoutMillis());
      scheduler.setOverloadDelayMillis(registry.getOverloadDelayMillis());
    }
    if (nowMillis >= nextLagCheckMillis) {
      nextLagCheckMillis = nowMillis + LAG_CHECK_INTERVAL_MILLIS;
      streamLoop.execute(() -> probeLaggingWorkers(nowMillis));
    }
    sessions.broadcastDirectoryChanges(nowMillis);
    sessions.sendEndedQueries(nowMillis);
  }

  /** Runs on the stream loop. */
  private void probeLaggingWorkers(long nowMillis) {
    List<String> workerIds = new ArrayList<>(coordinator.listLaggingWorkerIds(nowMillis));
    workerIds.addAll(
        commits.listPublishingWorkerIds(
            workerIds.isEmpty() ? nowMillis - MIN_LATE_COMMIT_MILLIS : nowMillis));
    loop.executeLazily(() -> workerIds.forEach(slowWorkers::requestProbe));
  }

  /** Passes each status to all components that place work, in the same order. */
  private final class StatusListener implements WorkerRegistry.Listener {
    @Override
    public void handleStatusChange(WorkerStatus previous, WorkerStatus current) {
      recordEvents(previous, current);
      if (!current.isAlive() || current.lifecycle() == Lifecycle.STOPPED) {
        tableCopies.abandonCopies(current.getWorkerId());
      }
      if (current.isLost() && !previous.isLost()) {
        sessions.closeSession(current.getWorkerId());
        workerLog.recordLoss(current, loop.getNowMillis());
      }
      sessions.addDirectoryChange(previous, current);
      scheduler.updateWorker(current);
      streamLoop.execute(() -> commits.updateWorker(current));
      coordinator.updateWorker(current);
    }

    @Override
    public void handleRemoval(WorkerStatus status) {
      lastProblemsByWorkerId.remove(status.getWorkerId());
      scheduler.removeWorker(status.index());
      coordinator.removeWorker(status.getWorkerId());
    }
  }

  private void recordEvents(WorkerStatus previous, WorkerStatus current) {
    boolean hasExited = current.liveness().hasExited();
    if (previous.getState() != current.getState() || previous.liveness().hasExited() != hasExited) {
      recordEvent(
          current,
          current.isAlive() || current.isLeaving() ? "INFO" : "WARN",
          "is " + current.getState() + (hasExited ? ": its process has ended" : ""));
    }
    if (previous.lifecycle() != current.lifecycle() && current.lifecycle() != Lifecycle.STOPPED) {
      recordEvent(current, "INFO", "is draining");
    }
    if (previous.isExcluded() != current.isExcluded()) {
      current
          .exclusion()
          .ifPresentOrElse(
              exclusion -> recordEvent(current, "WARN", "is excluded: " + exclusion.reason()),
              () -> recordEvent(current, "INFO", "is no longer excluded"));
    }
  }

  private void recordEvent(WorkerStatus status, String level, String predicate) {
    timeline.addEntry(
        loop.getNowMillis(),
        level,
        "Worker %s in rack %s %s"
            .formatted(status.getWorkerId(), status.descriptor().getRack(), predicate));
  }

  public List<WorkerStatus> listStatuses() {
    return registry.listStatuses();
  }

  public Optional<WorkerStatus> findStatus(String workerId) {
    return registry.findStatus(workerId);
  }

  /** Applies the log's drain request for the worker's current incarnation, if there is one. */
  public void applyLoggedDrain(String workerId) {
    registry
        .findStatus(workerId)
        .ifPresent(
            status -> registry.advanceLifecycle(workerId, getLoggedLifecycle(status.descriptor())));
  }

  private Lifecycle getLoggedLifecycle(WorkerDescriptor worker) {
    return state.getWorkers().isWorkerDraining(worker.getWorkerId(), worker.getIncarnation())
        ? Lifecycle.DRAINING
        : Lifecycle.ACTIVE;
  }

  /** Returns nothing while no worker has registered or more are about to. */
  Optional<ClusterShape> findClusterShape() {
    List<WorkerDescriptor> workers =
        registry.listStatuses().stream()
            .filter(status -> !status.isLost() && !status.isLeaving())
            .map(WorkerStatus::descriptor)
            .toList();
    if (workers.isEmpty() || scheduler.isAwaitingRegistrations()) {
      return Optional.empty();
    }
    return Optional.of(
        new ClusterShape(
            workers.size(),
            workers.stream().mapToInt(WorkerDescriptor::getSlotCount).sum(),
            workers.stream()
                .mapToLong(
                    worker -> worker.getTaskMemoryBytes() / Math.max(1, worker.getSlotCount()))
                .min()
                .orElse(0),
            scheduler.getByteSeconds()));
  }

  public List<NodeStatus> listWorkers() {
    return Stream.concat(
            listStatuses().stream().filter(status -> !status.isLost()).map(this::createNodeStatus),
            workerLog.listUnregisteredWorkers().stream())
        .toList();
  }

  private NodeStatus createNodeStatus(WorkerStatus status) {
    WorkerDescriptor worker = status.descriptor();
    int streamTaskCount = coordinator.getReservedSlotCount(worker.getWorkerId());
    String stateName = status.getState().name();
    if (status.isAlive() && status.isLeaving()) {
      stateName =
          scheduler.isWorkerDrained(status.index())
                  && streamTaskCount == 0
                  && !tableCopies.hasCopies(worker.getWorkerId())
              ? "DRAINED"
              : "DRAINING";
    } else if (status.isLeaving()
        && (status.liveness().hasExited() || status.lifecycle() == Lifecycle.STOPPED)) {
      stateName = "REMOVED";
    } else if (status.isAlive() && status.isExcluded()) {
      stateName = "EXCLUDED";
    }
    return new NodeStatus(
        worker.getWorkerId(),
        NodeStatus.WORKER_ROLE,
        worker.getRack(),
        worker.getDataAddress(),
        stateName,
        false,
        worker.getSlotCount(),
        scheduler.getAttemptCount(status.index()) + streamTaskCount);
  }
}
