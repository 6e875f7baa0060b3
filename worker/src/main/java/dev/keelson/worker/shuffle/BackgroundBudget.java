package dev.keelson.worker.shuffle;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Bounds the bytes of recovery and copy traffic that one worker has in flight. Thread-safe. */
final class BackgroundBudget {
  /** A frame to a paused worker stays in flight, and must not hold its share for long. */
  private static final long LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private record Lease(long byteCount, long startNanos) {}

  private final long maxBytes;
  private final Map<Object, Lease> leases = new HashMap<>();

  BackgroundBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns whether {@code owner}, which has no lease, may send {@code byteCount} bytes. */
  synchronized boolean tryAcquire(Object owner, long byteCount, long nowNanos) {
    leases.values().removeIf(lease -> nowNanos - lease.startNanos() > LEASE_NANOS);
    if (leases.values().stream().mapToLong(Lease::byteCount).sum() >= maxBytes) {
      return false;
    }
    leases.put(owner, new Lease(byteCount, nowNanos));
    return true;
  }

  synchronized void releaseLease(Object owner) {
    leases.remove(owner);
  }
}
