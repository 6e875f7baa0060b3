package dev.keelson.connectors.jdbc;

import static dev.keelson.connectors.TestTables.TOKEN;
import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.RandomRows;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.publish.RejectedRow;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.testservices.PgBouncerServer;
import dev.keelson.testservices.PostgresServer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and writes of existing tables whose types, constraints or settings could change data. */
class PostgresTableTest {
  private static final List<Field> COLUMNS =
      List.of(new Field("id", DataType.BIGINT), new Field("name", DataType.VARCHAR));
  @RegisterExtension static final PostgresExtension postgres = new PostgresExtension();
  private TestTables tables;

  @BeforeEach
  void createTables(@TempDir Path directory) throws SQLException {
    tables = new TestTables(directory);
  }

  @Test
  void omitsUsernameOfVariableFromErrors() {
    TableDefinition table =
        defineTable(COLUMNS).toBuilder().putOptions("username", "role4711${env:PASSWORD}").build();

    assertThatThrownBy(() -> tables.createSink(table, Mode.APPEND).resolveTransactionGroup())
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.ACCESS_DENIED)
        .satisfies(
            error ->
                assertThat(Throwables.getStackTraceAsString(error)).doesNotContain("role4711"));
  }

  @Test
  void omitsUsernameFromTransactionGroup() {
    assertThat(
            tables
                .createSink(defineTable(COLUMNS), Mode.APPEND)
                .resolveTransactionGroup()
                .orElseThrow())
        .doesNotContain(PostgresServer.USERNAME);
  }

  static Stream<Arguments> listNarrowingTypes() {
    return Stream.of(
        Arguments.of(DataType.ofDecimal(4, 2), "integer"),
        Arguments.of(DataType.DOUBLE, "bigint"),
        Arguments.of(DataType.DOUBLE, "real"),
        Arguments.of(DataType.TIMESTAMP, "date"),
        Arguments.of(DataType.TIMESTAMP_TZ, "time"));
  }

  @ParameterizedTest
  @MethodSource("listNarrowingTypes")
  void refusesNarrowingTypeWithoutRows(DataType type, String storedType) throws SQLException {
    postgres.execute("CREATE TABLE target (amount %s)".formatted(storedType));

    assertFailure(
        ErrorCode.SCHEMA_MISMATCH,
        () ->
            tables.writeRows(
                defineTable(List.of(new Field("amount", type))), Mode.REPLACE, List.of()),
        "amount",
        storedType);
  }

  static Stream<Arguments> listCheckedConversions() {
    return Stream.of(
        Arguments.of(DataType.ofDecimal(9, 3), "numeric(9,2)", "1.230", "1.235", "1.23"),
        Arguments.of(DataType.ofDecimal(9, 3), "cents", "1.230", "1.235", "1.23"),
        Arguments.of(DataType.ofDecimal(9, 3), "money", "1.230", "1.235", "$1.23"),
        Arguments.of(
            DataType.ofDecimal(30, 2), "float8", "19.49", "1234567890123456789.01", "19.49"),
        Arguments.of(DataType.DOUBLE, "numeric(9,2)", "0.3", "0.30000000000000004", "0.30"),
        Arguments.of(DataType.BIGINT, "float8", "7", "9007199254740993", "7"),
        Arguments.of(DataType.BIGINT, "numeric(5,-2)", "700", "749", "700"),
        Arguments.of(DataType.BIGINT, "smallint", "7", "70000", "7"),
        Arguments.of(DataType.VARCHAR, "varchar(3)", "AMS", "AMS  ", "AMS"),
        Arguments.of(DataType.VARCHAR, "name", "AMS", "x".repeat(64), "AMS"),
        Arguments.of(DataType.VARCHAR, "\"char\"", "A", "AMS", "A"),
        Arguments.of(DataType.TIME, "time(0)", "01:02:03", "01:02:03.5", "01:02:03"),
        Arguments.of(
            DataType.TIMESTAMP,
            "timestamp(0)",
            "2027-01-01 23:59:59",
            "2027-01-01 23:59:59.6",
            "2027-01-01 23:59:59"));
  }

  @ParameterizedTest
  @MethodSource("listCheckedConversions")
  void storesOnlyValuesThatStayUnchanged(
      DataType type, String storedType, String exactValue, String changedValue, String expectedText)
      throws SQLException {
    postgres.execute(
        "CREATE DOMAIN cents numeric(9, 2); CREATE TABLE target (amount %s)".formatted(storedType));
    TableDefinition table = defineTable(List.of(new Field("amount", type)));

    tables.writeRows(table, Mode.APPEND, List.of(createRow(exactValue), createRow((Object) null)));
    assertFailure(
        ErrorCode.ROW_REJECTED,
        () -> tables.writeRows(table, Mode.REPLACE, List.of(createRow(changedValue))),
        "target");

    assertThat(postgres.execute("SELECT amount FROM target"))
        .extracting(List::getFirst)
        .containsExactly(expectedText, null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      REPLACE | ON DELETE | ALTER TABLE other ADD FOREIGN KEY (id) REFERENCES target ON DELETE CASCADE
      OVERWRITE | ON DELETE | ALTER TABLE other ADD FOREIGN KEY (id) REFERENCES target ON DELETE SET NULL
      UPSERT | ON DELETE | ALTER TABLE other ADD FOREIGN KEY (id) REFERENCES target ON DELETE SET DEFAULT
      UPSERT | ON UPDATE | ALTER TABLE other ADD FOREIGN KEY (name) REFERENCES target (name) ON UPDATE CASCADE
      REPLACE | ON DELETE | ALTER TABLE other ADD FOREIGN KEY (id) REFERENCES target ON DELETE CASCADE; ALTER TABLE target RENAME TO base; CREATE VIEW target AS TABLE base
      REPLACE | inherited | ALTER TABLE other ALTER id SET NOT NULL; ALTER TABLE other INHERIT target
      APPEND | instead | CREATE RULE redirect AS ON INSERT TO target DO INSTEAD INSERT INTO other VALUES (NEW.*)
      REPLACE | table other | CREATE RULE purge AS ON DELETE TO target DO ALSO DELETE FROM other WHERE id = OLD.id
      REPLACE | table other | CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM other; RETURN OLD; END'; CREATE TRIGGER t BEFORE DELETE ON target FOR EACH ROW EXECUTE FUNCTION f()
      REPLACE | keeps its rows | CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'; CREATE TRIGGER t BEFORE DELETE ON target FOR EACH ROW EXECUTE FUNCTION f()
      """)
  void refusesWriteWithSideEffect(Mode mode, String expectedFragment, String setup)
      throws SQLException {
    postgres.execute(
        """
        CREATE TABLE target (id bigint PRIMARY KEY, name text UNIQUE); INSERT INTO target VALUES (1, 'a');
        CREATE TABLE other AS TABLE target;
        """
            + setup);

    try (SinkCommitter committer =
        tables.createSink(defineTable(COLUMNS, "id"), mode).createCommitter(TOKEN)) {
      SinkCommit commit = new SinkCommit("job", 1, true, List.of());
      assertFailure(
          ErrorCode.SINK_CONFLICT, () -> committer.verifyCommit(commit), expectedFragment);
      assertFailure(
          ErrorCode.SINK_CONFLICT, () -> committer.publishCommit(commit), expectedFragment);
    }

    assertThat(postgres.execute("TABLE ONLY target UNION ALL TABLE other"))
        .containsExactly(List.of("1", "a"), List.of("1", "a"));
  }

  @Test
  void replacesPartitionedTableWithAuditTrigger() throws SQLException {
    postgres.execute(
        """
        CREATE TABLE target (id bigint, name text) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF target DEFAULT;
        INSERT INTO target VALUES (1, 'a'); CREATE TABLE audit (name text);
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (OLD.name); RETURN OLD; END';
        CREATE TRIGGER t AFTER DELETE ON target FOR EACH ROW EXECUTE FUNCTION f()
        """);

    tables.writeRows(defineTable(COLUMNS), Mode.REPLACE, List.of(createRow(1L, "b")));

    assertThat(postgres.execute("SELECT * FROM target, audit"))
        .containsExactly(List.of("1", "b", "a"));
  }

  @Test
  void replacesTableUnderDeferrableForeignKey() throws SQLException {
    postgres.execute(
        """
        CREATE TABLE target (id bigint PRIMARY KEY, name text); INSERT INTO target VALUES (1, 'a');
        CREATE TABLE other (id bigint REFERENCES target DEFERRABLE); INSERT INTO other VALUES (1)
        """);

    tables.writeRows(defineTable(COLUMNS), Mode.REPLACE, List.of(createRow(1L, "b")));
    assertFailure(
        ErrorCode.ROW_REJECTED,
        () -> tables.writeRows(defineTable(COLUMNS), Mode.REPLACE, List.of(createRow(2L, "c"))),
        "foreign key");

    assertThat(postgres.execute("SELECT * FROM target JOIN other USING (id)"))
        .containsExactly(List.of("1", "b"));
  }

  @Test
  void respectsRowSecurity() throws SQLException {
    postgres.execute(
        """
        CREATE TABLE target (id bigint, name text); INSERT INTO target VALUES (1, 'hidden');
        ALTER TABLE target ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON target USING (id > 1);
        CREATE USER tenant PASSWORD '%s'; GRANT ALL ON target TO tenant; GRANT ALL ON SCHEMA public TO tenant
        """
            .formatted(PostgresServer.PASSWORD));
    TableDefinition table =
        defineTable(COLUMNS).toBuilder().putOptions("username", "tenant").build();

    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> tables.writeRows(table, Mode.REPLACE, List.of()),
        "row security");
    assertFailure(
        ErrorCode.ROW_REJECTED,
        () -> tables.writeRows(table, Mode.APPEND, List.of(createRow(0L, "a"))),
        "security policy");
    tables.writeRows(table, Mode.APPEND, List.of(createRow(2L, "b")));

    assertThat(tables.readRows(table)).containsExactly(createRow(2L, "b"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"citext", "text COLLATE caseless"})
  void refusesKeyThatMergesDifferentStrings(String keyType) throws SQLException {
    postgres.execute(
        """
        CREATE EXTENSION citext; CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE target (id bigint, name %s PRIMARY KEY)
        """
            .formatted(keyType));

    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> tables.writeRows(defineTable(COLUMNS, "name"), Mode.UPSERT, List.of()),
        "key column name");
  }

  @ParameterizedTest
  @CsvSource({
    "uuid, 00000000-0000-0000-0000-00000000000a, 00000000-0000-0000-0000-00000000000A",
    "inet, ::a, ::A"
  })
  void rejectsSecondSpellingOfKey(String keyType, String canonicalKey, String otherKey)
      throws SQLException {
    postgres.execute("CREATE TABLE target (id bigint, name %s PRIMARY KEY)".formatted(keyType));
    TableDefinition table = defineTable(COLUMNS, "name");

    assertThat(publishUpserts(table, 1, List.of(createRow(1L, canonicalKey, false)))).isEmpty();
    assertThat(publishUpserts(table, 2, List.of(createRow(2L, otherKey, false)))).hasSize(1);
    assertThat(publishUpserts(table, 3, List.of(createRow(2L, otherKey, true)))).hasSize(1);

    assertThat(postgres.execute("TABLE target")).containsExactly(List.of("1", canonicalKey));
  }

  @Test
  void rejectsStringBeyondDeclaredLength() {
    TableDefinition table = defineTable(COLUMNS, "id").toBuilder().putMaxLengths("name", 4).build();

    List<RejectedRow> rejectedRows =
        publishUpserts(
            table, 1, List.of(createRow(1L, "Köln", false), createRow(2L, "Essen", false)));

    assertThat(rejectedRows)
        .extracting(RejectedRow::reason)
        .singleElement()
        .asString()
        .contains("at most 4");
    assertThat(tables.readRows(table)).containsExactly(createRow(1L, "Köln"));
  }

  @Test
  void rejectsNullInDeclaredNotNullColumnButNotInDeletion() {
    TableDefinition table =
        defineTable(COLUMNS, "id").toBuilder().addNotNullColumns("name").build();

    List<RejectedRow> rejectedRows =
        publishUpserts(
            table,
            1,
            List.of(
                createRow(1L, "a", false), createRow(2L, null, false), createRow(3L, null, true)));

    assertThat(rejectedRows)
        .extracting(RejectedRow::reason)
        .singleElement()
        .asString()
        .contains("NOT NULL");
    assertThat(tables.readRows(table)).containsExactly(createRow(1L, "a"));
  }

  @Test
  void upsertsAndDeletesNullKeys() {
    TableDefinition table =
        defineTable(
            List.of(COLUMNS.get(0), COLUMNS.get(1), new Field("total", DataType.BIGINT)),
            "id",
            "name");

    publishUpserts(
        table,
        1,
        List.of(
            createRow(null, null, 1L, false),
            createRow(1L, null, 2L, false),
            createRow(2L, null, 3L, false),
            createRow(null, "a", 4L, false)));
    publishUpserts(
        table,
        2,
        List.of(
            createRow(null, null, 1L, true),
            createRow(1L, null, 2L, true),
            createRow(null, "a", 5L, false)));

    assertThat(tables.readRows(table))
        .containsExactlyInAnyOrder(createRow(2L, null, 3L), createRow(null, "a", 5L));
  }

  @Test
  void identifiesRejectedRowsAndAppliesTheOthers() throws SQLException {
    postgres.execute(
        """
        CREATE TABLE known (id bigint PRIMARY KEY); INSERT INTO known SELECT generate_series(1, 5000);
        CREATE TABLE target (id bigint UNIQUE CHECK (id <> 4000) REFERENCES known INITIALLY DEFERRED, name varchar(3) NOT NULL);
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER t BEFORE INSERT ON target FOR EACH ROW WHEN (NEW.id = 4500) EXECUTE FUNCTION f()
        """);
    List<List<Object>> rows = new ArrayList<>();
    LongStream.range(0, 5000).forEach(id -> rows.add(createRow(id, "AMS", false)));
    rows.set(7, createRow(7L, "HAMBURG", false));
    rows.set(8, createRow(8L, null, false));
    rows.set(2999, createRow(2999L, "\0", false));
    rows.set(3000, createRow(null, "AMS", false));

    List<RejectedRow> rejectedRows = publishUpserts(defineTable(COLUMNS, "id"), 1, rows);

    assertThat(rejectedRows)
        .zipSatisfy(
            List.of(
                "foreign key",
                "HAMBURG",
                "not-null",
                "U+0000",
                "NULLS NOT DISTINCT",
                "check constraint",
                "discarded"),
            (row, expectedFragment) -> assertThat(row.reason()).contains(expectedFragment));
    assertThat(rejectedRows.get(1).content()).isEqualTo("{\"id\":7,\"name\":\"HAMBURG\"}");
    assertThat(postgres.execute("SELECT count(DISTINCT id), count(*) FROM target"))
        .containsExactly(List.of("4993", "4993"));
  }

  @Test
  void treatsDatabaseClosedForMaintenanceAsOutage() {
    TableDefinition table =
        defineTable(COLUMNS).toBuilder()
            .putOptions(
                "url", postgres.getServer().getJdbcUrl().replaceFirst("postgres$", "template0"))
            .build();

    assertFailure(
        ErrorCode.SERVICE_UNAVAILABLE,
        () -> tables.writeRows(table, Mode.APPEND, List.of()),
        "not currently accepting");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "numeric(9,3)|19.490|19.495",
        "numeric|19.4900|19.49001",
        "double precision|19.49|1e-07",
        "timestamp|2024-01-01 00:00:00|2024-01-01 23:30:00"
      })
  void readsOnlyValuesThatDeclaredTypeHolds(
      String storedType, String heldValue, String changedValue) throws SQLException {
    DataType type = storedType.equals("timestamp") ? DataType.DATE : DataType.ofDecimal(9, 2);
    TableDefinition table = defineTable(List.of(new Field("value", type)));
    postgres.execute("CREATE TABLE target (value %s)".formatted(storedType));
    postgres.execute("INSERT INTO target VALUES ('%s'), (NULL)".formatted(heldValue));
    assertThat(tables.readRows(table)).hasSize(2);

    postgres.execute("INSERT INTO target VALUES ('%s')".formatted(changedValue));

    TestTables.assertFailure(ErrorCode.SCHEMA_MISMATCH, () -> tables.readRows(table), changedValue);
  }

  @Test
  void overridesSessionSettingsOfRole() throws SQLException {
    for (String setting :
        List.of(
            "extra_float_digits = 0",
            "array_nulls = off",
            "IntervalStyle = sql_standard",
            "DateStyle = 'German, DMY'",
            "quote_all_identifiers = on",
            "bytea_output = escape",
            "standard_conforming_strings = off",
            "default_transaction_isolation = serializable")) {
      postgres.execute("ALTER ROLE CURRENT_USER SET " + setting);
    }
    List<List<Object>> rows = new RandomRows(3).createRows(RandomRows.SCALAR_COLUMNS, 200);
    TableDefinition table = defineTable(RandomRows.SCALAR_COLUMNS);

    tables.writeRows(table, Mode.CREATE, rows);

    assertThat(tables.readRows(table)).containsExactlyInAnyOrderElementsOf(rows);
  }

  @Test
  void readsForLongerThanTheStatementTimeoutOfTheRole() throws SQLException {
    postgres.execute("CREATE VIEW target AS SELECT CAST(7 AS bigint) AS id FROM pg_sleep(3)");
    postgres.execute("ALTER ROLE CURRENT_USER SET statement_timeout = '2s'");

    assertThat(tables.readRows(defineTable(List.of(new Field("id", DataType.BIGINT)))))
        .containsExactly(List.of(7L));
  }

  @Test
  void reportsTheRefusalOfAnAcceptedLoginAsAnOutage() throws SQLException {
    postgres.execute(
        "CREATE TABLE target (id bigint); CREATE ROLE locked LOGIN PASSWORD 'first'; GRANT USAGE ON SCHEMA public TO locked; GRANT SELECT ON target TO locked");
    TableDefinition.Builder table =
        defineTable(List.of(new Field("id", DataType.BIGINT))).toBuilder()
            .putOptions("username", "locked")
            .putOptions("password", "first");
    assertThat(tables.readRows(table.build())).isEmpty();

    postgres.execute("ALTER ROLE locked NOLOGIN");

    assertFailure(
        ErrorCode.SERVICE_UNAVAILABLE, () -> tables.readRows(table.build()), "no longer accepts");
    assertFailure(
        ErrorCode.ACCESS_DENIED,
        () -> tables.readRows(table.putOptions("password", "second").build()),
        "locked");
  }

  @Test
  void readsAndWritesThroughTransactionPooler() throws Exception {
    try (PgBouncerServer pooler = PgBouncerServer.start(postgres.getServer())) {
      TableDefinition direct = defineTable(COLUMNS, "id");
      TableDefinition pooled =
          direct.toBuilder()
              .putOptions("url", pooler.getJdbcUrl())
              .putOptions("table-name", "PUBLIC.\"target\"")
              .build();

      for (int round = 1; round <= 8; round++) {
        tables.writeRows(pooled, Mode.UPSERT, List.of(createRow(1L, "round " + round, false)));
        assertThat(tables.readRows(pooled)).containsExactly(createRow(1L, "round " + round));
      }

      assertThat(tables.createSink(pooled, Mode.APPEND).resolveCanonicalIdentity())
          .isEqualTo(tables.createSink(direct, Mode.APPEND).resolveCanonicalIdentity());
    }
  }

  private List<RejectedRow> publishUpserts(
      TableDefinition table, long sequenceNumber, List<List<Object>> changes) {
    List<RejectedRow> rejectedRows = new ArrayList<>();
    SinkCommit commit =
        new SinkCommit(
            "job", sequenceNumber, true, tables.stageRows(table, Mode.UPSERT, "job", changes));
    try (SinkCommitter committer = tables.createSink(table, Mode.UPSERT).createCommitter(TOKEN)) {
      committer.publishAcceptedRows(commit, rejectedRows::addAll);
      // The repetition must neither apply nor report a row.
      committer.publishAcceptedRows(commit, rejectedRows::addAll);
    }
    return rejectedRows;
  }

  private static TableDefinition defineTable(List<Field> columns, String... keys) {
    return postgres.defineTable("target", columns).toBuilder()
        .addAllPrimaryKey(List.of(keys))
        .build();
  }
}
