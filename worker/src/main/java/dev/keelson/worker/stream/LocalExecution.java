package dev.keelson.worker.stream;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.stream.state.StateScrubber;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.StateFile;
import dev.keelson.protocol.control.StreamReport;
import dev.keelson.protocol.control.StreamTaskId;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.Failure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This worker's part of one execution. Its state belongs to the worker's event loop.
 *
 * <p>Invariant: the latest snapshot of each task stays available, because the leader that received
 * it may be replaced before it decides the checkpoint.
 */
final class LocalExecution implements StreamTask.Listener {
  private static final Logger logger = LoggerFactory.getLogger(LocalExecution.class);

  private final ExecutionContext context;
  private final Consumer<StreamReport> reports;
  private final StorageProbe storageProbe;
  private final List<StreamTask> tasks = new ArrayList<>();
  private final Map<StreamTaskId, TaskSnapshot> snapshots = new LinkedHashMap<>();
  private final StateScrubber scrubber;

  // The scrubber's thread accesses these too.
  private final Map<StreamTaskId, List<OperatorSnapshot>> liveOperators = new ConcurrentHashMap<>();
  private final Queue<String> repairWarnings = new ConcurrentLinkedQueue<>();

  private @Nullable StreamReport failureReport;
  private boolean isStopped;

  LocalExecution(ExecutionContext context, Consumer<StreamReport> reports) {
    this.context = context;
    this.reports = reports;
    this.storageProbe = new StorageProbe(context);
    this.scrubber = new StateScrubber(context.stateFiles(), this::listLiveFiles);
  }

  ExecutionContext getContext() {
    return context;
  }

  void startTasks() {

    context.network().connectProducers(context.services().dataTransport());
    for (StreamTaskId id : context.topology().listTasks()) {
      if (context.topology().getSlot(id).getWorkerId().equals(context.services().workerId())) {
        tasks.add(new StreamTask(context, id, this));
      }
    }
    tasks.forEach(StreamTask::start);
  }

  /** Returns everything that a new leader needs to know. */
  StreamReport getState() {
    StreamReport.Builder report =
        createStatusReport(tasks)
            .setPlacement(context.deployment().getPlacement())
            .setRestoredCheckpointId(context.deployment().getCheckpoint().getCheckpointId())
            .addAllSnapshots(snapshots.values());
    return (failureReport == null ? report : report.mergeFrom(failureReport)).build();
  }

  /** Checks the connections to other workers and reports the tasks' statuses. */
  void reportStatus() {
    if (isStopped) {
      return;
    }
    reports.accept(
        createStatusReport(tasks)
            .setStorageSilenceMillis(
                context.sourceControl().isThrottled() ? storageProbe.measureSilenceMillis() : 0)
            .build());
    long maxSilentCheckCount =
        context.services().workers().getPeerTimeout().dividedBy(StreamRuntime.STATUS_INTERVAL);
    for (var connection : context.network().getConnectionsByWorker().entrySet()) {
      connection
          .getValue()
          .checkConnection(maxSilentCheckCount)
          .map(message -> FailureCodec.createFailure(ErrorCode.SERVICE_UNAVAILABLE, message))
          .ifPresent(failure -> failExecution(failure, connection.getKey()));
    }
  }

  /** Blocks. It runs on a background thread, one call at a time. */
  void scrubFiles() {
    try {
      scrubber.scrubFiles(
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
          uri ->
              repairWarnings.add(
                  "State file %s was damaged or missing in the storage, and was repaired from the copy on worker %s"
                      .formatted(uri, context.services().workerId())));
    } catch (KeelsonException e) {
      // The file stays due. An outage is reported by the uploads.
      logger.debug("Cannot verify a state file of job {}", context.id().getJobId(), e);
    }
  }

  private List<StateFile> listLiveFiles() {
    return liveOperators.values().stream()
        .flatMap(List::stream)
        .flatMap(operator -> operator.getFilesList().stream())
        .toList();
  }

  void cancelExecution() {
    stopTasks();
    context.network().close();
  }

  @Override
  public void handleStart(StreamTask task) {
    runIfActive(() -> reports.accept(createStatusReport(List.of(task)).build()));
  }

  @Override
  public void handleSnapshot(TaskSnapshot snapshot) {
    runIfActive(
        () -> {
          snapshots.put(snapshot.getTask(), snapshot);
          liveOperators.put(snapshot.getTask(), snapshot.getOperatorsList());
          TaskSnapshot.Builder reported = snapshot.toBuilder();
          Optional.ofNullable(repairWarnings.poll()).ifPresent(reported::addWarnings);
          reports.accept(createReport().addSnapshots(reported).build());
        });
  }

  @Override
  public void handleFailure(Throwable error) {
    runIfActive(() -> failExecution(FailureCodec.encodeFailure(error), ""));
  }

  /** Keeps the connections open, so that no peer reports a consequence before this cause. */
  private void failExecution(Failure failure, String unreachableWorkerId) {
    if (isStopped) {
      return;
    }
    logger.warn(
        "Stream job {} failed on this worker: {}\n{}",
        context.id().getJobId(),
        failure.getMessage(),
        failure.getStackTrace());
    stopTasks();
    failureReport =
        createReport().setFailure(failure).setUnreachableWorkerId(unreachableWorkerId).build();
    reports.accept(failureReport);
  }

  private void stopTasks() {
    if (!isStopped) {
      isStopped = true;
      liveOperators.clear();
      tasks.forEach(StreamTask::cancel);
    }
  }

  private void runIfActive(Runnable event) {
    context
        .services()
        .eventLoop()
        .execute(
            () -> {
              if (!isStopped) {
                event.run();
              }
            });
  }

  private StreamReport.Builder createStatusReport(List<StreamTask> reportedTasks) {
    StreamReport.Builder report = createReport();
    reportedTasks.forEach(task -> task.getStatus().ifPresent(report::addStatuses));
    return report;
  }

  private StreamReport.Builder createReport() {
    return StreamReport.newBuilder().setExecution(context.id());
  }
}
