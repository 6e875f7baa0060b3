package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.master.stream.SimulatedStreamWorker;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptFailure;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.AttemptStatus;
import dev.keelson.protocol.control.BatchCommand;
import dev.keelson.protocol.control.BatchReport;
import dev.keelson.protocol.control.DrainRequest;
import dev.keelson.protocol.control.ExchangeSize;
import dev.keelson.protocol.control.HealthProbe;
import dev.keelson.protocol.control.HealthReport;
import dev.keelson.protocol.control.Heartbeat;
import dev.keelson.protocol.control.InputStage;
import dev.keelson.protocol.control.MasterMessage;
import dev.keelson.protocol.control.Registration;
import dev.keelson.protocol.control.SliceHint;
import dev.keelson.protocol.control.StageDefinition;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.control.WorkerMessage;
import dev.keelson.protocol.plan.ExchangeReadNode;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.plan.PlanNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A worker process that follows control.proto, with numbers in place of rows. */
final class SimulatedWorker extends SimulatedProcess {
  private static final long HEARTBEAT_INTERVAL_MILLIS = 500;
  private static final long RECONNECT_DELAY_MILLIS = 100;
  private static final long TASK_TIMEOUT_MILLIS = 60_000;
  private static final long STORAGE_ERROR_MILLIS = 20;
  private static final long PROBE_MILLIS = 1_000;
  private static final long HASHED_ROW_BYTES = 14;

  private static final class Run {
    final Assignment assignment;
    final StageDefinition stage;
    final List<InputFetch> inputs = new ArrayList<>();
    AttemptStatus status;
    boolean isRunning;
    long startMillis;
    final long assignmentMillis;
    // The sources with a slow network whose answers have not arrived, and those whose have.
    final Set<SimulatedHost> pendingSources = new LinkedHashSet<>();
    final Set<SimulatedHost> answeredSources = new HashSet<>();

    Run(Assignment assignment, StageDefinition stage, long assignmentMillis) {
      this.assignmentMillis = assignmentMillis;
      this.assignment = assignment;
      this.stage = stage;
      status =
          AttemptStatus.newBuilder()
              .setAttempt(assignment.getAttempt())
              .setKind(assignment.getKind())
              .build();
    }

    boolean hasInputs() {
      return pendingSources.isEmpty() || inputs.stream().allMatch(InputFetch::isComplete);
    }

    boolean isUploading() {
      return status.getState() == AttemptStatus.State.UPLOADING;
    }

    long getReadyMillis() {
      return inputs.stream().mapToLong(input -> input.readyMillis).max().orElse(0);
    }

    boolean isBlocked() {
      return status.getState() == AttemptStatus.State.BLOCKED;
    }
  }

  final SimulatedHost host;
  final SimulatedStreamWorker streamTasks;
  final SimulatedPublishers publishers = new SimulatedPublishers(this);
  final SimulatedOwner owner = new SimulatedOwner(this);
  private final Map<AttemptId, Run> runs = new LinkedHashMap<>();
  private final Map<StageKey, StageDefinition> stages = new HashMap<>();
  private final Map<StageKey, List<Integer>> sources = new HashMap<>();
  private final Map<StageKey, InputFetch> broadcasts = new HashMap<>();
  private AttemptResult lastUpload = AttemptResult.getDefaultInstance();
  private Connection connection;
  private int knownWorkerCount;
  private Runnable exitListener;
  // The task time of each resource group, divided by its percentage. No task is suspended.
  private final Map<String, Double> groupUsages = new HashMap<>();
  private double minGroupUsage;
  private long lastSinkUploadEndMillis;
  private long drainDeadlineMillis = Long.MAX_VALUE;

  SimulatedWorker(SimulatedCluster cluster, SimulatedHost host) {
    super(cluster);
    this.host = host;
    host.incarnation++;
    host.worker = this;
    streamTasks =
        new SimulatedStreamWorker(
            new WorkerStreamEnvironment(this, host.workerId.hashCode()), host.workerId);
    postAction(cluster.random.nextInt(50), this::connectToLeader);
    repeatAction(HEARTBEAT_INTERVAL_MILLIS, this::sendHeartbeat);
  }

