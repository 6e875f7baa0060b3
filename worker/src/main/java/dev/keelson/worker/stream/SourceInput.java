package dev.keelson.worker.stream;

import com.google.protobuf.ByteString;
import dev.keelson.connectors.ConnectorRegistry;
import dev.keelson.execution.stream.SourceFilter;
import dev.keelson.execution.stream.StreamFragment;
import dev.keelson.protocol.StreamTopology;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.StreamDeployment;
import dev.keelson.protocol.control.StreamTaskId;
import dev.keelson.protocol.control.StreamTaskStatus;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.StreamReader;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * The input of a task that reads an unbounded table. It never waits long for the table, so an idle
 * or unreachable partition contributes its current position to a checkpoint and delays nothing.
 */
final class SourceInput implements TaskInput {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(5);

  /** A throttled source sleeps this many times as long as it has worked. */
  private static final int THROTTLE_FACTOR = 3;

  private static final Duration MAX_THROTTLE_DELAY = Duration.ofMillis(250);

  private final SourceControl control;
  private final SourceFilter filter;
  private final StreamReader reader;
  private long checkpointId;
  private long recordCount;
  private volatile long backlogRecordCount;

  SourceInput(
      StreamDeployment deployment,
      StreamTaskId task,
      SourceFilter filter,
      SourceControl control,
      ConnectorRegistry connectors) {
    this.control = control;
    this.filter = filter;
    this.checkpointId = deployment.getCheckpoint().getCheckpointId();
    SourceNode source = filter.getSource();
    if (deployment.getCheckpoint().hasEffectiveWatermarkMicros()) {
      filter.setEffectiveWatermark(deployment.getCheckpoint().getEffectiveWatermarkMicros());
    }
    this.reader =
        ((TableSource.Unbounded) connectors.createSource(source.getTable()))
            .openReader(
                source.getColumnsList().stream().mapToInt(Integer::intValue).toArray(),
                task.getTaskIndex(),
                new StreamTopology(deployment.getPlan(), deployment.getPlacement())
                    .getTaskCount(task.getStageId()),
                findPositions(deployment, source.getSourceId()),
                filter);
    filter.setRowLocator(reader::locateRow);
  }

  private static Map<String, ByteString> findPositions(StreamDeployment deployment, String id) {
    return Stream.concat(
            deployment.getCheckpoint().getSourcesList().stream(),
            deployment.getPlan().getSettings().getStartPositionsList().stream())
        .filter(positions -> positions.getSourceId().equals(id))
        .findFirst()
        .map(SourcePositions::getPositionsMap)
        .orElse(Map.of());
  }

  @Override
  public Optional<Barrier> processNext(StreamFragment fragment) throws InterruptedException {
    Barrier barrier = control.getBarrier();
    if (barrier.getCheckpointId() > checkpointId) {
      checkpointId = barrier.getCheckpointId();
      filter.handleBarrier(barrier);
      return Optional.of(barrier);
    }
    long startNanos = System.nanoTime();
    int polledCount = reader.pollRecords(POLL_TIMEOUT, filter);
    recordCount += polledCount;
    OptionalLong backlog = reader.getBacklog();
    backlogRecordCount = backlog.orElse(0);
    filter.recordPoll(polledCount, backlog);
    if (polledCount > 0 && control.isThrottled()) {
      long delayNanos = THROTTLE_FACTOR * (System.nanoTime() - startNanos);
      Thread.sleep(Duration.ofNanos(Math.min(delayNanos, MAX_THROTTLE_DELAY.toNanos())));
    }
    return Optional.empty();
  }

  @Override
  public void addToSnapshot(TaskSnapshot.Builder snapshot) {
    snapshot
        .setRecordCount(recordCount)
        .addSourcesBuilder()
        .setSourceId(filter.getSource().getSourceId())
        .putAllPositions(reader.getPositions());
    recordCount = 0;
    filter.addToSnapshot(snapshot);
  }

  @Override
  public void addToStatus(StreamTaskStatus.Builder status) {
    status.setBacklogRecordCount(backlogRecordCount);
  }

  @Override
  public void close() {
    reader.close();
  }
}
