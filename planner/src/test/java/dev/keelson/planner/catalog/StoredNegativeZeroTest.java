package dev.keelson.planner.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.access.Users;
import dev.keelson.planner.job.ScriptPlanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In Trino's dialect, a result that depends on the sign of a stored zero is right or refused. */
class StoredNegativeZeroTest {
  private static final String TRINO = "SET 'sql.dialect' = 'trino';";
  private static final String ERROR = "has the value -0.0";

  @TempDir Path directory;
  private LocalCatalog catalog;

  @BeforeEach
  void createTable() throws IOException {
    catalog = new LocalCatalog(directory);
    Files.writeString(directory.resolve("t.csv"), "x,y\n-0.0,0.0\n");
    catalog.runScript(
        """
        CREATE SCHEMA s;
        CREATE TABLE s.t (x DOUBLE, y DOUBLE)
          WITH ('connector' = 'filesystem', 'format' = 'csv', 'csv.header' = 'true', 'path' = 't.csv');
        CREATE VIEW s.renamed AS SELECT x AS z FROM s.t
        """);
    catalog.runScript(TRINO + "CREATE VIEW s.negated AS SELECT -x AS z, x, y FROM s.t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT CAST(x AS varchar) FROM s.t",
        "SELECT CAST(x AS varchar) FROM s.t LIMIT 1",
        "SELECT format('%s', x * 2) FROM s.t",
        "SELECT CAST(ARRAY[x] AS json) FROM s.t",
        "SELECT TRY_CAST(coalesce(x, y) AS varchar) FROM s.t",
        "SELECT CAST(min(x) AS varchar) FROM s.t",
        "SELECT CAST((SELECT x FROM s.t) AS varchar)",
        "SELECT transform(ARRAY[x], e -> CAST(e AS varchar)) FROM s.t",
        "SELECT count(*) FROM s.t WHERE CAST(x AS varchar) = '-0E0'",
        "SELECT CAST(z AS varchar) FROM s.renamed",
        "SELECT CAST(z AS varchar) FROM s.negated",
        "SELECT TRY(1 / x) FROM s.t",
        "SELECT 1 / x FROM s.negated"
      })
  void refusesResultThatDependsOnTheSign(String query) {
    assertThatThrownBy(() -> catalog.runScript(TRINO + query))
        .hasMessageContaining("Column x of table s.t " + ERROR);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT x, CAST(y AS varchar), 1 / y, TRY(-1 / y) FROM s.t | 0.0,0E0,Infinity,-Infinity",
        "SELECT x, 1 / y FROM s.negated | 0.0,Infinity",
        "SELECT count(*) FROM s.t WHERE 1 / y > 0 | 1",
        "SELECT CAST(x + 0 AS varchar), CAST(abs(x) AS varchar), 1 / (x + 0) FROM s.t | 0E0,0E0,Infinity",
        "SELECT CAST(sum(x) AS varchar), CAST(round(max(x), 2) AS varchar) FROM s.t | 0E0,0E0",
        "SELECT 1 / nullif(x, 0), power(x, 2), x / 2, 1 / (x - 1) FROM s.t | null,0.0,0.0,-1.0",
        "SELECT count(1 / x) FROM s.t WHERE x <> 0 | 0",
        "SELECT count(1 / x) FROM s.t WHERE abs(x) > 1e-9 | 0",
        "CREATE VIEW unused AS SELECT CAST(x AS varchar) AS v FROM s.t; SELECT x FROM s.t | 0.0"
      })
  void returnsResultThatDoesNotDependOnTheSign(String query, String expectedRow) {
    assertThat(catalog.runScript(TRINO + query)).containsExactly(expectedRow);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "csv | DOUBLE | %s0",
        "csv | DOUBLE | %s1e-400",
        "csv | REAL | %s0.0",
        "csv | DOUBLE | \" %s0.0 \"",
        "json | DOUBLE | {\"x\": %s0.0}",
        "json | ARRAY<REAL> | {\"x\": [1, %s0]}"
      })
  void detectsSignInText(String format, String type, String line) throws IOException {
    String header = format.equals("csv") ? "x\n" : "";
    Files.writeString(directory.resolve("positive"), header + line.formatted("") + "\n");
    Files.writeString(directory.resolve("negative"), header + line.formatted("-") + "\n");
    assertOnlyNegativeZeroIsRefused(format, type);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DOUBLE | '%s0.0'::DOUBLE",
        "REAL | '%s0.0'::REAL",
        "ARRAY<DOUBLE> | ['%s0.0'::DOUBLE]"
      },
      quoteCharacter = '"')
  void detectsSignInParquet(String type, String value) throws SQLException {
    writeParquet(value.formatted("") + " AS X", directory.resolve("positive"));
    writeParquet(value.formatted("-") + " AS X", directory.resolve("negative"));
    assertOnlyNegativeZeroIsRefused("parquet", type);
  }

  private static void writeParquet(String selectList, Path file) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (SELECT %s) TO '%s' (FORMAT parquet)".formatted(selectList, file));
    }
  }

  private void assertOnlyNegativeZeroIsRefused(String format, String type) {
    String script =
        "CREATE TABLE u (x %s) WITH ('connector' = 'filesystem', 'format' = '%s', 'path' = '%s'%s); %s SELECT CAST(x AS json) FROM u";
    String options = format.equals("csv") ? ", 'csv.header' = 'true'" : "";
    assertThat(catalog.runScript(script.formatted(type, format, "positive", options, TRINO)))
        .hasSize(1);
    assertThatThrownBy(
            () -> catalog.runScript(script.formatted(type, format, "negative", options, TRINO)))
        .hasMessageContaining(ERROR);
  }

  @Test
  void detectsSignInPartitionValue() throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("u/x=-0.0")).resolve("a.json"), "{\"n\": 1}\n");
    String script =
        "CREATE TABLE u (n INT, x DOUBLE) PARTITIONED BY (x) WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'u');";
    assertThatThrownBy(() -> catalog.runScript(script + TRINO + "SELECT 1 / x FROM u"))
        .hasMessageContaining(ERROR);
  }

  @Test
  void detectsSignInDeltaColumnWithAnotherStoredName() throws IOException, SQLException {
    String table = "CREATE TABLE d WITH ('connector' = 'delta', 'path' = 'd');";
    catalog.runScript(
        "CREATE TABLE d (x DOUBLE) WITH ('connector' = 'delta', 'path' = 'd', 'delta.columnMapping.mode' = 'name'); INSERT INTO d VALUES (1)");
    Path log = directory.resolve("d/_delta_log");
    Matcher storedName =
        Pattern.compile("physicalName\\W+([\\w-]+)")
            .matcher(Files.readString(log.resolve("%020d.json".formatted(0))));
    assertThat(storedName.find()).isTrue();
    catalog.runScript(table + "ALTER TABLE d RENAME COLUMN x TO z");
    Path file = directory.resolve("d/outside.parquet");
    writeParquet("'-0.0'::DOUBLE AS \"%s\"".formatted(storedName.group(1)), file);
    Files.writeString(
        log.resolve("%020d.json".formatted(2)),
        """
        {"add":{"path":"outside.parquet","partitionValues":{},"size":%d,"modificationTime":0,"dataChange":true}}
        """
            .formatted(Files.size(file)));

    assertThatThrownBy(() -> catalog.runScript(table + TRINO + "SELECT 1 / z FROM d"))
        .hasMessageContaining("Column z of table d " + ERROR);
  }

  @Test
  void assumesNoSignWhileWorkersOfThePreviousReleaseMayRun() {
    ScriptRequest current = catalog.createRequest(TRINO + "SELECT 1 / y FROM s.t", Users.UNNAMED);
    ScriptRequest request =
        new ScriptRequest(
            current.jobId(),
            current.script(),
            current.session(),
            0,
            current.resume(),
            current.catalog(),
            6);
    assertThatThrownBy(
            () ->
                LocalJobRunner.runPlan(
                    ScriptPlanner.planScript(request, LocalJobRunner.createContext(directory)),
                    directory))
        .hasMessageContaining("depends on the sign of a zero, which is not stored");
  }

  @Test
  void materializedViewDoesNotAssumeASign() {
    catalog.runScript("CREATE TABLE s.d AS SELECT 0e0 AS x");

    assertThat(
            catalog
                .planScript(TRINO + "CREATE MATERIALIZED VIEW s.m AS SELECT 1 / x AS r FROM s.d")
                .toString())
        .contains("signed_math")
        .doesNotContain("positive_zero_columns");
  }

  /** Known issues trino-1 and L23: the plan is that of e39a200f, whose state a resume needs. */
  @Test
  void streamJobDoesNotCheckTheSign() throws IOException {
    Files.createDirectory(directory.resolve("events"));
    String plan =
        catalog
            .planScript(
                """
                CREATE TABLE events (x DOUBLE) WITH ('connector' = 'filesystem', 'format' = 'json',
                  'path' = 'events', 'source.monitor-interval' = '1 s');
                CREATE TABLE sink (text VARCHAR, quotient DOUBLE) WITH ('connector' = 'delta', 'path' = 'sink');
                SET 'sql.dialect' = 'trino';
                INSERT INTO sink SELECT CAST(x AS varchar), 1 / x FROM events
                """)
            .getStream()
            .toString();
    assertThat(plan).contains("signed_math").doesNotContain("positive_zero_columns");
  }
}
