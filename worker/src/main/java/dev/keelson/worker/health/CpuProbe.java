package dev.keelson.worker.health;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import java.util.zip.Deflater;

/**
 * Measures the rate at which each slot could compute if this process ran nothing else. Other
 * processes, a throttled container and a slow processor lower it. The worker's own threads lower it
 * only beside a load with a fixed share of the cores, such as interrupts or another cgroup.
 */
final class CpuProbe {

  private static final int BLOCK_BYTES = 16 << 10;
  private static final byte[] BLOCK = createBlock();
  private static final String ALLOWED_CPUS_PREFIX = "Cpus_allowed:";

  /**
   * One measurement.
   *
   * @param threadShare the share of a core that each thread of the probe got
   * @param processCoreCount the cores that the whole process used meanwhile
   * @param stolenShare the share of the cores' time that the hypervisor took
   */
  record Sample(
      double bytesPerCpuSecond, double threadShare, double processCoreCount, double stolenShare) {
    /**
     * Returns the share of a core that each of {@code threadCount} threads would get alone. All
     * runnable threads get {@code threadShare}, so the cores that this process did not use show how
     * many threads of other processes compete. Stolen time does not shrink with the threads, so it
     * is no such thread.
     */
    double getAvailableShare(int threadCount, int coreCount) {
      double usableShare = Math.max(threadShare, 1 - stolenShare);
      double foreignThreadCount =
          Math.max(
                  0,
                  usableShare * coreCount - Math.max(processCoreCount, threadCount * threadShare))
              / threadShare;
      return usableShare * Math.min(1, coreCount / (foreignThreadCount + threadCount));
    }

    /** Returns the process's runnable threads per core, without the probe's {@code threadCount}. */
    double getOwnThreadsPerCore(int threadCount, int coreCount) {
      return Math.max(0, processCoreCount / threadShare - threadCount) / coreCount;
    }
  }

  /** The fields of a {@code HealthReport} that this probe measures. */
  record Result(double bytesPerSecond, double ownThreadsPerCore, int coreCount) {}

  private final Executor executor;

  CpuProbe(Executor executor) {
    this.executor = executor;
  }

  /** Blocks for the measurement. */
  Result measureCpu(Duration duration) {
    BigInteger allowedCores = readAllowedCores();
    int coreCount = countCores(allowedCores);
    int threadCount = Math.min(coreCount, Runtime.getRuntime().availableProcessors());
    Sample sample = takeSample(threadCount, allowedCores, duration.toNanos());
    return new Result(
        sample.bytesPerCpuSecond() * sample.getAvailableShare(threadCount, coreCount),
        sample.getOwnThreadsPerCore(threadCount, coreCount),
        coreCount);
  }

  private Sample takeSample(int threadCount, BigInteger allowedCores, long durationNanos) {
    LongAdder byteCount = new LongAdder();
    LongAdder cpuNanos = new LongAdder();
    CpuTicks startTicks = CpuTicks.readTicks(allowedCores);
    long startPauseNanos = getCollectionNanos();
    long startProcessNanos = getProcessCpuNanos();
    long startNanos = System.nanoTime();
    Stream.generate(
            () ->
                CompletableFuture.runAsync(
                    () -> compressBlocks(startNanos + durationNanos, byteCount, cpuNanos),
                    executor))
        .limit(threadCount)
        .toList()
        .forEach(CompletableFuture::join);
    double wallNanos = (double) (System.nanoTime() - startNanos);
    double threadNanos = Math.max(1.0, (double) cpuNanos.sum() / threadCount);
    // The probe's threads are not runnable during a garbage collection.
    double runnableNanos =
        Math.max(threadNanos, wallNanos - (getCollectionNanos() - startPauseNanos));
    return new Sample(
        1e9 * byteCount.sum() / threadCount / threadNanos,
        threadNanos / runnableNanos,
        (getProcessCpuNanos() - startProcessNanos) / wallNanos,
        CpuTicks.readTicks(allowedCores).getStolenShareSince(startTicks));
  }

  /** The work is native code, so its speed does not depend on what the JIT has compiled. */
  private static void compressBlocks(long deadlineNanos, LongAdder byteCount, LongAdder cpuNanos) {
    try (Arena arena = Arena.ofConfined();
        Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      ByteBuffer input = arena.allocate(BLOCK_BYTES).asByteBuffer().put(BLOCK);
      ByteBuffer output = arena.allocate(2 * BLOCK_BYTES).asByteBuffer();
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      do {
        deflater.reset();
        deflater.setInput(input.clear());
        deflater.finish();
        var _ = deflater.deflate(output.clear());
        byteCount.add(BLOCK_BYTES);
      } while (System.nanoTime() - deadlineNanos < 0);
      cpuNanos.add(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
    }
  }

  private static byte[] createBlock() {
    byte[] block = new byte[BLOCK_BYTES];
    new SplittableRandom(0).nextBytes(block);
    return block;
  }

  private static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().map(Duration::toNanos).orElse(0L);
  }

  private static long getCollectionNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum());
  }

  /**
   * Returns the cores that the process may use. The JVM reports at most the worker's slots, so the
   * launcher passes the container's limit in a property. The affinity can change at any time.
   */
  private static int countCores(BigInteger allowedCores) {
    int coreCount =
        Integer.getInteger(
            HealthProber.CORE_COUNT_PROPERTY, Runtime.getRuntime().availableProcessors());
    return allowedCores.signum() == 0 ? coreCount : Math.min(coreCount, allowedCores.bitCount());
  }

  /** Returns the affinity mask of the process, or 0 outside Linux. */
  private static BigInteger readAllowedCores() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
      return lines
          .filter(line -> line.startsWith(ALLOWED_CPUS_PREFIX))
          .map(line -> line.substring(ALLOWED_CPUS_PREFIX.length()).strip().replace(",", ""))
          .map(mask -> new BigInteger(mask, 16))
          .findFirst()
          .orElse(BigInteger.ZERO);
    } catch (IOException _) {
      return BigInteger.ZERO;
    }
  }
}
