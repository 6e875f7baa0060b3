package dev.keelson.worker.stream;

import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.memory.MemoryManager.TaskKind;
import dev.keelson.execution.stream.BoundedScans;
import dev.keelson.execution.stream.SourceFilter;
import dev.keelson.execution.stream.StateEnvironment;
import dev.keelson.execution.stream.StreamFragment;
import dev.keelson.execution.stream.state.KeyGroupRange;
import dev.keelson.execution.stream.state.StoreSizes;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.StreamTaskId;
import dev.keelson.protocol.control.StreamTaskStatus;
import dev.keelson.protocol.control.TaskIntake;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.spi.read.ReaderWarnings;
import dev.keelson.worker.runtime.TaskThread;
import dev.keelson.worker.runtime.WorkerServices;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One long-running task, on its own thread. It ends only by cancellation or failure. */
final class StreamTask {
  /** Receives a task's events, on any thread. */
  interface Listener {
    void handleStart(StreamTask task);

    void handleSnapshot(TaskSnapshot snapshot);

    void handleFailure(Throwable error);
  }

  private final ExecutionContext execution;
  private final StreamTaskId id;
  private final Stage stage;
  private final String description;
  private final Listener listener;
  private final TaskThread thread;
  private final ReaderWarnings readerWarnings = new ReaderWarnings();

  private volatile boolean isCancelled;
  private volatile @Nullable TaskContext runningContext;

  /** Set once the task has restored its state. */
  private volatile @Nullable TaskInput runningInput;

  private volatile long barrierCheckpointId;
  private volatile TaskIntake intake = TaskIntake.getDefaultInstance();

  // Only the caller of getStatus accesses these.
  private long statusTimeNanos = System.nanoTime();
  private long statusCpuNanos;

  StreamTask(ExecutionContext execution, StreamTaskId id, Listener listener) {
    this.execution = execution;
    this.id = id;
    this.stage = execution.deployment().getPlan().getStages(id.getStageId());
    this.listener = listener;
    this.description =
        "Task %d of stage %d of job %s"
            .formatted(id.getTaskIndex(), id.getStageId(), execution.id().getJobId());
    this.thread =
        new TaskThread(
            () -> prepareOperation(() -> readerWarnings.runTask(this::runTask)).run(),
            "stream-%s-%d-%d"
                .formatted(execution.id().getJobId(), id.getStageId(), id.getTaskIndex()));
  }

  void start() {
    thread.start();
  }

  /** Stops the task without waiting for it. */
  void cancel() {
    isCancelled = true;
    TaskContext context = runningContext;
    if (context != null) {
      context.cancel();
    }
    thread.terminateTask();
  }

  /** Returns nothing until the task has restored its state. */
  Optional<StreamTaskStatus> getStatus() {
    TaskInput input = runningInput;
    if (input == null) {
      return Optional.empty();
    }
    long nowNanos = System.nanoTime();
    long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
    StreamTaskStatus.Builder status =
        StreamTaskStatus.newBuilder()
            .setTask(id)
            .setBarrierCheckpointId(barrierCheckpointId)
            .setIntake(intake)
            .setCpuUtilization(
                (double) Math.max(0, cpuNanos - statusCpuNanos)
                    / Math.max(1, nowNanos - statusTimeNanos));
    statusTimeNanos = nowNanos;
    statusCpuNanos = cpuNanos;
    input.addToStatus(status);
    return Optional.of(status.build());
  }

  /** Each step on a state file is an operation of its own, because the task runs on beside it. */
  private Runnable prepareOperation(Runnable work) {
    return execution
        .services()
        .stallMonitor()
        .createOperation(
            description,
            execution.deployment().getStallCount(),
            stall -> {
              listener.handleFailure(stall.error());
              stall.operation().interruptThreads();
            })
        .prepareTask(work);
  }

  private void runTask() {
    WorkerServices services = execution.services();
    try (TaskContext context = createContext(services);
        TaskOutputs outputs = new TaskOutputs(execution, id);
        StreamFragment fragment =
            new StreamFragment(
                execution.deployment().getPlan(),
                id.getStageId(),
                context,
                createStateEnvironment(),
                outputs);
        TaskInput input = openInput(fragment)) {
      runningContext = context;
      try {
        BoundedScans scans =
            new BoundedScans(
                stage,
                id.getTaskIndex(),
                createStateEnvironment(),
                services.connectorContext().withPlannedJob(execution.id().getJobId()));
        fragment.readBoundedInputs(scans);
        runningInput = input;
        listener.handleStart(this);
        while (!isCancelled) {
          input
              .processNext(fragment)
              .ifPresent(barrier -> takeSnapshot(barrier, input, scans, fragment, outputs));
          updateIntake(input, fragment, outputs);
        }
      } finally {
        // A pending interrupt would make the connectors fail to close.
        thread.resetFlags();
      }
    } catch (Throwable error) {
      listener.handleFailure(error);
    }
  }

