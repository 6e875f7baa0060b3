package dev.keelson.connectors.jdbc;

import static dev.keelson.connectors.TestTables.TOKEN;
import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.jdbc.publish.PostgresCommitter;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.GroupMember;
import dev.keelson.spi.publish.RejectedRow;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.WriteTracker;
import dev.keelson.testservices.PgBouncerServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The commits of a committer that has published before, which it sends as pipelines. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PostgresPipelineTest {
  private static final List<Field> COLUMNS =
      List.of(new Field("id", DataType.BIGINT), new Field("name", DataType.VARCHAR));
  private static final String CREATE_TARGET =
      "CREATE TABLE target (id bigint PRIMARY KEY, name varchar(12) CHECK (name <> 'invalid'))";
  private static final String CREATE_PARTITIONS =
      CREATE_TARGET
          + " PARTITION BY HASH (id); CREATE TABLE even PARTITION OF target FOR VALUES WITH (MODULUS 2, REMAINDER 0); CREATE TABLE odd PARTITION OF target FOR VALUES WITH (MODULUS 2, REMAINDER 1)";
  private static final String CREATE_TRIGGER =
      CREATE_TARGET
          + "; CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'; CREATE TRIGGER keep BEFORE INSERT ON target FOR EACH ROW EXECUTE FUNCTION keep_row()";
  private static final String CREATE_VIEW =
      CREATE_TARGET + "; ALTER TABLE target RENAME TO base; CREATE VIEW target AS TABLE base";

  @RegisterExtension static final PostgresExtension postgres = new PostgresExtension();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final List<String> trackedEvents = new ArrayList<>();
  private TestTables tables;
  private RoundTripProxy proxy;

  @BeforeEach
  void startProxy(@TempDir Path directory) throws IOException {
    tables = new TestTables(directory);
    proxy = new RoundTripProxy(postgres.getServer().getJdbcUrl());
    resources.add(proxy);
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "UPSERT|detect|9000|" + CREATE_TARGET,
        "APPEND|detect|9000|" + CREATE_TARGET,
        "UPSERT|allow|100|" + CREATE_TARGET,
        "UPSERT|detect|2000|" + CREATE_PARTITIONS,
        "UPSERT|detect|40|" + CREATE_TRIGGER,
        "UPSERT|detect|10|" + CREATE_VIEW,
        "APPEND|detect|10|" + CREATE_VIEW
      })
  void commitTakesThreeRoundTrips(Mode mode, String outsideChanges, int rowCount, String definition)
      throws SQLException {
    postgres.execute(definition);
    Sink sink = new Sink("target", mode, outsideChanges);
    Random random = new Random(1);
    for (int commitCount = 0; commitCount < 8; commitCount++) {
      publishGroup(sink.stageCommit(sink.createChanges(random, rowCount)));
      int roundTripCount = proxy.takeRoundTripCount();
      // The first commits execute queries for which there is no prediction yet.
      if (commitCount >= 4) {
        assertThat(roundTripCount).isEqualTo(3);
      }
    }
    sink.assertRows();
  }

  @Test
  void transactionOfSeveralTablesBehindAPoolerTakesThreeRoundTrips() throws Exception {
    PgBouncerServer pooler = PgBouncerServer.start(postgres.getServer());
    resources.add(pooler);
    proxy = new RoundTripProxy(pooler.getJdbcUrl());
    resources.add(proxy);
    List<Sink> sinks =
        List.of(
            new Sink("first", Mode.UPSERT),
            new Sink("second", Mode.APPEND),
            new Sink("third", Mode.UPSERT));
    Random random = new Random(2);
    for (int commitCount = 0; commitCount < 12; commitCount++) {
      // A sink without changes has no commit.
      publishGroup(
          sinks.subList(commitCount < 6 ? 0 : commitCount % 3, 3).stream()
              .map(sink -> sink.stageCommit(sink.createChanges(random, 50)))
              .toArray(GroupMember[]::new));
      int roundTripCount = proxy.takeRoundTripCount();
      // Until then, each first member of a transaction opens its connection.
      if (commitCount >= 9) {
        assertThat(roundTripCount).isEqualTo(3);
      }
    }
    for (Sink sink : sinks) {
      sink.assertRows();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "TRUNCATE target|SINK_CONFLICT|restored or changed",
        "DELETE FROM target|SINK_CONFLICT|restored or changed",
        "DROP TABLE target|SINK_CONFLICT|holds commit 0",
        "ALTER TABLE target RENAME TO other|SINK_CONFLICT|holds commit 0",
        "DROP TABLE keelson_commits_v1|SINK_CONFLICT|holds commit 0",
        "UPDATE keelson_commits_v1 SET counter = 2 WHERE kind = 'stream target'|SINK_CONFLICT|holds commit 2",
        "UPDATE keelson_commits_v1 SET owner_id = 'other' WHERE kind = 'stream target'|SINK_CONFLICT|stream job other",
        "UPDATE keelson_commits_v1 SET counter = 9 WHERE kind = 'epoch target'|STALE_EPOCH|epoch 9",
        "ALTER TABLE target DROP name|SCHEMA_MISMATCH|has no column name",
        "CREATE TABLE child (id bigint REFERENCES target ON DELETE CASCADE)|SINK_CONFLICT|ON DELETE action",
        "CREATE TABLE heir () INHERITS (target)|SINK_CONFLICT|is inherited"
      })
  void refusesAChangeSinceThePreviousCommit(
      String change, ErrorCode expectedCode, String expectedMessage) throws SQLException {
    Sink sink = startUpserts(CREATE_TARGET);
    postgres.execute(change);
    GroupMember member = sink.stageCommit(List.of(createRow(-1L, "late", false)));

    assertFailure(expectedCode, () -> publishGroup(member), expectedMessage);

    assertThat(trackedEvents).doesNotContain("write");
    if (expectedCode == ErrorCode.STALE_EPOCH) {
      assertThat(trackedEvents).isEmpty();
    }
    if (!postgres.queryColumn("SELECT 1 WHERE to_regclass('target') IS NOT NULL").isEmpty()) {
      assertThat(postgres.queryColumn("SELECT id FROM target WHERE id = -1")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ALTER TABLE target ADD note text", "ALTER TABLE target ALTER name TYPE text"})
  void repeatsThePipelineAfterAHarmlessChange(String change) throws SQLException {
    Sink sink = startUpserts(CREATE_TARGET);
    postgres.execute(change);

    publishGroup(sink.stageCommit(sink.createChanges(new Random(6), 20)));

    assertThat(proxy.takeRoundTripCount()).isBetween(5, 8);
    sink.assertRows();
  }

  @Test
  void fencedCommitterSendsNoRow() throws SQLException {
    Sink sink = startUpserts(CREATE_TARGET + "; ALTER TABLE target ADD serial_number bigserial");
    List<String> lastNumber =
        postgres.queryColumn("SELECT last_value FROM target_serial_number_seq");
    sink.createCommitter(new FencingToken(TOKEN.clusterId(), TOKEN.epoch(), 1)).fenceTable();

    assertFailure(
        ErrorCode.STALE_EPOCH,
        () -> publishGroup(sink.stageCommit(List.of(createRow(-1L, "late", false)))),
        "attempt 1");

    assertThat(postgres.queryColumn("SELECT last_value FROM target_serial_number_seq"))
        .isEqualTo(lastNumber);
  }

  @Test
  void terminatesAnEarlierPublisherThatHoldsTheLock() throws SQLException {
    Sink sink = startUpserts(CREATE_TARGET);
    try (Connection earlier = postgres.getServer().openConnection()) {
      earlier
          .createStatement()
          .execute(
              "BEGIN; SET application_name = 'keelson %s 0.0'; SELECT pg_advisory_xact_lock(%d, %d); UPDATE target SET name = 'stale'"
                  .formatted(
                      UUID.nameUUIDFromBytes(TOKEN.clusterId().getBytes(UTF_8)),
                      0x6B65656C,
                      "\"public\".\"target\"".hashCode()));

      publishGroup(sink.stageCommit(sink.createChanges(new Random(3), 20)));

      assertThat(earlier.isValid(5)).isFalse();
    }
    sink.assertRows();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void appliesACommitOnceWhicheverResponseIsLost(int roundTripNumber) throws SQLException {
    Sink sink = new Sink("target", Mode.APPEND);
    Random random = new Random(4);
    for (int commitCount = 0; commitCount < 5; commitCount++) {
      publishGroup(sink.stageCommit(sink.createChanges(random, 20)));
    }
    GroupMember member = sink.stageCommit(sink.createChanges(random, 20));
    trackedEvents.clear();
    proxy.dropResponse(roundTripNumber);

    assertFailure(ErrorCode.SERVICE_UNAVAILABLE, () -> publishGroup(member), "Cannot write");
    assertThat(trackedEvents).isEqualTo(List.of("absent", "write").subList(0, roundTripNumber - 1));
    publishGroup(member);
    publishGroup(member);

    sink.assertRows();
  }

  /** The last task's rows are copied, after those of the others have been pipelined. */
  @ParameterizedTest
  @CsvSource({"stored key, 0", "invalid, 1"})
  void continuesWithInsertAfterACopyFails(String lastName, int expectedRejectedCount)
      throws SQLException {
    Sink sink = startUpserts(CREATE_TARGET);
    Object storedId = sink.expectedNamesById.keySet().iterator().next();
    Object storedName = sink.expectedNamesById.get(storedId);
    List<List<Object>> changes = new ArrayList<>();
    LongStream.range(1000, 13_000).forEach(id -> changes.add(createRow(id, "new", false)));
    changes.add(createRow(storedId, lastName, false));
    List<RejectedRow> rejectedRows = new ArrayList<>();

    sink.committer.publishAcceptedRows(sink.stageCommit(changes).commit(), rejectedRows::addAll);

    assertThat(rejectedRows).hasSize(expectedRejectedCount);
    if (expectedRejectedCount > 0) {
      sink.expectedNamesById.put(storedId, storedName);
    }
    sink.assertRows();
  }

  /** The server does not read while its notices fill the socket buffers. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TRIGGER report BEFORE INSERT ON target FOR EACH ROW EXECUTE FUNCTION report_row()",
        "ALTER TABLE target ADD CHECK (report_id(id))"
      })
  void sendsManyRowsToAFunctionThatRaisesNotices(String definition) throws SQLException {
    Sink sink =
        startUpserts(
            """
            CREATE TABLE target (id bigint PRIMARY KEY, name text);
            CREATE FUNCTION report_id(id bigint) RETURNS boolean LANGUAGE plpgsql AS $$BEGIN RAISE INFO '%', repeat('x', 4000); RETURN true; END$$;
            CREATE FUNCTION report_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM report_id(0) WHERE NEW.id > 99; RETURN NEW; END$$;
            """
                + definition);

    publishGroup(
        sink.stageCommit(
            LongStream.range(0, 9000)
                .mapToObj(id -> createRow(id, "y".repeat(50), false))
                .toList()));

    assertThat(proxy.takeRoundTripCount()).isGreaterThanOrEqualTo(7);
    sink.assertRows();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "1|UPSERT|" + CREATE_TARGET,
        "2|UPSERT|" + CREATE_PARTITIONS,
        "3|UPSERT|" + CREATE_TRIGGER,
        "4|UPSERT|" + CREATE_VIEW,
        "5|APPEND|" + CREATE_TARGET,
        "6|APPEND|" + CREATE_TRIGGER,
        "7|APPEND|" + CREATE_VIEW
      })
  void tableAndRejectedRowsEqualTheModelAmidMaintenance(long seed, Mode mode, String definition)
      throws SQLException {
    postgres.execute(definition);
    String baseName = definition.equals(CREATE_VIEW) ? "base" : "target";
    Sink sink = new Sink("target", mode);
    Random random = new Random(seed);
    int pipelinedCount = 0;
    for (int commitIndex = 0; commitIndex < 24; commitIndex++) {
      int rowCount = commitIndex == 19 ? 12_000 : 1 + random.nextInt(30);
      List<List<Object>> changes = sink.createChanges(random, rowCount);
      GroupMember member = sink.stageCommit(changes);
      // The server, the check of the value, or the client rejects such a name.
      List<String> invalidNames = List.of("invalid", "exceeds the length", "zero\0");
      int invalidCount = random.nextInt(5) == 0 ? 1 : 0;
      List<ByteString> writes = Lists.newArrayList(member.commit().pendingWrites());
      if (invalidCount > 0) {
        String name = invalidNames.get(random.nextInt(3));
        writes.addAll(
            random.nextInt(writes.size() + 1),
            sink.stageRows(
                List.of(mode == Mode.UPSERT ? createRow(-1L, name, false) : createRow(-1L, name))));
      }
      List<RejectedRow> rejectedRows = new ArrayList<>();
      sink.committer.publishAcceptedRows(
          new SinkCommit("job", sink.sequenceNumber, true, writes),
          rows -> {
            rejectedRows.clear();
            rejectedRows.addAll(rows);
          });
      pipelinedCount += proxy.takeRoundTripCount() == 3 ? 1 : 0;

      assertThat(rejectedRows).hasSize(invalidCount);
      sink.assertRows();
      switch (random.nextInt(16)) {
        case 0 -> postgres.execute("VACUUM FULL " + baseName);
        case 1 ->
            postgres.execute("ALTER TABLE %s ADD extra_%d int".formatted(baseName, commitIndex));
        case 2 -> postgres.execute("UPDATE %s SET name = name".formatted(baseName));
        case 3 ->
            postgres.execute(
                "CREATE TABLE markers AS TABLE keelson_commits_v1; DROP TABLE keelson_commits_v1; ALTER TABLE markers RENAME TO keelson_commits_v1");
        default -> {}
      }
    }
    assertThat(pipelinedCount).isGreaterThan(4);
  }

  /** Returns a sink whose next commit has predictions for all its queries. */
  private Sink startUpserts(String definition) throws SQLException {
    postgres.execute(definition);
    Sink sink = new Sink("target", Mode.UPSERT);
    Random random = new Random(5);
    for (int commitCount = 0; commitCount < 5; commitCount++) {
      publishGroup(sink.stageCommit(sink.createChanges(random, 20)));
    }
    proxy.takeRoundTripCount();
    trackedEvents.clear();
    return sink;
  }

  private static void publishGroup(GroupMember... members) {
    members[0].committer().publishGroup(List.of(members));
  }

  /** A stream job's table, with a model of its rows. */
  private final class Sink implements WriteTracker {
    private final String tableName;
    private final Mode mode;
    private final TableDefinition table;
    private final PostgresCommitter committer;
    private final Map<Object, Object> expectedNamesById = new HashMap<>();
    private long sequenceNumber;
    private long nextId;

    Sink(String tableName, Mode mode) {
      this(tableName, mode, "detect");
    }

    Sink(String tableName, Mode mode, String outsideChanges) {
      this.tableName = tableName;
      this.mode = mode;
      table =
          postgres.defineTable(tableName, COLUMNS).toBuilder()
              .putOptions("url", proxy.getJdbcUrl())
              .putOptions("sink.outside-changes", outsideChanges)
              .addAllPrimaryKey(mode == Mode.UPSERT ? List.of("id") : List.of())
              .build();
      committer = createCommitter(TOKEN);
    }

    PostgresCommitter createCommitter(FencingToken token) {
      PostgresCommitter created =
          (PostgresCommitter) tables.createSink(table, mode).createCommitter(token);
      resources.add(created);
      return created;
    }

    /** An upsert sink gets insertions, updates and deletions, and at least one new key. */
    List<List<Object>> createChanges(Random random, int rowCount) {
      List<List<Object>> changes = new ArrayList<>();
      long storedIdCount = mode == Mode.UPSERT ? Math.min(nextId, rowCount / 2) : 0;
      for (long id :
          random
              .longs(0, nextId + 1)
              .filter(id -> id < nextId)
              .distinct()
              .limit(storedIdCount)
              .toArray()) {
        boolean isDeletion = expectedNamesById.containsKey(id) && random.nextInt(4) == 0;
        changes.add(createRow(id, "n" + random.nextInt(1000), isDeletion));
      }
      while (changes.size() < rowCount) {
        String name = "n" + random.nextInt(1000);
        changes.add(
            mode == Mode.UPSERT ? createRow(nextId++, name, false) : createRow(nextId++, name));
      }
      return changes;
    }

    List<ByteString> stageRows(List<List<Object>> rows) {
      return tables.stageRows(table, mode, "job", rows);
    }

    /** Stages {@code changes} as four tasks do, and applies them to the model. */
    GroupMember stageCommit(List<List<Object>> changes) {
      for (List<Object> change : changes) {
        expectedNamesById.compute(
            change.getFirst(), (_, _) -> change.getLast().equals(true) ? null : change.get(1));
      }
      List<ByteString> writes =
          Lists.partition(changes, Math.ceilDiv(changes.size(), 4)).stream()
              .flatMap(rows -> stageRows(rows).stream())
              .toList();
      sequenceNumber++;
      return new GroupMember(
          committer,
          new SinkCommit("job", sequenceNumber, true, writes, sequenceNumber, this),
          Optional.empty());
    }

    void assertRows() throws SQLException {
      assertThat(
              postgres.queryColumn("SELECT id || ' ' || name FROM " + tableName).stream()
                  .sorted()
                  .toList())
          .isEqualTo(
              expectedNamesById.entrySet().stream()
                  .map(row -> row.getKey() + " " + row.getValue())
                  .sorted()
                  .toList());
      assertThat(committer.findOutsideChange()).isEmpty();
      proxy.takeRoundTripCount();
    }

    @Override
    public void reportAbsent() {
      trackedEvents.add("absent");
    }

    @Override
    public void beginWrite() {
      trackedEvents.add("write");
    }
  }
}
