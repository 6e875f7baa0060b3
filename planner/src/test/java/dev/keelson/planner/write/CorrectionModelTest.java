package dev.keelson.planner.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.PlanConfiguration;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies random sequences of statements to a Delta table and to a table of DuckDB. After each, the
 * rows must be equal, and exactly the files with an affected row must have been replaced.
 */
class CorrectionModelTest {
  private static final int STATEMENT_COUNT = 14;
  private static final int MERGE_COUNT = 3;
  private static final String COLUMNS =
      "(id BIGINT, amount INT, email VARCHAR, day DATE, region VARCHAR)";
  private static final String VIEW =
      "CREATE VIEW listed (k, address) AS VALUES (1, 'e1'), (3, 'e2'), (3, 'e2'), (NULL, 'e4'), (5, NULL);";
  private static final List<String> PARTITIONINGS =
      List.of("", "PARTITIONED BY (day)", "PARTITIONED BY (region, day)");
  private static final List<String> DAYS =
      List.of("DATE '2027-01-01'", "DATE '2027-01-02'", "DATE '2027-01-03'", "NULL");
  private static final List<String> REGIONS = List.of("'north'", "'a/b=c %'", "NULL");

  /** Each {@code #} becomes a random digit. */
  private static final List<String> CONDITIONS =
      List.of(
          "amount = #",
          "amount > #",
          "amount IS NULL",
          "id % 7 = #",
          "id BETWEEN #0 AND #9",
          "email <> 'e#'",
          "email IS NOT DISTINCT FROM 'e#'",
          "day = DATE '2027-01-02'",
          "day IS NULL",
          "region <> 'north'",
          "UPPER(region) = 'NORTH'",
          "# > 5",
          "amount IN (SELECT k FROM listed)",
          "amount NOT IN (SELECT k FROM listed WHERE address <> 'e#')",
          "EXISTS (SELECT 1 FROM listed WHERE address = t.email)",
          "amount > (SELECT AVG(amount) FROM t)",
          "id < (SELECT MAX(id) FROM t other WHERE other.email = t.email AND other.day = t.day)",
          "day IN (SELECT day FROM t WHERE amount = # AND email = 'e#')");

  private static final List<String> ASSIGNMENTS =
      List.of(
          "amount = amount + 1",
          "email = NULL, amount = #",
          "day = DATE '2027-01-03'",
          "email = region, region = email",
          "amount = (SELECT MAX(k) FROM listed WHERE address = t.email)");

  @TempDir Path directory;

  private LocalTables tables;
  private Statement model;
  private SplittableRandom random;
  private String declarations;
  private long nextId;

  static LongStream generateSeeds() {
    long firstSeed = Long.getLong("random.first-seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("random.queries", 18));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void equalsModelAfterEachStatement(long seed) throws SQLException {
    tables = new LocalTables(directory);
    random = new SplittableRandom(seed);
    String partitioning = chooseElement(PARTITIONINGS);
    declarations =
        "CREATE TABLE t %s %s WITH ('connector' = 'delta', 'path' = 't'); %s"
            .formatted(COLUMNS, partitioning, VIEW);
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      model = statement;
      model.execute(
          "SET autoinstall_known_extensions = false; CREATE TABLE t " + COLUMNS + ";" + VIEW);
      insertRows();
      for (int index = 0; index < STATEMENT_COUNT; index++) {
        String condition = generateCondition(2);
        String deletion = "DELETE FROM t WHERE " + condition + ";";
        switch (random.nextInt(partitioning.isEmpty() ? 9 : 11)) {
          case 0, 1 -> insertRows();
          case 2, 3 -> applyToBoth(deletion, condition);
          case 4 -> applyToBoth(deletion + "INSERT INTO t " + generateQuery(), condition);
          case 5, 6 ->
              applyToBoth(
                  "UPDATE t SET " + fillDigits(chooseElement(ASSIGNMENTS)) + " WHERE " + condition,
                  condition);
          case 7, 8 -> replaceRows(condition);
          default -> overwritePartition();
        }
      }
      for (int index = 0; index < MERGE_COUNT; index++) {
        mergeRows();
      }
      applyScript("TRUNCATE TABLE t", "DELETE FROM t", "TRUE");
    }
  }

  private void insertRows() throws SQLException {
    applyToBoth("INSERT INTO t " + generateQuery(), "FALSE");
  }

