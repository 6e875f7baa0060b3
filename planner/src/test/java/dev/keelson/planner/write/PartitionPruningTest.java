package dev.keelson.planner.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalJobRunner.JobResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A condition on only partition columns excludes the other partitions from scans and conflicts. */
class PartitionPruningTest {
  private static final String TRINO = "SET 'sql.dialect' = 'trino';";
  private static final String COLUMNS =
      "(id BIGINT, day DATE, day_text VARCHAR, weight DOUBLE, is_even BOOLEAN)";
  private static final String PARTITIONS = "PARTITIONED BY (day, day_text, weight, is_even)";
  private static final String TABLES =
      """
      CREATE TABLE delta_days %s %s WITH ('connector' = 'delta', 'path' = 'delta');
      CREATE TABLE directory_days %1$s %2$s WITH ('connector' = 'filesystem', 'format' = 'parquet', 'path' = 'directory');
      CREATE TABLE stored_days %1$s WITH ('connector' = 'filesystem', 'format' = 'parquet', 'path' = 'stored');
      """
          .formatted(COLUMNS, PARTITIONS);

  /** One row per partition. One of them has only NULLs. */
  private static final String ROWS =
      """
      SELECT id, day, CAST(day AS VARCHAR) AS day_text, CAST(n AS DOUBLE) / 4 AS weight, n % 2 = 0 AS is_even
      FROM (SELECT id, n, DATE '2025-12-20' + CAST(n AS INT) AS day FROM (SELECT id, NULLIF(id, 49) AS n FROM numbers) a) b
      """;

  @TempDir private static Path directory;
  @AutoClose private static DuckDbOracle oracle;

  @BeforeAll
  static void createTables() throws SQLException, IOException {
    oracle = new DuckDbOracle(directory);
    oracle.execute("CREATE TABLE numbers AS FROM range(50) t(id); CREATE TABLE days AS " + ROWS);
    Files.createDirectory(directory.resolve("stored"));
    for (int id = 0; id < 50; id++) {
      oracle.execute(
          "COPY (FROM days WHERE id = %d) TO '%s/stored/%1$d.parquet'".formatted(id, directory));
    }
    insertRows(new LocalTables(directory), "delta_days");
    insertRows(new LocalTables(directory), "directory_days");
  }

  private static void insertRows(LocalTables tables, String table) {
    tables.runScript(
        TABLES
            + "CREATE TABLE numbers (id BIGINT) WITH ('connector' = 'range', 'end' = '50');"
            + "INSERT INTO %s %s".formatted(table, ROWS));
  }

  private static long countSplits(JobResult job) {
    return job.stages().stream()
        .flatMap(stage -> stage.getTasksList().stream())
        .mapToLong(task -> task.getSplitsCount())
        .sum();
  }

  private static void assertReadsOnlyMatches(String table, String condition) throws SQLException {
    List<List<Object>> expectedRows = oracle.queryRows("SELECT id FROM days WHERE " + condition);
    assertThat(expectedRows).isNotEmpty().hasSizeLessThan(50);
    for (String dialect : List.of("", TRINO)) {
      JobResult job =
          LocalJobRunner.runScript(
              dialect + TABLES + "SELECT id FROM %s WHERE %s".formatted(table, condition),
              directory);

      assertThat(job.getRows()).containsExactlyInAnyOrderElementsOf(expectedRows);
      assertThat(countSplits(job)).as(job::describeStages).isEqualTo(expectedRows.size());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "day = DATE '2026-01-06' - INTERVAL '1' DAY",
        "day >= TIMESTAMP '2026-01-05 00:00:01' AND day < TIMESTAMP '2026-01-08 00:00:00'",
        "TIMESTAMP '2026-01-05 12:00:00' > day",
        "date_trunc('month', day) = DATE '2026-01-01'",
        "DATE '2026-01-07' <= date_trunc('week', day)",
        "date_trunc('week', day) <= DATE '2026-01-05'",
        "date_trunc('day', CAST(day AS TIMESTAMP) + INTERVAL '30' HOUR) > TIMESTAMP '2026-01-31 00:00:00'",
        "year(day) < 2026"
      })
  void prunesByStatisticsForNondecreasingFunction(String condition) throws SQLException {
    for (String table : List.of("stored_days", "delta_days", "directory_days")) {
      assertReadsOnlyMatches(table, condition);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "year(day) = 2026 AND month(day) = 1",
        "day_text LIKE '2026-01%'",
        "day_text NOT LIKE '%5'",
        "substr(day_text, 1, 7) = '2026-01' OR day IS NULL",
        "CAST(day_text AS DATE) = DATE '2026-01-05'",
        "COALESCE(day_text, 'none') = 'none'",
        "weight > 10",
        "is_even",
        "NOT is_even AND CAST(day AS VARCHAR) = day_text",
        "weight <> 0 AND 1 / weight > 1",
        "CASE WHEN is_even THEN weight < 2 ELSE day_text > '2026-02' END"
      })
  void prunesPartitionsByAnyCondition(String condition) throws SQLException {
    assertReadsOnlyMatches("delta_days", condition);
    assertReadsOnlyMatches("directory_days", condition);
  }

  @Test
  void readsPartitionForWhichConditionFails() {
    assertThatThrownBy(
            () ->
                LocalJobRunner.runScript(
                    TABLES + "SELECT id FROM delta_days WHERE 1 / weight > 100", directory))
        .hasMessageContaining("ivision by zero");
  }

  @Test
  void readsEveryPartitionForNondeterministicCondition() {
    assertThat(
            countSplits(
                LocalJobRunner.runScript(
                    TABLES + "SELECT id FROM delta_days WHERE weight + RAND() < 2", directory)))
        .isEqualTo(50);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "day >= TIMESTAMP '2026-01-0%d 00:00:00+00:00' AND day <= TIMESTAMP '2026-01-0%1$d 23:00:00+00:00'",
        "day_text LIKE '%%-01-0%d'",
        "day = DATE '2025-12-31' + INTERVAL '%d' DAY"
      })
  void reportsConflictOnlyForSamePartition(String condition, @TempDir Path tableDirectory) {
    LocalTables tables = new LocalTables(tableDirectory);
    insertRows(tables, "delta_days");
    List<JobResult> deletions =
        Stream.of(1, 2, 2)
            .map(day -> "DELETE FROM delta_days WHERE " + condition.formatted(day))
            .map(statement -> tables.runTasks(TRINO + TABLES + statement))
            .toList();

    tables.commitJob(deletions.get(0));
    tables.commitJob(deletions.get(1));

    assertThatThrownBy(() -> tables.commitJob(deletions.get(2)))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.SINK_CONFLICT);
    assertThat(tables.readRows(TABLES + "SELECT COUNT(*) FROM delta_days")).containsExactly("48");
  }
}
