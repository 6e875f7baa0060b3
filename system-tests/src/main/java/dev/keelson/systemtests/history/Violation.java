package dev.keelson.systemtests.history;

import com.google.errorprone.annotations.FormatMethod;

/** A part of a history that contradicts a promise. */
public record Violation(Promise promise, String description) {
  /** The promises of {@code docs/} that a history can contradict. */
  public enum Promise {
    IDENTICAL_OUTPUT,
    ATOMIC_OUTPUT,
    EXACTLY_ONCE,
    SERIALIZABLE_COMMITS,
    BOUNDED_LAG,
    DURABLE_SUBMISSION,
    FENCING,
    COMPLETION,
    DRAIN,
    CLEANUP,
    ACCESS_CONTROL
  }

  @FormatMethod
  static Violation create(Promise promise, String format, Object... arguments) {
    return new Violation(promise, format.formatted(arguments));
  }
}
