package dev.keelson.worker.stream;

import dev.keelson.execution.stream.SourceFilter;
import dev.keelson.execution.stream.StreamFragment;
import dev.keelson.execution.stream.watermark.WatermarkTracker;
import dev.keelson.protocol.StreamTopology;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.PartitionWatermarks;
import dev.keelson.protocol.control.SourceStatus;
import dev.keelson.protocol.control.StreamDeployment;
import dev.keelson.protocol.control.StreamTaskId;
import dev.keelson.protocol.control.StreamTaskStatus;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.RangeProgress;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.option.StreamOptions;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.StreamReader;
import dev.keelson.spi.read.VersionedReader;
import dev.keelson.storage.ObjectStore;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The input of a task that reads an unbounded table. It never waits long for the table, so an idle
 * or unreachable partition contributes its current position to a checkpoint and delays nothing.
 */
final class SourceInput implements TaskInput {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(5);

  /** For an idle task, if a barrier interrupts its wait. */
  private static final Duration INTERRUPTIBLE_POLL_TIMEOUT = Duration.ofMillis(50);

  /** A throttled source sleeps this many times as long as it has worked. */
  private static final int THROTTLE_FACTOR = 3;

  private static final Duration MAX_THROTTLE_DELAY = Duration.ofMillis(250);

  private static final long STATUS_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  private static final long MAX_RANGE_BUDGET_MILLIS = 1000;

  private final SourceControl control;
  private final RangeReadPermits.Permit rangeReadPermit;
  private final SourceFilter filter;
  private final StreamReader reader;
  private final Optional<PositionLog> positionLog;
  private final Duration idlePollTimeout;
  private final ReadThroughTracker readThrough = new ReadThroughTracker();
  private final long openTimeMillis = System.currentTimeMillis();

  /** For how long a barrier waits for the reader to finish its range. */
  private final long rangeBudgetNanos;

  private boolean isCaughtUp;
  private Optional<RangeProgress> rangeProgress = Optional.empty();
  private long checkpointId;
  private long recordCount;
  private long recordLimit;
  private boolean hasPolledRecords;
  private long statusTimeNanos = System.nanoTime();

  private OptionalLong maxUnreadAgeMillis = OptionalLong.empty();

  /** When the reader first reported the current outage. */
  private OptionalLong outageStartNanos = OptionalLong.empty();

  /** The only field that other threads read. */
  private volatile SourceStatus sourceStatus = SourceStatus.getDefaultInstance();

  SourceInput(
      StreamDeployment deployment,
      StreamTaskId task,
      SourceFilter filter,
      SourceControl control,
      RangeReadPermits.Permit rangeReadPermit,
      ConnectorRegistry connectors,
      ObjectStore stateStore) {
    this.control = control;
    this.rangeReadPermit = rangeReadPermit;
    this.filter = filter;
    this.checkpointId = deployment.getCheckpoint().getCheckpointId();
    this.recordLimit = deployment.getRecordLimit();
    SourceNode source = filter.getSource();
    if (deployment.getCheckpoint().hasEffectiveWatermarkMicros()) {
      filter.setEffectiveWatermark(deployment.getCheckpoint().getEffectiveWatermarkMicros());
    }
    filter
        .getWatermarkTracker()
        .restorePendingTimes(
            deployment
                .getCheckpoint()
                .getPartitionWatermarksOrDefault(
                    source.getSourceId(), PartitionWatermarks.getDefaultInstance()));
    filter
        .getWatermarkTracker()
        .setConfirmingEventCount(
            StreamOptions.CONFIRMING_EVENTS.getValue(deployment.getSettings()));
    TableSource.Unbounded table = openTable(deployment, source, connectors);
    SourcePositions positions = findPositions(deployment, source.getSourceId());
    this.positionLog =
        table.hasGrowingPositions() && task.getTaskIndex() == 0
            ? Optional.of(new PositionLog(stateStore, deployment.getStateDirectory(), positions))
            : Optional.empty();
    this.reader =
        table.openReader(
            source.getColumnsList().stream().mapToInt(Integer::intValue).toArray(),
            task.getTaskIndex(),
            new StreamTopology(deployment.getPlan(), deployment.getPlacement())
                .getTaskCount(task.getStageId()),
            positionLog.map(PositionLog::readPositions).orElseGet(positions::getPositionsMap),
            filter);
    Optional<Runnable> interrupter = reader.getPollInterrupter();
    interrupter.ifPresent(control::addBarrierListener);
    this.idlePollTimeout = interrupter.isPresent() ? INTERRUPTIBLE_POLL_TIMEOUT : POLL_TIMEOUT;
    this.rangeBudgetNanos =
        TimeUnit.MILLISECONDS.toNanos(
            Math.min(
                MAX_RANGE_BUDGET_MILLIS,
                deployment.getPlan().getSettings().getCheckpointIntervalMillis() / 4));
    if (reader instanceof VersionedReader ranges) {
      ranges.setRange(positions.getRange());
    }
  }

