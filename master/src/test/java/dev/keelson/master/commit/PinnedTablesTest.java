package dev.keelson.master.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.spi.TablePins;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PinnedTablesTest {
  @Test
  void pinLastsFromPlanningThroughFailoverUntilTheJobEnds(@TempDir Path directory) {
    CommitFixture fixture = new CommitFixture(directory);
    PinnedTables pins =
        new PinnedTables(fixture.context.state(), InstantSource.fixed(Instant.ofEpochMilli(7)));
    try (PinnedTables.Session session = pins.openSession()) {
      session.pinTable("table");
      assertThat(pins.openSession().findOldestPinMillis("table")).hasValue(7);
      Submission.Builder submission =
          Submission.newBuilder().putAllPinMillis(session.getPinMillisByTable());
      fixture
          .context
          .log()
          .appendRecord(LogRecord.newBuilder().setJobId("job").setSubmission(submission));
    }

    fixture.failOver();

    TablePins inheritedPins = fixture.context.pinnedTables().openSession();
    assertThat(inheritedPins.findOldestPinMillis("table")).hasValue(7);
    assertThat(inheritedPins.findOldestPinMillis("other")).isEmpty();
    fixture.context.log().appendJobEnd("job", JobEnd.newBuilder().setOutcome(JobOutcome.CANCELLED));
    assertThat(inheritedPins.findOldestPinMillis("table")).isEmpty();
  }
}
