package dev.keelson.columnar;

/** Delays that double with each retry, up to a maximum. The caller counts retries and waits. */
public record Backoff(long initialDelayMillis, long maxDelayMillis) {
  public Backoff {
    if (initialDelayMillis <= 0 || maxDelayMillis < initialDelayMillis) {
      throw new IllegalArgumentException(
          "initialDelayMillis is %d; expected 1 to maxDelayMillis (%d)"
              .formatted(initialDelayMillis, maxDelayMillis));
    }
  }

  /** Returns the delay before the retry with the zero-based index, or 0 for a negative index. */
  public long getDelayMillis(long retryIndex) {
    if (retryIndex < 0) {
      return 0;
    }
    boolean overflows = retryIndex >= Long.numberOfLeadingZeros(initialDelayMillis);
    return overflows ? maxDelayMillis : Math.min(maxDelayMillis, initialDelayMillis << retryIndex);
  }
}
