package dev.keelson.master.simulator;

import dev.keelson.master.membership.Member;
import dev.keelson.master.membership.Membership;
import dev.keelson.master.membership.MembershipSettings;
import dev.keelson.master.scheduler.BatchScheduler;
import dev.keelson.master.scheduler.JobProgress;
import dev.keelson.master.scheduler.SchedulerCommand;
import dev.keelson.protocol.control.BatchCommand;
import dev.keelson.protocol.control.BatchReport;
import dev.keelson.protocol.control.Registration;
import dev.keelson.protocol.control.SchedulerDecision;
import dev.keelson.protocol.control.WorkerState;
import dev.keelson.protocol.plan.PlanStep;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Hosts the real failure detector and scheduler for one epoch, on a skewed clock. */
final class SimulatedLeader extends SimulatedProcess {
  // The leader schedules between a disconnection and the probe that shows it to be a crash.
  private static final long EXIT_PROBE_MILLIS = 50;
  private static final long LOG_COMMIT_MILLIS = 5;

  final long epoch;
  private final long clockOffsetMillis;
  private final double clockRate;
  private final Membership membership;
  private final BatchScheduler scheduler;
  private final Map<Integer, Connection> connections = new LinkedHashMap<>();
  private final List<SimulatedHost> hosts = new ArrayList<>();
  private final BitSet aliveWorkers = new BitSet();
  private boolean isScheduleRequested;

  SimulatedLeader(SimulatedCluster cluster, long epoch) {
    super(cluster);
    this.epoch = epoch;
    clockOffsetMillis = cluster.random.nextLong(1L << 40);
    clockRate = cluster.random.nextDouble(0.95, 1.05);
    membership = new Membership(MembershipSettings.DEFAULT, readClock());
    scheduler = new BatchScheduler(epoch, readClock());
    cluster.listLiveJobs().forEach(this::startJob);
    repeatAction(
        Membership.TICK_INTERVAL_MILLIS,
        () -> handleEvent(() -> membership.advanceTime(readClock()).forEach(this::updateWorker)));
  }

  SimulatedHost getHost(int workerIndex) {
    return hosts.get(workerIndex);
  }

  int getAliveWorkerCount() {
    return aliveWorkers.cardinality();
  }

  Optional<JobProgress> getProgress(SimulatedJob job) {
    return scheduler.getProgress(job.id);
  }

  void setStreamHosts(List<SimulatedHost> streamHosts) {
    scheduler.setStreamWorkers(
        streamHosts.stream().map(host -> host.workerId).collect(Collectors.toSet()));
  }

  void drainWorker(SimulatedHost host) {
    scheduler.drainWorker(hosts.indexOf(host));
  }

  boolean isWorkerDrained(SimulatedHost host) {
    return scheduler.isWorkerDrained(hosts.indexOf(host));
  }

  void startJob(SimulatedJob job) {
    handleEvent(
        () -> scheduler.startJob(job.id, job.settings, job.loggedSteps, job.loggedDecisions));
  }

  void registerWorker(Connection connection, Registration registration) {
    Optional<Member> registered = membership.registerWorker(registration.getWorker(), readClock());
    if (registered.isEmpty()) {
      return;
    }
    Member member = registered.get();
    connection.workerIndex = member.index();
    Connection previous = connections.put(member.index(), connection);
    if (previous != null) {
      previous.resetConnection();
    }
    if (member.index() == hosts.size()) {
      hosts.add(connection.worker.host);
    }
    aliveWorkers.set(member.index());
    handleEvent(() -> scheduler.registerWorker(member, registration));
    cluster.listEndedJobs().forEach(job -> sendJobEnd(connection, job));
  }

  void recordHeartbeat(Connection connection, long incarnation) {
    cluster.metrics.leaderMessageCount++;
    membership
        .recordHeartbeat(connection.worker.host.workerId, incarnation, readClock())
        .ifPresent(member -> handleEvent(() -> updateWorker(member)));
  }

  void applyReport(Connection connection, BatchReport report) {
    if (connection.equals(connections.get(connection.workerIndex))) {
      cluster.metrics.leaderMessageCount++;
      cluster.metrics.taskEventCount += report.getResultsCount();
      handleEvent(() -> scheduler.applyReport(connection.workerIndex, report));
    }
  }

