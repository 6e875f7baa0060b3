package dev.keelson.master.commit;

import static dev.keelson.protocol.log.TableOutcome.State.PUBLISHED;
import static dev.keelson.protocol.log.TableOutcome.State.UNKNOWN;
import static dev.keelson.protocol.log.TableOutcome.State.UNPUBLISHED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.master.garbage.GarbageCollector;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.state.TableOutcomes;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.CommitDecision;
import dev.keelson.protocol.log.Garbage;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.LeaderDescriptor;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.PublicationProgress;
import dev.keelson.protocol.log.TableOutcome;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.storage.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomeProberTest {
  private CommitFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) {
    fixture = new CommitFixture(directory);
  }

  @Test
  void tableToWhichNothingWasSentIsUnpublishedWithoutAnAnswer() {
    fixture.submitJob("job", false, "a", "b");
    fixture.failSteps(".* fence b", ErrorCode.SERVICE_UNAVAILABLE);
    fixture.commitBatchJob("job");

    resolveJob();

    assertThat(listTableStates()).containsExactly(PUBLISHED, UNPUBLISHED);
  }

  @Test
  void jobThatFailsAfterARecoveryFromAnOlderLogReportsTheTablesThatItHasChanged() {
    fixture.context.log().appendRecord(LogRecord.newBuilder().setProtocolVersion(7));
    fixture.submitJob("job", false, "a", "b");
    // The newer log had decided the commit.
    fixture.getTable("a").publish(1, "job", SinkWrites.newBuilder().setSequenceNumber(1).build());
    fixture
        .context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setLeader(LeaderDescriptor.newBuilder().setEpoch(1_800_000_000)));
    fixture.submitJob("later", false, "c");

    List.of("job", "later").forEach(jobId -> fixture.endJob(jobId, JobOutcome.FAILED));
    fixture.advanceTime(1000);

    assertThat(fixture.getJob("job").getOutcome()).isEqualTo(JobOutcome.ABANDONED);
    assertThat(listTableStates()).containsExactly(PUBLISHED, UNPUBLISHED);
    assertThat(
            PublishRequests.createDeletionRequest(fixture.context, fixture.getJob("job"))
                .getOperation())
        .isEqualTo(PublishRequest.Operation.ABORT);
    assertThat(fixture.getJob("later").getOutcome()).isEqualTo(JobOutcome.FAILED);
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILED", "CANCELLED"})
  void jobOfACopiedLogKeepsItsOutcomeOnceItsTablesAreKnownToLackItsCommit(JobOutcome outcome) {
    submitLoadBeforeLogIsCopied();
    fixture.failSteps(".* b", ErrorCode.SERVICE_UNAVAILABLE);

    fixture.endJob("job", outcome);
    fixture.advanceTime(5000);
    assertThat(JobRecords.getState(fixture.getJob("job"))).isEqualTo(JobState.COMMITTING);
    assertThat(fixture.context.state().getJobs().findJobByLoadKey("key")).isPresent();
    fixture.failOver();
    fixture.stepHook = _ -> {};
    fixture.advanceTime(1000);

    assertThat(JobRecords.getState(fixture.getJob("job")).name()).isEqualTo(outcome.name());
    assertThat(fixture.getJob("job").getEndTimeMillis()).isPositive();
    assertThat(fixture.context.state().getJobs().findJobByLoadKey("key")).isEmpty();
    assertThat(listTableStates()).isEmpty();
  }

  @Test
  void jobOfACopiedLogIsAbandonedIfATableDoesNotAnswer() {
    submitLoadBeforeLogIsCopied();
    fixture.failSteps(".* b", ErrorCode.SERVICE_UNAVAILABLE);

    fixture.endJob("job", JobOutcome.FAILED);
    fixture.advanceTime(20_000);

    assertThat(JobRecords.getState(fixture.getJob("job"))).isEqualTo(JobState.ABANDONED);
    assertThat(listTableStates()).containsExactly(UNPUBLISHED, UNKNOWN);
    assertThat(fixture.context.state().getJobs().findJobByLoadKey("key")).isPresent();
  }

  @Test
  void probeOfALostCommitReliesOnlyOnTheIntentsOfPendingWrites() {
    submitLoadBeforeLogIsCopied();
    fixture.failSteps(".* b", ErrorCode.SERVICE_UNAVAILABLE);
    fixture.endJob("job", JobOutcome.CANCELLED);

    PublishRequest request =
        PublishRequests.createRequest(
            fixture.context, new SinkOperation.OutcomeProbe(fixture.getJob("job"), 1));

    assertThat(request.getHasWriteIntents()).isFalse();
    assertThat(request.getHasIntentsOfPendingWrites()).isTrue();
  }

  private void submitLoadBeforeLogIsCopied() {
    fixture.context.log().appendRecord(LogRecord.newBuilder().setProtocolVersion(7));
    fixture.submitJob("template", false, "a", "b");
    fixture.endJob("template", JobOutcome.CANCELLED);
    fixture
        .context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setJobId("job")
                .setSubmission(
                    fixture.getJob("template").getSubmission().toBuilder()
                        .setRequestId("job")
                        .setLoadKey("key")));
    fixture
        .context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setLeader(LeaderDescriptor.newBuilder().setEpoch(1_800_000_000)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decidedCommitOfAnOlderLogIsProbedInItsTables(boolean isSuspended) {
    fixture.context.log().appendRecord(LogRecord.newBuilder().setProtocolVersion(7));
    fixture.submitJob("job", false, "a", "b");
    CommitDecision.Builder decision = CommitDecision.newBuilder();
    decision.getCommitBuilder().setCheckpointId(1);
    for (LogRecord.Builder record :
        List.of(
            LogRecord.newBuilder().setJobId("job").setCommitDecision(decision),
            LogRecord.newBuilder()
                .setJobId("job")
                .setPublicationProgress(
                    PublicationProgress.newBuilder()
                        .setCheckpointId(1)
                        .setIsSuspended(isSuspended)),
            LogRecord.newBuilder().setLeader(LeaderDescriptor.newBuilder().setEpoch(1_800_000_000)),
            LogRecord.newBuilder().setJobId("job").setResolution(Failure.getDefaultInstance()))) {
      fixture.context.log().appendRecord(record);
    }
    // The newer log's leader had published the commit, and deleted its write intents.
    fixture.getTable("a").publish(1, "job", SinkWrites.newBuilder().setSequenceNumber(1).build());

    fixture.failOver();
    fixture.advanceTime(1000);

    assertThat(listTableStates()).containsExactly(PUBLISHED, UNPUBLISHED);
    assertThat(
            PublishRequests.createRequest(
                    fixture.context, new SinkOperation.OutcomeProbe(fixture.getJob("job"), 0))
                .getHasWriteIntents())
        .isFalse();
  }

  @Test
  void nextLeaderProbesAnUnknownTableUntilItAnswers() {
    resolveBatchJobAfterLostResponse();
    fixture.failOver();
    fixture.failSteps(".* b", ErrorCode.SERVICE_UNAVAILABLE);
    fixture.advanceTime(Duration.ofHours(3).toMillis());
    assertThat(listTableStates()).containsExactly(PUBLISHED, UNKNOWN);
    assertThat(TableOutcomes.listOutcomes(fixture.getJob("job")).getLast().getCause())
        .isEqualTo("injected");

    fixture.stepHook = _ -> {};
    fixture.advanceTime(Duration.ofMinutes(5).toMillis());

    assertThat(listTableStates()).containsExactly(PUBLISHED, PUBLISHED);
    assertThat(fixture.coordinator.getNextProbeMillis()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void probeThatCrashesWorkersIsDelayed() {
    resolveBatchJobAfterLostResponse();
    fixture.stepHook = _ -> {};
    fixture.pausedWorkerIds.addAll(List.of("worker-1", "worker-2"));
    fixture.advanceTime(1000);
    for (int count = 1; count <= OperationFailures.MAX_CRASH_COUNT; count++) {
      fixture.runCoordinator();
      fixture.registerWorker(fixture.publishers.getLast().workerId(), count);
    }
    fixture.pausedWorkerIds.clear();

    fixture.advanceTime(OperationFailures.INITIAL_CRASH_DELAY_MILLIS - 1000);
    assertThat(listTableStates()).containsExactly(PUBLISHED, UNKNOWN);
    fixture.advanceTime(1000);
    assertThat(listTableStates()).containsExactly(PUBLISHED, PUBLISHED);
  }

  @Test
  void jobKeepsItsEvidenceAndItsHistoryEntryUntilNoTableIsUnknown() {
    ObjectStore store = fixture.connectorContext.objectStore();
    String intentUri = fixture.connectorContext.getWriteIntentDirectory("job") + "/sink-1";
    store.writeObject(intentUri, new byte[0]);
    resolveBatchJobAfterLostResponse();
    List<PublishRequest.Operation> operations = new ArrayList<>();
    GarbageCollector collector =
        new GarbageCollector(
            fixture.context,
            Runnable::run,
            Runnable::run,
            job ->
                operations.add(
                    PublishRequests.createDeletionRequest(fixture.context, job).getOperation()),
            _ -> true,
            0,
            0);

    LongStream.range(0, 10).forEach(index -> collector.collectGarbage(200_000 * index));
    assertThat(operations).containsOnly(PublishRequest.Operation.ABORT);
    assertThat(store.getMetadata(intentUri)).isPresent();

    fixture.stepHook = _ -> {};
    fixture.advanceTime(1000);
    LongStream.range(10, 20).forEach(index -> collector.collectGarbage(200_000 * index));
    assertThat(operations).endsWith(PublishRequest.Operation.DELETE_STAGED_DATA);
    assertThat(store.getMetadata(intentUri)).isEmpty();
    assertThat(fixture.context.state().getJobs().listJobs()).isEmpty();
  }

  @Test
  void resolvedStreamJobReportsItsFirstUnpublishedCheckpointAndStaysResumable() {
    fixture.submitJob("job", true, "a", "b");
    fixture.pausedWorkerIds.add("worker-1");
    fixture.decideCheckpoint("job", StreamCheckpoint.newBuilder(), Garbage.getDefaultInstance());
    fixture.endJob("job", JobOutcome.CANCELLED);
    fixture.runCoordinator();
    fixture.getTable("a").publish(1, "job", SinkWrites.newBuilder().setSequenceNumber(1).build());
    fixture.pausedWorkerIds.clear();

    resolveJob();

    assertThat(listTableStates()).containsExactly(PUBLISHED, UNPUBLISHED);
    assertThat(JobRecords.isResumable(fixture.getJob("job"))).isTrue();
  }

  private void resolveBatchJobAfterLostResponse() {
    fixture.submitJob("job", false, "a", "b");
    fixture.failSteps("after publish b", ErrorCode.SERVICE_UNAVAILABLE);
    fixture.commitBatchJob("job");
    fixture.failSteps(".* b", ErrorCode.SERVICE_UNAVAILABLE);
    resolveJob();
  }

  private void resolveJob() {
    fixture
        .context
        .log()
        .appendRecord(CommitRecords.createResolution(fixture.getJob("job"), List.of()));
    fixture.runCoordinator();
    assertThat(JobRecords.getState(fixture.getJob("job"))).isEqualTo(JobState.ABANDONED);
  }

  private List<TableOutcome.State> listTableStates() {
    return TableOutcomes.listOutcomes(fixture.getJob("job")).stream()
        .map(TableOutcome::getState)
        .toList();
  }
}
