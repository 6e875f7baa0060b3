package dev.keelson.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BackgroundBudgetTest {
  private final BackgroundBudget budget = new BackgroundBudget(100);

  @Test
  void admitsAnotherReaderOnlyAfterAFrameIsSent() {
    assertThat(budget.tryAcquire("first", 60, 0)).isTrue();
    assertThat(budget.tryAcquire("second", 60, 0)).isTrue();
    assertThat(budget.tryAcquire("third", 1, 0)).isFalse();

    budget.releaseLease("first");

    assertThat(budget.tryAcquire("third", 1, 0)).isTrue();
  }

  @Test
  void expiresTheLeaseOfAPausedReader() {
    assertThat(budget.tryAcquire("paused", 100, 0)).isTrue();

    assertThat(budget.tryAcquire("healthy", 1, TimeUnit.MILLISECONDS.toNanos(400))).isFalse();
    assertThat(budget.tryAcquire("healthy", 1, TimeUnit.MILLISECONDS.toNanos(600))).isTrue();
  }
}
