package dev.keelson.worker.runtime;

/** A thread that runs tasks, and that can be terminated inside user code. */
public final class TaskThread extends Thread {
  private volatile boolean isTerminating;
  private boolean hasLowPriority;

  public TaskThread(Runnable body, String name) {
    super(body, name);
    setDaemon(true);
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
      ThreadPriority.lowerCurrentThread();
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
