package dev.keelson.benchmarks;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.stream.state.InlineLimits;
import dev.keelson.execution.stream.state.KeyGroupRange;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.KeyedStateStore.KeyExpiry;
import dev.keelson.execution.stream.state.KeyedStateStore.ValueExpiry;
import dev.keelson.execution.stream.state.StateFiles;
import dev.keelson.execution.stream.state.StateKeys;
import dev.keelson.execution.stream.state.StoreSizes;
import dev.keelson.protocol.control.StateFile;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Times the state of a DISTINCT that outgrows its memory, checkpoints included. The arguments are
 * {@code increasing} or {@code random} ids, the key count and a new directory.
 */
public final class KeyedStateBenchmark {
  private static final long MEMORY_BYTES = 64 << 20;

  private static final int BATCHES_PER_CHECKPOINT = 50;
  private static final int MAX_DUPLICATE_DISTANCE = 100_000;

  private KeyedStateBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectory(Path.of(arguments[2]));
    try (ObjectStores objectStore = new ObjectStores();
        CheckpointedKeySet keySet = new CheckpointedKeySet(directory, objectStore)) {
      System.out.println(
          measureKeySet(keySet, arguments[0].equals("random"), Long.parseLong(arguments[1])));
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static String measureKeySet(
      CheckpointedKeySet keySet, boolean hasRandomIds, long keyCount) {
    SplittableRandom random = new SplittableRandom(1);
    long startNanos = System.nanoTime();
    Duration startCpuTime = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    long distinctCount = 0;
    long addedCount = 0;
    long stateBytes = 0;
    for (int batchCount = 1; distinctCount < keyCount; batchCount++) {
      long[][] values = new long[4][RowBatch.TARGET_ROW_COUNT];
      for (int rowIndex = 0; rowIndex < RowBatch.TARGET_ROW_COUNT; rowIndex++) {
        boolean isDuplicate = distinctCount > MAX_DUPLICATE_DISTANCE && random.nextInt(100) == 0;
        long id =
            isDuplicate
                ? distinctCount - 1 - random.nextInt(MAX_DUPLICATE_DISTANCE)
                : distinctCount++;
        long hash = RowHasher.hashLong(id);
        values[0][rowIndex] = hasRandomIds ? hash : id;
        values[1][rowIndex] = hash & 0x7FF;
        values[2][rowIndex] = hash >>> 13;
        values[3][rowIndex] = hash >>> 59;
      }
      addedCount +=
          keySet.addKeys(
              new RowBatch(
                  RowBatch.TARGET_ROW_COUNT,
                  Arrays.stream(values)
                      .map(column -> new LongColumn(column.length, column, null))
                      .toArray(Column[]::new)));
      if (batchCount % BATCHES_PER_CHECKPOINT == 0) {
        stateBytes = keySet.takeCheckpoint();
      }
    }
    if (addedCount != distinctCount) {
      throw new IllegalStateException(
          "Added %d keys; expected %d".formatted(addedCount, distinctCount));
    }
    Duration cpuTime =
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().minus(startCpuTime);
    return "%d ns of CPU and %d ns of wall time per key, %d MiB of state"
        .formatted(
            cpuTime.toNanos() / keyCount,
            (System.nanoTime() - startNanos) / keyCount,
            stateBytes >> 20);
  }

  private static final class CheckpointedKeySet implements AutoCloseable {
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final ObjectStore objectStore;
    private final KeyedStateStore store;
    private List<StateFile> checkpoint = List.of();

    CheckpointedKeySet(Path directory, ObjectStore objectStore) {
      this.objectStore = objectStore;
      this.store =
          new KeyedStateStore(
              new StateFiles(
                  directory.resolve("local"),
                  objectStore,
                  ObjectUris.toUri(directory.resolve("durable")),
                  InlineLimits.NONE),
              KeyGroupRange.ofTask(0, 1),
              List.of(),
              TaskContext.createStandalone(MEMORY_BYTES, directory).createReservation("state"),
              threads,
              StoreSizes.DEFAULT);
    }

    /** Returns the count of keys that were absent. */
    int addKeys(RowBatch keys) {
      return store.addAbsentKeys(StateKeys.encodeKeys(keys), new int[keys.getRowCount()]);
    }

    /** Returns the size of the checkpoint, once it is durable. */
    long takeCheckpoint() {
      List<StateFile> files = store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join();
      checkpoint.stream()
          .filter(file -> !files.contains(file))
          .forEach(file -> objectStore.deleteObject(file.getUri()));
      checkpoint = files;
      return files.stream().mapToLong(StateFile::getByteCount).sum();
    }

    @Override
    public void close() {
      store.close();
      threads.close();
    }
  }
}
