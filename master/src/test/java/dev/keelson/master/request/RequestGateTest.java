package dev.keelson.master.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.commit.CommitFixture;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.state.RequestStore;
import dev.keelson.protocol.log.JobRecord;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests the retries of a client that sends no generation. */
class RequestGateTest {
  private static final String REQUEST_ID = "request";

  private CommitFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) {
    fixture = new CommitFixture(directory);
  }

  @Test
  void unknownOutcomeDoesNotFenceRetry() throws InterruptedException {
    runFailingAttempt(new RequestRefusedException(Reason.OUTCOME_UNKNOWN, "storage is down"));

    assertThat(runValidAttempt().getSubmission().getRequestId()).isEqualTo(REQUEST_ID);
  }

  /** The known issue rollout-10. The leader fails before it has sent the refusal. */
  @Test
  void loggedRefusalFencesRetryAtNextLeaderAlthoughItsResponseIsLost() {
    runFailingAttempt(new KeelsonException(ErrorCode.SINK_CONFLICT, "another job is writing"));
    fixture.failOver();

    assertThatThrownBy(this::runValidAttempt)
        .isInstanceOfSatisfying(
            RequestRefusedException.class,
            e -> assertThat(e.getReason()).isEqualTo(Reason.STALE_GENERATION));
  }

  private void runFailingAttempt(RuntimeException failure) {
    assertThatThrownBy(
            () ->
                runAttempt(
                    () -> {
                      throw failure;
                    }))
        .isSameAs(failure);
  }

  private JobRecord runValidAttempt() throws InterruptedException {
    return runAttempt(
        () -> {
          fixture.submitJob(REQUEST_ID, false, "table");
          return Optional.empty();
        });
  }

  private JobRecord runAttempt(RequestGate.JobCreator creator) throws InterruptedException {
    return new RequestGate(fixture.context)
        .runAttempt(REQUEST_ID, OptionalLong.of(RequestStore.UNKNOWN_GENERATION), creator);
  }
}
