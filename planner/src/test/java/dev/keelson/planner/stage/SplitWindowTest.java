package dev.keelson.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalJobRunner.JobResult;
import dev.keelson.planner.PlanConfiguration;
import dev.keelson.protocol.plan.PlanNode.KindCase;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares windows whose partitions are divided by range with the same windows in one task. */
class SplitWindowTest {
  /** Most rows have the key 0 or NULL. The values of {@code extreme} cancel in the order of ids. */
  private static final String TABLES =
      """
      CREATE TABLE numbers (id BIGINT) WITH ('connector' = 'range', 'end' = '1500');
      CREATE VIEW events AS
      SELECT id, CASE WHEN id % 7 < 4 THEN 0 WHEN id % 7 = 4 THEN id % 40 END AS k,
             NULLIF(MOD(HASH64(id), 25), 3) AS t, NULLIF(CAST(id * 31 % 17 AS INTEGER), 5) AS v,
             CAST(NULLIF(id % 23, 1) AS VARCHAR) AS s, CAST(id / 8.0 AS DECIMAL(9, 2)) AS d,
             CASE WHEN id % 97 < 2 THEN id END AS rare, (1 - id % 2 * 2) * 9000000000000000000 AS extreme
      FROM (SELECT id FROM numbers GROUP BY id HAVING COUNT(*) > 0);
      """;

  private static final List<String> CALLS =
      List.of(
          "ROW_NUMBER() OVER w",
          "RANK() OVER w",
          "LAG(id) OVER w",
          "LAG(s, 40, 'none') OVER w",
          "LAG(v, -2) OVER w",
          "LEAD(s) OVER w",
          "LEAD(v, 3, v) OVER w",
          "SUM(v) OVER w",
          "COUNT(s) OVER w",
          "SUM(d) OVER (w ROWS UNBOUNDED PRECEDING)",
          "MAX(s) OVER (w ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
          "COUNT(*) OVER (w GROUPS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
          "SUM(id) OVER (w RANGE CURRENT ROW)",
          "SUM(id) FILTER (WHERE v > 3) OVER p",
          "MIN(d) OVER p",
          "COUNT(*) OVER p",
          "BOOL_OR(id = 700) OVER w",
          "AVG(v) OVER (w ROWS BETWEEN 5 PRECEDING AND 2 FOLLOWING)",
          "SUM(v) OVER (w ROWS BETWEEN 3 FOLLOWING AND 9 FOLLOWING)",
          "COUNT(DISTINCT v) OVER (w ROWS BETWEEN 9 PRECEDING AND 2 PRECEDING)",
          "LAST_VALUE(v) IGNORE NULLS OVER (w ROWS 1 PRECEDING)",
          "LAST_VALUE(rare) IGNORE NULLS OVER (w ROWS UNBOUNDED PRECEDING)",
          "LAST_VALUE(rare) IGNORE NULLS OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND 3 PRECEDING)",
          "LAST_VALUE(rare) IGNORE NULLS OVER w",
          "LAST_VALUE(s) OVER (w ROWS BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING)",
          "FIRST_VALUE(rare) IGNORE NULLS OVER (w ROWS BETWEEN 2 PRECEDING AND UNBOUNDED FOLLOWING)",
          "FIRST_VALUE(rare) IGNORE NULLS OVER w",
          "FIRST_VALUE(id) OVER w",
          "LAG(rare, 2) IGNORE NULLS OVER w",
          "LEAD(rare) IGNORE NULLS OVER w",
          "NTILE(7) OVER w",
          "NTILE(1000) OVER w",
          "PERCENT_RANK() OVER w",
          "CUME_DIST() OVER w",
          "DENSE_RANK() OVER w");

  @TempDir Path directory;

  private JobResult assertSameRowsAsOneTask(String query, long seed) {
    JobResult job =
        LocalJobRunner.runScript(TABLES + query, directory, PlanConfiguration.SKEW_SPLITS, seed);
    JobResult expectedJob = LocalJobRunner.runScript(TABLES + query, directory);
    assertThat(expectedJob.listNodes(KindCase.RANGE_INDEX)).isEmpty();
    assertThat(HashMultiset.create(job.getRows()))
        .as(query)
        .isEqualTo(HashMultiset.create(expectedJob.getRows()));
    return job;
  }

