package dev.keelson.connectors.jdbc;

import static dev.keelson.connectors.TestTables.TOKEN;
import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.RandomRows;
import dev.keelson.connectors.SinkContract;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.read.TableCopier;
import dev.keelson.testservices.LoopbackPorts;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TimeZone;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

class PostgresSinkTest extends SinkContract {
  @RegisterExtension static final PostgresExtension postgres = new PostgresExtension();

  private String tableName;

  @Override
  protected TableDefinition defineEmptyTable(String name) {
    tableName = name;
    return defineTable(COLUMNS);
  }

  @Override
  protected List<List<Object>> readCommittedRows() throws SQLException {
    return execute("SELECT id, name FROM %s").stream()
        .map(row -> createRow(Long.valueOf(row.getFirst()), row.getLast()))
        .toList();
  }

  @Override
  protected void resetTable() throws SQLException {
    execute("DROP TABLE %s");
  }

  @Test
  void fencingDoesNotCreateTable() throws SQLException {
    SinkCommitter committer = createCommitter(Mode.APPEND, TOKEN);

    committer.fenceTable();
    committer.verifyCommit(stageAppend("job", 1, 1));

    assertThat(execute("SELECT FROM pg_class WHERE relname = '%s'")).isEmpty();
  }

  @Test
  void reusesConnectionUnlessItHasEndedOrItsRoleHasChanged() throws SQLException {
    execute(
        "CREATE TABLE %s (id bigint, name text, pid int DEFAULT pg_backend_pid(), memory text DEFAULT current_setting('work_mem'))");
    // The connections of earlier tests can fill the pool until their idle timeout.
    String reusedPidQuery = "SELECT pid FROM %s GROUP BY pid HAVING count(*) > 1";
    for (int count = 0; count < 1000 && execute(reusedPidQuery).isEmpty(); count++) {
      tables.writeRows(table, Mode.APPEND, List.of(createRow(0L, "reused")));
    }
    assertThat(execute(reusedPidQuery)).isNotEmpty();

    execute("SELECT pg_terminate_backend(pid) FROM %s");
    tables.writeRows(table, Mode.APPEND, List.of(createRow(10L, "reconnected")));
    execute("ALTER ROLE CURRENT_USER SET work_mem = '5MB'");
    tables.writeRows(table, Mode.APPEND, List.of(createRow(11L, "altered")));

    assertThat(execute("SELECT memory FROM %s WHERE id = 11")).containsExactly(List.of("5MB"));
  }

  @Test
  void createsTableWithDeclaredConstraintsAndComments() throws SQLException {
    String comment = "it's \\'; DROP TABLE x; -- ? {fn now()} $$";
    TableDefinition definition =
        defineTable(
                List.of(
                    new Field("Country", DataType.VARCHAR),
                    new Field("note", DataType.VARCHAR),
                    new Field("seal", DataType.VARBINARY)))
            .toBuilder()
            .addNotNullColumns("Country")
            .putMaxLengths("Country", 2)
            .putMaxLengths("note", 20_000_000)
            .putMaxLengths("seal", 1)
            .putColumnComments("Country", comment)
            .setComment("Customers")
            .build();

    tables.writeRows(definition, Mode.APPEND, List.of(createRow("PL", null, null)));

    assertThat(
            execute(
                "SELECT format_type(atttypid, atttypmod), attnotnull, concat(col_description(attrelid, attnum)) FROM pg_attribute WHERE attrelid = to_regclass('%s') AND attnum > 0 ORDER BY attnum"))
        .containsExactly(
            List.of("character varying(2)", "t", comment),
            List.of("text", "f", ""),
            List.of("bytea", "f", ""));
    assertThat(execute("SELECT obj_description(to_regclass('%s'))"))
        .containsExactly(List.of("Customers"));
    assertThatThrownBy(() -> execute("INSERT INTO %s VALUES ('PL', '', 'ab')"))
        .hasMessageContaining("seal_check");
  }

