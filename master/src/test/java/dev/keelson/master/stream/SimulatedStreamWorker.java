package dev.keelson.master.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.StreamTopology;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.ExecutionId;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.SourceStatus;
import dev.keelson.protocol.control.StateFile;
import dev.keelson.protocol.control.StreamCommand;
import dev.keelson.protocol.control.StreamDeployment;
import dev.keelson.protocol.control.StreamReport;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.plan.SourcePositions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A model of a worker's stream runtime. Each partition grows by one record per millisecond. A
 * task's pending write names the offsets that it read, and each snapshot adds one state file.
 */
public final class SimulatedStreamWorker {
  public static final int PARTITION_COUNT = 6;

  public static final String SOURCE_ID = "events";
  private static final int RETAINED_FILE_COUNT = 3;

  private final class RunningExecution {
    final ExecutionId id;
    final StreamDeployment deployment;
    final Map<Integer, TaskSnapshot> snapshots = new TreeMap<>();
    final Map<String, ByteString> positions = new HashMap<>();
    final Map<Integer, List<StateFile>> files = new TreeMap<>();
    final Map<Integer, SimulatedVersionedReader> readers = new HashMap<>();
    final long startTimeMillis = cluster.getTimeMillis();
    long barrierId;
    boolean isRestored;
    Failure failure;

    RunningExecution(ExecutionId id, StreamDeployment deployment) {
      this.id = id;
      this.deployment = deployment;
      barrierId = deployment.getCheckpoint().getCheckpointId();
      deployment
          .getCheckpoint()
          .getSourcesList()
          .forEach(source -> positions.putAll(source.getPositionsMap()));
      for (int index = 0; index < deployment.getPlacement().getSlotsCount(); index++) {
        if (deployment.getPlacement().getSlots(index).getWorkerId().equals(workerId)) {
          files.put(index, new ArrayList<>());
          for (SourcePositions source :
              barrierId == 0
                  ? deployment.getPlan().getSettings().getStartPositionsList()
                  : deployment.getCheckpoint().getSourcesList()) {
            if (source.hasRange()) {
              readers.put(
                  index,
                  new SimulatedVersionedReader(
                      cluster, index, deployment.getPlacement().getSlotsCount(), source));
            }
          }
          deployment.getCheckpoint().getOperatorsList().stream()
              .flatMap(operator -> operator.getFilesList().stream())
              .limit(RETAINED_FILE_COUNT)
              .forEach(files.get(index)::add);
        }
      }
    }

    void readPartitions(int taskIndex, TaskSnapshot.Builder snapshot) {
      SourcePositions.Builder source = snapshot.addSourcesBuilder().setSourceId(SOURCE_ID);
      SinkWrites.Builder sink = snapshot.addSinksBuilder();
      for (int partition = taskIndex;
          partition < PARTITION_COUNT;
          partition += deployment.getPlacement().getSlotsCount()) {
        String name = String.valueOf(partition);
        String start = positions.getOrDefault(name, ByteString.copyFromUtf8("0")).toStringUtf8();
        long endOffset =
            Math.min(
                cluster.maxOffset,
                cluster.getTimeMillis() < sourceOutageStartMillis
                    ? cluster.getTimeMillis()
                    : Long.parseLong(start));
        snapshot.setUnreadAgeMillis(cluster.getTimeMillis() - endOffset + cluster.backlogMillis);
        ByteString end = ByteString.copyFromUtf8(String.valueOf(endOffset));
        positions.put(name, end);
        source.putPositions(name, end);
        sink.addPendingWrites(
            ByteString.copyFromUtf8(name + " " + start + " " + end.toStringUtf8()));
        snapshot.setRecordCount(snapshot.getRecordCount() + endOffset - Long.parseLong(start));
      }
    }

    TaskSnapshot takeSnapshot(int taskIndex, Barrier barrier) {
      TaskSnapshot.Builder snapshot =
          TaskSnapshot.newBuilder()
              .setTask(StreamTopology.createTaskId(0, taskIndex))
              .setCheckpointId(barrierId);
      if (readers.get(taskIndex) instanceof SimulatedVersionedReader reader) {
        reader.readUntilBarrier(barrier, snapshot);
      } else {
        readPartitions(taskIndex, snapshot);
      }
      String uri = "%s/%d-%d".formatted(deployment.getStateDirectory(), taskIndex, barrierId);
      cluster.storedFiles.add(uri);
      snapshot.addTemporaryUris("rows/" + uri);
      cluster.stagedFiles.add("rows/" + uri);
      List<StateFile> taskFiles = files.get(taskIndex);
      taskFiles.add(StateFile.newBuilder().setUri(uri).build());
      if (taskFiles.size() > RETAINED_FILE_COUNT) {
        taskFiles.removeFirst();
      }
      snapshot.addOperatorsBuilder().setOperatorId("totals/input-0").addAllFiles(taskFiles);
      return snapshot.build();
    }

