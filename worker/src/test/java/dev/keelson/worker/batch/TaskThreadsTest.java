package dev.keelson.worker.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import dev.keelson.worker.runtime.EventLoop;
import dev.keelson.worker.runtime.JobClassLoaders;
import dev.keelson.worker.runtime.TaskThread;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.ToDoubleFunction;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TaskThreadsTest {
  private static final AttemptOutcome.Succeeded SUCCESS =
      new AttemptOutcome.Succeeded(AttemptResult.getDefaultInstance(), null, Map.of());

  private final EventLoop loop = new EventLoop("test");
  private final CompletableFuture<AttemptOutcome> outcome = new CompletableFuture<>();
  private final CompletableFuture<AttemptOutcome> lateOutcome = new CompletableFuture<>();

  @Test
  void abandonsRunThatIgnoresInterruptsAndPassesOnItsLateOutcome() throws Exception {
    Semaphore permit = new Semaphore(0);
    CompletableFuture<Thread> taskThread = new CompletableFuture<>();
    try (TaskThreads threads = new TaskThreads(loop, () -> false);
        loop) {
      startRun(
          threads,
          () -> {
            taskThread.complete(Thread.currentThread());
            permit.acquireUninterruptibly();
            return SUCCESS;
          });

      AttemptOutcome.Failed failed = (AttemptOutcome.Failed) outcome.get();
      assertThat(failed.failure().getCode()).isEqualTo("TASK_TIMEOUT");
      assertThat(failed.failure().getStackTrace()).contains("acquireUninterruptibly");
      assertThat(threads.getAbandonedCount()).isEqualTo(1);

      permit.release();
      assertThat(lateOutcome.get()).isEqualTo(SUCCESS);
      assertThat(threads.getAbandonedCount()).isZero();
      assertThat(taskThread.get().join(Duration.ofSeconds(30))).isTrue();
    }
  }

  @Test
  void countsNoTimeWithoutCpuTowardTheTimeout() throws Exception {
    // Without the lack of CPU time, the run would be interrupted at the sixth tick.
    CountDownLatch ticks = new CountDownLatch(7);
    ToDoubleFunction<TaskThread> cpuShareGauge =
        _ -> {
          ticks.countDown();
          return 0;
        };
    try (TaskThreads threads = new TaskThreads(loop, () -> false, cpuShareGauge);
        loop) {
      startRun(
          threads,
          () -> {
            Uninterruptibles.awaitUninterruptibly(ticks);
            assertThat(Thread.interrupted()).isFalse();
            return SUCCESS;
          });

      assertThat(outcome.get()).isEqualTo(SUCCESS);
    }
  }

  @Test
  void reportsErrorsAsFailures() throws Exception {
    try (TaskThreads threads = new TaskThreads(loop, () -> false);
        loop) {
      startRun(
          threads,
          () -> {
            throw new OutOfMemoryError("Java heap space");
          });

      assertThat(((AttemptOutcome.Failed) outcome.get()).failure().getCode())
          .isEqualTo("OUT_OF_MEMORY");
    }
  }

  @Test
  void endsThreadThatHasUsedTheJarsOfAJob(@TempDir Path directory) throws Exception {
    Path jar = directory.resolve("functions.jar");
    new JarOutputStream(Files.newOutputStream(jar), new Manifest()).close();
    JobClassLoaders loaders = new JobClassLoaders(new ObjectStores(Map.of()));
    CompletableFuture<Thread> taskThread = new CompletableFuture<>();
    try (TaskThreads threads = new TaskThreads(loop, () -> false);
        loop) {
      startRun(
          threads,
          () -> {
            taskThread.complete(Thread.currentThread());
            loaders.getClassLoader(
                "job-1", JobSettings.newBuilder().addJarUris(ObjectUris.toUri(jar)).build());
            return SUCCESS;
          });

      // An idle thread of the pool would end after 60 seconds.
      assertThat(taskThread.get().join(Duration.ofSeconds(30))).isTrue();
    } finally {
      loaders.removeJob("job-1");
    }
  }

  @Test
  void loadsNoJarOfAnEndedJob() {
    JobClassLoaders loaders = new JobClassLoaders(new ObjectStores(Map.of()));
    loaders.removeJob("job-1");

    assertThatThrownBy(
            () ->
                loaders.getClassLoader(
                    "job-1", JobSettings.newBuilder().addJarUris("file:///missing.jar").build()))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.CANCELLED);
  }

  private void startRun(TaskThreads threads, AttemptBody body) {
    loop.execute(
        () ->
            threads.startRun(
                body, Duration.ofMillis(300), outcome::complete, lateOutcome::complete));
  }
}
