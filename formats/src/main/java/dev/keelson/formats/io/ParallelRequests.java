package dev.keelson.formats.io;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Function;

/** Overlaps storage requests, whose time is mostly latency. */
public final class ParallelRequests {
  private static final int MAX_CONCURRENCY = 32;

  private ParallelRequests() {}

  /** Returns the results in the order of {@code inputs}, or throws the first failure. */
  public static <T, R> List<R> mapInParallel(List<T> inputs, Function<T, R> request) {
    if (inputs.size() <= 1) {
      return inputs.stream().map(request).toList();
    }
    // Closing the executor waits for running requests, so none outlives this call.
    try (ExecutorService executor =
        Executors.newFixedThreadPool(MAX_CONCURRENCY, Thread.ofVirtual().factory())) {
      List<Future<R>> futures =
          inputs.stream().map(input -> executor.submit(() -> request.apply(input))).toList();
      try {
        return futures.stream().map(ParallelRequests::getResult).toList();
      } finally {
        executor.shutdownNow();
      }
    }
  }

  public static <T> void runInParallel(List<T> inputs, Consumer<T> request) {
    mapInParallel(
        inputs,
        input -> {
          request.accept(input);
          return input;
        });
  }

  /** Runs {@code request} in the background. Cancelling the result interrupts it. */
  public static <R> Future<R> startRequest(Callable<R> request) {
    FutureTask<R> future = new FutureTask<>(request);
    Thread.startVirtualThread(future);
    return future;
  }

  /** Waits for {@code future} and rethrows its failure. */
  public static <R> R getResult(Future<R> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new KeelsonException(ErrorCode.CANCELLED, "Interrupted during a storage request", e);
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }
}