  void handleDisconnection(Connection connection) {
    if (!connections.remove(connection.workerIndex, connection)) {
      return;
    }
    String workerId = connection.worker.host.workerId;
    long incarnation = membership.findMember(workerId).orElseThrow().descriptor().getIncarnation();
    handleEvent(
        () ->
            membership
                .recordDisconnection(workerId, incarnation, readClock())
                .ifPresent(this::updateWorker));
    if (connection.worker.isKilled()) {
      postAction(EXIT_PROBE_MILLIS, () -> handleEvent(() -> recordExit(workerId, incarnation)));
    }
  }

  private void recordExit(String workerId, long incarnation) {
    membership
        .recordRefusedConnection(workerId, incarnation, readClock())
        .ifPresent(this::updateWorker);
  }

  private void updateWorker(Member member) {
    aliveWorkers.set(member.index(), member.state() == WorkerState.ALIVE);
    cluster.metrics.recordState(member);
    scheduler.updateWorker(member);
    Connection connection = connections.get(member.index());
    if (member.state() == WorkerState.LOST && connection != null) {
      connection.resetConnection();
    }
  }

  private void handleEvent(Runnable event) {
    cluster.metrics.measureLeader(event);
    if (!isScheduleRequested) {
      isScheduleRequested = true;
      postAction(1, this::runScheduler);
    }
  }

  private void runScheduler() {
    isScheduleRequested = false;
    List<SchedulerCommand> commands = new ArrayList<>();
    cluster.metrics.measureLeader(() -> commands.addAll(scheduler.schedule(readClock())));
    commands.forEach(this::executeCommand);
  }

  private void executeCommand(SchedulerCommand command) {
    switch (command) {
      case SchedulerCommand.SendCommand(int workerIndex, BatchCommand message) -> {
        Connection connection = connections.get(workerIndex);
        if (connection != null) {
          cluster.metrics.recordCommand(message);
          connection.sendMessage(
              connection.worker, () -> connection.worker.applyCommand(connection, message));
        }
      }
      case SchedulerCommand.RequestPlanStep request -> planNextStep(request);
      case SchedulerCommand.LogDecision(String jobId, SchedulerDecision decision) ->
          appendEntry(
              () -> cluster.getJob(jobId).logDecision(decision),
              () -> scheduler.applyDecision(jobId, decision));
      case SchedulerCommand.CompleteJob completion -> {
        SimulatedJob job = cluster.getJob(completion.jobId());
        appendEntry(
            () -> job.completeJob(completion, cluster.events.getNowMillis()), () -> endJob(job));
      }
      case SchedulerCommand.FailJob failure -> {
        SimulatedJob job = cluster.getJob(failure.jobId());
        appendEntry(() -> job.failJob(failure, cluster.events.getNowMillis()), () -> endJob(job));
      }
    }
  }

  private void planNextStep(SchedulerCommand.RequestPlanStep request) {
    SimulatedJob job = cluster.getJob(request.jobId());
    Optional<PlanStep> step = job.planNextStep(request.statistics());
    if (step.isPresent()) {
      appendEntry(
          () -> job.loggedSteps.add(step.get()), () -> scheduler.addPlanStep(job.id, step.get()));
    } else {
      postAction(1, () -> handleEvent(() -> scheduler.skipPlanStep(job.id)));
    }
  }

  /** Commits unless a later epoch has begun. The leader may die before it learns of the commit. */
  private void appendEntry(Runnable commit, Runnable onCommit) {
    cluster.events.addEvent(
        LOG_COMMIT_MILLIS,
        () -> {
          if (equals(cluster.leader)) {
            commit.run();
            postAction(1, () -> handleEvent(onCommit));
          } else {
            cluster.metrics.rejectedAppendCount++;
          }
        });
  }

  private void endJob(SimulatedJob job) {
    connections.values().forEach(connection -> sendJobEnd(connection, job));
  }

  private static void sendJobEnd(Connection connection, SimulatedJob job) {
    connection.sendMessage(connection.worker, () -> connection.worker.removeJob(job.id));
  }

  private long readClock() {
    return clockOffsetMillis + (long) (cluster.events.getNowMillis() * clockRate);
  }
}
