package dev.keelson.execution.stream.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.stream.state.KeyedStateStore.KeyExpiry;
import dev.keelson.execution.stream.state.KeyedStateStore.ValueExpiry;
import dev.keelson.protocol.control.StateFile;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The costs of state beyond memory. The last of a key's six columns is its time and its id. */
final class LargeStateTest {
  private static final KeyGroupRange ALL_KEY_GROUPS = KeyGroupRange.ofTask(0, 1);
  private static final int TIME_COLUMN = 5;
  private static final List<DataType> KEY_TYPES =
      Collections.nCopies(TIME_COLUMN + 1, DataType.BIGINT);

  @TempDir Path directory;

  private final ObjectStores objectStore = new ObjectStores();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicLong downloadedBytes = new AtomicLong();
  private final AtomicLong uploadCount = new AtomicLong();
  private Executor executor = Runnable::run;
  private StoreSizes sizes = new StoreSizes(1, 4 << 20, Long.MAX_VALUE);

  @AfterEach
  void closeResources() {
    threads.close();
    objectStore.close();
  }

  /** Odd seeds use the store as a set. Each execution has other sizes and another parallelism. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void matchesModelUnderExpiryEvictionsAndRescaling(long seed) {
    Random random = new Random(seed);
    Map<Long, String> expected = new HashMap<>();
    List<StateFile> checkpoint = List.of();
    long minLiveTime = 1;
    for (int executionIndex = 0; executionIndex < 5; executionIndex++) {
      executor = random.nextBoolean() ? threads : Runnable::run;
      sizes =
          new StoreSizes(1 << random.nextInt(19), 700_000 << random.nextInt(2), random.nextInt(2));
      int taskCount = 1 + random.nextInt(3);
      List<KeyedStateStore> stores = new ArrayList<>();
      for (int index = 0; index < taskCount; index++) {
        stores.add(
            openStore(
                "local-%d-%d".formatted(index, random.nextInt(2)),
                KeyGroupRange.ofTask(index, taskCount),
                checkpoint));
      }
      for (int checkpointCount = random.nextInt(30); checkpointCount >= 0; checkpointCount--) {
        for (KeyedStateStore store : stores) {
          for (int batchIndex = 0; batchIndex < 3; batchIndex++) {
            long[] times =
                random
                    .longs(1500, minLiveTime + (batchIndex == 0 ? 0 : 17_000), minLiveTime + 20_000)
                    .toArray();
            applyBatch(store, selectOwnTimes(store, times), seed % 2 == 1, random, expected);
          }
        }
        minLiveTime += random.nextInt(random.nextInt(10) == 0 ? 30_000 : 3000);
        KeyExpiry expiry = createExpiryBelow(minLiveTime);
        checkpoint =
            stores.stream().flatMap(store -> takeSnapshot(store, expiry).stream()).toList();
      }
      List<Long> storedTimes = stores.stream().flatMap(store -> scanTimes(store).stream()).toList();
      long firstTime = minLiveTime;
      assertThat(storedTimes).allMatch(expected::containsKey);
      assertThat(storedTimes.stream().filter(time -> time >= firstTime).sorted().toList())
          .isEqualTo(
              expected.keySet().stream().filter(time -> time >= firstTime).sorted().toList());
      stores.forEach(KeyedStateStore::close);
    }
  }

  private static void applyBatch(
      KeyedStateStore store,
      long[] times,
      boolean isSet,
      Random random,
      Map<Long, String> expected) {
    if (isSet) {
      int[] addedIndexes = new int[times.length];
      assertThat(Arrays.copyOf(addedIndexes, store.addAbsentKeys(encodeKeys(times), addedIndexes)))
          .isEqualTo(
              IntStream.range(0, times.length)
                  .filter(index -> expected.put(times[index], "") == null)
                  .toArray());
      return;
    }
    assertThat(readValues(store, times))
        .isEqualTo(LongStream.of(times).mapToObj(expected::get).toList());
    List<String> values = new ArrayList<>();
    for (long time : times) {
      values.add(random.nextInt(4) == 0 ? null : random.nextInt(20) + "x".repeat(60));
      expected.compute(time, (_, _) -> values.getLast());
    }
    store.writeValues(
        encodeKeys(times), (BytesColumn) ColumnValues.createColumn(DataType.VARCHAR, values));
  }

  @Test
  void mergesSetsWithCommonKeysAfterRescaling() {
    Random random = new Random(1);
    Map<Long, String> expected = new HashMap<>();
    List<StateFile> checkpoint = List.of();
    sizes = new StoreSizes(1 << 20, 700_000, Long.MAX_VALUE);
    for (int taskCount : new int[] {2, 3, 1}) {
      List<StateFile> files = new ArrayList<>();
      List<Long> storedTimes = new ArrayList<>();
      for (int index = 0; index < taskCount; index++) {
        try (KeyedStateStore store =
            openStore("local-" + index, KeyGroupRange.ofTask(index, taskCount), checkpoint)) {
          for (int checkpointIndex = 0; checkpointIndex < 12; checkpointIndex++) {
            long[] times = selectOwnTimes(store, random.longs(12_000, 0, 400_000).toArray());
            applyBatch(store, times, true, random, expected);
            takeSnapshot(store, KeyExpiry.NEVER);
          }
          files.addAll(takeSnapshot(store, KeyExpiry.NEVER));
          storedTimes.addAll(scanTimes(store));
        }
      }
      checkpoint = files;
      assertThat(files).hasSizeLessThan(7 * taskCount);
      assertThat(storedTimes.stream().sorted().toList())
          .isEqualTo(expected.keySet().stream().sorted().toList());
    }
  }

  @Test
  void dropsExpiredFilesWithoutWritingOrDownloadingOthers() {
    List<StateFile> files = writeFiles(4, 100_000);
    try (KeyedStateStore store = openStore("other", ALL_KEY_GROUPS, files)) {
      downloadedBytes.set(0);
      uploadCount.set(0);

      assertThat(takeSnapshot(store, KeyExpiry.NEVER)).isEqualTo(files);
      assertThat(takeSnapshot(store, createExpiryBelow(200_000))).isEqualTo(files.subList(1, 4));
      assertThat(takeSnapshot(store, createExpiryBelow(200_001))).isEqualTo(files.subList(2, 4));
      assertThat(downloadedBytes).hasValue(0);
      assertThat(uploadCount).hasValue(0);
    }
  }

  @Test
  void rewritesOnlyTheExpiredFileThatOneFutureKeyRetains() {
    sizes = new StoreSizes(1, 64 << 20, Long.MAX_VALUE);
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of())) {
      addKeys(store, new long[] {Long.MAX_VALUE});
      List<StateFile> files = List.of();
      for (int start = 1; start < 40_000; start += 10_000) {
        addKeys(store, listTimes(start, start + 10_000));
        files = takeSnapshot(store, KeyExpiry.NEVER);
      }
      List<StateFile> laterFiles = List.of();
      for (int index = 0; index < 40; index++) {
        laterFiles = takeSnapshot(store, createExpiryBelow(15_000));
      }

      assertThat(laterFiles.subList(1, laterFiles.size())).isEqualTo(files.subList(1, 4));
      assertThat(scanTimes(store)).hasSize(30_001).contains(Long.MAX_VALUE);
      assertThat(laterFiles.getFirst().getByteCount())
          .isLessThan(files.getFirst().getByteCount() / 2);
    }
  }

  @Test
  void dropsFileThatExpiresAtAnySnapshotAfterMostOfItsKeys() {
    sizes = new StoreSizes(1, 64 << 20, Long.MAX_VALUE);
    for (int snapshotCount = 1; snapshotCount < 20; snapshotCount++) {
      try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of())) {
        addKeys(store, listTimes(1, 1000));
        for (int index = 0; index < snapshotCount; index++) {
          takeSnapshot(store, createExpiryBelow(900));
        }
        takeSnapshot(store, createExpiryBelow(1000));

        assertThat(takeSnapshot(store, createExpiryBelow(1000))).isEmpty();
      }
    }
  }

  @Test
  void keepsExpiredFileWhoseTombstoneHidesOlderEntry() {
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of())) {
      writeValues(store, new long[] {1, 1000}, "old");
      takeSnapshot(store, KeyExpiry.NEVER);
      writeValues(store, new long[] {1}, null);
      takeSnapshot(store, KeyExpiry.NEVER);

      assertThat(takeSnapshot(store, createExpiryBelow(1000))).hasSize(2);
      assertThat(scanTimes(store)).containsExactly(1000L);
      assertThat(takeSnapshot(store, createExpiryBelow(1001))).isEmpty();
    }
  }

  @Test
  void keepsFileWithChunkOfListThatHasNotExpired() {
    StateKeys chunkKeys =
        encodeKeys(new long[] {1000})
            .createChunkKeys(createValues(1, "chunk key"), new long[] {42});
    List<StateFile> files;
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of())) {
      writeValues(store, new long[] {1}, "head");
      store.writeValues(chunkKeys, createValues(1, "chunk"));
      takeSnapshot(store, KeyExpiry.NEVER);
      files = takeSnapshot(store, createExpiryBelow(1000));
    }

    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, files)) {
      assertThat(store.readValues(chunkKeys).getString(0)).isEqualTo("chunk");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void restoreDownloadsOnlyThePagesThatLookupsNeed(int taskCount) {
    List<StateFile> files = writeLargeFile();
    try (KeyedStateStore store = openStore("other", KeyGroupRange.ofTask(0, taskCount), files)) {
      long[] oldTimes = Arrays.copyOf(selectOwnTimes(store, listTimes(1, 100)), 1);

      assertThat(readValues(store, selectOwnTimes(store, listTimes(200_000, 210_000))))
          .containsOnlyNulls();
      assertThat(readValues(store, oldTimes)).doesNotContainNull();
      assertThat(takeSnapshot(store, KeyExpiry.NEVER)).hasSize(1);
      assertThat(downloadedBytes).hasValueLessThan(200_000);
    }
  }

  @Test
  void downloadsOnlyOwnKeyGroupsOfFileInUseAndReusesThatCopy() {
    List<StateFile> files = writeLargeFile();
    for (long maxBytes : new long[] {files.getFirst().getByteCount() / 3, 0}) {
      downloadedBytes.set(0);
      try (KeyedStateStore store = openStore("other", KeyGroupRange.ofTask(1, 4), files)) {
        assertThat(readValues(store, selectOwnTimes(store, listTimes(1, 200))))
            .doesNotContainNull();
        assertThat(scanTimes(store)).hasSize(selectOwnTimes(store, listTimes(1, 150_000)).length);
      }
      assertThat(downloadedBytes).hasValueLessThanOrEqualTo(maxBytes);
    }
  }

  @Test
  void boundsMappedIndexPages() {
    List<StateFile> files = writeFiles(4, 100_000);
    long initialBytes = RunIndex.getProcessLoadedBytes();
    sizes = new StoreSizes(1, 4 << 20, initialBytes + 500_000);
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, files)) {
      assertThat(readValues(store, new Random(1).longs(5000, 1, 400_000).toArray()))
          .doesNotContainNull();

      assertThat(RunIndex.getProcessLoadedBytes() - initialBytes).isBetween(1L, 500_000L);
    }
    assertThat(RunIndex.getProcessLoadedBytes()).isEqualTo(initialBytes);
  }

  /** Any read of a zeroed file fails, so these keys come from memory. */
  @Test
  void keepsKeysInUseInMemoryWhileOthersAreEvicted() throws IOException {
    long[] hotTimes = listTimes(1, 1000);
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of())) {
      writeValues(store, listTimes(1, 2000), "hot or cold");
      zeroLocalCopy(takeSnapshot(store, KeyExpiry.NEVER).getFirst(), 0);
      for (int start = 2000; start < 100_000; start += 1000) {
        writeValues(store, listTimes(start, start + 1000), "x".repeat(100));
        assertThat(readValues(store, hotTimes)).doesNotContainNull();
      }

      assertCorruptionIsDetected(() -> readValues(store, listTimes(1000, 2000)));
    }
  }

  @Test
  void detectsZeroedEndOfFileInScan() throws IOException {
    List<StateFile> files = writeFiles(1, 1000);
    byte[] content = objectStore.readObject(files.getFirst().getUri()).orElseThrow();
    zeroLocalCopy(files.getFirst(), RunLayout.decodeHeader(content, "").getBucketsOffset());

    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, files)) {
      assertCorruptionIsDetected(() -> scanTimes(store));
    }
  }

  /** The file is from 6661d097, and has the times 1 to 20 beyond its four key ranges. */
  @Test
  void readsAndMergesFileOfFormatVersion3() {
    byte[] content =
        HexFormat.of()
            .parseHex(
                "4b5353540300000000000000000400000000000000000000020000000000000000000000"
                    + "000000000200000000000000000000000000000002000000000000000000000000000000"
                    + "0200000000000000020000000100000014000000000000000153de7a545bd55700000000"
                    + "00000000000000000000000000000000ac84933c0463000001048000000840000820c001"
                    + "000042107010008020080080010220411021100001002010012200001003200004180020"
                    + "20000041000010820200024406400085000380004e0019804800a00081008022040ce200"
                    + "408102400001024600020508012445081040220c00500911001528800028530002003240"
                    + "00410084100100000000000052010000000000003a0000805e19a239140600020069aa51"
                    + "046000020069aa51046000020069aa51046000020069aa51046000020069aa5104600005"
                    + "01af0500c93c063159c612d1a904");
    String uri = ObjectUris.toUri(directory.resolve("version-3.state"));
    objectStore.writeObject(uri, content);
    StateFile file =
        StateFile.newBuilder()
            .setUri(uri)
            .setByteCount(content.length)
            .setKeyGroupEnd(KeyGroupRange.KEY_GROUP_COUNT)
            .build();
    sizes = StoreSizes.DEFAULT;
    List<StateFile> files = List.of(file);
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, files)) {
      assertThat(readValues(store, new long[] {20, 21})).containsExactly("", null);
      for (int time = 100; time < 108; time++) {
        addKeys(store, listTimes(time, time + 1));
        files = takeSnapshot(store, createExpiryBelow(11));
      }
    }

    assertThat(files).doesNotContain(file);
    try (KeyedStateStore store = openStore("other", ALL_KEY_GROUPS, files)) {
      assertThat(addKeys(store, listTimes(11, 22))).isEqualTo(1);
    }
  }

  private static void assertCorruptionIsDetected(Runnable read) {
    assertThatThrownBy(read::run)
        .isInstanceOfSatisfying(
            KeelsonException.class,
            e -> assertThat(e.getErrorCode()).isEqualTo(ErrorCode.CORRUPT_DATA));
  }

  private void zeroLocalCopy(StateFile file, long start) throws IOException {
    Path copy = directory.resolve("local").resolve(StateFiles.getFileName(file.getUri()));
    try (FileChannel channel = FileChannel.open(copy, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate((int) (file.getByteCount() - start)), start);
    }
  }

  /** Writes a set of the times from 1. */
  private List<StateFile> writeFiles(int fileCount, int keyCount) {
    sizes = StoreSizes.DEFAULT;
    List<StateFile> files = List.of();
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, files)) {
      for (int index = 0; index < fileCount; index++) {
        addKeys(store, listTimes(1 + index * keyCount, 1 + (index + 1) * keyCount));
        files = takeSnapshot(store, KeyExpiry.NEVER);
      }
    }
    return files;
  }

  /** Writes 50 MB for the times below 150,000. */
  private List<StateFile> writeLargeFile() {
    sizes = StoreSizes.DEFAULT;
    try (KeyedStateStore store = openStore("local", ALL_KEY_GROUPS, List.of())) {
      writeValues(store, listTimes(1, 150_000), "x".repeat(300));
      return takeSnapshot(store, KeyExpiry.NEVER);
    }
  }

  private KeyedStateStore openStore(
      String localName, KeyGroupRange keyGroups, List<StateFile> files) {
    ObjectStore countingStore =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("readRange")) {
                    downloadedBytes.addAndGet(((ByteBuffer) arguments[2]).remaining());
                  } else if (method.getName().equals("createUpload")) {
                    uploadCount.incrementAndGet();
                  }
                  return method.invoke(objectStore, arguments);
                });
    return new KeyedStateStore(
        new StateFiles(
            directory.resolve(localName),
            countingStore,
            ObjectUris.toUri(directory.resolve("durable")),
            InlineLimits.NONE),
        keyGroups,
        files,
        TaskContext.createStandalone(256 << 20, directory).createReservation("state"),
        executor,
        sizes);
  }

  private static List<StateFile> takeSnapshot(KeyedStateStore store, KeyExpiry expiry) {
    return store.takeSnapshot(expiry, ValueExpiry.NEVER).join();
  }

  private static KeyExpiry createExpiryBelow(long minLiveTime) {
    return new TimeExpiry(KEY_TYPES, TIME_COLUMN, time -> time < minLiveTime);
  }

  private static int addKeys(KeyedStateStore store, long[] times) {
    return store.addAbsentKeys(encodeKeys(times), new int[times.length]);
  }

  private static void writeValues(KeyedStateStore store, long[] times, String value) {
    store.writeValues(encodeKeys(times), createValues(times.length, value));
  }

  private static BytesColumn createValues(int count, String value) {
    return (BytesColumn)
        ColumnValues.createColumn(DataType.VARCHAR, Collections.nCopies(count, value));
  }

  private static List<String> readValues(KeyedStateStore store, long[] times) {
    BytesColumn values = store.readValues(encodeKeys(times));
    return IntStream.range(0, times.length)
        .mapToObj(index -> values.isNull(index) ? null : values.getString(index))
        .toList();
  }

  private static List<Long> scanTimes(KeyedStateStore store) {
    List<Long> times = new ArrayList<>();
    store.scanKeys(
        keys -> {
          LongColumn column = RowCodec.decodeRows(KEY_TYPES, keys).getLongColumn(TIME_COLUMN);
          Arrays.stream(column.getValues(), 0, column.getRowCount()).forEach(times::add);
        });
    return times;
  }

  private static long[] selectOwnTimes(KeyedStateStore store, long[] times) {
    StateKeys keys = encodeKeys(times);
    return IntStream.range(0, times.length)
        .filter(index -> store.getKeyGroups().containsHash(keys.getHash(index)))
        .mapToLong(index -> times[index])
        .toArray();
  }

  private static long[] listTimes(int start, int end) {
    return LongStream.range(start, end).toArray();
  }

  private static StateKeys encodeKeys(long[] times) {
    Column[] columns = new Column[KEY_TYPES.size()];
    Arrays.fill(
        columns,
        new LongColumn(times.length, LongStream.of(times).map(time -> time % 3).toArray(), null));
    columns[TIME_COLUMN] = new LongColumn(times.length, times, null);
    return StateKeys.encodeKeys(new RowBatch(times.length, columns));
  }
}
