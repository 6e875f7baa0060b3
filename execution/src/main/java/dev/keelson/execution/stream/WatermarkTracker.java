package dev.keelson.execution.stream;

import com.google.common.math.LongMath;
import dev.keelson.columnar.LongColumn;
import dev.keelson.protocol.control.EventTimeProgress;
import dev.keelson.protocol.control.PartitionProgress;
import dev.keelson.protocol.control.PartitionWatermarks;
import dev.keelson.protocol.control.PendingEventTimes;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.ReaderStatus.PartitionState;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/**
 * Tracks the watermark and the idleness of each partition of one reader. The leader combines the
 * partitions of all readers. Only the source task's thread calls it.
 *
 * <p>journal/event-time.md lists the failure that each rule prevents.
 */
public final class WatermarkTracker {
  private static final long NO_TIME = Long.MIN_VALUE;
  private static final long DEFAULT_PARTITION_IDLE_TIMEOUT_MILLIS = 60_000;

  /** An event that is further ahead of the clock never advances the watermark. */
  private static final long MAX_DEFERRAL_MICROS = TimeUnit.DAYS.toMicros(1);

  /** Event times that are deferred for less than this are not reported as a wait cause. */
  private static final long MIN_REPORTED_LEAD_MICROS = TimeUnit.MINUTES.toMicros(1);

  /** The time that producers have after an outage to reconnect and send their buffered events. */
  private static final long RECOVERY_DELAY_MILLIS = 10_000;

  /** An idle partition's reader looks at least this often whether it is still writable. */
  private static final long IDLE_DISCOVERY_INTERVAL_MILLIS = 1000;

  private static final long MIN_CLOCK_STEP_MILLIS = 500;

  private static final class Partition {
    /** Gets the event times that are not ahead of the clock. */
    final EventTimeOutliers outliers;

    /** The event times that were ahead of the clock since the last event that was not. */
    final DeferredEventTimes deferredTimes = new DeferredEventTimes();

    long lastTimeMicros = NO_TIME;

    /** The watermark at {@code sampleTimeMillis}, which a partition discovery has to confirm. */
    long sampledWatermarkMicros = NO_TIME;

    long watermarkMicros = NO_TIME;

    /** The last time at which the partition had records, or may have had them. */
    long activeTimeMillis;

    /** The last time at which the partition was seen to be writable and empty. */
    long emptyTimeMillis = NO_TIME;

    Partition(long activeTimeMillis, EventTimeOutliers outliers) {
      this.outliers = outliers;
      this.activeTimeMillis = activeTimeMillis;
    }

    void addEventTimes(
        LongColumn times,
        int start,
        int end,
        long clockMicros,
        long delayMicros,
        long monotonicMillis) {
      long firstDeferredMicros = NO_TIME;
      long maxDeferredMicros = NO_TIME;
      boolean hasPlausibleTime = false;
      for (int rowIndex = start; rowIndex < end; rowIndex++) {
        if (times.isNull(rowIndex)) {
          continue;
        }
        long timeMicros = times.getLong(rowIndex);
        lastTimeMicros = timeMicros;
        if (timeMicros <= clockMicros) {
          // A late event is no evidence against another one.
          if (timeMicros >= sampledWatermarkMicros) {
            outliers.addTime(timeMicros, monotonicMillis);
          }
          hasPlausibleTime = true;
          maxDeferredMicros = NO_TIME;
        } else if (timeMicros - clockMicros <= MAX_DEFERRAL_MICROS) {
          firstDeferredMicros = maxDeferredMicros == NO_TIME ? timeMicros : firstDeferredMicros;
          maxDeferredMicros = Math.max(maxDeferredMicros, timeMicros);
        }
      }
      // A plausible event shows that the future times before it came from a wrong clock. A deferred
      // event shows that for the times that would make it late.
      if (hasPlausibleTime) {
        deferredTimes.removeTimesAfter(NO_TIME);
      }
      if (maxDeferredMicros != NO_TIME) {
        deferredTimes.addTime(firstDeferredMicros, clockMicros);
        deferredTimes.addTime(maxDeferredMicros, clockMicros);
        if (lastTimeMicros <= maxDeferredMicros) {
          deferredTimes.removeTimesAfter(LongMath.saturatedAdd(lastTimeMicros, delayMicros));
          deferredTimes.addTime(lastTimeMicros, clockMicros);
        }
      }
    }
  }

  private final SourceNode source;
  private final InstantSource clock;
  private final LongSupplier monotonicNanos;
  private final Map<String, Partition> partitions = new TreeMap<>();
  private PartitionWatermarks restoredWatermarks = PartitionWatermarks.getDefaultInstance();
  private boolean isIdlenessOutdated;
  private long clockOffsetMillis;
  private int tablePartitionCount;
  private long sampleTimeMillis = NO_TIME;
  private long completeTimeMillis = ReaderStatus.UNKNOWN_TIME;
  private long recoveryTimeMillis = NO_TIME;

  WatermarkTracker(SourceNode source, InstantSource clock, LongSupplier monotonicNanos) {
    this.source = source;
    this.clock = clock;
    this.monotonicNanos = monotonicNanos;
    clockOffsetMillis = computeClockOffset(clock.millis());
  }

