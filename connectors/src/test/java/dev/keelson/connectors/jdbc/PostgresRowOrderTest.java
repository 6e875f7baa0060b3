package dev.keelson.connectors.jdbc;

import static dev.keelson.connectors.TestTables.TOKEN;
import static dev.keelson.connectors.TestTables.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.publish.GroupMember;
import dev.keelson.spi.publish.RejectedRow;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit has the last change of each key, in an order in which its constraints may not hold. */
class PostgresRowOrderTest {
  private static final List<Field> COLUMNS =
      List.of(new Field("id", DataType.BIGINT), new Field("code", DataType.BIGINT));

  @RegisterExtension static final PostgresExtension postgres = new PostgresExtension();
  private final List<SinkCommitter> committers = new ArrayList<>();
  private final List<RejectedRow> rejectedRows = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void closeCommitters() {
    committers.forEach(SinkCommitter::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesRowsThatTakeOverUniqueValues(boolean hasDeadLetters) throws SQLException {
    postgres.execute(
        "CREATE TABLE codes (id bigint PRIMARY KEY, code bigint UNIQUE); INSERT INTO codes SELECT n, n FROM generate_series(1, 21) n");
    // Each row takes the code of the next one, and row 20 is deleted.
    List<List<Object>> changes = new ArrayList<>();
    for (long id = 0; id <= 20; id++) {
      changes.add(createRow(id, id + 1, id == 20));
    }
    if (hasDeadLetters) {
      changes.add(createRow(99L, 21L, false));
    }
    Collections.shuffle(changes, new Random(1));

    GroupMember member = stageChanges("codes", changes, hasDeadLetters);
    member.committer().publishGroup(List.of(member));

    assertThat(postgres.queryColumn("SELECT count(*) FROM codes WHERE code = id + 1"))
        .containsExactly("20");
    assertThat(rejectedRows)
        .hasSize(hasDeadLetters ? 1 : 0)
        .allMatch(row -> row.toString().contains("99"));
  }

  /** A sequence survives rollbacks, so it counts the attempts to insert a row. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE UNIQUE INDEX ON codes (code) | 0
          CREATE UNIQUE INDEX ON codes (code) | 1
          CREATE UNIQUE INDEX ON codes (abs(code)) | -1
          ALTER TABLE codes ADD EXCLUDE (code WITH =) | 0
          ALTER TABLE codes ADD EXCLUDE USING gist (numrange(code, code + 1) WITH &&) WHERE (code > 0) | 1
          """)
  void stopsSearchAtUniqueValueThatNoRowOfTheCommitReleases(String constraint, long codeFactor)
      throws SQLException {
    postgres.execute(
        """
        CREATE TABLE codes (id bigint PRIMARY KEY, code bigint, attempt bigserial); %s;
        INSERT INTO codes SELECT -n, n, 0 FROM generate_series(1, 5000) n"""
            .formatted(constraint));
    GroupMember member =
        stageBatches(
            "codes",
            List.of(
                LongStream.rangeClosed(1, 5000)
                    .mapToObj(id -> createRow(id, codeFactor * id, false))
                    .toList()),
            false);

    assertThatThrownBy(() -> member.committer().publishGroup(List.of(member)))
        .hasMessageContaining("rejects a row");
    assertThat(postgres.queryColumn("SELECT last_value < 1000 FROM codes_attempt_seq"))
        .containsExactly("t");
  }

  /**
   * This is the expected failure of the known issue scans-3: a trigger may release any value. The
   * bisection of one pass makes two attempts per row.
   */
  @Test
  void triesEveryRowInOnePassBeforeItFailsOnTableWithTrigger() throws SQLException {
    postgres.execute(
        """
        CREATE TABLE codes (id bigint PRIMARY KEY, code bigint UNIQUE, attempt bigserial); INSERT INTO codes VALUES (0, 0, 0);
        CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER keep BEFORE INSERT ON codes FOR EACH ROW EXECUTE FUNCTION keep_row()""");
    GroupMember member =
        stageBatches(
            "codes",
            List.of(
                LongStream.rangeClosed(1, 200).mapToObj(id -> createRow(id, 0L, false)).toList()),
            false);

    assertThatThrownBy(() -> member.committer().publishGroup(List.of(member)))
        .hasMessageContaining("rejects a row");
    assertThat(postgres.queryColumn("SELECT last_value BETWEEN 200 AND 500 FROM codes_attempt_seq"))
        .containsExactly("t");
  }

  @ParameterizedTest
  @CsvSource({"false, UNIQUE (code)", "true, UNIQUE (code)", "false, EXCLUDE (code WITH =)"})
  void appliesManyRowsWhoseUniqueValuesLaterRowsRelease(
      boolean isReleasedByTrigger, String constraint) throws SQLException {
    postgres.execute(
        "CREATE TABLE codes (id bigint PRIMARY KEY, code bigint, %s); INSERT INTO codes SELECT -n, n FROM generate_series(1, 200) n"
            .formatted(constraint));
    List<List<Object>> changes = new ArrayList<>();
    LongStream.rangeClosed(1, 200).forEach(id -> changes.add(createRow(id, id, false)));
    if (isReleasedByTrigger) {
      postgres.execute(
          """
          CREATE FUNCTION release_codes() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE codes SET code = id WHERE id < 0; RETURN NEW; END';
          CREATE TRIGGER release AFTER INSERT ON codes FOR EACH ROW WHEN (NEW.id = 0) EXECUTE FUNCTION release_codes()""");
      changes.add(createRow(0L, 0L, false));
    } else {
      LongStream.rangeClosed(1, 200).forEach(id -> changes.add(createRow(-id, -id, false)));
    }

    GroupMember member = stageBatches("codes", Lists.partition(changes, 100), false);
    member.committer().publishGroup(List.of(member));

    assertThat(postgres.queryColumn("SELECT count(*) FROM codes WHERE code = id AND id <> 0"))
        .containsExactly("400");
  }

  @Test
  void deletesAParentAfterItsChild() throws SQLException {
    postgres.execute(
        """
        CREATE TABLE debts (id bigint PRIMARY KEY, code bigint); CREATE TABLE invoices (id bigint PRIMARY KEY, code bigint REFERENCES debts);
        INSERT INTO debts VALUES (1, 100); INSERT INTO invoices VALUES (7, 1)""");
    List<GroupMember> group =
        List.of(
            stageChanges(
                "debts", List.of(createRow(1L, null, true), createRow(2L, 50L, false)), true),
            stageChanges(
                "invoices", List.of(createRow(7L, null, true), createRow(8L, 2L, false)), true));

    group.getFirst().committer().publishGroup(group);

    assertThat(rejectedRows).isEmpty();
    assertThat(postgres.queryColumn("SELECT id FROM debts UNION ALL SELECT id FROM invoices"))
        .containsExactly("2", "8");
  }

  /** Stages each change separately, as different tasks do. */
  private GroupMember stageChanges(
      String tableName, List<List<Object>> changes, boolean hasDeadLetters) {
    return stageBatches(tableName, Lists.partition(changes, 1), hasDeadLetters);
  }

  private GroupMember stageBatches(
      String tableName, List<List<List<Object>>> batches, boolean hasDeadLetters) {
    TestTables tables = new TestTables(directory);
    TableDefinition table =
        postgres.defineTable(tableName, COLUMNS).toBuilder().addPrimaryKey("id").build();
    List<ByteString> writes = new ArrayList<>();
    batches.forEach(batch -> writes.addAll(tables.stageRows(table, Mode.UPSERT, "job", batch)));
    committers.add(tables.createSink(table, Mode.UPSERT).createCommitter(TOKEN));
    return new GroupMember(
        committers.getLast(),
        new SinkCommit("job", 1, true, writes),
        hasDeadLetters ? Optional.of(rejectedRows::addAll) : Optional.empty());
  }
}
