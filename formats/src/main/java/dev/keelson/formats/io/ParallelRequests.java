package dev.keelson.formats.io;

import dev.keelson.columnar.BackgroundThreads;
import java.util.List;
import java.util.concurrent.Callable;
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
    return BackgroundThreads.mapConcurrently("storage-request", MAX_CONCURRENCY, inputs, request);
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
    BackgroundThreads.startTask("storage-request", future);
    return future;
  }

  /** Waits for {@code future} and rethrows its failure. */
  public static <R> R getResult(Future<R> future) {
    return BackgroundThreads.getResult(future);
  }
}
