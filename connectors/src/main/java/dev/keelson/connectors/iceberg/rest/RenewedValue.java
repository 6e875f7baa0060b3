package dev.keelson.connectors.iceberg.rest;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A credential that is requested again after half of its lifetime. Thread-safe. */
final class RenewedValue<T> {
  /** {@code value} is valid for {@code lifetime} from now. */
  record Lease<T>(T value, Duration lifetime) {}

  /** Bounds how long a node uses a credential that the catalog has revoked. */
  private static final Duration MAX_RENEWAL_INTERVAL = Duration.ofMinutes(15);

  private @Nullable T value;
  private long renewalNanos;

  synchronized T getValue(Supplier<Lease<T>> requester) {
    if (value == null || System.nanoTime() - renewalNanos >= 0) {
      Lease<T> lease = requester.get();
      value = lease.value();
      renewalNanos =
          System.nanoTime()
              + Comparators.min(lease.lifetime().dividedBy(2), MAX_RENEWAL_INTERVAL).toNanos();
    }
    return value;
  }

  synchronized void discardValue() {
    value = null;
  }
}
