package dev.keelson.worker.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.worker.runtime.EventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StallDetectorTest {
  @Test
  void reportsAStallOnlyWhileTheEventLoopIsBlocked(@TempDir Path directory) throws Exception {
    CompletableFuture<Void> release = new CompletableFuture<>();
    try (EventLoop loop = new EventLoop("test-events");
        StallDetector detector = new StallDetector(loop, directory, Duration.ofMillis(100))) {
      loop.execute(release::join);
      try {
        waitForCause(detector, cause -> cause.contains("event loop"));
      } finally {
        release.complete(null);
      }

      waitForCause(detector, String::isEmpty);
    }
  }

  private static void waitForCause(StallDetector detector, Predicate<String> condition)
      throws InterruptedException {
    String cause = detector.getStallCause();
    for (int count = 0; count < 6_000 && !condition.test(cause); count++) {
      Thread.sleep(10);
      cause = detector.getStallCause();
    }
    assertThat(cause).matches(condition);
  }
}
