package dev.keelson.master.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.TaskTotals;
import dev.keelson.protocol.log.JobRecord;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class JobSummaryTest {
  @Test
  void resumedJobWithoutFiguresContinuesLagOfItsPredecessor() {
    long nowMillis = System.currentTimeMillis();
    JobRecord job = JobRecord.newBuilder().setSubmitTimeMillis(nowMillis).build();
    JobRecord predecessor =
        JobRecord.newBuilder().setSubmitTimeMillis(nowMillis - 7_200_000).build();

    assertThat(JobSummary.UNKNOWN.getStreamStatus(job, Stream.of(predecessor)).lagMillis())
        .isGreaterThan(3_600_000);
  }

  @Test
  void jobThatFailsAfterItsLastTaskIsIncomplete() {
    JobSummary summary = new JobSummary(1, List.of(), TaskTotals.EMPTY, List.of(), null);

    assertThat(Stream.of(JobState.FAILED, JobState.CANCELLED, JobState.ABANDONED))
        .allMatch(state -> summary.getProgress(state) < 1);
    assertThat(summary.getProgress(JobState.COMMITTING)).isOne();
    assertThat(JobSummary.UNKNOWN.getProgress(JobState.SUCCEEDED)).isOne();
  }
}