  private void updateIntake(TaskInput input, StreamFragment fragment, TaskOutputs outputs) {
    TaskIntake.Builder current =
        TaskIntake.newBuilder()
            .setCheckpointId(barrierCheckpointId)
            .setRecordCount(input.getRecordCount())
            .setWrittenRowCount(outputs.getSinks().getRowCount());
    fragment.addMergedRows(current);
    intake = current.build();
  }

  private TaskContext createContext(WorkerServices services) {
    JobSettings settings = execution.deployment().getSettings();
    return services.createTaskContext(execution.id().getJobId(), settings, TaskKind.STREAM);
  }

  private StateEnvironment createStateEnvironment() {
    return new StateEnvironment(
        execution.deployment().getCheckpoint(),
        KeyGroupRange.ofTask(id.getTaskIndex(), execution.topology().getTaskCount(id.getStageId())),
        execution.stateFiles(),
        work -> execution.stateExecutor().execute(prepareOperation(work)),
        StoreSizes.chooseSizes(
            id.getTaskIndex(), execution.deployment().getCheckpoint().getCheckpointId()));
  }

  private TaskInput openInput(StreamFragment fragment) {
    return SourceFilter.createIfSource(stage.getFragment(), fragment)
        .<TaskInput>map(
            filter ->
                execution.deployment().getCheckpoint().hasReplay()
                    ? new ReplayInput(execution, id, filter)
                    : new SourceInput(
                        execution.deployment(),
                        id,
                        filter,
                        execution.sourceControl(),
                        execution.rangeReadPermits().createPermit(),
                        execution.services().connectors(),
                        execution.stateFiles().objectStore()))
        .orElseGet(() -> new ExchangeInput(execution.network().getInputGate(id)));
  }

  /** Forwards the barrier first, so that all stages write their snapshots at the same time. */
  private void takeSnapshot(
      Barrier barrier,
      TaskInput input,
      BoundedScans scans,
      StreamFragment fragment,
      TaskOutputs outputs) {
    long receiptNanos = execution.sourceControl().getReceiptTimeNanos(barrier);
    int barrierWaitMillis = measureMillisSince(receiptNanos);
    long startNanos = System.nanoTime();
    fragment.flushOutput(barrier);
    outputs.forwardBarrier(barrier);
    barrierCheckpointId = barrier.getCheckpointId();
    var durableState = fragment.takeSnapshot();
    fragment.updateBoundedInputs();
    TaskSnapshot.Builder snapshot =
        TaskSnapshot.newBuilder().setTask(id).setCheckpointId(barrier.getCheckpointId());
    snapshot
        .setDeadLetterCount(fragment.getDeadLetters().takeRecordCount())
        .addAllTableChecksums(fragment.getTableChecksums())
        .addAllWarnings(readerWarnings.listMessages())
        .addAllWarnings(execution.sourceControl().getPositionWarnings())
        .addAllScanCopies(scans.listCopies());

    outputs.getSinks().prepareCommits(snapshot);
    snapshot.setMergedRowCount(Math.min(fragment.getFlushedKeyCount(), snapshot.getSinkRowCount()));
    input.addToSnapshot(snapshot);
    snapshot
        .getTimingBuilder()
        .setBarrierWaitMillis(barrierWaitMillis)
        .setSnapshotMillis(measureMillisSince(startNanos));
    long captureEndNanos = System.nanoTime();
    var _ =
        durableState.whenComplete(
            (operators, error) -> {
              if (error == null) {
                snapshot.getTimingBuilder().setUploadMillis(measureMillisSince(captureEndNanos));
                listener.handleSnapshot(snapshot.addAllOperators(operators).build());
              } else {
                Throwable cause = error instanceof CompletionException ? error.getCause() : null;
                listener.handleFailure(cause == null ? error : cause);
              }
            });
  }

  private static int measureMillisSince(long startNanos) {
    return (int) TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
