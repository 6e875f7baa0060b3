package dev.keelson.execution.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.LongColumn;
import dev.keelson.protocol.control.PartitionProgress;
import dev.keelson.protocol.control.PartitionWatermarks;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.ReaderStatus.PartitionState;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are in seconds. The watermark delay is 2 s. */
final class WatermarkTrackerTest {
  private static final String PARTITION = "events-0";

  private long nowSeconds = 1000;
  private long clockStepSeconds;
  private WatermarkTracker tracker = createTracker(0);

  @ParameterizedTest
  @ValueSource(longs = {7200, -600})
  void followsEventsOnlyUpToClockSkew(long skewSeconds) {
    tracker = createTracker(skewSeconds);
    addEvents(990 + skewSeconds, 1100 + skewSeconds);
    recordStatus(PartitionState.CAUGHT_UP);

    assertThat(getWatermarkSeconds()).isEqualTo(988 + skewSeconds);
    assertThat(tracker.getProgress().getMaxWatermarkMicros())
        .isEqualTo(TimeUnit.SECONDS.toMicros(998 + skewSeconds));
  }

  @Test
  void ignoresEventsOfOneProducerWithFastClock() {
    addEvents(900, 1600, 901);
    nowSeconds = 5000;
    recordStatus(PartitionState.CAUGHT_UP);

    assertThat(getWatermarkSeconds()).isEqualTo(899);
    assertThat(tracker.findWaitCause()).isEmpty();
  }

  @Test
  void neverFollowsEventFarInTheFuture() {
    addEvents(900, 200_000);
    nowSeconds = 300_000;
    recordStatus(PartitionState.CAUGHT_UP);

    assertThat(getWatermarkSeconds()).isEqualTo(898);
  }

  @Test
  void followsEventsAheadOfClockOnceItReachesThem() {
    addEvents(4600, 4700);
    assertThat(tracker.findWaitCause().orElseThrow()).contains("3700 s ahead", "max-clock-skew");
    nowSeconds = 4650;
    recordStatus(PartitionState.CAUGHT_UP);

    assertThat(getWatermarkSeconds()).isEqualTo(4598);
    nowSeconds = 4700;
    recordStatus(PartitionState.CAUGHT_UP);
    assertThat(getWatermarkSeconds()).isEqualTo(4698);
  }

  @Test
  void ignoresFutureEventAmongThoseOfSlightlyFastClock() {
    addEvents(1001, 4600);
    nowSeconds = 1015;
    recordStatus(PartitionState.CAUGHT_UP);
    assertThat(getWatermarkSeconds()).isEqualTo(999);
    addEvents(1016);
    nowSeconds = 5000;
    recordStatus(PartitionState.CAUGHT_UP);
    assertThat(getWatermarkSeconds()).isEqualTo(1014);
  }

  @Test
  void ignoresFastClockInReplay() {
    nowSeconds = 10_000;
    addEvents(100, 101, 1900);
    recordStatus(PartitionState.BEHIND);
    assertThat(getWatermarkSeconds()).isEqualTo(99);

    addLiveEvents(102, 110);
    nowSeconds += 600;
    recordStatus(PartitionState.CAUGHT_UP);
    assertThat(getWatermarkSeconds()).isEqualTo(108);
  }

  @Test
  void followsEventsThatAlternateWithLateOnes() {
    for (long timeSeconds = 900; timeSeconds <= 910; timeSeconds++) {
      nowSeconds++;
      addEvents(timeSeconds, 0);
      recordStatus(PartitionState.CAUGHT_UP);
    }

    assertThat(getWatermarkSeconds()).isEqualTo(908);
  }

  @Test
  void discardsOutlierDuringLaterScansOfDirectory() {
    addEvents(100, 900);
    for (long timeSeconds = 101; timeSeconds <= 110; timeSeconds++) {
      nowSeconds++;
      addEvents(timeSeconds);
      recordStatus(PartitionState.BEHIND_UNORDERED);
      recordStatus(PartitionState.CAUGHT_UP);
    }
    nowSeconds += 9;
    recordStatus(PartitionState.CAUGHT_UP);

    assertThat(getWatermarkSeconds()).isEqualTo(108);
  }