  private long computeClockOffset(long nowMillis) {
    return nowMillis - getMonotonicMillis();
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(monotonicNanos.getAsLong());
  }

  /** Restarts the timers after a step of the wall clock, which would lengthen or shorten them. */
  private void handleClockStep(long nowMillis) {
    long previousOffsetMillis = clockOffsetMillis;
    clockOffsetMillis = computeClockOffset(nowMillis);
    if (Math.abs(clockOffsetMillis - previousOffsetMillis) < MIN_CLOCK_STEP_MILLIS) {
      return;
    }
    if (sampleTimeMillis != NO_TIME) {
      sampleTimeMillis = nowMillis;
    }
    if (recoveryTimeMillis != NO_TIME) {
      recoveryTimeMillis += clockOffsetMillis - previousOffsetMillis;
    }
    for (Partition partition : partitions.values()) {
      partition.activeTimeMillis = nowMillis;
      partition.emptyTimeMillis = NO_TIME;
    }
  }

  /** Takes over the pending times of the restored checkpoint, before any event or status. */
  public void restorePendingTimes(PartitionWatermarks watermarks) {
    restoredWatermarks = watermarks;
  }

  /** Returns the latest event time that is plausible now. */
  long getClockMicros() {
    return toEventTimeMicros(clock.millis());
  }

  /** Records event times, whose partitions {@code partitionNames} gives by row index. */
  void addEventTimes(LongColumn times, IntFunction<String> partitionNames) {
    long nowMillis = clock.millis();
    for (int start = 0, end; start < times.getRowCount(); start = end) {
      String name = partitionNames.apply(start);
      end = start + 1;
      while (end < times.getRowCount() && partitionNames.apply(end).equals(name)) {
        end++;
      }
      Partition partition = getPartition(name);
      partition.activeTimeMillis = nowMillis;
      partition.addEventTimes(
          times,
          start,
          end,
          toEventTimeMicros(nowMillis),
          source.getWatermarkDelayMicros(),
          getMonotonicMillis());
    }
  }

  /** Advances the watermarks as far as {@code status} allows. */
  public void recordStatus(ReaderStatus status) {
    long nowMillis = clock.millis();
    handleClockStep(nowMillis);
    tablePartitionCount = status.tablePartitionCount();
    if (!status.isReachable() || status.partitions().containsValue(PartitionState.UNWRITABLE)) {
      recoveryTimeMillis = nowMillis + RECOVERY_DELAY_MILLIS;
    }
    completeTimeMillis =
        nowMillis < recoveryTimeMillis ? ReaderStatus.UNKNOWN_TIME : status.completeTimeMillis();
    status
        .partitions()
        .forEach(
            (name, state) -> {
              Partition partition = getPartition(name);
              if (state == PartitionState.CAUGHT_UP) {
                partition.emptyTimeMillis = Math.min(nowMillis, status.observationTimeMillis());
              } else {
                partition.activeTimeMillis = nowMillis;
              }
            });
    partitions.forEach(
        (name, partition) ->
            partition.outliers.recordState(
                status.partitions().getOrDefault(name, PartitionState.CAUGHT_UP),
                getMonotonicMillis()));
    isIdlenessOutdated =
        status.discoveryTimeMillis() < nowMillis - IDLE_DISCOVERY_INTERVAL_MILLIS
            && partitions.values().stream().anyMatch(partition -> isIdle(partition, nowMillis));
    if (sampleTimeMillis == NO_TIME) {
      sampleWatermarks(status, nowMillis);
    }
    if (sampleTimeMillis != NO_TIME && status.discoveryTimeMillis() >= sampleTimeMillis) {
      partitions
          .values()
          .forEach(partition -> partition.watermarkMicros = partition.sampledWatermarkMicros);
      sampleTimeMillis = NO_TIME;
    }
  }

  /**
   * Returns whether a watermark can advance once the reader has looked for new partitions. An
   * undiscovered partition may have events that are older than those already read.
   */
  public boolean isAwaitingDiscovery() {
    return sampleTimeMillis != NO_TIME || isIdlenessOutdated;
  }

  private boolean isIdle(Partition partition, long emptyTimeMillis) {
    long timeoutMillis =
        source.getIdleTimeoutMillis() > 0
            ? source.getIdleTimeoutMillis()
            : DEFAULT_PARTITION_IDLE_TIMEOUT_MILLIS;
    return emptyTimeMillis >= LongMath.saturatedAdd(partition.activeTimeMillis, timeoutMillis);
  }

  private void sampleWatermarks(ReaderStatus status, long nowMillis) {
    long clockMicros = toEventTimeMicros(nowMillis);
    partitions.forEach(
        (name, partition) -> {
          partition
              .deferredTimes
              .removeReachedTimes(clockMicros)
              .ifPresent(partition.outliers::confirmTime);
          long maxTimeMicros = partition.outliers.getConfirmedMicros();
          if (maxTimeMicros == NO_TIME
              || status.partitions().get(name) == PartitionState.BEHIND_UNORDERED) {
            return;
          }
          long watermarkMicros = maxTimeMicros - source.getWatermarkDelayMicros();
          if (watermarkMicros > partition.sampledWatermarkMicros) {
            partition.sampledWatermarkMicros = watermarkMicros;
            sampleTimeMillis = nowMillis;
          }
        });
  }

