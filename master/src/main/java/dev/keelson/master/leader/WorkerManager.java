package dev.keelson.master.leader;

import com.google.common.collect.Sets;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.master.commit.CommitCoordinator;
import dev.keelson.master.membership.Member;
import dev.keelson.master.membership.Membership;
import dev.keelson.master.scheduler.BatchScheduler;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.master.stream.StreamCoordinator;
import dev.keelson.planner.ClusterShape;
import dev.keelson.protocol.control.AttemptFailure;
import dev.keelson.protocol.control.BatchReport;
import dev.keelson.protocol.control.Heartbeat;
import dev.keelson.protocol.control.PublishResponse;
import dev.keelson.protocol.control.Registration;
import dev.keelson.protocol.control.StreamReport;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.control.WorkerMessage;
import dev.keelson.protocol.control.WorkerState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Turns the workers' messages into events of the failure detector, the batch scheduler and the
 * stream and commit coordinators. Only the event loop calls it.
 */
public final class WorkerManager {
  private final EventLoop loop;
  private final ReplicatedState state;
  private final Membership membership;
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
  // The ALIVE workers that the stream and commit coordinators already treat as SUSPECT.
  private final Set<String> silentWorkerIds = new HashSet<>();
  // The last logged cause of each worker's refusal or stall.
  private final Map<String, String> lastProblemsByWorkerId = new HashMap<>();
  private long nextTickMillis;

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
    this.membership = machines.membership();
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
  }

  WorkerLog getWorkerLog() {
    return workerLog;
  }

  TableCopyTracker getTableCopies() {
    return tableCopies;
  }

  private List<String> listAvailableWorkerIds() {
    return membership.getMembers().stream()
        .filter(member -> member.state() == WorkerState.ALIVE && !isDraining(member))
        .map(Member::getWorkerId)
        .filter(sessions::hasSession)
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
      scheduler.markWorkerStopping(session.workerIndex);
      coordinator.handleWorkerStop(connection.getPeerId(), loop.getNowMillis());
    } else if (message.hasTableCopyReport()) {
      tableCopies.handleReport(message.getTableCopyReport());
    } else if (message.hasBatchReport()) {
      message
          .getBatchReport()
          .getFailuresList()
          .forEach(failure -> failureListener.accept(connection.getPeerId(), failure));
      readerWarnings.logBatchReport(message.getBatchReport());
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
    Optional<Member> previous = membership.findMember(worker.getWorkerId());
    Optional<Member> registered =
        worker.getWorkerId().equals(connection.getPeerId())
            ? membership.registerWorker(worker, loop.getNowMillis())
            : Optional.empty();
    if (registered.isEmpty()) {
      refuseRegistration(connection, worker, previous);
      return;
    }
    Member member = registered.get();
    workerLog.updateWorker(member);
    lastProblemsByWorkerId.remove(worker.getWorkerId());
    silentWorkerIds.remove(worker.getWorkerId());
    tableCopies.abandonCopies(worker.getWorkerId());
    if (previous.isPresent()) {
      boolean hasRestarted =
          previous.get().descriptor().getIncarnation() != worker.getIncarnation();
      recordEvent(member, "INFO", hasRestarted ? "has restarted" : "has reconnected");
    }
    sessions.addDirectoryChange(member);
    sessions.openSession(member, connection, membership.getMembers());
    List<String> endedJobIds =
        listJobIds(registration)
            .distinct()
            .filter(jobId -> !state.getJobs().isJobLive(jobId))
            .toList();
    if (!endedJobIds.isEmpty()) {
      sessions.sendEndedJobs(member.index(), endedJobIds);
      endedJobListener.accept(endedJobIds);
    }
    readerWarnings.logBatchReport(registration.getBatchState());
    registration.getStreamStateList().forEach(readerWarnings::logStreamReport);
    scheduler.registerWorker(member, registration);
    coordinator.handleRegistration(worker, registration.getStreamStateList(), loop.getNowMillis());
    streamLoop.execute(
        () -> commits.handleRegistration(worker.getWorkerId(), worker.getIncarnation()));
    updateDraining(member);
  }

  private void refuseRegistration(
      WorkerChannel connection, WorkerDescriptor worker, Optional<Member> previous) {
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

  private void recordProblem(Member member, String predicate) {
    if (!predicate.equals(lastProblemsByWorkerId.put(member.getWorkerId(), predicate))) {
      recordEvent(member, "WARN", predicate);
    }
  }

  private static Stream<String> listJobIds(Registration registration) {
    BatchReport batchState = registration.getBatchState();
    return Stream.of(
            batchState.getStatusesList().stream()
                .map(status -> status.getAttempt().getStage().getJobId()),
            batchState.getResultsList().stream()
                .map(result -> result.getAttempt().getStage().getJobId()),
            registration.getStreamStateList().stream()
                .map(report -> report.getExecution().getJobId()),
            registration.getLocalStateJobIdsList().stream())
        .flatMap(jobIds -> jobIds);
  }

  public void handleHeartbeat(Heartbeat heartbeat) {
    if (!heartbeat.getStallCause().isEmpty()) {
      membership
          .findMember(heartbeat.getWorkerId())
          .ifPresent(member -> recordProblem(member, "is stalled: " + heartbeat.getStallCause()));
      return;
    }
    membership
        .recordHeartbeat(heartbeat.getWorkerId(), heartbeat.getIncarnation(), loop.getNowMillis())
        .ifPresent(this::applyChange);
  }

  void handleDisconnection(WorkerChannel connection) {
    if (sessions.findSession(connection) == null) {
      return;
    }
    WorkerDescriptor worker =
        membership.findMember(connection.getPeerId()).orElseThrow().descriptor();
    sessions.closeSession(worker.getWorkerId());
    streamLoop.execute(() -> commits.handleDisconnection(worker.getWorkerId()));
    coordinator.handleDisconnection(worker.getWorkerId(), loop.getNowMillis());
    membership
        .recordDisconnection(worker.getWorkerId(), worker.getIncarnation(), loop.getNowMillis())
        .ifPresent(this::applyChange);
    tableCopies.abandonCopies(worker.getWorkerId());
    exitProbe.accept(worker, () -> loop.execute(() -> handleExit(worker)));
  }

  private void handleExit(WorkerDescriptor worker) {
    membership
        .recordRefusedConnection(worker.getWorkerId(), worker.getIncarnation(), loop.getNowMillis())
        .ifPresent(this::applyChange);
  }

  void advanceTime(long nowMillis) {
    if (nowMillis >= nextTickMillis) {
      nextTickMillis = nowMillis + Membership.TICK_INTERVAL_MILLIS / 2;
      membership.advanceTime(nowMillis).forEach(this::applyChange);
      workerLog.advanceTime(nowMillis);
      updateSilentWorkers();
      sessions.setSuspectTimeout(membership.getSuspectTimeoutMillis());
      scheduler.setOverloadDelayMillis(membership.getOverloadDelayMillis());
      for (Member member : membership.getMembers()) {
        sessions.setWorkerExcluded(member, scheduler.isWorkerExcluded(member.index()));
      }
    }
    sessions.broadcastDirectoryChanges(nowMillis);
  }

  private void updateSilentWorkers() {
    Set<String> currentIds = new LinkedHashSet<>(membership.listSilentWorkerIds());
    Sets.difference(silentWorkerIds, currentIds)
        .forEach(workerId -> notifyCoordinators(workerId, WorkerState.ALIVE));
    Sets.difference(currentIds, silentWorkerIds)
        .forEach(workerId -> notifyCoordinators(workerId, WorkerState.SUSPECT));
    silentWorkerIds.clear();
    silentWorkerIds.addAll(currentIds);
  }

  private void notifyCoordinators(String workerId, WorkerState workerState) {
    streamLoop.execute(() -> commits.handleWorkerState(workerId, workerState));
    coordinator.handleWorkerState(workerId, workerState, loop.getNowMillis());
  }

  private void applyChange(Member member) {
    recordEvent(
        member,
        member.state() == WorkerState.ALIVE || isDraining(member) ? "INFO" : "WARN",
        "is " + member.state() + (member.hasExited() ? ": its process has ended" : ""));
    if (member.state() != WorkerState.ALIVE) {
      tableCopies.abandonCopies(member.getWorkerId());
    }
    if (member.state() == WorkerState.LOST) {
      sessions.closeSession(member.getWorkerId());
      workerLog.updateWorker(member);
    }
    sessions.addDirectoryChange(member);
    scheduler.updateWorker(member);
    silentWorkerIds.remove(member.getWorkerId());
    notifyCoordinators(member.getWorkerId(), member.state());
  }

  private void recordEvent(Member member, String level, String predicate) {
    timeline.addEntry(
        loop.getNowMillis(),
        level,
        "Worker %s in rack %s %s"
            .formatted(member.getWorkerId(), member.descriptor().getRack(), predicate));
  }

  public List<Member> listMembers() {
    return membership.getMembers();
  }

  public Optional<Member> findMember(String workerId) {
    return membership.findMember(workerId);
  }

  /** Applies the log's drain request for the worker's current incarnation, or its absence. */
  public void updateDraining(Member member) {
    boolean isDraining = isDraining(member);
    streamLoop.execute(() -> commits.setWorkerDraining(member.getWorkerId(), isDraining));
    coordinator.setWorkerDraining(member.getWorkerId(), isDraining);
    if (isDraining) {
      scheduler.drainWorker(member.index());
      recordEvent(member, "INFO", "is draining");
    }
  }

  private boolean isDraining(Member member) {
    return state
        .getWorkers()
        .isWorkerDraining(member.getWorkerId(), member.descriptor().getIncarnation());
  }

  /** Returns nothing while no worker has registered or more are about to. */
  Optional<ClusterShape> findClusterShape() {
    List<WorkerDescriptor> workers =
        membership.getMembers().stream()
            .filter(member -> member.state() != WorkerState.LOST && !isDraining(member))
            .map(Member::descriptor)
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
                .orElse(0)));
  }

  public List<NodeStatus> listWorkers() {
    return Stream.concat(
            listMembers().stream().map(this::createStatus),
            workerLog.listUnregisteredWorkers().stream())
        .toList();
  }

  public NodeStatus createStatus(Member member) {
    WorkerDescriptor worker = member.descriptor();
    int streamTaskCount = coordinator.getReservedSlotCount(worker.getWorkerId());
    String stateName = member.state().name();
    if (member.state() == WorkerState.ALIVE && isDraining(member)) {
      stateName =
          scheduler.isWorkerDrained(member.index()) && streamTaskCount == 0
              ? "DRAINED"
              : "DRAINING";
    } else if (member.state() == WorkerState.LOST && isDraining(member)) {
      stateName = "REMOVED";
    } else if (member.state() == WorkerState.ALIVE && scheduler.isWorkerExcluded(member.index())) {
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
        scheduler.getAttemptCount(member.index()) + streamTaskCount);
  }
}
