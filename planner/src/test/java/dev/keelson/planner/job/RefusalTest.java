package dev.keelson.planner.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.ResumeContext;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.state.StateDescriber;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.StateDescription;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A construct that would have no effect, or another than it says, is refused at its position. */
class RefusalTest {
  private static final String DECLARATIONS =
      """
      CREATE TABLE events (id INT, t TIMESTAMP) WITH ('connector' = 'filesystem', 'path' = 'events',
        'format' = 'json', 'source.monitor-interval' = '1 s');
      CREATE TABLE rates (id INT) WITH ('connector' = 'filesystem', 'path' = 'rates', 'format' = 'json');
      CREATE TABLE output (id INT) WITH ('connector' = 'delta', 'path' = 'output');
      """;

  @TempDir static Path directory;

  @BeforeAll
  static void createTables() throws IOException {
    for (String name : List.of("events", "rates")) {
      Files.writeString(
          Files.createDirectory(directory.resolve(name)).resolve("0.json"), "{\"id\":1}\n");
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(
      resources = "/structure/refusals.txt",
      delimiterString = " => ",
      quoteCharacter = '`')
  void refusesScriptAtPosition(String markedScript, String reason) {
    String script = DECLARATIONS + markedScript.replace("^", "");

    assertThatThrownBy(
            () -> LocalJobRunner.planScript(script, Map.of(), directory), "%s", markedScript)
        .hasMessageStartingWith("line 5, column %d: ", markedScript.indexOf('^') + 1)
        .hasMessageContaining(reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT COALESCE(id, '0') FROM events                     | true
          SELECT CASE WHEN id > 0 THEN id ELSE '0' END FROM events | true
          SELECT id FROM events UNION ALL SELECT '0' FROM events   | true
          SELECT CAST('0' AS INT) FROM events WHERE id = '1'       | false
          """)
  void recordsCommonTypeOfTextAndNumberForResume(String query, boolean expected) {
    assertThat(
            LocalJobRunner.planScript(
                    DECLARATIONS + "INSERT INTO output " + query, Map.of(), directory)
                .getStream()
                .getSettings()
                .getMixesTextWithNumbers())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "COALESCE(id, 0) > 1", "ABS(COALESCE(id, 0))"})
  void storesCountOfNonNullValueAsRowCount(String value) {
    assertThat(listCountStateDigests(value)).isNotEmpty().isEqualTo(listCountStateDigests("*"));
  }

  private static List<String> listCountStateDigests(String argument) {
    String statement =
        """
        CREATE TABLE counts (id INT PRIMARY KEY, n BIGINT) WITH ('connector' = 'delta', 'path' = 'counts');
        INSERT INTO counts SELECT id, COUNT(%s) FILTER (WHERE t IS NULL) FROM events GROUP BY id"""
            .formatted(argument);
    return StateDescriber.describePlan(
            LocalJobRunner.planScript(DECLARATIONS + statement, Map.of(), directory).getStream())
        .getOperatorsList()
        .stream()
        .map(StateDescription.Operator::getDigest)
        .toList();
  }

  @Test
  void joinsStreamWithDeclaredSnapshot() {
    String script = DECLARATIONS + "INSERT INTO output SELECT id FROM events JOIN rates USING (id)";

    assertThat(
            LocalJobRunner.planScript(script, Map.of("stream.snapshot-tables", "RATES"), directory)
                .hasStream())
        .isTrue();
  }

  @Test
  void resumesUnchangedScriptWithOneWarningPerRefusedClause() {
    String script =
        DECLARATIONS.replace("t TIMESTAMP)", "t TIMESTAMP, PRIMARY KEY (id) NOT ENFORCED)")
            + "INSERT INTO output SELECT id FROM events JOIN rates USING (id) WHERE t <= CURRENT_TIMESTAMP";
    ScriptRequest request =
        new ScriptRequest("job", script, Map.of(), directory.toString(), 0)
            .withResume(new ResumeContext(List.of(), List.of(), true, 0));

    assertThat(
            ScriptPlanner.planScript(request, LocalJobRunner.createContext(directory))
                .getWarningsList())
        .satisfiesExactly(
            warning -> assertThat(warning).contains("PRIMARY KEY"),
            warning -> assertThat(warning).contains("CURRENT_TIMESTAMP"),
            warning -> assertThat(warning).contains("stream.snapshot-tables"));
  }

  @Test
  void replacesTableWithRowsOfAllInserts() {
    LocalJobRunner.JobResult job =
        LocalJobRunner.runScript(
            """
            CREATE OR REPLACE TABLE z (id INT) WITH ('connector' = 'delta', 'path' = 'z');
            INSERT INTO z VALUES (1); INSERT INTO z VALUES (2)""",
            directory);

    assertThat(job.plan().getSinksList())
        .extracting(SinkDefinition::getMode)
        .containsExactly(SinkDefinition.Mode.REPLACE);
    assertThat(job.sinks().get(0)).containsExactlyInAnyOrder(List.of(1), List.of(2));
  }

  @Test
  void neverReadsStringAsOperator() {
    assertThatThrownBy(() -> LocalJobRunner.runScript("SELECT 7 * '$div' * 2", directory))
        .isInstanceOf(KeelsonException.class);
  }

  @ParameterizedTest
  @CsvSource({"1, TIMESTAMP_TZ", "0, TIMESTAMP"})
  void keepsTimestampTypesOfResumedJob(int sqlVersion, String expectedKind) {
    String script =
        DECLARATIONS.replace("t TIMESTAMP", "t TIMESTAMP_LTZ")
            + """
   CREATE TABLE times WITH ('connector' = 'delta', 'path' = 'times');
   INSERT INTO times SELECT TO_TIMESTAMP(id) AS instant, window_start
   FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' HOUR))""";
    ScriptRequest request =
        new ScriptRequest("job", script, Map.of(), directory.toString(), 0)
            .withResume(new ResumeContext(List.of(), List.of(), false, sqlVersion));

    assertThat(
            ScriptPlanner.planScript(request, LocalJobRunner.createContext(directory))
                .getSinks(0)
                .getTable()
                .getColumnsList())
        .extracting(column -> column.getType().getKind())
        .containsExactly(expectedKind, expectedKind);
  }
}
