package dev.keelson.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalJobRunner.JobResult;
import dev.keelson.planner.PlanConfiguration;
import dev.keelson.protocol.plan.AggregateNode.Step;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode.KindCase;
import dev.keelson.protocol.plan.Stage;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Joins a table that needs several tasks with small ones, whose keys repeat or are NULL. */
class LookupJoinPlanTest {
  @TempDir private static Path directory;
  private static DuckDbOracle oracle;

  @BeforeAll
  static void createTables() throws SQLException {
    oracle = new DuckDbOracle(directory);
    oracle.execute(
        """
        CREATE TABLE sales AS
        SELECT NULLIF(i // 7 % 45, 3) AS item_id, NULLIF(i * i % 13, 4) AS shop_id,
          CAST(NULLIF(i % 101, 9) * 0.25 AS DECIMAL(7, 2)) AS price
        FROM range(130000) t(i);
        CREATE TABLE items AS
        SELECT NULLIF(i % 40, 7) AS id, 'name ' || NULLIF(i % 9, 2) AS name, 'brand ' || i % 4 AS brand, i % 5 AS size
        FROM range(44) t(i);
        CREATE TABLE shops AS
        SELECT NULLIF(i % 10, 5) AS id, 'city ' || i % 3 AS city, 'owner ' || NULLIF(i, 1) AS owner FROM range(11) t(i)
        """);
    oracle.exportTables();
  }

  @AfterAll
  static void closeOracle() throws SQLException {
    oracle.close();
  }

  private static JobResult runAndVerifyQuery(String query) throws SQLException {
    oracle.assertSameRows(query, PlanConfiguration.ALL);
    return LocalJobRunner.runScript(
        oracle.getDeclarations() + query, directory, PlanConfiguration.ADAPTIVE, 0);
  }

  @Test
  void scansTinyTablesInTheStageThatProbesThem() throws SQLException {
    JobResult job =
        runAndVerifyQuery(
            """
            SELECT city, SUM(price) FROM sales JOIN items i ON item_id = i.id LEFT JOIN shops s ON shop_id = s.id
            WHERE size = 1 GROUP BY city
            """);

    assertThat(job.stages()).hasSize(2);
    assertThat(job.stages().getFirst().getTasksCount()).isGreaterThan(1);
  }

  @Test
  void finishesScalarSubqueryInTheStageThatUsesIt() throws SQLException {
    JobResult job =
        runAndVerifyQuery(
            "SELECT COUNT(shop_id) FROM sales WHERE price > (SELECT AVG(price) FROM sales)");

    assertThat(job.stages()).extracting(Stage::getTasksCount).containsExactly(3, 3, 1);
    assertThat(job.statistics()).allMatch(exchange -> exchange.getRowCount() <= 3);
  }

  @Test
  void aggregatesBeforeLookingUpStringKeys() throws SQLException {
    JobResult job =
        runAndVerifyQuery(
            "SELECT name, brand, AVG(price) FROM sales JOIN items ON item_id = id GROUP BY name, brand");

    assertThat(job.listNodes(KindCase.AGGREGATE))
        .extracting(node -> node.getAggregate().getStep())
        .containsExactly(Step.PARTIAL, Step.PARTIAL_MERGE, Step.FINAL);
  }

  @Test
  void runsSelectiveJoinBeforeLeftJoin() throws SQLException {
    JobResult job =
        runAndVerifyQuery(
            "SELECT COUNT(owner) FROM sales LEFT JOIN shops s ON shop_id = s.id JOIN items i ON item_id = i.id WHERE size = 1");

    assertThat(job.listNodes(KindCase.JOIN))
        .extracting(node -> node.getJoin().getType())
        .containsExactly(JoinNode.Type.INNER, JoinNode.Type.LEFT);
  }

  static IntStream generateSeeds() {
    return IntStream.range(0, Integer.getInteger("random.queries", 25));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void givesSameRowsAsDuckDb(int seed) throws SQLException {
    Random random = new Random(new Random(seed).nextLong());
    String keys =
        chooseText(
            random,
            "name, brand",
            "name, brand, shop_id",
            "city, owner, brand, name",
            "size, city, owner");
    oracle.assertSameRows(
        "SELECT %s, COUNT(*), %s FROM sales %s JOIN %s s ON shop_id = s.id %s JOIN items i ON item_id %s i.id WHERE %s GROUP BY %s"
            .formatted(
                keys,
                chooseText(
                    random,
                    "SUM(price - 1.5), VAR_POP(shop_id)",
                    "MAX(price) FILTER (WHERE item_id > 20), AVG(item_id)",
                    "SUM(CASE WHEN SUBSTR(brand, 7, 1) = '1' THEN price END)",
                    "COUNT(DISTINCT price)"),
                chooseText(random, "", "", "LEFT", "LEFT", "RIGHT"),
                chooseText(
                    random,
                    "shops",
                    "(SELECT id, MIN(city) AS city, MAX(owner) AS owner FROM shops GROUP BY id)"),
                chooseText(random, "", "", "", "LEFT", "FULL"),
                chooseText(random, "=", "=", "IS NOT DISTINCT FROM"),
                chooseText(
                    random,
                    "TRUE",
                    "TRUE",
                    "size = 2",
                    "size = 9",
                    "price < 0",
                    "NOT EXISTS (SELECT * FROM shops t WHERE t.id = item_id)",
                    "price > (SELECT COUNT(*) FROM sales WHERE item_id * 2 = 1)"),
                chooseText(random, keys, "ROLLUP (%s)".formatted(keys))),
        List.of(
            PlanConfiguration.ADAPTIVE,
            PlanConfiguration.ALL.get(random.nextInt(1, PlanConfiguration.ALL.size()))));
  }

  private static String chooseText(Random random, String... options) {
    return options[random.nextInt(options.length)];
  }
}
