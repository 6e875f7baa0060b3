package dev.keelson.worker.shuffle;

import dev.keelson.columnar.MemoryBudget;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.shuffle.SliceRead;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The task outputs on this worker's disk. Thread-safe. */
public final class OutputStore implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(OutputStore.class);

  /** The leader waits only briefly for a restart. Later blocks are verified by their readers. */
  private static final Duration MAX_STARTUP_VERIFICATION_TIME = Duration.ofSeconds(1);

  private final Path directory;
  private final long incarnation;
  private final Executor deletionExecutor;
  private final Consumer<AttemptId> lossListener;
  private final AtomicLong fileCount = new AtomicLong();

  private final PartitionMerger merger;
  private final IndexCache indexCache;
  private final WriteBufferPool writeBuffers;
  private final Map<StageKey, PackFile> packs = new ConcurrentHashMap<>();

  // Guarded by this store's monitor.
  private final Map<StageKey, StageOutputs> stages = new HashMap<>();
  private long storedBytes;

  /**
   * Opens {@code directory}, and keeps the intact outputs that earlier incarnations left there.
   *
   * @param lossListener is told, on any thread, of each output that is found corrupt later
   */
  public OutputStore(
      Path directory,
      long incarnation,
      MemoryBudget budget,
      int slotCount,
      Executor deletionExecutor,
      Consumer<AttemptId> lossListener)
      throws IOException {
    this.directory = Files.createDirectories(directory).toAbsolutePath();
    this.incarnation = incarnation;
    this.merger = new PartitionMerger(budget.getMergeCacheBytes());
    this.indexCache = new IndexCache(budget.getShuffleIndexCacheBytes());
    this.writeBuffers = new WriteBufferPool(budget.getShuffleWriteBufferBytes(), slotCount);
    this.deletionExecutor = deletionExecutor;
    this.lossListener = lossListener;
    long deadlineNanos = System.nanoTime() + MAX_STARTUP_VERIFICATION_TIME.toNanos();
    try (Stream<Path> paths = Files.list(this.directory)) {
      for (Path path : paths.toList()) {
        recoverFile(path, System.nanoTime() - deadlineNanos < 0);
      }
    }
  }

  private void recoverFile(Path path, boolean verifiesBlocks) throws IOException {
    SharedFile file = new SharedFile(path);
    List<Chunk.InFile> contents =
        path.toString().endsWith(PackFile.SUFFIX)
            ? PackFile.listRecords(file)
            : List.of(new Chunk.InFile(file, 0, Files.size(path)));
    for (Chunk.InFile content : contents) {
      try {
        MapOutput output = new MapOutput(content, OutputFiles.readFooter(content), indexCache);
        if ((!verifiesBlocks || isIntact(output, output::verifyFile)) && file.tryRetain()) {
          addOutput(output);
        }
      } catch (InvalidInputException e) {
        logger.info("Deleting an incomplete output: {}", e.getMessage());
      }
    }
    file.releaseFile();
  }

  /**
   * Starts the output of {@code attempt}, which {@link #addOutput} makes readable later.
   *
   * @param allowsPacking whether this worker runs enough tasks of the stage to gain from a pack
   *     file
   */
  public OutputFileWriter createWriter(AttemptId attempt, boolean allowsPacking) {
    String prefix = "stage" + attempt.getStage().getStageId();
    PackFile pack =
        allowsPacking
            ? packs.computeIfAbsent(
                attempt.getStage(),
                _ -> new PackFile(() -> new SharedFile(createPath(prefix, PackFile.SUFFIX))))
            : null;
    return new OutputFileWriter(
        createPath(prefix + "-task" + attempt.getTaskIndex(), ".shuffle"),
        pack,
        writeBuffers,
        indexCache);
  }

  /** Closes the descriptor with which the tasks of {@code stage} append their small outputs. */
  public void closePack(StageKey stage) {
    PackFile pack = packs.get(stage);
    if (pack != null) {
      deletionExecutor.execute(pack::closeChannel);
    }
  }

  private Path createPath(String prefix, String suffix) {
    return directory.resolve(
        prefix + "-" + incarnation + "-" + fileCount.incrementAndGet() + suffix);
  }

  public synchronized void addOutput(MapOutput output) {
    storedBytes += output.getFileBytes();
    stages
        .computeIfAbsent(output.getResult().getAttempt().getStage(), _ -> new StageOutputs())
        .addOutput(output);
  }

  /** Deletes the file of an output that is not, or no longer, in this store. */
  public void discardOutput(MapOutput output) {
    output.evictIndexes();
    deletionExecutor.execute(output.getFile()::releaseFile);
  }

  public synchronized void approveOutput(AttemptId attempt) {
    getStage(attempt.getStage()).approveOutput(attempt);
  }

  /** Deletes the output of {@code attempt} and returns whether it existed. */
  public synchronized boolean deleteOutput(AttemptId attempt) {
    MapOutput output = getStage(attempt.getStage()).removeOutput(attempt);
    if (output != null) {
      deleteStoredOutput(output);
    }
    return output != null;
  }

  public synchronized void deleteStages(Predicate<StageKey> condition) {
    for (StageKey stage : stages.keySet().stream().filter(condition).toList()) {
      getStage(stage).streamOutputs().forEach(this::deleteStoredOutput);
      stages.remove(stage);
    }
    packs.keySet().stream().filter(condition).forEach(this::closePack);
    packs.keySet().removeIf(condition);
    deletionExecutor.execute(merger::removeDeletedWindows);
  }

  private void deleteStoredOutput(MapOutput output) {
    storedBytes -= output.getFileBytes();
    discardOutput(output);
  }

  public List<AttemptResult> listResults() {
    return listOutputs().stream().map(MapOutput::getResult).toList();
  }

  public synchronized long getStoredBytes() {
    return storedBytes;
  }

  private synchronized List<MapOutput> listOutputs() {
    return stages.values().stream().flatMap(StageOutputs::streamOutputs).toList();
  }

  /** Returns what this worker holds of {@code read}, with each map at most once. */
  SliceData selectData(SliceRead read) {
    if (read.getVerifiesChecksums()) {
      deleteCorruptOutputs(read);
    }
    try {
      return selectOutputs(read)
          .selectData(
              SubPartitioner.needsSplit(read) ? SubPartitioner.createUnsplitRead(read) : read,
              merger);
    } catch (InvalidInputException e) {
      // The reader finds its maps missing and asks again.
      deleteCorruptOutputs(read);
      return new SliceData();
    }
  }

  /** Returns whether {@link #selectData} would read files. */
  boolean needsDiskAccess(SliceRead read) {
    return read.getVerifiesChecksums()
        || selectOutputs(read).needsDiskAccess(SubPartitioner.createUnsplitRead(read));
  }

  synchronized OutputSelection selectOutputs(SliceRead read) {
    return getStage(read.getStage()).selectOutputs(read);
  }

  /** Deletes and reports the outputs in which the bytes of {@code read} are not intact. */
  void deleteCorruptOutputs(SliceRead read) {
    SliceRead unsplitRead = SubPartitioner.createUnsplitRead(read);
    deleteFailingOutputs(read, output -> output.verifySlice(unsplitRead));
  }

  /** Like {@link #deleteCorruptOutputs}, but checks only that each file has its length. */
  void deleteTruncatedOutputs(SliceRead read) {
    deleteFailingOutputs(read, MapOutput::verifyLength);
  }

  private void deleteFailingOutputs(SliceRead read, Consumer<MapOutput> verification) {
    for (MapOutput output : selectOutputs(read).getOutputs()) {
      AttemptId attempt = output.getResult().getAttempt();
      if (!isIntact(output, () -> verification.accept(output)) && deleteOutput(attempt)) {
        PackFile pack = packs.get(attempt.getStage());
        if (pack != null) {
          pack.abandonFile();
        }
        lossListener.accept(attempt);
      }
    }
  }

  private static boolean isIntact(MapOutput output, Runnable verification) {
    try {
      verification.run();
      return true;
    } catch (InvalidInputException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      logger.warn("Deleting {}: {}", output.getFile().getPath(), e.getMessage());
      return false;
    }
  }

  private StageOutputs getStage(StageKey key) {
    StageOutputs stage = stages.get(key);
    return stage == null ? new StageOutputs() : stage;
  }

  /** Closes the descriptors and leaves the files for the next incarnation. */
  @Override
  public void close() {
    packs.values().forEach(PackFile::closeChannel);
    listOutputs().forEach(output -> output.getFile().closeFile());
  }
}