  private void replaceRows(String condition) throws SQLException {
    String allRows = "SELECT * FROM (" + generateQuery() + ") t";
    String query = allRows + " WHERE " + condition;
    String statement = "INSERT INTO t REPLACE WHERE " + condition + " ";
    if (!queryModel(allRows).equals(queryModel(query))) {
      assertThatThrownBy(() -> runScript(statement + allRows))
          .as(statement + allRows)
          .hasMessageContaining("is false or NULL");
    }
    applyScript(
        statement + query,
        "CREATE OR REPLACE TABLE added AS %s; DELETE FROM t WHERE %s; INSERT INTO t FROM added"
            .formatted(query, condition),
        condition);
  }

  private void mergeRows() throws SQLException {
    String source =
        "(%s UNION ALL SELECT id, 6 - amount, 'm', day, region FROM t WHERE %s) s"
            .formatted(generateQuery(), generateCondition(1));
    MergeGenerator merge = new MergeGenerator(random, source);
    if (queryModel(merge.getAmbiguousRowQuery()).isEmpty()) {
      applyScript(merge.getStatement(), merge.getModelScript(), merge.getAffectedRowCondition());
    } else {
      assertThatThrownBy(() -> runScript(merge.getStatement()), "%s", merge.getStatement())
          .hasMessageContaining("Several source rows");
    }
  }

  private void overwritePartition() throws SQLException {
    String day = chooseElement(DAYS);
    String input = " FROM (%s) WHERE %s".formatted(generateQuery(), random.nextInt(3) > 0);
    String condition = "day IS NOT DISTINCT FROM " + day;
    applyScript(
        "INSERT OVERWRITE t PARTITION (day = %s) SELECT id, amount, email, region %s"
            .formatted(day, input),
        "DELETE FROM t WHERE %s; INSERT INTO t SELECT id, amount, email, %s, region %s"
            .formatted(condition, day, input),
        condition);
  }

  private void applyToBoth(String script, String condition) throws SQLException {
    applyScript(script, script, condition);
  }

  /** {@code condition} selects the stored rows that the scripts affect. */
  private void applyScript(String script, String modelScript, String condition)
      throws SQLException {
    Set<String> earlierFiles = tables.listFiles("t");
    List<String> affectedIds = queryModel("SELECT id FROM t WHERE " + condition);
    Set<String> unaffectedFiles = new TreeSet<>();
    for (String uri : earlierFiles) {
      String query =
          "SELECT id FROM read_parquet('%s', hive_partitioning = false)"
              .formatted(ObjectUris.toPath(uri));
      if (Collections.disjoint(queryModel(query), affectedIds)) {
        unaffectedFiles.add(uri);
      }
    }

    assertThatCode(() -> runScript(script)).as(script).doesNotThrowAnyException();
    model.execute(modelScript);

    assertThat(tables.readRows(declarations + "SELECT * FROM t"))
        .as(script)
        .isEqualTo(queryModel("SELECT * FROM t"));
    assertThat(Sets.intersection(earlierFiles, tables.listFiles("t")))
        .as(script)
        .isEqualTo(unaffectedFiles);
  }

  private void runScript(String script) {
    PlanConfiguration configuration = chooseElement(List.of(PlanConfiguration.values()));
    tables.commitJob(
        LocalJobRunner.runScript(
            declarations + script, directory, configuration, random.nextLong()));
  }

  private List<String> queryModel(String query) throws SQLException {
    return LocalTables.queryModel(model, query);
  }

  private String generateQuery() {
    List<String> rows = new ArrayList<>();
    for (int count = random.nextInt(1, 25); count > 0; count--) {
      rows.add(
          "(%d, CAST(%s AS INT), CAST(%s AS VARCHAR), CAST(%s AS DATE), CAST(%s AS VARCHAR))"
              .formatted(
                  nextId++,
                  fillDigits(chooseElement(List.of("#", "#", "NULL"))),
                  fillDigits(chooseElement(List.of("'e#'", "'e#'", "NULL"))),
                  chooseElement(DAYS),
                  chooseElement(REGIONS)));
    }
    return "SELECT * FROM (VALUES %s) v (id, amount, email, day, region)"
        .formatted(String.join(", ", rows));
  }

  private String generateCondition(int maxDepth) {
    return switch (maxDepth == 0 ? -1 : random.nextInt(6)) {
      case 0 ->
          "(%s AND %s)".formatted(generateCondition(maxDepth - 1), generateCondition(maxDepth - 1));
      case 1 ->
          "(%s OR %s)".formatted(generateCondition(maxDepth - 1), generateCondition(maxDepth - 1));
      case 2 -> "NOT (%s)".formatted(generateCondition(maxDepth - 1));
      default -> fillDigits(chooseElement(CONDITIONS));
    };
  }

  private String fillDigits(String template) {
    return Pattern.compile("#")
        .matcher(template)
        .replaceAll(_ -> String.valueOf(random.nextInt(7)));
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
