package dev.keelson.worker.shuffle;

import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.worker.runtime.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

  // Guarded by this store's monitor. A map may have several outputs, which are interchangeable.
  private final Map<StageKey, NavigableMap<Integer, List<MapOutput>>> stages = new HashMap<>();

  /**
   * Opens {@code directory}, and keeps the intact outputs that earlier incarnations left there.
   *
   * @param lossListener is told, on any thread, of each output that is found corrupt later
   */
  public OutputStore(
      Path directory, long incarnation, Executor deletionExecutor, Consumer<AttemptId> lossListener)
      throws IOException {
    this.directory = Files.createDirectories(directory).toAbsolutePath();
    this.incarnation = incarnation;
    this.deletionExecutor = deletionExecutor;
    this.lossListener = lossListener;
    long deadlineNanos = System.nanoTime() + MAX_STARTUP_VERIFICATION_TIME.toNanos();
    try (Stream<Path> paths = Files.list(this.directory)) {
      for (Path path : paths.toList()) {
        recoverOutput(path, System.nanoTime() - deadlineNanos < 0);
      }
    }
  }

  private void recoverOutput(Path path, boolean verifiesBlocks) throws IOException {
    try {
      MapOutput output = new MapOutput(path, Files.size(path), OutputFiles.readFooter(path));
      if (!verifiesBlocks || isIntact(output, output::verifyFile)) {
        addOutput(output);
      } else {
        output.getFile().deleteFile();
      }
    } catch (InvalidInputException e) {
      logger.info("Deleting an incomplete output: {}", e.getMessage());
      LocalDisk.deleteFile(path);
    }
  }

  public OutputFileWriter createWriter(AttemptId attempt) {
    String name =
        "stage%d-task%d-%d-%d.shuffle"
            .formatted(
                attempt.getStage().getStageId(),
                attempt.getTaskIndex(),
                incarnation,
                fileCount.incrementAndGet());
    return new OutputFileWriter(directory.resolve(name));
  }

  public synchronized void addOutput(MapOutput output) {
    stages
        .computeIfAbsent(output.getResult().getAttempt().getStage(), _ -> new TreeMap<>())
        .computeIfAbsent(output.getMapIndex(), _ -> new ArrayList<>(1))
        .add(output);
  }

  /** Deletes the file of an output that is not, or no longer, in this store. */
  public void discardOutput(MapOutput output) {
    deletionExecutor.execute(output.getFile()::deleteFile);
  }

  public synchronized void approveOutput(AttemptId attempt) {
    MapOutput output = findOutput(attempt);
    if (output != null) {
      output.markApproved();
    }
  }

  /** Deletes the output of {@code attempt} and returns whether it existed. */
  public synchronized boolean deleteOutput(AttemptId attempt) {
    MapOutput output = findOutput(attempt);
    if (output != null) {
      getOutputs(attempt.getStage(), attempt.getTaskIndex()).remove(output);
      discardOutput(output);
    }
    return output != null;
  }

  public synchronized void deleteStages(Predicate<StageKey> condition) {
    for (StageKey stage : stages.keySet().stream().filter(condition).toList()) {
      Objects.requireNonNull(stages.remove(stage))
          .values()
          .forEach(outputs -> outputs.forEach(this::discardOutput));
    }
  }

  public List<AttemptResult> listResults() {
    return listOutputs().stream().map(MapOutput::getResult).toList();
  }

  public long getStoredBytes() {
    return listOutputs().stream().mapToLong(MapOutput::getFileBytes).sum();
  }

  private synchronized List<MapOutput> listOutputs() {
    return stages.values().stream()
        .flatMap(maps -> maps.values().stream())
        .flatMap(List::stream)
        .toList();
  }

  /** Returns what this worker holds of {@code read}, with each map at most once. */
  SliceData selectData(SliceRead read) {
    SliceData data = new SliceData();
    for (MapOutput output : selectOutputs(read)) {
      if (read.getVerifiesChecksums() && !isIntact(output, () -> output.verifySlice(read))) {
        AttemptId attempt = output.getResult().getAttempt();
        if (deleteOutput(attempt)) {
          lossListener.accept(attempt);
        }
      } else {
        output.appendSlice(read, data);
      }
    }
    return data;
  }

  private synchronized List<MapOutput> selectOutputs(SliceRead read) {
    NavigableMap<Integer, List<MapOutput>> maps = stages.get(read.getStage());
    if (maps == null) {
      return List.of();
    }
    Collection<List<MapOutput>> candidates =
        read.getMapIndexesCount() == 0
            ? maps.subMap(read.getMapStart(), read.getMapEnd()).values()
            : read.getMapIndexesList().stream().map(maps::get).filter(Objects::nonNull).toList();
    List<MapOutput> selected = new ArrayList<>();
    for (List<MapOutput> outputs : candidates) {
      for (MapOutput output : outputs) {
        if (output.isServable(read)) {
          selected.add(output);
          break;
        }
      }
    }
    return selected;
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

  private @Nullable MapOutput findOutput(AttemptId attempt) {
    return getOutputs(attempt.getStage(), attempt.getTaskIndex()).stream()
        .filter(output -> output.getResult().getAttempt().equals(attempt))
        .findFirst()
        .orElse(null);
  }

  private List<MapOutput> getOutputs(StageKey stage, int mapIndex) {
    NavigableMap<Integer, List<MapOutput>> maps = stages.get(stage);
    return maps == null ? List.of() : maps.getOrDefault(mapIndex, List.of());
  }

  /** Closes the descriptors and leaves the files for the next incarnation. */
  @Override
  public void close() {
    listOutputs().forEach(output -> output.getFile().closeFile());
  }
}
