package dev.keelson.master.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.control.EventTimeProgress;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.TaskSnapshot;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WatermarksTest {
  private StreamCheckpoint checkpoint = StreamCheckpoint.getDefaultInstance();

  @Test
  void followsSlowestActiveReaderAndIgnoresIdleOnes() {
    assertThat(advanceWatermark(createReader("a", 50L, false), createReader("a", null, false)))
        .isNull();
    assertThat(advanceWatermark(createReader("a", 50L, false), createReader("a", 20L, false)))
        .isEqualTo(20);
    assertThat(advanceWatermark(createReader("a", 60L, false), createReader("a", 20L, true)))
        .isEqualTo(60);
    assertThat(advanceWatermark(createReader("a", 70L, true), createReader("a", 30L, false)))
        .isEqualTo(60);
    assertThat(advanceWatermark(createReader("a", 70L, true), createReader("a", 30L, true)))
        .isEqualTo(70);
  }

  @Test
  void waitsForEverySourceAndRemembersThemAcrossRestarts() {
    assertThat(advanceWatermark(createReader("a", 50L, true), createReader("b", null, true)))
        .isNull();
    assertThat(advanceWatermark(createReader("a", 50L, true), createReader("b", 10L, true)))
        .isEqualTo(10);
    assertThat(advanceWatermark(createReader("a", null, true), createReader("b", 90L, false)))
        .isEqualTo(50);
  }

  @Test
  void ignoresSourceThatHasTimedOut() {
    assertThat(
            advanceWatermark(
                createReader("a", 50L, false), markTimeout(createReader("b", null, true))))
        .isEqualTo(50);
    assertThat(advanceWatermark(createReader("a", 90L, true), createReader("b", 60L, false)))
        .isEqualTo(60);
    assertThat(
            advanceWatermark(
                markTimeout(createReader("a", 90L, true)),
                markTimeout(createReader("b", 60L, true))))
        .isEqualTo(90);
  }

  private static TaskSnapshot markTimeout(TaskSnapshot reader) {
    return reader.toBuilder()
        .setEventTime(reader.getEventTime().toBuilder().setHasTimedOut(true))
        .build();
  }

  private Long advanceWatermark(TaskSnapshot... snapshots) {
    StreamCheckpoint.Builder next = StreamCheckpoint.newBuilder();
    Watermarks.advanceWatermarks(checkpoint, List.of(snapshots), next);
    checkpoint = next.build();
    return checkpoint.hasEffectiveWatermarkMicros()
        ? checkpoint.getEffectiveWatermarkMicros()
        : null;
  }

  private static TaskSnapshot createReader(
      String sourceId, Long effectiveWatermarkMicros, boolean isIdle) {
    EventTimeProgress.Builder progress =
        EventTimeProgress.newBuilder().setSourceId(sourceId).setIsIdle(isIdle);
    if (effectiveWatermarkMicros != null) {
      progress.setEffectiveWatermarkMicros(effectiveWatermarkMicros);
    }
    return TaskSnapshot.newBuilder().setEventTime(progress).build();
  }
}
