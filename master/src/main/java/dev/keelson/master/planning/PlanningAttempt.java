package dev.keelson.master.planning;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.ThreadMXBean;
import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** One call of a planner on a thread of its own, with the resources that it has used. */
final class PlanningAttempt<T> {
  // The planner recurses over the nesting of a script, which the lexer and ExpansionLimit bound.
  // Only the pages that a script touches are resident.
  private static final long STACK_BYTES = 128 << 20;
  private static final long PAUSE_NANOS = 500_000;
  private static final ThreadMXBean THREAD_COUNTERS =
      (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final Thread thread;
  private final long startNanos = System.nanoTime();
  private final AtomicLong minHeapBytes;
  private final long maxUncheckedBytes;
  private volatile long checkedAllocationBytes;

  /**
   * The planner pauses once it has allocated {@code maxUncheckedBytes} since {@link
   * #recordHeapCheck}.
   */
  PlanningAttempt(Supplier<T> planner, long heapBytes, long maxUncheckedBytes) {
    this.maxUncheckedBytes = maxUncheckedBytes;
    minHeapBytes = new AtomicLong(heapBytes);
    thread =
        new PlannerThread(
            () -> {
              try {
                result.complete(planner.get());
              } catch (StackOverflowError e) {
                result.completeExceptionally(
                    new KeelsonException(
                        ErrorCode.LIMIT_EXCEEDED, "The script is nested too deeply"));
              } catch (RuntimeException | Error e) {
                result.completeExceptionally(e);
              }
            });
  }

  void startThread() {
    thread.start();
  }

  /** Returns whether the planner has ended within {@code timeout}. */
  boolean waitForEnd(Duration timeout) throws InterruptedException {
    return thread.join(timeout);
  }

  /** Returns the result of a planner that has ended, or throws what it threw. */
  T getResult() {
    if (result.isCompletedExceptionally()) {
      Throwables.throwIfUnchecked(result.exceptionNow());
    }
    return result.resultNow();
  }

  void recordHeapCheck(long allocatedBytes) {
    checkedAllocationBytes = allocatedBytes;
  }

  void interruptThread() {
    thread.interrupt();
  }

  /** Returns once the planner has ended. It repeats the interrupt, which a library may clear. */
  void stopThread() {
    while (thread.isAlive()) {
      thread.interrupt();
      Uninterruptibles.joinUninterruptibly(thread, Duration.ofMillis(10));
    }
  }

  Duration getElapsedTime() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  Duration getCpuTime() {
    return Duration.ofNanos(THREAD_COUNTERS.getThreadCpuTime(thread.threadId()));
  }

  long getAllocatedBytes() {
    return THREAD_COUNTERS.getThreadAllocatedBytes(thread.threadId());
  }

  /** The planner holds no more than it has allocated, and no more than the heap has grown by. */
  long estimateRetainedBytes(long heapBytes) {
    return Math.min(
        getAllocatedBytes(), heapBytes - minHeapBytes.accumulateAndGet(heapBytes, Math::min));
  }

  /** Cannot fill the heap while its supervisor gets no CPU time. */
  private final class PlannerThread extends Thread implements Cancellation.SupervisedThread {
    PlannerThread(Runnable body) {
      super(null, body, "planner", STACK_BYTES);
      setName("planner-" + threadId());
      setDaemon(true);
    }

    @Override
    public void waitForSupervisor() {
      while (THREAD_COUNTERS.getCurrentThreadAllocatedBytes() - checkedAllocationBytes
              > maxUncheckedBytes
          && !isInterrupted()) {
        LockSupport.parkNanos(PAUSE_NANOS);
      }
    }
  }
}
