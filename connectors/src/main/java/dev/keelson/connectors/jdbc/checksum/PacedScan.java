package dev.keelson.connectors.jdbc.checksum;

import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.columnar.KeelsonException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a table scan in the background, for as long as one thread keeps polling its result. */
public final class PacedScan {
  private static final Logger LOGGER = LoggerFactory.getLogger(PacedScan.class);
  private static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  /** Limits the scans to 1% of the time. */
  private static final int INTERVAL_PER_SCAN_DURATION = 100;

  private final Supplier<Optional<String>> scan;
  private volatile Optional<String> warning = Optional.empty();
  private volatile long nextScanNanos = System.nanoTime() + MIN_INTERVAL_NANOS;
  private volatile boolean isScanning;

  /** {@code scan} returns a warning if the table has changed. */
  public PacedScan(Supplier<Optional<String>> scan) {
    this.scan = scan;
  }

  /** Starts a scan if one is due, and returns the result of the last one that has succeeded. */
  public Optional<String> pollWarning() {
    if (!isScanning && System.nanoTime() - nextScanNanos >= 0) {
      isScanning = true;
      BackgroundThreads.startDetachedTask("postgres-checksum-scan", this::runScan);
    }
    return warning;
  }

  public boolean hasWarning() {
    return warning.isPresent();
  }

  private void runScan() {
    long startNanos = System.nanoTime();
    try {
      warning = scan.get();
    } catch (KeelsonException e) {
      LOGGER.warn("A checksum scan has failed, and will be repeated: {}", e.getMessage());
    } finally {
      long endNanos = System.nanoTime();
      nextScanNanos =
          endNanos
              + Math.max(MIN_INTERVAL_NANOS, INTERVAL_PER_SCAN_DURATION * (endNanos - startNanos));
      isScanning = false;
    }
  }
}
