package dev.keelson.master.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.master.stream.StreamAction.DecideCheckpoint;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.TaskSnapshot;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ProgressTrackerTest {
  @Test
  void keepsLagUntilPublicationOfCheckpointThatTheNewLeaderStarted() {
    StreamCheckpoint empty = StreamCheckpoint.getDefaultInstance();
    StreamCheckpoint stored =
        new ProgressTracker("job", empty, 1000, 1000)
            .addVisibleTime(new DecideCheckpoint("job", empty, List.of(), List.of()))
            .checkpoint();

    ProgressTracker tracker = new ProgressTracker("job", stored, 1000, 21_000);

    assertThat(tracker.getLagMillis(21_000)).isEqualTo(20_000);
    publishCheckpoint(tracker, 2, 22_000);
    assertThat(tracker.getLagMillis(22_000)).isEqualTo(21_000);
    publishCheckpoint(tracker, 3, 23_000);
    assertThat(tracker.getLagMillis(23_000)).isZero();
  }

  @Test
  void averagesRateOverShortCheckpoints() {
    ProgressTracker tracker =
        new ProgressTracker("job", StreamCheckpoint.getDefaultInstance(), 250, 0);
    // The first checkpoint has the backlog from before the start.
    tracker.recordBarrier(0);
    tracker.recordCompletion(
        0, List.of(TaskSnapshot.newBuilder().setRecordCount(50_000).build()), 0);
    assertThat(tracker.getRecordsPerSecond(0)).isEmpty();
    for (int checkpointId = 1; checkpointId <= 60; checkpointId++) {
      long recordCount = checkpointId % 4 == 0 && checkpointId <= 40 ? 1000 : 0;
      tracker.recordBarrier(250L * checkpointId);
      tracker.recordCompletion(
          checkpointId,
          List.of(TaskSnapshot.newBuilder().setRecordCount(recordCount).build()),
          250L * checkpointId);
      if (checkpointId >= 20 && checkpointId <= 40) {
        assertThat(tracker.getRecordsPerSecond(250L * checkpointId)).hasValue(1000);
      }
    }
    assertThat(tracker.getRecordsPerSecond(15_000)).hasValue(0);
  }

  /** The source delivers 1,000 records once a second. */
  @Test
  void hasNoRateUntilItsWindowIsFull() {
    ProgressTracker tracker =
        new ProgressTracker("job", StreamCheckpoint.getDefaultInstance(), 250, 0);
    tracker.recordBarrier(0);
    tracker.recordCompletion(0, List.of(), 0);
    tracker.recordBarrier(250);
    tracker.recordCompletion(
        1, List.of(TaskSnapshot.newBuilder().setRecordCount(1000).build()), 250);

    assertThat(tracker.getRecordsPerSecond(250)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "1000, 1000, 3000",
    "60000, 60000, 120000",
    "1000, 20000, 40000",
    "1000, 600000, 60000"
  })
  void keepsRateOnlyUntilTheNextCheckpointIsOverdue(
      long intervalMillis, long gapMillis, long expectedStallMillis) {
    ProgressTracker tracker =
        new ProgressTracker("job", StreamCheckpoint.getDefaultInstance(), intervalMillis, 0);
    TaskSnapshot snapshot = TaskSnapshot.newBuilder().setRecordCount(gapMillis).build();
    for (int checkpointId = 1; checkpointId <= 10; checkpointId++) {
      tracker.recordBarrier(checkpointId * gapMillis);
      tracker.recordCompletion(checkpointId, List.of(snapshot), checkpointId * gapMillis);
    }

    assertThat(tracker.getRecordsPerSecond(10 * gapMillis + expectedStallMillis)).hasValue(1000);
    assertThat(tracker.getRecordsPerSecond(10 * gapMillis + expectedStallMillis + 1)).hasValue(0);
  }

  private static void publishCheckpoint(
      ProgressTracker tracker, long checkpointId, long nowMillis) {
    TaskSnapshot.Builder snapshot = TaskSnapshot.newBuilder().setUnreadAgeMillis(0);
    snapshot.addSourcesBuilder().setSourceId("events");
    tracker.recordBarrier(nowMillis);
    tracker.recordCompletion(checkpointId, List.of(snapshot.build()), nowMillis);
    tracker.recordPublication(checkpointId);
  }
}
