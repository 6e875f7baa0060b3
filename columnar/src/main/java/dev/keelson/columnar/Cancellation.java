package dev.keelson.columnar;

/** Lets an interrupt end a computation that never blocks. */
public final class Cancellation {
  private Cancellation() {}

  /** Throws if this thread is interrupted. The interrupt stays set, in case a caller catches it. */
  public static void checkInterrupt() {
    if (Thread.currentThread().isInterrupted()) {
      throw new KeelsonException(ErrorCode.CANCELLED, "The operation was interrupted");
    }
  }
}
