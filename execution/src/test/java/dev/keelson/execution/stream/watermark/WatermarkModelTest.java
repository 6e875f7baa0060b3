package dev.keelson.execution.stream.watermark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.LongColumn;
import dev.keelson.protocol.control.PartitionProgress;
import dev.keelson.protocol.control.PartitionWatermarks;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.ReaderStatus.PartitionState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** Reads seeded partitions at random speeds, with pauses, backlogs and restarts. */
final class WatermarkModelTest {
  private static final String PARTITION = "events-0";
  private static final long DELAY_MILLIS = 2000;
  private static final int SEED_COUNT = 400;

  private record Event(long timeMillis, long arrivalMillis) {}

  /** The model is the n-th latest of the read times that the next arrival time reaches. */
  @Test
  void watermarkNeverPassesTheModelAtAnyReadingSpeed() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      long skewMillis = random.nextInt(-1, 2) * 3_600_000L;
      int confirmingCount = 1 + random.nextInt(4);
      List<Event> events =
          generateEvents(random, () -> skewMillis + (random.nextLong() >> random.nextInt(36, 60)));
      SimulatedReader reader = new SimulatedReader(events, skewMillis, confirmingCount, random);
      while (reader.readEvents() < events.size()) {
        long reachedMillis = events.get(reader.offset).arrivalMillis() + skewMillis;
        assertThat(reader.getWatermarkMillis())
            .as("seed %d", seed)
            .isLessThanOrEqualTo(
                computeWatermark(events.subList(0, reader.offset), reachedMillis, confirmingCount));
      }
    }
  }

  /** Any share of the events comes from clocks that are fast by any amount. */
  @Test
  void noPunctualEventIsLateIfArrivalTimesAreRight() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      int wrongPercentage = random.nextInt(100);
      List<Event> events =
          generateEvents(
              random,
              () ->
                  random.nextInt(100) < wrongPercentage
                      ? random.nextLong(1L << random.nextInt(30))
                      : -random.nextLong(DELAY_MILLIS));
      SimulatedReader reader = new SimulatedReader(events, 0, 1, random);
      while (reader.readEvents() < events.size()) {
        assertThat(reader.getWatermarkMillis())
            .as("seed %d", seed)
            .isLessThanOrEqualTo(
                events.stream()
                    .skip(reader.offset)
                    .mapToLong(Event::timeMillis)
                    .min()
                    .orElseThrow());
      }
    }
  }

  @Test
  void watermarkEqualsTheModelAtTheEndOfAReplay() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      int confirmingCount = 1 + random.nextInt(50);
      List<Event> events = generateEvents(random, () -> -random.nextLong(1L << random.nextInt(24)));
      SimulatedReader reader = new SimulatedReader(events, 0, confirmingCount, random);
      while (reader.offset < events.size()) {
        var _ = reader.readEvents();
      }

      assertThat(reader.getWatermarkMillis())
          .as("seed %d", seed)
          .isEqualTo(computeWatermark(events, Long.MAX_VALUE, confirmingCount));
    }
  }

  private static List<Event> generateEvents(Random random, LongSupplier leadsMillis) {
    List<Event> events = new ArrayList<>();
    long arrivalMillis = 1_000_000_000_000L;
    for (int count = random.nextInt(20) == 0 ? 6000 : 200; count > 0; count--) {
      arrivalMillis += random.nextInt(1 << random.nextInt(18));
      events.add(new Event(arrivalMillis + leadsMillis.getAsLong(), arrivalMillis));
    }
    return events;
  }

  private static long computeWatermark(
      List<Event> events, long reachedMillis, int confirmingCount) {
    long[] times =
        events.stream()
            .mapToLong(Event::timeMillis)
            .filter(time -> time <= reachedMillis)
            .sorted()
            .toArray();
    return times.length < confirmingCount
        ? Long.MIN_VALUE
        : times[times.length - confirmingCount] - DELAY_MILLIS;
  }

  private static final class SimulatedReader {
    private final List<Event> events;
    private final SourceNode source;
    private final int confirmingCount;
    private final Random random;
    private final int maxPauseMillis;
    private WatermarkTracker tracker;
    private long nowMillis;
    int offset;

    SimulatedReader(List<Event> events, long skewMillis, int confirmingCount, Random random) {
      this.events = events;
      this.confirmingCount = confirmingCount;
      this.random = random;
      source =
          SourceNode.newBuilder()
              .setWatermarkDelayMicros(DELAY_MILLIS * 1000)
              .setMaxClockSkewMillis(skewMillis)
              .build();
      maxPauseMillis = 1 << random.nextInt(25);
      nowMillis = events.getFirst().arrivalMillis();
      tracker = createTracker(PartitionProgress.getDefaultInstance());
    }

    /** Reads a batch, pauses, reports the partition's state, and returns the next offset. */
    int readEvents() {
      List<Event> batch =
          events.subList(
              offset, Math.min(events.size(), offset + 1 + random.nextInt(events.size() / 30)));
      offset += batch.size();
      nowMillis = Math.max(nowMillis, batch.getLast().arrivalMillis());
      long[] micros = batch.stream().mapToLong(event -> event.timeMillis() * 1000).toArray();
      tracker.addEventTimes(
          new LongColumn(micros.length, micros, null),
          new FakeOrigins(PARTITION, rowIndex -> batch.get(rowIndex).arrivalMillis()));
      if (random.nextInt(10) == 0) {
        tracker = createTracker(tracker.getProgress().getPartitions(0));
      }
      long observationMillis = nowMillis + random.nextInt(maxPauseMillis);
      // A directory's status repeats the result of its last scan.
      nowMillis = observationMillis + (random.nextBoolean() ? 0 : random.nextInt(maxPauseMillis));
      PartitionState state =
          random.nextBoolean() ? PartitionState.BEHIND : PartitionState.BACKLOGGED;
      if (offset == events.size() || events.get(offset).arrivalMillis() > observationMillis) {
        state = PartitionState.CAUGHT_UP;
      }
      tracker.recordStatus(
          new ReaderStatus(
              Map.of(PARTITION, state),
              1,
              nowMillis,
              observationMillis,
              OptionalLong.empty(),
              true,
              Optional.empty()));
      return offset;
    }

    long getWatermarkMillis() {
      PartitionProgress progress = tracker.getProgress().getPartitions(0);
      return progress.hasWatermarkMicros() ? progress.getWatermarkMicros() / 1000 : Long.MIN_VALUE;
    }

    private WatermarkTracker createTracker(PartitionProgress progress) {
      WatermarkTracker created =
          new WatermarkTracker(
              source,
              () -> Instant.ofEpochMilli(nowMillis),
              () -> TimeUnit.MILLISECONDS.toNanos(nowMillis));
      PartitionWatermarks.Builder stored =
          PartitionWatermarks.newBuilder().putPendingTimes(PARTITION, progress.getPendingTimes());
      if (progress.hasWatermarkMicros()) {
        stored.putWatermarks(PARTITION, progress.getWatermarkMicros());
      }
      created.restorePendingTimes(stored.build());
      created.setConfirmingEventCount(confirmingCount);
      return created;
    }
  }
}
