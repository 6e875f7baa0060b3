package dev.keelson.systemtests.soak;

/** A quantity that must stay bounded. */
enum Resource {
  /** The heap's live objects after a full collection. */
  HEAP_KIB(4 << 10),
  /** Resident anonymous memory outside the heap. The JIT compiler adds to it for a long time. */
  NATIVE_KIB(16 << 10),
  THREADS(8),
  DESCRIPTORS(16),
  /** A master's log varies by a few 8 MiB segments between snapshots. */
  DISK_KIB(16 << 10),
  FILES(50);

  private static final double MAX_GROWTH_RATIO = 1.1;

  private final long tolerance;

  Resource(long tolerance) {
    this.tolerance = tolerance;
  }

  /** Returns whether the change from {@code earlierValue} exceeds the noise of a bounded series. */
  boolean hasGrown(long earlierValue, long laterValue) {
    return laterValue > earlierValue * MAX_GROWTH_RATIO + tolerance;
  }
}
