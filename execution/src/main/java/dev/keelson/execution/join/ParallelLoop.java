package dev.keelson.execution.join;

import com.google.common.base.Throwables;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A loop whose iterations any number of threads run together. Thread-safe. */
final class ParallelLoop {
  /** Runs a loop on the calling thread, and on any others that are idle. */
  @FunctionalInterface
  interface Runner {
    Runner SERIAL =
        loop -> {
          loop.runIterations();
          loop.waitUntilFinished();
        };

    void runLoop(ParallelLoop loop);
  }

  private final int iterationCount;
  private final Supplier<IntConsumer> bodyFactory;
  private int nextIndex;
  private int runningThreadCount;
  private @Nullable Throwable failure;

  /** Each thread gets its own body from {@code bodyFactory}. */
  ParallelLoop(int iterationCount, Supplier<IntConsumer> bodyFactory) {
    this.iterationCount = iterationCount;
    this.bodyFactory = bodyFactory;
  }

  synchronized boolean hasUnstartedIterations() {
    return nextIndex < iterationCount && failure == null;
  }

  /**
   * Runs iterations until none is left to start. Only {@link #waitUntilFinished} throws their
   * failure.
   */
  void runIterations() {
    changeThreadCount(1);
    try {
      IntConsumer body = bodyFactory.get();
      for (int index = takeIndex(); index >= 0; index = takeIndex()) {
        body.accept(index);
      }
    } catch (RuntimeException | Error e) {
      recordFailure(e);
    } finally {
      changeThreadCount(-1);
    }
  }

  private synchronized int takeIndex() {
    return hasUnstartedIterations() ? nextIndex++ : -1;
  }

  private synchronized void recordFailure(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  private synchronized void changeThreadCount(int change) {
    runningThreadCount += change;
    notifyAll();
  }

  /** After {@link #runIterations}, waits for the other threads, whose writes are then visible. */
  synchronized void waitUntilFinished() {
    try {
      while (runningThreadCount > 0) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new KeelsonException(
          ErrorCode.CANCELLED, "The task was interrupted while it built a join table", e);
    }
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
    }
  }
}
