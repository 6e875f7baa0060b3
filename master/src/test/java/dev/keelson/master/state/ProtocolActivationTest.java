package dev.keelson.master.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.keelson.protocol.log.Blob;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.CommitDecision;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.transport.ProtocolVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The effect of the record by which the first leader of a release activates its version. */
final class ProtocolActivationTest {
  private static final Blob BLOB =
      Blob.newBuilder().setContent(ByteString.copyFromUtf8("content")).build();

  private final ReplicatedState state = new ReplicatedState();

  @Test
  void restartsLiveBatchJobOnceFromItsPlan() {
    submitJob("batch", false);
    applyRecord("batch", LogRecord.newBuilder().setSchedulerDecision(BLOB));
    JobRecord storedJob = getJob("batch");
    activateVersion(7);
    assertThat(getJob("batch")).isEqualTo(storedJob);

    activateVersion(ProtocolVersion.CURRENT);

    assertThat(getJob("batch").getPlanStepsList()).isEmpty();
    assertThat(getJob("batch").getSchedulerDecisionsList()).isEmpty();
    assertThat(getJob("batch").getSubmission()).isEqualTo(storedJob.getSubmission());
    applyRecord("batch", LogRecord.newBuilder().setPlanStep(BLOB));
    activateVersion(ProtocolVersion.CURRENT);
    assertThat(getJob("batch").getPlanStepsList()).containsExactly(BLOB);
  }

  @Test
  void keepsStreamJobAndDecidedBatchCommit() {
    submitJob("stream", true);
    submitJob("decided", false);
    applyRecord(
        "decided",
        LogRecord.newBuilder()
            .setCommitDecision(
                CommitDecision.newBuilder().setCommit(Commit.newBuilder().setCheckpointId(1))));
    JobRecord streamJob = getJob("stream");
    JobRecord decidedJob = getJob("decided");

    activateVersion(ProtocolVersion.CURRENT);

    assertThat(decidedJob.getPendingCommitsList()).hasSize(1);
    assertThat(state.getJobs().listUnfinishedJobs()).containsExactly(streamJob, decidedJob);
  }

  @Test
  void restartsTheBackfillOfAStreamJob() {
    submitJob("stream", true);
    applyRecord("stream", LogRecord.newBuilder().setPlanStep(BLOB));
    assertThat(getJob("stream").getPlanStepsList()).containsExactly(BLOB);

    activateVersion(ProtocolVersion.CURRENT);

    assertThat(getJob("stream").getPlanStepsList()).isEmpty();
  }

  @Test
  void refusesVersionOfLaterRelease() {
    assertThatThrownBy(() -> activateVersion(ProtocolVersion.CURRENT + 1))
        .hasMessageContaining("cannot return to an earlier release");
  }

  private void submitJob(String jobId, boolean isStream) {
    applyRecord(
        jobId,
        LogRecord.newBuilder()
            .setSubmission(
                Submission.newBuilder()
                    .setRequestId(jobId)
                    .setIsStream(isStream)
                    .setPlan(BLOB)
                    .addAllPlanSteps(isStream ? List.of() : List.of(BLOB))
                    .addSinks(SinkDefinition.getDefaultInstance())));
  }

  private void activateVersion(int version) {
    applyRecord("", LogRecord.newBuilder().setProtocolVersion(version));
  }

  private void applyRecord(String jobId, LogRecord.Builder record) {
    state.applyRecord(
        record
            .setFormatVersion(ReplicatedState.FORMAT_VERSION)
            .setJobId(jobId)
            .build()
            .toByteString());
  }

  private JobRecord getJob(String jobId) {
    return state.getJobs().findJob(jobId).orElseThrow();
  }
}
