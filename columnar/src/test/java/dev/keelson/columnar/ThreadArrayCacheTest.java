package dev.keelson.columnar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ThreadArrayCacheTest {
  @Test
  @Timeout(60)
  void cachesOfIdleThreadsDoNotExhaustTheHeap() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx48m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                IdleThreads.class.getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Fills the caches of 200 threads with 512 KiB each. */
  static final class IdleThreads {
    private IdleThreads() {}

    public static void main(String[] arguments) throws InterruptedException {
      Semaphore filledCaches = new Semaphore(0);
      for (int index = 0; index < 200; index++) {
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  for (int count = 0; count < 16; count++) {
                    ArrayPool.LONGS.releaseArray(new long[RowBatch.TARGET_ROW_COUNT]);
                  }
                  filledCaches.release();
                  while (true) {
                    LockSupport.park();
                  }
                });
        filledCaches.acquire();
      }
    }
  }
}
