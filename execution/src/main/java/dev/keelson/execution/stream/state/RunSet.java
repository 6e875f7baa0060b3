package dev.keelson.execution.stream.state;

import com.google.common.util.concurrent.MoreExecutors;
import dev.keelson.columnar.Backoff;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.StateFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongBinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sorted runs of one store, oldest first. Background threads write, upload and merge them; only
 * the task's thread calls this class.
 */
final class RunSet implements AutoCloseable {
  /** Each upload holds a thread and buffers for as long as storage stalls. */
  private static final int MAX_CONCURRENT_UPLOAD_COUNT = 4;

  /** Each run holds an open file. A snapshot with more pending uploads than this waits for one. */
  private static final int MAX_PENDING_UPLOAD_COUNT = 160;

  private static final Backoff UPLOAD_BACKOFF = new Backoff(200, 4000);

  /** The fraction of live entries is estimated once in this many snapshots. */
  private static final int SNAPSHOTS_PER_ESTIMATE = 16;

  private static final int MAX_CONCURRENT_MERGE_COUNT = 8;

  /** A backlog can create more runs per snapshot than one merge takes. */
  private static final int MAX_NEW_MERGES_PER_SNAPSHOT = 2;

  /** The index of a run is unloaded after this many snapshots without a lookup in it. */
  private static final int MAX_IDLE_SNAPSHOT_COUNT = 120;

  private static final long NOT_IN_MEMORY = -1;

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
    final AtomicBoolean isAbandoned;
    boolean isMerging;

    /**
     * Whether a snapshot names the run's URI. The leader deletes no other file of a running task.
     */
    boolean isNamed;

    /**
     * While the memory table has every key of the run, so that lookups can skip it, the first page
     * that held its entries. Otherwise {@link #NOT_IN_MEMORY}.
     */
    long firstPageNumber = NOT_IN_MEMORY;

    Member(
        CompletableFuture<SortedRun> written,
        CompletableFuture<SortedRun> uploaded,
        boolean isRestored,
        AtomicBoolean isAbandoned) {
      this.isAbandoned = isAbandoned;
      this.isRestored = isRestored;
      this.written = written;
      this.uploaded = uploaded;
    }

    SortedRun awaitRun() {
      return Futures.awaitResult(written);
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

  private CompletableFuture<?> deletions = CompletableFuture.completedFuture(true);

  private final long openTimeNanos = System.nanoTime();
  private final AtomicLong flushedBytes = new AtomicLong();
  private volatile boolean isClosed;
  private volatile boolean exceedsPendingLimit;

  private final long minRunBytes;

  /** Each runs one upload at a time. */
  private final List<Executor> uploadQueues;

  private final KeySample recentKeys = new KeySample();

  /** The result of {@link #listEvictedRuns}, or null if it has changed. */
  private @Nullable List<SortedRun> evictedRuns;

  private int nextQueueIndex;
  private long snapshotsSinceEstimate;

  /** How many of the oldest runs to merge. No run is merged or dropped while it is estimated. */
  private CompletableFuture<Integer> deadRunCount = CompletableFuture.completedFuture(0);

  RunSet(StateFiles files, KeyGroupRange keyGroups, Executor executor, long minRunBytes) {
    this.minRunBytes = minRunBytes;
    this.uploadQueues =
        Stream.generate(() -> MoreExecutors.newSequentialExecutor(executor))
            .limit(MAX_CONCURRENT_UPLOAD_COUNT)
            .toList();
    this.files = files;
    this.keyGroups = keyGroups;
    this.executor = executor;
    this.describer = new SnapshotDescriber(files, executor);
  }

  /** Opens the files of a checkpoint that hold any of this set's key groups. */
  void restoreRuns(List<StateFile> checkpointFiles) {
    for (StateFile file : checkpointFiles) {
      KeyGroupRange range = keyGroups.intersectRange(KeyGroupRange.ofFile(file));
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
        members.add(new Member(run, run, true, new AtomicBoolean()));
      }
    }
    members.forEach(Member::awaitRun);
  }

  void recordWrittenKeys(StateKeys keys) {
    recentKeys.addKeys(keys);
  }

