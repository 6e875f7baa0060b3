package dev.keelson.master.simulator;

import com.google.common.collect.MoreCollectors;
import com.google.protobuf.ByteString;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.master.commit.JobIds;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.PinnedTables;
import dev.keelson.master.commit.ReadIsolation;
import dev.keelson.master.commit.WaitCauses;
import dev.keelson.master.leader.ControlReceiver;
import dev.keelson.master.leader.EventLoop;
import dev.keelson.master.leader.JobHandover;
import dev.keelson.master.leader.JobSummary;
import dev.keelson.master.leader.LeaderCore;
import dev.keelson.master.leader.LeaderEnvironment;
import dev.keelson.master.leader.TestTableCopies;
import dev.keelson.master.membership.Exclusion;
import dev.keelson.master.membership.WorkerRegistry;
import dev.keelson.master.membership.WorkerStatus;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.DecisionLog;
import dev.keelson.master.state.DeferredSubmission;
import dev.keelson.master.state.EncryptionKey;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.control.Heartbeat;
import dev.keelson.protocol.control.SchedulerDecision;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.log.WorkerDrain;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Runs the real {@link LeaderCore} for one epoch, on a skewed clock and a simulated log. */
final class SimulatedLeader extends SimulatedProcess {
  // The leader schedules between a disconnection and the probe that shows it to be a crash.
  private static final long EXIT_PROBE_MILLIS = 50;
  private static final long LOG_COMMIT_MILLIS = 5;
  static final EncryptionKey KEY = new EncryptionKey("key");

  final long epoch;
  final ReplicatedState state = new ReplicatedState();
  private final long clockOffsetMillis;
  private final double clockRate;
  final LeaderContext context;
  final ReadIsolation readIsolation = new ReadIsolation(Duration.ZERO);
  private final LoopThread mainThread;
  private final LoopThread streamThread;
  private final LeaderCore core;
  private final List<SimulatedHost> hostsByIndex = new ArrayList<>();
  private int aliveWorkerCount;
  long blockingCallMillis;

  /**
   * Runs an iteration of its loop a millisecond after an event, or when the loop's timeout ends.
   */
  private final class LoopThread {
    final EventLoop loop =
        new EventLoop(epoch, SimulatedLeader.this::readClock, () -> requestIteration(1));
    private LongSupplier iterationEnd;
    private long nextIterationMillis = Long.MAX_VALUE;

    void startThread(LongSupplier newIterationEnd) {
      iterationEnd = newIterationEnd;
      requestIteration(1);
    }

    private void requestIteration(long delayMillis) {
      long dueMillis = cluster.events.getNowMillis() + delayMillis;
      if (dueMillis < nextIterationMillis) {
        nextIterationMillis = dueMillis;
        postAction(
            delayMillis,
            () -> {
              if (nextIterationMillis == dueMillis) {
                nextIterationMillis = Long.MAX_VALUE;
                cluster.metrics.measureLeader(
                    () -> requestIteration(Math.max(1, loop.runIteration(iterationEnd))));
              }
            });
      }
    }
  }

