package dev.keelson.execution.stream.state;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MonitoredOperation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/** Runs, combines and awaits the concurrent steps of state stores. */
public final class Futures {
  /** Bounds the threads that all calls of {@link #runConcurrently} add to their callers. */
  private static final Semaphore HELPER_THREADS = new Semaphore(128);

  private Futures() {}

  /** Returns the results of {@code futures}, in order, once all are complete. */
  public static <T> CompletableFuture<List<T>> combineResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /**
   * Calls {@code step} for each index below {@code stepCount}, on at most {@code maxThreadCount}
   * threads including the calling one. After a failure, no further step starts.
   */
  static void runConcurrently(
      int stepCount, int maxThreadCount, Executor executor, IntConsumer step) {
    AtomicInteger nextIndex = new AtomicInteger();
    Runnable loop =
        () -> {
          try {
            for (int index; (index = nextIndex.getAndIncrement()) < stepCount; ) {
              step.accept(index);
            }
          } finally {
            nextIndex.set(stepCount);
          }
        };
    CompletableFuture<?> helpers = CompletableFuture.completedFuture(true);
    for (int threadCount = 1;
        threadCount < Math.min(stepCount, maxThreadCount) && HELPER_THREADS.tryAcquire();
        threadCount++) {
      helpers =
          CompletableFuture.allOf(
              helpers,
              CompletableFuture.runAsync(loop, executor)
                  .whenComplete((_, _) -> HELPER_THREADS.release()));
    }
    loop.run();
    awaitResult(helpers);
  }

  static <T> T awaitResult(CompletableFuture<T> future) {
    try (var _ = MonitoredOperation.awaitOtherOperation()) {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KeelsonException cause
          ? cause
          : new CompletionException(e.getCause());
    } catch (InterruptedException e) {
      throw createInterruptionError(e);
    }
  }

  static void acquirePermits(Semaphore semaphore, int permitCount) {
    try (var _ = MonitoredOperation.awaitOtherOperation()) {
      semaphore.acquire(permitCount);
    } catch (InterruptedException e) {
      throw createInterruptionError(e);
    }
  }

  private static KeelsonException createInterruptionError(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new KeelsonException(
        ErrorCode.CANCELLED, "Interrupted while waiting for a state file", cause);
  }
}
