package dev.keelson.columnar;

import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * The process's pool of platform threads for tasks that mostly block. It has no limit, so each
 * caller bounds its own concurrency.
 *
 * <p>Keelson uses no virtual threads: they deadlock if all carriers wait for a class whose
 * initializer needs a monitor that passes to an unmounted thread. See journal/platform-threads.md.
 */
public final class BackgroundThreads {
  private static final String IDLE_THREAD_NAME = "background-idle";
  private static final long KEEP_ALIVE_SECONDS = 10;

  private static final Executor POOL = createPool();

  /** A new thread inherits its creator's nice value, which an unprivileged process cannot undo. */
  private static final Executor LOW_PRIORITY_POOL = createPool();

  private BackgroundThreads() {}

  /** Starts a part of the calling thread's {@link MonitoredOperation}. */
  public static void startTask(String threadName, Runnable task) {
    startDetachedTask(threadName, MonitoredOperation.inheritOperation(task));
  }

  /** Starts a task that the calling thread's operation does not wait for. */
  public static void startDetachedTask(String threadName, Runnable task) {
    boolean hasLowPriority = Thread.currentThread().getPriority() < Thread.NORM_PRIORITY;
    (hasLowPriority ? LOW_PRIORITY_POOL : POOL)
        .execute(
            () -> {
              Thread.currentThread().setName(threadName);
              try {
                task.run();
              } finally {
                Thread.currentThread().setName(IDLE_THREAD_NAME);
              }
            });
  }

  /** Returns an executor that calls {@link #startTask}, and whose tasks can be awaited together. */
  public static ExecutorService createExecutor(String threadName, int maxConcurrency) {
    return new BoundedExecutor(task -> startTask(threadName, task), maxConcurrency);
  }

  /** Returns the results in the order of {@code inputs}, or throws the first failure. */
  public static <T, R> List<R> mapConcurrently(
      String threadName, int maxConcurrency, List<T> inputs, Function<T, R> function) {
    if (inputs.size() <= 1) {
      return inputs.stream().map(function).toList();
    }
    // Closing the executor waits for running tasks, so none outlives this call.
    try (ExecutorService executor = createExecutor(threadName, maxConcurrency)) {
      List<Future<R>> futures =
          inputs.stream().map(input -> executor.submit(() -> function.apply(input))).toList();
      try {
        return futures.stream().map(BackgroundThreads::getResult).toList();
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** Waits for {@code future} and rethrows its failure. */
  public static <R> R getResult(Future<R> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new KeelsonException(ErrorCode.CANCELLED, "Interrupted during a storage request", e);
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case RuntimeException failure -> throw failure;
        case Error error -> throw error;
        case null, default -> throw new IllegalStateException(e);
      }
    }
  }

  private static Executor createPool() {
    return new ThreadPoolExecutor(
        0,
        Integer.MAX_VALUE,
        KEEP_ALIVE_SECONDS,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        BackgroundThreads::createThread);
  }

  /** A thread that inherited from a task would retain the classes of that task's job. */
  private static Thread createThread(Runnable worker) {
    Thread thread =
        Thread.ofPlatform()
            .name(IDLE_THREAD_NAME)
            .daemon()
            .inheritInheritableThreadLocals(false)
            .unstarted(worker);
    thread.setContextClassLoader(BackgroundThreads.class.getClassLoader());
    return thread;
  }
}
