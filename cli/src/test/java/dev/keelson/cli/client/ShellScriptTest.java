package dev.keelson.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.analysis.StatementRegistry;
import dev.keelson.planner.job.ScriptPlanner;
import dev.keelson.planner.script.CreatedColumns;
import dev.keelson.planner.script.Statement;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.storage.ObjectStores;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShellScriptTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t;",
        "UPDATE t SET id = id + 1;",
        "TRUNCATE TABLE t;",
        "INSERT INTO t REPLACE WHERE id = 1 VALUES (1);",
        "INSERT OVERWRITE t PARTITION (day = 1) VALUES (1);",
        "GRANT ALL ON SCHEMA s TO USER ann;",
        "SHOW GRANTS;"
      })
  void runsStatementOnlyOnce(String statement) {
    ShellScript script = new ShellScript(Map.of());
    assertThat(script.buildRequest(statement).orElseThrow().script()).isEqualTo(statement);

    script.recordStatement(statement);

    assertThat(script.buildRequest("SELECT 1;").orElseThrow().script()).isEqualTo("SELECT 1;");
  }

  @Test
  void refusesLoadKey() {
    assertThatThrownBy(() -> new ShellScript(Map.of()).buildRequest("SET 'batch.load-key' = 'a';"))
        .hasMessageContaining("would skip");
    assertThatThrownBy(
            () -> new ShellScript(Map.of("batch.load-key", "a")).buildRequest("SELECT 1;"))
        .hasMessageContaining("would skip");
  }

  @Test
  void sendsCatalogStatementsOnceAndKeepsLocalNamesOutOfCatalog() {
    ShellScript script = new ShellScript(Map.of());
    StatementText.splitStatements(
            """
      CREATE VIEW a AS SELECT 1; CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 1 AS id; USE s;
      CREATE OR REPLACE TABLE u (id INT); CREATE TEMP VIEW b AS TABLE t; CREATE TEMP VIEW c AS TABLE t;
      DROP VIEW c; DROP TABLE u; USE other;""")
        .forEach(statement -> script.recordStatement(statement.strip()));

    SubmitJobRequest request = script.buildRequest("SELECT * FROM a, b, c;").orElseThrow();

    assertThat(request.options()).isEqualTo(Map.of("sql.schema", "other"));
    assertThat(request.script().lines())
        .containsExactly(
            "CREATE TEMPORARY VIEW a AS SELECT 1;",
            "USE keelson.\"s\";CREATE TEMP VIEW b AS TABLE t;USE keelson.\"other\";",
            "SELECT * FROM a, b, c;");
    assertThat(buildScript(script, "SHOW TABLES;")).isEqualTo("SHOW TABLES;");
  }

  @Test
  void ignoresSemicolonsInQuotesAndComments() {
    assertThat(StatementText.isComplete("SELECT 'a;")).isFalse();
    assertThat(StatementText.isComplete("SELECT 1 -- done;")).isFalse();
    assertThat(StatementText.isComplete("/* /* old */ INSERT INTO t VALUES (1);")).isFalse();
    assertThat(StatementText.isComplete("/* scans/*.csv */ SELECT 1;")).isTrue();
    assertThat(StatementText.isComplete("SELECT 1; /* done */")).isTrue();
    assertThat(StatementText.isComplete("SELECT E'it\\'s;', 1;")).isTrue();
    assertThat(StatementText.isComplete("SELECT E'\\\\', a LIKE b ESCAPE'\\';")).isTrue();
    assertThat(StatementText.splitStatements("SELECT 'it''s;';; SELECT \"a;b\";"))
        .containsExactly("SELECT 'it''s;';", " SELECT \"a;b\";");
  }

  @Test
  void splitsRandomTextAsThePlannerDoes() {
    List<String> parts =
        List.of(
            " a",
            " ",
            "\n",
            "\r",
            "'",
            " E'",
            " N'",
            " U&'",
            "\\",
            "\"",
            "`",
            "--",
            "/*",
            " /*",
            "*/",
            ".csv",
            "; SELECT 1 ",
            "; SELECT 2 ");
    Random random = new Random(1);
    int comparedCount = 0;
    for (int count = 0; count < 50_000; count++) {
      String text =
          random
              .ints(random.nextInt(12), 0, parts.size())
              .mapToObj(parts::get)
              .collect(Collectors.joining("", "SELECT 0 ", "\n;"));
      List<String> expectedQueries;
      try {
        expectedQueries = parseQueries(text);
      } catch (KeelsonException _) {
        continue;
      }
      if (StatementText.isComplete(text)) {
        comparedCount++;
        assertThat(StatementText.splitStatements(text))
            .as(text)
            .flatMap(ShellScriptTest::parseQueries)
            .isEqualTo(expectedQueries);
      }
    }
    assertThat(comparedCount).isGreaterThan(5_000);
  }

  private static List<String> parseQueries(String text) {
    return StatementRegistry.parseScript(text, _ -> Optional.empty()).stream()
        .map(statement -> ((Statement.Select) statement).query().getSql())
        .toList();
  }

  @Test
  void repeatsDefinitionsButNeverWrites() {
    ShellScript script = new ShellScript(Map.of());
    script.recordStatement("CREATE VIEW v AS SELECT 1;");
    script.recordStatement(
        "CREATE TABLE t WITH ('connector' = 'delta', 'path' = ') AS ') AS SELECT ABS(x) AS y FROM v;");
    script.recordStatement("INSERT INTO t SELECT 2;");

    assertThat(buildScript(script, "SELECT 3;").lines())
        .containsExactly(
            "CREATE VIEW v AS SELECT 1;",
            "CREATE TABLE t WITH ('connector' = 'delta', 'path' = ') AS ');",
            "SELECT 3;");
  }

  @Test
  void countsErrorLinesFromLastStatement() {
    ShellScript script = new ShellScript(Map.of());
    script.recordStatement("CREATE VIEW v AS\nSELECT 1;");
    buildScript(script, "SELECT x;");

    assertThat(script.adjustPositions("line 3, column 8: no such column"))
        .isEqualTo("line 1, column 8: no such column");
  }

  @Test
  void splitsRandomTextIntoCompleteStatementsInOrder() {
    List<String> parts =
        List.of(
            "'",
            "\"",
            "`",
            ";",
            "--",
            "/*",
            "*/",
            "\n",
            " ",
            "a",
            "$1",
            "\\",
            "\uD83D\uDE00",
            "CREATE TABLE t (",
            ")",
            " AS ");
    Random random = new Random(1);
    for (int iteration = 0; iteration < 20_000; iteration++) {
      String text =
          random
              .ints(random.nextInt(16), 0, parts.size())
              .mapToObj(parts::get)
              .collect(Collectors.joining());

      List<String> statements = StatementText.splitStatements(text);

      assertThat(statements).as(text).allMatch(StatementText::isComplete);
      int offset = 0;
      for (String statement : statements) {
        assertThat(text.indexOf(statement, offset)).as(text).isNotNegative();
        offset = text.indexOf(statement, offset) + statement.length();
        try {
          new ShellScript(Map.of()).recordStatement(statement);
        } catch (KeelsonException e) {
          assertThat(e.getErrorCode().getCategory()).isEqualTo(ErrorCode.Category.REQUEST);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"OR REPLACE", "TEMPORARY", "or replace /* table */ temp"})
  void declaresCreatedTableWithoutReplacingItAgain(String modifiers) {
    ShellScript script = new ShellScript(Map.of());
    script.recordStatement(
        "CREATE %s TABLE t WITH ('connector' = 'delta', 'path' = 'p') AS SELECT 1;"
            .formatted(modifiers));

    assertThat(buildScript(script, "INSERT INTO t VALUES (2);").lines())
        .containsExactly(
            "CREATE TABLE t WITH ('connector' = 'delta', 'path' = 'p');",
            "INSERT INTO t VALUES (2);");
  }

  @Test
  void replacesDeclaredTableOnlyWithItsFirstInsert() {
    ShellScript script = new ShellScript(Map.of());
    script.recordStatement("CREATE TABLE T WITH ('path' = 'old');");
    script.recordStatement("CREATE VIEW v AS TABLE t;");
    String declaration = "CREATE OR REPLACE TABLE t (a INT) WITH ('path' = 'new');";
    assertThat(buildScript(script, declaration)).doesNotContain("REPLACE");
    script.recordStatement(declaration);

    assertThat(buildScript(script, "TABLE v;").lines())
        .containsExactly(
            "CREATE TABLE t (a INT) WITH ('path' = 'new');",
            "CREATE VIEW v AS TABLE t;",
            "TABLE v;");
    assertThat(buildScript(script, "INSERT INTO t VALUES (1);")).startsWith(declaration);
    script.recordStatement("INSERT INTO t VALUES (1);");
    assertThat(buildScript(script, "INSERT INTO t VALUES (2);")).doesNotContain("REPLACE");
  }

  @Test
  void sendsOnlyTheVariablesAndOptionsThatThePlannerAccepts() {
    ShellScript script = new ShellScript(Map.of("day", "1", "city", "Bonn"));
    script.recordStatement("SET 'parallelism.default' = '2';");
    script.recordStatement("SET 'job.weight' = '2';");
    script.recordStatement("SET 'job.weight' = '3';");
    SubmitJobRequest request = script.buildRequest("SELECT '${city}';").orElseThrow();

    SubmitJobRequest batchRequest =
        ShellScript.removeInapplicableOptions(
                request, catchThrowable(() -> planRequest(request)).getMessage())
            .orElseThrow();

    assertThat(request.options()).containsOnlyKeys("city", "job.weight", "parallelism.default");
    assertThat(planRequest(batchRequest).getSettings().getOptionsMap())
        .isEqualTo(Map.of("job.weight", "3"));
  }

  @Test
  void sendsMisspelledOptionSoThatThePlannerRefusesIt() {
    ShellScript script = new ShellScript(Map.of("batch.task.timeot", "1 h", "input.path", "p"));
    SubmitJobRequest request = script.buildRequest("SELECT 1;").orElseThrow();

    assertThat(request.options()).containsOnlyKeys("batch.task.timeot");
    assertThat(catchThrowable(() -> planRequest(request)))
        .hasMessageContaining("batch.task.timeot");
  }

  @ParameterizedTest
  @CsvSource({
    "csv, '', false",
    "json, '', false",
    "csv, (cents INT), true",
    "parquet, '', true",
    "parquet, PARTITIONED BY (cents), false"
  })
  void keepsCreatedTableOnlyIfItsTypesAreKnown(String format, String columns, boolean isKept) {
    ShellScript script = new ShellScript(Map.of());
    script.recordStatement("CREATE TABLE t WITH ('path' = 'old');");
    script.recordStatement("CREATE VIEW v AS SELECT * FROM t;");
    script.recordStatement(
        "CREATE OR REPLACE TABLE t %s WITH ('connector' = 'filesystem', 'path' = 'p', 'format' = '%s') AS SELECT 10 AS cents;"
            .formatted(columns, format));

    String nextScript = buildScript(script, "SELECT MAX(cents) FROM t;");

    assertThat(nextScript.contains("CREATE TABLE")).isEqualTo(isKept);
    assertThat(nextScript).doesNotContain("'old'", "VIEW");
  }

  @Test
  void declaresUntypedTableWithTheColumnsOfItsSink(@TempDir Path directory) {
    ShellScript script = new ShellScript(Map.of());
    String statement =
        """
        CREATE OR REPLACE TABLE `a b` PARTITIONED BY (rate)
        WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = 'parquet')
        AS SELECT 8.0 AS rate, 1 AS `$"`, CURRENT_TIMESTAMP, TIMESTAMP '2020-01-01 00:00:00.123456',
          TIME '01:02:03', X'00', ARRAY[ROW(1e0, 'a')], MAP['a', TRUE];"""
            .formatted(directory.resolve("output"));
    JobPlan plan = planRequest(script.buildRequest(statement).orElseThrow());

    script.recordStatement(statement, CreatedColumns.formatMessages(plan));

    assertThat(
            StatementRegistry.parseScript(buildScript(script, "SELECT 1;"), _ -> Optional.empty()))
        .first()
        .isInstanceOfSatisfying(
            Statement.CreateTable.class,
            declaration ->
                assertThat(declaration.table().getColumnsList())
                    .isEqualTo(plan.getSinks(0).getTable().getColumnsList()));
  }

  @Test
  void declaresCreatedColumnsBeforeThePrimaryKey() {
    ShellScript script = new ShellScript(Map.of());

    script.recordStatement(
        "CREATE TABLE t (PRIMARY KEY (a) NOT ENFORCED) WITH ('connector' = 'filesystem', 'format' = 'csv') AS SELECT 1 AS a;",
        List.of("Table t has the columns (a INT)"));

    assertThat(buildScript(script, "TABLE t;"))
        .startsWith("CREATE TABLE t (a INT, PRIMARY KEY (a) NOT ENFORCED) WITH");
  }

  @Test
  void declaresUntypedTableBeforeItsViews() {
    ShellScript script = new ShellScript(Map.of());
    script.recordStatement("CREATE TABLE t WITH ('path' = 'old');");
    script.recordStatement("CREATE VIEW v AS TABLE t;");
    script.recordStatement(
        "CREATE OR REPLACE TABLE t WITH ('connector' = 'filesystem', 'path' = 'p', 'format' = 'csv') AS SELECT 10 AS cents;");
    String declaration =
        "CREATE TABLE t (cents INT) WITH ('connector' = 'filesystem', 'path' = 'p', 'format' = 'csv');";
    assertThat(buildScript(script, declaration)).startsWith(declaration);
    script.recordStatement(declaration);

    assertThat(buildScript(script, "TABLE v;").lines())
        .containsExactly(declaration, "CREATE VIEW v AS TABLE t;", "TABLE v;");
  }

  @Test
  void omitsInvalidViewAfterItsReplacement() {
    ShellScript script = new ShellScript(Map.of());
    script.recordStatement(
        "CREATE TABLE t WITH ('connector' = 'delta', 'path' = 'p') AS SELECT 1 AS cents, 2 AS depot;");
    script.recordStatement("CREATE VIEW a AS SELECT cents, depot FROM t;");
    script.recordStatement("CREATE VIEW b AS SELECT cents FROM a;");
    script.recordStatement(
        "CREATE OR REPLACE TABLE t WITH ('connector' = 'delta', 'path' = 'p') AS SELECT 5 AS cents;");
    script.recordStatement("CREATE OR REPLACE VIEW a AS SELECT cents FROM t;");

    assertThat(buildScript(script, "TABLE b;"))
        .containsSubsequence("VIEW a", "VIEW b")
        .doesNotContain("depot");
  }

  @Test
  void movesReadersOfAnInvalidViewBehindItsReplacement() {
    ShellScript script = new ShellScript(Map.of());
    script.recordStatement(
        "CREATE TABLE t WITH ('connector' = 'delta', 'path' = 'p') AS SELECT 1 AS cents, 2 AS depot;");
    script.recordStatement("CREATE VIEW a AS SELECT cents, depot FROM t;");
    script.recordStatement("CREATE VIEW b AS SELECT cents FROM a;");
    script.recordStatement("CREATE VIEW c AS TABLE b;");
    script.recordStatement("CREATE VIEW invalid AS SELECT depot FROM a;");
    script.recordStatement(
        "CREATE OR REPLACE TABLE t WITH ('connector' = 'delta', 'path' = 'p') AS SELECT 5 AS cents;");
    script.recordStatement("CREATE FUNCTION f AS 'F';");
    script.recordStatement("CREATE VIEW later AS SELECT f(cents) AS cents FROM t;");
    script.recordStatement("CREATE OR REPLACE VIEW a AS TABLE later;");

    assertThat(buildScript(script, "TABLE c;"))
        .containsSubsequence("FUNCTION f", "VIEW later", "VIEW a", "VIEW b", "VIEW c")
        .doesNotContain("depot");
  }

  @Test
  void sendsReplacementOfAViewThatAnEarlierViewReads() {
    ShellScript script = new ShellScript(Map.of());
    script.recordStatement(
        "CREATE TABLE t WITH ('connector' = 'delta', 'path' = 'p') AS SELECT 10 AS cents;");
    script.recordStatement("CREATE VIEW a AS SELECT 1 AS x;");
    script.recordStatement("CREATE VIEW b AS SELECT x FROM a;");
    script.recordStatement("CREATE VIEW c AS SELECT 2 AS x;");
    script.recordStatement("CREATE OR REPLACE VIEW a AS SELECT x FROM c;");
    script.recordStatement(
        "CREATE OR REPLACE TABLE t WITH ('connector' = 'delta', 'path' = 'p') AS SELECT 20 AS cents;");

    assertThat(buildScript(script, "SELECT x FROM b;"))
        .containsSubsequence("VIEW a", "VIEW b", "VIEW c", "REPLACE VIEW a");
  }

  @Test
  void sendsViewsOfReplacedTableOnlyWithStatementsThatReadThem() {
    ShellScript script = new ShellScript(Map.of());
    script.recordStatement(
        "CREATE TABLE t WITH ('connector' = 'delta', 'path' = 'p') AS SELECT 10 AS cents;");
    script.recordStatement("CREATE VIEW v AS SELECT cents FROM t;");
    script.recordStatement("CREATE VIEW \"w\"\"x\" AS TABLE V;");
    script.recordStatement(
        "CREATE OR REPLACE TABLE t WITH ('connector' = 'delta', 'path' = 'p') AS SELECT 5 AS amount;");

    assertThat(buildScript(script, "INSERT INTO t VALUES (1);")).doesNotContain("VIEW");
    assertThat(buildScript(script, "TABLE \"w\"\"x\";")).contains("cents", "TABLE V");
    assertThat(buildScript(script, "CREATE VIEW v AS SELECT 1;")).contains("cents");
    assertThat(buildScript(script, "CREATE OR REPLACE VIEW v AS TABLE v;")).contains("cents");
    String replacement = "CREATE OR REPLACE VIEW v AS SELECT amount FROM t;";
    assertThat(buildScript(script, replacement)).doesNotContain("cents");
    script.recordStatement(replacement);
    assertThat(buildScript(script, "TABLE v;")).contains(replacement).doesNotContain("cents");
  }

  private static JobPlan planRequest(SubmitJobRequest request) {
    return ScriptPlanner.planScript(
        new ScriptRequest("job-1", request.script(), request.options(), "/", 0),
        new ConnectorContext(new ObjectStores(Map.of()), "file:///unused", Map.of()));
  }

  private static String buildScript(ShellScript script, String statement) {
    return script.buildRequest(statement).orElseThrow().script();
  }
}