  /** Models SIGTERM on a machine that is reclaimed with its disk once the process has stopped. */
  void terminateProcess(long timeoutMillis) {
    terminateProcess(timeoutMillis, () -> {});
  }

  void terminateProcess(long timeoutMillis, Runnable listener) {
    exitListener = listener;
    postAction(
        0,
        () -> {
          drainDeadlineMillis = cluster.events.getNowMillis() + timeoutMillis;
          sendMessage(WorkerMessage.newBuilder().setDrainRequest(createDrainRequest()));
          postAction(timeoutMillis, this::exitProcess);
        });
  }

  private void exitProcess() {
    cluster.destroyWorker(host, false);
    exitListener.run();
  }

  private DrainRequest.Builder createDrainRequest() {
    return DrainRequest.newBuilder()
        .setTimeoutMillis(drainDeadlineMillis - cluster.events.getNowMillis());
  }

  void resetConnection() {
    if (connection != null) {
      connection.resetConnection();
    }
  }

  void handleDisconnection(Connection closed) {
    if (closed.equals(connection)) {
      connection = null;
      postAction(RECONNECT_DELAY_MILLIS, this::connectToLeader);
    }
  }

  /** Deletes one output and reports it, as after a checksum mismatch. */
  void loseOutput() {
    host.outputs.values().stream()
        .flatMap(List::stream)
        .findFirst()
        .ifPresent(
            output -> {
              host.deleteOutput(output.result.getAttempt());
              sendReport(BatchReport.newBuilder().addLostOutputs(output.result.getAttempt()));
            });
  }

  private void removeJob(String jobId) {
    runs.keySet().removeIf(id -> id.getStage().getJobId().equals(jobId));
    host.outputs.keySet().removeIf(stage -> stage.getJobId().equals(jobId));
    host.sinkResults.keySet().removeIf(id -> id.getStage().getJobId().equals(jobId));
    owner.removeStages(stage -> stage.getJobId().equals(jobId));
    startRuns();
  }

  void dropBroadcasts() {
    broadcasts.clear();
  }

  int getBroadcastCount() {
    return broadcasts.size();
  }

  int getRunCount() {
    return runs.size();
  }

  /** Returns the stages of the tasks that have a slot. */
  List<Integer> listRunningStageIds() {
    return runs.values().stream()
        .filter(run -> run.isRunning)
        .map(run -> run.stage.getStage().getStageId())
        .toList();
  }

  boolean isIdle() {
    return runs.isEmpty();
  }

  void handleMessage(Connection origin, MasterMessage message) {
    if (!origin.equals(connection) || origin.leader.epoch < host.highestEpoch) {
      cluster.metrics.rejectedCommandCount++;
      origin.resetConnection();
      return;
    }
    host.highestEpoch = origin.leader.epoch;
    knownWorkerCount = origin.leader.getAliveWorkerCount();
    switch (message.getKindCase()) {
      case BATCH_COMMAND -> applyCommand(message.getBatchCommand());
      case STREAM_COMMAND -> streamTasks.handleCommand(message.getStreamCommand());
      case PUBLISH_COMMAND ->
          publishers.handleCommand(message.getEpoch(), message.getPublishCommand());
      case TABLE_COPY_COMMAND -> {}
      case IS_DRAINED -> exitProcess();
      case HEALTH_PROBE -> answerProbe(message.getHealthProbe());
      case JOB_RETENTION -> message.getJobRetention().getEndedJobIdsList().forEach(this::removeJob);
      default -> throw new AssertionError("unexpected message of kind " + message.getKindCase());
    }
  }

