package dev.keelson.connectors.jdbc;

import static dev.keelson.connectors.TestTables.TOKEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.testservices.PostgresServer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An edit of a stream job changes the columns that its table's checksum covers. */
class PostgresColumnChangeTest {
  @RegisterExtension static final PostgresExtension postgres = new PostgresExtension();
  @TempDir Path directory;
  private Map<String, String> tableOptions = Map.of();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id cents fee tax | SELECT 1 | true
          id cents fee tax | VACUUM FULL totals | true
          id cents fee tax | UPDATE totals SET cents = 5 | false
          id cents fee | DELETE FROM totals WHERE id = 1 | false
          id fee | SELECT 1 | true
          id fee | UPDATE totals SET id = 7 WHERE id = 1 | false
          id | UPDATE totals SET cents = 7 | false
          id | VACUUM FULL totals | true
          id | ALTER TABLE totals DROP COLUMN cents | true
          id | UPDATE totals SET id = 7 WHERE id = 1; ALTER TABLE totals DROP COLUMN cents | false
          id | UPDATE totals SET tax = 7 | true
          id amount | ALTER TABLE totals RENAME cents TO amount | true
          id amount | UPDATE totals SET cents = 7; ALTER TABLE totals RENAME cents TO amount | false
          id fee | DELETE FROM totals WHERE id = 1 | false
          """)
  void verifiesTheFormerChecksumFirst(String columnNames, String change, boolean isAccepted)
      throws SQLException {
    postgres.execute("CREATE TABLE totals (id bigint, cents bigint, fee bigint, tax bigint)");
    publishRow("id cents", 1);
    publishRow("id cents", 2);
    postgres.execute(change);

    if (isAccepted) {
      publishRow(columnNames, 3);
      assertThat(postgres.queryColumn("SELECT id FROM totals ORDER BY id"))
          .containsExactly("1", "2", "3");
    } else {
      assertThatThrownBy(() -> publishRow(columnNames, 3))
          .hasMessageContaining("does not match commit 2");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void verifiesDroppedColumnsThatHadNarrowerDeclaredTypes(boolean isMarkerOfEarlierRelease)
      throws SQLException {
    postgres.execute("CREATE TABLE totals (id bigint, day timestamp, rate numeric)");
    publishRow(
        List.of(
            new Field("id", DataType.BIGINT),
            new Field("day", DataType.DATE),
            new Field("rate", DataType.DOUBLE)),
        List.of(1L, "2027-01-04", 0.00002),
        1);
    if (isMarkerOfEarlierRelease) {
      postgres.execute(
          "UPDATE keelson_commits_v1 SET owner_id = substring(owner_id, '^(?:[^,]*,){6}[^,]*') WHERE kind = 'checksum totals'");
    }

    publishRow("id", 2);

    assertThat(postgres.queryColumn("SELECT id FROM totals ORDER BY id")).containsExactly("1", "2");
  }

  /** The last case is the expected failure of the known issue handover-7. */
  @ParameterizedTest
  @CsvSource({
    "id zeta, RENAME cents TO zeta, false",
    "id, RENAME cents TO zeta, false",
    "id, DROP COLUMN cents, true"
  })
  void findsUpdateBeforeTheLastCommitUnlessAColumnIsDropped(
      String columnNames, String alteration, boolean isAccepted) throws SQLException {
    postgres.execute("CREATE TABLE totals (id bigint, cents bigint)");
    TestTables tables = new TestTables(directory);
    TableDefinition table = postgres.defineTable("totals", listColumns("id cents"));
    // Only a committer's first commit scans the table.
    try (SinkCommitter committer = tables.createSink(table, Mode.APPEND).createCommitter(TOKEN)) {
      for (long number = 1; number <= 3; number++) {
        List<List<Object>> rows = List.of(List.of(number, number));
        if (number == 3) {
          postgres.execute("UPDATE totals SET id = 7 WHERE id = 1");
        }
        committer.publishCommit(
            new SinkCommit("job", number, true, tables.stageRows(table, Mode.APPEND, "job", rows)));
      }
    }
    postgres.execute("ALTER TABLE totals " + alteration);

    assertCommit(columnNames, 4, isAccepted);
  }

  /** The refusal without a grant on xmin is the expected failure of the known issue adapters-1. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id, cents | id zeta | ALTER TABLE totals RENAME cents TO zeta | true
          id, cents | id zeta | UPDATE totals SET cents = 7; ALTER TABLE totals RENAME cents TO zeta | false
          id, cents, xmin | id | ALTER TABLE totals DROP COLUMN cents | true
          id, cents, xmin | id | UPDATE totals SET id = 7 WHERE id = 1; ALTER TABLE totals DROP COLUMN cents | false
          id, cents | id | ALTER TABLE totals DROP COLUMN cents | false
          """)
  void verifiesAlteredTableWithColumnPrivileges(
      String readableColumns, String columnNames, String change, boolean isAccepted)
      throws SQLException {
    String role = "writer_" + UUID.randomUUID().toString().replace("-", "");
    postgres.execute(
        """
        CREATE TABLE totals (id bigint, cents bigint); CREATE ROLE %1$s LOGIN PASSWORD '%2$s';
        GRANT ALL ON SCHEMA public TO %1$s; GRANT INSERT, SELECT (%3$s) ON totals TO %1$s"""
            .formatted(role, PostgresServer.PASSWORD, readableColumns));
    tableOptions = Map.of("username", role);
    publishRow("id cents", 1);
    publishRow("id cents", 2);
    postgres.execute(change);

    assertCommit(columnNames, 3, isAccepted);
  }

  private void assertCommit(String columnNames, long sequenceNumber, boolean isAccepted)
      throws SQLException {
    if (isAccepted) {
      publishRow(columnNames, sequenceNumber);
      assertThat(postgres.queryColumn("SELECT id FROM totals")).hasSize((int) sequenceNumber);
    } else {
      assertThatThrownBy(() -> publishRow(columnNames, sequenceNumber))
          .hasMessageContaining("does not match commit " + (sequenceNumber - 1));
    }
  }

  private static List<Field> listColumns(String columnNames) {
    return Splitter.on(' ')
        .splitToStream(columnNames)
        .map(name -> new Field(name, DataType.BIGINT))
        .toList();
  }

  private void publishRow(String columnNames, long sequenceNumber) {
    List<Field> columns = listColumns(columnNames);
    publishRow(columns, Collections.nCopies(columns.size(), sequenceNumber), sequenceNumber);
  }

  private void publishRow(List<Field> columns, List<Object> row, long sequenceNumber) {
    TestTables tables = new TestTables(directory);
    TableDefinition table =
        postgres.defineTable("totals", columns).toBuilder().putAllOptions(tableOptions).build();
    List<List<Object>> rows = List.of(row);
    try (SinkCommitter committer = tables.createSink(table, Mode.APPEND).createCommitter(TOKEN)) {
      committer.publishCommit(
          new SinkCommit(
              "job", sequenceNumber, true, tables.stageRows(table, Mode.APPEND, "job", rows)));
    }
  }
}
