package dev.keelson.connectors.jdbc;

import static dev.keelson.connectors.TestTables.TOKEN;
import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.jdbc.publish.PostgresCommitter;
import dev.keelson.protocol.connector.StagedRows;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.storage.ObjectUris;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Large commits use COPY, which must store the same rows and checksum as INSERT statements. */
@Timeout(120)
class PostgresBulkLoadTest {
  /** Records which statement has added each row. */
  private static final String STATEMENT_COLUMN = "statement text DEFAULT left(current_query(), 4)";

  private static final List<Field> TOTAL_COLUMNS =
      List.of(new Field("id", DataType.BIGINT), new Field("cents", DataType.BIGINT));

  private record TestColumn(DataType type, String storedType, Function<Random, Object> generator) {}

  private static final List<TestColumn> COLUMNS =
      List.of(
          new TestColumn(DataType.DOUBLE, "float8", PostgresBulkLoadTest::generateDouble),
          new TestColumn(DataType.REAL, "real", random -> (float) generateDouble(random)),
          new TestColumn(DataType.BOOLEAN, "boolean", Random::nextBoolean),
          new TestColumn(DataType.BIGINT, "smallint", random -> (long) (short) random.nextInt()),
          new TestColumn(DataType.INTEGER, "integer", Random::nextInt),
          new TestColumn(
              DataType.BIGINT, "bigint", random -> random.nextLong() >> random.nextInt(64)),
          new TestColumn(
              DataType.ofDecimal(18, 0), "numeric", random -> generateDecimal(random, 59, 0)),
          new TestColumn(
              DataType.ofDecimal(18, 3), "numeric(20,5)", random -> generateDecimal(random, 59, 3)),
          new TestColumn(
              DataType.ofDecimal(38, 21), "numeric", random -> generateDecimal(random, 126, 21)),
          new TestColumn(
              DataType.DATE,
              "date",
              random -> LocalDate.ofInstant(generateInstant(random), ZoneOffset.UTC)),
          new TestColumn(
              DataType.TIMESTAMP,
              "timestamp",
              random -> LocalDateTime.ofInstant(generateInstant(random), ZoneOffset.UTC)),
          new TestColumn(
              DataType.TIMESTAMP_TZ, "timestamptz", PostgresBulkLoadTest::generateInstant),
          new TestColumn(DataType.VARCHAR, "text", PostgresBulkLoadTest::generateText),
          new TestColumn(DataType.VARCHAR, "varchar(20)", PostgresBulkLoadTest::generateText),
          new TestColumn(
              DataType.VARCHAR,
              "uuid",
              random -> new UUID(random.nextLong(), random.nextLong()).toString()),
          new TestColumn(DataType.VARBINARY, "bytea", PostgresBulkLoadTest::generateBytes));

  @RegisterExtension static final PostgresExtension postgres = new PostgresExtension();

  @TempDir Path directory;

  /** A trigger keeps COPY out of the second table. */
  @Test
  void storesAndHashesEveryTypeAsInsertDoes() throws SQLException {
    List<Field> fields =
        IntStream.range(0, COLUMNS.size())
            .mapToObj(index -> new Field("c" + index, COLUMNS.get(index).type()))
            .toList();
    String definitions =
        IntStream.range(0, COLUMNS.size())
            .mapToObj(index -> "c%d %s, ".formatted(index, COLUMNS.get(index).storedType()))
            .collect(Collectors.joining());
    postgres.execute(
        """
        CREATE TABLE copied (%s); CREATE TABLE inserted (LIKE copied INCLUDING ALL);
        CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER keep BEFORE INSERT ON inserted EXECUTE FUNCTION keep_row()
        """
            .formatted(definitions + STATEMENT_COLUMN));
    Random random = new Random(1);
    List<List<Object>> rows = new ArrayList<>();
    for (int index = 0; index < 15_000; index++) {
      rows.add(
          createRow(
              COLUMNS.stream()
                  .map(column -> random.nextInt(10) == 0 ? null : column.generator().apply(random))
                  .toArray()));
    }
    rows.get(4000).set(0, Double.NaN);

    publishRows(postgres.defineTable("copied", fields), Mode.APPEND, rows);
    publishRows(postgres.defineTable("inserted", fields), Mode.APPEND, rows);

    String query =
        fields.stream()
            .map(Field::name)
            .collect(Collectors.joining(", ", "SELECT CAST(ROW(", ") AS text) FROM %s ORDER BY 1"));
    assertThat(postgres.queryColumn(query.formatted("copied")))
        .isEqualTo(postgres.queryColumn(query.formatted("inserted")));
    assertThat(countCopiedRows("copied")).isEqualTo(12_000);
    assertThat(countCopiedRows("inserted")).isZero();
  }