  private void answerProbe(HealthProbe probe) {
    cluster.metrics.probeCount++;
    // CpuProbe takes the fixed share for threads that each get as much as one of the worker's.
    double foreignThreadCount =
        host.fixedForeignCpuShare / (1 - host.fixedForeignCpuShare) * (host.ownThreadsPerCore + 1);
    // Each step of an I/O probe waits for the other runnable threads, including the CPU probe.
    double ioDelayFactor = (host.ownThreadsPerCore + 1) / 2;
    HealthReport.Builder report =
        HealthReport.newBuilder()
            .setRoundId(probe.getRoundId())
            .setOwnThreadsPerCore(host.ownThreadsPerCore)
            .setShuffleBytesPerCoreSecond(host.shuffleBytesPerSecond)
            .setCpuBytesPerSecond(
                50e6
                    / host.cpuSlowdownFactor
                    / (1 + foreignThreadCount)
                    * cluster.random.nextDouble(0.7, 1.3))
            .setDiskBytesPerSecond(
                200e6
                    / host.diskSlowdownFactor
                    / ioDelayFactor
                    * cluster.random.nextDouble(0.5, 1.5))
            .setNetworkBytesPerSecond(
                1e3
                    * host.networkBytesPerMilli
                    / ioDelayFactor
                    * cluster.random.nextDouble(0.5, 1.5));
    postAction(PROBE_MILLIS, () -> sendMessage(WorkerMessage.newBuilder().setHealthReport(report)));
  }

  private void applyCommand(BatchCommand command) {
    for (StageDefinition stage : command.getStagesList()) {
      cluster.getJob(stage.getStage().getJobId()).checkDefinition(stage);
      stages.put(stage.getStage(), stage);
    }
    command
        .getSourcesList()
        .forEach(list -> sources.put(list.getStage(), list.getWorkerIndexesList()));
    command.getCancellationsList().forEach(runs::remove);
    for (AttemptId id : command.getApprovalsList()) {
      host.getOutputs(id.getStage())
          .forEach(output -> output.isApproved |= output.result.getAttempt().equals(id));
    }
    command.getRejectionsList().forEach(host::deleteOutput);
    command.getBroadcastEvictionsList().forEach(broadcasts::remove);
    for (StageKey stage : command.getReleasesList()) {
      host.outputs.remove(stage);
      stages.remove(stage);
      sources.remove(stage);
      broadcasts.remove(stage);
      owner.removeStages(stage::equals);
    }
    owner.applyCommand(command);
    if (command.getSourcesCount() > 0) {
      runs.values().stream().filter(Run::isBlocked).toList().forEach(this::fetchInputs);
    }
    command.getAssignmentsList().forEach(cluster.assignmentListener.andThen(this::addRun));
    startRuns();
  }

  private void connectToLeader() {
    SimulatedLeader leader = host.deposedLeader == null ? cluster.leader : host.deposedLeader;
    if (leader.isKilled() || host.disconnectedUntilMillis > cluster.events.getNowMillis()) {
      postAction(RECONNECT_DELAY_MILLIS, this::connectToLeader);
      return;
    }
    Connection opened = new Connection(this, leader);
    host.highestEpoch = Math.max(host.highestEpoch, leader.epoch);
    connection = opened;
    stages.clear();
    sources.clear();
    publishers.closePublishers();
    BatchReport.Builder state = BatchReport.newBuilder().setSlowUpload(lastUpload);
    runs.values().forEach(run -> state.addStatuses(run.status));
    state.addAllSubscriptions(owner.listStatuses());
    Map<AttemptId, AttemptResult> results = new LinkedHashMap<>(host.sinkResults);
    host.outputs.values().stream()
        .flatMap(List::stream)
        .map(output -> output.result)
        .forEach(
            output ->
                results.merge(
                    output.getAttempt(),
                    output,
                    (sinks, _) ->
                        sinks.toBuilder().addAllExchanges(output.getExchangesList()).build()));
    Registration.Builder registration =
        Registration.newBuilder()
            .setWorker(
                WorkerDescriptor.newBuilder()
                    .setWorkerId(host.workerId)
                    .setIncarnation(host.incarnation)
                    .setFollowsOrderlyStop(host.followsOrderlyStop)
                    .setRack(host.rack)
                    .setTaskMemoryBytes(1L << 30)
                    .setSlotCount(cluster.slotsPerWorker))
            .setBatchState(state.addAllResults(results.values()))
            .addAllStreamState(streamTasks.getState())
            .setKnownWorkerCount(knownWorkerCount);
    if (drainDeadlineMillis != Long.MAX_VALUE) {
      registration.setDrainRequest(createDrainRequest());
    }
    opened.sendToLeader(WorkerMessage.newBuilder().setRegistration(registration).build());
  }

