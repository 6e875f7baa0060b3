package dev.keelson.worker.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
final class ThreadPriorityTest {
  @Test
  void lowersOnlyItsOwnThread() throws Exception {
    int initialNiceValue = readNiceValue();
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      thread.submit(ThreadPriority::new).get().increaseNiceValue(10);

      assertThat(thread.submit(ThreadPriorityTest::readNiceValue).get())
          .isEqualTo(Math.min(19, initialNiceValue + 10));
    }
    assertThat(readNiceValue()).isEqualTo(initialNiceValue);
  }

  private static int readNiceValue() throws IOException {
    String status = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