  /** {@code snapshot} is the state of the log at the start of the epoch. */
  SimulatedLeader(SimulatedCluster cluster, long epoch, ByteString snapshot) {
    super(cluster);
    this.epoch = epoch;
    clockOffsetMillis = cluster.random.nextLong(1L << 40);
    clockRate = cluster.random.nextDouble(0.95, 1.05);
    state.restoreSnapshot(snapshot);
    InstantSource clock = () -> Instant.ofEpochMilli(readClock());
    ConnectorContext connectors = new ConnectorContext(cluster.store, "storage", Map.of());
    context =
        new LeaderContext(
            epoch,
            state,
            new DecisionLog(this::appendRecord, clock),
            new BlobStore(cluster.store, connectors.storageUri(), KEY),
            connectors,
            new ConnectorRegistry(connectors)::createSink,
            new PinnedTables(state, clock),
            new WaitCauses(),
            new JobIds("cluster"));
    mainThread = new LoopThread();
    streamThread = new LoopThread();
    LeaderEnvironment environment =
        new LeaderEnvironment(
            mainThread.loop,
            streamThread.loop,
            task -> postAction(blockingCallMillis, task),
            (plannerState, statistics, _) ->
                SimulatedJob.planNextStep(cluster, plannerState, statistics),
            this::probeWorker);
    core = new LeaderCore(context, cluster.leaderSettings, environment, readIsolation, _ -> {});
    core.subscribeToLog();
    try {
      blockingCallMillis = cluster.planReadMillis;
      core.getJobs().recoverJobs();
      blockingCallMillis = LOG_COMMIT_MILLIS;
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
    mainThread.startThread(core::advanceTime);
    streamThread.startThread(core.getJobs()::runCoordinators);
    repeatAction(WorkerRegistry.TICK_INTERVAL_MILLIS, this::sampleStatuses);
  }

  SimulatedHost getHost(int workerIndex) {
    return hostsByIndex.get(workerIndex);
  }

  /** Records the index that a registration has given to {@code host}. */
  void recordIndex(SimulatedHost host) {
    int index = getStatus(host).index();
    if (index == hostsByIndex.size()) {
      hostsByIndex.add(host);
    } else {
      hostsByIndex.set(index, host);
    }
  }

  List<WorkerStatus> listStatuses() {
    return core.getWorkers().listStatuses();
  }

  /** Returns the id of the worker, which never finishes the copy. */
  String startTableCopy() {
    return TestTableCopies.startCopy(core);
  }

  List<NodeStatus> listWorkers() {
    return core.getWorkers().listWorkers();
  }

  int getAliveWorkerCount() {
    return aliveWorkerCount;
  }

  Optional<JobSummary> getProgress(SimulatedJob job) {
    return getProgress(job.id);
  }

  Optional<JobSummary> getProgress(String jobId) {
    return state.getJobs().findJob(jobId).map(core.getJobs()::getSummary);
  }

  void drainWorker(SimulatedHost host) {
    context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setWorkerDrain(
                    WorkerDrain.newBuilder()
                        .setWorkerId(host.workerId)
                        .setIncarnation(host.incarnation)));
    mainThread.loop.execute(() -> core.getWorkers().applyLoggedDrain(host.workerId));
  }

  List<String> listExcludedWorkerIds() {
    return core.getWorkers().listStatuses().stream()
        .filter(status -> status.isAlive() && status.isExcluded())
        .map(WorkerStatus::getWorkerId)
        .toList();
  }

  Optional<String> findWorkerState(SimulatedHost host) {
    return core.getWorkers().listWorkers().stream()
        .filter(worker -> worker.id().equals(host.workerId))
        .map(NodeStatus::state)
        .collect(MoreCollectors.toOptional());
  }

  boolean isWorkerDrained(SimulatedHost host) {
    return findWorkerState(host).equals(Optional.of("DRAINED"));
  }

  /** Logs the submission even if this leader is dead, as if it had died right afterwards. */
  void submitJob(String jobId, JobPlan plan, Submission.Builder submission) {
    List<SinkDefinition> sinks = submission.build().getSinksList();
    context.blobs().writeSinks(sinks, submission.clearSinks());
    submission.setRequestId(jobId).setPlan(context.blobs().writeEncryptedBlob(jobId, plan));
    context.log().appendRecord(LogRecord.newBuilder().setJobId(jobId).setSubmission(submission));
    StreamCheckpoint checkpoint =
        context
            .blobs()
            .readBlob(submission.getResumedCommit().getContent(), StreamCheckpoint.parser());
    mainThread.loop.execute(() -> core.getJobs().startJob(jobId, plan, List.of(), checkpoint));
  }

  void submitQuery(String jobId, JobPlan plan, long deferralMillis, Duration maxStartDelay) {
    DeferredSubmission submission =
        context
            .log()
            .deferSubmission(
                jobId,
                Submission.newBuilder().setRequestId(jobId).build(),
                builder -> builder.setPlan(context.blobs().writeEncryptedBlob(jobId, plan)),
                () -> Duration.ZERO);
    core.getJobs().startDeferredJob(submission, plan, List.of(), maxStartDelay);
    postAction(deferralMillis, submission::appendSubmission);
  }

  void stopJob(String jobId) {
    context.log().appendRecord(LogRecord.newBuilder().setJobId(jobId).setIsStopRequested(true));
    mainThread.loop.execute(() -> core.getJobs().requestStop(jobId));
  }

  ControlReceiver acceptConnection(Connection connection) {
    return core.acceptConnection(connection);
  }

  boolean servesOutputs(SimulatedHost host) {
    return getStatus(host).getOutputAccess() != Exclusion.OutputAccess.NONE;
  }

