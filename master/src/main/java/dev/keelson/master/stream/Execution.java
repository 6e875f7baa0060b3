package dev.keelson.master.stream;

import dev.keelson.master.stream.StreamAction.SendCommand;
import dev.keelson.protocol.StreamTopology;
import dev.keelson.protocol.control.ExecutionId;
import dev.keelson.protocol.control.SourceStatus;
import dev.keelson.protocol.control.StreamCommand;
import dev.keelson.protocol.control.StreamPlacement;
import dev.keelson.protocol.control.StreamReport;
import dev.keelson.protocol.control.StreamTaskId;
import dev.keelson.protocol.control.StreamTaskStatus;
import dev.keelson.protocol.control.TaskSnapshot;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;

/**
 * What the leader knows about the tasks of one execution.
 *
 * <p>Invariant: an execution never abandons a checkpoint, and starts one only after its predecessor
 * is decided. The latest snapshot of each task is therefore all that a new leader needs to
 * continue.
 */
final class Execution {
  private final ExecutionId id;
  private final StreamTopology topology;
  private final List<StreamTaskId> tasks;
  private final List<String> workerIds;
  private final Map<StreamTaskId, StreamTaskStatus> statuses = new HashMap<>();

  /** In the order of arrival. */
  private final SequencedMap<StreamTaskId, TaskSnapshot> snapshots = new LinkedHashMap<>();

  Execution(ExecutionId id, StreamTopology topology) {
    this.id = id;
    this.topology = topology;
    this.tasks = topology.listTasks();
    this.workerIds =
        getPlacement().getSlotsList().stream()
            .map(StreamPlacement.Slot::getWorkerId)
            .distinct()
            .toList();
  }

  static SendCommand createCancellation(String workerId, ExecutionId id) {
    return new SendCommand(
        workerId, StreamCommand.newBuilder().setExecution(id).setIsCancelled(true).build());
  }

  ExecutionId getId() {
    return id;
  }

  StreamPlacement getPlacement() {
    return topology.placement();
  }

  List<String> getWorkerIds() {
    return workerIds;
  }

  Collection<StreamTaskStatus> getStatuses() {
    return statuses.values();
  }

  String getWorkerId(StreamTaskId task) {
    return topology.getSlot(task).getWorkerId();
  }

  List<StreamTaskStatus> listSourceStatuses() {
    return statuses.values().stream().filter(StreamTaskStatus::hasSource).toList();
  }

  /** Returns the backlog of the readers that know theirs. */
  long getKnownBacklogRecordCount() {
    return statuses.values().stream()
        .mapToLong(status -> status.getSource().getBacklogRecordCount())
        .sum();
  }

  /** Returns nothing unless every reader knows its backlog. */
  OptionalLong getBacklogRecordCount() {
    return isRunning()
            && listSourceStatuses().stream()
                .allMatch(reader -> reader.getSource().hasBacklogRecordCount())
        ? OptionalLong.of(getKnownBacklogRecordCount())
        : OptionalLong.empty();
  }

  int getUnreachableReaderCount() {
    return (int)
        statuses.values().stream()
            .filter(status -> status.getSource().hasUnreachableMillis())
            .count();
  }

  /**
   * Names a reader that waits, or else the one furthest behind if that exceeds {@code
   * maxAgeMillis}.
   */
  Optional<String> findSourceWaitCause(long maxAgeMillis) {
    List<StreamTaskStatus> readers = listSourceStatuses();
    return readers.stream()
        .filter(reader -> !reader.getSource().getWaitCause().isEmpty())
        .max(Comparator.comparingLong(reader -> reader.getSource().getUnreachableMillis()))
        .or(
            () ->
                readers.stream()
                    .filter(reader -> reader.getSource().getUnreadAgeMillis() > maxAgeMillis)
                    .max(
                        Comparator.comparingLong(
                            reader -> reader.getSource().getUnreadAgeMillis())))
        .map(this::describeSourceWait);
  }

  String describeSourceWait(StreamTaskStatus reader) {
    SourceStatus source = reader.getSource();
    String subject =
        "the reader of table %s on worker %s"
            .formatted(source.getTableName(), getWorkerId(reader.getTask()));
    return source.getWaitCause().isEmpty()
        ? "%s is %d s behind its source".formatted(subject, source.getUnreadAgeMillis() / 1000)
        : "%s is waiting: %s".formatted(subject, source.getWaitCause());
  }

  void addReport(StreamReport report) {
    report.getStatusesList().forEach(status -> statuses.put(status.getTask(), status));
    for (TaskSnapshot snapshot : report.getSnapshotsList()) {
      // A report from an earlier connection may arrive late.
      TaskSnapshot known = snapshots.get(snapshot.getTask());
      if (known == null || known.getCheckpointId() < snapshot.getCheckpointId()) {
        snapshots.putLast(snapshot.getTask(), snapshot);
      }
    }
  }

  /** Returns whether every task has restored its state. */
  boolean isRunning() {
    return statuses.size() == tasks.size();
  }

  /** Returns the snapshots of all tasks, in task order, once the checkpoint is complete. */
  Optional<List<TaskSnapshot>> getSnapshots(long checkpointId) {
    return tasks.stream().allMatch(task -> hasSnapshot(task, checkpointId))
        ? Optional.of(tasks.stream().map(snapshots::get).toList())
        : Optional.empty();
  }

  /** Returns the snapshot that arrived last. */
  TaskSnapshot getLastSnapshot() {
    return snapshots.sequencedValues().getLast();
  }

  String describeTask(StreamTaskId task) {
    return topology.describeTask(task);
  }

  /** Names a task that has not restored its state. */
  Optional<String> describeRestoringTask() {
    return tasks.stream()
        .filter(task -> !statuses.containsKey(task))
        .findFirst()
        .map(topology::describeTask);
  }

  /** Names what the checkpoint waits for: the most upstream task that has no snapshot of it. */
  String describeSlowestTask(long checkpointId) {
    for (StreamTaskId task : tasks) {
      if (hasSnapshot(task, checkpointId)) {
        continue;
      }
      StreamTaskStatus status = statuses.getOrDefault(task, StreamTaskStatus.getDefaultInstance());
      if (status.getBarrierCheckpointId() >= checkpointId) {
        return "the upload of the snapshot of " + topology.describeTask(task);
      }
      return status.hasAwaitedProducer()
          ? "the channel from %s to %s"
              .formatted(
                  topology.describeTask(status.getAwaitedProducer()), topology.describeTask(task))
          : topology.describeTask(task);
    }
    return "the master log";
  }

  private boolean hasSnapshot(StreamTaskId task, long checkpointId) {
    TaskSnapshot snapshot = snapshots.get(task);
    return snapshot != null && snapshot.getCheckpointId() == checkpointId;
  }
}
