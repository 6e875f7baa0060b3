package dev.keelson.worker.control;

import dev.keelson.columnar.ThreadActivity;
import dev.keelson.worker.runtime.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that the worker cannot carry out commands although its process runs: its event loop, an
 * I/O thread or its disk is blocked. Time is counted in checks, so a pause of the whole process is
 * not a stall.
 */
public final class StallDetector implements AutoCloseable {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);

  private static final Logger logger = LoggerFactory.getLogger(StallDetector.class);
  private static final int PROBES_PER_TIMEOUT = 5;
  private static final int CHECKS_PER_PROBE = 4;

  /** A thread that does not even run is stalled sooner than a loop that is busy with one event. */
  private static final int MAX_INACTIVE_CHECK_COUNT = 6;

  /** An event that runs repeatedly on a loop, which is stalled if it starts no further event. */
  private static final class Probe {
    private final EventLoop loop;
    private final Runnable event;
    private final String stallCause;
    private long eventCount = -1;
    private int failedCheckCount;

    Probe(EventLoop loop, Runnable event, String stallCause) {
      this.loop = loop;
      this.event = event;
      this.stallCause = stallCause;
    }

    /** Returns whether the loop is stalled. */
    boolean checkProgress() {
      long currentCount = loop.getStartedEventCount();
      if (currentCount == eventCount) {
        return ++failedCheckCount >= PROBES_PER_TIMEOUT;
      }
      eventCount = currentCount;
      failedCheckCount = 0;
      loop.execute(event);
      return false;
    }
  }

  /** A thread that never blocks, except to wait for its sockets or for its next periodic event. */
  private static final class MonitoredThread {
    private final String name = Thread.currentThread().getName();
    private final ThreadActivity activity = new ThreadActivity(Thread.currentThread());
    private int failedCheckCount;

    /** Returns whether the thread is stalled. */
    boolean checkProgress() {
      failedCheckCount = activity.pollProgress() ? 0 : failedCheckCount + 1;
      return failedCheckCount >= MAX_INACTIVE_CHECK_COUNT;
    }
  }

  private final List<MonitoredThread> threads = new CopyOnWriteArrayList<>();
  private final Duration checkInterval;
  private long checkCount;
  private String probeCause = "";
  private final EventLoop checkLoop = new EventLoop("worker-stall-detector");
  private final EventLoop diskLoop = new EventLoop("worker-disk-probe");
  private final List<Probe> probes;
  private volatile String stallCause = "";

  public StallDetector(EventLoop eventLoop, Path directory, Duration timeout) {
    String suffix = " has been blocked for over %d s".formatted(timeout.toSeconds());
    probes =
        List.of(
            new Probe(eventLoop, () -> {}, "its event loop" + suffix),
            new Probe(
                diskLoop, () -> touchDirectory(directory), "a write to " + directory + suffix));
    checkInterval = timeout.dividedBy(PROBES_PER_TIMEOUT * CHECKS_PER_PROBE);
    monitorThread(eventLoop);
    checkLoop.scheduleRepeatedly(checkInterval, this::checkProgress);
  }

  /** Treats a hang of the single thread of {@code loop} as a stall of the worker. */
  public void monitorThread(Executor loop) {
    loop.execute(() -> threads.add(new MonitoredThread()));
  }

  /** Returns why the worker is stalled, or an empty string. Any thread may call it. */
  String getStallCause() {
    return stallCause;
  }

  /** The disk's probe is last and takes precedence, because it also explains a blocked loop. */
  private void checkProgress() {
    if (++checkCount % CHECKS_PER_PROBE == 0) {
      probeCause = "";
      for (Probe probe : probes) {
        if (probe.checkProgress()) {
          probeCause = probe.stallCause;
        }
      }
    }
    String cause = probeCause;
    for (MonitoredThread thread : threads) {
      if (thread.checkProgress() && cause.isEmpty()) {
        cause =
            "its thread %s has been blocked for over %d s"
                .formatted(
                    thread.name, checkInterval.multipliedBy(MAX_INACTIVE_CHECK_COUNT).toSeconds());
      }
    }
    boolean isNewStall = stallCause.isEmpty() && !cause.isEmpty();
    stallCause = cause;
    if (isNewStall) {
      startLogging(cause);
    }
  }

  /** Uses another thread, because the log may be on the blocked disk. */
  private static void startLogging(String cause) {
    Thread.ofPlatform()
        .name("worker-stall-log")
        .daemon()
        .start(
            () -> {
              // This line is written even if the dump needs a class whose loading is blocked.
              logger.warn("This worker is stalled: {}", cause);
              logger.warn("The threads of the stalled worker:\n{}", ThreadDump.formatThreads());
            });
  }

  private static void touchDirectory(Path directory) {
    try {
      Files.setLastModifiedTime(directory, FileTime.from(Instant.now()));
    } catch (IOException e) {
      // A disk that refuses writes is not blocked, and the tasks report its errors.
      logger.debug("Cannot set the modification time of {}: {}", directory, e.toString());
    }
  }

  @Override
  public void close() {
    checkLoop.close();
    diskLoop.close();
  }
}
