package dev.keelson.columnar;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Decides when a set of loops on vectors may be used. Until the optimizing compiler has compiled
 * them, the Vector API allocates for each operation and is far slower than scalar code. So a
 * background thread calls them on a few values until they no longer allocate; see
 * journal/shuffle-speed.md.
 */
public final class VectorWarmUp {
  /** False in small workers, which run without the optimizing compiler. */
  static final boolean HAS_VECTORIZING_COMPILER =
      !System.getProperty("java.vm.info", "").matches(".*(emulated-client|interpreted).*");

  private static final int MAX_ROUND_COUNT = 3000;
  private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** The compiler drops a queued method that has not run for 50 ms. */
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(250);

  /** An idle process starts the warm-up after this fraction of {@link #breakEvenValueCount}. */
  private static final double IDLE_START_FRACTION = 0.25;

  private final long breakEvenValueCount;
  private final int minVectorBitCount;
  private final Supplier<Runnable> sampleCallFactory;
  private final AtomicBoolean hasStarted = new AtomicBoolean();
  private volatile boolean isCompiled;

  // Not synchronized, since a lost update only delays the warm-up.
  private long scalarValueCount;

  /**
   * Creates a warm-up that has not started.
   *
   * @param breakEvenValueCount the number of values on which the vector loops save as much time as
   *     the warm-up costs, which is up to a CPU-second. A busy process starts it after that many.
   * @param sampleCallFactory creates a call that takes every branch of the loops, because the first
   *     use of another branch would discard their compiled code
   */
  public VectorWarmUp(
      long breakEvenValueCount, int minVectorBitCount, Supplier<Runnable> sampleCallFactory) {
    this.breakEvenValueCount = breakEvenValueCount;
    this.minVectorBitCount = minVectorBitCount;
    this.sampleCallFactory = sampleCallFactory;
  }

  /** Returns whether the vector loops are compiled, and counts the values that wait for that. */
  public boolean isReady(int valueCount) {
    if (isCompiled) {
      return true;
    }
    if (scalarValueCount < breakEvenValueCount
        && (scalarValueCount += valueCount) > IDLE_START_FRACTION * breakEvenValueCount
        && !hasStarted.get()
        && !hasStarted.getAndSet(true)) {
      Thread.ofPlatform().daemon().name("vector-warm-up").start(this::runRounds);
    }
    return false;
  }

  /** Enables the vector loops whether or not they are compiled, or disables them. For tests. */
  public void setReady(boolean isReady) {
    isCompiled = isReady && VectorModule.tryLoadModule();
  }

  /** The warm-up would cost a running job more than that job gains, unless it is a long one. */
  private void waitUntilIdle() {
    Duration cpuTime = getProcessCpuTime();
    Duration previousCpuTime;
    do {
      previousCpuTime = cpuTime;
      LockSupport.parkNanos(IDLE_POLL_INTERVAL.toNanos());
      cpuTime = getProcessCpuTime();
    } while (cpuTime.minus(previousCpuTime).compareTo(IDLE_POLL_INTERVAL.dividedBy(8)) > 0
        && scalarValueCount < breakEvenValueCount);
  }

  private static Duration getProcessCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }

  private void runRounds() {
    if (!HAS_VECTORIZING_COMPILER) {
      return;
    }
    waitUntilIdle();
    if (!VectorModule.tryLoadModule()
        || VectorBitPacking.getPreferredBitCount() < minVectorBitCount
        || !(ManagementFactory.getThreadMXBean() instanceof ThreadMXBean threads)) {
      return;
    }
    Runnable sampleCall = sampleCallFactory.get();
    for (int round = 0; round < MAX_ROUND_COUNT && !isCompiled; round++) {
      long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
      long endNanos = System.nanoTime() + ROUND_NANOS;
      do {
        sampleCall.run();
      } while (System.nanoTime() - endNanos < 0);
      isCompiled = threads.getCurrentThreadAllocatedBytes() == allocatedBytes;
      LockSupport.parkNanos(ROUND_INTERVAL_NANOS);
    }
  }
}
