package dev.keelson.systemtests.nemesis;

import dev.keelson.api.client.ClientException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Repeats requests until the faults that make them fail have been repaired. */
public final class Retries {
  /** Longer than any sequence of overlapping faults. */
  public static final Duration TIMEOUT = Duration.ofMinutes(5);

  public interface Attempt<T> {
    Optional<T> findResult() throws InterruptedException;
  }

  private Retries() {}

  public static <T> T retryUntilPresent(String description, Attempt<T> attempt)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      Optional<T> result = attempt.findResult();
      if (result.isPresent()) {
        return result.get();
      }
      Thread.sleep(20);
    }
    throw new IllegalStateException(
        "Timed out after %d s waiting for %s".formatted(TIMEOUT.toSeconds(), description));
  }

  /** Repeats a request to the masters until they answer it, and throws if it is invalid. */
  public static <T> T retryRequest(String description, Supplier<T> request)
      throws InterruptedException {
    return retryUntilPresent(description, () -> tryRequest(request));
  }

  /** Returns the masters' response, if there is one, and throws if the request is invalid. */
  public static <T> Optional<T> tryRequest(Supplier<T> request) {
    try {
      return Optional.of(request.get());
    } catch (ClientException e) {
      if (e.getKind() == ClientException.Kind.INVALID_REQUEST) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
