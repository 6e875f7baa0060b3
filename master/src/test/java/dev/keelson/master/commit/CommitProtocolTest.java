package dev.keelson.master.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.JobState;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.state.JobRecords;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Garbage;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.LogRecord;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(30)
class CommitProtocolTest {
  // Two verifications, then before and after each of: decision, two fences, two publications, end.
  private static final int BATCH_STEP_COUNT = 14;
  private static final int LAST_UNDECIDED_BATCH_STEP = 2;
  // Before and after each of: two fences, and twice two publications and their record.
  private static final int STREAM_STEP_COUNT = 16;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private CommitFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) {
    fixture = new CommitFixture(directory);
  }

  @AfterEach
  void stopThreads() {
    threads.shutdownNow();
  }

  static IntStream listBatchSteps() {
    return IntStream.range(0, BATCH_STEP_COUNT);
  }

  static IntStream listStreamSteps() {
    return IntStream.range(0, STREAM_STEP_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listBatchSteps")
  void nextLeaderCompletesABatchCommitThatCrashedAtAnyStep(int stepIndex) throws Exception {
    fixture.submitJob("job", false, "a", "b");
    fixture.crashAtStep(stepIndex);
    assertThatThrownBy(() -> fixture.commitBatchJob("job"))
        .isInstanceOf(LeadershipLostException.class);

    fixture.failOver();
    if (stepIndex <= LAST_UNDECIDED_BATCH_STEP) {
      assertState("job", JobState.RUNNING);
      assertWrites(List.of());
      fixture.commitBatchJob("job");
    } else {
      fixture.publishCommits("job");
    }

    assertState("job", JobState.SUCCEEDED);
    assertWrites(List.of("job"));
  }

  @ParameterizedTest
  @MethodSource("listStreamSteps")
  void nextLeaderPublishesTheDecidedCheckpointsOfACancelledStreamInOrder(int stepIndex)
      throws Exception {
    fixture.submitJob("job", true, "a", "b");
    decideCheckpoint();
    decideCheckpoint();
    fixture.endJob("job", JobOutcome.CANCELLED);
    decideCheckpoint();
    assertState("job", JobState.COMMITTING);
    fixture.crashAtStep(stepIndex);
    assertThatThrownBy(() -> fixture.publishCommits("job"))
        .isInstanceOf(LeadershipLostException.class);

    fixture.failOver();
    fixture.publishCommits("job");

    assertState("job", JobState.CANCELLED);
    assertWrites(List.of("1", "2"));
  }

  @ParameterizedTest
  @MethodSource("listBatchSteps")
  void cancellationAtAnyStepLeavesAllOutputsOrNone(int stepIndex) throws Exception {
    fixture.submitJob("job", false, "a", "b");
    AtomicInteger stepCount = new AtomicInteger();
    fixture.stepHook =
        _ -> {
          if (stepCount.getAndIncrement() == stepIndex) {
            fixture.endJob("job", JobOutcome.CANCELLED);
          }
        };

    fixture.commitBatchJob("job");

    boolean isCancelled = stepIndex <= LAST_UNDECIDED_BATCH_STEP;
    assertState("job", isCancelled ? JobState.CANCELLED : JobState.SUCCEEDED);
    assertWrites(isCancelled ? List.of() : List.of("job"));
  }

  @Test
  void lostReplyIsRetriedAndAppliesOnce() throws Exception {
    fixture.submitJob("job", false, "a", "b");
    AtomicBoolean isReplyLost = new AtomicBoolean();
    fixture.stepHook =
        step -> {
          if (step.equals("after publish a") && !isReplyLost.getAndSet(true)) {
            throw new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, "no reply");
          }
        };

    fixture.commitBatchJob("job");

    assertWrites(List.of("job"));
    assertThat(fixture.getJob("job").getEventsList())
        .anyMatch(event -> event.getMessage().contains("no reply"));
  }

  @Test
  void refusalBeforeTheDecisionChangesNoTable() {
    fixture.submitJob("job", false, "a", "b");
    refuseStep("verify b");

    assertThatThrownBy(() -> fixture.commitBatchJob("job")).hasMessage("refused");

    assertState("job", JobState.RUNNING);
    assertWrites(List.of());
  }

  @Test
  void refusalAfterTheDecisionHoldsBackReadersAndLaterWritersUntilTheJobIsResolved()
      throws Exception {
    fixture.submitJob("first", false, "a", "b");
    fixture.submitJob("second", false, "a");
    fixture.submitJob("unrelated", false, "c");
    refuseStep("before publish b");

    Future<Void> first = threads.submit(() -> fixture.commitBatchJob("first"));
    assertThat(waitForCause("first"))
        .isEqualTo("Publishing to table b failed and is being retried: refused");
    Future<Void> second = threads.submit(() -> fixture.commitBatchJob("second"));
    assertThat(waitForCause("second"))
        .isEqualTo("Job first has an earlier commit to the same table");
    fixture.commitBatchJob("unrelated");
    assertState("first", JobState.COMMITTING);
    try (ReadIsolation.ReadSession session = fixture.readIsolation.openSession()) {
      session.beginRead("file:///ab/_delta_log");
      assertThatThrownBy(() -> session.beginRead("file:///a/_delta_log"))
          .hasMessageContaining("job first has not finished publishing");
    }

    fixture
        .context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setJobId("first")
                .setResolution(FailureCodec.createFailure(ErrorCode.SINK_CONFLICT, "given up")));
    first.get();
    second.get();

    assertState("first", JobState.FAILED);
    assertThat(fixture.getTable("a").writes).containsExactly("first", "second");
    assertThat(fixture.context.waitCauses().listCauses("first")).isEmpty();
  }

  @Test
  void publicationWaitsForAReaderThatHasPinnedOneOfItsTables() throws Exception {
    fixture.submitJob("job", false, "a", "b");
    Future<Void> commit;
    try (ReadIsolation.ReadSession session = fixture.readIsolation.openSession()) {
      session.beginRead("file:///a/_delta_log");
      commit = threads.submit(() -> fixture.commitBatchJob("job"));
      assertThat(waitForCause("job")).contains("pinning");

      session.beginRead("file:///b/_delta_log");
      assertWrites(List.of());
    }

    commit.get();
    assertWrites(List.of("job"));
  }

  @Test
  void inheritedCommitsToOneTableArePublishedInLogOrder() throws Exception {
    fixture.submitJob("batch", false, "a");
    fixture.submitJob("job", true, "a");
    decideCheckpoint();
    fixture.endJob("job", JobOutcome.STOPPED);
    fixture.crashAtStep(2);
    assertThatThrownBy(() -> fixture.commitBatchJob("batch"))
        .isInstanceOf(LeadershipLostException.class);
    fixture.failOver();

    Future<Void> batch = threads.submit(() -> fixture.publishCommits("batch"));
    assertThat(waitForCause("batch")).contains("earlier commit");
    fixture.publishCommits("job");
    batch.get();

    assertThat(fixture.getTable("a").writes).containsExactly("1", "batch");
  }

  private void decideCheckpoint() {
    fixture.decideCheckpoint("job", StreamCheckpoint.newBuilder(), Garbage.getDefaultInstance());
  }

  private void refuseStep(String refusedStep) {
    fixture.stepHook =
        step -> {
          if (step.equals(refusedStep)) {
            throw new KeelsonException(ErrorCode.ACCESS_DENIED, "refused");
          }
        };
  }

  private String waitForCause(String jobId) throws InterruptedException {
    List<String> causes = List.of();
    while (causes.isEmpty()) {
      Thread.sleep(2);
      causes = fixture.context.waitCauses().listCauses(jobId);
    }
    return causes.getFirst();
  }

  private void assertState(String jobId, JobState expected) {
    assertThat(JobRecords.getState(fixture.getJob(jobId))).isEqualTo(expected);
  }

  private void assertWrites(List<String> expected) {
    assertThat(fixture.getTable("a").writes).isEqualTo(expected);
    assertThat(fixture.getTable("b").writes).isEqualTo(expected);
  }
}