  EventTimeProgress getProgress() {
    long nowMillis = clock.millis();
    EventTimeProgress.Builder progress =
        EventTimeProgress.newBuilder()
            .setSourceId(source.getSourceId())
            .setTablePartitionCount(tablePartitionCount)
            .setCanTableBeIdle(source.getIdleTimeoutMillis() > 0)
            .setClockMicros(toEventTimeMicros(nowMillis));
    if (completeTimeMillis != ReaderStatus.UNKNOWN_TIME) {
      progress.setMaxWatermarkMicros(
          toEventTimeMicros(completeTimeMillis) - source.getWatermarkDelayMicros());
    }
    partitions.forEach(
        (name, partition) -> {
          PartitionProgress.Builder entry =
              progress
                  .addPartitionsBuilder()
                  .setName(name)
                  .setIsIdle(isIdle(partition, partition.emptyTimeMillis));
          if (partition.watermarkMicros != NO_TIME) {
            entry.setWatermarkMicros(partition.watermarkMicros);
          }
          long maxTimeMicros = partition.outliers.getConfirmedMicros();
          if (maxTimeMicros != NO_TIME
              && maxTimeMicros - source.getWatermarkDelayMicros() > partition.watermarkMicros) {
            entry.getPendingTimesBuilder().setUnconfirmedMicros(maxTimeMicros);
          }
          partition
              .outliers
              .findWithheldTime()
              .ifPresent(micros -> entry.getPendingTimesBuilder().setOutlierMicros(micros));
          if (partition.outliers.isBusy()) {
            entry.getPendingTimesBuilder().setIsBusy(true);
          }
          partition
              .deferredTimes
              .findLatestTime()
              .ifPresent(micros -> entry.getPendingTimesBuilder().setDeferredMicros(micros));
        });
    return progress.build();
  }

  /** Names a partition whose latest events are well ahead of the clock or of most of its events. */
  Optional<String> findWaitCause() {
    long clockMicros = getClockMicros();
    for (Map.Entry<String, Partition> entry : partitions.entrySet()) {
      long timeMicros = entry.getValue().lastTimeMicros;
      if (timeMicros >= clockMicros + MIN_REPORTED_LEAD_MICROS) {
        return Optional.of(
            "the latest events of partition %s are %d s ahead of the worker's UTC clock and do not advance the watermark; if their times are right, set 'stream.watermark.max-clock-skew'"
                .formatted(
                    entry.getKey(), TimeUnit.MICROSECONDS.toSeconds(timeMicros - clockMicros)));
      }
      OptionalLong leadMicros = entry.getValue().outliers.findOutlierLeadMicros();
      if (leadMicros.isPresent()) {
        return Optional.of(
            "some events of partition %s are up to %d s ahead of the others and do not advance the watermark; check the producers' clocks and the WATERMARK delay"
                .formatted(
                    entry.getKey(), TimeUnit.MICROSECONDS.toSeconds(leadMicros.getAsLong())));
      }
    }
    return Optional.empty();
  }

  private Partition getPartition(String name) {
    return partitions.computeIfAbsent(name, this::createPartition);
  }

  private Partition createPartition(String name) {
    Partition partition =
        new Partition(
            clock.millis(),
            new EventTimeOutliers(source.getWatermarkDelayMicros(), getMonotonicMillis()));
    PendingEventTimes times =
        restoredWatermarks.getPendingTimesOrDefault(name, PendingEventTimes.getDefaultInstance());
    long clockMicros = getClockMicros();
    long watermarkMicros = restoredWatermarks.getWatermarksOrDefault(name, NO_TIME);
    long maxTimeMicros = LongMath.saturatedAdd(watermarkMicros, source.getWatermarkDelayMicros());
    // A resume can lower the clock skew.
    if (watermarkMicros != NO_TIME && maxTimeMicros <= clockMicros) {
      partition.watermarkMicros = watermarkMicros;
      partition.sampledWatermarkMicros = watermarkMicros;
      partition.outliers.confirmTime(maxTimeMicros);
    }
    if (times.hasUnconfirmedMicros() && times.getUnconfirmedMicros() <= clockMicros) {
      partition.outliers.confirmTime(times.getUnconfirmedMicros());
    }
    if (times.hasOutlierMicros() && times.getOutlierMicros() <= clockMicros) {
      partition.outliers.restoreWithheldTime(times.getOutlierMicros());
    }
    if (times.getIsBusy()) {
      partition.outliers.restoreBusyState();
    }
    if (times.hasDeferredMicros()) {
      partition.deferredTimes.addTime(times.getDeferredMicros(), clockMicros);
    }
    return partition;
  }

  private long toEventTimeMicros(long timeMillis) {
    return TimeUnit.MILLISECONDS.toMicros(timeMillis + source.getMaxClockSkewMillis());
  }
}
