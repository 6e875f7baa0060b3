package dev.keelson.execution.stream.state;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Combines futures. */
public final class Futures {
  private Futures() {}

  /** Returns the results of {@code futures}, in order, once all are complete. */
  public static <T> CompletableFuture<List<T>> combineResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }
}
