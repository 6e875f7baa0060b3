package dev.keelson.master.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.log.LatestToken;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import java.util.List;
import org.junit.jupiter.api.Test;

class UserStoreTest {
  private final ReplicatedState state = new ReplicatedState();

  private static UserIdentity createToken(long issueTimeMillis, String... roleNames) {
    return UserIdentity.newBuilder()
        .setName("ann")
        .addAllRoleNames(List.of(roleNames))
        .setIssueTimeMillis(issueTimeMillis)
        .build();
  }

  private void applyToken(UserIdentity token) {
    state.applyRecord(
        LogRecord.newBuilder()
            .setFormatVersion(ReplicatedState.FORMAT_VERSION)
            .setLatestToken(LatestToken.newBuilder().setUser(token))
            .build()
            .toByteString());
  }

  @Test
  void keepsRolesOfTheLatestSecondThroughASnapshot() {
    applyToken(createToken(1000, "a"));
    applyToken(createToken(3000, "c"));
    applyToken(createToken(2000, "d"));
    applyToken(createToken(3000, "b"));
    ReplicatedState restored = new ReplicatedState();

    restored.restoreSnapshot(state.createSnapshot());

    assertThat(restored.getUsers().findLatestToken("ann")).contains(createToken(3000, "b", "c"));
  }

  /** A leader of e39a200f clears the roles of a batch job's user, but not the issue time. */
  @Test
  void takesTokenFromSubmissionOfStreamJobOnly() {
    UserStore users = new UserStore();
    Submission.Builder streamJob =
        Submission.newBuilder().setIsStream(true).setUser(createToken(1000, "a"));
    Submission.Builder batchJob = Submission.newBuilder().setUser(createToken(2000));

    users.applyRecord(LogRecord.newBuilder().setSubmission(streamJob).build());
    users.applyRecord(LogRecord.newBuilder().setSubmission(batchJob).build());

    assertThat(users.findLatestToken("ann")).contains(createToken(1000, "a"));
  }

  @Test
  void deletesRolesAtATokenWithoutAnIssueTime() {
    applyToken(createToken(1000, "a"));

    applyToken(createToken(0, "b").toBuilder().clearIssueTimeMillis().build());

    assertThat(state.getUsers().findLatestToken("ann")).isEmpty();
  }
}
