package dev.keelson.storage.throttling;

/** Adapts one node's requests to one bucket to the server's throttling. Thread-safe. */
interface RequestLimiter {
  /** Waits for a permit, and returns its generation. The caller must release the permit. */
  long acquirePermit() throws InterruptedException;

  void releasePermit();

  void increaseLimit();

  /** The throttled request, whose permit has {@code permitGeneration}, must still hold it. */
  void decreaseLimit(long permitGeneration);
}