  @Test
  void writesEveryScalarType() throws SQLException {
    List<List<Object>> rows = new RandomRows(1).createRows(RandomRows.SCALAR_COLUMNS, 500);

    tables.writeRows(defineTable(RandomRows.SCALAR_COLUMNS), Mode.CREATE, rows);

    List<DataType> types = TestTables.getTypes(RandomRows.SCALAR_COLUMNS);
    assertThat(
            ColumnValues.getRows(
                types, ColumnValues.createBatch(types, execute("SELECT * FROM %s"))))
        .containsExactlyInAnyOrderElementsOf(rows);
  }

  @Test
  void keepsMarkerOfEndedBatchJobAndFencesEarlierLeader() throws SQLException {
    SinkCommit commit = new SinkCommit("job", 1, false, stageAppend("job", 1, 1).pendingWrites());
    SinkCommitter staleCommitter = createCommitter(Mode.APPEND, TOKEN);
    staleCommitter.publishCommit(commit);

    createCommitter(Mode.APPEND, NEXT_TOKEN).deleteStagedData("job", commit.pendingWrites());

    // A leader with an older log runs the job again, and stages other files.
    createCommitter(Mode.APPEND, NEXT_TOKEN)
        .publishCommit(new SinkCommit("job", 1, false, stageAppend("job", 1, 2).pendingWrites()));
    assertThat(readCommittedRows()).hasSize(1);
    execute("UPDATE keelson_commits_v1 SET counter = counter - 31 * 86400 WHERE kind = 'time %s'");
    createCommitter(Mode.APPEND, NEXT_TOKEN).deleteStagedData("later", List.of());
    assertThat(execute("SELECT kind FROM keelson_commits_v1 WHERE kind ~ '%s'"))
        .containsExactly(List.of("epoch " + tableName));
    assertFailure(ErrorCode.STALE_EPOCH, () -> staleCommitter.publishCommit(commit), "epoch 2");
  }

  @Test
  void readsEveryScalarType() {
    List<List<Object>> rows = new RandomRows(2).createRows(RandomRows.SCALAR_COLUMNS, 500);
    table = defineTable(RandomRows.SCALAR_COLUMNS);
    tables.writeRows(table, Mode.CREATE, rows);

    assertThat(tables.readRows(table)).containsExactlyInAnyOrderElementsOf(rows);
  }

  @Test
  void infersColumnsOfReadTable() throws SQLException {
    execute(
        """
      CREATE TABLE %s ("Fee, net" numeric(6, 2), code char(4), tags int[], scan_time timestamptz(3), note text);
      INSERT INTO %s VALUES (1.5, 'a', '{1,2}', '2027-01-01 01:00+01', ''), (NULL, NULL, NULL, NULL, NULL)
      """);

    assertThat(tables.readRows(defineTable(List.of())))
        .containsExactly(
            createRow(
                new BigDecimal("1.50"), "a", "{1,2}", Instant.parse("2027-01-01T00:00:00Z"), ""),
            createRow(null, null, null, null, null));
    assertThat(tables.readRows(defineTable(List.of(new Field("NOTE", DataType.VARCHAR)))))
        .containsExactly(createRow(""), createRow((Object) null));
    assertFailure(ErrorCode.SCHEMA_MISMATCH, () -> tables.readRows(table), "has no column id");
  }

  @Test
  void readsRowsOfSnapshotFromSeveralSplits() throws SQLException {
    execute(
        "CREATE TABLE %s AS SELECT id, repeat('\\\"x' || chr(10), 25) AS name FROM generate_series(1, 100000) id; ANALYZE %s");
    TableSource.Copied source = (TableSource.Copied) tables.createSource(table);
    int[] columns = {0, 1};
    List<Split> splits = source.listSplits(columns, List.of());
    try (TableCopier copier =
        source.createCopier(
            source.describeCopy().toBuilder().addAllColumns(Ints.asList(columns)).build())) {
      copier.openSnapshot();
      execute("DELETE FROM %s");
      assertThatThrownBy(() -> execute("SET lock_timeout = 1; TRUNCATE %s"))
          .hasMessageContaining("lock timeout");
      copier.copyRows(new FixedReservation());
    }
    execute("DROP TABLE %s");

    List<List<Object>> rows = new ArrayList<>();
    for (Split split : splits) {
      source.readSplit(
          split.descriptor(),
          columns,
          batch -> rows.addAll(ColumnValues.getRows(TestTables.getTypes(COLUMNS), batch)));
    }

    assertThat(splits).hasSizeGreaterThan(1);
    assertThat(rows).extracting(List::getFirst).hasSize(100_000).doesNotHaveDuplicates();
    assertThat(rows.stream().map(List::getLast).distinct()).containsExactly("\\\"x\n".repeat(25));
  }