  static IntStream generateSeeds() {
    return IntStream.range(0, 2 * CALLS.size());
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void givesSameRowsAsOneTask(int seed) {
    Random random = new Random(seed);
    List<String> calls = new ArrayList<>(List.of(CALLS.get(seed % CALLS.size())));
    random.ints(seed / CALLS.size() * 3L, 0, CALLS.size()).mapToObj(CALLS::get).forEach(calls::add);
    String partition = random.nextInt(3) == 0 ? "" : "PARTITION BY k";
    String order = List.of("t", "t DESC NULLS FIRST, s", "id").get(random.nextInt(3));
    String query =
        "SELECT id, %s FROM events WINDOW p AS (%s), w AS (%s ORDER BY %s)"
            .formatted(String.join(", ", calls), partition, partition, order);

    assertThat(assertSameRowsAsOneTask(query, seed).listNodes(KindCase.RANGE_INDEX))
        .as(query)
        .isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT SUM(extreme) OVER () FROM events",
        "SELECT SUM(extreme) OVER (ORDER BY id) FROM events",
        "SELECT SUM(extreme) OVER (ORDER BY id ROWS 3 PRECEDING) FROM events",
        "SELECT LAG(v, 2) OVER (PARTITION BY k ORDER BY v), ROW_NUMBER() OVER (ORDER BY k) FROM events",
        "SELECT LAG(v) OVER (ORDER BY t) FROM events WHERE t + v > 1000"
      })
  void dividesCancellingSumsEqualRowsAndEmptyInput(String query) {
    assertThat(assertSameRowsAsOneTask(query, 0).listNodes(KindCase.RANGE_INDEX)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"NTH_VALUE(v, 2)", "LAG(id, v)", "LEAD(id, 101)"})
  void keepsPartitionWholeForCallThatMayReadAnyRow(String call) {
    String query = "SELECT id, %s OVER (PARTITION BY k ORDER BY t) FROM events".formatted(call);

    assertThat(assertSameRowsAsOneTask(query, 0).listNodes(KindCase.RANGE_INDEX)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SUM((1 - id % 2 * 2) * 1e308)",
        "AVG(CAST(SIGN(id) * extreme AS DECIMAL(19, 0)) * 20000000000000)"
      })
  void reportsNoOverflowIfEveryFrameIsInRange(String call) {
    assertSameRowsAsOneTask(
        "SELECT %s OVER (ORDER BY id ROWS 1 PRECEDING) FROM events".formatted(call), 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SUM(CAST(d AS DOUBLE) / 3) OVER ()",
        "AVG(v) OVER (PARTITION BY k), COUNT(DISTINCT s) OVER (PARTITION BY k)",
        "STDDEV(id) OVER (PARTITION BY k), RANK() OVER (PARTITION BY k ORDER BY t)"
      })
  void joinsAggregatesOfWholePartitions(String calls) {
    JobResult job = assertSameRowsAsOneTask("SELECT id, %s FROM events".formatted(calls), 0);

    assertThat(job.listNodes(KindCase.JOIN)).isNotEmpty();
  }

  @Test
  void addsOneStageForHotPartitions() {
    String query = "SELECT id, %s OVER (PARTITION BY k ORDER BY id) FROM events";
    JobResult unsplitJob = assertSameRowsAsOneTask(query.formatted("NTH_VALUE(v, 2)"), 0);

    assertThat(assertSameRowsAsOneTask(query.formatted("RANK()"), 0).stages())
        .hasSize(unsplitJob.stages().size() + 1);
  }

  @Test
  void ignoresHotPartitionsOfShuffleByOtherKeys() {
    assertSameRowsAsOneTask(
        """
        CREATE VIEW joined AS SELECT e.k, e.n, numbers.id
        FROM (SELECT id, k, DENSE_RANK() OVER (PARTITION BY k ORDER BY t) AS n FROM events) e
        JOIN numbers ON e.id = numbers.id;
        SELECT k, DENSE_RANK() OVER (PARTITION BY k ORDER BY id) FROM joined
        UNION ALL SELECT k, DENSE_RANK() OVER (PARTITION BY k ORDER BY n) FROM joined
        UNION ALL SELECT k, ROW_NUMBER() OVER (PARTITION BY n ORDER BY id) FROM joined
        """,
        0);
  }

  @Test
  void dividesRowsThatExceedMemory() {
    String script =
        """
        SET 'batch.skew.min-rows' = '10000';
        CREATE TABLE numbers (id BIGINT) WITH ('connector' = 'range', 'end' = '200000');
        SELECT COUNT(*) FROM (
          SELECT id, LAG(id, 70, id - 70) OVER w AS previous, SUM(id) OVER w AS total
          FROM numbers WINDOW w AS (ORDER BY id))
        WHERE previous = id - 70 AND 2 * total = id * (id + 1)
        """;
    JobResult job = LocalJobRunner.runScript(script, directory, PlanConfiguration.LOW_MEMORY, 0);

    assertThat(job.listNodes(KindCase.RANGE_INDEX)).hasSize(1);
    assertThat(job.getRows()).containsExactly(List.of(200_000L));
  }
}