  private void sendHeartbeat() {
    Connection current = connection;
    if (current == null) {
      return;
    }
    if (current.leader.epoch < cluster.leader.epoch
        && !current.leader.equals(host.deposedLeader)
        && ++current.unansweredCount > 5) {
      // A deposed leader stops replying, which the worker notices after some time.
      current.resetConnection();
      return;
    }
    if (host.diskBytes > 0) {
      sendReport(BatchReport.newBuilder().setDiskUsage(host.measureDiskUsage()));
    }
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder().setWorkerId(host.workerId).setIncarnation(host.incarnation);
    for (Run run : runs.values()) {
      if (!run.hasInputs() && !run.isBlocked() && heartbeat.getFetchDelaysCount() == 0) {
        run.pendingSources.stream()
            .limit(4)
            .forEach(
                source ->
                    heartbeat
                        .addFetchDelaysBuilder()
                        .setSourceWorkerId(source.workerId)
                        .setDelayMillis((int) HEARTBEAT_INTERVAL_MILLIS));
      }
    }
    current.sendMessage(current.leader, () -> current.leader.recordHeartbeat(heartbeat.build()));
    owner.retryFetches(HEARTBEAT_INTERVAL_MILLIS);
    for (Run run : List.copyOf(runs.values())) {
      if (run.status.getUnreachableWorkerIndexesCount() > 0 || !run.hasInputs()) {
        fetchInputs(run);
      }
    }
    startRuns();
  }

  private void addRun(Assignment assignment) {
    StageDefinition stage = stages.get(assignment.getAttempt().getStage());
    assertThat(stage).as("definition for %s", assignment.getAttempt()).isNotNull();
    Run run = new Run(assignment, stage, cluster.events.getNowMillis());
    runs.put(assignment.getAttempt(), run);
    if (assignment.getKind() == Assignment.Kind.REPLICATE) {
      SimulatedHost source = connection.leader.getHost(assignment.getSourceWorkerIndexes(0));
      long byteCount = getJob(run).getOutputBytes(stage.getStage().getStageId());
      postAction(
          source.reserveNetwork(byteCount, cluster.events.getNowMillis()), () -> finishCopy(run));
      return;
    }
    if (assignment.getKind() != Assignment.Kind.COMPUTE) {
      boolean isUpload = assignment.getKind() == Assignment.Kind.UPLOAD;
      host.reserveCpu(
          (double) getJob(run).getOutputBytes(stage.getStage().getStageId())
              * Math.max(1, assignment.getUploadTaskIndexesCount()),
          cluster.events.getNowMillis());
      long copyMillis =
          getJob(run)
              .getCopyMillis(stage.getStage(), Math.max(1, assignment.getUploadTaskIndexesCount()));

      postAction(
          copyMillis, isUpload ? () -> finishUpload(run, copyMillis) : () -> finishCopy(run));
      return;
    }
    SimulatedJob.visitInputs(
        stage.getFragment(),
        assignment.getTask(),
        (stageId, mapStart, mapEnd) -> {
          InputStage input =
              stage.getInputStagesList().stream()
                  .filter(candidate -> candidate.getStage().getStageId() == stageId)
                  .findFirst()
                  .orElseThrow();
          assertThat(sources).containsKey(input.getStage());
          InputFetch fetch =
              new InputFetch(input.getStage(), mapStart, Math.min(mapEnd, input.getTaskCount()));
          boolean isBroadcast = mapEnd == Integer.MAX_VALUE;
          double readerCount =
              isBroadcast
                  ? 1
                  : (double) stage.getTaskCount() * (mapEnd - mapStart) / input.getTaskCount();
          fetch.setTransferCost(
              host, getJob(run).getOutputBytes(stageId) / Math.max(1, readerCount));
          run.inputs.add(isBroadcast ? broadcasts.computeIfAbsent(fetch.stage, _ -> fetch) : fetch);
        });
    // The inputs end with the slices.
    List<ExchangeSlice> slices = assignment.getTask().getSlicesList();
    for (int index = 0; index < slices.size(); index++) {
      readRuns(run, slices.get(index), run.inputs.get(run.inputs.size() - slices.size() + index));
    }
    fetchInputs(run);
  }