  @Test
  void ignoresFastClockAmongLiveEventsWestOfUtc() {
    nowSeconds = 18_000;
    addLiveEvents(0, 60);
    addEvents(3660);
    recordStatus(PartitionState.CAUGHT_UP);
    addLiveEvents(61, 62);

    assertThat(getWatermarkSeconds()).isEqualTo(60);
  }

  @Test
  void followsGapAtOnceInQuietPartitionOrWithSecondEvent() {
    nowSeconds = 18_000;
    addEvents(0, 1000);
    recordStatus(PartitionState.CAUGHT_UP);
    assertThat(getWatermarkSeconds()).isEqualTo(998);

    addLiveEvents(1000, 1060);
    addEvents(5000, 4990);
    recordStatus(PartitionState.BEHIND);
    assertThat(getWatermarkSeconds()).isEqualTo(4998);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsOutlierAtEndOfInputAlsoAfterRestart(boolean isLastEvent) {
    addLiveEvents(0, 60);
    addEvents(isLastEvent ? new long[] {61, 900} : new long[] {900, 61});
    PartitionProgress progress = recordStatus(PartitionState.CAUGHT_UP);
    assertThat(getWatermarkSeconds()).isEqualTo(59);

    tracker = createTracker(0);
    tracker.restorePendingTimes(
        PartitionWatermarks.newBuilder()
            .putPendingTimes(PARTITION, progress.getPendingTimes())
            .build());
    recordStatus(PartitionState.CAUGHT_UP);
    nowSeconds += 5;
    recordStatus(PartitionState.CAUGHT_UP);
    assertThat(getWatermarkSeconds()).isEqualTo(898);
  }

  @Test
  void countsNoIdleTimeAfterTheLastObservation() {
    recordStatus(PartitionState.CAUGHT_UP);
    nowSeconds += 600;
    assertThat(tracker.getProgress().getPartitions(0).getIsIdle()).isFalse();
    tracker.recordStatus(
        new ReaderStatus(
            Map.of(PARTITION, PartitionState.CAUGHT_UP),
            1,
            nowSeconds * 1000,
            1_000_000,
            OptionalLong.of(0),
            true,
            Optional.empty()));
    assertThat(tracker.getProgress().getPartitions(0).getIsIdle()).isFalse();
  }

  @Test
  void treatsUnwritablePartitionAsOutage() {
    recordStatus(PartitionState.CAUGHT_UP);
    nowSeconds += 600;
    assertThat(recordStatus(PartitionState.UNWRITABLE).getIsIdle()).isFalse();
    nowSeconds += 9;
    recordStatus(PartitionState.CAUGHT_UP);
    assertThat(tracker.getProgress().hasMaxWatermarkMicros()).isFalse();
  }

  @Test
  void restoresEventTimesThatTheWatermarkDidNotReflect() {
    addEvents(900, 1100);
    PartitionProgress progress = recordStatus(PartitionState.BEHIND_UNORDERED);
    tracker = createTracker(0);
    tracker.restorePendingTimes(
        PartitionWatermarks.newBuilder()
            .putPendingTimes(PARTITION, progress.getPendingTimes())
            .build());

    assertThat(recordStatus(PartitionState.BEHIND_UNORDERED)).isEqualTo(progress);
    recordStatus(PartitionState.CAUGHT_UP);
    assertThat(getWatermarkSeconds()).isEqualTo(898);
    nowSeconds = 1100;
    recordStatus(PartitionState.CAUGHT_UP);
    assertThat(getWatermarkSeconds()).isEqualTo(1098);
  }

  @Test
  void countsIdleTimeOnlyWhileCaughtUp() {
    recordStatus(PartitionState.CAUGHT_UP);
    nowSeconds += 600;
    assertThat(recordStatus(PartitionState.BEHIND).getIsIdle()).isFalse();
    nowSeconds += 59;
    assertThat(recordStatus(PartitionState.CAUGHT_UP).getIsIdle()).isFalse();
    nowSeconds += 1;
    assertThat(recordStatus(PartitionState.CAUGHT_UP).getIsIdle()).isTrue();
    addEvents(900);
    assertThat(recordStatus(PartitionState.CAUGHT_UP).getIsIdle()).isFalse();
  }

  @Test
  void advancesDuringBacklogOnlyIfItIsOrdered() {
    addEvents(900);
    assertThat(recordStatus(PartitionState.BEHIND_UNORDERED).hasWatermarkMicros()).isFalse();
    recordStatus(PartitionState.BEHIND);
    assertThat(getWatermarkSeconds()).isEqualTo(898);
  }

  @Test
  void advancesOnlyToEventsThatPrecedePartitionDiscovery() {
    addEvents(900);
    assertThat(recordStatus(PartitionState.CAUGHT_UP, 999, true).hasWatermarkMicros()).isFalse();
    assertThat(tracker.isAwaitingDiscovery()).isTrue();
    nowSeconds = 1005;
    addEvents(905);
    recordStatus(PartitionState.CAUGHT_UP, 1001, true);

    assertThat(getWatermarkSeconds()).isEqualTo(898);
  }

  @ParameterizedTest
  @ValueSource(longs = {-600, 600})
  void measuresTimeoutsAcrossClockStep(long stepSeconds) {
    addEvents(100);
    recordStatus(PartitionState.BEHIND, 999, false);
    clockStepSeconds = stepSeconds;
    nowSeconds += stepSeconds + 10;

    assertThat(recordStatus(PartitionState.CAUGHT_UP).getIsIdle()).isFalse();
    assertThat(getWatermarkSeconds()).isEqualTo(98);
    assertThat(tracker.getProgress().hasMaxWatermarkMicros()).isTrue();
    nowSeconds += 60;
    assertThat(recordStatus(PartitionState.CAUGHT_UP).getIsIdle()).isTrue();
  }

  @Test
  void waitsForProducersAfterOutage() {
    recordStatus(PartitionState.BEHIND, nowSeconds, false);
    nowSeconds += 9;
    recordStatus(PartitionState.CAUGHT_UP);
    assertThat(tracker.getProgress().hasMaxWatermarkMicros()).isFalse();
    nowSeconds += 1;
    recordStatus(PartitionState.CAUGHT_UP);
    assertThat(tracker.getProgress().getMaxWatermarkMicros()).isEqualTo(1_008_000_000);
  }

  private WatermarkTracker createTracker(long skewSeconds) {
    return new WatermarkTracker(
        SourceNode.newBuilder()
            .setWatermarkDelayMicros(2_000_000)
            .setMaxClockSkewMillis(skewSeconds * 1000)
            .build(),
        () -> Instant.ofEpochSecond(nowSeconds),
        () -> TimeUnit.SECONDS.toNanos(nowSeconds - clockStepSeconds));
  }

  /** Adds one event per second of the clock. */
  private void addLiveEvents(long firstSeconds, long lastSeconds) {
    for (long timeSeconds = firstSeconds; timeSeconds <= lastSeconds; timeSeconds++) {
      nowSeconds++;
      addEvents(timeSeconds);
      recordStatus(PartitionState.CAUGHT_UP);
    }
  }

  private void addEvents(long... timesSeconds) {
    long[] micros = Arrays.stream(timesSeconds).map(TimeUnit.SECONDS::toMicros).toArray();
    tracker.addEventTimes(new LongColumn(micros.length, micros, null), _ -> PARTITION);
  }

  private PartitionProgress recordStatus(PartitionState state) {
    return recordStatus(state, nowSeconds, true);
  }

  private PartitionProgress recordStatus(
      PartitionState state, long discoverySeconds, boolean isReachable) {
    tracker.recordStatus(
        new ReaderStatus(
            Map.of(PARTITION, state),
            1,
            discoverySeconds * 1000,
            nowSeconds * 1000,
            OptionalLong.empty(),
            isReachable,
            Optional.empty()));
    return tracker.getProgress().getPartitions(0);
  }

  private long getWatermarkSeconds() {
    return TimeUnit.MICROSECONDS.toSeconds(
        tracker.getProgress().getPartitions(0).getWatermarkMicros());
  }
}
