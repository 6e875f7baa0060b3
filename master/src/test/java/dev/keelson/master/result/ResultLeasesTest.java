package dev.keelson.master.result;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ResultLeasesTest {
  private static final JobRecord JOB =
      JobRecord.newBuilder().setJobId("a").setOutcome(JobOutcome.SUCCEEDED).build();

  private int minute;
  private final ResultLeases leases =
      new ResultLeases(
          new Ticker() {
            @Override
            public long read() {
              return Duration.ofMinutes(minute).toNanos();
            }
          });

  @Test
  void keepsResultFilesAfterAnElection() {
    assertThat(leases.isLeased(JOB)).isTrue();
    assertThat(leases.isLeased(JOB.toBuilder().setHasNoFiles(true).build())).isFalse();
    minute = 3;
    assertThat(leases.isLeased(JOB)).isFalse();
  }

  @Test
  void keepsResultUntilItsReaderStops() {
    for (minute = 0; minute < 60; minute += 4) {
      assertThat(leases.isLeased(JOB)).isTrue();
      leases.renewLease("a");
    }
    minute += 2;
    assertThat(leases.isLeased(JOB)).isFalse();
  }
}