  private void readRuns(Run run, ExchangeSlice slice, InputFetch input) {
    ExchangeReadNode node =
        run.stage.getFragment().getNodes(slice.getNodeIndex()).getExchangeRead();
    for (SliceHint hint : run.assignment.getSliceHintsList()) {
      if (hint.getNodeIndex() == slice.getNodeIndex() && hint.getHasRuns()) {
        List<SimulatedHost> owners = listReachableHosts(hint.getWorkerIndexesList());
        owners.forEach(other -> other.worker.owner.readRuns(node, slice, input));
        if (input.isComplete() && owners.equals(List.of(host))) {
          cluster.metrics.localRunReadCount++;
        } else if (input.isComplete()) {
          cluster.metrics.remoteRunReadCount++;
        }
      }
    }
  }

  List<SimulatedHost> listReachableSources(StageKey stage) {
    return listReachableHosts(sources.getOrDefault(stage, List.of()));
  }

  private List<SimulatedHost> listReachableHosts(List<Integer> workerIndexes) {
    return connection == null
        ? List.of()
        : workerIndexes.stream()
            .map(connection.leader::getHost)
            .filter(other -> other.canServe(host, cluster.events.getNowMillis()))
            .toList();
  }

  private void fetchInputs(Run run) {
    AttemptStatus.Builder status =
        AttemptStatus.newBuilder().setAttempt(run.assignment.getAttempt());
    SimulatedJob job = getJob(run);
    for (InputFetch input : run.inputs) {
      List<Integer> unreachableIndexes = new ArrayList<>();
      boolean isWaiting = false;
      input.fetchOutputs(host, job);
      for (int index : sources.getOrDefault(input.stage, List.of())) {
        if (input.isComplete() || connection == null) {
          break;
        }
        SimulatedHost source = connection.leader.getHost(index);
        if (!source.canServe(host, cluster.events.getNowMillis())) {
          unreachableIndexes.add(index);
        } else if (!isAnswerPending(run, input, source)) {
          input.fetchOutputs(source, job);
        } else if (connection.leader.servesOutputs(source)) {
          isWaiting = true;
        } else {
          unreachableIndexes.add(index);
        }
      }
      if (!input.isComplete() && !isWaiting && !status.hasMissingStage()) {
        status
            .setState(AttemptStatus.State.BLOCKED)
            .setMissingStage(input.stage)
            .addAllMissingMapIndexes(input.listMissingMaps())
            .addAllUnreachableWorkerIndexes(unreachableIndexes);
      }
    }
    if (run.getReadyMillis() > cluster.events.getNowMillis()) {
      postAction(run.getReadyMillis() - cluster.events.getNowMillis(), this::startRuns);
    }
    boolean hasChanged =
        status.getState() != run.status.getState()
            || !status.getMissingStage().equals(run.status.getMissingStage())
            || !status.getMissingMapIndexesList().equals(run.status.getMissingMapIndexesList());
    run.status = status.build();
    if (hasChanged) {
      sendReport(BatchReport.newBuilder().addStatuses(run.status));
    }
  }

