package dev.keelson.worker.shuffle;

import dev.keelson.columnar.MemoryBudget;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.http.MetricsPage;
import dev.keelson.protocol.plan.SubPartitioning;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.worker.runtime.TaskThread;
import dev.keelson.worker.runtime.WorkerServices;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves ranges of sub-partitions. The first read of a partition splits this worker's part of it,
 * and the result is kept until the tasks of the other ranges have read theirs. See
 * journal/sub-partitions.md. Thread-safe.
 *
 * <p>A split is only a cache. If it fails, as on a full disk, the answer is the whole partition, of
 * which the reader selects its rows.
 */
public final class PartitionSplitter implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(PartitionSplitter.class);

  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
  // A split is deleted after this many ticks without a read.
  private static final int MAX_IDLE_TICKS = 240;
  // Once all its sub-partitions have been read, it is kept only for tasks that the leader moves.
  private static final int MAX_CONSUMED_IDLE_TICKS = 2;

  /** Maps are merged up to about this size, so that several threads share a larger partition. */
  private static final long TARGET_GROUP_BYTES = 16 << 20;

  /** The garbage collector would copy a larger split, which costs more than a temporary file. */
  private static final long MAX_MEMORY_SPLIT_BYTES = 1 << 20;

  private static final long MIN_RUN_BYTES = 512 << 10;
  private static final long MAX_RUN_BYTES = 64 << 20;
  private static final long THREAD_IDLE_SECONDS = 60;

  /** One partition of an exchange. The stage includes its generation. */
  private record PartitionKey(
      StageKey stage, int nodeIndex, SubPartitioning partitioning, int firstSubPartition) {
    PartitionKey(SliceRead read) {
      this(
          read.getStage(),
          read.getNodeIndex(),
          read.getSubPartitioning(),
          SubPartitioner.getFirstSubPartition(read));
    }
  }

  private record SplitKey(PartitionKey partition, List<MapOutput> outputs) {}

  private final WorkerServices services;
  private final OutputStore outputs;
  private final AtomicLong availableMemoryBytes;
  private final long maxRunBytes;
  private final Executor deletionExecutor;
  private final BooleanSupplier sharesCore;
  private final ThreadPoolExecutor threads;
  // For the splits that are throttled, so that they do not delay the others.
  private final ThreadPoolExecutor recoveryThreads;
  private volatile Set<String> activeJobIds = Set.of();
  private final AtomicLong progressCount = new AtomicLong();
  private final AtomicLong splitCount = new AtomicLong();
  private final AtomicLong splitNanos = new AtomicLong();
  private final AtomicLong splitCpuNanos = new AtomicLong();

  // This splitter's monitor guards the map, and each split's `unreadIndexes` and `idleTickCount`.
  private final Map<SplitKey, Split> splits = new HashMap<>();

  /** Creates a splitter whose threads yield the CPU to others while {@code sharesCore} holds. */
  public PartitionSplitter(
      WorkerServices services,
      OutputStore outputs,
      int threadCount,
      MemoryBudget budget,
      Executor deletionExecutor,
      BooleanSupplier sharesCore) {
    this.services = services;
    this.outputs = outputs;
    this.availableMemoryBytes = new AtomicLong(budget.getSplitCacheBytes());
    // A reservation would count as shared memory, and could make a broadcast table too large to
    // share.
    this.maxRunBytes =
        Math.clamp(budget.getSplitBufferBytes() / threadCount, MIN_RUN_BYTES, MAX_RUN_BYTES);
    this.deletionExecutor = deletionExecutor;
    this.sharesCore = sharesCore;
    this.threads = createThreads(threadCount);
    this.recoveryThreads = createThreads(threadCount);
    services.eventLoop().scheduleRepeatedly(TICK_INTERVAL, this::handleTick);
  }

  private static ThreadPoolExecutor createThreads(int threadCount) {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            THREAD_IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            body -> new TaskThread(body, "worker-splitter"),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  /** Names the jobs with tasks that run or wait for a slot on this worker. */
  public void setActiveJobs(Set<String> jobIds) {
    if (!activeJobIds.equals(jobIds)) {
      activeJobIds = Set.copyOf(jobIds);
    }
  }

  /** Returns a counter that changes while some split advances. */
  long getProgressCount() {
    return progressCount.get();
  }

  public void addMetrics(MetricsPage page) {
    page.addCounter(
        "keelson_shuffle_splits_total",
        "Partitions split into sub-partitions",
        Map.of(),
        splitCount.get());
    page.addCounter(
        "keelson_shuffle_split_seconds_total",
        "Time from the first read of a partition until it was split",
        Map.of(),
        splitNanos.get() / 1e9);
    page.addCounter(
        "keelson_shuffle_split_cpu_seconds_total",
        "CPU time of the splits",
        Map.of(),
        splitCpuNanos.get() / 1e9);
  }

  public synchronized long getFileBytes() {
    return splits.values().stream().mapToLong(split -> split.store.getFileBytes()).sum();
  }

  /** Returns what this worker holds of {@code read}, without blocking. */
  CompletableFuture<RetainedData> readRange(SliceRead read) {
    if (!read.getVerifiesChecksums()) {
      return readSplit(read);
    }
    return CompletableFuture.runAsync(() -> outputs.deleteCorruptOutputs(read), this::execute)
        .thenCompose(
            _ -> {
              removePartition(read);
              return readSplit(read);
            });
  }

  private CompletableFuture<RetainedData> readSplit(SliceRead read) {
    OutputSelection selection = outputs.selectOutputs(read);
    OutputSelection unordered = selection.filterOutputs(read, true);
    OutputSelection ordered = selection.filterOutputs(read, false);
    CompletableFuture<RetainedData> split =
        unordered.getOutputs().isEmpty()
            ? CompletableFuture.completedFuture(new RetainedData(new SliceData()))
            : acquireSplit(read, unordered).selectRange(read);
    return ordered.getOutputs().isEmpty()
        ? split
        : split.thenApplyAsync(data -> addOrderedOutputs(read, ordered, data), this::execute);
  }

  private RetainedData addOrderedOutputs(
      SliceRead read, OutputSelection ordered, RetainedData split) {
    // The answer for a failed split has the whole partition of all outputs.
    if (split.data().getMapCount() > 0 && !split.data().isDivided()) {
      return split;
    }
    return new RetainedData(
        SliceData.concatenate(List.of(split.data(), outputs.selectData(read, ordered))),
        split::releaseData);
  }

  private synchronized Split acquireSplit(SliceRead read, OutputSelection selection) {
    SplitKey key = new SplitKey(new PartitionKey(read), selection.getOutputs());
    int start = read.getPartitionStart() - key.partition().firstSubPartition();
    int end = read.getPartitionEnd() - key.partition().firstSubPartition();
    BitSet neededIndexes = BitSet.valueOf(read.getUnneededSubPartitions().toByteArray());
    neededIndexes.flip(0, read.getSubPartitioning().getSubPartitionCount());
    neededIndexes.set(start, end);
    Split split = splits.get(key);
    if (split == null || split.storedIndexes.nextClearBit(start) < end) {
      removeSplits(other -> other.key.equals(key));
      split = new Split(key, read, selection, neededIndexes);
      splits.put(key, split);
    }
    split.unreadIndexes.and(neededIndexes);
    split.unreadIndexes.clear(start, end);
    split.idleTickCount = 0;
    split.referenceCount.incrementAndGet();
    return split;
  }

  /** Deletes the splits of the partition of {@code read}, whose file may be damaged. */
  void removePartition(SliceRead read) {
    PartitionKey partition = new PartitionKey(read);
    removeSplits(split -> split.key.partition().equals(partition));
  }

  /** Deletes the splits of the exchange of {@code read}. */
  public void removeExchange(SliceRead read) {
    removeSplits(
        split ->
            split.key.partition().stage().equals(read.getStage())
                && split.key.partition().nodeIndex() == read.getNodeIndex());
  }

  public void removeStages(Predicate<StageKey> condition) {
    removeSplits(split -> condition.test(split.key.partition().stage()));
  }

  private synchronized void handleTick() {
    splits.values().stream()
        .filter(split -> split.result.isDone())
        .forEach(split -> split.idleTickCount++);
    removeSplits(
        split ->
            split.idleTickCount
                > (split.unreadIndexes.isEmpty() ? MAX_CONSUMED_IDLE_TICKS : MAX_IDLE_TICKS));
  }

  private synchronized void removeSplits(Predicate<Split> condition) {
    for (Split split : splits.values().stream().filter(condition).toList()) {
      splits.remove(split.key);
      split.releaseReference();
    }
  }

  private void execute(Runnable job) {
    execute(threads, job);
  }

  private void execute(Executor executor, Runnable job) {
    executor.execute(
        () -> {
          if (sharesCore.getAsBoolean()) {
            ((TaskThread) Thread.currentThread()).lowerPriority();
          }
          ThreadMXBean clock = ManagementFactory.getThreadMXBean();
          long startNanos = clock.getCurrentThreadCpuTime();
          job.run();
          splitCpuNanos.addAndGet(clock.getCurrentThreadCpuTime() - startNanos);
        });
  }

  /** Returns the groups that each {@link SplitWriter} merges. */
  private static List<List<SliceData>> divideGroups(SliceData partition) {
    List<List<SliceData>> result = new ArrayList<>();
    long byteCount = TARGET_GROUP_BYTES;
    for (SliceData group : partition.listGroups()) {
      // A reader cannot separate the maps of such a group, so it must not include further ones.
      boolean isMerged = group.getMapCount() > 1;
      if (isMerged || byteCount >= TARGET_GROUP_BYTES) {
        result.add(new ArrayList<>());
        byteCount = 0;
      }
      result.getLast().add(group);
      byteCount += isMerged ? TARGET_GROUP_BYTES : group.getByteCount();
    }
    return result;
  }

  @Override
  public void close() {
    removeStages(_ -> true);
    threads.close();
    recoveryThreads.close();
  }

  /** One partition of some outputs, divided into sub-partitions. */
  private final class Split {
    final SplitKey key;
    final BitSet storedIndexes;
    final BitSet unreadIndexes;
    final ChunkStore store;
    final CompletableFuture<SliceData> result;
    // The cache has one reference, and each unfinished read has one.
    final AtomicInteger referenceCount = new AtomicInteger(1);
    int idleTickCount;

    Split(SplitKey key, SliceRead read, OutputSelection selection, BitSet neededIndexes) {
      this.key = key;
      this.storedIndexes = neededIndexes;
      this.unreadIndexes = (BitSet) neededIndexes.clone();
      SliceRead unsplitRead = SubPartitioner.createUnsplitRead(read);
      long estimatedBytes = selection.estimateMapBytes(unsplitRead) * key.outputs().size();
      this.store =
          new ChunkStore(
              estimatedBytes <= MAX_MEMORY_SPLIT_BYTES ? availableMemoryBytes : new AtomicLong(),
              services.temporaryDirectory().resolve("split-" + splitCount.incrementAndGet()));
      long startNanos = System.nanoTime();
      this.result =
          CompletableFuture.supplyAsync(
                  () -> outputs.selectData(unsplitRead, selection), PartitionSplitter.this::execute)
              .thenCompose(partition -> splitPartition(read, partition))
              .whenComplete((_, _) -> splitNanos.addAndGet(System.nanoTime() - startNanos));
    }

    private CompletableFuture<SliceData> splitPartition(SliceRead read, SliceData partition) {
      List<CompletableFuture<SliceData>> parts =
          divideGroups(partition).stream()
              .map(
                  groups ->
                      CompletableFuture.supplyAsync(
                          () -> splitGroups(read, groups),
                          job -> execute(isRepeated() ? recoveryThreads : threads, job)))
              .toList();
      return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
          .thenApply(
              _ -> SliceData.concatenate(parts.stream().map(CompletableFuture::join).toList()));
    }

    /** Returns whether some ranges have run, so that this split reads rows which no task needs. */
    private boolean isRepeated() {
      return storedIndexes.cardinality() < key.partition().partitioning().getSubPartitionCount();
    }

    private boolean delaysOtherJobs() {
      String jobId = key.partition().stage().getJobId();
      return isRepeated() && activeJobIds.stream().anyMatch(other -> !other.equals(jobId));
    }

    private SliceData splitGroups(SliceRead read, List<SliceData> groups) {
      RecoveryThrottle throttle =
          new RecoveryThrottle(this::delaysOtherJobs, System::nanoTime, LockSupport::parkNanos);
      try {
        return new SplitWriter(
                read, storedIndexes, store, maxRunBytes, () -> recordProgress(throttle))
            .splitGroups(groups);
      } catch (RuntimeException | OutOfMemoryError e) {
        if (!store.isClosed() && !threads.isShutdown()) {
          logger.warn("Serving a partition without splitting it: {}", e.toString());
          store.closeStore(deletionExecutor);
        }
        throw e;
      }
    }

    private void recordProgress(RecoveryThrottle throttle) {
      throttle.pauseIfDue();
      if (store.isClosed() || threads.isShutdown()) {
        throw new CancellationException();
      }
      progressCount.incrementAndGet();
    }

    /** Passes the caller's reference to the result. */
    CompletableFuture<RetainedData> selectRange(SliceRead read) {
      int offset = key.partition().firstSubPartition();
      return result
          .thenApply(
              data ->
                  new RetainedData(
                      data.selectPartitions(
                          read.getPartitionStart() - offset, read.getPartitionEnd() - offset, true),
                      this::releaseReference))
          .exceptionallyAsync(
              _ -> {
                releaseReference();
                return new RetainedData(outputs.selectData(SubPartitioner.createUnsplitRead(read)));
              },
              PartitionSplitter.this::execute);
    }

    void releaseReference() {
      if (referenceCount.decrementAndGet() == 0) {
        store.closeStore(deletionExecutor);
      }
    }
  }
}
