package dev.keelson.master.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.keelson.master.membership.Lifecycle;
import dev.keelson.master.membership.Liveness;
import dev.keelson.master.membership.TestWorkerStatuses;
import dev.keelson.master.membership.WorkerStatus;
import dev.keelson.protocol.control.ExecutionId;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.StreamCommand;
import dev.keelson.protocol.control.StreamReport;
import dev.keelson.protocol.log.StreamFailures;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.StreamSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;

/**
 * Drives a {@link StreamCoordinator} with simulated time, workers, log, storage and sink. It
 * asserts at every step that the sink gets each offset exactly once and that no needed file is
 * deleted.
 */
final class SimulatedStreamCluster extends SimulatedStreamEnvironment {
  static final String JOB_ID = "job";
  static final long INTERVAL_MILLIS = 1000;

  private static final long NETWORK_DELAY_MILLIS = 2;
  private static final long SUSPICION_DELAY_MILLIS = 3000;
  private static final JobPlan PLAN =
      JobPlan.newBuilder()
          .addSinks(SinkDefinition.getDefaultInstance())
          .setStream(
              StreamPlan.newBuilder()
                  .addStages(Stage.getDefaultInstance())
                  .setSettings(
                      StreamSettings.newBuilder()
                          .setCheckpointIntervalMillis(INTERVAL_MILLIS)
                          .addMaxStageParallelisms(SimulatedStreamWorker.PARTITION_COUNT)))
          .build();

  private record Event(long timeMillis, long sequenceNumber, Runnable action) {}

  final List<SimulatedStreamWorker> workers = new ArrayList<>();
  final Set<ExecutionId> executionIds = new HashSet<>();
  StreamCoordinator coordinator;
  StreamAction endAction;
  long sinkUnavailableUntilMillis;
  long maxLagMillis;

