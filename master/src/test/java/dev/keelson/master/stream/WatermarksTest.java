package dev.keelson.master.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.control.EventTimeProgress;
import dev.keelson.protocol.control.ExecutionId;
import dev.keelson.protocol.control.PartitionProgress;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.log.StreamFailures;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.spi.option.StreamOptions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WatermarksTest {
  private static final long CLOCK_MICROS = 1000;

  private StreamCheckpoint checkpoint = StreamCheckpoint.getDefaultInstance();

  @Test
  void followsSlowestActivePartitionAndIgnoresIdleOnes() {
    assertThat(advanceWatermark(createReader("a0", 50L, false), createReader("a1", null, false)))
        .isNull();
    assertThat(advanceWatermark(createReader("a0", 50L, false), createReader("a1", 20L, false)))
        .isEqualTo(20);
    assertThat(advanceWatermark(createReader("a0", 60L, false), createReader("a1", 20L, true)))
        .isEqualTo(60);
    assertThat(advanceWatermark(createReader("a0", 70L, true), createReader("a1", 30L, false)))
        .isEqualTo(60);
    assertThat(advanceWatermark(createReader("a0", 70L, true), createReader("a1", 30L, true)))
        .isEqualTo(70);
  }

  @Test
  void waitsForEverySourceAndRemembersThemAcrossRestarts() {
    assertThat(advanceWatermark(createReader("a0", 50L, true), createReader("b0", null, true)))
        .isNull();
    assertThat(advanceWatermark(createReader("a0", 50L, true), createReader("b0", 10L, true)))
        .isEqualTo(10);
    assertThat(advanceWatermark(createReader("a0", null, true), createReader("b0", 90L, false)))
        .isEqualTo(50);
  }

  @Test
  void remembersPartitionsAcrossRestarts() {
    assertThat(advanceWatermark(createReader("a0", 50L, false), createReader("a1", 20L, false)))
        .isEqualTo(20);
    assertThat(advanceWatermark(createReader("a0", null, false), createReader("a1", 80L, false)))
        .isEqualTo(50);
  }

  @Test
  void ignoresSourceThatHasTimedOut() {
    assertThat(
            advanceWatermark(
                createReader("a0", 50L, false),
                createReader("b0", null, true).setCanTableBeIdle(true)))
        .isEqualTo(50);
    assertThat(advanceWatermark(createReader("a0", 90L, true), createReader("b0", 60L, false)))
        .isEqualTo(60);
    assertThat(
            advanceWatermark(
                createReader("a0", 90L, true).setCanTableBeIdle(true),
                createReader("b0", 60L, true).setCanTableBeIdle(true)))
        .isEqualTo(90);
  }

  @Test
  void limitsButNeverAdvancesWatermarkByVersionedTable() {
    assertThat(
            advanceWatermark(
                createReader("a0", 50L, false),
                createReader("b0", 20L, false).setHasVersions(true)))
        .isEqualTo(20);
    assertThat(
            advanceWatermark(
                createReader("a0", 50L, true).setCanTableBeIdle(true),
                createReader("b0", 90L, false).setHasVersions(true)))
        .isEqualTo(50);
    assertThat(checkpoint.getVersionWatermarksOrThrow("b")).isEqualTo(90);
  }

  @Test
  void waitsForPartitionThatItsReaderHasNotDiscovered() {
    assertThat(
            advanceWatermark(
                createReader("a0", 50L, false).setTablePartitionCount(3),
                createReader("a1", 50L, true)))
        .isNull();
  }

  @Test
  void staysBehindTimeAtWhichIdlePartitionWasLastSeenEmpty() {
    assertThat(
            advanceWatermark(
                createReader("a0", 50L, false),
                createReader("a1", null, true).setMaxWatermarkMicros(30)))
        .isEqualTo(30);
    assertThat(
            advanceWatermark(
                createReader("a0", 60L, false),
                createReader("a1", null, true).clearMaxWatermarkMicros()))
        .isEqualTo(30);
  }

  @Test
  void discardsStoredSourceWatermarkInTheFuture() {
    checkpoint = StreamCheckpoint.newBuilder().putWatermarksBySource("a", 9000).build();
    assertThat(advanceWatermark(createReader("a0", 20L, false), createReader("b0", 90L, false)))
        .isEqualTo(20);
  }

  @Test
  void discardsStoredPartitionWatermarkInTheFuture() {
    advanceWatermark(
        createReader("a0", 9000L, false).setClockMicros(9000), createReader("a1", 10L, false));
    assertThat(advanceWatermark(createReader("a0", 20L, false), createReader("a1", 90L, false)))
        .isEqualTo(20);
  }

  @Test
  void storesPendingTimesUntilTheirPartitionReportsNone() {
    EventTimeProgress.Builder reader = createReader("a0", null, false);
    reader.getPartitionsBuilder(0).getPendingTimesBuilder().setUnconfirmedMicros(50);
    advanceWatermark(reader);
    advanceWatermark(createReader("a1", null, false));
    assertThat(checkpoint.getPartitionWatermarksOrThrow("a").getPendingTimesMap())
        .containsOnlyKeys("a0");
    advanceWatermark(createReader("a0", 50L, false));
    assertThat(checkpoint.getPartitionWatermarksOrThrow("a").getPendingTimesMap()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "9000,predecessor,0 s,700",
    "900,predecessor,0 s,900",
    "9000,job,0 s,9000",
    "9000,predecessor,2 h,9000",
    "900,predecessor,-5 h,700"
  })
  void resetsOnlyResumedWatermarkInTheFuture(
      long storedMicros, String writerJobId, String clockSkew, long expectedMicros) {
    StreamCheckpoint stored =
        StreamCheckpoint.newBuilder()
            .setExecution(ExecutionId.newBuilder().setJobId(writerJobId))
            .setEffectiveWatermarkMicros(storedMicros)
            .putWatermarksBySource("a", storedMicros)
            .build();
    JobPlan.Builder plan = JobPlan.newBuilder();
    plan.getSettingsBuilder()
        .setSubmissionTimeMicros(CLOCK_MICROS)
        .putOptions(StreamOptions.MAX_CLOCK_SKEW.key(), clockSkew);
    plan.getStreamBuilder().getSettingsBuilder().setWatermarkResetMicros(700);
    checkpoint =
        Watermarks.applyReset(
            new StreamJobDefinition(
                "job", plan.build(), "", stored, 0, false, StreamFailures.getDefaultInstance()));

    assertThat(advanceWatermark(createReader("a0", null, false))).isEqualTo(expectedMicros);
  }

  private Long advanceWatermark(EventTimeProgress.Builder... readers) {
    StreamCheckpoint.Builder next = StreamCheckpoint.newBuilder();
    Watermarks.advanceWatermarks(
        checkpoint,
        Stream.of(readers)
            .map(reader -> TaskSnapshot.newBuilder().setEventTime(reader).build())
            .toList(),
        next);
    checkpoint = next.build();
    return checkpoint.hasEffectiveWatermarkMicros()
        ? checkpoint.getEffectiveWatermarkMicros()
        : null;
  }

  /** The first letter of {@code partitionName} is the source id. */
  private static EventTimeProgress.Builder createReader(
      String partitionName, Long watermarkMicros, boolean isIdle) {
    PartitionProgress.Builder partition =
        PartitionProgress.newBuilder().setName(partitionName).setIsIdle(isIdle);
    if (watermarkMicros != null) {
      partition.setWatermarkMicros(watermarkMicros);
    }
    return EventTimeProgress.newBuilder()
        .setSourceId(partitionName.substring(0, 1))
        .setClockMicros(CLOCK_MICROS)
        .setMaxWatermarkMicros(CLOCK_MICROS)
        .addPartitions(partition);
  }
}
