package dev.keelson.connectors.file.monitor;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link DirectoryScanner} on a thread of its own, so that slow or unreachable storage never
 * blocks the source task.
 */
final class ScannerThread implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScannerThread.class);
  private static final int QUEUE_CAPACITY = 4;

  /** Storage that gives no response for this long counts as unreachable. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(2);

  /** A known file takes under 1 KiB, and as much again during a scan or a restore. */
  private static final int HEAP_BYTES_PER_KNOWN_FILE = 3 << 10;

  private final MonitoredPath directory;
  private final BlockingQueue<ScanEvent> events = new ArrayBlockingQueue<>(QUEUE_CAPACITY);
  private final DirectoryScanner scanner;
  private final Thread thread;

  // Only the scanner's thread writes these.
  private volatile @Nullable RuntimeException failure;
  private volatile @Nullable String outageCause;
  private volatile long progressTimeNanos = System.nanoTime();

  /** Starts to scan at {@code checkpoint}. {@code clock} measures timeouts. */
  ScannerThread(MonitoredPath directory, Map<String, ByteString> checkpoint, InstantSource clock) {
    this.directory = directory;
    long maxKnownFileCount = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_KNOWN_FILE;
    scanner =
        new DirectoryScanner(directory, checkpoint, maxKnownFileCount, clock, this::queueEvent);
    thread = Thread.ofPlatform().daemon().name("directory-scanner").start(this::scanRepeatedly);
  }

  boolean hasEvents() {
    return !events.isEmpty();
  }

  Optional<ScanEvent> pollEvent(Duration timeout) {
    if (failure != null && events.isEmpty()) {
      throw failure;
    }
    try {
      return Optional.ofNullable(events.poll(timeout.toNanos(), TimeUnit.NANOSECONDS));
    } catch (InterruptedException e) {
      throw translateInterrupt(e);
    }
  }

  /**
   * Returns the text of the last listing that has not been polled; an estimate if it is compressed.
   */
  long getUnreadBytes() {
    return scanner.getUnreadBytes() + events.stream().mapToLong(ScanEvent::getTextBytes).sum();
  }

  /** Returns whether the next event is overdue by more than {@code timeout}. */
  boolean isStalled(Duration timeout) {
    return System.nanoTime() - progressTimeNanos > directory.interval().plus(timeout).toNanos();
  }

  Optional<String> findOutageCause() {
    if (outageCause == null
        && events.isEmpty()
        && isStalled(RESPONSE_TIMEOUT)
        && System.nanoTime() - scanner.getAccessTimeNanos() > RESPONSE_TIMEOUT.toNanos()) {
      return Optional.of(
          "%s has not responded for %d s".formatted(directory.uri(), RESPONSE_TIMEOUT.toSeconds()));
    }
    return Optional.ofNullable(outageCause);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void scanRepeatedly() {
    try {
      while (true) {
        try {
          scanner.scanDirectory();
        } catch (KeelsonException e) {
          if (e.getErrorCode() != ErrorCode.SERVICE_UNAVAILABLE) {
            throw e;
          }
          if (outageCause == null) {
            LOGGER.warn("{}; retrying every {}", e.getMessage(), directory.interval());
          }
          outageCause = e.getMessage();
        }
        Thread.sleep(directory.interval());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException e) {
      failure = e;
    } catch (OutOfMemoryError e) {
      failure = new KeelsonException(ErrorCode.OUT_OF_MEMORY, "Cannot read " + directory.uri(), e);
    }
  }

  private void queueEvent(ScanEvent event) {
    outageCause = null;
    try {
      events.put(event);
    } catch (InterruptedException e) {
      throw translateInterrupt(e);
    }
    progressTimeNanos = System.nanoTime();
  }

  private KeelsonException translateInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new KeelsonException(
        ErrorCode.CANCELLED, "Interrupted while reading " + directory.uri(), cause);
  }
}
