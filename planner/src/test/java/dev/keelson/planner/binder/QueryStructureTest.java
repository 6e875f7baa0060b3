package dev.keelson.planner.binder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.function.AggregateFunction;
import dev.keelson.api.function.ScalarFunction;
import dev.keelson.columnar.ValueText;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.PostgresOracle;
import dev.keelson.planner.expression.UserFunctionTest;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.JobPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares precedence, name resolution, joins, subqueries, grouping and windows with PostgreSQL.
 * The system properties {@code random.first-seed} and {@code random.queries} select the seeds.
 */
public class QueryStructureTest {
  @TempDir static Path directory;

  private static PostgresOracle oracle;

  @BeforeAll
  static void createViews() throws IOException, SQLException {
    oracle = new PostgresOracle(directory);
    oracle.createView(
        "t1",
        "SELECT * FROM (VALUES (1, 1), (1, 1), (1, 3), (2, 0), (3, NULL), (NULL, 2)) t(k, a)");
    oracle.createView(
        "t2", "SELECT * FROM (VALUES (1, 2), (2, 2), (2, NULL), (4, 1), (NULL, NULL)) t(k, b)");
    oracle.createView("t3", "SELECT * FROM (VALUES (0, 3), (2, 1), (4, 4), (NULL, 0)) t(k, c)");
  }

