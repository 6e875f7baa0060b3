package dev.keelson.columnar;

/** Lets an interrupt end a computation that never blocks. */
public final class Cancellation {
  /** A thread that may have to wait for its supervisor wherever it can be cancelled. */
  public interface SupervisedThread {
    /** Called on this thread. Returns when it may continue, or is interrupted. */
    void waitForSupervisor();
  }

  private Cancellation() {}

  /** Throws if this thread is interrupted. The interrupt stays set, in case a caller catches it. */
  public static void checkInterrupt() {
    if (Thread.currentThread() instanceof SupervisedThread thread) {
      thread.waitForSupervisor();
    }
    if (Thread.currentThread().isInterrupted()) {
      throw new KeelsonException(ErrorCode.CANCELLED, "The operation was interrupted");
    }
  }
}
