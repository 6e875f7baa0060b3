package dev.keelson.planner.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalJobRunner.JobResult;
import dev.keelson.planner.PlanConfiguration;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode.KindCase;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the rewrites around aggregations with DuckDB, on keys that repeat or are NULL. */
class AggregationRewriteTest {
  @TempDir private static Path directory;
  @AutoClose private static DuckDbOracle oracle;

  @BeforeAll
  static void createTables() throws SQLException {
    oracle = new DuckDbOracle(directory);
    oracle.execute(
        """
        CREATE TABLE sales AS
          SELECT NULLIF(i // 7 % 30, 3) AS day_id, NULLIF(i * i % 7, 4) AS shop_id,
                 CASE WHEN i // 7 % 30 <> 8 THEN CAST(NULLIF(i % 101, 9) * 0.25 AS DECIMAL(7, 2)) END AS price,
                 'note ' || NULLIF(i % 11, 0) AS note
          FROM range(9000) t(i);
        CREATE TABLE days AS
          SELECT NULLIF(i % 27, 7) AS id, i // 3 AS period_id, 'day ' || NULLIF(i % 4, 2) AS name FROM range(60) t(i);
        CREATE TABLE shops AS SELECT NULLIF(i % 6, 5) AS id, 'city ' || i % 3 AS city FROM range(8) t(i)
        """);
    oracle.exportTables();
  }

  private static JobResult runAndVerifyQuery(String query) throws SQLException {
    oracle.assertSameRows(query, PlanConfiguration.ALL);
    return LocalJobRunner.runScript(
        oracle.getDeclarations() + query, directory, PlanConfiguration.ADAPTIVE, 0);
  }

  @Test
  void sumsOnceBeforeLookingUpConditions() throws SQLException {
    JobResult job =
        runAndVerifyQuery(
            """
            SELECT period_id, SUM(CASE WHEN name = 'day 0' THEN price END),
                   SUM(CASE WHEN name = 'day 1' THEN price ELSE NULL END), SUM(price) FILTER (WHERE name = 'day 3')
            FROM sales JOIN days ON day_id = id GROUP BY period_id
            """);

    assertThat(job.listNodes(KindCase.AGGREGATE))
        .extracting(node -> node.getAggregate().getCallsCount())
        .startsWith(1)
        .endsWith(3);
  }

