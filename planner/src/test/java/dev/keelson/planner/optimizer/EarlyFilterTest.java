package dev.keelson.planner.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalJobRunner.JobResult;
import dev.keelson.planner.PlanConfiguration;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode.KindCase;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the rewrites that drop rows of a large table early with DuckDB. */
class EarlyFilterTest {
  private static final int ORDER_COUNT = 520_000;

  @TempDir private static Path directory;
  @AutoClose private static DuckDbOracle oracle;

  @BeforeAll
  static void createTables() throws SQLException {
    oracle = new DuckDbOracle(directory);
    oracle.execute(
        """
        CREATE TABLE orders AS
          SELECT i AS id, NULLIF(i * 7 %% 5003, 5) AS account_id, NULLIF(i * 31 %% 100003, 77) AS amount,
                 CASE WHEN i %% 100000 = 1 THEN i END AS refund, 'a' || i %% 7 AS note, 'b' || i %% 3 AS tag
          FROM range(%d) t(i);
        CREATE TABLE accounts AS SELECT NULLIF(i %% 5000, 9) AS id, i %% 40 AS region, i > 3 AS is_open FROM range(5100) t(i);
        CREATE TABLE events AS
          SELECT NULLIF(i %% 31, 3) AS a, NULLIF(i %% 17, 4) AS b, start_time, CAST(start_time AS DATE) AS start_date
          FROM (SELECT i, TIMESTAMP '2000-01-01' + TO_YEARS(CAST(i %% 4 AS INTEGER)) + TO_MICROSECONDS(NULLIF(i %% 5, 4) - 1) AS start_time
                FROM range(200) t(i))
        """
            .formatted(ORDER_COUNT));
    oracle.exportTables();
  }

  private static JobResult runAndVerifyQuery(String query, PlanConfiguration otherConfiguration)
      throws SQLException {
    oracle.assertSameRows(query, List.of(PlanConfiguration.ADAPTIVE, otherConfiguration));
    return LocalJobRunner.runScript(
        oracle.getDeclarations() + query, directory, PlanConfiguration.ADAPTIVE, 0);
  }

