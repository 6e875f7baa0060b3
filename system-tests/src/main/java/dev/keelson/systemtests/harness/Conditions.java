package dev.keelson.systemtests.harness;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for the state of a running cluster. */
public final class Conditions {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private Conditions() {}

  /** Polls {@code condition}, and fails with {@code description} if it does not become true. */
  public static void waitUntil(String description, BooleanSupplier condition)
      throws InterruptedException {
    waitUntil(description, TIMEOUT, condition);
  }

  public static void waitUntil(String description, Duration timeout, BooleanSupplier condition)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError(
            "Timed out after %d s waiting until %s".formatted(timeout.toSeconds(), description));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