  @ParameterizedTest
  @CsvSource({
    "MAX(price), SEMI",
    "COUNT(DISTINCT price), SEMI",
    "SUM(price), INNER",
    "MAX(name), INNER"
  })
  void usesSemiJoinOnlyIfDuplicatesHaveNoEffect(String call, JoinNode.Type expectedType)
      throws SQLException {
    JobResult job =
        runAndVerifyQuery(
            "SELECT note, %s FROM days JOIN sales ON day_id = id GROUP BY note".formatted(call));

    assertThat(job.listNodes(KindCase.JOIN))
        .extracting(node -> node.getJoin().getType())
        .containsExactly(expectedType);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 2"})
  void joinsOnceOnlyIfAggregationsHaveTheSameRows(int dayIndex, int expectedJoinCount)
      throws SQLException {
    JobResult job =
        runAndVerifyQuery(
            """
            SELECT shop_id, SUM(price) FROM sales JOIN days ON day_id = id WHERE name = 'day 1' GROUP BY shop_id
            UNION ALL SELECT -1, SUM(price) FROM sales JOIN days ON day_id = id WHERE name = 'day %d'
            """
                .formatted(dayIndex));

    assertThat(job.listNodes(KindCase.JOIN)).hasSize(expectedJoinCount);
  }

  static IntStream generateSeeds() {
    return IntStream.range(0, Integer.getInteger("random.queries", 12));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void computesConditionalAggregates(int seed) throws SQLException {
    Random random = createRandom(seed);
    String keys = chooseText(random, "period_id", "period_id, shop_id", "city, name", "day_id");
    assertSameRows(
        random,
        "SELECT %s, %s, %s, %s FROM %s GROUP BY %s"
            .formatted(
                keys,
                generateCall(random),
                generateCall(random),
                generateCall(random),
                generateJoins(random),
                chooseText(random, keys, keys, "ROLLUP (%s)".formatted(keys))));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void ignoresDuplicatesOnlyWhereTheyHaveNoEffect(int seed) throws SQLException {
    Random random = createRandom(seed);
    assertSameRows(
        random,
        "WITH v AS (SELECT note, shop_id, price FROM sales JOIN days ON day_id = id AND %s) %s"
            .formatted(
                chooseText(
                    random,
                    "TRUE",
                    "period_id > price",
                    "period_id <> shop_id",
                    "period_id * 3 < price"),
                chooseText(
                    random,
                    "SELECT DISTINCT note, price FROM v",
                    "SELECT MIN(price) FROM v UNION ALL SELECT COUNT(*) FROM v",
                    "SELECT COUNT(*) FROM sales s WHERE NOT EXISTS (SELECT * FROM v WHERE v.price = s.price)",
                    "SELECT COUNT(*) FROM v WHERE shop_id IN (SELECT id FROM shops)",
                    "SELECT city, SUM(DISTINCT price) FROM v FULL JOIN shops ON shop_id = id GROUP BY city",
                    "SELECT DISTINCT note, COUNT(*) OVER (PARTITION BY note) FROM v",
                    "SELECT MAX(price) FROM (SELECT price FROM v ORDER BY price LIMIT 900) t")));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void sharesOnlyEqualInputs(int seed) throws SQLException {
    Random random = createRandom(seed);
    String input = generateJoins(random) + " WHERE day_id > 2 AND shop_id < 5";
    String otherInput =
        chooseText(
            random,
            input,
            input,
            input.replace("day_id > 2 AND shop_id", "shop_id > 2 AND day_id"),
            input.replace("LEFT", ""),
            input.replace("day_id = d.id", "shop_id = d.id"),
            input.replace("d.id", "d.period_id"));
    assertSameRows(
        random,
        "SELECT note, SUM(price), COUNT(*) FROM %s GROUP BY note UNION ALL SELECT 'all', SUM(%s), COUNT(*) FROM %s"
            .formatted(input, chooseText(random, "price", "price", "shop_id"), otherInput));
  }

  private static String generateJoins(Random random) {
    return "sales %s JOIN days d ON day_id = d.id %s JOIN shops s ON shop_id = s.id"
        .formatted(chooseText(random, "", "LEFT"), chooseText(random, "", "LEFT"));
  }

  private static String generateCall(Random random) {
    return chooseText(
            random,
            "SUM(CASE WHEN %s THEN price END)",
            "SUM(CASE WHEN %s THEN price ELSE 0 END)",
            "SUM(CASE WHEN %s THEN 1 ELSE 0 END)",
            "AVG(CASE WHEN %s THEN price ELSE 0 END)",
            "AVG(CASE WHEN %s THEN CAST(price AS DECIMAL(25, 2)) END)",
            "COUNT(CASE WHEN %s THEN price END)",
            "MIN(CASE WHEN %s THEN note END)",
            "MAX(price) FILTER (WHERE %s)",
            "AVG(price) FILTER (WHERE %s)",
            "COUNT(*) FILTER (WHERE %s)")
        .formatted(
            chooseText(
                random,
                "name = 'day 0'",
                "name <> 'day 1'",
                "name IS NULL",
                "period_id > 9",
                "price > 3",
                "TRUE"));
  }

  private static void assertSameRows(Random random, String query) throws SQLException {
    List<PlanConfiguration> configurations = PlanConfiguration.ALL;
    oracle.assertSameRows(
        query, List.of(configurations.get(random.nextInt(configurations.size()))));
  }

  private static Random createRandom(int seed) {
    return new Random(new Random(seed).nextLong());
  }

  private static String chooseText(Random random, String... options) {
    return options[random.nextInt(options.length)];
  }
}