  /** A fetch takes no time, unless one side has a slow network. */
  private boolean isAnswerPending(Run run, InputFetch input, SimulatedHost source) {
    SimulatedHost slowerHost =
        source.networkBytesPerMilli < host.networkBytesPerMilli ? source : host;
    if (slowerHost.networkBytesPerMilli == SimulatedHost.NETWORK_BYTES_PER_MILLI
        || source.equals(host)
        || run.answeredSources.contains(source)) {
      return false;
    }
    if (run.pendingSources.add(source)) {
      long byteCount =
          source.getOutputs(input.stage).size()
              * getJob(run).getOutputBytes(input.stage.getStageId())
              / run.stage.getTaskCount();
      postAction(
          slowerHost.reserveNetwork(byteCount, cluster.events.getNowMillis()),
          () -> {
            run.pendingSources.remove(source);
            run.answeredSources.add(source);
            if (runs.containsKey(run.assignment.getAttempt()) && run.pendingSources.isEmpty()) {
              fetchInputs(run);
              startRuns();
            }
          });
    }
    return true;
  }

  private void startRuns() {
    long runningCount =
        runs.values().stream().filter(run -> run.isRunning && !run.isUploading()).count();
    for (; runningCount < 2L * cluster.slotsPerWorker; runningCount++) {
      // As on a real worker, tiny tasks have as many extra slots as there are regular ones.
      boolean isExtraSlot = runningCount >= cluster.slotsPerWorker;
      Optional<Run> next =
          runs.values().stream()
              .filter(run -> !isExtraSlot || run.assignment.getPriority() == 0)
              .filter(run -> run.assignment.getKind() == Assignment.Kind.COMPUTE)
              .filter(run -> !run.isRunning && !run.isBlocked() && run.hasInputs())
              .filter(run -> run.getReadyMillis() <= cluster.events.getNowMillis())
              .min(
                  Comparator.comparingDouble(this::getGroupUsage)
                      .thenComparingInt(run -> run.assignment.getPriority()));
      if (next.isEmpty()) {
        return;
      }
      startRun(next.get());
    }
  }

  /** A group cannot save up a claim while it has no task. */
  private double getGroupUsage(Run run) {
    return Math.max(minGroupUsage, groupUsages.getOrDefault(run.assignment.getGroupName(), 0.0));
  }

  private void startRun(Run run) {
    minGroupUsage = getGroupUsage(run);
    groupUsages.put(
        run.assignment.getGroupName(),
        minGroupUsage
            + (double) getJob(run).getTaskMillis(run.stage.getStage().getStageId())
                / run.assignment.getGroupPercent());
    run.isRunning = true;
    run.startMillis = cluster.events.getNowMillis();
    SimulatedJob job = getJob(run);
    AttemptId id = run.assignment.getAttempt();
    Optional<ErrorCode> poison = job.startTask(id);
    if (job.crashesAtStart && poison.isPresent()) {
      crashProcess(job);
      return;
    }
    ErrorCode storageError = host.storageError;
    if (storageError != null) {
      postAction(
          STORAGE_ERROR_MILLIS,
          () -> {
            if (runs.remove(id) != null) {
              reportFailure(id, storageError);
              startRuns();
            }
          });
      return;
    }
    long durationMillis =
        poison.equals(Optional.of(ErrorCode.TASK_TIMEOUT))
            ? TASK_TIMEOUT_MILLIS
            : (long)
                (job.getTaskMillis(id.getStage().getStageId())
                    * host.slowdownFactor
                    * Math.max(host.cpuSlowdownFactor, host.diskSlowdownFactor / 4)
                    * cluster.random.nextDouble(0.8, 1.2));
    runOnCpu(
        durationMillis,
        () -> {
          if (runs.remove(id) == null) {
            return;
          }
          if (poison.equals(Optional.of(ErrorCode.WORKER_CRASHED))) {
            crashProcess(job);
            return;
          }
          if (poison.isPresent() || host.failsEveryTask) {
            reportFailure(id, poison.orElse(ErrorCode.INTERNAL_ERROR));
          } else if (host.diskBytes > 0
              && host.measureDiskUsage().getFreeBytes()
                  < job.getOutputBytes(id.getStage().getStageId())) {
            reportFailure(id, ErrorCode.LOCAL_DISK_FAILURE);
          } else {
            finishComputation(run, durationMillis);
          }
          startRuns();
        });
  }

