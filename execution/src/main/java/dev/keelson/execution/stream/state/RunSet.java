package dev.keelson.execution.stream.state;

import com.google.common.util.concurrent.MoreExecutors;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.StateFile;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sorted runs of one store, oldest first. Background threads write, upload and merge them; only
 * the task's thread calls this class.
 */
final class RunSet implements AutoCloseable {
  /** Runs are merged when together they have this many times the size of the largest. */
  private static final int MERGE_FACTOR = 6;

  /**
   * The factor for large runs of keys that grow and never expire. Their merge frees little space,
   * and key ranges already keep most lookups out of them.
   */
  private static final int DISJOINT_MERGE_FACTOR = 16;

  /** Each upload holds a thread and buffers for as long as storage stalls. */
  private static final int MAX_CONCURRENT_UPLOAD_COUNT = 4;

  /** Each run holds an open file. A snapshot with more pending uploads than this waits for one. */
  private static final int MAX_PENDING_UPLOAD_COUNT = 160;

  /** The fraction of live entries is estimated once in this many snapshots. */
  private static final int SNAPSHOTS_PER_ESTIMATE = 16;

  /** All runs are merged, whatever their sizes, once less than this fraction of them is live. */
  private static final double MIN_LIVE_FRACTION = 0.2;

  /** More runs than this are merged whatever their sizes. */
  private static final int MAX_MERGE_WIDTH = 32;

  /**
   * A merge is written, and then uploaded, at this multiple of the rate of new runs. All tasks
   * merge at about the same time, and at full speed they would delay the uploads that checkpoints
   * wait for.
   */
  private static final int MERGE_RATE_FACTOR = 3;

  /** The slowest pace of a merge: 10 MB/s. */
  private static final double MAX_MERGE_NANOS_PER_BYTE = 100;

  /** A run that may still be in progress. */
  private static final class Member {
    final CompletableFuture<SortedRun> written;
    final CompletableFuture<SortedRun> uploaded;
    final boolean isRestored;
    boolean isMerging;

    /** Whether the memory table still has every entry of the run, so that lookups can skip it. */
    boolean isInMemory;

    Member(
        CompletableFuture<SortedRun> written,
        CompletableFuture<SortedRun> uploaded,
        boolean isRestored) {
      this.isRestored = isRestored;
      this.written = written;
      this.uploaded = uploaded;
    }

    /** Requires that the run is written. */
    SnapshotDescriber.Part toPart() {
      return new SnapshotDescriber.Part(written.join(), uploaded, isRestored);
    }
  }

  private record Merge(List<Member> inputs, Member output) {}

  private final StateFiles files;
  private final KeyGroupRange keyGroups;
  private final Executor executor;
  private final SnapshotDescriber describer;
  private final List<Member> members = new ArrayList<>();
  private final List<Merge> merges = new ArrayList<>();

  /** Runs that the previous snapshot dropped. A restart needs them until that one is decided. */
  private final List<SortedRun> replacedRuns = new ArrayList<>();

  private final long openTimeNanos = System.nanoTime();
  private final AtomicLong flushedBytes = new AtomicLong();
  private volatile boolean isClosed;

  private final long minRunBytes;

  /** Each runs one upload at a time. */
  private final List<Executor> uploadQueues;

  private int nextQueueIndex;
  private long snapshotsSinceEstimate;

  /** No merge starts while this estimate reads the runs. */
  private CompletableFuture<Double> liveFraction = CompletableFuture.completedFuture(1.0);

  RunSet(StateFiles files, KeyGroupRange keyGroups, Executor executor, long minRunBytes) {
    this.minRunBytes = minRunBytes;
    this.uploadQueues =
        Stream.generate(() -> MoreExecutors.newSequentialExecutor(executor))
            .limit(MAX_CONCURRENT_UPLOAD_COUNT)
            .toList();
    this.files = files;
    this.keyGroups = keyGroups;
    this.executor = executor;
    this.describer = new SnapshotDescriber(files, keyGroups, executor);
  }

