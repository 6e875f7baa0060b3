package dev.keelson.worker.batch;

import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.Prefetch;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.worker.shuffle.ExchangeInput;
import dev.keelson.worker.shuffle.ShuffleFetcher;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The partly fetched inputs of tasks that the leader will probably assign to this worker. Belongs
 * to the event loop.
 */
final class PrefetchedInputs {
  /** The rest of the fetcher's memory is left to assigned attempts. */
  private static final double MAX_MEMORY_SHARE = 0.75;

  private record InputKey(StageKey stage, int taskIndex, int nodeIndex) {}

  private record Entry(ExchangeInput input, long estimatedBytes) {}

  private final ShuffleFetcher fetcher;
  private final Map<InputKey, Entry> entries = new HashMap<>();
  private long estimatedBytes;

  PrefetchedInputs(ShuffleFetcher fetcher) {
    this.fetcher = fetcher;
  }

  /** Starts to fetch the task's available maps, unless its complete input would not fit. */
  void startPrefetch(StageRuntime stage, Prefetch prefetch) {
    stage
        .createSliceReads(prefetch.getTask())
        .forEach(
            (nodeIndex, read) -> {
              InputKey key = new InputKey(prefetch.getStage(), prefetch.getTaskIndex(), nodeIndex);
              long byteCount = fetcher.estimateRemoteBytes(read);
              if (!entries.containsKey(key) && byteCount >= 0 && hasMemory(byteCount)) {
                estimatedBytes += byteCount;
                entries.put(
                    key,
                    new Entry(
                        fetcher.startPrefetch(read.toBuilder().setAcceptsFileRanges(true).build()),
                        byteCount));
              }
            });
  }

  boolean containsInput(AttemptId attempt, int nodeIndex) {
    return entries.containsKey(new InputKey(attempt.getStage(), attempt.getTaskIndex(), nodeIndex));
  }

  /** Returns the prefetched input of an attempt, if any, which now fetches until it is complete. */
  @Nullable ExchangeInput takeInput(AttemptId attempt, int nodeIndex) {
    Entry entry =
        entries.remove(new InputKey(attempt.getStage(), attempt.getTaskIndex(), nodeIndex));
    if (entry == null) {
      return null;
    }
    estimatedBytes -= entry.estimatedBytes();
    if (entry.input().getState() == ExchangeInput.State.FAILED) {
      fetcher.closeInput(entry.input());
      return null;
    }
    fetcher.finishPrefetch(entry.input());
    return entry.input();
  }

  void removeStages(Predicate<StageKey> condition) {
    entries.forEach(
        (key, entry) -> {
          if (condition.test(key.stage())) {
            estimatedBytes -= entry.estimatedBytes();
            fetcher.closeInput(entry.input());
          }
        });
    entries.keySet().removeIf(key -> condition.test(key.stage()));
  }

  private boolean hasMemory(long byteCount) {
    return estimatedBytes + byteCount <= MAX_MEMORY_SHARE * fetcher.getMemoryBudgetBytes()
        && byteCount <= fetcher.getAvailableMemoryBytes();
  }
}