  /** Runs {@code action} after {@code cpuMillis}, plus the time that transfers take meanwhile. */
  private void runOnCpu(long cpuMillis, Runnable action) {
    double startMillis = host.getTransferMillis(cluster.events.getNowMillis());
    postAction(
        cpuMillis,
        () -> {
          long delayMillis =
              (long) (host.getTransferMillis(cluster.events.getNowMillis()) - startMillis);
          if (delayMillis > 0) {
            runOnCpu(delayMillis, action);
          } else {
            action.run();
          }
        });
  }

  private void crashProcess(SimulatedJob job) {
    if (job.crashesSilently) {
      killProcess();
    } else {
      cluster.crashWorker(host);
    }
  }

  private void finishComputation(Run run, long durationMillis) {
    AttemptId id = run.assignment.getAttempt();
    long inputSum = run.inputs.stream().mapToLong(InputFetch::getValueSum).sum();
    long value = getJob(run).finishTask(id, inputSum, durationMillis, cluster.random);
    int requestCount =
        run.inputs.stream()
            .mapToInt(input -> sources.getOrDefault(input.stage, List.of()).size())
            .sum();
    AttemptResult.Builder result =
        AttemptResult.newBuilder()
            .setAttempt(id)
            .setDigest(value)
            .setRunTimeMicros(
                1000
                    * (host.transferMillisPerByte > 0
                        ? cluster.events.getNowMillis() - run.startMillis
                        : durationMillis))
            .setFetchTimeMicros(
                cluster.reportedRequestMicros * requestCount
                    + 1000 * Math.max(0, run.getReadyMillis() - run.assignmentMillis))
            .setFetchRequestCount(requestCount)
            .setReadsAhead(cluster.reportsReadAhead)
            .setHasRunSinks(!run.assignment.getSkipsSinks());
    List<PlanNode> nodes = run.stage.getFragment().getNodesList();
    for (int index = 0; index < nodes.size(); index++) {
      if (nodes.get(index).hasExchangeWrite()) {
        long byteCount = getJob(run).getOutputBytes(id.getStage().getStageId());
        boolean isHashed = nodes.get(index).getExchangeWrite().getHashColumnsCount() > 0;
        result.addExchanges(
            ExchangeSize.newBuilder()
                .setNodeIndex(index)
                .setRowCount(isHashed ? byteCount / HASHED_ROW_BYTES : 1)
                .setByteCount(byteCount));
      } else if (nodes.get(index).hasSink() && result.getHasRunSinks()) {
        getJob(run).addOutput(result, value);
      }
    }
    if (host.sinkUploadMillis > 0
        && result.getSinkOutputsCount() > 0
        && !run.assignment.getIsIsolated()
        && !(run.stage.getIsNondeterministic() && result.getExchangesCount() > 0)) {
      startSinkUpload(run, result.build(), value);
    } else {
      finishTask(result.build(), value, !run.stage.getIsNondeterministic());
    }
  }

  private void finishTask(AttemptResult result, long value, boolean isApproved) {
    if (result.getSinkOutputsCount() + result.getResultOutputsCount() > 0) {
      host.sinkResults.put(result.getAttempt(), result.toBuilder().clearExchanges().build());
    }
    storeOutput(result, value, isApproved);
  }