  /** Starts to fetch the files of a checkpoint that hold any of this set's key groups. */
  void restoreRuns(List<StateFile> checkpointFiles) {
    for (StateFile file : checkpointFiles) {
      KeyGroupRange range =
          keyGroups.intersectRange(
              new KeyGroupRange(file.getKeyGroupStart(), file.getKeyGroupEnd()));
      if (range.isEmpty()) {
        continue;
      }
      if (!file.getContent().isEmpty()) {
        members.add(
            startUpload(
                CompletableFuture.supplyAsync(() -> files.copyInlineRun(file, range), executor),
                0));
      } else {
        CompletableFuture<SortedRun> run =
            CompletableFuture.supplyAsync(() -> files.restoreRun(file, range, executor), executor);
        members.add(new Member(run, run, true));
      }
    }
  }

  void addRun(MemTable.DirtyEntries entries) {
    RunLayout layout =
        RunLayout.planLayout(
            keyGroups, entries.getKeyRanges(), entries.getEntryCount(), entries.getByteCount());
    Member member = startWrite(layout, () -> entries, 0);
    var _ = member.written.thenAccept(run -> flushedBytes.addAndGet(run.getByteCount()));
    member.isInMemory = true;
    members.add(member);
  }

  /** Waits until every run is readable, so that the memory table can be dropped. */
  void evictRuns() {
    for (Member member : members) {
      awaitResult(member.written);
      member.isInMemory = false;
    }
  }

  /** Returns the runs that may have keys that the memory table lacks, newest first. */
  List<SortedRun> listEvictedRuns() {
    return members.reversed().stream()
        .filter(member -> !member.isInMemory)
        .map(member -> awaitResult(member.written))
        .toList();
  }

  /** Waits until every run is readable, and returns them, newest first. */
  List<SortedRun> awaitRuns() {
    return members.reversed().stream().map(member -> awaitResult(member.written)).toList();
  }

  /**
   * Returns the current runs once each is durable or included. The previous snapshot must be
   * decided.
   *
   * @param isDead selects the entries that a merge may drop if it includes the oldest run
   * @param canExpire whether any entry can become dead without a write
   */
  CompletableFuture<List<StateFile>> takeSnapshot(Predicate<Entry> isDead, boolean canExpire) {
    replacedRuns.forEach(run -> StateFiles.deleteLocalFile(run.getPath()));
    replacedRuns.clear();
    List.copyOf(merges).forEach(this::installIfFinished);
    if (liveFraction.isDone()) {
      startMerge(isDead, canExpire);
      startEstimateIfDue(isDead);
    }
    List<Member> snapshot = List.copyOf(members);
    List<Member> pending = snapshot.stream().filter(member -> !member.uploaded.isDone()).toList();
    return Futures.combineResults(
            Stream.concat(
                    snapshot.stream().map(member -> member.written),
                    pending.reversed().stream()
                        .skip(MAX_PENDING_UPLOAD_COUNT)
                        .map(member -> member.uploaded))
                .toList())
        .thenCompose(_ -> describer.describeRuns(snapshot.stream().map(Member::toPart).toList()));
  }

  private void startEstimateIfDue(Predicate<Entry> isDead) {
    if (++snapshotsSinceEstimate < SNAPSHOTS_PER_ESTIMATE || !merges.isEmpty()) {
      return;
    }
    snapshotsSinceEstimate = 0;
    List<SortedRun> runs =
        members.stream()
            .takeWhile(RunSet::isDurable)
            .map(member -> member.written.join())
            .toList()
            .reversed();
    if (runs.stream().mapToLong(SortedRun::getByteCount).sum() > minRunBytes) {
      liveFraction =
          CompletableFuture.supplyAsync(
              () -> new LiveFractionEstimator().estimateFraction(runs, isDead), executor);
    }
  }

  private void installIfFinished(Merge merge) {
    if (!merge.output().uploaded.isDone()) {
      return;
    }
    awaitResult(merge.output().uploaded);
    merges.remove(merge);
    merge.output().isInMemory = merge.inputs().stream().allMatch(input -> input.isInMemory);
    members.add(members.indexOf(merge.inputs().getFirst()), merge.output());
    members.removeAll(merge.inputs());
    for (Member input : merge.inputs()) {
      SortedRun run = input.written.join();
      run.close();
      replacedRuns.add(run);
    }
  }

