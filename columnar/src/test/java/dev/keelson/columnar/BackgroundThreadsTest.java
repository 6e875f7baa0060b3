package dev.keelson.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BackgroundThreadsTest {
  @Test
  void limitsConcurrencyAndAwaitsAllTasks() {
    AtomicInteger runningCount = new AtomicInteger();
    AtomicInteger maxRunningCount = new AtomicInteger();
    AtomicInteger finishedCount = new AtomicInteger();
    CountDownLatch firstTasksStarted = new CountDownLatch(3);

    try (ExecutorService executor = BackgroundThreads.createExecutor("test", 3)) {
      for (int index = 0; index < 1000; index++) {
        var _ =
            executor.submit(
                () -> {
                  maxRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
                  firstTasksStarted.countDown();
                  firstTasksStarted.await();
                  runningCount.decrementAndGet();
                  return finishedCount.incrementAndGet();
                });
      }
    }

    assertThat(maxRunningCount).hasValue(3);
    assertThat(finishedCount).hasValue(1000);
  }

  @Test
  void interruptsRunningTaskAndDropsQueuedTask() throws InterruptedException {
    CountDownLatch started = new CountDownLatch(1);
    Future<?> runningTask;
    try (ExecutorService executor = BackgroundThreads.createExecutor("test", 1)) {
      runningTask =
          executor.submit(
              () -> {
                started.countDown();
                new CountDownLatch(1).await();
                return null;
              });
      executor.execute(() -> {});
      started.await();

      assertThat(executor.shutdownNow()).hasSize(1);
    }

    assertThat(runningTask.exceptionNow()).isInstanceOf(InterruptedException.class);
  }
}
