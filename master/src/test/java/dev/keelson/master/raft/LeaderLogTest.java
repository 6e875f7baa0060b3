package dev.keelson.master.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class LeaderLogTest {
  private static final Duration LONG_DELAY = Duration.ofDays(1);

  private record Batch(List<String> records, CompletableFuture<Boolean> outcome) {}

  private final BlockingQueue<Batch> batches = new LinkedBlockingQueue<>();
  private final LeaderLog log =
      new LeaderLog(
          1,
          content -> {
            Batch batch =
                new Batch(
                    content.getRecordsList().stream().map(ByteString::toStringUtf8).toList(),
                    new CompletableFuture<>());
            batches.add(batch);
            return batch.outcome();
          });

  @Test
  void sendsDelayedRecordsInOrderWithTheNextImmediateRecord() {
    CompletableFuture<Void> first = appendRecord("a", LONG_DELAY);
    CompletableFuture<Void> confirmation = appendRecord("", LONG_DELAY);
    CompletableFuture<Void> second = appendRecord("b", LONG_DELAY);
    assertThat(batches).isEmpty();

    CompletableFuture<Void> third = appendRecord("c", Duration.ZERO);

    Batch batch = batches.remove();
    assertThat(batch.records()).containsExactly("a", "b", "c");
    assertThat(List.of(first, confirmation, second, third)).noneMatch(CompletableFuture::isDone);
    batch.outcome().complete(true);
    assertThat(CompletableFuture.allOf(first, confirmation, second, third)).isCompleted();
  }

  @Test
  void sendsDelayedRecordsAtTheEarliestDeadline() throws InterruptedException {
    var _ = appendRecord("a", LONG_DELAY);
    var _ = appendRecord("b", Duration.ofMillis(5));

    assertThat(batches.take().records()).containsExactly("a", "b");
  }

  @Test
  void delayedRecordDoesNotDelayARecordThatWaitsForTheBatchInFlight() {
    var _ = appendRecord("a", Duration.ZERO);
    var _ = appendRecord("b", Duration.ZERO);
    var _ = appendRecord("c", LONG_DELAY);

    batches.remove().outcome().complete(true);

    assertThat(batches.remove().records()).containsExactly("b", "c");
  }

  @Test
  void earlierBatchNeitherCompletesNorSendsADelayedConfirmation() {
    var _ = appendRecord("a", Duration.ZERO);
    CompletableFuture<Void> confirmation = appendRecord("", LONG_DELAY);

    batches.remove().outcome().complete(true);

    assertThat(confirmation).isNotDone();
    assertThat(batches).isEmpty();
  }

  @Test
  void failsDelayedRecordsWhenTheEpochEnds() {
    var _ = appendRecord("a", Duration.ZERO);
    CompletableFuture<Void> delayed = appendRecord("b", LONG_DELAY);

    batches.remove().outcome().complete(false);

    assertThat(delayed.exceptionNow()).isInstanceOf(LeadershipLostException.class);
    assertThat(batches).isEmpty();
  }

  private CompletableFuture<Void> appendRecord(String text, Duration maxDelay) {
    return log.append(ByteString.copyFromUtf8(text), maxDelay);
  }
}