  /** Merges some of the newest runs. A long merge of older runs does not hold this up. */
  private void startMerge(Predicate<Entry> isDead, boolean canExpire) {
    int endIndex = 0;
    while (endIndex < members.size() && isDurable(members.get(endIndex))) {
      endIndex++;
    }
    int startIndex = endIndex;
    long totalBytes = 0;
    long largestBytes = 0;
    for (int index = endIndex - 1; index >= 0 && !members.get(index).isMerging; index--) {
      long byteCount = Math.max(minRunBytes, members.get(index).written.join().getByteCount());
      totalBytes += byteCount;
      largestBytes = Math.max(largestBytes, byteCount);
      boolean isDisjoint =
          !canExpire
              && largestBytes > minRunBytes
              && getKeyRanges(index).isDisjointFrom(getKeyRanges(endIndex - 1));
      if (totalBytes >= (isDisjoint ? DISJOINT_MERGE_FACTOR : MERGE_FACTOR) * largestBytes
          || endIndex - index == MAX_MERGE_WIDTH) {
        startIndex = index;
      }
    }
    // Sizes alone would never merge a large run whose entries have expired or been deleted.
    if (awaitResult(liveFraction) < MIN_LIVE_FRACTION) {
      startIndex = 0;
      liveFraction = CompletableFuture.completedFuture(1.0);
    }
    if (startIndex == endIndex) {
      return;
    }
    List<Member> inputs = List.copyOf(members.subList(startIndex, endIndex));
    inputs.forEach(member -> member.isMerging = true);
    List<SortedRun> runs = inputs.reversed().stream().map(input -> input.written.join()).toList();
    RunLayout layout = RunLayout.planMerge(keyGroups, runs, Long::sum);
    // A tombstone or an expired entry may hide an entry of a run that the merge excludes.
    Predicate<Entry> isDropped = startIndex == 0 ? isDead : _ -> false;
    double flushNanosPerByte = (System.nanoTime() - openTimeNanos) / (flushedBytes.get() + 1.0);
    double nanosPerByte = Math.min(MAX_MERGE_NANOS_PER_BYTE, flushNanosPerByte / MERGE_RATE_FACTOR);
    merges.add(
        new Merge(inputs, startWrite(layout, () -> mergeRuns(runs, isDropped), nanosPerByte)));
  }

  private KeyRanges getKeyRanges(int memberIndex) {
    return members.get(memberIndex).written.join().getKeyRanges();
  }

  static MergingCursor mergeRuns(List<SortedRun> newestFirst, Predicate<Entry> isDropped) {
    return new MergingCursor(newestFirst.stream().map(SortedRun::openCursor).toList(), isDropped);
  }

  private static boolean isDurable(Member member) {
    return member.uploaded.isDone() && !member.uploaded.isCompletedExceptionally();
  }

  private Member startWrite(RunLayout layout, Supplier<EntryCursor> entries, double nanosPerByte) {
    return startUpload(
        CompletableFuture.supplyAsync(
            () ->
                files.writeRun(
                    layout, entries.get(), new WritePacer(nanosPerByte, this::checkOpen)),
            executor),
        nanosPerByte);
  }

  private Member startUpload(CompletableFuture<SortedRun> written, double nanosPerByte) {
    nextQueueIndex = (nextQueueIndex + 1) % uploadQueues.size();
    // A paced merge would delay its queue. It needs uploaded inputs, so merges do not accumulate.
    Executor uploadExecutor = nanosPerByte > 0 ? executor : uploadQueues.get(nextQueueIndex);
    CompletableFuture<SortedRun> uploaded =
        written.thenApplyAsync(
            run -> {
              checkOpen();
              files.uploadRun(run, new WritePacer(nanosPerByte, this::checkOpen));
              return run;
            },
            uploadExecutor);
    return new Member(written, uploaded, false);
  }

  private static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KeelsonException cause
          ? cause
          : new CompletionException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new KeelsonException(
          ErrorCode.CANCELLED, "Interrupted while waiting for a state file", e);
    }
  }

  private void checkOpen() {
    if (isClosed) {
      throw new KeelsonException(ErrorCode.CANCELLED, "The state store is closed");
    }
  }

  /** Stops the background work without waiting for it, and keeps the local files. */
  @Override
  public void close() {
    isClosed = true;
    merges.forEach(merge -> members.add(merge.output()));
    for (Member member : members) {
      // A run that the task has read is complete, so this closes it on the task's thread.
      var _ = member.written.whenComplete((@Nullable SortedRun run, Throwable _) -> closeRun(run));
    }
    members.clear();
    merges.clear();
  }

  private static void closeRun(@Nullable SortedRun run) {
    if (run != null) {
      run.close();
    }
  }
}