  private static List<JoinNode.Type> listJoinTypes(JobResult job) {
    return job.listNodes(KindCase.JOIN).stream().map(node -> node.getJoin().getType()).toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT account_id, SUM(amount) AS n FROM orders GROUP BY 1 | LEFT | SHUFFLE_JOINS
          SELECT account_id, COUNT(DISTINCT amount) AS n FROM orders GROUP BY 1 | INNER | BROADCAST_JOINS
          SELECT account_id, LAG(amount) OVER (PARTITION BY account_id ORDER BY id) AS n FROM orders | INNER | DISTORTED_SIZES
          """)
  void computesOnlyTheGroupsThatAreJoined(
      String view, String joinType, PlanConfiguration configuration) throws SQLException {
    JobResult job =
        runAndVerifyQuery(
            "SELECT COUNT(*), SUM(n) FROM accounts %s JOIN (%s) v ON id = account_id WHERE region = 9"
                .formatted(joinType, view),
            configuration);

    assertThat(listJoinTypes(job)).contains(JoinNode.Type.SEMI);
    assertThat(job.statistics()).allMatch(exchange -> exchange.getRowCount() < ORDER_COUNT / 20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "JOIN totals ON id = account_id WHERE is_open = TRUE",
        "JOIN totals ON id IS NOT DISTINCT FROM account_id WHERE region = 9",
        "RIGHT JOIN totals ON id = account_id AND region = 9",
        "JOIN (SELECT account_id, COUNT(*) OVER (PARTITION BY amount) AS n FROM orders) v ON id = account_id WHERE region = 9"
      })
  void addsNoFilterThatIsUnselectiveOrWouldChangeTheResult(String join) throws SQLException {
    JobResult job =
        runAndVerifyQuery(
            "WITH totals AS (SELECT account_id, SUM(amount) AS n FROM orders GROUP BY 1) SELECT COUNT(*), SUM(n) FROM accounts "
                + join,
            PlanConfiguration.BROADCAST_JOINS);

    assertThat(listJoinTypes(job)).doesNotContain(JoinNode.Type.SEMI);
  }

  @ParameterizedTest
  @CsvSource({
    "amount DESC NULLS LAST, 8, BROADCAST_JOINS",
    "amount DESC NULLS FIRST, 1, SHUFFLE_JOINS",
    "amount ASC NULLS FIRST, 7, DISTORTED_SIZES",
    "refund ASC NULLS LAST, 4, SKEW_SPLITS",
    "refund DESC NULLS LAST, 5, BROADCAST_JOINS"
  })
  void findsThresholdBeforeReadingWideRows(String order, int limit, PlanConfiguration configuration)
      throws SQLException {
    JobResult job =
        runAndVerifyQuery(
            "SELECT * FROM orders ORDER BY %s, id LIMIT %d OFFSET 2".formatted(order, limit),
            configuration);

    assertThat(listJoinTypes(job)).containsExactly(JoinNode.Type.SEMI);
  }

  @ParameterizedTest
  @CsvSource({"LEFT, TRUE, true", "INNER, TRUE, false", "LEFT, region IS NULL, false"})
  void findsThresholdBeforeJoinsThatDropNoRow(
      String joinType, String condition, boolean hasThreshold) throws SQLException {
    JobResult job =
        runAndVerifyQuery(
            "SELECT o.id, region FROM orders o %s JOIN accounts a ON account_id = a.id WHERE %s ORDER BY amount, 1, 2 LIMIT 300"
                .formatted(joinType, condition),
            PlanConfiguration.BROADCAST_JOINS);

    assertThat(listJoinTypes(job).contains(JoinNode.Type.SEMI)).isEqualTo(hasThreshold);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "x.a = y.a + 20 OR x.b = y.b * 3",
        "(x.a = y.a OR x.a = y.b OR x.b + 1 = y.a) AND x.start_time < y.start_time",
        "(x.a = y.b AND x.b > y.a) OR x.b IS NOT DISTINCT FROM y.b"
      })
  void hashesEachDisjunctOfAJoinCondition(String condition) throws SQLException {
    for (String query :
        List.of(
            "SELECT x.a, y.b FROM events x JOIN events y ON %s",
            "SELECT x.a, y.b FROM events x LEFT JOIN events y ON %s",
            "SELECT x.a, y.b FROM events x FULL JOIN events y ON %s",
            "SELECT x.a FROM events x WHERE EXISTS (SELECT * FROM events y WHERE %s)",
            "SELECT x.b FROM events x WHERE NOT EXISTS (SELECT * FROM events y WHERE %s)")) {
      JobResult job =
          runAndVerifyQuery(query.formatted(condition), PlanConfiguration.SHUFFLE_JOINS);

      assertThat(job.listNodes(KindCase.JOIN))
          .hasSizeGreaterThan(1)
          .allMatch(node -> node.getJoin().getProbeKeyColumnsCount() == 1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"id = 2", "id IN (1, 5, 70)", "id < 0"})
  void filtersScanByStringKeys(String condition) throws SQLException {
    oracle.assertSameRows(
        "SELECT COUNT(*), SUM(amount) FROM orders WHERE note IN (SELECT 'a' || id FROM accounts WHERE %s)"
            .formatted(condition),
        List.of(PlanConfiguration.ADAPTIVE));
  }

  @ParameterizedTest
  @ValueSource(strings = {"LEFT", "INNER"})
  void looksUpStringsAfterALargeJoin(String joinType) throws SQLException {
    // The estimate of the filter is far above its actual rows, which keeps the test short.
    JobResult job =
        runAndVerifyQuery(
            """
          WITH parts AS (SELECT id, account_id FROM orders WHERE SIGN(id %% 500) <> 1),
               lines AS (SELECT * FROM parts UNION ALL SELECT * FROM parts UNION ALL SELECT * FROM parts)
          SELECT name, COUNT(*), SUM(y.account_id)
          FROM lines x LEFT JOIN (SELECT id, 'n' || region AS name FROM accounts WHERE id > 900) a ON x.account_id = a.id
          %s JOIN lines y ON x.id = y.id * 2
          GROUP BY name
          """
                .formatted(joinType),
            PlanConfiguration.SHUFFLE_JOINS);

    assertThat(job.listNodes(KindCase.JOIN).getFirst().getOutputTypesList())
        .doesNotContain(Expressions.VARCHAR);
  }

  @ParameterizedTest
  @ValueSource(strings = {"=", "<", "<=", ">", ">="})
  void comparesTheColumnInsteadOfItsYearOrDate(String operator) throws SQLException {
    for (String condition :
        List.of(
            "YEAR(start_time) %s 2001",
            "YEAR(start_date) %s 2001", "CAST(start_time AS DATE) %s DATE '2001-12-31'")) {
      JobResult job =
          runAndVerifyQuery(
              "SELECT start_time FROM events WHERE " + condition.formatted(operator),
              PlanConfiguration.LOW_MEMORY);

      assertThat(job.describeStages()).doesNotContain("extract", "cast");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id > t",
        "t >= id",
        "id > t OR t IS NULL",
        "amount < t AND id > amount",
        "refund > t OR refund IS NULL"
      })
  void filtersScanByTheOnlyRowOfASubquery(String condition) throws SQLException {
    for (String value : List.of("MAX(id) * 100", "MAX(id) FILTER (WHERE id < 0)")) {
      oracle.assertSameRows(
          "SELECT COUNT(*), SUM(amount) FROM orders, (SELECT %s AS t FROM accounts) s WHERE %s"
              .formatted(value, condition),
          List.of(PlanConfiguration.ADAPTIVE));
    }
  }
}