  /** {@code entries} are in the memory table's pages from {@code firstPageNumber} on. */
  void addRun(DirtyEntries entries, long firstPageNumber) {
    Member member = startWrite(entries.planLayout(keyGroups), entries, 0);
    var _ = member.written.thenAccept(run -> flushedBytes.addAndGet(run.getByteCount()));
    member.firstPageNumber = firstPageNumber;
    members.add(member);
  }

  /** Returns the first page that a background thread still reads, or the largest long. */
  long findFirstUnwrittenPage() {
    return members.stream()
        .filter(member -> !member.written.isDone())
        .mapToLong(member -> member.firstPageNumber)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Waits until the runs have the entries of the pages below {@code endPageNumber}. */
  void awaitPages(long endPageNumber) {
    members.stream()
        .filter(member -> member.firstPageNumber < endPageNumber)
        .forEach(Member::awaitRun);
  }

  /** Records that keys of the pages below {@code endPageNumber} have left the memory table. */
  void recordEviction(long endPageNumber) {
    for (Member member : members) {
      if (member.firstPageNumber < endPageNumber) {
        member.firstPageNumber = NOT_IN_MEMORY;
      }
    }
    evictedRuns = null;
  }

  /** Returns the runs that may have keys that the memory table lacks, newest first. */
  List<SortedRun> listEvictedRuns() {
    if (evictedRuns == null) {
      evictedRuns =
          members.reversed().stream()
              .filter(member -> member.firstPageNumber == NOT_IN_MEMORY)
              .map(Member::awaitRun)
              .toList();
    }
    return evictedRuns;
  }

  /** Waits until every run is readable, and returns them, newest first. */
  List<SortedRun> awaitRuns() {
    return members.reversed().stream().map(Member::awaitRun).toList();
  }

  /**
   * Returns the current runs once each is durable or included. The previous snapshot must be
   * decided.
   */
  CompletableFuture<List<StateFile>> takeSnapshot(DeadEntries deadEntries) {
    deleteReplacedRuns();
    List.copyOf(merges).forEach(this::installIfFinished);
    if (deadRunCount.isDone()) {
      List<Member> deadMembers = List.copyOf(members.subList(0, Futures.awaitResult(deadRunCount)));
      deadRunCount = CompletableFuture.completedFuture(0);
      dropExpiredRuns(deadEntries);
      startMerges(deadMembers.stream().filter(members::contains).toList(), deadEntries);
      startEstimateIfDue(deadEntries);
    }
    mergePendingRuns(deadEntries);
    for (Member member : listDurableMembers()) {
      member.isNamed = true;
      member.awaitRun().recordSnapshot(MAX_IDLE_SNAPSHOT_COUNT);
    }
    List<Member> snapshot = List.copyOf(members);
    List<Member> pending = snapshot.stream().filter(member -> !member.uploaded.isDone()).toList();
    exceedsPendingLimit = pending.size() > MAX_PENDING_UPLOAD_COUNT;
    return Futures.combineResults(
            Stream.concat(
                    snapshot.stream().map(member -> member.written),
                    pending.reversed().stream()
                        .skip(MAX_PENDING_UPLOAD_COUNT)
                        .map(member -> member.uploaded))
                .toList())
        .thenCompose(_ -> describer.describeRuns(snapshot.stream().map(Member::toPart).toList()));
  }

  /** Deleting a large file can take longer than a checkpoint. */
  private void deleteReplacedRuns() {
    if (!replacedRuns.isEmpty()) {
      List<Path> paths = replacedRuns.stream().map(SortedRun::getPath).toList();
      replacedRuns.clear();
      deletions =
          deletions.thenRunAsync(() -> paths.forEach(StateFiles::deleteLocalFile), executor);
    }
    if (deletions.isDone()) {
      Futures.awaitResult(deletions);
    }
  }

  /** Returns the members before the first one that is not uploaded. */
  private List<Member> listDurableMembers() {
    return members.stream().takeWhile(RunSet::isDurable).toList();
  }

  private void startEstimateIfDue(DeadEntries deadEntries) {
    if (++snapshotsSinceEstimate < SNAPSHOTS_PER_ESTIMATE || !merges.isEmpty()) {
      return;
    }
    snapshotsSinceEstimate = 0;
    List<SortedRun> runs = listDurableMembers().stream().map(Member::awaitRun).toList();
    if (runs.stream().mapToLong(SortedRun::getByteCount).sum() > minRunBytes) {
      deadRunCount =
          CompletableFuture.supplyAsync(
              () -> LiveFractionEstimator.countDeadRuns(runs, deadEntries), executor);
    }
  }

  private void installIfFinished(Merge merge) {
    if (merge.output().uploaded.isDone()) {
      Futures.awaitResult(merge.output().uploaded);
      installMerge(merge);
    }
  }

  private void installMerge(Merge merge) {
    merges.remove(merge);
    merge.output().firstPageNumber =
        merge.inputs().stream().mapToLong(input -> input.firstPageNumber).min().orElseThrow();
    members.add(members.indexOf(merge.inputs().getFirst()), merge.output());
    merge.inputs().forEach(this::removeMember);
  }

  /** The leader does not know the object, so it would never delete it. */
  private void abandonUpload(Member member) {
    member.isAbandoned.set(true);
    var _ =
        member.uploaded.thenAcceptAsync(
            run -> files.objectStore().deleteObject(run.describeFile().getUri()), executor);
  }

  /**
   * Replaces the newest runs by one if there are too many pending uploads, so that small state
   * outlasts any outage. No snapshot has named these runs, so nothing needs the upload of their
   * merge.
   */
  private void mergePendingRuns(DeadEntries deadEntries) {
    List<Member> pending = members.subList(listDurableMembers().size(), members.size());
    if (pending.size() <= MAX_PENDING_UPLOAD_COUNT) {
      return;
    }
    List<Member> inputs =
        pending.reversed().stream()
            .takeWhile(
                member ->
                    !member.isRestored
                        && member.awaitRun().getByteCount() <= files.inlineLimits().maxBytes())
            .toList()
            .reversed();
    if (inputs.size() > MAX_PENDING_UPLOAD_COUNT / 2) {
      // The runs mostly have the same keys, and the output must stay small enough to be included.
      startMerge(inputs, deadEntries, Math::max);
      merges.getLast().output().awaitRun();
      inputs.forEach(this::abandonUpload);
      installMerge(merges.getLast());
    }
  }

  private void removeMember(Member member) {
    members.remove(member);
    evictedRuns = null;
    member.awaitRun().close();
    replacedRuns.add(member.awaitRun());
  }

  private void dropExpiredRuns(DeadEntries deadEntries) {
    List<SortedRun> olderRuns = new ArrayList<>();
    for (Member member : listDurableMembers()) {
      if (member.isNamed
          && !member.isMerging
          && deadEntries.canDropRun(member.awaitRun(), olderRuns)) {
        removeMember(member);
      } else {
        olderRuns.add(member.awaitRun());
      }
    }
  }

  /** A long merge of older runs does not hold up the merges of newer ones. */
  private void startMerges(List<Member> deadMembers, DeadEntries deadEntries) {
    List<Member> candidates = listDurableMembers();
    // Sizes alone would never merge a large run whose entries have expired or been deleted.
    if (!deadMembers.isEmpty()) {
      startMerge(
          deadMembers,
          deadEntries,
          (total, size) -> total + (long) (LiveFractionEstimator.MAX_DEAD_MERGE_FRACTION * size));
    }
    MergePolicy policy = new MergePolicy(minRunBytes, deadEntries.canExpireRuns());
    for (int count = 0;
        count < MAX_NEW_MERGES_PER_SNAPSHOT && merges.size() < MAX_CONCURRENT_MERGE_COUNT;
        count++) {
      MergePolicy.Selection selection =
          policy.chooseRuns(candidates.stream().map(this::describeMember).toList()).orElse(null);
      if (selection == null) {
        return;
      }
      startMerge(
          candidates.subList(selection.startIndex(), selection.endIndex()), deadEntries, Long::sum);
    }
  }

  private MergePolicy.Run describeMember(Member member) {
    SortedRun run = member.awaitRun();
    return new MergePolicy.Run(
        run.estimateByteCount(), member.isMerging, recentKeys.overlapsRanges(run.getKeyRanges()));
  }

  /** {@code sizeCombiner} estimates the output's size from those of the inputs. */
  private void startMerge(
      List<Member> inputs, DeadEntries deadEntries, LongBinaryOperator sizeCombiner) {
    List<SortedRun> runs = inputs.reversed().stream().map(Member::awaitRun).toList();
    RunLayout layout = RunLayout.planMerge(runs, sizeCombiner);
    boolean includesOldestRun = inputs.getFirst().equals(members.getFirst());
    if (includesOldestRun
        && members.stream()
            .skip(inputs.size())
            .allMatch(
                member ->
                    !member.written.isDone() || member.awaitRun().getKeyRanges().coversChunks())) {
      // The merge has all runs of earlier formats, and so the head of each of their chunks.
      layout.keyRanges().setCoversChunks(true);
    }
    // A tombstone or an expired entry may hide an entry of a run that the merge excludes.
    Predicate<Entry> isDropped = includesOldestRun ? deadEntries : _ -> false;
    RunWriter.Content content =
        layout.form().wordCount() > 0 && !(includesOldestRun && deadEntries.canExpire())
            ? writer ->
                writer.writeKeys(
                    new WordKeyMerger(
                        runs.stream().map(SortedRun::openKeyReader).toList(), layout.keyGroups()))
            : writer -> writer.writeEntries(mergeRuns(runs, isDropped));
    double flushNanosPerByte = (System.nanoTime() - openTimeNanos) / (flushedBytes.get() + 1.0);
    double nanosPerByte = Math.min(MAX_MERGE_NANOS_PER_BYTE, flushNanosPerByte / MERGE_RATE_FACTOR);
    inputs.forEach(member -> member.isMerging = true);
    merges.add(new Merge(inputs, startWrite(layout, content, nanosPerByte)));
  }

  static MergingCursor mergeRuns(List<SortedRun> newestFirst, Predicate<Entry> isDropped) {
    return new MergingCursor(newestFirst.stream().map(SortedRun::openCursor).toList(), isDropped);
  }

  private static boolean isDurable(Member member) {
    return member.uploaded.isDone() && !member.uploaded.isCompletedExceptionally();
  }

  private Member startWrite(RunLayout layout, RunWriter.Content content, double nanosPerByte) {
    return startUpload(
        CompletableFuture.supplyAsync(
            () -> files.writeRun(layout, content, new WritePacer(nanosPerByte, this::checkOpen)),
            executor),
        nanosPerByte);
  }

  private Member startUpload(CompletableFuture<SortedRun> written, double nanosPerByte) {
    nextQueueIndex = (nextQueueIndex + 1) % uploadQueues.size();
    // A paced merge would delay its queue. It needs uploaded inputs, so merges do not accumulate.
    Executor uploadExecutor = nanosPerByte > 0 ? executor : uploadQueues.get(nextQueueIndex);
    AtomicBoolean isAbandoned = new AtomicBoolean();
    CompletableFuture<SortedRun> uploaded =
        written.thenApplyAsync(run -> uploadRun(run, nanosPerByte, isAbandoned), uploadExecutor);
    return new Member(written, uploaded, false, isAbandoned);
  }

  /**
   * Waits out an outage for as long as the snapshots include the pending runs. Once a snapshot
   * needs an upload, its failure lets the job move to a worker that reaches the storage.
   */
  private SortedRun uploadRun(SortedRun run, double nanosPerByte, AtomicBoolean isAbandoned) {
    for (int retryIndex = 0; ; retryIndex++) {
      checkOpen();
      if (isAbandoned.get()) {
        throw new KeelsonException(ErrorCode.CANCELLED, "A merge has replaced the state file");
      }
      try {
        files.uploadRun(run, new WritePacer(nanosPerByte, this::checkOpen));
        return run;
      } catch (KeelsonException e) {
        if (e.getErrorCode() != ErrorCode.SERVICE_UNAVAILABLE
            || exceedsPendingLimit
            || describer.isAwaitingUpload()) {
          throw e;
        }
      }
      LockSupport.parkNanos(
          TimeUnit.MILLISECONDS.toNanos(UPLOAD_BACKOFF.getDelayMillis(retryIndex)));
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