  @AfterAll
  static void closeOracle() throws IOException, SQLException {
    oracle.close();
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(
      resources = "/structure/postgres_queries.txt",
      delimiter = ';',
      quoteCharacter = '`')
  void givesSameRowsAsPostgres(String query) {
    oracle.assertSameRows(query);
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(
      resources = "/structure/dialect_results.txt",
      delimiterString = " => ",
      quoteCharacter = '`')
  void givesExpectedRows(String query, String expectedRows) {
    assertThat(ValueText.formatValue(LocalJobRunner.runScript(query, directory).getRows()))
        .isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE VIEW a AS SELECT 1 x",
        "CREATE TABLE a WITH ('connector' = 'range', 'end' = '1')"
      })
  void givesReplacedViewToDependentViews(String definition) {
    String script =
        definition
            + "; CREATE VIEW b AS SELECT * FROM a; CREATE VIEW c AS SELECT * FROM b; CREATE OR REPLACE VIEW A AS SELECT 2 x; SELECT * FROM c";

    assertThat(LocalJobRunner.runScript(script, directory).getRows()).containsExactly(List.of(2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 2 y", "SELECT x + 1 x FROM b"})
  void refusesViewThatCannotReadReplacedView(String query) {
    String script =
        "CREATE VIEW a AS SELECT 1 x; CREATE VIEW b AS SELECT x FROM a; CREATE VIEW c AS SELECT * FROM b; CREATE OR REPLACE VIEW A AS %s; SELECT * FROM c"
            .formatted(query);

    assertThatThrownBy(() -> LocalJobRunner.runScript(script, directory))
        .hasMessageContaining("The view c reads the earlier definition of A");
  }

  @Test
  void derivesTimeBoundOfGuardedSubquery() throws IOException {
    Files.createDirectories(directory.resolve("e"));
    String script =
        """
        CREATE TABLE e (x BIGINT, t TIMESTAMP, WATERMARK FOR t AS t - INTERVAL '1' SECOND)
        WITH ('connector' = 'filesystem', 'path' = 'e', 'format' = 'json', 'source.monitor-interval' = '1 s');
        CREATE TABLE o (x BIGINT, t TIMESTAMP) WITH ('connector' = 'delta', 'path' = 'o');
        INSERT INTO o SELECT CASE WHEN a.x > 0 THEN (SELECT MAX(a.x / b.x) FROM e b WHERE b.t = a.t) END, a.t FROM e a""";

    assertThat(LocalJobRunner.planScript(script, Map.of(), directory).hasStream()).isTrue();
  }

  @Test
  void namesOutputsAfterTheirDeclarations() {
    String query = "SELECT ID, a.LANE, 1, * FROM (SELECT 1 AS Id, 2 AS Lane) a";

    assertThat(LocalJobRunner.planScript(query, Map.of(), directory).getResults(0).getColumnsList())
        .extracting(FieldDescriptor::getName)
        .containsExactly("Id", "Lane", "EXPR$2", "Id0", "Lane0");
  }

  /** A comparison of each row that has a NULL with all other rows has 10 billion pairs here. */
  @ParameterizedTest
  @ValueSource(strings = {"", "id / 1000000, id / 2000000, "})
  @Timeout(120)
  void joinsRowsWithNullsOnTheirOtherFields(String equalFields) {
    String script =
        """
 CREATE TABLE r WITH ('connector' = 'range', 'end' = '100000');
 CREATE VIEW v AS SELECT id, IF(id % 2 = 0, NULL, id) AS odd FROM r;
 SELECT COUNT(*) FROM v WHERE ($id, odd) NOT IN (SELECT $id + 99990, odd FROM v)"""
            .replace("$", equalFields);

    assertThat(LocalJobRunner.runScript(script, directory).getRows())
        .containsExactly(List.of(99_995L));
  }

  /** A cross join has 10 billion pairs here. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT COUNT(*) FROM t WHERE id < 9 OR id IN (SELECT a.id FROM t a JOIN t b ON CAST(a.s AS BIGINT) = b.id)",
        "SELECT COUNT(x.id) FROM t l LEFT JOIN t x ON x.id = (SELECT MAX(CAST(i.s AS BIGINT)) FROM t i WHERE i.id = l.id)"
      })
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void keepsJoinKeyWithFallibleSubquery(String query) {
    String script =
        """
        CREATE TABLE r WITH ('connector' = 'range', 'end' = '100000');
        CREATE VIEW t AS SELECT id, CAST(id AS VARCHAR) AS s FROM r;""";

    assertThat(LocalJobRunner.runScript(script + query, directory).getRows())
        .containsExactly(List.of(100_000L));
  }

  /** A copy of each row for each null mask gives 268 million rows here. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void joinsRowsWithManyNullMasks() {
    String fields =
        IntStream.range(0, 14)
            .mapToObj(bit -> "IF(id / %d %% 2 = 0, NULL, id)".formatted(1 << bit))
            .collect(Collectors.joining(", "));
    String script =
        """
        CREATE TABLE r WITH ('connector' = 'range', 'end' = '16384');
        SELECT COUNT(*) FROM r WHERE (id, $) NOT IN (SELECT id, $ FROM r WHERE id > 5)"""
            .replace("$", fields);

    assertThat(LocalJobRunner.runScript(script, directory).getRows()).containsExactly(List.of(6L));
  }

  @Test
  void refusesRandomCorrelatedSubqueryInStream() throws IOException {
    Files.createDirectories(directory.resolve("e"));
    String script =
        """
        CREATE TABLE e (x BIGINT)
        WITH ('connector' = 'filesystem', 'path' = 'e', 'format' = 'json', 'source.monitor-interval' = '1 s');
        CREATE TABLE o (x BIGINT, id VARCHAR) WITH ('connector' = 'delta', 'path' = 'o');
        INSERT INTO o SELECT y, id FROM e, LATERAL (SELECT x + 1 AS y, $)""";
    String function = "CREATE FUNCTION f AS '%s'".formatted(UniqueId.class.getName());
    String javaScript = script.replace("$", "f('a') AS id WHERE x > 0");

    assertThatThrownBy(() -> planScript(script.replace("$", "UUID() AS id WHERE x > 0")))
        .hasMessageContaining("random value in a correlated subquery");
    assertThatThrownBy(() -> planScript(function + ";" + javaScript))
        .hasMessageContaining("add DETERMINISTIC");
    assertThat(planScript(function + " DETERMINISTIC;" + javaScript).hasStream()).isTrue();
    assertThat(planScript(script.replace("$", "UUID() AS id")).hasStream()).isTrue();
  }

  @Test
  void plansJavaFunctionAsDefaultOfLagInStream() throws IOException {
    Files.createDirectories(directory.resolve("e"));
    String script =
        """
        CREATE FUNCTION f AS '%s';
        CREATE TABLE e (x BIGINT, s VARCHAR)
        WITH ('connector' = 'filesystem', 'path' = 'e', 'format' = 'json', 'source.monitor-interval' = '1 s');
        CREATE TABLE o (s VARCHAR PRIMARY KEY NOT ENFORCED, n BIGINT) WITH ('connector' = 'delta', 'path' = 'o');
        INSERT INTO o SELECT p, COUNT(*) FROM (SELECT LAG(s, 1, f(x, 'a')) OVER (PARTITION BY x ORDER BY s) p FROM e) GROUP BY p"""
            .formatted(UserFunctionTest.Describe.class.getName());

    assertThat(planScript(script).hasStream()).isTrue();
  }

  private JobPlan planScript(String script) {
    return LocalJobRunner.planScript(script, Map.of(), directory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/* a /* old */ isn't needed */ WHERE x < 2 /* we don't bill the others */",
        "WHERE x < 3 /* /* disabled */ AND x > 1 -- too strict */\n"
      })
  void refusesNestedCommentWithAmbiguousEnd(String suffix) {
    assertThatThrownBy(
            () ->
                LocalJobRunner.runScript(
                    "SELECT COUNT(*) FROM VALUES (1), (2) t(x) " + suffix, directory))
        .hasMessageContaining("ambiguous");
  }

  /** Returns a unique id with a prefix. */
  public static final class UniqueId implements ScalarFunction {
    public String evaluate(String prefix) {
      return prefix + UUID.randomUUID();
    }
  }

  /** Returns a unique id for each group. */
  public static final class GroupId implements AggregateFunction {
    private final String id = UUID.randomUUID().toString();

    @Override
    public void addRow(List<Object> arguments) {}

    @Override
    public String getResult() {
      return id;
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT unique_id(name) FROM c WHERE c.k = o.k) AS id FROM o",
        "SELECT (SELECT MAX(unique_id(name)) FROM c WHERE c.k = o.k) AS id FROM o",
        "SELECT (SELECT unique_id(name) FROM c WHERE c.k = o.k ORDER BY name LIMIT 1) AS id FROM o",
        "SELECT (SELECT MAX((SELECT unique_id(d.name) FROM c d WHERE d.k = c.k)) FROM c WHERE c.k = o.k) AS id FROM o",
        "SELECT (SELECT unique_group_id(name) FROM c WHERE c.k = o.k) AS id FROM o",
        "SELECT (SELECT unique_id(MAX(name)) FROM c WHERE c.k = o.k HAVING COUNT(*) > 0) AS id FROM o",
        "SELECT CASE WHEN k = 1 THEN (SELECT unique_id(CAST(1 / k AS VARCHAR))) END AS id FROM o",
        "SELECT id FROM o LEFT JOIN LATERAL (SELECT unique_id(name) AS id FROM c WHERE c.k = o.k) ON TRUE"
      })
  void callsJavaFunctionOfSubqueryPerOuterRow(String query) {
    String script =
        """
        CREATE FUNCTION unique_id AS '%s';
        CREATE FUNCTION unique_group_id AS '%s';
        WITH o (k) AS (VALUES 1, 1, 1, 0), c (k, name) AS (VALUES (1, 'a'), (2, 'b'))
        SELECT COUNT(DISTINCT id), COUNT(*) FROM (%s)"""
            .formatted(UniqueId.class.getName(), GroupId.class.getName(), query);

    assertThat(LocalJobRunner.runScript(script, directory).getRows())
        .containsExactly(List.of(3L, 4L));
  }

  /** An evaluation per outer row has over 3 billion pairs here. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT COUNT((SELECT MAX((SELECT f(j.id, 'a') FROM t j WHERE j.id = i.id)) FROM t i WHERE i.g = o.g)) FROM t o",
        "SELECT COUNT(*) FROM t o, LATERAL (SELECT f(i.id, 'a') AS v FROM t i WHERE i.g = o.g) WHERE v IN ('0:a', '1:a', '2:a')"
      })
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void sharesSubqueryWithPureJavaFunction(String query) {
    String script =
        """
      CREATE FUNCTION f AS '%s';
      CREATE TABLE r WITH ('connector' = 'range', 'end' = '100000');
      CREATE VIEW t AS SELECT id, MOD(id, 3) AS g FROM r;"""
            .formatted(UserFunctionTest.Describe.class.getName());

    LocalJobRunner.JobResult job = LocalJobRunner.runScript(script + query, directory);

    assertThat(job.getRows()).containsExactly(List.of(100_000L));
    assertThat(job.plan().getWarningsList()).isEmpty();
  }

  static LongStream generateSeeds() {
    long firstSeed = Long.getLong("random.first-seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("random.queries", 300));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void givesSameRowsForGeneratedQuery(long seed) {
    oracle.assertSameRows(new StructureGenerator(seed).generateStatement());
  }
}