  /** Values with few bits lie midway between two shortest decimals. */
  private static double generateDouble(Random random) {
    double fraction = (double) random.nextLong(1L << 52) / (1L << 52);
    int bitCount = random.nextInt(53);
    double value =
        Math.scalb(
            1 + Math.scalb(Math.floor(Math.scalb(fraction, bitCount)), -bitCount),
            random.nextInt(-13, 49));
    return switch (random.nextInt(4)) {
      case 0 -> random.nextInt(-1000, 1000) / 100.0;
      case 1 -> -value;
      default -> value;
    };
  }

  private static BigDecimal generateDecimal(Random random, int maxBitCount, int scale) {
    BigDecimal value = new BigDecimal(new BigInteger(random.nextInt(maxBitCount), random), scale);
    return random.nextBoolean() ? value : value.negate();
  }

  /** Returns a time in the years 1 to 9999. */
  private static Instant generateInstant(Random random) {
    int[] nanos = {0, 1000 * random.nextInt(1_000_000), 1_000_000 * random.nextInt(1000)};
    return Instant.ofEpochSecond(
        random.nextLong(-62_135_596_800L, 253_402_300_800L), nanos[random.nextInt(nanos.length)]);
  }

  private static String generateText(Random random) {
    return random
        .ints(random.nextInt(5), 1, random.nextInt(8) == 0 ? 0xD000 : 0x80)
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  private static byte[] generateBytes(Random random) {
    byte[] bytes = new byte[random.nextInt(5)];
    random.nextBytes(bytes);
    return bytes;
  }

  /** The change at {@code changeIndex} repeats an earlier key. A staged batch has 3,000 rows. */
  @ParameterizedTest
  @CsvSource({"9000, false, 9000", "13000, false, 0", "25000, false, 12000", "13000, true, 18000"})
  void upsertsKeyThatExistsAmongNewOnes(int changeIndex, boolean isDeletion, int copiedRowCount)
      throws SQLException {
    postgres.execute(
        "CREATE TABLE totals (id bigint PRIMARY KEY, cents bigint, %s)"
            .formatted(STATEMENT_COLUMN));
    List<List<Object>> changes = new ArrayList<>();
    Map<Long, String> expectedRows = new TreeMap<>();
    for (long index = 0; index < 30_000; index++) {
      long id = index == changeIndex ? 7 : index;
      changes.add(createRow(id, index, isDeletion && index == changeIndex));
      expectedRows.put(id, id + " " + index);
    }
    if (isDeletion) {
      expectedRows.remove(7L);
    }

    publishRows(
        postgres.defineTable("totals", TOTAL_COLUMNS).toBuilder().addPrimaryKey("id").build(),
        Mode.UPSERT,
        changes);

    assertThat(postgres.queryColumn("SELECT id || ' ' || cents FROM totals ORDER BY id"))
        .isEqualTo(List.copyOf(expectedRows.values()));
    assertThat(countCopiedRows("totals")).isEqualTo(copiedRowCount);
  }

  @Test
  void repeatsCommitWhoseStagedRowsWereUnreadableDuringTheCopy() throws SQLException {
    TestTables tables = new TestTables(directory);
    TableDefinition table = postgres.defineTable("totals", TOTAL_COLUMNS);
    List<ByteString> writes = tables.stageRows(table, Mode.APPEND, "job", createTotals());
    ByteString missingWrite =
        StagedRows.newBuilder()
            .setUri(ObjectUris.toUri(directory.resolve("absent")))
            .build()
            .toByteString();
    SinkCommit failingCommit =
        new SinkCommit("job", 1, true, List.of(writes.getFirst(), missingWrite));

    try (SinkCommitter committer = tables.createSink(table, Mode.APPEND).createCommitter(TOKEN)) {
      assertFailure(
          ErrorCode.PATH_NOT_FOUND, () -> committer.publishCommit(failingCommit), "absent");
      committer.publishCommit(new SinkCommit("job", 1, true, writes));
    }

    assertThat(postgres.queryColumn("SELECT sum(cents) FROM totals")).containsExactly("10000");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsChecksumWhileLargeUpsertsReplaceAndDeleteRows(int keyColumnCount) throws SQLException {
    Random random = new Random(1);
    List<List<Object>> changes = new ArrayList<>();
    Set<List<Object>> expectedKeys = new HashSet<>();
    for (long index = 0; index < 15_000; index++) {
      boolean isDeletion = random.nextInt(10) == 0;
      changes.add(createRow(index % 4000, random.nextLong(2), isDeletion));
      List<Object> key = changes.getLast().subList(0, keyColumnCount);
      var _ = isDeletion ? expectedKeys.remove(key) : expectedKeys.add(key);
    }

    publishRows(
        postgres.defineTable("totals", TOTAL_COLUMNS).toBuilder()
            .addAllPrimaryKey(List.of("id", "cents").subList(0, keyColumnCount))
            .build(),
        Mode.UPSERT,
        changes);

    assertThat(postgres.execute("SELECT FROM totals")).hasSameSizeAs(expectedKeys);
  }

  @Test
  void rejectsOnlyTheRowThatFailsTheCopy() throws SQLException {
    postgres.execute("CREATE TABLE totals (id bigint CHECK (id <> 8000), cents bigint)");

    assertThat(publishTotals()).isEqualTo(1);
    assertThat(postgres.queryColumn("SELECT sum(cents) FROM totals")).containsExactly("9999");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TRIGGER fee BEFORE INSERT ON part FOR EACH ROW EXECUTE FUNCTION add_fee()",
        "CREATE RULE fee AS ON INSERT TO totals DO ALSO INSERT INTO fees VALUES (NEW.cents)"
      })
  void appliesTriggersOfPartitionsAndRules(String statement) throws SQLException {
    postgres.execute(
        """
        CREATE TABLE totals (id bigint, cents bigint) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF totals DEFAULT; CREATE TABLE fees (cents bigint);
        CREATE FUNCTION add_fee() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.cents = NEW.cents + 1; RETURN NEW; END';
        """
            + statement);

    publishTotals();

    assertThat(
            postgres.queryColumn(
                "SELECT sum(cents) FROM (SELECT cents FROM totals UNION ALL TABLE fees) t"))
        .containsExactly("20000");
  }

  private int publishTotals() {
    return publishRows(postgres.defineTable("totals", TOTAL_COLUMNS), Mode.APPEND, createTotals());
  }

  private static List<List<Object>> createTotals() {
    return LongStream.range(0, 10_000).mapToObj(id -> createRow(id, 1L)).toList();
  }

  /**
   * Publishes the second commit of a stream, because the first takes its checksum from a scan.
   * Returns the count of rejected rows.
   */
  private int publishRows(TableDefinition table, Mode mode, List<List<Object>> rows) {
    TestTables tables = new TestTables(directory);
    AtomicInteger rejectedCount = new AtomicInteger();
    // The second commit of one committer is pipelined, and starts its COPY after more rows.
    try (SinkCommitter firstCommitter = tables.createSink(table, mode).createCommitter(TOKEN);
        var committer = (PostgresCommitter) tables.createSink(table, mode).createCommitter(TOKEN)) {
      firstCommitter.publishCommit(new SinkCommit("job", 1, true, List.of()));
      committer.publishAcceptedRows(
          new SinkCommit("job", 2, true, tables.stageRows(table, mode, "job", rows)),
          rejectedRows -> rejectedCount.set(rejectedRows.size()));
      assertThat(committer.findOutsideChange()).isEmpty();
    }
    return rejectedCount.get();
  }

  private static int countCopiedRows(String tableName) throws SQLException {
    return postgres.execute("SELECT FROM %s WHERE statement = 'COPY'".formatted(tableName)).size();
  }
}
