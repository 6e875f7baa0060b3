package dev.keelson.master.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.raft.PositionReport;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowDiskPolicyTest {
  private final SlowDiskPolicy policy = new SlowDiskPolicy();

  @ParameterizedTest
  @CsvSource({
    "3000, 5 5, true",
    "500, 5 5 5 900, true",
    "150, 1 1, false",
    "3000, 2000 2500, false",
    "3000, 5 3000, false",
    "3000, 5 5 900 900, false"
  })
  void resignsOnlyForMajorityOfMuchFasterFollowers(
      long leaderMillis, String followerMillis, boolean expectsResignation) {
    assertThat(
            IntStream.range(0, 20)
                .anyMatch(second -> checkDisks(leaderMillis, followerMillis, second)))
        .isEqualTo(expectsResignation);
  }

  @Test
  void toleratesRepeatedShortStalls() {
    for (int index = 0; index < 100; index++) {
      assertThat(checkDisks(index % 5 == 0 ? 2 : 2000, "2 2", index)).isFalse();
    }
  }

  private boolean checkDisks(long leaderMillis, String followerMillis, int second) {
    return policy.shouldLeaderResign(
        leaderMillis, () -> createReports(followerMillis), TimeUnit.SECONDS.toNanos(second));
  }

  private static List<CompletableFuture<PositionReport>> createReports(String syncMillis) {
    return Arrays.stream(syncMillis.split(" ", -1))
        .map(
            millis ->
                PositionReport.newBuilder()
                    .setIsCaughtUp(true)
                    .setHasOpenGate(true)
                    .setSyncMillis(Long.parseLong(millis))
                    .build())
        .map(CompletableFuture::completedFuture)
        .toList();
  }
}
