package dev.keelson.master.migration.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.master.state.TableOutcomes;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.CommitDecision;
import dev.keelson.protocol.log.ExpiredRequest;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.StateSnapshot;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.plan.SinkDefinition;
import org.junit.jupiter.api.Test;

class LogMigrationTest {
  private static final Submission FIRST_RELEASE_SUBMISSION =
      Submission.newBuilder()
          .setRequestId("request")
          .addSinks(SinkDefinition.getDefaultInstance())
          .addTableIdentities("table")
          .build();

  private final ReplicatedState state = new ReplicatedState();

  @Test
  void convertsASubmissionEquallyInARecordAndInASnapshot() {
    applyRecord(LogRecord.newBuilder().setSubmission(FIRST_RELEASE_SUBMISSION));
    Submission converted = getJob().getSubmission();

    restoreJob(JobRecord.newBuilder());

    assertThat(getJob().getSubmission()).isEqualTo(converted);
    assertThat(converted.getCanonicalTableIdentitiesList()).containsExactly("table");
    assertThat(converted.getSinkProfilesList()).hasSize(1);
    assertThat(converted.getNeedsAllPins()).isTrue();
  }

  @Test
  void resolvedJobIsAbandonedInRecordsAndInASnapshot() {
    applyRecord(LogRecord.newBuilder().setSubmission(FIRST_RELEASE_SUBMISSION));
    applyRecord(
        LogRecord.newBuilder()
            .setCommitDecision(
                CommitDecision.newBuilder().setCommit(Commit.newBuilder().setCheckpointId(1))));
    applyRecord(LogRecord.newBuilder().setResolution(Failure.getDefaultInstance()));
    assertThat(JobRecords.getState(getJob())).isEqualTo(JobState.ABANDONED);

    restoreJob(JobRecord.newBuilder().setOutcome(JobOutcome.FAILED).setIsResolved(true));

    assertThat(JobRecords.getState(getJob())).isEqualTo(JobState.ABANDONED);
    assertThat(TableOutcomes.hasUnknownTable(getJob())).isTrue();
  }

  @Test
  void archivesEveryExpiredRequestOfAnEarlierFormat() {
    ExpiredRequest request = ExpiredRequest.newBuilder().setRequestId("request").build();

    state.restoreSnapshot(
        StateSnapshot.newBuilder()
            .setFormatVersion(4)
            .addExpiredRequests(request)
            .build()
            .toByteString());

    assertThat(state.getRequests().listUnarchivedRequests(10)).containsExactly(request);
  }

  private void applyRecord(LogRecord.Builder record) {
    state.applyRecord(record.setFormatVersion(2).setJobId("job").build().toByteString());
  }

  private void restoreJob(JobRecord.Builder job) {
    state.restoreSnapshot(
        StateSnapshot.newBuilder()
            .setFormatVersion(2)
            .addJobs(job.setJobId("job").setSubmission(FIRST_RELEASE_SUBMISSION))
            .build()
            .toByteString());
  }

  private JobRecord getJob() {
    return state.getJobs().findJob("job").orElseThrow();
  }
}
