package dev.keelson.master.planning;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.ThreadMXBean;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call of a planner on a thread of its own, with the resources that it has used. */
final class PlanningAttempt<T> {
  /** A planner that allocates more may have touched much of its stack, so its thread ends. */
  private static final long MAX_REUSE_ALLOCATION_BYTES = 32 << 20;

  /** A planner polls at every node, and the check is a native call. */
  private static final int MAX_POLLS_PER_CHECK = 16;

  /** A planner that allocates more between two checks is checked at every poll. */
  private static final int MAX_BYTES_PER_CHECK = 64 << 10;

  private static final long PAUSE_NANOS = 500_000;
  private static final ThreadMXBean THREAD_COUNTERS =
      (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final PlannerThread thread = PlannerThread.acquireThread();
  private final long startCpuNanos = THREAD_COUNTERS.getThreadCpuTime(thread.threadId());
  private final long startAllocatedBytes =
      THREAD_COUNTERS.getThreadAllocatedBytes(thread.threadId());
  private final CountDownLatch end = new CountDownLatch(1);
  private final Supplier<T> planner;
  private final long startNanos = System.nanoTime();
  private final AtomicLong minHeapBytes;
  private final long maxUncheckedBytes;
  private volatile long checkedAllocationBytes;
  private volatile boolean isInterrupted;
  private volatile @Nullable RuntimeException abandonment;

  // Only the planner's thread accesses these.
  private int uncheckedPollCount;
  private int pollsPerCheck = 1;
  private long lastPollBytes;

  /**
   * The planner pauses once it has allocated {@code maxUncheckedBytes} since {@link
   * #recordHeapCheck}.
   */
  PlanningAttempt(Supplier<T> planner, long heapBytes, long maxUncheckedBytes) {
    this.maxUncheckedBytes = maxUncheckedBytes;
    minHeapBytes = new AtomicLong(heapBytes);
    this.planner = planner;
  }

  void startThread(PlanningSupervisor.Monitor monitor) {
    thread.startTask(
        monitor.prepareTask(this::runPlanner, error -> abandonment = error),
        this::waitForSupervisor);
  }

  /** Throws if the planner has stalled. */
  void checkAbandonment() {
    RuntimeException error = abandonment;
    if (error != null) {
      throw error;
    }
  }

  private void runPlanner() {
    try {
      result.complete(planner.get());
    } catch (StackOverflowError e) {
      result.completeExceptionally(
          new KeelsonException(ErrorCode.LIMIT_EXCEEDED, "The script is nested too deeply"));
    } catch (RuntimeException | Error e) {
      result.completeExceptionally(e);
    } finally {
      end.countDown();
    }
  }

  /** Returns whether the planner has ended within {@code timeout}. */
  boolean waitForEnd(Duration timeout) throws InterruptedException {
    return end.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Returns the result of a planner that has ended, or throws what it threw. */
  T getResult() {
    checkAbandonment();
    if (result.isCompletedExceptionally()) {
      Throwables.throwIfUnchecked(result.exceptionNow());
    }
    return result.resultNow();
  }

  void recordHeapCheck(long allocatedBytes) {
    checkedAllocationBytes = allocatedBytes;
  }

  void interruptThread() {
    isInterrupted = true;
    thread.interrupt();
  }

  /** Returns once the planner has ended. It repeats the interrupt, which a library may clear. */
  void stopThread() {
    if (result.state() == Future.State.SUCCESS
        && !isInterrupted
        && abandonment == null
        && !thread.isInterrupted()
        && getAllocatedBytes() <= MAX_REUSE_ALLOCATION_BYTES) {
      thread.releaseThread();
      return;
    }
    thread.retireThread();
    while (thread.isAlive()) {
      thread.interrupt();
      Uninterruptibles.joinUninterruptibly(thread, Duration.ofMillis(10));
    }
  }

  Duration getElapsedTime() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  Duration getCpuTime() {
    return Duration.ofNanos(THREAD_COUNTERS.getThreadCpuTime(thread.threadId()) - startCpuNanos);
  }

  long getAllocatedBytes() {
    return THREAD_COUNTERS.getThreadAllocatedBytes(thread.threadId()) - startAllocatedBytes;
  }

  /** The planner holds no more than it has allocated, and no more than the heap has grown by. */
  long estimateRetainedBytes(long heapBytes) {
    return Math.min(
        getAllocatedBytes(), heapBytes - minHeapBytes.accumulateAndGet(heapBytes, Math::min));
  }

  /** Keeps the planner from filling the heap while its supervisor gets no CPU time. */
  private void waitForSupervisor() {
    if (++uncheckedPollCount < pollsPerCheck) {
      return;
    }
    long allocatedBytes = THREAD_COUNTERS.getCurrentThreadAllocatedBytes() - startAllocatedBytes;
    pollsPerCheck =
        allocatedBytes - lastPollBytes < MAX_BYTES_PER_CHECK
            ? Math.min(pollsPerCheck + 1, MAX_POLLS_PER_CHECK)
            : 1;
    uncheckedPollCount = 0;
    lastPollBytes = allocatedBytes;
    while (allocatedBytes - checkedAllocationBytes > maxUncheckedBytes && !thread.isInterrupted()) {
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }
}
