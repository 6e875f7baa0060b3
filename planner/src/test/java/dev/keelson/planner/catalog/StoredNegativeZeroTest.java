package dev.keelson.planner.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests queries in Trino's dialect on tables with a -0.0. */
class StoredNegativeZeroTest {
  private static final String TRINO = "SET 'sql.dialect' = 'trino';";

  @TempDir Path directory;
  private LocalCatalog catalog;

  @BeforeEach
  void createTable() throws IOException {
    catalog = new LocalCatalog(directory);
    Files.writeString(directory.resolve("t.csv"), "id,x\n1,-0.0\n2,4.0\n");
    catalog.runScript(
        """
        CREATE SCHEMA s;
        CREATE TABLE s.t (id INT, x DOUBLE)
          WITH ('connector' = 'filesystem', 'format' = 'csv', 'csv.header' = 'true', 'path' = 't.csv')
        """);
  }

  @ParameterizedTest
  @ValueSource(strings = {"round(-0.2e0) AS x", "x FROM s.t"})
  void refusesDivisionByWrittenNegativeZero(String selection) {
    catalog.runScript(TRINO + "CREATE TABLE s.written AS SELECT " + selection);

    assertThatThrownBy(() -> catalog.runScript(TRINO + "SELECT 1 / x FROM s.written"))
        .hasMessageContaining("depends on the sign of a zero, which is not stored");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT CAST(x AS varchar) FROM s.t WHERE x > 0 | 4.0E0",
        "SELECT CAST(x AS varchar) FROM s.t WHERE id > 1 | 4.0E0",
        "SELECT CAST(max(x) AS varchar) FROM s.t | 4.0E0",
        "SELECT CAST(x AS varchar) FROM s.t ORDER BY id DESC LIMIT 1 | 4.0E0",
        "SELECT id / x FROM s.t WHERE id > 1 | 0.5",
        "SELECT CAST(x + 0 AS varchar), 1 / (x + 0) FROM s.t WHERE id = 1 | 0E0,Infinity"
      })
  void returnsResultThatDoesNotDependOnTheSign(String query, String expectedRow) {
    assertThat(catalog.runScript(TRINO + query)).containsExactly(expectedRow);
  }

  @Test
  void ignoresNegativeZeroInRowOfDeletionVector() throws IOException, SQLException {
    catalog.runScript(
        """
        CREATE TABLE s.d (id INT, x DOUBLE)
          WITH ('connector' = 'delta', 'path' = 'd', 'delta.enableDeletionVectors' = 'true');
        INSERT INTO s.d VALUES (0, 4)
        """);
    Path file = directory.resolve("d/outside.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT i::INT AS id, if(i = 1, '-0.0', '4')::DOUBLE AS x FROM range(1, 100) t(i)) TO '%s'"
              .formatted(file));
    }
    Files.writeString(
        directory.resolve("d/_delta_log/%020d.json".formatted(1)),
        """
        {"add":{"path":"outside.parquet","partitionValues":{},"size":%d,"modificationTime":0,"dataChange":true}}
        """
            .formatted(Files.size(file)));
    catalog.runScript("DELETE FROM s.d WHERE id = 1");

    assertThat(directory.resolve("d/_delta_log/%020d.json".formatted(2)))
        .content()
        .contains("deletionVector");
    assertThat(catalog.runScript(TRINO + "SELECT CAST(x AS varchar) FROM s.d"))
        .hasSize(99)
        .containsOnly("4.0E0");
  }
}
