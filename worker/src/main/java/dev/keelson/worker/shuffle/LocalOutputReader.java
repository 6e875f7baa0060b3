package dev.keelson.worker.shuffle;

import dev.keelson.protocol.shuffle.SliceRead;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Answers reads of this worker's own outputs. Those that need the disk run on another thread,
 * because the event loop also delivers the leader's barrier commands. The reads of one event are
 * answered in one event, so that their inputs still share one request per peer. Belongs to the
 * event loop.
 */
final class LocalOutputReader {
  private record Read(SliceRead slice, CompletableFuture<SliceData> result) {}

  private final OutputStore outputs;
  private final Executor eventLoop;
  private final Executor readExecutor;
  private final List<Read> pendingReads = new ArrayList<>();

  LocalOutputReader(OutputStore outputs, Executor eventLoop, Executor readExecutor) {
    this.outputs = outputs;
    this.eventLoop = eventLoop;
    this.readExecutor = readExecutor;
  }

  /** Returns what this worker holds of {@code slice}. The future completes on the event loop. */
  CompletableFuture<SliceData> readSlice(SliceRead slice) {
    if (pendingReads.isEmpty()) {
      if (!outputs.needsDiskAccess(slice)) {
        return CompletableFuture.completedFuture(outputs.selectData(slice));
      }
      eventLoop.execute(this::submitReads);
    }
    pendingReads.add(new Read(slice, new CompletableFuture<>()));
    return pendingReads.getLast().result();
  }

  private void submitReads() {
    List<Read> reads = List.copyOf(pendingReads);
    pendingReads.clear();
    readExecutor.execute(
        () -> {
          List<Runnable> completions = reads.stream().map(this::executeRead).toList();
          eventLoop.execute(() -> completions.forEach(Runnable::run));
        });
  }

  /** Returns the action that completes {@code read}. */
  private Runnable executeRead(Read read) {
    try {
      SliceData data = outputs.selectData(read.slice());
      return () -> read.result().complete(data);
    } catch (RuntimeException | OutOfMemoryError e) {
      return () -> read.result().completeExceptionally(e);
    }
  }
}
