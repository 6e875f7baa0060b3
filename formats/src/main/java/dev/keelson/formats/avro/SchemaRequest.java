package dev.keelson.formats.avro;

import com.google.common.base.Throwables;
import dev.keelson.columnar.KeelsonException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks a registry for one schema in the background, and again while the registry is unavailable.
 * One thread polls it.
 */
final class SchemaRequest {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A replica of the registry may learn of a schema after the producer has used it. */
  private static final int UNKNOWN_ID_ATTEMPT_COUNT = 3;

  private final SchemaRegistry registry;
  private final int schemaId;
  private @Nullable CompletableFuture<SchemaRegistry.Response> attempt;
  private long nextAttemptNanos = System.nanoTime();
  private int attemptCount;
  private int unknownIdCount;
  private String lastProblem = "no response yet";

  SchemaRequest(SchemaRegistry registry, int schemaId) {
    this.registry = registry;
    this.schemaId = schemaId;
  }

  /** Throws {@code ACCESS_DENIED} if the registry refuses the credentials. */
  Optional<SchemaRegistry.Response> pollResponse() {
    if (attempt == null && System.nanoTime() - nextAttemptNanos >= 0) {
      int attemptIndex = attemptCount++;
      attempt =
          CompletableFuture.supplyAsync(
              () -> registry.fetchSchema(schemaId, attemptIndex),
              task -> Thread.ofPlatform().name("schema-request").daemon().start(task));
    }
    CompletableFuture<SchemaRegistry.Response> finished = attempt;
    if (finished == null || !finished.isDone()) {
      return Optional.empty();
    }
    attempt = null;
    nextAttemptNanos = System.nanoTime() + RETRY_DELAY_NANOS;
    if (finished.isCompletedExceptionally()) {
      if (finished.exceptionNow() instanceof KeelsonException e) {
        throw e;
      }
      lastProblem = Throwables.getRootCause(finished.exceptionNow()).toString();
      return Optional.empty();
    }
    SchemaRegistry.Response response = finished.resultNow();
    if (response instanceof SchemaRegistry.Unusable(String reason, boolean isUnknownId)
        && isUnknownId
        && ++unknownIdCount < UNKNOWN_ID_ATTEMPT_COUNT) {
      lastProblem = reason;
      return Optional.empty();
    }
    return Optional.of(response);
  }

  String describeWait() {
    return "waiting for schema %d from %s (%s)".formatted(schemaId, registry, lastProblem);
  }
}