    StreamReport.Builder createStatusReport() {
      StreamReport.Builder report = StreamReport.newBuilder().setExecution(id);
      for (int taskIndex : isRestored ? files.keySet() : Set.<Integer>of()) {
        SourceStatus.Builder source =
            report
                .addStatusesBuilder()
                .setTask(StreamTopology.createTaskId(0, taskIndex))
                .setBarrierCheckpointId(barrierId)
                .setIntake(cluster.intake.toBuilder().setCheckpointId(barrierId))
                .setCpuUtilization(cluster.isOverloaded ? 1 : 0.1)
                .getSourceBuilder()
                .setUnreadAgeMillis(cluster.unreadAgeMillis)
                .setBacklogRecordCount(
                    cluster.isOverloaded ? cluster.getTimeMillis() : cluster.backlogRecordCount);
        if (cluster.getTimeMillis() >= sourceOutageStartMillis) {
          source
              .clearBacklogRecordCount()
              .setWaitCause("the broker is unreachable")
              .setUnreachableMillis(
                  cluster.getTimeMillis() - Math.max(startTimeMillis, sourceOutageStartMillis));
        }
      }
      return failure == null ? report : report.setFailure(failure);
    }
  }

  final String workerId;
  String rack = "";
  long incarnation = 1;
  public long snapshotDelayMillis = 20;
  long restoreDelayMillis = 30;
  long pausedUntilMillis;
  long sourceOutageStartMillis = Long.MAX_VALUE;
  boolean isAlive = true;
  boolean isThrottled;
  long recordLimit;

  /** Identifies the current control connection, and is 0 while there is none. */
  long connectionId;

  private final SimulatedStreamEnvironment cluster;
  private RunningExecution execution;

  public SimulatedStreamWorker(SimulatedStreamEnvironment cluster, String workerId) {
    this.cluster = cluster;
    this.workerId = workerId;
  }

  public boolean hasTasks() {
    return execution != null;
  }

  WorkerDescriptor getDescriptor() {
    return WorkerDescriptor.newBuilder()
        .setWorkerId(workerId)
        .setIncarnation(incarnation)
        .setRack(rack)
        .setSlotCount(2)
        .build();
  }

  public List<StreamReport> getState() {
    return execution == null
        ? List.of()
        : List.of(
            execution
                .createStatusReport()
                .setPlacement(execution.deployment.getPlacement())
                .setRestoredCheckpointId(execution.deployment.getCheckpoint().getCheckpointId())
                .addAllSnapshots(execution.snapshots.values())
                .build());
  }

  void reportStatus() {
    if (execution != null) {
      cluster.sendReport(this, execution.createStatusReport().build());
    }
  }

  void crash() {
    isAlive = false;
    execution = null;
  }

  void failTasks(ErrorCode code, String unreachableWorkerId) {
    if (execution != null) {
      execution.failure = FailureCodec.createFailure(code, "injected " + code);
      cluster.sendReport(
          this, execution.createStatusReport().setUnreachableWorkerId(unreachableWorkerId).build());
    }
  }

  public void handleCommand(StreamCommand command) {
    if (command.hasDeployment()) {
      RunningExecution started =
          new RunningExecution(command.getExecution(), command.getDeployment());
      execution = started;
      runLater(
          started,
          restoreDelayMillis,
          () -> {
            started.isRestored = true;
            cluster.sendReport(this, started.createStatusReport().build());
          });
    } else if (execution != null && execution.id.equals(command.getExecution())) {
      switch (command.getKindCase()) {
        case IS_CANCELLED -> execution = null;
        case IS_THROTTLED -> isThrottled = command.getIsThrottled();
        case RECORD_LIMIT -> {
          if (command.getRecordLimit().getCheckpointId() == execution.barrierId) {
            recordLimit = Math.max(recordLimit, command.getRecordLimit().getRecordCount());
          }
        }
        default -> emitBarrier(execution, command.getBarrier());
      }
    }
  }

  private void emitBarrier(RunningExecution current, Barrier barrier) {
    long checkpointId = barrier.getCheckpointId();
    assertThat(current.barrierId).isNotEqualTo(SpareWarmer.WARM_UP_CHECKPOINT_ID);
    if (checkpointId <= current.barrierId) {
      return;
    }
    assertThat(checkpointId).isEqualTo(current.barrierId + 1);
    current.barrierId = checkpointId;
    recordLimit = barrier.getRecordLimit();
    cluster.sendReport(this, current.createStatusReport().build());
    for (int taskIndex : current.files.keySet()) {
      TaskSnapshot snapshot = current.takeSnapshot(taskIndex, barrier);
      runLater(
          current,
          snapshotDelayMillis,
          () -> {
            current.snapshots.put(taskIndex, snapshot);
            cluster.sendReport(
                this,
                StreamReport.newBuilder().setExecution(current.id).addSnapshots(snapshot).build());
          });
    }
  }

  private void runLater(RunningExecution owner, long delayMillis, Runnable step) {
    cluster.scheduleOnWorker(
        this,
        delayMillis + cluster.random.nextInt(10),
        () -> {
          if (execution == owner && owner.failure == null) {
            step.run();
          }
        });
  }
}
