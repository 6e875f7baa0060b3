package dev.keelson.master.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Measures how long the disk of the log takes to sync a small write. Thread-safe. */
final class SyncProbe implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final Path file;
  private final Thread thread =
      Thread.ofPlatform().name("raft-sync-probe").daemon().unstarted(this::syncRepeatedly);
  private volatile OptionalLong startNanos = OptionalLong.empty();
  private volatile OptionalLong lastDurationNanos = OptionalLong.empty();

  SyncProbe(Path directory) {
    file = directory.resolve("sync-probe");
  }

  void startProbes() {
    thread.start();
  }

  /**
   * Returns the duration of the last sync or of a longer pending one, or nothing after an error.
   */
  OptionalLong findSyncMillis() {
    long pendingNanos = startNanos.stream().map(start -> System.nanoTime() - start).sum();
    return lastDurationNanos.stream()
        .map(nanos -> TimeUnit.NANOSECONDS.toMillis(Math.max(nanos, pendingNanos)))
        .findAny();
  }

  private void syncRepeatedly() {
    try {
      while (true) {
        Thread.sleep(INTERVAL);
        lastDurationNanos = measureSync();
      }
    } catch (InterruptedException _) {
      // The master is closing.
    }
  }

  private OptionalLong measureSync() {
    long nowNanos = System.nanoTime();
    startNanos = OptionalLong.of(nowNanos);
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, nowNanos));
      channel.force(false);
      return OptionalLong.of(System.nanoTime() - nowNanos);
    } catch (IOException _) {
      // The log reports the errors of its disk.
      return OptionalLong.empty();
    } finally {
      startNanos = OptionalLong.empty();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
