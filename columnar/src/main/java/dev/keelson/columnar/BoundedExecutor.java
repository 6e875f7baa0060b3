package dev.keelson.columnar;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs at most {@code maxConcurrency} tasks at a time on the threads of a shared pool. Unlike a
 * pool of its own, it starts no thread while the shared pool has an idle one.
 */
final class BoundedExecutor extends AbstractExecutorService {
  private final Executor pool;
  private final int maxConcurrency;
  private final Queue<Runnable> queuedTasks = new ArrayDeque<>();

  // Invariant: a thread is here only while it runs a task of this executor, so shutdownNow cannot
  // interrupt the pool's other users.
  private final Set<Thread> runningThreads = new HashSet<>();
  private int runnerCount;
  private boolean isShutdown;

  BoundedExecutor(Executor pool, int maxConcurrency) {
    this.pool = pool;
    this.maxConcurrency = maxConcurrency;
  }

  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      if (isShutdown) {
        throw new RejectedExecutionException("The executor is shut down");
      }
      queuedTasks.add(task);
      if (runnerCount == maxConcurrency) {
        return;
      }
      runnerCount++;
    }
    try {
      pool.execute(this::runQueuedTasks);
    } catch (RuntimeException | Error e) {
      removeRunner();
      throw e;
    }
  }

  private void runQueuedTasks() {
    for (Runnable task = takeTask(); task != null; task = takeTask()) {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
      }
    }
  }

  private synchronized @Nullable Runnable takeTask() {
    // Clears an interrupt that was meant for the previous task.
    var _ = Thread.interrupted();
    Runnable task = queuedTasks.poll();
    if (task == null) {
      runningThreads.remove(Thread.currentThread());
      removeRunner();
    } else {
      runningThreads.add(Thread.currentThread());
    }
    return task;
  }

  private synchronized void removeRunner() {
    runnerCount--;
    notifyAll();
  }

  @Override
  public synchronized void shutdown() {
    isShutdown = true;
    notifyAll();
  }

  @Override
  public synchronized List<Runnable> shutdownNow() {
    shutdown();
    List<Runnable> unstartedTasks = List.copyOf(queuedTasks);
    queuedTasks.clear();
    runningThreads.forEach(Thread::interrupt);
    return unstartedTasks;
  }

  @Override
  public synchronized boolean isShutdown() {
    return isShutdown;
  }

  @Override
  public synchronized boolean isTerminated() {
    return isShutdown && runnerCount == 0;
  }

  @Override
  public synchronized boolean awaitTermination(long timeout, TimeUnit unit)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!isTerminated()) {
      long remainingNanos = unit.toNanos(timeout) - (System.nanoTime() - startNanos);
      if (remainingNanos <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    return true;
  }
}
