package dev.keelson.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StallMonitorTest {
  private static final Duration TIMEOUT = Duration.ofMillis(320);
  private static final CompletableFuture<Boolean> INITIALIZER_RELEASE = new CompletableFuture<>();

  private final StallMonitor monitor = new StallMonitor(TIMEOUT, _ -> {});
  private final BlockingQueue<MonitoredOperation.Stall> stalls = new LinkedBlockingQueue<>();
  private final CompletableFuture<Boolean> release = new CompletableFuture<>();

  private static final class BlockedClass {
    static final boolean IS_INITIALIZED = INITIALIZER_RELEASE.join();
  }

  @AfterEach
  void closeMonitor() {
    release.complete(true);
    monitor.close();
  }

  @Test
  void reportsBlockedThreadOnceAndUntilItContinues() throws InterruptedException {
    startOperation(0, release::join);

    MonitoredOperation.Stall stall = takeStall();
    assertThat(stall.error()).hasMessage("The test has made no progress for 320 ms");
    assertThat(stall.threadStacks()).contains("CompletableFuture.join");
    assertThat(stall.isInSystemCall()).isFalse();
    assertNoStall();
    assertThat(monitor.findHangCause()).contains("The test");

    release.complete(true);
    for (int count = 0; count < 6000 && monitor.findHangCause().isPresent(); count++) {
      Thread.sleep(10);
    }
    assertThat(monitor.findHangCause()).isEmpty();
  }

  /** Such a thread is RUNNABLE. */
  @Test
  void reportsThreadThatWaitsForInitializationOfClass() throws InterruptedException {
    try {
      startOperation(0, () -> BlockedClass.IS_INITIALIZED);
      startOperation(0, () -> BlockedClass.IS_INITIALIZED);

      assertThat(takeStall().threadStacks() + takeStall().threadStacks()).contains("RUNNABLE");
    } finally {
      INITIALIZER_RELEASE.complete(true);
    }
  }

  @Test
  void reportsTaskThatNeverStarts() throws InterruptedException {
    var _ = monitor.createOperation("The test", 0, stalls::add).prepareTask(() -> {});

    assertThat(takeStall().threadStacks()).isEmpty();
  }

  @Test
  void doublesTimeoutFromSecondStall() throws InterruptedException {
    startOperation(1, release::join);
    assertThat(takeStall().error()).hasMessageEndingWith(" 320 ms");
    startOperation(2, release::join);
    assertThat(takeStall().error()).hasMessageEndingWith(" 640 ms");
  }

  @Test
  void toleratesWaitOfBackgroundTaskForServerButNotItsHang() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = new Socket(server.getInetAddress(), server.getLocalPort());
        Socket connection = server.accept()) {
      FutureTask<Integer> response = new FutureTask<>(client.getInputStream()::read);
      List<Runnable> tasks = List.of(response, release::join);
      startOperation(
          0,
          () ->
              BackgroundThreads.mapConcurrently(
                  "test",
                  2,
                  tasks,
                  task -> {
                    task.run();
                    return true;
                  }));
      assertNoStall();

      connection.getOutputStream().write(1);

      assertThat(takeStall().threadStacks()).contains("\"test\" WAITING");
    }
  }

  @Test
  void toleratesComputationAndWaitForOtherOperation() throws InterruptedException {
    startOperation(
        0,
        () -> {
          while (!release.isDone()) {
            Thread.onSpinWait();
          }
          return true;
        });
    startOperation(
        0,
        () -> {
          try (var _ = MonitoredOperation.awaitOtherOperation()) {
            return release.join();
          }
        });

    assertNoStall();
  }

  private void startOperation(int stallCount, Callable<?> body) {
    MonitoredOperation operation = monitor.createOperation("The test", stallCount, stalls::add);
    Thread.ofPlatform().daemon().start(operation.prepareTask(new FutureTask<>(body)));
  }

  private MonitoredOperation.Stall takeStall() throws InterruptedException {
    MonitoredOperation.Stall stall = stalls.poll(1, TimeUnit.MINUTES);
    assertThat(stall).isNotNull();
    return stall;
  }

  private void assertNoStall() throws InterruptedException {
    assertThat(stalls.poll(3 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)).isNull();
  }
}