  @Test
  void quotesNamesAndConvertsText() throws SQLException {
    execute(
        "CREATE SCHEMA \"A b\"; CREATE TABLE \"A b\".%s (\"Odd\"\"?; --\" jsonb, day date, other int DEFAULT 7)");
    tableName = "\"A b\"." + tableName;
    List<Field> columns =
        List.of(new Field("odd\"?; --", DataType.VARCHAR), new Field("DAY", DataType.DATE));

    tables.writeRows(
        defineTable(columns), Mode.APPEND, List.of(createRow("{\"a\":1}", LocalDate.of(-1, 2, 3))));

    assertThat(execute("SELECT * FROM %s"))
        .containsExactly(List.of("{\"a\": 1}", "0002-02-03 BC", "7"));
  }

  @Test
  void reportsProblemsBeforeDecision() throws SQLException {
    execute("CREATE TABLE %s (id bigint CHECK (id > 0), name text)");
    TableDefinition keyed = table.toBuilder().addPrimaryKey("id").build();

    assertFailure(
        ErrorCode.ROW_REJECTED,
        () -> createCommitter(Mode.APPEND, TOKEN).verifyCommit(stageAppend("job", 1, -1)),
        "check constraint");
    assertFailure(
        ErrorCode.SCHEMA_MISMATCH, () -> tables.writeRows(keyed, Mode.UPSERT, List.of()), "unique");
    execute("ALTER TABLE %s ADD PRIMARY KEY (id)");
    assertFailure(
        ErrorCode.ROW_REJECTED,
        () -> tables.writeRows(keyed, Mode.UPSERT, List.of(createRow(null, "a", false))),
        "NULL");
    assertFailure(
        ErrorCode.SCHEMA_MISMATCH,
        () ->
            tables.writeRows(
                defineTable(List.of(new Field("absent", DataType.DATE))), Mode.APPEND, List.of()),
        "absent");
  }