  void recordHeartbeat(Heartbeat heartbeat) {
    cluster.metrics.leaderMessageCount++;
    mainThread.loop.executeLazily(() -> core.getWorkers().handleHeartbeat(heartbeat));
  }

  private long readClock() {
    return clockOffsetMillis + (long) (cluster.events.getNowMillis() * clockRate);
  }

  private WorkerStatus getStatus(SimulatedHost host) {
    return core.getWorkers().findStatus(host.workerId).orElseThrow();
  }

  private void probeWorker(WorkerDescriptor worker, Runnable exitListener) {
    if (cluster.getHost(worker.getWorkerId()).worker.isKilled()) {
      postAction(EXIT_PROBE_MILLIS, exitListener);
    }
  }

  private void sampleStatuses() {
    List<WorkerStatus> statuses = core.getWorkers().listStatuses();
    statuses.forEach(cluster.metrics::recordState);
    aliveWorkerCount = (int) statuses.stream().filter(status -> status.isAlive()).count();
  }

  /** Commits unless a later epoch has begun. The leader may die before its loops learn of it. */
  private CompletableFuture<Void> appendRecord(ByteString content) {
    if (!equals(cluster.leader)) {
      cluster.metrics.rejectedAppendCount++;
      return CompletableFuture.failedFuture(new LeadershipLostException(epoch));
    }
    LogRecord record = Messages.parseMessage(LogRecord.parser(), content);
    state.applyRecord(content);
    SimulatedJob job = cluster.getJob(record.getJobId());
    if (job != null) {
      JobRecord current = state.getJobs().findJob(job.id).orElseThrow();
      // As a separate event, because the leader would turn a failed assertion into a failed job.
      cluster.events.addEvent(0, () -> observeRecord(job, record, current));
    }
    return CompletableFuture.completedFuture(null);
  }

  private void observeRecord(SimulatedJob job, LogRecord record, JobRecord current) {
    job.loggedRecordCount++;
    if (record.hasPlanStep()) {
      job.loggedSteps.add(context.blobs().readBlob(record.getPlanStep(), PlanStep.parser()));
    } else if (record.hasSchedulerDecision()) {
      job.logDecision(
          context.blobs().readBlob(record.getSchedulerDecision(), SchedulerDecision.parser()));
    } else if (JobRecords.isFinished(current) && !job.hasEnded()) {
      job.finishJob(current, cluster);
    }
  }

  /**
   * Starts to hand {@code jobId} over to {@code successorId}. {@code errorListener} gets the cause
   * if this leader gives that up.
   */
  void replaceJob(
      String jobId,
      String successorId,
      JobPlan plan,
      Submission.Builder submission,
      Runnable sinkVerification,
      Consumer<RuntimeException> errorListener) {
    context.blobs().writeSinks(submission.build().getSinksList(), submission.clearSinks());
    submission
        .setRequestId(successorId)
        .setResumedJobId(jobId)
        .setPlan(context.blobs().writeEncryptedBlob(successorId, plan));
    JobHandover.Steps steps =
        new JobHandover.Steps() {
          @Override
          public JobHandover.Successor createSuccessor(JobRecord predecessor) {
            return new JobHandover.Successor(
                successorId,
                submission.setResumedCommit(predecessor.getLastCommit()).build(),
                plan,
                context
                    .blobs()
                    .readBlob(predecessor.getLastCommit().getContent(), StreamCheckpoint.parser()));
          }

          @Override
          public void verifySinks(JobHandover.Successor successor) {
            sinkVerification.run();
          }

          @Override
          public void logSubmission(Submission replacement) {
            context
                .log()
                .appendRecord(
                    LogRecord.newBuilder().setJobId(successorId).setSubmission(replacement));
          }
        };
    pollHandover(core.getJobs().createHandover(jobId, steps), errorListener);
  }

  private void pollHandover(JobHandover handover, Consumer<RuntimeException> errorListener) {
    postAction(
        LOG_COMMIT_MILLIS,
        () -> {
          try {
            if (!handover.advanceHandover()) {
              pollHandover(handover, errorListener);
              return;
            }
          } catch (KeelsonException | RequestRefusedException | LeadershipLostException e) {
            errorListener.accept(e);
          }
          postAction(LOG_COMMIT_MILLIS, handover::close);
        });
  }
}
