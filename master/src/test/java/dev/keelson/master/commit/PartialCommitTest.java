package dev.keelson.master.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.JobState;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.state.JobRecords;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.PublishResponse;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Garbage;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.LeaderDescriptor;
import dev.keelson.protocol.log.LogRecord;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A decided commit whose sinks or publishers fail between two of its tables. */
@Timeout(60)
class PartialCommitTest {
  private static final long END_TIMEOUT_MILLIS =
      2 * CommitCoordinator.FINAL_PUBLICATION_TIMEOUT_MILLIS;

  private CommitFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) {
    fixture = new CommitFixture(directory);
  }

  @Test
  void verifiedBatchCommitPrecedesAnEarlierStreamDecisionAfterAFailover() {
    fixture.submitJob("batch", false, "a", "b");
    fixture.submitJob("job", true, "b");
    fixture.stepHook =
        step -> {
          if (step.equals("verify b")) {
            decideCheckpoint();
          } else if (step.equals("after publish a")) {
            throw new LeadershipLostException(1);
          }
        };
    assertThatThrownBy(() -> fixture.commitBatchJob("batch"))
        .isInstanceOf(LeadershipLostException.class);

    fixture.failOver();
    fixture.runCoordinator();

    assertThat(fixture.getTable("b").writes).containsExactly("batch", "1");
  }

  @ParameterizedTest
  @EnumSource(names = {"SINK_CONFLICT", "ACCESS_DENIED", "OUT_OF_MEMORY", "SERVICE_UNAVAILABLE"})
  void partlyPublishedCommitOnlyMovesForward(ErrorCode code) {
    fixture.submitJob("job", false, "a", "b", "c");
    failSteps("before publish b", code);
    fixture.commitBatchJob("job");
    assertThat(fixture.getTable("c").writes).containsExactly("job");

    fixture.failOver();
    failSteps("before publish b", code);
    requestCancellation();
    fixture.advanceTime(2 * OperationFailures.REPAIR_TIMEOUT_MILLIS);
    assertState("job", JobState.COMMITTING);
    assertThat(getWaitCause("job")).startsWith("Publishing to table b failed");
    assertThat(
            CommitRecords.createResolution(fixture.getJob("job"), List.of())
                .getResolution()
                .getMessage())
        .contains("[a, c] have changed, and [b] may not have");

    // The published tables are not accessed again.
    failSteps(".* [ac]", ErrorCode.SINK_CONFLICT);
    fixture.advanceTime(2000);
    assertState("job", JobState.SUCCEEDED);
  }

  @Test
  void rejectionAfterALostResponseDoesNotProveThatNoTableHasChanged() {
    fixture.submitJob("job", false, "a");
    fixture.stepHook =
        step -> {
          if (step.equals("after publish a")) {
            failSteps("before fence a", ErrorCode.SINK_CONFLICT);
            throw new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, "no reply");
          }
        };

    fixture.commitBatchJob("job");
    requestCancellation();
    fixture.advanceTime(2 * END_TIMEOUT_MILLIS);

    assertState("job", JobState.COMMITTING);
  }

  @Test
  void inheritedCommitFailsIfItsFirstTableLacksAndRejectsIt() {
    startPausedPublication();
    fixture.pausedWorkerIds.clear();
    fixture.failOver();
    failSteps("before publish a", ErrorCode.SINK_CONFLICT);

    fixture.runCoordinator();

    assertState("job", JobState.FAILED);
    assertThat(fixture.getTable("b").writes).isEmpty();
  }

  @Test
  void commitContinuesPastAFirstTableThatStaysInDoubt() {
    startPausedPublication();
    fixture.pausedWorkerIds.clear();
    fixture.failOver();
    failSteps(".* a", ErrorCode.SERVICE_UNAVAILABLE);

    fixture.advanceTime(2 * PublicationState.FIRST_TABLE_TIMEOUT_MILLIS);

    assertState("job", JobState.COMMITTING);
    assertThat(fixture.getTable("b").writes).containsExactly("job");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyProcessExitsSuspendAPublication(boolean hasExited) {
    startPausedPublication();

    for (int count = 1; count <= OperationFailures.MAX_CRASH_COUNT; count++) {
      fixture.coordinator.handleRegistration(
          fixture.publishers.getLast().workerId(), hasExited ? count : 0);
      if (count == OperationFailures.MAX_CRASH_COUNT) {
        fixture.pausedWorkerIds.clear();
      }
      fixture.runCoordinator();
    }

    if (hasExited) {
      assertThat(getWaitCause("job")).contains("suspended", "10 workers have exited");
      fixture.advanceTime(OperationFailures.INITIAL_CRASH_DELAY_MILLIS);
    }
    assertState("job", JobState.SUCCEEDED);
  }

  @Test
  void stalledCommitBlocksOnlyTheWritersOfItsUnpublishedTable() {
    fixture.submitJob("job", false, "a", "b");
    fixture.submitJob("blocked", false, "b", "c");
    fixture.submitJob("unblocked", false, "a", "c");
    failSteps("before fence b", ErrorCode.SERVICE_UNAVAILABLE);

    List.of("job", "blocked", "unblocked").forEach(fixture::commitBatchJob);

    assertThat(getWaitCause("blocked")).startsWith("Job job has an earlier commit");
    assertState("unblocked", JobState.SUCCEEDED);
    assertThat(fixture.getTable("a").writes).containsExactly("job", "unblocked");
  }

  @ParameterizedTest
  @EnumSource(names = {"SUCCEEDED", "FAILED", "CANCELLED"})
  void unsentBatchCommitReleasesItsTablesAndIsVerifiedAgain(JobState expectedState) {
    fixture.submitJob("job", false, "a", "b");
    fixture.submitJob("other", false, "b");
    failSteps("before fence a", ErrorCode.SERVICE_UNAVAILABLE);
    fixture.commitBatchJob("job");
    fixture.failOver();
    failSteps(".* a", ErrorCode.SERVICE_UNAVAILABLE);
    fixture.commitBatchJob("other");
    assertState("other", JobState.SUCCEEDED);

    switch (expectedState) {
      case CANCELLED -> requestCancellation();
      case FAILED -> failSteps("verify b", ErrorCode.SINK_CONFLICT);
      default -> fixture.stepHook = _ -> {};
    }
    fixture.advanceTime(2000);

    assertState("job", expectedState);
    assertThat(fixture.getTable("a").writes).hasSize(expectedState == JobState.SUCCEEDED ? 1 : 0);
  }

  @Test
  void streamDoesNotEndWhileAWriteIsInDoubt() {
    fixture.submitJob("job", true, "a");
    failSteps("after publish a", ErrorCode.SERVICE_UNAVAILABLE);
    decideCheckpoint();
    fixture.runCoordinator();
    failSteps(".* a", ErrorCode.SERVICE_UNAVAILABLE);

    appendRecord(LogRecord.newBuilder().setIsStopRequested(true));
    fixture.advanceTime(4 * END_TIMEOUT_MILLIS);
    assertState("job", JobState.COMMITTING);

    fixture.stepHook = _ -> {};
    fixture.advanceTime(2000);
    assertState("job", JobState.STOPPED);
  }

  @Test
  void runningAttemptIsWithdrawnBeforeTheStreamEnds() {
    fixture.submitJob("job", true, "a");
    fixture.pausedWorkerIds.add("worker-1");
    decideCheckpoint();
    fixture.endJob("job", JobOutcome.CANCELLED);

    fixture.advanceTime(2 * END_TIMEOUT_MILLIS);
    assertState("job", JobState.COMMITTING);
    assertThat(fixture.withdrawnPublishers).hasSize(1);
    fixture.coordinator.handleResponse(
        PublishResponse.newBuilder()
            .setPublisherId(fixture.withdrawnPublishers.getFirst().publisherId())
            .setFailure(FailureCodec.createFailure(ErrorCode.SERVICE_UNAVAILABLE, "not sent"))
            .build(),
        fixture.nowMillis);
    fixture.runCoordinator();

    assertState("job", JobState.CANCELLED);
  }

  @Test
  void failoverKeepsTheTimeOfAStopRequest() {
    fixture.submitJob("job", true, "a");
    failSteps(".* a", ErrorCode.SERVICE_UNAVAILABLE);
    decideCheckpoint();
    appendRecord(LogRecord.newBuilder().setIsStopRequested(true));
    fixture.advanceTime(CommitCoordinator.FINAL_PUBLICATION_TIMEOUT_MILLIS / 2);

    fixture.failOver();
    appendRecord(LogRecord.newBuilder().setLeader(LeaderDescriptor.newBuilder().setEpoch(2)));
    failSteps(".* a", ErrorCode.SERVICE_UNAVAILABLE);
    fixture.advanceTime(CommitCoordinator.FINAL_PUBLICATION_TIMEOUT_MILLIS / 2 + 1000);

    assertState("job", JobState.STOPPED);
  }

  @Test
  void sinkMayBeAheadOfACommitOnlyIfAnEarlierLeaderDecidedTheNext() {
    fixture.submitJob("job", true, "a");
    decideCheckpoint();
    decideCheckpoint();
    assertThat(createNextRequest().getMaxDecidedSequenceNumbersMap()).isEmpty();

    fixture.failOver();

    assertThat(createNextRequest().getMaxDecidedSequenceNumbersMap()).isEqualTo(Map.of(0, 2L));
  }

  private PublishRequest createNextRequest() {
    fixture.coordinator.updateJob(fixture.getJob("job"), 0);
    CommitCommand command = fixture.coordinator.advanceTime(0, _ -> true).getFirst();
    return PublishRequests.createRequest(
        fixture.context, ((CommitCommand.StartOperation) command).operation());
  }

  private void startPausedPublication() {
    fixture.submitJob("job", false, "a", "b");
    fixture.stepHook = _ -> fixture.pausedWorkerIds.addAll(List.of("worker-1", "worker-2"));
    fixture.commitBatchJob("job");
    fixture.stepHook = _ -> {};
    assertState("job", JobState.COMMITTING);
  }

  private void requestCancellation() {
    appendRecord(LogRecord.newBuilder().setIsCancelRequested(true));
  }

  private void appendRecord(LogRecord.Builder record) {
    fixture.context.log().appendRecord(record.setJobId("job"));
  }

  private void decideCheckpoint() {
    fixture.decideCheckpoint("job", StreamCheckpoint.newBuilder(), Garbage.getDefaultInstance());
  }

  private void failSteps(String stepPattern, ErrorCode code) {
    fixture.stepHook =
        step -> {
          if (step.matches(stepPattern)) {
            throw new KeelsonException(code, "injected");
          }
        };
  }

  private String getWaitCause(String jobId) {
    return fixture.coordinator.getWaitCauses(fixture.nowMillis).get(jobId);
  }

  private void assertState(String jobId, JobState expected) {
    assertThat(JobRecords.getState(fixture.getJob(jobId))).isEqualTo(expected);
  }
}