  @Test
  void reportsErrorsThatNoRetryResolves() throws SQLException {
    execute("CREATE TABLE %s (id bigint, name text UNIQUE); CREATE PUBLICATION %s FOR TABLE %s");
    String longName =
        new Random(1)
            .ints(10_000, 'a', 'z')
            .mapToObj(Character::toString)
            .collect(Collectors.joining());

    assertFailure(
        ErrorCode.ROW_REJECTED,
        () -> tables.writeRows(table, Mode.APPEND, List.of(createRow(1L, longName))),
        "index row");
    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> tables.writeRows(table, Mode.REPLACE, List.of()),
        "replica identity");
  }

  @Test
  void replacesTableWhoseDeletionOutlastsSocketTimeout() throws SQLException {
    execute(
        """
      CREATE TABLE %s (id bigint, name text);
      CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(4); RETURN NULL; END';
      CREATE TRIGGER slow BEFORE DELETE ON %s EXECUTE FUNCTION %s()
      """);
    table =
        table.toBuilder()
            .putOptions("url", table.getOptionsOrThrow("url") + "?socketTimeout=3")
            .build();

    createCommitter(Mode.REPLACE, TOKEN).publishCommit(stageAppend("job", 1, 1));

    assertThat(readCommittedRows()).hasSize(1);
  }

  @Test
  void writesTimestampToZonedColumnAsUtc() throws SQLException {
    execute("CREATE TABLE %s (scan_time timestamptz)");
    TimeZone defaultZone = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
    try {
      tables.writeRows(
          defineTable(List.of(new Field("scan_time", DataType.TIMESTAMP))),
          Mode.APPEND,
          List.of(createRow(LocalDateTime.of(1970, 1, 1, 0, 0))));
    } finally {
      TimeZone.setDefault(defaultZone);
    }

    assertThat(execute("SELECT scan_time = 'epoch' FROM %s")).containsExactly(List.of("t"));
  }

  @Test
  void keepsSecretsOutOfErrors() {
    String url =
        "jdbc:postgresql://127.0.0.1:%d/billing?password=hunter2"
            .formatted(LoopbackPorts.findFreePort());
    TableDefinition unreachable = table.toBuilder().putOptions("url", url).build();

    assertThatThrownBy(() -> tables.writeRows(unreachable, Mode.APPEND, List.of()))
        .hasMessageContaining("/billing")
        .hasMessageNotContaining("hunter2");
    assertFailure(
        ErrorCode.ACCESS_DENIED,
        () ->
            tables.writeRows(
                table.toBuilder().putOptions("password", "wrong").build(), Mode.APPEND, List.of()),
        tableName);
  }

  @Test
  void stopsUpsertsAndReleasesOwnerAfterTruncation() throws SQLException {
    table = table.toBuilder().addPrimaryKey("id").build();
    SinkCommitter committer = createCommitter(Mode.UPSERT, TOKEN);
    List<ByteString> writes =
        tables.stageRows(table, Mode.UPSERT, "job", List.of(createRow(1L, "a", false)));
    committer.publishCommit(new SinkCommit("first", 1, true, writes));

    execute("TRUNCATE %s");

    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> committer.publishCommit(new SinkCommit("first", 2, true, writes)),
        "does not match commit 1");
    committer.publishCommit(new SinkCommit("second", 1, true, writes));
    assertThat(readCommittedRows()).hasSize(1);
  }

  @Test
  void successorEndsTransactionOfBlockedLeader() throws Exception {
    SinkCommitter staleCommitter = createCommitter(Mode.APPEND, TOKEN);
    staleCommitter.publishCommit(stageAppend("job", 1, 1));
    SinkCommit commit = stageAppend("job", 2, 2);
    try (Connection blocker = postgres.getServer().openConnection()) {
      blocker.setAutoCommit(false);
      new SqlSession(blocker).execute("LOCK TABLE " + tableName + " IN SHARE MODE");
      CompletableFuture<Void> stalePublish =
          CompletableFuture.runAsync(() -> staleCommitter.publishCommit(commit));
      while (!stalePublish.isDone()
          && execute("SELECT FROM pg_locks WHERE NOT granted").isEmpty()) {
        Thread.onSpinWait();
      }

      createCommitter(Mode.APPEND, NEXT_TOKEN).fenceTable();

      assertThatThrownBy(stalePublish::join).hasMessageContaining("terminating connection");
    }
    assertFailure(ErrorCode.STALE_EPOCH, () -> staleCommitter.publishCommit(commit), "epoch 2");
    assertThat(readCommittedRows()).hasSize(1);
  }

  @Test
  void resolvesUnknownOutcomeAfterServerRestart() throws Exception {
    SinkCommitter committer = createCommitter(Mode.APPEND, TOKEN);
    SinkCommit commit = stageAppend("job", 1, 1);
    committer.publishCommit(commit);

    postgres.getServer().kill();
    assertFailure(ErrorCode.SERVICE_UNAVAILABLE, () -> committer.publishCommit(commit), tableName);
    postgres.getServer().restart();
    committer.publishCommit(commit);

    assertThat(readCommittedRows()).hasSize(1);
  }

  @Test
  void rejectsEarlierAttemptOfSameEpoch() throws Exception {
    SinkCommitter staleCommitter = createCommitter(Mode.APPEND, TOKEN);
    staleCommitter.publishCommit(stageAppend("job", 1, 1));

    createCommitter(Mode.APPEND, new FencingToken(TOKEN.clusterId(), TOKEN.epoch(), 7))
        .fenceTable();

    assertFailure(
        ErrorCode.STALE_EPOCH,
        () -> staleCommitter.publishCommit(stageAppend("job", 2, 2)),
        "attempt 7");
    createCommitter(Mode.APPEND, NEXT_TOKEN).publishCommit(stageAppend("job", 2, 3));
    assertThat(readCommittedRows()).extracting(List::getFirst).containsExactlyInAnyOrder(1L, 3L);
  }

  @Test
  void continuesFromEpochAndMarkerWithoutAttempt() throws Exception {
    execute(
        """
        CREATE SCHEMA %s; SET search_path = %s; CREATE TABLE %s (id bigint, name text);
        CREATE TABLE keelson_commits_v1 (table_id regclass, kind text, owner_id text, counter bigint NOT NULL,
          digest bigint NOT NULL, had_rows boolean NOT NULL, PRIMARY KEY (table_id, kind, owner_id));
        INSERT INTO keelson_commits_v1 VALUES ('%s', 'epoch', 'cluster', 2, 0, false), ('%s', 'stream', 'job', 5, 0, false)
        """);
    table = defineEmptyTable(tableName + "." + tableName);

    assertFailure(
        ErrorCode.STALE_EPOCH,
        createCommitter(Mode.APPEND, TOKEN)::fenceTable,
        "epoch 2, attempt 0");
    SinkCommitter committer = createCommitter(Mode.APPEND, NEXT_TOKEN);
    committer.publishCommit(new SinkCommit("job", 5, true, List.of()));
    committer.verifyCommit(new SinkCommit("job", 6, true, List.of()));
    committer.publishCommit(stageAppend("job", 6, 1));

    assertThat(readCommittedRows()).containsExactly(createRow(1L, "row"));
  }

  @Test
  @Timeout(60)
  void acknowledgesCommitOnlyAfterSynchronousStandby() throws Exception {
    SinkCommitter committer = createCommitter(Mode.APPEND, TOKEN);
    SinkCommit commit = stageAppend("job", 1, 1);
    // This creates the marker table, which takes a transaction of its own.
    createCommitter(Mode.APPEND, TOKEN).fenceTable();
    execute("ALTER SYSTEM SET synchronous_standby_names = 'absent'");
    CompletableFuture<Void> lastAttempt;
    try {
      postgres.getServer().kill();
      postgres.getServer().restart();
      CompletableFuture<Void> firstAttempt = publishUntilStandbyWait(committer, commit);
      postgres.getServer().kill();
      assertThatThrownBy(firstAttempt::join).hasCauseInstanceOf(KeelsonException.class);
      postgres.getServer().restart();
      assertThat(readCommittedRows()).hasSize(1);

      CompletableFuture<Void> cancelledAttempt = publishUntilStandbyWait(committer, commit);
      execute(
          "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND backend_type = 'client backend'");
      assertThatThrownBy(cancelledAttempt::join)
          .cause()
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.SERVICE_UNAVAILABLE);

      lastAttempt = publishUntilStandbyWait(committer, commit);
    } finally {
      execute("ALTER SYSTEM RESET synchronous_standby_names");
      execute("SELECT pg_reload_conf()");
    }
    lastAttempt.join();
    assertThat(readCommittedRows()).hasSize(1);
  }

  private CompletableFuture<Void> publishUntilStandbyWait(
      SinkCommitter committer, SinkCommit commit) throws SQLException {
    CompletableFuture<Void> publication =
        CompletableFuture.runAsync(() -> committer.publishCommit(commit));
    while (execute(
            "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND backend_type = 'client backend'")
        .isEmpty()) {
      assertThat(publication).isNotDone();
    }
    return publication;
  }

  private TableDefinition defineTable(List<Field> columns) {
    return postgres.defineTable(tableName, columns);
  }

  private List<List<String>> execute(String template) throws SQLException {
    return postgres.execute(template.replace("%s", tableName));
  }
}
