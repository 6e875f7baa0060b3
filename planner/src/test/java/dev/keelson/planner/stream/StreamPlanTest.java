package dev.keelson.planner.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.stream.state.InlineLimits;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalStreamRunner;
import dev.keelson.planner.state.StateDescriber;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StateDescription;
import dev.keelson.protocol.plan.StreamPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests what a stream job refuses, how it treats late events, and how its state is named. */
final class StreamPlanTest {
  private static final String APPEND_SINK =
      "CREATE TABLE sink (k INT, n BIGINT) WITH ('connector' = 'delta', 'path' = 'sink');";
  private static final String UPSERT_SINK =
      "CREATE TABLE sink (k INT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED) WITH ('connector' = 'delta', 'path' = 'sink');";
  private static final String DEAD_LETTER_TABLE =
      "SET 'stream.dead-letter-table' = 'rejects'; CREATE TABLE rejects WITH ('connector' = 'delta', 'path' = 'rejects');";
  private static final String WINDOW_COUNTS =
      "INSERT INTO sink SELECT k, COUNT(*) FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(t), INTERVAL '1' MINUTE)) GROUP BY k, window_end";
  private static final LocalDateTime START_TIME = EventTables.START_TIME;

  @TempDir Path directory;

  private final Random random = new Random(1);
  private EventTables tables;

