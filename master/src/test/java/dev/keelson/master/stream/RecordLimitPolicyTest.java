package dev.keelson.master.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.TaskSnapshot;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RecordLimitPolicyTest {
  private static final int TASK_COUNT = 4;

  private final RecordLimitPolicy policy = new RecordLimitPolicy(2000);
  private StreamCheckpoint checkpoint = StreamCheckpoint.getDefaultInstance();

  @ParameterizedTest
  @CsvSource({"1000,250000", "70000,350000", "5000000,25000000"})
  void limitsRowsToWhatSinkAcceptsInFiveSeconds(long rowsPerSecond, long expectedRowCount) {
    long rowCount = 0;
    for (int checkpointCount = 0; checkpointCount < 20; checkpointCount++) {
      rowCount = TASK_COUNT * RecordLimitPolicy.getRecordLimit(checkpoint);
      publishCheckpoint(rowCount, rowCount, rowCount * 1000 / rowsPerSecond);
    }
    assertThat(rowCount).isBetween(expectedRowCount, expectedRowCount * 101 / 100);
  }

  @Test
  void doesNotLimitAggregationWhoseSinkHasHighFixedCost() {
    publishCheckpoint(1_000_000, 1000, 30_000);
    publishCheckpoint(0, 0, 0);

    assertThat(TASK_COUNT * RecordLimitPolicy.getRecordLimit(checkpoint)).isEqualTo(250_000_000);
  }

  private void publishCheckpoint(long recordCount, long rowCount, long durationMillis) {
    TaskSnapshot snapshot =
        TaskSnapshot.newBuilder()
            .setRecordCount(recordCount / TASK_COUNT)
            .setSinkRowCount(rowCount / TASK_COUNT)
            .build();
    long limit = policy.recordCheckpoint(checkpoint, Collections.nCopies(TASK_COUNT, snapshot));
    checkpoint =
        StreamCheckpoint.newBuilder()
            .setCheckpointId(checkpoint.getCheckpointId() + 1)
            .setRecordLimit(limit)
            .build();
    policy.recordPublication(checkpoint.getCheckpointId(), durationMillis);
  }
}