  private final JobPlan plan;
  private TestWorkerStatuses statuses = new TestWorkerStatuses();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequenceNumber));
  private final List<StreamCheckpoint> log =
      new ArrayList<>(List.of(StreamCheckpoint.getDefaultInstance()));
  private final long[] sinkOffsets = new long[SimulatedStreamWorker.PARTITION_COUNT];
  private StreamAction.DecideCheckpoint pendingDecision;
  private StreamFailures failures = StreamFailures.getDefaultInstance();
  private int publishedCheckpointId;
  private long timeMillis;
  private long sequenceNumber;
  private long epoch = 1;

  SimulatedStreamCluster(long seed, int workerCount) {
    this(seed, workerCount, 0);
  }

  /** A {@code parallelism} of 0 is chosen automatically. */
  SimulatedStreamCluster(long seed, int workerCount, int parallelism) {
    this(seed, workerCount, parallelism, INTERVAL_MILLIS);
  }

  SimulatedStreamCluster(long seed, int workerCount, int parallelism, long intervalMillis) {
    this(seed, workerCount, parallelism, intervalMillis, false);
  }

  SimulatedStreamCluster(
      long seed, int workerCount, int parallelism, long intervalMillis, boolean hasMergingSink) {
    super(seed);
    JobPlan.Builder builder = PLAN.toBuilder();
    if (hasMergingSink) {
      builder
          .getStreamBuilder()
          .getStagesBuilder(0)
          .getFragmentBuilder()
          .addNodesBuilder()
          .getStreamBuilder()
          .getMiniBatchBuilder();
    }
    builder
        .getStreamBuilder()
        .getSettingsBuilder()
        .setParallelism(parallelism)
        .setCheckpointIntervalMillis(intervalMillis);
    plan = builder.build();
    coordinator = new StreamCoordinator(epoch);
    for (int index = 0; index < workerCount; index++) {
      workers.add(new SimulatedStreamWorker(this, "worker-" + index));
      connectWorker(workers.getLast());
    }
    addJob(false);
    advanceLeader();
  }

  @Override
  protected long getTimeMillis() {
    return timeMillis;
  }

  /** Returns the age of the oldest record that the sink does not show. */
  long getLagMillis() {
    return timeMillis - Arrays.stream(sinkOffsets).min().orElseThrow();
  }

  StreamJobStatus getStatus() {
    return coordinator.getStatus(JOB_ID, timeMillis).orElseThrow();
  }

  SimulatedStreamWorker findBusyWorker() {
    return workers.stream().filter(SimulatedStreamWorker::hasTasks).findFirst().orElseThrow();
  }

  void runFor(long durationMillis) {
    long endMillis = timeMillis + durationMillis;
    while (events.element().timeMillis() <= endMillis) {
      Event event = events.remove();
      timeMillis = event.timeMillis();
      maxLagMillis = Math.max(maxLagMillis, getLagMillis());
      event.action().run();
    }
    timeMillis = endMillis;
  }

  void killWorker(SimulatedStreamWorker worker, long downtimeMillis) {
    if (!worker.isAlive) {
      return;
    }
    worker.crash();
    disconnectWorker(worker, downtimeMillis + 1);
    schedule(
        downtimeMillis,
        () -> {
          worker.isAlive = true;
          worker.incarnation++;
        });
  }

  void pauseWorker(SimulatedStreamWorker worker, long durationMillis) {
    worker.pausedUntilMillis = Math.max(worker.pausedUntilMillis, timeMillis + durationMillis);
    if (durationMillis > SUSPICION_DELAY_MILLIS) {
      schedule(SUSPICION_DELAY_MILLIS, () -> setLiveness(worker.workerId, Liveness.SUSPECT));
      scheduleOnWorker(worker, 0, () -> setLiveness(worker.workerId, Liveness.RESPONSIVE));
    }
  }

  /** Ignores a worker that has no connection to the current leader. */
  void setLiveness(String workerId, Liveness liveness) {
    WorkerStatus status = statuses.getStatus(workerId);
    if (status != null && status.liveness().isConnected()) {
      coordinator.updateWorker(statuses.setLiveness(workerId, liveness, timeMillis));
    }
  }

  void setLifecycle(String workerId, Lifecycle lifecycle) {
    coordinator.updateWorker(statuses.setLifecycle(workerId, lifecycle));
  }

  void disconnectWorker(SimulatedStreamWorker worker, long durationMillis) {
    worker.connectionId = 0;
    setLiveness(worker.workerId, Liveness.DISCONNECTED);
    scheduleOnWorker(worker, durationMillis, () -> connectWorker(worker));
  }

  /** A decision that was in flight is either in the new leader's log or lost. */
  void replaceLeader() {
    if (pendingDecision != null && random.nextBoolean()) {
      applyDecision(pendingDecision);
    }
    pendingDecision = null;
    coordinator = new StreamCoordinator(++epoch);
    statuses = new TestWorkerStatuses();
    if (endAction == null) {
      addJob(true);
    }
    workers.forEach(worker -> disconnectWorker(worker, random.nextInt(300)));
  }

  /**
   * Returns what a leader whose log ends at {@code checkpointId} does when the workers register.
   */
  List<StreamAction> listActionsOfRestoredLeader(int checkpointId) {
    StreamCoordinator restored = new StreamCoordinator(epoch + 1);
    restored.addJob(
        new StreamJobDefinition(
            JOB_ID, plan, "jobs/job", log.get(checkpointId), checkpointId, true, failures),
        PublicationMonitor.NONE,
        timeMillis);
    workers.stream()
        .filter(worker -> getStatus().workerIds().contains(worker.workerId))
        .forEach(
            worker ->
                restored.handleRegistration(
                    statuses.getStatus(worker.workerId), worker.getState(), timeMillis));
    return restored.advanceTime(timeMillis);
  }

  @Override
  protected void sendReport(SimulatedStreamWorker worker, StreamReport report) {
    long connectionId = worker.connectionId;
    schedule(
        NETWORK_DELAY_MILLIS,
        () -> {
          if (connectionId != 0 && worker.connectionId == connectionId) {
            coordinator.handleReport(worker.workerId, report, timeMillis);
          }
        });
  }

  @Override
  protected void scheduleOnWorker(SimulatedStreamWorker worker, long delayMillis, Runnable action) {
    scheduleUnlessPaused(worker, timeMillis + delayMillis, ++sequenceNumber, action);
  }

  private void scheduleUnlessPaused(
      SimulatedStreamWorker worker, long dueMillis, long order, Runnable action) {
    Runnable attempt =
        () -> {
          if (timeMillis < worker.pausedUntilMillis) {
            scheduleUnlessPaused(worker, worker.pausedUntilMillis, order, action);
          } else {
            action.run();
          }
        };
    events.add(new Event(dueMillis, order, attempt));
  }

  private void schedule(long delayMillis, Runnable action) {
    events.add(new Event(timeMillis + delayMillis, ++sequenceNumber, action));
  }

  private void addJob(boolean isRecovered) {
    coordinator.addJob(
        new StreamJobDefinition(
            JOB_ID, plan, "jobs/job", log.getLast(), publishedCheckpointId, isRecovered, failures),
        PublicationMonitor.NONE,
        timeMillis);
  }

  private void connectWorker(SimulatedStreamWorker worker) {
    if (worker.isAlive && worker.connectionId == 0) {
      worker.connectionId = ++sequenceNumber;
      coordinator.handleRegistration(
          statuses.registerWorker(worker.getDescriptor()), worker.getState(), timeMillis);
    }
  }

  private void advanceLeader() {
    publishCheckpoint();
    for (StreamAction action : coordinator.advanceTime(timeMillis)) {
      switch (action) {
        case StreamAction.SendCommand(String workerId, StreamCommand command) ->
            sendCommand(workerId, command);
        case StreamAction.DecideCheckpoint decision -> startDecision(decision);
        case StreamAction.LogFailures request -> failures = request.failures();
        case StreamAction.StartBackfill _, StreamAction.EndBackfill _ ->
            throw new AssertionError("The simulation does not enable backfills");
        case StreamAction.RestoreState restore -> throw new AssertionError(restore.cause());
        case StreamAction.FailJob _, StreamAction.StopJob _, StreamAction.CompleteJob _ ->
            endAction = action;
      }
    }
    schedule(StreamCoordinator.TICK_MILLIS, this::advanceLeader);
  }

  private void sendCommand(String workerId, StreamCommand command) {
    // A warm-up continues no checkpoint. SimulatedStreamWorker checks that it gets no barrier.
    if (command.hasDeployment()
        && command.getDeployment().getCheckpoint().getCheckpointId()
            != SpareWarmer.WARM_UP_CHECKPOINT_ID) {
      executionIds.add(command.getExecution());
      assertThat(command.getDeployment().getCheckpoint().getCheckpointId())
          .isEqualTo(log.size() - 1);
    }
    SimulatedStreamWorker worker =
        workers.stream()
            .filter(candidate -> candidate.workerId.equals(workerId))
            .findFirst()
            .orElseThrow();
    long connectionId = worker.connectionId;
    scheduleOnWorker(
        worker,
        NETWORK_DELAY_MILLIS,
        () -> {
          if (connectionId != 0 && worker.connectionId == connectionId) {
            worker.handleCommand(command);
          }
        });
  }

  private void startDecision(StreamAction.DecideCheckpoint decision) {
    assertThat(pendingDecision).as("a second decision in flight").isNull();
    pendingDecision = decision;
    long decisionEpoch = epoch;
    schedule(
        5 + random.nextInt(30),
        () -> {
          if (decision.equals(pendingDecision) && epoch == decisionEpoch) {
            pendingDecision = null;
            applyDecision(decision);
            coordinator.handleDecision(JOB_ID, decision.checkpoint().getCheckpointId(), timeMillis);
          }
        });
  }

  private void applyDecision(StreamAction.DecideCheckpoint decision) {
    assertThat(decision.checkpoint().getCheckpointId()).isEqualTo(log.size());
    log.add(decision.checkpoint());
    Set<String> retainedFiles = CheckpointAssembler.listStateFiles(decision.checkpoint()).keySet();
    Runnable sweep =
        () -> {
          decision.garbageFiles().forEach(storedFiles::remove);
          decision.garbageFiles().forEach(stagedFiles::remove);
          for (String directory : decision.garbageDirectories()) {
            storedFiles.removeIf(
                uri -> uri.startsWith(directory + "/") && !retainedFiles.contains(uri));
          }
          assertThat(
                  storedFiles.containsAll(
                      CheckpointAssembler.listStateFiles(log.getLast()).keySet()))
              .as("the files of checkpoint %d exist", log.size() - 1)
              .isTrue();
        };
    sweep.run();
    schedule(30_000, sweep);
  }

  private void publishCheckpoint() {
    if (publishedCheckpointId == log.size() - 1 || timeMillis < sinkUnavailableUntilMillis) {
      return;
    }
    SinkWrites sink = log.get(++publishedCheckpointId).getSinks(0);
    assertThat(stagedFiles)
        .containsAll(
            log.get(publishedCheckpointId).getTemporaryFilesMap().entrySet().stream()
                .filter(file -> file.getValue() == publishedCheckpointId)
                .map(Map.Entry::getKey)
                .toList());
    assertThat(sink.getSequenceNumber()).isEqualTo(publishedCheckpointId);
    for (ByteString write : sink.getPendingWritesList()) {
      long[] fields =
          Arrays.stream(write.toStringUtf8().split(" ", -1)).mapToLong(Long::parseLong).toArray();
      assertThat(fields[1])
          .as("the first offset of a write")
          .isEqualTo(sinkOffsets[(int) fields[0]]);
      sinkOffsets[(int) fields[0]] = fields[2];
    }
    assertThat(log.get(publishedCheckpointId).getRecordCount())
        .isEqualTo(Arrays.stream(sinkOffsets).sum());
    coordinator.handlePublication(JOB_ID, publishedCheckpointId, timeMillis);
  }
}
