package dev.keelson.columnar;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Detects the {@link MonitoredOperation}s of a node that stop advancing, so that the leader can
 * start them again elsewhere under a new fencing token. Time is counted in checks, so a pause of
 * the whole process is not a stall. Thread-safe.
 */
public final class StallMonitor implements AutoCloseable {
  /** A replacement then finishes within 15 s, also on a worker that has not run it before. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(8);

  private static final int CHECKS_PER_TIMEOUT = 16;
  private static final long MAX_TIMEOUT_MILLIS = Duration.ofDays(1).toMillis();

  private final Set<MonitoredOperation> runningOperations = ConcurrentHashMap.newKeySet();
  private final Backoff timeouts;
  private final Consumer<MonitoredOperation.Stall> stallLogger;
  private final Thread thread;
  private volatile Optional<String> hangCause = Optional.empty();

  public StallMonitor(Duration timeout, Consumer<MonitoredOperation.Stall> stallLogger) {
    this.timeouts = new Backoff(timeout.toMillis(), MAX_TIMEOUT_MILLIS);
    this.stallLogger = stallLogger;
    Duration interval = timeout.dividedBy(CHECKS_PER_TIMEOUT);
    thread =
        Thread.ofPlatform().name("stall-monitor").daemon().start(() -> checkRepeatedly(interval));
  }

  /**
   * Creates an operation, which is monitored while it has a task.
   *
   * @param description starts the sentence "... has made no progress"
   * @param stallCount how often the operation's earlier attempts have stalled. From the second
   *     stall on, each doubles the timeout, so an operation that blocks everywhere still finishes.
   * @param stallHandler runs on the monitor's thread, and must not block
   */
  public MonitoredOperation createOperation(
      String description, int stallCount, Consumer<MonitoredOperation.Stall> stallHandler) {
    return new MonitoredOperation(
        runningOperations,
        description,
        timeouts.getDelayMillis(Math.max(0, stallCount - 1)),
        stall -> {
          stallHandler.accept(stall);
          // The log may be on a blocked disk.
          BackgroundThreads.startDetachedTask("stall-log", () -> stallLogger.accept(stall));
        });
  }

  /** Names a stalled operation whose threads are still blocked. */
  public Optional<String> findHangCause() {
    return hangCause;
  }

  private void checkRepeatedly(Duration interval) {
    try {
      while (true) {
        Thread.sleep(interval);
        runningOperations.forEach(operation -> operation.checkProgress(interval.toMillis()));
        hangCause =
            runningOperations.stream()
                .filter(MonitoredOperation::isHung)
                .map(MonitoredOperation::getDescription)
                .min(String::compareTo);
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
