package dev.keelson.examples.nightrun;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.keelson.cli.error.CommandException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Runs an action at a fixed rate on its own thread, until it is closed or the action throws. */
public final class PeriodicTask implements AutoCloseable {
  public interface Action {
    void run() throws Exception;
  }

  private final Thread thread;
  private volatile boolean isClosed;
  private volatile @Nullable Exception failure;

  public PeriodicTask(String name, Duration interval, Action action) {
    thread =
        Thread.ofPlatform().name(name).daemon().unstarted(() -> repeatAction(interval, action));
    thread.start();
  }

  /** Throws if the action has thrown. */
  public void checkFailure() {
    Exception cause = failure;
    if (cause != null) {
      throw CommandException.createFailure(
          "The %s failed: %s"
              .formatted(thread.getName(), CommandException.translate(cause).getMessage()));
    }
  }

  private void repeatAction(Duration interval, Action action) {
    try {
      while (!isClosed) {
        long nextRunNanos = System.nanoTime() + interval.toNanos();
        action.run();
        while (!isClosed && nextRunNanos - System.nanoTime() > 0) {
          LockSupport.parkNanos(nextRunNanos - System.nanoTime());
        }
      }
    } catch (Exception e) {
      failure = e;
    }
  }

  /** Waits for the running action to return. */
  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
