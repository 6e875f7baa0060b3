package dev.keelson.connectors.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.ForwardingStore;
import dev.keelson.connectors.TestTables;
import dev.keelson.formats.parquet.PageCache;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import dev.keelson.testservices.MinioServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PageCacheTest {
  private static final PageCache CACHE = PageCache.getProcessCache();
  private static final long LARGE_CAPACITY_BYTES = 256 << 20;
  private static final int ROW_COUNT = 60_000;
  private static final int[] COLUMN_INDEXES = {0, 1, 2};
  private static final List<Field> COLUMNS =
      List.of(
          new Field("id", DataType.BIGINT),
          new Field("amount", DataType.BIGINT),
          new Field("name", DataType.VARCHAR));

  /**
   * The range, the NULLs, the string lengths and the dictionary size change with the row number.
   */
  private static final String QUERY =
      """
      SELECT range AS id,
        CASE WHEN range % (2 + range // 9000) > 0 THEN range << (range // 1500) END AS amount,
        CASE WHEN range // 7000 <> 3 THEN repeat('x', range // 1000) || range % (1 + range // 4) END AS name
      FROM range(60000)""";

  private static final List<List<Object>> EXPECTED_ROWS =
      LongStream.range(0, ROW_COUNT)
          .mapToObj(
              id ->
                  TestTables.createRow(
                      id,
                      id % (2 + id / 9000) > 0 ? id << (id / 1500) : null,
                      id / 7000 != 3 ? "x".repeat((int) id / 1000) + id % (1 + id / 4) : null))
          .toList();

  @AutoClose private static MinioServer server;
  @AutoClose private static ObjectStores store;

  @TempDir private Path directory;
  private final AtomicLong readByteCount = new AtomicLong();
  private boolean isForbidden;

  /** The pinned splits of a job, which its tasks can read any number of times. */
  private record Scan(TableSource.Bounded source, List<ByteString> splits) {
    List<List<Object>> readRows() {
      return readRows(() -> {});
    }

    List<List<Object>> readRows(Runnable afterBatch) {
      List<List<Object>> rows = new ArrayList<>();
      try (SplitReader reader = source.openSplits(splits, COLUMN_INDEXES, new FixedReservation())) {
        splits.forEach(
            _ ->
                reader.readNextSplit(
                    batch -> {
                      rows.addAll(ColumnValues.getRows(TestTables.getTypes(COLUMNS), batch));
                      afterBatch.run();
                    }));
      }
      return rows;
    }
  }

  @BeforeAll
  static void startServer() throws IOException {
    server = MinioServer.start();
    store = new ObjectStores(server.getClientEnvironment());
  }

  @BeforeEach
  void enableCache() {
    CACHE.setCapacityBytes(LARGE_CAPACITY_BYTES);
  }

  @AfterEach
  void disableCache() {
    CACHE.evictIdleChunks(Duration.ZERO);
    assertThat(CACHE.getCachedBytes()).isZero();
    CACHE.setCapacityBytes(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void admitsChunksAtTheirSecondUse(boolean isRemote) throws Exception {
    Scan scan = planScan(writeFile(isRemote, "ROW_GROUP_SIZE 20000"));

    assertThat(scan.readRows()).isEqualTo(EXPECTED_ROWS);
    assertThat(CACHE.getCachedBytes()).isZero();
    assertThat(scan.readRows()).isEqualTo(EXPECTED_ROWS);
    assertThat(readByteCount.getAndSet(0)).isPositive();
    assertThat(scan.readRows()).isEqualTo(EXPECTED_ROWS);

    assertThat(readByteCount).hasValue(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "false | COMPRESSION snappy, ROW_GROUP_SIZE 20000",
        "true | COMPRESSION zstd, ROW_GROUP_SIZE 8000, DICTIONARY_SIZE_LIMIT 100000",
        "false | COMPRESSION uncompressed, PARQUET_VERSION V2",
        "true | COMPRESSION gzip, PARQUET_VERSION V2, DICTIONARY_SIZE_LIMIT 0"
      })
  void returnsTheSameRowsWhileChunksAreEvicted(boolean isRemote, String options) throws Exception {
    Scan scan = planScan(writeFile(isRemote, options));
    Random random = new Random(options.hashCode());
    long initialHitBytes = CACHE.getHitBytes();

    for (int iteration = 0; iteration < 15; iteration++) {
      List<List<Object>> rows =
          scan.readRows(
              () -> {
                if (random.nextInt(12) == 0) {
                  long capacityBytes = random.nextLong(CACHE.getCachedBytes() + 1);
                  CACHE.setCapacityBytes(capacityBytes);
                  assertThat(CACHE.getCachedBytes()).isLessThanOrEqualTo(capacityBytes);
                  CACHE.setCapacityBytes(LARGE_CAPACITY_BYTES);
                }
              });

      assertThat(rows).isEqualTo(EXPECTED_ROWS);
    }
    assertThat(CACHE.getHitBytes()).isGreaterThan(initialHitBytes);
  }

  @Test
  void keepsAStablePartOfAScanThatExceedsTheCapacity() throws Exception {
    Scan scan = planScan(writeFile(false, "ROW_GROUP_SIZE 2048, DICTIONARY_SIZE_LIMIT 0"));
    long capacityBytes = 3 << 19;
    CACHE.setCapacityBytes(capacityBytes);
    scan.readRows();
    scan.readRows();

    for (int iteration = 0; iteration < 3; iteration++) {
      long hitBytes = CACHE.getHitBytes();
      readByteCount.set(0);

      assertThat(scan.readRows()).isEqualTo(EXPECTED_ROWS);
      assertThat(CACHE.getHitBytes() - hitBytes).isBetween(capacityBytes * 9 / 10, capacityBytes);
      assertThat(readByteCount).hasPositiveValue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsAfterTheFileIsDeleted(boolean isRemote) throws Exception {
    String uri = writeFile(isRemote, "COMPRESSION snappy");
    Scan scan = planCachedScan(uri);

    store.deleteObject(uri);

    assertThatThrownBy(scan::readRows).isInstanceOf(KeelsonException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsAfterTheFileIsReplaced(boolean isRemote) throws Exception {
    String uri = writeFile(isRemote, "COMPRESSION snappy");
    Scan scan = planCachedScan(uri);

    writeFile(isRemote, "COMPRESSION zstd");

    TestTables.assertFailure(ErrorCode.INPUT_CHANGED, scan::readRows, ".parquet");
    assertThat(planScan(uri).readRows()).isEqualTo(EXPECTED_ROWS);
  }

  @Test
  void failsAfterTheStoreForbidsTheFile() throws Exception {
    Scan scan = planCachedScan(writeFile(true, "COMPRESSION snappy"));

    isForbidden = true;

    TestTables.assertFailure(ErrorCode.ACCESS_DENIED, scan::readRows, "forbids");
  }

  @Test
  void readsSuccessorWithTheSameLengthAndModificationTime() throws Exception {
    Path file = directory.resolve("rows.parquet");
    for (long id = 1; id <= 2; id++) {
      ParquetTest.copyWithDuckDb(
          "SELECT %d::BIGINT AS id, 0::BIGINT AS amount, 'a' AS name".formatted(id),
          file,
          "COMPRESSION snappy");
      Files.setLastModifiedTime(file, FileTime.fromMillis(1_000));

      assertThat(planCachedScan(ObjectUris.toUri(file)).readRows())
          .containsExactly(List.of(id, 0L, "a"));
    }
  }

  @Test
  void reportsACorruptPageAtEveryRead() throws Exception {
    String uri = writeFile(false, "COMPRESSION gzip");
    byte[] content = Files.readAllBytes(ObjectUris.toPath(uri));
    content[content.length / 2] ^= 1;
    Files.write(ObjectUris.toPath(uri), content);
    Scan scan = planScan(uri);

    for (int iteration = 0; iteration < 4; iteration++) {
      TestTables.assertFailure(ErrorCode.MALFORMED_INPUT, scan::readRows, ".parquet");
    }
  }

  private String writeFile(boolean isRemote, String options) throws SQLException, IOException {
    Path file = directory.resolve("rows.parquet");
    ParquetTest.copyWithDuckDb(QUERY, file, options);
    if (!isRemote) {
      return ObjectUris.toUri(file);
    }
    String uri = "s3://%s/%s.parquet".formatted(MinioServer.BUCKET, directory.getFileName());
    store.writeObject(uri, Files.readAllBytes(file));
    return uri;
  }

  private Scan planCachedScan(String uri) {
    Scan scan = planScan(uri);
    scan.readRows();
    scan.readRows();
    assertThat(CACHE.getCachedBytes()).isPositive();
    return scan;
  }

  private Scan planScan(String uri) {
    ObjectStore observedStore =
        new ForwardingStore(store) {
          @Override
          public void readRange(ObjectMetadata object, long position, ByteBuffer destination) {
            checkAccess();
            readByteCount.addAndGet(destination.remaining());
            super.readRange(object, position, destination);
          }

          @Override
          public Optional<ObjectMetadata> getMetadata(String objectUri) {
            checkAccess();
            return super.getMetadata(objectUri);
          }
        };
    TableSource.Bounded source =
        (TableSource.Bounded)
            new TestTables(observedStore, "file:///unused")
                .createSource(
                    TestTables.defineTable(
                        COLUMNS, "connector", "filesystem", "path", uri, "format", "parquet"));
    return new Scan(
        source, Lists.transform(source.listSplits(COLUMN_INDEXES, List.of()), Split::descriptor));
  }

  private void checkAccess() {
    if (isForbidden) {
      throw new KeelsonException(ErrorCode.ACCESS_DENIED, "the test forbids the file");
    }
  }
}
