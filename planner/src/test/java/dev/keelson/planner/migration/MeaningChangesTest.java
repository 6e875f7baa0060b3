package dev.keelson.planner.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalStreamRunner;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.state.PlanRewriter;
import dev.keelson.planner.state.StateDescriber;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.spi.function.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class MeaningChangesTest {
  private static final String TABLES =
      """
      CREATE TABLE events (k INT, z VARCHAR, t TIMESTAMP)
        WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'events', 'source.monitor-interval' = '1 s');
      CREATE TABLE sink (k VARCHAR PRIMARY KEY, v VARCHAR) WITH ('connector' = 'delta', 'path' = 'sink');
      CREATE VIEW latest AS SELECT k, MAX(t) AS t FROM events GROUP BY k;
      INSERT INTO sink
      """;

  @TempDir Path directory;

  @BeforeEach
  void createSource() throws IOException {
    Files.createDirectory(directory.resolve("events"));
  }

  @ParameterizedTest(name = "{0}: {1}")
  @CsvFileSource(
      resources = "/stream/former_results.txt",
      delimiterString = " => ",
      quoteCharacter = '`')
  void suppressedChangeSelectsFormerKernel(
      String changeId, String expression, String formerResult, String currentResult) {
    JobPlan plan =
        planQuery(
            "SELECT k, %s FROM events GROUP BY k, z, t".formatted(expression),
            Map.of("sql.dialect", changeId.startsWith("trino-") ? "trino" : "keelson"));

    assertThat(computeResult(plan, List.of(changeId))).isEqualTo(formerResult);
    assertThat(computeResult(plan, List.of())).isEqualTo(currentResult);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "try(%s)",
        "transform(ARRAY[k], x -> %s)[1]",
        "try(transform(ARRAY[k], x -> try(%s)))[1]",
        "reduce(ARRAY[k], '', (s, x) -> CAST(%s AS varchar), s -> s)"
      })
  void findsAndSuppressesChangeInClosure(String closure) {
    String call = "year(parse_datetime('69' || z, 'yy'))";
    JobPlan plan =
        planQuery(
            "SELECT COUNT(*), %s FROM events GROUP BY 2".formatted(closure.formatted(call)),
            Map.of("sql.dialect", "trino"));

    List<MeaningChange> changes = listChangesSinceFourthRelease(plan);

    assertThat(changes).map(MeaningChange::id).containsExactly("trino-two-digit-years");
    assertThat(StateDependence.needsFormerResults(plan.getStream(), changes.getFirst())).isTrue();
    assertThat(computeResult(plan, List.of("trino-two-digit-years"))).isEqualTo("2069");
    assertThat(computeResult(plan, List.of())).isEqualTo("1969");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "try(regexp_like(z, 'm+'))",
        "try(parse_datetime(z, 'yyyy-MM-dd'))",
        "try(sqrt(CAST(k AS double)) / 2)"
      })
  void findsNoChangeInClosureOfUnchangedCalls(String closure) {
    JobPlan plan =
        planQuery("SELECT k, %s FROM events".formatted(closure), Map.of("sql.dialect", "trino"));

    assertThat(listChangesSinceFourthRelease(plan)).isEmpty();
  }

  /** A description of e39a200f has the serialized body as that release has planned it. */
  @Test
  void stateDescriptionIgnoresOnlyTheDecimalKernelInClosure() {
    String query = "SELECT COUNT(*), try(%s) FROM events GROUP BY 2";
    Map<String, String> options = Map.of("sql.dialect", "trino");
    StreamPlan plan =
        planQuery(query.formatted("CAST(CAST(z AS decimal(17, 17)) AS double) IS NULL"), options)
            .getStream();
    StreamPlan formerPlan =
        PlanRewriter.createForCalls(
                call ->
                    SqlChanges.isTrinoDecimalCast(call)
                        ? Expressions.createCast(call.getCall().getArguments(1), call.getType())
                        : call,
                call -> call)
            .rewritePlan(plan);

    assertThat(formerPlan).isNotEqualTo(plan);
    assertThat(StateDescriber.describePlan(plan))
        .isEqualTo(StateDescriber.describePlan(formerPlan));
    assertThat(
            StateDescriber.describePlan(planQuery(query.formatted("k > 1"), options).getStream()))
        .isNotEqualTo(
            StateDescriber.describePlan(planQuery(query.formatted("1 < k"), options).getStream()));
  }

  /**
   * The cases of former_results.txt aggregate equal values, between which nothing is interpolated.
   */
  @ParameterizedTest
  @ValueSource(strings = {"MEDIAN(x)", "PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY x)"})
  void suppressedChangeSelectsFormerInterpolation(String call) {
    JobPlan plan =
        planQuery(
            "SELECT k, %s FROM events, UNNEST(ARRAY[k * 0.02, k * 0.04]) u(x) GROUP BY k"
                .formatted(call));

    assertThat(computeResult(plan, List.of("percentiles"))).isEqualTo("0.15000000000000002");
    assertThat(computeResult(plan, List.of())).isEqualTo("0.15");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          trino | CAST(k AS double) * DECIMAL '0.12345678901234567' | trino-decimal-casts
          trino | try(CAST(z AS double) * DECIMAL '0.12345678901234567') | trino-decimal-casts
          trino | CAST(z AS real) > CAST(DECIMAL '0.123456789' AS real) | trino-decimal-casts
          trino | t < parse_datetime('2069', 'yyyy') | trino-two-digit-years
          trino | t < CAST(parse_datetime('2069', 'yyyy') AS timestamp) | trino-two-digit-years
          trino | CAST(k AS double) * 0.123456789012345 |
          trino | CAST(z AS real) > CAST(0.1 AS real) |
          trino | CAST(k AS double) < infinity() |
          trino | t < parse_datetime('24', 'yy') |
          trino | t < TIMESTAMP '9999-12-31 00:00:00' |
          keelson | CAST(k AS DOUBLE) * 0.12345678901234567 |
          keelson | t < TIMESTAMP '2069-01-01 00:00:00' |
          """)
  void findsChangeInConstantThatPreviousReleaseMayHaveFolded(
      String dialect, String expression, @Nullable String changeId) {
    String query = "SELECT k, %s FROM events".formatted(expression);
    JobPlan plan = planQuery(query, Map.of("sql.dialect", dialect));

    assertThat(listChangesSinceFourthRelease(plan))
        .map(MeaningChange::id)
        .isEqualTo(Optional.ofNullable(changeId).stream().toList());
  }

  @Test
  void removesMarkersOfRollingUpgrade() {
    JobPlan plan = planTwoDigitYear();
    JobPlan.Builder storedPlan = plan.toBuilder();
    storedPlan.getSettingsBuilder().addJarUris("requires-workers-later-than-e39a200f");
    storedPlan
        .getStreamBuilder()
        .getStagesBuilder(0)
        .getFragmentBuilder()
        .getNodesBuilder(0)
        .getStreamBuilder()
        .getKeyConditionsBuilder()
        .addConjunctsBuilder()
        .getTypeBuilder()
        .setKind("requires-leader-later-than-e39a200f");

    assertThat(StoredPlans.removeMarkers(storedPlan.build())).isEqualTo(plan);
  }

  private static List<MeaningChange> listChangesSinceFourthRelease(JobPlan plan) {
    Submission submission =
        Submission.newBuilder().setReleaseNumber(Release.FOURTH.getNumber()).build();
    return MeaningChanges.findChanges(
        new StoredJob(submission, plan, StreamCheckpoint.getDefaultInstance(), false),
        plan.getStream());
  }

  private JobPlan planTwoDigitYear() {
    return planQuery(
        "SELECT COUNT(*), year(parse_datetime(z, 'yy')) FROM events GROUP BY 2",
        Map.of("sql.dialect", "trino"));
  }

  /** The expected failure of the known issue L7: a stored plan does not show a folded call. */
  @Test
  void cannotDistinguishFoldedCallFromLiteral() {
    String query = "SELECT k, COUNT(*) FROM events WHERE z = %s GROUP BY k";

    assertThat(planQuery(query.formatted("DAYNAME(DATE '2021-01-04')")).getStream())
        .isEqualTo(planQuery(query.formatted("'Mon'")).getStream());
  }

  private String computeResult(JobPlan plan, List<String> suppressedIds) {
    JobPlan deployed =
        plan.toBuilder()
            .setStream(MeaningChanges.selectFormerKernels(plan.getStream(), suppressedIds))
            .build();
    List<Object> event = List.of(5, "", LocalDateTime.of(2021, 1, 4, 0, 0));
    try (LocalStreamRunner runner = new LocalStreamRunner(deployed, directory, new Random(1))) {
      runner.addRows(
          "events",
          ColumnValues.createBatch(
              List.of(DataType.INTEGER, DataType.VARCHAR, DataType.TIMESTAMP),
              List.of(event, event, event)));
      runner.takeCheckpoint();
      return Objects.toString(runner.getCommittedRows(0).getFirst().getLast(), "NULL");
    } catch (KeelsonException _) {
      return "error";
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          k, MAX(DAYNAME(t)) FROM events GROUP BY k | false
          k, COUNT(*) FROM events WHERE DAYNAME(t) = 'Mon' GROUP BY k HAVING COUNT(*) > 1 | false
          k, DAYNAME(t) FROM latest | false
          1, MAX(d) FROM (SELECT MAX(DAYNAME(t)) AS d FROM events GROUP BY k) | false
          1, MAX(DAYNAME(t)) FROM latest | true
          1, SUM(LENGTH(DAYNAME(t))) FROM latest | true
          k, t FROM latest WHERE DAYNAME(t) = 'Mon' | true
          k, t FROM latest WHERE DAYNAME(t) IN (SELECT * FROM (VALUES ('Mon'), ('Tue'))) | true
          1, COUNT(*) FROM latest, UNNEST(SPLIT(DAYNAME(t), 'a')) | true
          1, COUNT(*) FROM latest l JOIN events e ON l.k = e.k AND DAYNAME(l.t) < e.z | true
          DAYNAME(t), COUNT(*) FROM events GROUP BY 1 | true
          k, COUNT(DISTINCT DAYNAME(t)) FROM events GROUP BY k | true
          d, COUNT(*) FROM (SELECT MAX(DAYNAME(t)) AS d FROM events GROUP BY k) GROUP BY d | true
          """)
  void stateNeedsFormerResultsOnlyForDeletionsAndKeys(String query, boolean expected) {
    StreamPlan plan =
        LocalJobRunner.planScript(
                TABLES + "SELECT a::VARCHAR, b::VARCHAR FROM (SELECT %s) q(a, b)".formatted(query),
                Map.of(),
                directory)
            .getStream();

    assertThat(
            StateDependence.needsFormerResults(
                plan, MeaningChanges.getChanges(List.of("day-names")).getFirst()))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          e.z, MAX(DAYNAME(v.t)) | e.z | false
          DAYNAME(v.t), MAX(e.z) | e.z | true
          v.day_name, MAX(e.z) | e.z | true
          e.z, MAX(v.day_name) | e.z | false
          e.z, MAX(v.day_name) | DAYNAME(e.t) | true
          """)
  void temporalJoinNeedsFormerResultsOnlyForKeys(String outputs, String joinKey, boolean expected) {
    String script =
        """
        CREATE TABLE events (z VARCHAR, t TIMESTAMP, WATERMARK FOR t AS t)
          WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'events', 'source.monitor-interval' = '1 s');
        CREATE TABLE versions (z VARCHAR PRIMARY KEY, t TIMESTAMP, day_name AS DAYNAME(t), WATERMARK FOR t AS t)
          WITH ('connector' = 'memory');
        CREATE TABLE sink (k VARCHAR PRIMARY KEY, v VARCHAR) WITH ('connector' = 'delta', 'path' = 'sink');
        INSERT INTO sink SELECT %s
        FROM events e JOIN versions FOR SYSTEM_TIME AS OF e.t AS v ON v.z = %s GROUP BY 1"""
            .formatted(outputs, joinKey);

    assertThat(
            StateDependence.needsFormerResults(
                LocalJobRunner.planScript(script, Map.of(), directory).getStream(),
                MeaningChanges.getChanges(List.of("day-names")).getFirst()))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"0, :b", "1, b"})
  void unfinishedBatchJobKeepsKernelsOfItsRelease(int sqlVersion, String expected) {
    JobPlan plan =
        LocalJobRunner.planScript(
            "CREATE TABLE n WITH ('connector' = 'range', 'end' = '1'); SELECT SUBSTRING_INDEX(id || ':::b', '::', -1) FROM n",
            Map.of(),
            directory);

    JobPlan upgraded =
        StoredPlans.selectBatchKernels(
            plan, Submission.newBuilder().setSqlVersion(sqlVersion).build());

    assertThat(LocalJobRunner.runPlan(upgraded, directory).getRows())
        .containsExactly(List.of(expected));
  }

  @Test
  void readsReleaseOfSubmission() {
    Submission.Builder submission = StoredJob.createSubmission();

    assertThat(StoredJob.getSubmittedRelease(submission.build())).isEqualTo(Release.CURRENT);
    assertThat(StoredJob.getSubmittedRelease(submission.setReleaseNumber(4).build()))
        .isEqualTo(Release.FOURTH);
    assertThat(StoredJob.getSubmittedRelease(submission.setLaterReleaseNumber(5).build()))
        .isEqualTo(Release.FIFTH);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          day=1 | PARTITIONED BY (day) | day FROM monitored | true
          DAY=1/in | PARTITIONED BY (day) | day FROM monitored | true
          day=1 | PARTITIONED BY (day) | day FROM events JOIN joined USING (k) | true
          day=1 | PARTITIONED BY (day) | k FROM monitored | false
          day=1 | PARTITIONED BY (k) | day + k FROM monitored | false
          weekday=1 | PARTITIONED BY (day) | day FROM monitored | false
          in | PARTITIONED BY (day) | day FROM monitored | false
          """)
  void upgradeStopsJobThatReadsPartitionColumnOfItsPath(
      String path, String partitioning, String query, boolean isAffected) throws IOException {
    Files.createDirectories(directory.resolve(path));
    Files.writeString(directory.resolve(path).resolve("a.json"), "{\"k\": 1, \"day\": 7}\n");
    String table =
        "(k INT, day INT) %s WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = '%s'"
            .formatted(partitioning, path);
    JobPlan plan =
        LocalJobRunner.planScript(
            "CREATE TABLE joined %1$s); CREATE TABLE monitored %1$s, 'source.monitor-interval' = '1 s'); %2$s SELECT '', MAX(a)::VARCHAR FROM (SELECT %3$s) q(a)"
                .formatted(table, TABLES, query),
            query.contains("joined") ? Map.of("stream.snapshot-tables", "joined") : Map.of(),
            directory);
    StoredJob job =
        new StoredJob(
            Submission.newBuilder().setReleaseNumber(Release.FOURTH.getNumber()).build(),
            plan,
            StreamCheckpoint.getDefaultInstance(),
            false);

    assertThat(MeaningChanges.findChanges(job, plan.getStream()))
        .map(MeaningChange::id)
        .isEqualTo(isAffected ? List.of("path-partition-values") : List.of());
  }

  @Test
  void idsAreUniqueAndFitInOption() {
    assertThat(MeaningChanges.CHANGES)
        .map(MeaningChange::id)
        .doesNotHaveDuplicates()
        .allMatch(id -> id.matches("[a-z0-9-]+"));
  }

  private JobPlan planQuery(String query) {
    return planQuery(query, Map.of());
  }

  private JobPlan planQuery(String query, Map<String, String> options) {
    return LocalJobRunner.planScript(
        TABLES + "SELECT '', MAX(CAST(b AS VARCHAR)) FROM (%s) q(a, b)".formatted(query),
        options,
        directory);
  }
}