  /** The worker uploads one task's files at a time. */
  private void startSinkUpload(Run run, AttemptResult result, long value) {
    AttemptId id = result.getAttempt();
    run.status = run.status.toBuilder().setState(AttemptStatus.State.UPLOADING).build();
    runs.put(id, run);
    sendReport(BatchReport.newBuilder().addStatuses(run.status));
    if (result.getExchangesCount() > 0) {
      storeOutput(
          result.toBuilder().setPrecedesSinks(true).clearHasRunSinks().clearSinkOutputs().build(),
          value,
          true);
    }
    long nowMillis = cluster.events.getNowMillis();
    lastSinkUploadEndMillis = Math.max(lastSinkUploadEndMillis, nowMillis) + host.sinkUploadMillis;
    postAction(
        lastSinkUploadEndMillis - nowMillis,
        () -> {
          if (runs.remove(id) == null) {
            return;
          }
          if (host.failsSinkUploads) {
            reportFailure(id, ErrorCode.INTERNAL_ERROR);
          } else {
            finishTask(result.toBuilder().clearExchanges().build(), value, true);
          }
        });
  }

  private void finishUpload(Run run, long durationMillis) {
    AttemptId id = run.assignment.getAttempt();
    if (runs.remove(id) == null) {
      return;
    }
    AttemptResult.Builder result =
        AttemptResult.newBuilder()
            .setAttempt(id)
            .setKind(Assignment.Kind.UPLOAD)
            .setRunTimeMicros(durationMillis * 1000);
    for (int taskIndex : run.assignment.getUploadTaskIndexesList()) {
      host.findOutput(id.getStage(), taskIndex)
          .ifPresent(output -> result.addStoredOutputs(getJob(run).addUpload(id, output)));
    }
    if (result.getStoredOutputsCount() == 0) {
      reportFailure(id, ErrorCode.PATH_NOT_FOUND);
    } else {
      lastUpload = result.build();
      sendReport(BatchReport.newBuilder().addResults(result));
    }
  }

  private void finishCopy(Run run) {
    AttemptId id = run.assignment.getAttempt();
    Assignment.Kind kind = run.assignment.getKind();
    if (runs.remove(id) == null) {
      return;
    }
    Optional<SimulatedHost.Output> original =
        kind == Assignment.Kind.DOWNLOAD
            ? getJob(run).findUpload(id.getStage(), run.assignment.getStoredOutput())
            : Optional.ofNullable(connection)
                .filter(current -> current.leader.epoch == id.getEpoch())
                .map(current -> current.leader.getHost(run.assignment.getSourceWorkerIndexes(0)))
                .filter(source -> source.canServe(host, cluster.events.getNowMillis()))
                .flatMap(source -> source.findOutput(id.getStage(), id.getTaskIndex()));
    if (original.isEmpty()) {
      reportFailure(id, ErrorCode.CORRUPT_DATA);
      return;
    }
    AttemptResult result =
        AttemptResult.newBuilder()
            .setAttempt(id)
            .setKind(kind)
            .setDigest(original.get().value)
            .addAllExchanges(original.get().result.getExchangesList())
            .build();
    storeOutput(result, original.get().value, true);
  }

  private void storeOutput(AttemptResult result, long value, boolean isApproved) {
    if (result.getExchangesCount() > 0) {
      host.outputs
          .computeIfAbsent(result.getAttempt().getStage(), _ -> new ArrayList<>())
          .add(new SimulatedHost.Output(result, value, isApproved));
    }
    sendReport(BatchReport.newBuilder().addResults(result));
  }

  private void reportFailure(AttemptId id, ErrorCode code) {
    Failure failure = FailureCodec.createFailure(code, "Simulated " + code);
    sendReport(
        BatchReport.newBuilder()
            .addFailures(AttemptFailure.newBuilder().setAttempt(id).setFailure(failure)));
  }

  void sendReport(BatchReport.Builder report) {
    sendMessage(WorkerMessage.newBuilder().setBatchReport(report));
  }

  void sendMessage(WorkerMessage.Builder message) {
    if (connection != null) {
      connection.sendToLeader(message.build());
    }
  }

  private SimulatedJob getJob(Run run) {
    return cluster.getJob(run.assignment.getAttempt().getStage().getJobId());
  }
}
