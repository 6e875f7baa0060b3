package dev.keelson.worker.stream;

import com.google.common.base.Preconditions;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.keelson.execution.stream.SourceFilter;
import dev.keelson.execution.stream.StreamFragment;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.ReplayStep;
import dev.keelson.protocol.control.StreamDeployment;
import dev.keelson.protocol.control.StreamTaskId;
import dev.keelson.protocol.control.StreamTaskStatus;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.spi.TableSource;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The input of a source task during a replay. It reads nothing until a barrier arrives, and then
 * exactly the records of that barrier's step, with the same limit for late events as before.
 */
final class ReplayInput implements TaskInput {
  private static final Duration BARRIER_TIMEOUT = Duration.ofMillis(50);

  private final SourceControl control;
  private final SourceFilter filter;
  private final TableSource.Unbounded table;
  private final int readerIndex;
  private final int readerCount;
  private Map<String, ByteString> positions;
  private long checkpointId;
  private long recordCount;

  ReplayInput(ExecutionContext execution, StreamTaskId task, SourceFilter filter) {
    StreamDeployment deployment = execution.deployment();
    this.control = execution.sourceControl();
    this.filter = filter;
    table =
        SourceInput.openTable(deployment, filter.getSource(), execution.services().connectors());
    readerIndex = task.getTaskIndex();
    readerCount = execution.topology().getTaskCount(task.getStageId());
    positions = findPositions(deployment.getCheckpoint().getSourcesList());
    checkpointId = deployment.getCheckpoint().getCheckpointId();
  }

  private Map<String, ByteString> findPositions(List<SourcePositions> sources) {
    return sources.stream()
        .filter(source -> source.getSourceId().equals(filter.getSource().getSourceId()))
        .findFirst()
        .map(SourcePositions::getPositionsMap)
        .orElse(Map.of());
  }

  @Override
  public Optional<Barrier> processNext(StreamFragment fragment) throws InterruptedException {
    Barrier barrier = control.getBarrier();
    if (barrier.getCheckpointId() <= checkpointId) {
      control.awaitBarrier(checkpointId, BARRIER_TIMEOUT);
      return Optional.empty();
    }
    checkpointId = barrier.getCheckpointId();
    // This execution discards rows, so it must not continue beyond the replay.
    Preconditions.checkState(
        barrier.hasReplayStep(), "Barrier %s has no replay step", checkpointId);
    ReplayStep step = barrier.getReplayStep();
    filter.setEffectiveWatermark(
        step.hasLateWatermarkMicros() ? step.getLateWatermarkMicros() : Long.MIN_VALUE);
    Map<String, ByteString> endPositions = findPositions(step.getEndPositionsList());
    recordCount =
        table.replayRecords(
            Ints.toArray(filter.getSource().getColumnsList()),
            readerIndex,
            readerCount,
            positions,
            endPositions,
            filter,
            filter::createConsumer);
    positions = endPositions;
    return Optional.of(barrier.toBuilder().clearReplayStep().build());
  }

  /** The leader takes the positions and the watermarks from the checkpoint that is reproduced. */
  @Override
  public void addToSnapshot(TaskSnapshot.Builder snapshot) {
    filter.addToSnapshot(snapshot);
    snapshot
        .clearEventTime()
        .setRecordCount(recordCount)
        .addSourcesBuilder()
        .setSourceId(filter.getSource().getSourceId());
  }

  @Override
  public void addToStatus(StreamTaskStatus.Builder status) {}
}
