package dev.keelson.worker.health;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the throughput of the worker's disk with writes that bypass the page cache. The reads
 * and writes of the worker's own tasks count toward it, so a busy disk is not a slow one.
 */
final class DiskProbe {
  private static final Logger logger = LoggerFactory.getLogger(DiskProbe.class);
  private static final int BLOCK_BYTES = 256 << 10;
  private static final int ALIGNMENT_BYTES = 4096;
  private static final int MAX_BLOCK_COUNT = 8;
  private static final Duration MAX_DURATION = Duration.ofMillis(500);

  private final Path file;
  private final Executor executor;
  private CompletableFuture<Boolean> writes = CompletableFuture.completedFuture(true);
  private final AtomicLong writtenBytes = new AtomicLong();

  DiskProbe(Path directory, Executor executor) {
    this.file = directory.resolve("disk-probe");
    this.executor = executor;
  }

  /** Blocks for a bounded time. Returns 0 if the file system refuses the writes. */
  double measureBytesPerSecond() {
    long startBytes = writtenBytes.get();
    long startProcessBytes = readProcessBytes();
    long startNanos = System.nanoTime();
    // A write of the previous probe may still be blocked.
    if (writes.isDone()) {
      writes =
          CompletableFuture.supplyAsync(
              () -> tryWriteBlocks(startNanos + MAX_DURATION.toNanos()), executor);
    }
    if (!writes
        .copy()
        .completeOnTimeout(true, MAX_DURATION.toNanos(), TimeUnit.NANOSECONDS)
        .join()) {
      return 0;
    }
    long byteCount =
        Math.max(writtenBytes.get() - startBytes, readProcessBytes() - startProcessBytes);
    return 1e9 * Math.max(BLOCK_BYTES, byteCount) / (System.nanoTime() - startNanos);
  }

  private boolean tryWriteBlocks(long deadlineNanos) {
    try (Arena arena = Arena.ofConfined();
        FileChannel channel =
            FileChannel.open(
                file,
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE,
                ExtendedOpenOption.DIRECT)) {
      ByteBuffer block = arena.allocate(BLOCK_BYTES, ALIGNMENT_BYTES).asByteBuffer();
      for (int count = 0;
          count < MAX_BLOCK_COUNT && System.nanoTime() - deadlineNanos < 0;
          count++) {
        writtenBytes.addAndGet(channel.write(block.clear()));
      }
      return true;
    } catch (IOException | UnsupportedOperationException e) {
      logger.debug("Cannot write {} without the page cache: {}", file, e.toString());
      return false;
    }
  }

  /** Returns the bytes that this process has read from and written to disks, or 0 outside Linux. */
  private static long readProcessBytes() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/io"))) {
      return lines
          .filter(line -> line.startsWith("read_bytes: ") || line.startsWith("write_bytes: "))
          .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
          .sum();
    } catch (IOException | UncheckedIOException _) {
      return 0;
    }
  }
}
