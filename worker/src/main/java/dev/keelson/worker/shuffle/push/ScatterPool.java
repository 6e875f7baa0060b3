package dev.keelson.worker.shuffle.push;

import dev.keelson.columnar.MemoryBudget;
import dev.keelson.protocol.control.Subscription;
import dev.keelson.worker.runtime.TaskThread;
import dev.keelson.worker.shuffle.RecoveryThrottle;
import dev.keelson.worker.shuffle.SliceData;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The threads that write fetched blocks to runs, one per slot. Thread-safe. */
final class ScatterPool implements AutoCloseable {
  private static final long MIN_BUFFERED_BYTES = 512 << 10;
  private static final long MAX_BUFFERED_BYTES = 64 << 20;
  private static final long THREAD_IDLE_SECONDS = 60;

  private final ThreadPoolExecutor threads;
  // For the writes that are throttled, so that they do not delay the others.
  private final ThreadPoolExecutor recoveryThreads;
  private final long maxBufferedBytes;
  private final BooleanSupplier sharesCore;
  private final LongAdder busyNanos = new LongAdder();
  private volatile Set<String> activeJobIds = Set.of();

  /** Creates a pool whose threads yield the CPU to others while {@code sharesCore} holds. */
  ScatterPool(int threadCount, MemoryBudget budget, BooleanSupplier sharesCore) {
    this.threads = createThreads(threadCount);
    this.recoveryThreads = createThreads(threadCount);
    this.maxBufferedBytes =
        Math.clamp(
            budget.getSplitBufferBytes() / threadCount, MIN_BUFFERED_BYTES, MAX_BUFFERED_BYTES);
    this.sharesCore = sharesCore;
  }

  private static ThreadPoolExecutor createThreads(int threadCount) {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            THREAD_IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            body -> new TaskThread(body, "worker-scatter"),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  int getThreadCount() {
    return threads.getCorePoolSize();
  }

  /** Returns the total duration of the finished writes. */
  long getBusyNanos() {
    return busyNanos.sum();
  }

  void setActiveJobs(Set<String> jobIds) {
    if (!activeJobIds.equals(jobIds)) {
      activeJobIds = Set.copyOf(jobIds);
    }
  }

  /**
   * Appends {@code pieces} to the runs of {@code partition}, unless those have been released.
   *
   * @param progressListener runs after each block, and may throw to end the work
   */
  CompletableFuture<Void> writePieces(
      Subscription subscription,
      int partition,
      PartitionRuns runs,
      List<SliceData> pieces,
      Runnable progressListener) {
    Executor executor = subscription.getIsRecovery() ? recoveryThreads : threads;
    return CompletableFuture.runAsync(
        () -> {
          if (sharesCore.getAsBoolean()) {
            ((TaskThread) Thread.currentThread()).lowerPriority();
          }
          if (!runs.tryRetain()) {
            return;
          }
          long startNanos = System.nanoTime();
          RecoveryThrottle throttle =
              new RecoveryThrottle(
                  () -> delaysOtherJobs(subscription), System::nanoTime, LockSupport::parkNanos);
          try {
            new RunWriter(
                    runs,
                    subscription.getSubPartitioning(),
                    partition,
                    0,
                    runs.getSubPartitionCount(),
                    maxBufferedBytes)
                .writePieces(
                    pieces,
                    () -> {
                      throttle.pauseIfDue();
                      progressListener.run();
                    });
          } finally {
            runs.releaseRuns();
            busyNanos.add(System.nanoTime() - startNanos);
          }
        },
        executor);
  }

  private boolean delaysOtherJobs(Subscription subscription) {
    return subscription.getIsRecovery()
        && activeJobIds.stream().anyMatch(id -> !id.equals(subscription.getStage().getJobId()));
  }

  @Override
  public void close() {
    threads.close();
    recoveryThreads.close();
  }
}
