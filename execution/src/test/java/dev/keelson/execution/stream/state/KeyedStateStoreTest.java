package dev.keelson.execution.stream.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.stream.StreamTaskContexts;
import dev.keelson.execution.stream.state.KeyedStateStore.KeyExpiry;
import dev.keelson.execution.stream.state.KeyedStateStore.ValueExpiry;
import dev.keelson.protocol.control.StateFile;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

final class KeyedStateStoreTest {
  private static final KeyGroupRange ALL_KEY_GROUPS = KeyGroupRange.ofTask(0, 1);
  private static final List<DataType> KEY_TYPES = List.of(DataType.BIGINT);

  @TempDir Path directory;

  private final ObjectStores objectStore = new ObjectStores();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile CountDownLatch uploadGate = new CountDownLatch(0);
  private final AtomicInteger uploadCount = new AtomicInteger();
  private volatile boolean isStorageDown;
  private InlineLimits inlineLimits = InlineLimits.NONE;

  @AfterEach
  void closeResources() {
    uploadGate.countDown();
    threads.close();
    objectStore.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void behavesLikeMapAcrossEvictionsMergesAndRescaling(long seed) {
    inlineLimits = new InlineLimits(1 << 20, Duration.ZERO);
    Random random = new Random(seed);
    Map<Long, String> expected = new HashMap<>();
    List<StateFile> checkpoint = List.of();
    for (int executionCount = 0; executionCount < 5; executionCount++) {
      int taskCount = 1 + random.nextInt(5);
      List<KeyedStateStore> stores = new ArrayList<>();
      for (int index = 0; index < taskCount; index++) {
        stores.add(
            openStore(
                "local-" + random.nextInt(3),
                KeyGroupRange.ofTask(index, taskCount),
                checkpoint,
                threads));
      }
      for (int checkpointCount = random.nextInt(15); checkpointCount >= 0; checkpointCount--) {
        for (int index = 0; index < taskCount; index++) {
          int taskIndex = index;
          long[] keys =
              random
                  .longs(4000, 0, 30_000)
                  .filter(
                      key ->
                          KeyGroupRange.getTaskIndex(RowHasher.hashLong(key), taskCount)
                              == taskIndex)
                  .toArray();
          assertThat(readValues(stores.get(index), keys))
              .isEqualTo(LongStream.of(keys).mapToObj(expected::get).toList());
          List<String> values = new ArrayList<>();
          for (long key : keys) {
            int length = random.nextInt(4000) == 0 ? 400_000 : random.nextInt(400);
            values.add(random.nextInt(4) == 0 ? null : "x".repeat(length));
            expected.put(key, values.getLast());
          }
          stores
              .get(index)
              .writeValues(
                  encodeKeys(keys),
                  (BytesColumn) ColumnValues.createColumn(DataType.VARCHAR, values));
        }
        checkpoint =
            stores.stream()
                .flatMap(
                    store -> store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join().stream())
                .toList();
      }
      stores.forEach(KeyedStateStore::close);
    }

    try (KeyedStateStore store = openStore("new", ALL_KEY_GROUPS, checkpoint, threads)) {
      expected.values().removeIf(Objects::isNull);
      assertThat(scanKeys(store)).isEqualTo(expected.keySet().stream().sorted().toList());
    }
  }

  /** Buckets with a NULL or a string keep their entries, and the others are packed. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void behavesLikeSetAcrossEvictionsMergesAndRestores(long seed) {
    Random random = new Random(seed);
    List<DataType> types =
        List.of(
            DataType.BIGINT, DataType.BIGINT, seed % 3 == 0 ? DataType.VARCHAR : DataType.BIGINT);
    long[] multipliers = {1, -1000, 1_000_000, 0x9E37_79B9_7F4A_7C15L, Long.MIN_VALUE, 1L << 42};
    Set<List<Object>> expectedKeys = new HashSet<>();
    List<StateFile> checkpoint = List.of();
    for (int executionIndex = 0; executionIndex < 3; executionIndex++) {
      try (KeyedStateStore store =
          openStore("local-" + executionIndex, ALL_KEY_GROUPS, checkpoint, Runnable::run)) {
        for (int checkpointIndex = 0; checkpointIndex < 15; checkpointIndex++) {
          List<List<Object>> rows = new ArrayList<>();
          for (long id : random.longs(random.nextInt(4000), 0, 100_000).toArray()) {
            Object last = seed % 3 == 0 ? "\0".repeat(id % 300 == 0 ? 1 : 0) : (Object) (id % 2);
            rows.add(
                Arrays.asList(
                    id % 500 == 0 ? null : id / 4, id * multipliers[(int) seed - 1], last));
          }
          RowBatch keys =
              new RowBatch(
                  rows.size(),
                  IntStream.range(0, types.size())
                      .mapToObj(
                          column ->
                              ColumnValues.createColumn(
                                  types.get(column),
                                  rows.stream().map(row -> row.get(column)).toList()))
                      .toArray(Column[]::new));
          int[] addedIndexes = new int[rows.size()];
          int addedCount = store.addAbsentKeys(StateKeys.encodeKeys(keys), addedIndexes);
          assertThat(Arrays.copyOf(addedIndexes, addedCount))
              .isEqualTo(
                  IntStream.range(0, rows.size())
                      .filter(index -> expectedKeys.add(rows.get(index)))
                      .toArray());
          checkpoint = store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join();
        }
        List<List<Object>> storedKeys = new ArrayList<>();
        store.scanKeys(
            encoded ->
                storedKeys.addAll(
                    ColumnValues.getRows(types, RowCodec.decodeRows(types, encoded))));
        assertThat(storedKeys).hasSameSizeAs(expectedKeys);
        assertThat(new HashSet<>(storedKeys)).isEqualTo(expectedKeys);
      }
    }
  }

  @Test
  void scansLargeKeysInBatchesOfBoundedSize() {
    List<List<Object>> rows =
        LongStream.range(0, 300)
            .mapToObj(id -> List.<Object>of(id + "x".repeat(32 << 10)))
            .toList();
    List<BytesColumn> batches = new ArrayList<>();
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of(), Runnable::run)) {
      store.addAbsentKeys(
          StateKeys.encodeKeys(ColumnValues.createBatch(List.of(DataType.VARCHAR), rows)),
          new int[rows.size()]);
      store.scanKeys(batches::add);
    }

    assertThat(batches.stream().mapToInt(BytesColumn::getRowCount).sum()).isEqualTo(rows.size());
    assertThat(batches).allMatch(keys -> keys.computeValueBytes() < 2 * RowBatch.TARGET_BYTE_COUNT);
  }

  @Test
  void runsShareLookupBuffers() {
    int runCount = 40;
    int valueBytes = 256 << 10;
    List<StateFile> files = new ArrayList<>();
    for (int key = 0; key < runCount; key++) {
      try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of(), Runnable::run)) {
        writeValues(store, key, key + 1, "x".repeat(valueBytes));
        files.addAll(store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join());
      }
    }
    ThreadMXBean allocations = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, files, Runnable::run)) {
      // The first lookup also loads classes.
      addKeys(store, 0, 1);
      long startBytes = allocations.getCurrentThreadAllocatedBytes();
      addKeys(store, 1, runCount);

      assertThat(allocations.getCurrentThreadAllocatedBytes() - startBytes)
          .isLessThan(runCount / 4L * valueBytes);
    }
  }

  @Test
  void storesSetOfIntegersInFewerBytesThanTheirHashes() {
    assertThat(writeFiles().getFirst().getByteCount()).isLessThan(500L * Long.BYTES);
  }

  @Test
  void snapshotExcludesLaterWritesAndUploadsOnlyNewEntries() {
    inlineLimits = new InlineLimits(0, Duration.ofDays(1));
    Deque<Runnable> backgroundSteps = new ArrayDeque<>();
    try (KeyedStateStore store =
        openStore("local", ALL_KEY_GROUPS, List.of(), backgroundSteps::addLast)) {
      addKeys(store, 0, 10_000);
      CompletableFuture<List<StateFile>> first =
          store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER);
      assertThat(addKeys(store, 9_990, 10_010)).isEqualTo(10);
      assertThat(first).isNotDone();
      runSteps(backgroundSteps);
      CompletableFuture<List<StateFile>> second =
          store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER);
      runSteps(backgroundSteps);

      assertThat(second.join()).hasSize(2).startsWith(first.join().getFirst());
      assertThat(second.join().getLast().getByteCount())
          .isLessThan(first.join().getFirst().getByteCount() / 100);
      try (KeyedStateStore restored =
          openStore("other", ALL_KEY_GROUPS, first.join(), Runnable::run)) {
        assertThat(scanKeys(restored)).hasSize(10_000);
      }
    }
  }

  @Test
  void includesRepeatedlyUpdatedKeysWhileStorageStalls() {
    inlineLimits = new InlineLimits(64 << 10, Duration.ZERO);
    long[] keys = LongStream.range(0, 1000).toArray();
    List<StateFile> included = List.of();
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of(), threads)) {
      uploadGate = new CountDownLatch(1);
      for (int version = 0; version < 150; version++) {
        store.writeValues(
            encodeKeys(keys),
            (BytesColumn)
                ColumnValues.createColumn(
                    DataType.VARCHAR, Collections.nCopies(keys.length, "v" + version)));
        included = store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join();
      }
      addKeys(store, 1000, 40_000);
      CompletableFuture<List<StateFile>> large =
          store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER);

      assertThat(included).singleElement().matches(file -> !file.getContent().isEmpty());
      assertThat(large).isNotDone();
      uploadGate.countDown();
      assertThat(countMissingKeys(large.join(), 40_001)).isEqualTo(1);
    }

    inlineLimits = InlineLimits.NONE;
    try (KeyedStateStore restored = openStore("other", ALL_KEY_GROUPS, included, Runnable::run)) {
      List<StateFile> uploaded = restored.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join();
      assertThat(uploaded).singleElement().matches(file -> file.getContent().isEmpty());
      assertThat(readValues(restored, keys)).containsOnly("v149");
    }
  }

  /** The first run is too large to be merged with the small runs that follow it. */
  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "new")
  void partialMergeKeepsExpiredEntryThatHidesOlderValue(String newValue) {
    List<StateFile> files = List.of();
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of(), Runnable::run)) {
      writeValues(store, 0, 1000, "x".repeat(4000));
      var _ = store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER);
      writeValues(store, 0, 1, newValue);
      for (int key = 1000; key < 1008; key++) {
        addKeys(store, key, key + 1);
        files = store.takeSnapshot(createExpiryBelow(1), ValueExpiry.NEVER).join();
      }
    }

    assertThat(files).hasSizeBetween(2, 5);
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, files, Runnable::run)) {
      assertThat(readValues(store, new long[] {0})).containsExactly(newValue);
    }
  }

  private static void writeValues(KeyedStateStore store, int start, int end, String value) {
    store.writeValues(
        encodeKeys(LongStream.range(start, end).toArray()),
        (BytesColumn)
            ColumnValues.createColumn(DataType.VARCHAR, Collections.nCopies(end - start, value)));
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 300})
  void releasesUnreservedMemoryAtASnapshotOnlyBesideManyTasks(int taskCount) {
    try (TaskContext context = StreamTaskContexts.createContext(taskCount, directory);
        KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of(), threads, context)) {
      List<StateFile> files = List.of();
      for (int index = 0; index < 20; index++) {
        writeValues(store, 100 * index, 2000, "value " + index);
        files = store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join();
      }

      assertThat(store.getMemoryBytes() < 64 << 10).isEqualTo(taskCount == 300);
      assertThat(readValues(store, LongStream.range(0, 2000).toArray()))
          .isEqualTo(IntStream.range(0, 2000).mapToObj(key -> "value " + key / 100).toList());
      assertThat(countMissingKeys(files, 2000)).isZero();
    }
  }

  private static KeyExpiry createExpiryBelow(long minLiveKey) {
    return (data, offset) ->
        RowCodec.readLong(KEY_TYPES, 0, data, offset).orElseThrow() < minLiveKey;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergesLargeRunOnceItsEntriesAreExpiredOrDeleted(boolean isDeleted) {
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of(), Runnable::run)) {
      writeValues(store, 0, 1000, "x".repeat(4000));
      List<StateFile> files = store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join();
      writeValues(store, 0, isDeleted ? 1000 : 0, null);
      for (int key = 1000; key < 1040; key++) {
        addKeys(store, key, key + 1);
        files =
            store
                .takeSnapshot(
                    isDeleted ? KeyExpiry.NEVER : createExpiryBelow(1000), ValueExpiry.NEVER)
                .join();
      }

      assertThat(files.stream().mapToLong(StateFile::getByteCount).sum()).isLessThan(100_000);
      assertThat(scanKeys(store)).hasSize(40);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void behavesLikeMapThroughOutagesOfStorage(long seed) {
    inlineLimits = new InlineLimits(64 << 10, Duration.ZERO);
    Random random = new Random(seed);
    long[] allKeys = LongStream.range(0, 300).toArray();
    Map<Long, String> expected = new HashMap<>();
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of(), threads)) {
      for (int version = 0; version < 450; version++) {
        // The first outage has more snapshots than a store may have pending uploads.
        isStorageDown = (version >= 10 && version < 350) || (version >= 400 && version < 420);
        long[] keys = random.longs(1 + random.nextInt(20), 0, 300).distinct().toArray();
        List<String> values = new ArrayList<>();
        for (long key : keys) {
          values.add(random.nextInt(4) == 0 ? null : "v".repeat(random.nextInt(40)) + version);
          expected.put(key, values.getLast());
        }
        store.writeValues(
            encodeKeys(keys), (BytesColumn) ColumnValues.createColumn(DataType.VARCHAR, values));
        List<StateFile> files = store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join();

        if (version % 15 == 14) {
          try (KeyedStateStore restored =
              openStore("other-" + version, ALL_KEY_GROUPS, files, threads)) {
            assertThat(readValues(restored, allKeys))
                .isEqualTo(LongStream.of(allKeys).mapToObj(expected::get).toList());
          }
        }
      }
      assertThat(readValues(store, allKeys))
          .isEqualTo(LongStream.of(allKeys).mapToObj(expected::get).toList());
    }
  }

  @Test
  void failsSnapshotThatNeedsUploadDuringOutage() {
    inlineLimits = new InlineLimits(64 << 10, Duration.ZERO);
    isStorageDown = true;
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of(), threads)) {
      addKeys(store, 0, 40_000);

      assertThat(store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER))
          .failsWithin(Duration.ofMinutes(1))
          .withThrowableThat()
          .withMessageContaining("The storage is down");
    }
  }

  @Test
  void boundsUploadsWhileStorageStalls() {
    inlineLimits = new InlineLimits(64 << 10, Duration.ZERO);
    uploadGate = new CountDownLatch(1);
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of(), threads)) {
      for (int key = 0; key < 100; key++) {
        addKeys(store, key, key + 1);
        store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join();
      }

      assertThat(uploadCount).hasValueLessThan(10);
    }
  }

  @Test
  void stopsReadingValuesAboveLimit() {
    StateKeys keys = encodeKeys(LongStream.range(0, 1000).toArray());
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of(), Runnable::run)) {
      writeValues(store, 0, 1000, "x".repeat(4000));

      assertThat(store.tryReadValues(keys, 3_999_999)).isEmpty();
      assertThat(store.tryReadValues(keys, 4_000_000)).isPresent();
    }
  }

  @Test
  void mergesBoundFileCountAndDropExpiredKeys() throws IOException {
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of(), Runnable::run)) {
      List<StateFile> files = List.of();
      for (int start = 0; start < 20_000; start += 100) {
        long effectiveWatermark = start - 500L;
        addKeys(store, start, start + 100);
        files =
            store
                .takeSnapshot(
                    (data, offset) ->
                        RowCodec.readLong(KEY_TYPES, 0, data, offset).orElseThrow()
                            < effectiveWatermark,
                    ValueExpiry.NEVER)
                .join();
      }

      assertThat(files).hasSizeLessThan(10);
      assertThat(scanKeys(store)).hasSizeLessThan(1500).contains(19_400L, 19_999L);
      try (Stream<Path> localFiles = Files.list(directory.resolve("local"))) {
        assertThat(localFiles).hasSizeLessThan(20);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 1950, 2300})
  void detectsCorruptLocalCopyAndDownloadsItAgain(int offset) throws IOException {
    List<StateFile> files = writeCorruptCopy(offset);

    assertThatThrownBy(() -> countMissingKeys(files, 500))
        .isInstanceOfSatisfying(
            KeelsonException.class,
            e -> assertThat(e.getErrorCode()).isEqualTo(ErrorCode.CORRUPT_DATA))
        .hasMessageContaining(files.getFirst().getUri());
    assertThat(countMissingKeys(files, 501)).isEqualTo(1);
  }

  /** The buckets of {@link #writeFiles} are packed, because their entries have no values. */
  @Test
  void detectsCorruptBucketThatIsNotPacked() throws IOException {
    List<StateFile> files;
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of(), Runnable::run)) {
      store.writeValues(
          encodeKeys(LongStream.range(0, 500).toArray()),
          (BytesColumn) ColumnValues.createColumn(DataType.VARCHAR, Collections.nCopies(500, "x")));
      files = store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join();
    }
    flipLocalBit(files.getFirst(), 5000);

    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, files, Runnable::run)) {
      assertThatThrownBy(() -> store.readValues(encodeKeys(LongStream.range(0, 500).toArray())))
          .isInstanceOfSatisfying(
              KeelsonException.class,
              e -> assertThat(e.getErrorCode()).isEqualTo(ErrorCode.CORRUPT_DATA));
    }
    assertThat(countMissingKeys(files, 501)).isEqualTo(1);
  }

  @Test
  void downloadsCopyWithCorruptHeaderWithoutFailing() throws IOException {
    assertThat(countMissingKeys(writeCorruptCopy(9), 501)).isEqualTo(1);
  }

  @Test
  void discardsAllLocalCopiesAtFirstCorruptOne() throws IOException {
    List<StateFile> files = writeCorruptCopy(2300);
    List<StateFile> otherOperatorFiles = writeCorruptCopy(2300);

    assertThatThrownBy(() -> countMissingKeys(files, 500)).isInstanceOf(KeelsonException.class);

    assertThat(countMissingKeys(otherOperatorFiles, 501)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 200, 1950, 2300})
  void refusesToUploadCorruptCopy(int offset) throws IOException {
    StateFile file = writeFiles().getFirst();
    StateFiles stateFiles =
        new StateFiles(directory.resolve("local"), objectStore, "", inlineLimits);
    try (SortedRun run = stateFiles.restoreRun(file, ALL_KEY_GROUPS, Runnable::run)) {
      objectStore.deleteObject(file.getUri());
      flipLocalBit(file, offset);

      assertThatThrownBy(() -> stateFiles.uploadRun(run, _ -> {}))
          .isInstanceOf(KeelsonException.class);
    }
    assertThat(objectStore.getMetadata(file.getUri())).isEmpty();
  }

  private List<StateFile> writeFiles() {
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of(), Runnable::run)) {
      addKeys(store, 0, 500);
      return store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join();
    }
  }

  private List<StateFile> writeCorruptCopy(int offset) throws IOException {
    List<StateFile> files = writeFiles();
    flipLocalBit(files.getFirst(), offset);
    return files;
  }

  private void flipLocalBit(StateFile file, int offset) throws IOException {
    Path copy = directory.resolve("local").resolve(StateFiles.getFileName(file.getUri()));
    byte[] bytes = Files.readAllBytes(copy);
    bytes[offset] ^= 1;
    Files.write(copy, bytes);
  }

  @Test
  void readsLargeFileBeforeItsDownloadStarts() {
    List<StateFile> files;
    long[] keys = LongStream.range(0, 2000).toArray();
    List<String> values = LongStream.of(keys).mapToObj(key -> key + "x".repeat(5000)).toList();
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of(), Runnable::run)) {
      store.writeValues(
          encodeKeys(keys), (BytesColumn) ColumnValues.createColumn(DataType.VARCHAR, values));
      files = store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join();
    }
    Path copy =
        directory.resolve("other").resolve(StateFiles.getFileName(files.getFirst().getUri()));
    Deque<Runnable> downloads = new ArrayDeque<>();
    Executor deferDownloads =
        step -> {
          if (step instanceof CompletableFuture.AsynchronousCompletionTask) {
            step.run();
          } else {
            downloads.add(step);
          }
        };

    try (KeyedStateStore store = openStore("other", ALL_KEY_GROUPS, files, deferDownloads)) {
      assertThat(readValues(store, keys)).isEqualTo(values);
      assertThat(scanKeys(store)).hasSize(keys.length);
      assertThat(store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join()).isEqualTo(files);
      assertThat(copy).doesNotExist();

      runSteps(downloads);
      assertThat(copy)
          .hasSameBinaryContentAs(directory.resolve("local").resolve(copy.getFileName()));
    }
  }

  @Test
  void restoresFromLocalCopyWithoutDurableStorage() {
    List<StateFile> files;
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of(), Runnable::run)) {
      addKeys(store, 0, 500);
      files = store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join();
    }
    objectStore.deleteObject(files.getFirst().getUri());

    assertThat(countMissingKeys(files, 500)).isZero();
    assertThatThrownBy(() -> openStore("other", ALL_KEY_GROUPS, files, Runnable::run))
        .hasMessageContaining("does not exist");
  }

  /**
   * Checkpoints of earlier builds stay readable only while the hash and the format are unchanged.
   */
  @Test
  void readsFileOfFormatVersion2() {
    byte[] content =
        HexFormat.of()
            .parseHex(
                "4b53535402000000000000000004000000000000000000000200000000000000ffffffff"
                    + "ffffff7f0000000000000080ffffffffffffff7f0000000000000080ffffffffffffff7f"
                    + "000000000000008001000000010000000300000000000000ef4eae6999e7f78300000000"
                    + "00000000000000000000000000000000de1a041802000000000300000900000000000004"
                    + "000000000080009000000020008000080000006000000200000020000000002208000000"
                    + "600000000000000080000201d000000000000000fb00000000000000230000008801b466"
                    + "c15c0289ec2d0a9102010102ce56971cde35589702010104afcd1d7b39a820e2010100");
    String uri = ObjectUris.toUri(directory.resolve("version-2.state"));
    objectStore.writeObject(uri, content);
    StateFile file =
        StateFile.newBuilder()
            .setUri(uri)
            .setByteCount(content.length)
            .setKeyGroupEnd(KeyGroupRange.KEY_GROUP_COUNT)
            .build();

    assertThat(countMissingKeys(List.of(file), 5)).isEqualTo(2);
  }

  private int countMissingKeys(List<StateFile> files, int keyCount) {
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, files, Runnable::run)) {
      return addKeys(store, 0, keyCount);
    }
  }

  private KeyedStateStore openStore(
      String localName, KeyGroupRange keyGroups, List<StateFile> files, Executor executor) {
    return openStore(
        localName, keyGroups, files, executor, TaskContext.createStandalone(2 << 20, directory));
  }

  private KeyedStateStore openStore(
      String localName,
      KeyGroupRange keyGroups,
      List<StateFile> files,
      Executor executor,
      TaskContext context) {
    return new KeyedStateStore(
        new StateFiles(
            directory.resolve(localName),
            createGatedStore(),
            ObjectUris.toUri(directory.resolve("durable")),
            inlineLimits),
        keyGroups,
        files,
        context.createReservation("state"),
        executor,
        StoreSizes.DEFAULT);
  }

  /**
   * Returns a view of {@code objectStore} in which two of three uploads wait for {@code
   * uploadGate}.
   */
  private ObjectStore createGatedStore() {
    return (ObjectStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals("createUpload")) {
                if (isStorageDown) {
                  throw new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, "The storage is down");
                }
                if (uploadCount.getAndIncrement() % 3 != 2) {
                  uploadGate.await();
                }
              }
              return method.invoke(objectStore, arguments);
            });
  }

  private static void runSteps(Deque<Runnable> steps) {
    while (!steps.isEmpty()) {
      steps.removeFirst().run();
    }
  }

  private static int addKeys(KeyedStateStore store, int start, int end) {
    return store.addAbsentKeys(
        encodeKeys(LongStream.range(start, end).toArray()), new int[end - start]);
  }

  private static List<String> readValues(KeyedStateStore store, long[] keys) {
    BytesColumn values = store.readValues(encodeKeys(keys));
    return IntStream.range(0, keys.length)
        .mapToObj(index -> values.isNull(index) ? null : values.getString(index))
        .toList();
  }

  private static List<Long> scanKeys(KeyedStateStore store) {
    List<Long> keys = new ArrayList<>();
    store.scanKeys(
        encoded ->
            ColumnValues.getRows(KEY_TYPES, RowCodec.decodeRows(KEY_TYPES, encoded))
                .forEach(row -> keys.add((Long) row.getFirst())));
    Collections.sort(keys);
    return keys;
  }

  private static StateKeys encodeKeys(long[] keys) {
    return StateKeys.encodeKeys(new RowBatch(keys.length, new LongColumn(keys.length, keys, null)));
  }
}
