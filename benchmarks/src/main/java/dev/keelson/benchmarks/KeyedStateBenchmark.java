package dev.keelson.benchmarks;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.reflect.Reflection;
import dev.keelson.columnar.BytesColumnBuilder;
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
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Times the state of a DISTINCT that outgrows its memory, checkpoints included, and then its
 * restore on another worker from storage with a simulated latency and bandwidth. The arguments are
 * a {@link KeyKind}, the key count and a new directory.
 */
public final class KeyedStateBenchmark {
  private static final long MEMORY_BYTES = 64 << 20;
  private static final int BATCHES_PER_CHECKPOINT = 50;
  private static final int MAX_RECENT_DUPLICATE_DISTANCE = 100_000;

  /** One event in this many repeats an event of any age. */
  private static final int EVENTS_PER_OLD_DUPLICATE = 50_000;

  private static final int WARMUP_CHECKPOINT_COUNT = 20;
  private static final int RESTORED_CHECKPOINT_COUNT = 5;
  private static final long READ_LATENCY_NANOS = 10_000_000;

  /** 200 MB/s. */
  private static final long READ_NANOS_PER_BYTE = 5;

  private enum KeyKind {
    /** Four integers, the first of which grows. */
    INCREASING,
    /** Four random integers. */
    RANDOM,
    /** A random string of 32 characters, and a time that grows. */
    TEXT
  }

  private final KeyKind keyKind;
  private final SplittableRandom random = new SplittableRandom(1);
  private long distinctCount;
  private long longestBatchNanos;
  private long longestCheckpointNanos;

  private KeyedStateBenchmark(KeyKind keyKind) {
    this.keyKind = keyKind;
  }

