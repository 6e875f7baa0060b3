package dev.keelson.columnar;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Decides when {@link VectorBitPacking} may be used. Until the optimizing compiler has compiled it,
 * the Vector API allocates for each operation and is far slower than scalar code. So a background
 * thread calls it on a few values until it no longer allocates; see journal/shuffle-speed.md.
 */
final class VectorWarmUp {
  /** False in small workers, which run without the optimizing compiler. */
  static final boolean HAS_VECTORIZING_COMPILER =
      !System.getProperty("java.vm.info", "").matches(".*(emulated-client|interpreted).*");

  private static final int MAX_ROUND_COUNT = 3000;
  private static final int CALLS_PER_ROUND = 200;
  private static final int VALUE_COUNT = 16;

  /** The compiler drops a queued method that has not run for 50 ms. */
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** The warm-up costs about a CPU-second, which a process with only small jobs never gets back. */
  private static final long MIN_SCALAR_VALUE_COUNT = 250_000_000;

  private static final AtomicBoolean hasStarted = new AtomicBoolean();
  private static volatile boolean isCompiled;

  // Not synchronized, since a lost update only delays the warm-up.
  private static long scalarValueCount;

  private VectorWarmUp() {}

  /** Returns whether the vector loops are compiled, and counts the values that wait for that. */
  static boolean isReady(int valueCount) {
    if (isCompiled) {
      return true;
    }
    if (!hasStarted.get()
        && (scalarValueCount += valueCount) > MIN_SCALAR_VALUE_COUNT
        && !hasStarted.getAndSet(true)) {
      Thread.ofPlatform().daemon().name("vector-warm-up").start(VectorWarmUp::runRounds);
    }
    return false;
  }

  private static void runRounds() {
    if (ModuleLayer.boot().findModule("jdk.incubator.vector").isEmpty()
        || !HAS_VECTORIZING_COMPILER
        || !VectorBitPacking.isSupported()
        || !(ManagementFactory.getThreadMXBean() instanceof ThreadMXBean threads)) {
      return;
    }
    long[] values = new long[VALUE_COUNT];
    byte[] bytes = new byte[4 * BitPacking.PADDING_BYTES];
    boolean[] flags = new boolean[Long.SIZE];
    for (int round = 0; round < MAX_ROUND_COUNT && !isCompiled; round++) {
      long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
      for (int call = 0; call < CALLS_PER_ROUND; call++) {
        callLoops(values, bytes, flags);
      }
      isCompiled = threads.getCurrentThreadAllocatedBytes() == allocatedBytes;
      LockSupport.parkNanos(ROUND_INTERVAL_NANOS);
    }
  }

  private static void callLoops(long[] values, byte[] bytes, boolean[] flags) {
    VectorBitPacking.findRange(values, 0, VALUE_COUNT, values);
    VectorBitPacking.packLongs(values, 0, VALUE_COUNT, 0, 3, bytes, 0);
    VectorBitPacking.packLongs(values, 0, VALUE_COUNT, 0, 20, bytes, 0);
    VectorBitPacking.unpackLongs(bytes, 0, 0, 20, values, 0, VALUE_COUNT);
    VectorBitPacking.unpackFlags(VectorBitPacking.packFlags(flags, 0), flags, 0);
  }
}
