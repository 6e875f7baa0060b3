package dev.keelson.worker.runtime;

import org.jspecify.annotations.Nullable;

/** A thread that runs tasks, and that can be terminated inside user code. */
public final class TaskThread extends Thread {
  /** Gives a thread about a tenth of the CPU time of a competing thread of normal priority. */
  private static final int LOW_NICE_INCREMENT = 10;

  /** Linux limits the result to its lowest priority, about a 70th of the normal one. */
  private static final int ABANDONED_NICE_INCREMENT = 40;

  private volatile boolean isTerminating;
  private volatile boolean isReusable = true;
  private volatile @Nullable ThreadPriority priority;
  private volatile @Nullable CpuShareGauge cpuShareGauge;
  private boolean hasLowPriority;

  public TaskThread(Runnable body, String name) {
    super(body, name);
    setDaemon(true);
  }

  @Override
  public void run() {
    priority = new ThreadPriority();
    cpuShareGauge = new CpuShareGauge();
    try {
      super.run();
    } catch (TerminationError _) {
      // See exitUnlessReusable.
    }
  }

  /** Called by each loop iteration of user code; see {@link UserClassLoader}. */
  public static void checkTermination() {
    if (Thread.currentThread() instanceof TaskThread thread && thread.isTerminating) {
      throw new TerminationError();
    }
  }

  /** Interrupts blocking calls and makes loops in user code throw, until {@link #resetFlags}. */
  public void terminateTask() {
    isTerminating = true;
    interrupt();
  }

  /** Prepares the current thread, which must be this one, for its next task. */
  public void resetFlags() {
    isTerminating = false;
    var _ = Thread.interrupted();
  }

  /** Gives the current thread, which must be this one, a low priority for the rest of its life. */
  public void lowerPriority() {
    if (!hasLowPriority) {
      hasLowPriority = true;
      increaseNiceValue(LOW_NICE_INCREMENT);
    }
  }

  /** Leaves this thread, whose task does not return, only the CPU time that others do not use. */
  public void abandonThread() {
    preventReuse();
    increaseNiceValue(ABANDONED_NICE_INCREMENT);
  }

  /** See {@link CpuShareGauge#measureShare}. */
  public double measureCpuShare() {
    CpuShareGauge gauge = cpuShareGauge;
    return gauge == null ? 1 : gauge.measureShare();
  }

  /** Makes this thread end after its current task. */
  void preventReuse() {
    isReusable = false;
  }

  /** Ends the current thread, which must be this one, if it is unfit for other tasks. */
  public void exitUnlessReusable() {
    if (!isReusable) {
      throw new TerminationError();
    }
  }

  private void increaseNiceValue(int increment) {
    ThreadPriority current = priority;
    // Java's priority has no effect of its own, and selects the pool of BackgroundThreads.
    setPriority(MIN_PRIORITY);
    if (current != null) {
      current.increaseNiceValue(increment);
    }
  }

  /** An Error, so that a handler for exceptions in user code does not catch it. */
  private static final class TerminationError extends Error {
    private static final long serialVersionUID = 1;

    TerminationError() {
      super("The task was terminated");
    }
  }
}