  public static void main(String[] arguments) throws Exception {
    KeyedStateBenchmark benchmark =
        new KeyedStateBenchmark(KeyKind.valueOf(arguments[0].toUpperCase(Locale.ROOT)));
    Path directory = Files.createDirectory(Path.of(arguments[2]));
    try (ObjectStores objectStore = new ObjectStores()) {
      List<StateFile> checkpoint;
      try (var keySet = new CheckpointedKeySet(directory, "first", objectStore, List.of())) {
        benchmark.measureGrowth(keySet, Long.parseLong(arguments[1]));
        checkpoint = keySet.checkpoint;
      }
      long startNanos = System.nanoTime();
      try (var keySet =
          new CheckpointedKeySet(directory, "second", delayReads(objectStore), checkpoint)) {
        benchmark.measureRestore(keySet, startNanos);
      }
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void measureGrowth(CheckpointedKeySet keySet, long keyCount) {
    long startNanos = System.nanoTime();
    Duration startCpuTime = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    long stateBytes = 0;
    for (int checkpointIndex = 0; distinctCount < keyCount; checkpointIndex++) {
      if (checkpointIndex == WARMUP_CHECKPOINT_COUNT) {
        longestBatchNanos = 0;
        longestCheckpointNanos = 0;
      }
      stateBytes = runCheckpointInterval(keySet);
    }
    Duration cpuTime =
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().minus(startCpuTime);
    System.out.printf(
        "%s: %d ns of CPU and %d ns of wall time per key, %d MiB in %d files, longest batch %d ms, longest checkpoint %d ms%n",
        keyKind,
        cpuTime.toNanos() / keyCount,
        (System.nanoTime() - startNanos) / keyCount,
        stateBytes >> 20,
        keySet.checkpoint.size(),
        TimeUnit.NANOSECONDS.toMillis(longestBatchNanos),
        TimeUnit.NANOSECONDS.toMillis(longestCheckpointNanos));
  }

  private void measureRestore(CheckpointedKeySet keySet, long startNanos) {
    List<Long> timesMillis = new ArrayList<>();
    while (timesMillis.size() < RESTORED_CHECKPOINT_COUNT) {
      runCheckpointInterval(keySet);
      timesMillis.add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }
    System.out.printf("%s: checkpoints at %s ms after a restore%n", keyKind, timesMillis);
  }

  /** Returns the size of the checkpoint. */
  private long runCheckpointInterval(CheckpointedKeySet keySet) {
    for (int batchIndex = 0; batchIndex < BATCHES_PER_CHECKPOINT; batchIndex++) {
      long previousCount = distinctCount;
      RowBatch keys = generateKeys();
      long startNanos = System.nanoTime();
      int addedCount = keySet.addKeys(keys);
      longestBatchNanos = Math.max(longestBatchNanos, System.nanoTime() - startNanos);
      if (addedCount != distinctCount - previousCount) {
        throw new IllegalStateException(
            "Added %d keys; expected %d".formatted(addedCount, distinctCount - previousCount));
      }
    }
    long startNanos = System.nanoTime();
    long stateBytes = keySet.takeCheckpoint();
    longestCheckpointNanos = Math.max(longestCheckpointNanos, System.nanoTime() - startNanos);
    return stateBytes;
  }

  private RowBatch generateKeys() {
    int rowCount = RowBatch.TARGET_ROW_COUNT;
    long[][] values = new long[keyKind == KeyKind.TEXT ? 1 : 4][rowCount];
    BytesColumnBuilder texts = new BytesColumnBuilder(0);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      long id = generateId();
      long hash = RowHasher.hashLong(id);
      values[0][rowIndex] = keyKind == KeyKind.RANDOM ? hash : id;
      if (keyKind == KeyKind.TEXT) {
        texts.appendString(HexFormat.of().toHexDigits(hash) + HexFormat.of().toHexDigits(~hash));
      } else {
        values[1][rowIndex] = hash & 0x7FF;
        values[2][rowIndex] = hash >>> 13;
        values[3][rowIndex] = hash >>> 59;
      }
    }
    return new RowBatch(
        rowCount,
        Stream.concat(
                Arrays.stream(values).map(column -> new LongColumn(rowCount, column, null)),
                Stream.of(texts.build()).filter(_ -> keyKind == KeyKind.TEXT))
            .toArray(Column[]::new));
  }

  private long generateId() {
    int draw = random.nextInt(EVENTS_PER_OLD_DUPLICATE);
    if (distinctCount <= MAX_RECENT_DUPLICATE_DISTANCE || draw > EVENTS_PER_OLD_DUPLICATE / 100) {
      return distinctCount++;
    }
    return distinctCount
        - 1
        - random.nextLong(draw == 0 ? distinctCount : MAX_RECENT_DUPLICATE_DISTANCE);
  }

  /** Concurrent reads share the bandwidth. */
  private static ObjectStore delayReads(ObjectStore objectStore) {
    AtomicLong linkFreeTimeNanos = new AtomicLong(System.nanoTime());
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          if (method.getName().equals("readRange")) {
            long transferNanos = READ_NANOS_PER_BYTE * ((ByteBuffer) arguments[2]).remaining();
            long endNanos =
                linkFreeTimeNanos.updateAndGet(
                    freeNanos -> Math.max(freeNanos, System.nanoTime()) + transferNanos);
            TimeUnit.NANOSECONDS.sleep(endNanos + READ_LATENCY_NANOS - System.nanoTime());
          }
          return method.invoke(objectStore, arguments);
        });
  }

  private static final class CheckpointedKeySet implements AutoCloseable {
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final ObjectStore objectStore;
    private final KeyedStateStore store;
    List<StateFile> checkpoint;

    CheckpointedKeySet(
        Path directory, String workerName, ObjectStore objectStore, List<StateFile> checkpoint) {
      this.objectStore = objectStore;
      this.checkpoint = checkpoint;
      this.store =
          new KeyedStateStore(
              new StateFiles(
                  directory.resolve(workerName),
                  objectStore,
                  ObjectUris.toUri(directory.resolve("durable")),
                  InlineLimits.NONE),
              KeyGroupRange.ofTask(0, 1),
              checkpoint,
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
