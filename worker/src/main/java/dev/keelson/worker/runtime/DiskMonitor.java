package dev.keelson.worker.runtime;

import dev.keelson.protocol.control.DiskUsage;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the worker's disk, and reports each change of more than 1%. */
public final class DiskMonitor {
  private static final Logger logger = LoggerFactory.getLogger(DiskMonitor.class);
  private static final Duration INTERVAL = Duration.ofMillis(200);

  private final Path directory;
  private final LongSupplier outputBytes;
  private final Consumer<DiskUsage> listener;
  private final EventLoop diskLoop;

  // Only diskLoop accesses it.
  private @Nullable DiskUsage reportedUsage;

  /**
   * Starts the measurements. They and {@code listener} run on {@code diskLoop}, which may block.
   */
  public DiskMonitor(
      Path directory, LongSupplier outputBytes, EventLoop diskLoop, Consumer<DiskUsage> listener) {
    this.directory = directory;
    this.outputBytes = outputBytes;
    this.diskLoop = diskLoop;
    this.listener = listener;
    diskLoop.scheduleRepeatedly(INTERVAL, this::measureUsage);
  }

  /** Reports the next measurement even if it is unchanged, for a new leader. Thread-safe. */
  public void requestReport() {
    diskLoop.execute(() -> reportedUsage = null);
  }

  private void measureUsage() {
    File file = directory.toFile();
    long freeBytes = file.getUsableSpace();
    if (freeBytes == 0 && !file.exists()) {
      logger.debug("Cannot measure the free space of the missing directory {}", directory);
      return;
    }
    DiskUsage usage =
        DiskUsage.newBuilder()
            .setFreeBytes(freeBytes)
            .setOutputBytes(outputBytes.getAsLong())
            .build();
    long toleranceBytes = (freeBytes + usage.getOutputBytes()) / 100;
    if (reportedUsage == null
        || Math.abs(freeBytes - reportedUsage.getFreeBytes()) > toleranceBytes
        || Math.abs(usage.getOutputBytes() - reportedUsage.getOutputBytes()) > toleranceBytes) {
      reportedUsage = usage;
      listener.accept(usage);
    }
  }
}
