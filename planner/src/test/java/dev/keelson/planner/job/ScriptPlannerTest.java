package dev.keelson.planner.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.SqlException;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptPlannerTest {
  private static final String NUMBERS =
      "CREATE TABLE numbers (id BIGINT) WITH ('connector' = 'range', 'start' = '0', 'end' = '4');\n";
  private static final String DELTA = " WITH ('connector' = 'delta', 'path' = 'output/t')";

  @TempDir Path directory;

  private JobPlan planScript(String script, Map<String, String> definitions) {
    return LocalJobRunner.planScript(script, definitions, directory);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT id,, 1 FROM numbers                  | SYNTAX_ERROR   | 11 | expected an expression
          SELECT /* é */ missing FROM numbers         | INVALID_SQL    | 16 | 'missing' not found
          SELECT 1; SELECT * FROM nowhere             | INVALID_SQL    | 25 | 'nowhere' not found
          SELECT id, COUNT(*) FROM numbers            | INVALID_SQL    | 8  | not being grouped
          SELECT 1, COLLECT(id) FROM numbers          | INVALID_SQL    | 11 | COLLECT
          WITH RECURSIVE t AS (SELECT 1 UNION SELECT 1, 2 FROM t) TABLE t | INVALID_SQL | 16 | second part
          SELECT 'abc                                 | SYNTAX_ERROR   | 8  | never closed
          SELECT 1 /* abc                             | SYNTAX_ERROR   | 10 | no closing
          SELECT 1 AS date, x                         | INVALID_SQL    | 19 | 'x' not found
          LOCK TABLE numbers                          | SYNTAX_ERROR   | 1  | Found LOCK
          SELECT '${day}'                             | INVALID_OPTION | 8  | pass -D day=VALUE
          SET 'batch.shufle.partitions' = '2'         | INVALID_OPTION | 5  | is unknown
          SET 'batch.shuffle.partitions' = '0'        | INVALID_OPTION | 5  | integer from 1 to
          CREATE VIEW NUMBERS AS SELECT 1             | INVALID_SQL    | 13 | already defined
          CREATE VIEW v AS SELECT 1 AS a, 2 AS A      | INVALID_SQL    | 13 | more than one column
          CREATE VIEW v (a, b) AS SELECT 1            | INVALID_SQL    | 13 | has 2 names
          CREATE TABLE t (a BLOB) WITH ('k' = 'v')    | UNSUPPORTED    | 19 | Type BLOB
          CREATE TABLE t (a DECIMAL(39)) WITH         | UNSUPPORTED    | 19 | DECIMAL(39, 0)
          CREATE TABLE t (a INT, PRIMARY KEY (b)) WITH ('k' = 'v') | INVALID_SQL | 37 | no column b
          CREATE TABLE t WITH ('connector' = 'hive')  | INVALID_OPTION | 14 | is 'hive'
          CREATE TABLE t WITH ('a' = '1', 'a' = '2')  | INVALID_OPTION | 33 | set twice
          CREATE TABLE t WITH ('connector' = 'delta', 'path' = 'p', 'pth' = 'q') | INVALID_OPTION | 14 | unknown option 'pth'
          CREATE VIEW v AS SELECT 1; INSERT INTO v SELECT 1 | INVALID_SQL | 40 | not a table
          """)
  void reportsErrorAtItsPosition(String statement, ErrorCode errorCode, int column, String reason) {
    SqlException error =
        catchThrowableOfType(
            SqlException.class, () -> planScript(NUMBERS + "-- ; '\r\n" + statement, Map.of()));

    assertThat(error)
        .hasMessageStartingWith("line 3, column %d: ", column)
        .hasMessageContaining(reason);
    assertThat(error.getErrorCode()).isEqualTo(errorCode);
  }

  @Test
  void refusesNullForNotNullColumn() {
    String script =
        NUMBERS
            + "CREATE TABLE t (a BIGINT NOT NULL, b INT NULL)"
            + DELTA
            + ";INSERT INTO t SELECT NULLIF(id, %d), NULL FROM numbers";

    assertThat(LocalJobRunner.runScript(script.formatted(9), directory).sinks().get(0)).hasSize(4);
    assertThatThrownBy(() -> LocalJobRunner.runScript(script.formatted(2), directory))
        .hasMessageContaining("Column t.a is declared NOT NULL");
  }

  @Test
  void endsEndlessRecursion() {
    assertThatThrownBy(
            () ->
                LocalJobRunner.runScript(
                    "WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n FROM t) TABLE t",
                    directory))
        .hasMessage("WITH RECURSIVE t still gives rows after 1000 iterations");
  }

  @Test
  void reportsPositionWithinMultilineQuery() {
    assertThatThrownBy(
            () ->
                planScript(NUMBERS + "CREATE VIEW v AS SELECT id,\n\n\t  x FROM numbers", Map.of()))
        .hasMessageStartingWith("line 4, column 4: ");
  }

  @Test
  void doesNotQuoteStringInSyntaxErrorOfTableDefinition() {
    assertThatThrownBy(() -> planScript("CREATE TABLE t WITH ('password' 'hunter2')", Map.of()))
        .hasMessage("line 1, column 33: Found a string; expected =");
  }

  @Test
  void doesNotQuoteWronglyQuotedOptionValue() {
    for (String value : List.of("\"hunter2\"", "hunter2", "'a'hunter2'b'")) {
      assertThatThrownBy(
              () -> planScript("CREATE TABLE t WITH ('password' = %s)".formatted(value), Map.of()))
          .hasMessageContaining("; expected ")
          .hasMessageNotContaining("hunter2");
    }
  }

  @Test
  void refusesDeepNestingAndLongScripts() {
    for (String script :
        List.of(
            "SELECT " + "(".repeat(500) + "1" + ")".repeat(500),
            "SELECT 1" + " + 1".repeat(50_000),
            " ".repeat(5 << 20))) {
      KeelsonException error =
          catchThrowableOfType(KeelsonException.class, () -> planScript(script, Map.of()));

      assertThat(error.getErrorCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    }
  }

  @Test
  void runsLongExpressionsAndChainsOfViews() {
    StringBuilder script = new StringBuilder(NUMBERS + "CREATE VIEW v0 AS SELECT id FROM numbers;");
    for (int index = 1; index <= 150; index++) {
      script.append(
          "CREATE VIEW v%d AS SELECT id + id - id + 1 AS id FROM v%d;".formatted(index, index - 1));
    }
    script.append("SELECT id").append(" + 1".repeat(150)).append(" FROM v150 WHERE id = 153");

    assertThat(LocalJobRunner.runScript(script.toString(), directory).getRows())
        .containsExactly(List.of(303L));
  }

  @Test
  void substitutesVariablesOnlyAsTextInStringLiterals() {
    String script = "\uFEFFSELECT 'a;${name}', '$' || '{env:HOME}' AS `x;${y}` -- ${z}";

    var job =
        LocalJobRunner.runScript(
            script, Map.of("name", "'; $1 --"), directory, LocalJobRunner.DEFAULT_CLUSTER, 0);

    assertThat(job.getRows()).containsExactly(List.of("a;'; $1 --", "${env:HOME}"));
    assertThat(job.plan().getResults(0).getColumns(1).getName()).isEqualTo("x;${y}");
    assertThat(job.plan().getSettings().getOptionsMap()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'${day:-x}'",
        "'${hivevar:path}'",
        "'${ path }'",
        "'${path'",
        "'${a:-${path}}'",
        "'${env:HOME}'",
        "E'${path}'",
        "U&'${path}'",
        "U&'a'\n'${path}'",
        "U&'${mark}' UESCAPE '!'"
      })
  void refusesVariableThatWouldNotGiveItsValue(String literal) {
    assertThatThrownBy(
            () ->
                planScript(
                    "SELECT '${path}${mark}', " + literal,
                    Map.of("path", "a\\0041", "mark", "!0041")))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INVALID_OPTION);
  }

  @Test
  void refusesVariableWithNonAsciiKey() {
    assertThatThrownBy(() -> planScript("SELECT '${größe}'", Map.of("größe", "1")))
        .hasMessageContaining("malformed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"^\\${1,4}$", "\\${2,}", "Total ${amount, number}", "${row[0]}"})
  void keepsTextThatNamesNoDefinedVariable(String text) {
    var job =
        LocalJobRunner.runScript(
            "SELECT '${day}', '%s'".formatted(text),
            Map.of("day", "7"),
            directory,
            LocalJobRunner.DEFAULT_CLUSTER,
            0);

    assertThat(job.getRows()).containsExactly(List.of("7", text));
  }

  @Test
  void keepsTextThatIsNoVariable() {
    var job =
        LocalJobRunner.runScript(
            "SELECT '[${}]', '${\"a\": 1}', E'${day}\\t', U&'${day}\\0041', N'${text}', U&'!0041' UESCAPE '!'",
            Map.of("day", "7", "text", "\\n${a:-x}"),
            directory,
            LocalJobRunner.DEFAULT_CLUSTER,
            0);

    assertThat(job.getRows())
        .containsExactly(List.of("[${}]", "${\"a\": 1}", "7\t", "7A", "\\n${a:-x}", "A"));
  }

  @Test
  void letsDefinitionOverrideSetAndRefusesUnusedDefinition() {
    String script = "SET 'batch.shuffle.partitions' = '2'; SET 'job.weight' = '5'";

    assertThat(
            planScript(script, Map.of("batch.shuffle.partitions", "9"))
                .getSettings()
                .getOptionsMap())
        .isEqualTo(Map.of("batch.shuffle.partitions", "9", "job.weight", "5"));
    assertThatThrownBy(() -> planScript(script, Map.of("pasword", "hunter2")))
        .hasMessageStartingWith("Option 'pasword' is unknown")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void resolvesRelativePathAndInfersColumnsOfCreatedTable() {
    var job =
        LocalJobRunner.runScript(
            NUMBERS
                + "CREATE OR REPLACE TABLE t PARTITIONED BY (PARITY)"
                + DELTA
                + " AS SELECT id % 2 = 0 AS parity, SUM(id) AS total FROM numbers GROUP BY 1;"
                + "SELECT MAX(total) FROM t",
            directory);

    SinkDefinition sink = job.plan().getSinks(0);
    assertThat(sink.getMode()).isEqualTo(Mode.REPLACE);
    assertThat(sink.getTable().getOptionsMap())
        .containsEntry("path", "file://" + directory + "/output/t");
    assertThat(sink.getTable().getPartitionColumnsList()).containsExactly("parity");
    assertThat(TypeCodec.decodeFields(sink.getTable().getColumnsList()))
        .containsExactly(
            new Field("parity", DataType.BOOLEAN), new Field("total", DataType.BIGINT));
    assertThat(job.getRows()).containsExactly(List.of(4L));
  }

  @Test
  void castsInsertedColumnsAndMergesInsertsIntoOneTable() {
    var job =
        LocalJobRunner.runScript(
            NUMBERS
                + "CREATE TABLE t (name STRING, amount DECIMAL(5, 1) NOT NULL COMMENT 'c')"
                + DELTA
                + "; INSERT INTO t (amount) SELECT id FROM numbers WHERE id = 3;"
                + "INSERT INTO t VALUES ('a', 1.30)",
            directory);

    assertThat(job.plan().getSinksList())
        .extracting(SinkDefinition::getMode)
        .containsExactly(Mode.APPEND);
    assertThat(job.sinks().get(0))
        .containsExactlyInAnyOrder(
            Arrays.asList(null, new BigDecimal("3.0")), List.of("a", new BigDecimal("1.3")));
  }

  @Test
  void refusesInsertThatDoesNotFitTable() {
    String table = "CREATE TABLE t (day_count INT)" + DELTA + ";";

    assertThatThrownBy(() -> planScript(table + "INSERT INTO t SELECT 1, 2", Map.of()))
        .hasMessageContaining("The query has 2 columns; expected 1");
    assertThatThrownBy(() -> planScript(table + "INSERT INTO t SELECT CURRENT_DATE", Map.of()))
        .hasMessageContaining("day_count of t has type INTEGER, but the query gives DATE");
    assertThatThrownBy(
            () ->
                planScript(table + "INSERT INTO t SELECT 1; INSERT OVERWRITE t SELECT 2", Map.of()))
        .hasMessageContaining("already writes");
  }

  @Test
  void upsertsOnlyRowsThatAreUniqueOnPrimaryKey() {
    String script =
        NUMBERS
            + "CREATE TABLE t (k BIGINT PRIMARY KEY NOT ENFORCED, n BIGINT)"
            + DELTA
            + "; INSERT INTO t ";

    var job =
        LocalJobRunner.runScript(
            script + "SELECT id / 4, COUNT(*) FROM numbers GROUP BY 1", directory);

    assertThat(job.plan().getSinks(0).getMode()).isEqualTo(Mode.UPSERT);
    assertThat(job.sinks().get(0)).containsExactly(List.of(0L, 4L, false));
    assertThatThrownBy(() -> planScript(script + "SELECT id / 4, id FROM numbers", Map.of()))
        .hasMessageContaining("several rows for the primary key [k]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WITH v AS (SELECT id, COUNT(*) n FROM numbers GROUP BY id) SELECT * FROM v a, v b WHERE a.id = 1 AND b.id = 2 | PROJECT(#0) where=[or(
          SELECT * FROM (SELECT id, id + 1 y FROM numbers EXCEPT SELECT a.id, b.id FROM numbers a, numbers b) WHERE id = y | INNER on=[equal(
          SELECT id FROM numbers WHERE id > ALL (SELECT id - 1 FROM numbers) | calls=[min($0), max($0)
          SELECT id FROM numbers WHERE (id, id + 1) NOT IN (SELECT id, id * 2 FROM numbers) | INNER on=[not(is_distinct_from($2, $6)), equal($4, $8), not(is_distinct_from($3, $7))
          """)
  void avoidsComputingRowsThatCannotMatch(String query, String expectedOperator) {
    var job = LocalJobRunner.runScript(NUMBERS + "EXPLAIN " + query, directory);

    assertThat(job.getRows().toString()).contains(expectedOperator);
  }

  @Test
  void explainsStatementWithoutRunningItOrChangingItsViews() {
    var job =
        LocalJobRunner.runScript(
            NUMBERS
                + "CREATE VIEW v AS SELECT id, id * 2 AS twice FROM numbers;"
                + "EXPLAIN CREATE TABLE t"
                + DELTA
                + " AS SELECT id FROM v WHERE id > 2;"
                + "SELECT SUM(twice) FROM v",
            directory);

    assertThat(job.getRows())
        .extracting(List::getFirst)
        .containsExactly(
            "#0 SCAN numbers columns=[id] -- numbers",
            "#1 PROJECT(#0) where=[greater($0, 2)] output=[$0] -- numbers",
            "#2 SINK(#1) CREATE -- t");
    assertThat(job.plan().getSinksList()).isEmpty();
    assertThat(job.results().get(1)).containsExactly(List.of(12L));
  }

  @Test
  void runsSparkSemiAndAntiJoins() {
    String query =
        NUMBERS + "SELECT a.id FROM numbers a LEFT %s JOIN numbers b ON a.id = b.id * 2 ORDER BY 1";

    assertThat(LocalJobRunner.runScript(query.formatted("SEMI"), directory).getRows())
        .containsExactly(List.of(0L), List.of(2L));
    assertThat(LocalJobRunner.runScript(query.formatted("ANTI"), directory).getRows())
        .containsExactly(List.of(1L), List.of(3L));
  }

  @Test
  void failsScalarSubqueryWithSeveralRows() {
    assertThatThrownBy(
            () -> LocalJobRunner.runScript(NUMBERS + "SELECT (SELECT id FROM numbers)", directory))
        .isInstanceOf(KeelsonException.class)
        .hasMessageContaining("more than one row");
  }
}