  static TableSource.Unbounded openTable(
      StreamDeployment deployment, SourceNode source, ConnectorRegistry connectors) {
    return (TableSource.Unbounded)
        connectors.createSource(
            source.getTable().toBuilder()
                .setAcceptsAmbiguousRecords(
                    !deployment.getPlan().getSettings().getRefusesAmbiguousRecords())
                .build());
  }

  static SourcePositions findPositions(StreamDeployment deployment, String id) {
    return Stream.concat(
            deployment.getCheckpoint().getSourcesList().stream(),
            deployment.getPlan().getSettings().getStartPositionsList().stream())
        .filter(positions -> positions.getSourceId().equals(id))
        .findFirst()
        .orElse(SourcePositions.getDefaultInstance());
  }

  @Override
  public Optional<Barrier> processNext(StreamFragment fragment) throws InterruptedException {
    Barrier barrier = control.getBarrier();
    if (barrier.getCheckpointId() > checkpointId) {
      checkpointId = barrier.getCheckpointId();
      recordLimit = barrier.getRecordLimit();
      if (reader instanceof VersionedReader ranges) {
        barrier =
            barrier.toBuilder()
                .clearRanges()
                .setIsPartial(!tryFinishRange(ranges, barrier) || barrier.getIsPartial())
                .build();
      }
      updateStatus();
      filter.handleBarrier(barrier);
      long readThroughCheckpointId =
          readThrough.addBarrier(
              checkpointId, System.currentTimeMillis(), reader.getReadThroughTimeMillis());
      return Optional.of(
          barrier.toBuilder().setReadThroughCheckpointId(readThroughCheckpointId).build());
    }
    long startNanos = System.nanoTime();
    if (startNanos - statusTimeNanos >= STATUS_INTERVAL_NANOS) {
      updateStatus();
    }
    recordLimit = Math.max(recordLimit, control.getRaisedRecordLimit(checkpointId));
    boolean readsRange = reader instanceof VersionedReader ranges && !ranges.isRangeFinished();
    if (!readsRange || recordCount >= recordLimit) {
      rangeReadPermit.release();
    }
    if (recordCount >= recordLimit) {
      control.awaitBarrier(checkpointId, INTERRUPTIBLE_POLL_TIMEOUT);
      return Optional.empty();
    }
    if (readsRange && !rangeReadPermit.tryAcquire(INTERRUPTIBLE_POLL_TIMEOUT)) {
      return Optional.empty();
    }
    int polledCount =
        reader.pollRecords(
            hasPolledRecords ? POLL_TIMEOUT : idlePollTimeout, filter.createConsumer(reader));
    recordCount += polledCount;
    if (polledCount == 0 && hasPolledRecords) {
      // The reader may be at the end of its input only until the next poll.
      updateStatus();
    }
    hasPolledRecords = polledCount > 0;
    if (polledCount > 0 && control.isThrottled()) {
      long delayNanos = THROTTLE_FACTOR * (System.nanoTime() - startNanos);
      Thread.sleep(Duration.ofNanos(Math.min(delayNanos, MAX_THROTTLE_DELAY.toNanos())));
    }
    return Optional.empty();
  }

