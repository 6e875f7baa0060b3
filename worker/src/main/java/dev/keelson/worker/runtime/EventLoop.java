package dev.keelson.worker.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs events in order on one thread. Events that are submitted after closing are dropped. */
public final class EventLoop implements Executor, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(EventLoop.class);
  private static final int CRASH_EXIT_STATUS = 70;

  private final ScheduledThreadPoolExecutor executor;
  private final AtomicLong startedEventCount = new AtomicLong();

  public EventLoop(String threadName) {
    executor =
        new ScheduledThreadPoolExecutor(
            1, new DefaultThreadFactory(threadName, true), new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public void execute(Runnable event) {
    executor.execute(() -> runEvent(event));
  }

  /** Runs {@code event} repeatedly. After a pause of the process it runs once, not in a burst. */
  public void scheduleRepeatedly(Duration delay, Runnable event) {
    var _ =
        executor.scheduleWithFixedDelay(
            () -> runEvent(event), delay.toNanos(), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  public void scheduleOnce(Duration delay, Runnable event) {
    var _ = executor.schedule(() -> runEvent(event), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Any thread may call it. */
  public long getStartedEventCount() {
    return startedEventCount.get();
  }

  private void runEvent(Runnable event) {
    startedEventCount.incrementAndGet();
    try {
      event.run();
    } catch (RuntimeException e) {
      logger.error("An event failed", e);
    } catch (Error e) {
      // The event may be half applied. The cluster recovers from a crash, but not from that state.
      try {
        logger.error("Halting after an error in the event loop", e);
      } finally {
        Runtime.getRuntime().halt(CRASH_EXIT_STATUS);
      }
    }
  }

  /** Waits for the events that are due, and drops the others. Must not run on the loop. */
  @Override
  public void close() {
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    executor.close();
  }
}
