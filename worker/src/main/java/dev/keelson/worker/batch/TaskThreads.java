package dev.keelson.worker.batch;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.spi.option.BatchOptions;
import dev.keelson.worker.runtime.EventLoop;
import dev.keelson.worker.runtime.TaskThread;
import dev.keelson.worker.shuffle.InvalidInputException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs attempt bodies on pooled threads, and ends those that are cancelled or make no progress. A
 * run that ignores its cancellation is interrupted, and then abandoned, so that it frees its slot.
 * Belongs to the event loop.
 */
final class TaskThreads implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(TaskThreads.class);

  // Time is counted in ticks, so that a pause of this process times no task out.
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
  // A lack of CPU time lengthens a timeout at most eightfold.
  private static final double MIN_CPU_SHARE = 0.125;
  private static final int TERMINATE_TICKS = 4;
  private static final int ABANDON_TICKS = 12;
  private static final long OUT_OF_MEMORY_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 2;

  private final EventLoop eventLoop;
  private final BooleanSupplier sharesCore;
  private final ToDoubleFunction<TaskThread> cpuShareGauge;
  private final Set<Run> runs = new LinkedHashSet<>();
  private final AtomicInteger threadCount = new AtomicInteger();
  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          body -> new TaskThread(body, "worker-task-" + threadCount.incrementAndGet()));
  private int abandonedCount;

  /**
   * Creates the pool. A run yields the CPU to other threads if {@code sharesCore} holds at its
   * start.
   */
  TaskThreads(EventLoop eventLoop, BooleanSupplier sharesCore) {
    this(eventLoop, sharesCore, TaskThread::measureCpuShare);
  }

  TaskThreads(
      EventLoop eventLoop, BooleanSupplier sharesCore, ToDoubleFunction<TaskThread> cpuShareGauge) {
    this.cpuShareGauge = cpuShareGauge;
    this.sharesCore = sharesCore;
    this.eventLoop = eventLoop;
    eventLoop.scheduleRepeatedly(TICK_INTERVAL, this::handleTick);
  }

  /**
   * The time in which a stalled run waits for a core counts toward no timeout, because other runs
   * may be waiting for the classes that it loads.
   */
  private void handleTick() {
    double cpuShare = 1;
    for (Run run : runs) {
      cpuShare = Math.min(cpuShare, run.sampleProgress());
    }
    long elapsedMillis = (long) (TICK_INTERVAL.toMillis() * Math.max(cpuShare, MIN_CPU_SHARE));
    List.copyOf(runs).forEach(run -> run.advanceTime(elapsedMillis));
  }

  /** Returns the number of abandoned threads that are still running. */
  int getAbandonedCount() {
    return abandonedCount;
  }

  /**
   * Starts {@code body}.
   *
   * @param listener gets the outcome once, on the event loop, when the run has freed its slot
   * @param lateListener gets the real outcome of an abandoned run, if that ever returns
   */
  RunHandle startRun(
      AttemptBody body,
      Duration timeout,
      Consumer<AttemptOutcome> listener,
      Consumer<AttemptOutcome> lateListener) {
    Run run = new Run(body, timeout, listener, lateListener);
    runs.add(run);
    executor.execute(
        () -> {
          if (sharesCore.getAsBoolean()) {
            ((TaskThread) Thread.currentThread()).lowerPriority();
          }
          run.executeBody();
        });
    return run;
  }

  /** Stops all runs. The event loop must be closed already. */
  @Override
  public void close() {
    for (Run run : runs) {
      run.body.cancelBody();
      run.terminateThread();
    }
    executor.shutdown();
    try {
      if (!executor.awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        logger.warn("Tasks are still running {} s after shutdown", SHUTDOWN_TIMEOUT_SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** One execution of a body. */
  private final class Run implements RunHandle {
    private final AttemptBody body;
    private final Duration timeout;
    private final Consumer<AttemptOutcome> listener;
    private final Consumer<AttemptOutcome> lateListener;
    private long lastProgressCount;
    private boolean isStalled;
    private long stalledMillis;
    private int cancelledTickCount = -1;
    private @Nullable Failure timeoutFailure;

    // Guarded by this run's monitor, so that a termination never reaches the thread's next run.
    private @Nullable TaskThread thread;

    private Run(
        AttemptBody body,
        Duration timeout,
        Consumer<AttemptOutcome> listener,
        Consumer<AttemptOutcome> lateListener) {
      this.body = body;
      this.timeout = timeout;
      this.listener = listener;
      this.lateListener = lateListener;
    }

    @Override
    public void setSuspended(boolean isSuspended) {
      body.setSuspended(isSuspended);
    }

    @Override
    public void cancelRun() {
      cancelledTickCount = Math.max(cancelledTickCount, 0);
      body.cancelBody();
    }

    private void executeBody() {
      TaskThread currentThread = (TaskThread) Thread.currentThread();
      setThread(currentThread);
      AttemptOutcome outcome = null;
      Throwable failure = null;
      try {
        outcome = body.runBody();
      } catch (Throwable e) {
        failure = e;
      }
      setThread(null);
      currentThread.resetFlags();
      while (!tryPostOutcome(outcome, failure)) {
        LockSupport.parkNanos(OUT_OF_MEMORY_RETRY_NANOS);
      }
      currentThread.exitUnlessReusable();
    }

    /** Returns false while another task exhausts the heap; a lost outcome would keep the slot. */
    private boolean tryPostOutcome(@Nullable AttemptOutcome success, @Nullable Throwable error) {
      try {
        AttemptOutcome outcome =
            error == null ? Objects.requireNonNull(success) : describeFailure(error);
        eventLoop.execute(() -> finishRun(outcome));
        return true;
      } catch (OutOfMemoryError _) {
        return false;
      }
    }

    private AttemptOutcome describeFailure(Throwable error) {
      Failure failure = FailureCodec.encodeFailure(error);
      return new AttemptOutcome.Failed(
          failure.toBuilder().setMessage(failure.getMessage() + body.describePosition()).build(),
          error instanceof InvalidInputException);
    }

    private synchronized void setThread(@Nullable TaskThread newThread) {
      thread = newThread;
    }

    private synchronized void terminateThread() {
      if (thread != null) {
        thread.terminateTask();
      }
    }

    private synchronized void abandonThread() {
      if (thread != null) {
        thread.abandonThread();
      }
    }

    private void finishRun(AttemptOutcome outcome) {
      if (!runs.remove(this)) {
        abandonedCount--;
        lateListener.accept(outcome);
      } else if (timeoutFailure != null && outcome instanceof AttemptOutcome.Failed) {
        listener.accept(new AttemptOutcome.Failed(timeoutFailure, false));
      } else {
        listener.accept(outcome);
      }
    }

    private void advanceTime(long elapsedMillis) {
      if (cancelledTickCount < 0) {
        checkTimeout(elapsedMillis);
      } else if (++cancelledTickCount == TERMINATE_TICKS) {
        terminateThread();
      } else if (cancelledTickCount == ABANDON_TICKS) {
        logger.error(
            "Abandoning a task thread that ignores its termination{}", body.describePosition());
        runs.remove(this);
        abandonedCount++;
        abandonThread();
        Failure failure =
            timeoutFailure != null
                ? timeoutFailure
                : FailureCodec.createFailure(ErrorCode.CANCELLED, "The task was cancelled");
        listener.accept(new AttemptOutcome.Failed(failure, false));
      }
    }

    /** Returns the CPU share of the run's thread if the run is stalled, and otherwise 1. */
    private synchronized double sampleProgress() {
      long progressCount = body.getProgressCount();
      isStalled = progressCount == lastProgressCount;
      lastProgressCount = progressCount;
      return isStalled && thread != null ? cpuShareGauge.applyAsDouble(thread) : 1;
    }

    private void checkTimeout(long elapsedMillis) {
      stalledMillis = isStalled ? stalledMillis + elapsedMillis : 0;
      if (Duration.ofMillis(stalledMillis).compareTo(timeout) > 0) {
        timeoutFailure = createTimeoutFailure();
        cancelRun();
      }
    }

    private synchronized Failure createTimeoutFailure() {
      String message =
          "The task made no progress for %d ms, the limit in %s%s"
              .formatted(timeout.toMillis(), BatchOptions.TASK_TIMEOUT, body.describePosition());
      Throwable trace = new Throwable(message);
      if (thread != null) {
        trace.setStackTrace(thread.getStackTrace());
      }
      return FailureCodec.encodeFailure(trace).toBuilder()
          .setCode(ErrorCode.TASK_TIMEOUT.name())
          .setMessage(message)
          .build();
    }
  }
}