  /** Reads a small range at once, so that it is published with the barrier that announces it. */
  private boolean tryFinishRange(VersionedReader ranges, Barrier barrier)
      throws InterruptedException {
    Optional.ofNullable(barrier.getRangesMap().get(filter.getSource().getSourceId()))
        .ifPresent(ranges::setRange);
    long startNanos = System.nanoTime();
    while (!ranges.isRangeFinished()
        && System.nanoTime() - startNanos <= rangeBudgetNanos
        && rangeReadPermit.tryAcquire(Duration.ofNanos(rangeBudgetNanos))) {
      recordCount += ranges.pollRecords(Duration.ZERO, filter.createConsumer(ranges));
    }
    // A long range continues after the other waiting tasks.
    rangeReadPermit.release();
    RangeProgress.Builder progress =
        RangeProgress.newBuilder().setIsFinished(ranges.isRangeFinished());
    if (progress.getIsFinished()) {
      // One commit can change several tables, so all of them are polled at the same barrier.
      if (barrier.getRangesMap().values().stream().filter(range -> !range.getIsFinite()).count()
          > 1) {
        ranges.requestDiscovery();
      }
      ranges.pollNextVersion().ifPresent(progress::setNextVersion);
      progress.setIsBehind(ranges.isBehind());
    }
    rangeProgress = Optional.of(progress.build());
    return progress.getIsFinished();
  }

  private void updateStatus() {
    statusTimeNanos = System.nanoTime();
    ReaderStatus readerStatus = reader.pollStatus();
    isCaughtUp |=
        Math.min(readerStatus.completeTimeMillis(), readerStatus.discoveryTimeMillis())
                >= openTimeMillis
            && reader.hasReadInitialRecords();
    maxUnreadAgeMillis = readerStatus.findMaxUnreadAgeMillis(System.currentTimeMillis());
    if (filter.getSource().hasTimeColumn()) {
      WatermarkTracker watermarks = filter.getWatermarkTracker();
      watermarks.recordStatus(readerStatus);
      if (watermarks.isAwaitingDiscovery()) {
        reader.requestPartitionDiscovery();
      }
    }
    SourceStatus.Builder status =
        SourceStatus.newBuilder().setTableName(filter.getSource().getTable().getName());
    readerStatus.backlogRecordCount().ifPresent(status::setBacklogRecordCount);
    readerStatus.waitCause().or(filter::findWaitCause).ifPresent(status::setWaitCause);
    if (readerStatus.backlogRecordCount().equals(OptionalLong.of(0))) {
      status.setUnreadAgeMillis(0);
    } else if (readerStatus.completeTimeMillis() != ReaderStatus.UNKNOWN_TIME) {
      status.setUnreadAgeMillis(
          Math.max(0, System.currentTimeMillis() - readerStatus.completeTimeMillis()));
    }
    if (readerStatus.isReachable()) {
      outageStartNanos = OptionalLong.empty();
    } else {
      long startNanos = outageStartNanos.orElse(statusTimeNanos);
      outageStartNanos = OptionalLong.of(startNanos);
      status.setUnreachableMillis(TimeUnit.NANOSECONDS.toMillis(statusTimeNanos - startNanos));
    }
    sourceStatus = status.build();
  }

  @Override
  public void addToSnapshot(TaskSnapshot.Builder snapshot) {
    maxUnreadAgeMillis.ifPresent(snapshot::setUnreadAgeMillis);
    rangeProgress.ifPresent(snapshot::setRangeProgress);
    snapshot.setIsCaughtUp(isCaughtUp);
    SourcePositions.Builder positions =
        snapshot
            .setRecordCount(recordCount)
            .addSourcesBuilder()
            .setSourceId(filter.getSource().getSourceId());
    positionLog.ifPresentOrElse(
        log -> positions.setStoredPositions(log.appendChanges(reader.getPositions())),
        () -> positions.putAllPositions(reader.getPositions()));
    recordCount = 0;
    filter.addToSnapshot(snapshot);
  }

  @Override
  public long getRecordCount() {
    return recordCount;
  }

  @Override
  public void addToStatus(StreamTaskStatus.Builder status) {
    status.setSource(sourceStatus);
  }

  @Override
  public void close() {
    rangeReadPermit.release();
    reader.close();
  }
}
