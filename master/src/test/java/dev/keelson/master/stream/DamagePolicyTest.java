package dev.keelson.master.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.StreamCheckpoint;
import org.junit.jupiter.api.Test;

final class DamagePolicyTest {
  private final DamagePolicy policy = new DamagePolicy();

  @Test
  void restoresAtSecondFailureWhileTheFirstFileIsInUse() {
    assertThat(recordFailure("a.state", "a.state")).isTrue();
    assertThat(recordFailure("b.state", "b.state")).isTrue();
    assertThat(policy.needsRestore()).isFalse();

    // A task can read a file long after its restore.
    policy.recordProgress();

    assertThat(recordFailure("b.state", "b.state")).isTrue();
    assertThat(policy.takeCause().getMessage()).contains("b.state");
  }

  @Test
  void leavesOtherFailuresAndEndlessDamageToRestartPolicy() {
    assertThat(recordFailure("input.json", "a.state")).isFalse();
    for (int failureCount = 0; failureCount < 6; failureCount++) {
      assertThat(recordFailure("a.state", "a.state")).isTrue();
    }
    assertThat(recordFailure("a.state", "a.state")).isFalse();

    policy.recordProgress();

    assertThat(recordFailure("a.state", "a.state")).isTrue();
  }

  private boolean recordFailure(String missingUri, String stateUri) {
    StreamCheckpoint.Builder checkpoint = StreamCheckpoint.newBuilder();
    checkpoint.addOperatorsBuilder().addFilesBuilder().setUri(stateUri);
    return policy.recordFailure(
        FailureCodec.createFailure(ErrorCode.PATH_NOT_FOUND, missingUri + " does not exist"),
        checkpoint.build());
  }
}
