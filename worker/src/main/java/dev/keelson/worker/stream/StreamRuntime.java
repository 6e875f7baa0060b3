package dev.keelson.worker.stream;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.execution.stream.state.InlineLimits;
import dev.keelson.execution.stream.state.StateFiles;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.StreamTopology;
import dev.keelson.protocol.control.ExecutionId;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.StreamCommand;
import dev.keelson.protocol.control.StreamDeployment;
import dev.keelson.protocol.control.StreamReport;
import dev.keelson.protocol.transport.ConnectionAcceptor;
import dev.keelson.protocol.transport.Transport;
import dev.keelson.worker.runtime.LocalDisk;
import dev.keelson.worker.runtime.WorkerServices;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Runs this worker's stream tasks: at most one execution per job. Tasks keep running while there is
 * no leader. The worker's event loop calls all methods but {@link #close}.
 */
public final class StreamRuntime implements AutoCloseable {
  private static final int MAX_REPORT_BYTES = Transport.MAX_FRAME_BYTES / 4 * 3;
  static final Duration STATUS_INTERVAL = Duration.ofMillis(500);
  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(5);
  private static final Duration SCRUB_INTERVAL = Duration.ofSeconds(2);

  private final WorkerServices services;
  private final Consumer<StreamReport> reports;
  private final ExecutorService stateExecutor =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("stream-state-", 0).daemon().factory());

  /** By job id. I/O threads read it. */
  private final Map<String, LocalExecution> executions = new ConcurrentHashMap<>();

  private final LocalStateDirectories directories;
  private final PositionReporter positionReporter;
  private final RangeReadPermits rangeReadPermits;
  private Future<?> sweep = CompletableFuture.completedFuture(true);
  private Future<?> scrub = CompletableFuture.completedFuture(true);

  /** Creates a runtime. {@code reports} sends to the leader, or drops if there is none. */
  public StreamRuntime(WorkerServices services, Consumer<StreamReport> reports) {
    this.services = services;
    this.rangeReadPermits =
        new RangeReadPermits(
            Runtime.getRuntime().maxMemory(),
            services.memoryManager().getSlotCount(),
            RangeReadPermits.STALL_TIMEOUT);
    this.positionReporter = new PositionReporter(services.connectors(), stateExecutor);
    this.reports = report -> reports.accept(limitReportSize(report));
    services
        .eventLoop()
        .scheduleRepeatedly(
            STATUS_INTERVAL, () -> executions.values().forEach(LocalExecution::reportStatus));
    // Local copies are not synced to disk, so they must not outlive the process.
    directories = new LocalStateDirectories(services.temporaryDirectory().resolve("stream"));
    services.eventLoop().scheduleRepeatedly(SWEEP_INTERVAL, this::startSweep);
    services.eventLoop().scheduleRepeatedly(SCRUB_INTERVAL, this::startScrub);
  }

  /** Replaces an oversized report by a failure, because its frame would close the connection. */
  static StreamReport limitReportSize(StreamReport report) {
    if (report.getSerializedSize() <= MAX_REPORT_BYTES) {
      return report;
    }
    return report.toBuilder()
        .clearSnapshots()
        .setFailure(
            FailureCodec.createFailure(
                ErrorCode.LIMIT_EXCEEDED,
                "The job's snapshots on one worker have %d bytes of positions and file lists; expected at most %d"
                    .formatted(report.getSerializedSize(), MAX_REPORT_BYTES)))
        .build();
  }

  /** Returns the acceptor of other workers' stream connections. */
  public ConnectionAcceptor getConnectionAcceptor() {
    return _ ->
        new ProducerConnection(
            id -> findExecution(id).map(found -> found.getContext().network().getOutputChannels()));
  }

  /** Returns the reports for a registration. */
  public List<StreamReport> getState() {
    return executions.values().stream()
        .map(LocalExecution::getState)
        .map(StreamRuntime::limitReportSize)
        .toList();
  }

  /** Returns the jobs whose local state {@link #removeJob} has yet to delete. */
  public Set<String> getLocalStateJobIds() {
    return directories.getJobIds();
  }

  public void handleCommand(StreamCommand command) {
    ExecutionId id = command.getExecution();
    if (command.hasVisiblePositions()) {
      positionReporter.submitReport(
          id.getJobId(),
          command.getVisiblePositions(),
          warning ->
              Optional.ofNullable(executions.get(id.getJobId()))
                  .ifPresent(
                      running -> running.getContext().sourceControl().setPositionWarning(warning)));
      return;
    }
    LocalExecution execution = findExecution(id).orElse(null);
    if (execution == null) {
      // Another thread of the leader sends the end of a job, which can overtake a deployment.
      if (command.hasDeployment() && !directories.hasRecentlyEnded(id.getJobId())) {
        deployExecution(id, command.getDeployment());
      }
      return;
    }
    SourceControl sources = execution.getContext().sourceControl();
    switch (command.getKindCase()) {
      case BARRIER -> {
        sources.setBarrier(command.getBarrier());
        SinkWarmer.handleBarrier(execution.getContext(), command.getBarrier());
      }
      case RECORD_LIMIT -> sources.raiseRecordLimit(command.getRecordLimit());
      case IS_THROTTLED -> sources.setThrottled(command.getIsThrottled());
      case IS_CANCELLED -> cancelExecution(id.getJobId());
      case DEPLOYMENT, VISIBLE_POSITIONS, KIND_NOT_SET -> {}
    }
  }

  /** Stops the tasks of an ended job and deletes its local state. */
  public void removeJob(String jobId) {
    cancelExecution(jobId);
    directories.removeJob(jobId);
    startSweep();
  }

  private void startSweep() {
    if (sweep.isDone()) {
      sweep = stateExecutor.submit(directories::deleteUnusedDirectories);
    }
  }

  /** All jobs share one thread, which bounds the worker's rate of reads. */
  private void startScrub() {
    if (scrub.isDone() && !executions.isEmpty()) {
      scrub = stateExecutor.submit(() -> executions.values().forEach(LocalExecution::scrubFiles));
    }
  }

  private void deployExecution(ExecutionId id, StreamDeployment deployment) {
    cancelExecution(id.getJobId());
    StreamTopology topology = new StreamTopology(deployment.getPlan(), deployment.getPlacement());

    Path localDirectory = directories.addJob(id.getJobId());
    ExecutionContext context =
        new ExecutionContext(
            id,
            deployment,
            topology,
            new ChannelNetwork(id, topology, services.workerId()),
            new SourceControl(),
            new StateFiles(
                localDirectory,
                services.connectorContext().objectStore(),
                deployment.getStateDirectory(),
                InlineLimits.createForJob(
                    deployment.getPlan(), deployment.getPlacement().getSlotsCount())),
            stateExecutor,
            rangeReadPermits,
            services);
    LocalExecution execution = new LocalExecution(context, reports);
    executions.put(id.getJobId(), execution);
    deleteUnusedFiles(localDirectory, deployment.getCheckpoint());
    execution.startTasks();
  }

  /** Lists the files now, before the new tasks write any, and deletes them in the background. */
  private void deleteUnusedFiles(Path directory, StreamCheckpoint checkpoint) {
    Set<String> usedNames =
        checkpoint.getOperatorsList().stream()
            .flatMap(operator -> operator.getFilesList().stream())
            .map(file -> StateFiles.getFileName(file.getUri()))
            .collect(Collectors.toSet());
    File[] unusedFiles =
        directory
            .toFile()
            .listFiles((_, name) -> !usedNames.contains(StateFiles.getOriginalName(name)));
    if (unusedFiles != null) {
      stateExecutor.execute(
          () -> List.of(unusedFiles).forEach(file -> LocalDisk.deleteRecursively(file.toPath())));
    }
  }

  private void cancelExecution(String jobId) {
    LocalExecution execution = executions.remove(jobId);
    if (execution != null) {
      execution.cancelExecution();
    }
  }

  private Optional<LocalExecution> findExecution(ExecutionId id) {
    return Optional.ofNullable(executions.get(id.getJobId()))
        .filter(execution -> execution.getContext().id().equals(id));
  }

  /** Stops all tasks. The event loop has ended. */
  @Override
  public void close() {
    List.copyOf(executions.keySet()).forEach(this::cancelExecution);
    stateExecutor.shutdownNow();
  }
}
