package dev.keelson.worker.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EventLoopTest {
  /** Runs in a child process, because the loop halts it. */
  static final class FailingTimer {
    public static void main(String[] arguments) throws InterruptedException {
      new EventLoop("test")
          .scheduleRepeatedly(
              Duration.ofMillis(1),
              () -> {
                throw new NoClassDefFoundError("Missing");
              });
      Thread.sleep(Duration.ofSeconds(30));
    }
  }

  @Test
  void haltsTheProcessAfterAnErrorInATimer() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                FailingTimer.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(process.getInputStream().readAllBytes())
        .asString(StandardCharsets.UTF_8)
        .contains("NoClassDefFoundError: Missing");
    assertThat(process.waitFor()).isEqualTo(70);
  }

  @Test
  void repeatsATimerAfterAnException() throws InterruptedException {
    CountDownLatch remainingRuns = new CountDownLatch(2);
    try (EventLoop loop = new EventLoop("test")) {
      loop.scheduleRepeatedly(
          Duration.ofMillis(20),
          () -> {
            remainingRuns.countDown();
            throw new IllegalStateException("Expected by the test");
          });

      assertThat(remainingRuns.await(30, TimeUnit.SECONDS)).isTrue();
    }
  }
}