  @BeforeEach
  void createTables() throws IOException {
    tables = new EventTables(directory, random);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          false | SELECT k FROM a | without INSERT INTO
          false | INSERT OVERWRITE sink SELECT k, id FROM a | use INSERT INTO
          false | INSERT INTO sink SELECT k, COUNT(*) FROM a GROUP BY k | has no primary key
          false | INSERT INTO sink SELECT a.k, b.id FROM a LEFT JOIN b ON a.k = b.k | has no primary key
          true | INSERT INTO sink SELECT k, id FROM a | primary key [k]
          true | INSERT INTO sink SELECT k, COUNT(*) FROM a GROUP BY k, s | primary key [k]
          true | INSERT INTO sink SELECT CAST(d AS INT), COUNT(*) FROM a GROUP BY d | primary key [k]
          true | INSERT INTO sink SELECT k, COUNT(*) + RAND_INTEGER(5) FROM a GROUP BY k | nondeterministic
          false | INSERT INTO sink SELECT k, id FROM a UNION ALL VALUES (1, 2) | union of a stream and a bounded table
          false | INSERT INTO sink SELECT k, x FROM numbers AS n (x) LEFT JOIN a ON k = x | bounded table by a stream
          false | SET 'stream.state.retention' = '1 h'; INSERT INTO sink SELECT k, id FROM a | WATERMARK
          false | SET 'stream.dead-letter-table' = 'sink'; INSERT INTO sink SELECT k, id FROM a | stream.dead-letter-table
          false | SET 'stream.dead-letter-table' = 'none'; INSERT INTO sink SELECT k, id FROM a | stream.dead-letter-table
          false | INSERT INTO sink SELECT k, id FROM TABLE(HOP(TABLE a, DESCRIPTOR(t), INTERVAL '1' SECOND, INTERVAL '1' DAY)) | at most 1024
          """)
  void refusesUnsupportedScript(boolean hasPrimaryKey, String statements, String expectedMessage) {
    assertThatThrownBy(() -> planScript((hasPrimaryKey ? UPSERT_SINK : APPEND_SINK) + statements))
        .isInstanceOfSatisfying(
            KeelsonException.class,
            e -> assertThat(e.getErrorCode().getCategory()).isEqualTo(ErrorCode.Category.REQUEST))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void correctsTotalsWithLateEventByDefault() {
    String script =
        UPSERT_SINK + "INSERT INTO sink SELECT k, COUNT(*) FROM a WHERE t IS NOT NULL GROUP BY k";
    try (LocalStreamRunner runner = startPastFirstWindow(script)) {
      runner.addRows("a", EventTables.createEvent(1, START_TIME));
      runner.takeCheckpoint();

      assertThat(runner.getCommittedRows(0)).hasToString("[[2, 1], [1, 2]]");
    }
  }

  @Test
  void failsOnEventOfFinalWindowWithoutDeadLetterTable() {
    try (LocalStreamRunner runner = startPastFirstWindow(APPEND_SINK + WINDOW_COUNTS)) {
      assertThatThrownBy(() -> runner.addRows("a", EventTables.createEvent(1, START_TIME)))
          .hasMessageContainingAll(
              "Table a has a late record", "2021-01-04 23:59:00", "stream.dead-letter-table");
    }
  }

  @Test
  void commitsLateAndMalformedRecordsOnceWithTheirCheckpoint() {
    JobPlan plan = planScript(APPEND_SINK + DEAD_LETTER_TABLE + WINDOW_COUNTS);
    try (LocalStreamRunner runner =
        startPastFirstWindow(APPEND_SINK + DEAD_LETTER_TABLE + WINDOW_COUNTS)) {
      for (int attempt = 0; attempt < 2; attempt++) {
        runner.restart(plan);
        runner.addRows("a", EventTables.createEvent(7, START_TIME));
        runner.addRows("a", EventTables.createEvent(8, null));
        runner
            .listReaders()
            .findFirst()
            .orElseThrow()
            .handleRecord("file", 12, new byte[] {'{'}, "truncated");
      }
      runner.takeCheckpoint();

      assertThat(runner.getCommittedRows(0)).hasToString("[[1, 1]]");
      assertThat(runner.getCommittedRows(1).stream().map(row -> row.getLast().toString()))
          .containsExactlyInAnyOrder(
              "truncated",
              "the event time t is NULL",
              "the event time t is 2021-01-04 23:59:00; expected at least 2021-01-05 00:58:55 (the watermark passed that time before the job read partition partition, or under an earlier release, which stored no cause)");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, id FROM (SELECT DISTINCT k, id, t FROM a)",
        "SELECT a.k, b.id FROM a JOIN b ON a.k = b.k AND b.t BETWEEN a.t AND a.t + INTERVAL '10' SECOND"
      })
  void retentionBoundsState(String query) throws IOException {
    String script = APPEND_SINK + "INSERT INTO sink " + query;

    assertThat(measureStateBytes("SET 'stream.state.retention' = '10 s';" + script, 40))
        .isLessThan(measureStateBytes(script, 40) / 3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, COUNT(*) FROM TABLE(SESSION(TABLE a, DESCRIPTOR(t), DESCRIPTOR(k), INTERVAL '1' SECOND)) GROUP BY k, window_start, window_end",
        "SELECT 1, COUNT(*) FROM TABLE(SESSION(TABLE a PARTITION BY id, DESCRIPTOR(t), INTERVAL '1' SECOND)) GROUP BY id, window_end",
        "SELECT k, COUNT(*) OVER (PARTITION BY id ORDER BY t RANGE INTERVAL '9' SECOND PRECEDING) FROM a",
        "SELECT k, COUNT(*) OVER (PARTITION BY k ORDER BY t RANGE INTERVAL '9' SECOND PRECEDING) FROM a"
      })
  void dropsRowsThatNoWindowNeeds(String query) throws IOException {
    String script = APPEND_SINK + "INSERT INTO sink " + query;

    assertThat(measureStateBytes(script, 120)).isLessThan(2 * measureStateBytes(script, 20));
  }

  @Test
  void keepsStateIdentityAcrossCompatibleEditsOnly() {
    List<String> digests = listStateDigests("SELECT k, SUM(v) FROM a GROUP BY k");

    assertThat(listStateDigests("SELECT k, 2 * SUM(v) FROM a WHERE s <> 'test' GROUP BY k"))
        .isEqualTo(digests);
    assertThat(listStateDigests("SELECT k, SUM(v + 1) FROM a GROUP BY k"))
        .doesNotContainAnyElementsOf(digests);
    assertThat(listStateDigests("SELECT k, MAX(v) FROM a GROUP BY k"))
        .doesNotContainAnyElementsOf(digests);
    assertThat(listStateDigests("SELECT v, SUM(k) FROM a GROUP BY v"))
        .doesNotContainAnyElementsOf(digests);
    assertThat(listStateDigests("SELECT k, SUM(v) FROM b GROUP BY k"))
        .doesNotContainAnyElementsOf(digests);
    String twoLevels =
        "SELECT k, COUNT(*) FROM (SELECT k, s FROM a GROUP BY k, s HAVING SUM(v) > %d) GROUP BY k";
    assertThat(listStateDigests(twoLevels.formatted(1)).getLast())
        .isNotEqualTo(listStateDigests(twoLevels.formatted(2)).getLast());
  }

  @Test
  void evaluatesOutputExpressionsOnlyOnFinalRowsAndAcceptsTheirCorrection() {
    String script =
        """
        CREATE TABLE sink (w TIMESTAMP, k INT, n BIGINT %s) WITH ('connector' = 'delta', 'path' = 'sink');
        INSERT INTO sink SELECT window_end, k, 10 / %s
        FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(t), INTERVAL '1' MINUTE)) GROUP BY k, window_end
        """;
    JobPlan plan = planScript(script.formatted("NOT NULL", "(COUNT(*) - 1)"));
    try (LocalStreamRunner runner = new LocalStreamRunner(plan, directory, random)) {
      for (int key : List.of(1, 1, 2)) {
        runner.addRows("a", EventTables.createEvent(key, START_TIME));
        runner.takeCheckpoint();
      }

      runner.restart(planScript(script.formatted("", "NULLIF(COUNT(*) - 1, 0)")));
      runner.addRows("a", EventTables.createEvent(3, START_TIME.plusHours(1)));
      runner.takeCheckpoint();
      runner.takeCheckpoint();

      assertThat(runner.getCommittedRows(0))
          .map(row -> row.subList(1, 3).toString())
          .containsExactlyInAnyOrder("[1, 10]", "[2, null]");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, COUNT(*) FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(t), INTERVAL '1' MINUTE)) GROUP BY k, window_end",
        "SELECT k, COUNT(*) FROM TABLE(SESSION(TABLE a PARTITION BY k, DESCRIPTOR(t), INTERVAL '1' MINUTE)) GROUP BY k, window_end",
        "SELECT k, COUNT(*) OVER (PARTITION BY k ORDER BY t RANGE INTERVAL '1' MINUTE PRECEDING) FROM a",
        "SELECT k, 1 FROM (SELECT DISTINCT k, FLOOR(t TO MINUTE) FROM a)"
      })
  void resetWatermarkAcceptsOnlyTimesWithoutExpiredState(String query) {
    String script =
        "SET 'stream.state.retention' = '1 s';"
            + APPEND_SINK
            + DEAD_LETTER_TABLE
            + "INSERT INTO sink "
            + query;
    try (LocalStreamRunner runner = startPastFirstWindow(script)) {
      runner.editCheckpoint(checkpoint -> checkpoint.setEffectiveWatermarkMicros(0));
      runner.restart(planScript(script));
      runner.takeCheckpoint();
      runner.restart(planScript(script));
      runner.addRows("a", EventTables.createEvent(1, START_TIME.plusSeconds(59)));
      runner.addRows("a", EventTables.createEvent(3, START_TIME.plusMinutes(10)));
      runner.addRows("a", EventTables.createEvent(2, START_TIME.plusHours(1)));
      runner.takeCheckpoint();
      runner.takeCheckpoint();

      assertThat(runner.getCommittedRows(0))
          .map(List::toString)
          .filteredOn(row -> !row.startsWith("[2"))
          .containsExactly("[1, 1]", "[3, 1]");
      assertThat(runner.getCommittedRows(1))
          .singleElement()
          .asString()
          .contains("before the watermark was reset");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          TIMESTAMP_LTZ(3) | TABLE(TUMBLE(TABLE a, DESCRIPTOR(t), INTERVAL '1' DAY)) GROUP BY window_start
          TIMESTAMP_LTZ(3) | TABLE(SESSION(TABLE a, DESCRIPTOR(t), INTERVAL '1' HOUR)) GROUP BY window_end
          TIMESTAMP_LTZ(3) | a GROUP BY CAST(t AS DATE)
          TIMESTAMP(3) | a GROUP BY TO_DATE(t)
          TIMESTAMP(3) | a GROUP BY DATE_TRUNC('days', t)
          TIMESTAMP(3) | a GROUP BY DATE_TRUNC('month', CAST(t AS DATE))
          DATE | a GROUP BY t
          """)
  void groupByTimeBecomesFinalAfterItsLastEvent(String timeType, String groups) {
    String script =
        tables.defineTables(true).replace("TIMESTAMP(3)", timeType)
            + APPEND_SINK
            + "INSERT INTO sink SELECT 1, COUNT(*) FROM "
            + groups;
    try (LocalStreamRunner runner =
        new LocalStreamRunner(
            LocalJobRunner.planScript(script, Map.of(), directory), directory, random)) {
      for (long day : new long[] {30, 30, 32}) {
        LongColumn time =
            new LongColumn(
                1, new long[] {timeType.equals("DATE") ? day : TimeUnit.DAYS.toMicros(day)}, null);
        runner.addRows("a", new RowBatch(1, Collections.nCopies(7, time).toArray(Column[]::new)));
        runner.takeCheckpoint();
        runner.takeCheckpoint();
      }

      assertThat(runner.getCommittedRows(0)).hasToString("[[1, 2]]");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"BIGINT", "VARCHAR"})
  void refusesWatermarkOnOtherType(String timeType) {
    String script =
        tables.defineTables(true).replace("TIMESTAMP(3)", timeType)
            + APPEND_SINK
            + "INSERT INTO sink SELECT 1, COUNT(*) FROM a GROUP BY t";

    assertThatThrownBy(() -> LocalJobRunner.planScript(script, Map.of(), directory))
        .hasMessageContaining("expected TIMESTAMP");
  }

  @Test
  void storedPlanThatTakesDaysAsMicrosecondsKeepsOpenDay() {
    String script =
        tables.defineTables(true).replace("TIMESTAMP(3)", "DATE")
            + APPEND_SINK
            + "INSERT INTO sink SELECT 1, COUNT(*) FROM a GROUP BY t";
    JobPlan.Builder plan = LocalJobRunner.planScript(script, Map.of(), directory).toBuilder();
    for (Stage.Builder stage : plan.getStreamBuilder().getStagesBuilderList()) {
      for (PlanNode.Builder node : stage.getFragmentBuilder().getNodesBuilderList()) {
        if (node.getStream().hasSource()) {
          node.getStreamBuilder().getSourceBuilder().clearIsTimeInDays();
        } else if (node.getStream().hasKeyExpiry()) {
          node.getStreamBuilder().getKeyExpiryBuilder().setUnitMicros(1);
        }
      }
    }
    try (LocalStreamRunner runner = new LocalStreamRunner(plan.build(), directory, random)) {
      runner.addRows(
          "a",
          new RowBatch(
              1,
              Collections.nCopies(7, new LongColumn(1, new long[] {30}, null))
                  .toArray(Column[]::new)));
      runner.takeCheckpoint();
      runner.takeCheckpoint();

      assertThat(runner.getCommittedRows(0)).isEmpty();
    }
  }

  @Test
  void readsColumnsThatOnlyDeadLettersNeedAsText() {
    PlanNode source =
        planScript(APPEND_SINK + DEAD_LETTER_TABLE + WINDOW_COUNTS)
            .getStream()
            .getStages(0)
            .getFragment()
            .getNodes(0);

    assertThat(source.getStream().getSource().getTable().getColumnsList())
        .map(column -> column.getType().getKind())
        .containsExactly(
            "VARCHAR", "INTEGER", "VARCHAR", "VARCHAR", "VARCHAR", "VARCHAR", "TIMESTAMP");
  }

  @Test
  void verifiesRowsOfReloadedTable() {
    String script =
        UPSERT_SINK
            + "INSERT INTO sink SELECT k, SUM(n * x) FROM (SELECT k, COUNT(*) AS n FROM a GROUP BY k) JOIN numbers AS r (x) ON k = x GROUP BY k";
    JobPlan.Builder unchanged = planScript(script).toBuilder();
    JobPlan.Builder changed =
        LocalJobRunner.planScript(
            tables.defineTables(true).replace("'6'", "'7'") + script, Map.of(), directory)
            .toBuilder();
    Stream.of(unchanged, changed)
        .forEach(
            plan -> plan.getStreamBuilder().getSettingsBuilder().addVerifiedTableNames("numbers"));
    try (LocalStreamRunner runner = startPastFirstWindow(script)) {
      runner.restart(unchanged.build());

      assertThatThrownBy(() -> runner.restart(changed.build()))
          .hasMessageContaining("other rows from the tables [numbers]");
    }
  }

  @Test
  void inlineStateOfManyOperatorsFitsInOneReport() {
    String query =
        IntStream.range(0, 50)
            .mapToObj("SELECT DISTINCT k, id + %d FROM a"::formatted)
            .collect(Collectors.joining(" UNION ALL "));
    StreamPlan plan = planScript(APPEND_SINK + "INSERT INTO sink " + query).getStream();

    assertThat(50 * 4 * InlineLimits.createForJob(plan, 4).maxBytes())
        .isBetween(1L << 20, 8L << 20);
  }

  @Test
  void storesSessionAggregates() {
    String query =
        "SELECT 1, MAX(n) FROM (SELECT COUNT(*) AS n FROM TABLE(SESSION(TABLE a PARTITION BY k, DESCRIPTOR(t), INTERVAL '1' SECOND)) GROUP BY k, window_end)";

    assertThat(describeOperators(query))
        .map(StateDescription.Operator::getOperatorId)
        .containsExactly("session", "aggregate");
  }

  @ParameterizedTest
  @ValueSource(strings = {"HOP", "CUMULATE"})
  void stateOfFinalWindowsDoesNotGrowWithWindowsPerRow(String function) throws IOException {
    String script =
        APPEND_SINK
            + "INSERT INTO sink SELECT k, COUNT(*) FROM TABLE(%s(TABLE a, DESCRIPTOR(t), INTERVAL '1' HOUR, INTERVAL '%d' HOUR)) GROUP BY k, id, window_start, window_end";

    assertThat(measureStateBytes(script.formatted(function, 97), 3))
        .isLessThan(2 * measureStateBytes(script.formatted(function, 2), 3));
  }

  @Test
  void emitsNoWindowOfSliceAgainAfterWatermarkReset() {
    JobPlan plan =
        planScript(
            APPEND_SINK
                + "INSERT INTO sink SELECT k, COUNT(*) * HOUR(window_end) FROM TABLE(HOP(TABLE a, DESCRIPTOR(t), INTERVAL '1' HOUR, INTERVAL '3' HOUR)) GROUP BY k, window_end");
    try (LocalStreamRunner runner = new LocalStreamRunner(plan, directory, random)) {
      runner.addRows("a", EventTables.createEvent(1, START_TIME));
      runner.addRows("a", EventTables.createEvent(2, START_TIME.plusHours(1)));
      runner.takeCheckpoint();
      runner.takeCheckpoint();
      assertThat(runner.getCommittedRows(0)).hasToString("[[1, 0]]");

      runner.editCheckpoint(checkpoint -> checkpoint.setEffectiveWatermarkMicros(0));
      runner.restart(plan);
      runner.addRows("a", EventTables.createEvent(3, START_TIME.plusDays(1)));
      runner.takeCheckpoint();
      runner.takeCheckpoint();

      assertThat(runner.getCommittedRows(0))
          .map(List::toString)
          .containsExactlyInAnyOrder("[1, 0]", "[1, 1]", "[1, 2]", "[2, 1]", "[2, 2]", "[2, 3]");
    }
  }

  /**
   * The changes of one checkpoint exceed the memory of the operator that reduces them to upserts.
   */
  @Test
  void spillsUpsertsOfOneCheckpoint() {
    String query =
        "SELECT k, s FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY id DESC) AS r FROM a) WHERE r = 1 AND MOD(k + id, 5) > 0";
    List<DataType> types = List.of(DataType.BIGINT, DataType.INTEGER, DataType.VARCHAR);
    int keyCount = 12_000;
    try (LocalStreamRunner runner =
        new LocalStreamRunner(tables.planStream("", "", "k", query), directory, random)) {
      for (int version : List.of(0, 1, 2, 3)) {
        String text = String.valueOf(version).repeat(1000);
        List<List<Object>> rows =
            IntStream.range(0, keyCount)
                .mapToObj(key -> List.<Object>of(version, key, key + text))
                .toList();
        runner.addRows("a", ColumnValues.createBatch(types, rows));
        if (version % 2 == 1) {
          runner.takeCheckpoint();
          assertThat(Set.copyOf(runner.getCommittedRows(0)))
              .isEqualTo(
                  rows.stream()
                      .filter(row -> ((int) row.get(1) + version) % 5 > 0)
                      .map(row -> row.subList(1, 3))
                      .collect(Collectors.toSet()));
        }
      }
    }
  }

  @Test
  void sharesStoreAmongDistinctCallsOfOneArgument() {
    String query =
        "SELECT k, COUNT(DISTINCT v) + COUNT(DISTINCT v) FILTER (WHERE id > %d) + SUM(DISTINCT v) FILTER (WHERE d > 0) FROM a GROUP BY k";

    assertThat(listStateDigests(query.formatted(1)))
        .hasSize(2)
        .doesNotContainAnyElementsOf(listStateDigests(query.formatted(2)));
  }

  @Test
  void combinesBeforeOnlyExchangeOfGroupedTotals() {
    StreamPlan plan =
        planScript(UPSERT_SINK + "INSERT INTO sink SELECT k, COUNT(*) FROM a GROUP BY k")
            .getStream();

    assertThat(plan.getStagesList()).hasSize(2);
    assertThat(plan.getStages(0).getFragment().getNodesList())
        .anyMatch(node -> node.getAggregate().getStep() == AggregateNode.Step.PARTIAL);
  }

  private LocalStreamRunner startPastFirstWindow(String script) {
    LocalStreamRunner runner = new LocalStreamRunner(planScript(script), directory, random);
    runner.addRows("a", EventTables.createEvent(1, START_TIME));
    runner.addRows("a", EventTables.createEvent(2, START_TIME.plusHours(1)));
    runner.takeCheckpoint();
    runner.takeCheckpoint();
    return runner;
  }

  private long measureStateBytes(String script, int checkpointLimit) throws IOException {
    try (LocalStreamRunner runner =
        new LocalStreamRunner(planScript(script), directory, new Random(1))) {
      for (int checkpointCount = 0; checkpointCount < checkpointLimit; checkpointCount++) {
        for (String name : EventTables.NAMES) {
          runner.addRows(name, tables.appendEvents(name, 100));
        }
        runner.takeCheckpoint();
      }
      return runner.getStateBytes();
    }
  }

  private List<StateDescription.Operator> describeOperators(String query) {
    return StateDescriber.describePlan(
            planScript(UPSERT_SINK + "INSERT INTO sink " + query).getStream())
        .getOperatorsList();
  }

  private List<String> listStateDigests(String query) {
    return describeOperators(query).stream().map(StateDescription.Operator::getDigest).toList();
  }

  private JobPlan planScript(String statements) {
    return LocalJobRunner.planScript(tables.defineTables(true) + statements, Map.of(), directory);
  }
}
