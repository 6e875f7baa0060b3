package dev.keelson.worker.stream;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Distinguishes a storage that does not answer this worker from a slow upload. Belongs to the event
 * loop.
 */
final class StorageProbe {
  private final ExecutionContext context;
  private CompletableFuture<?> request = CompletableFuture.completedFuture(true);
  private long requestNanos;

  StorageProbe(ExecutionContext context) {
    this.context = context;
  }

  /** Returns the age of the pending request, and sends one if there is none. */
  long measureSilenceMillis() {
    if (request.isDone()) {
      String uri = context.deployment().getStateDirectory() + "/probe";
      requestNanos = System.nanoTime();
      request =
          CompletableFuture.supplyAsync(
              () -> context.stateFiles().objectStore().getMetadata(uri), context.stateExecutor());
    }
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - requestNanos);
  }
}
