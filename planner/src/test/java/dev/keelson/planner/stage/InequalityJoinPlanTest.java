package dev.keelson.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalJobRunner.JobResult;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode.KindCase;
import dev.keelson.spi.read.ReaderWarnings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Joins that would take hours if they tested every pair, and the plans that avoid it. {@code
 * InequalityJoinFuzzTest} compares their rows with DuckDB.
 */
@Timeout(120)
class InequalityJoinPlanTest {
  private static final long ROW_COUNT = 300_000;

  /** Half of the rows have the key 0, and each other row has a key of its own. */
  private static final String TABLES =
      """
      CREATE TABLE numbers (id BIGINT) WITH ('connector' = 'range', 'end' = '%d');
      CREATE VIEW a AS SELECT id, id %% 2 * id AS k, 'a long common prefix ' || LPAD(CAST(id AS VARCHAR), 7, '0') AS s,
        TIMESTAMP '2026-01-01 00:00:00' + id * INTERVAL '1' SECOND AS t FROM numbers;
      CREATE VIEW b AS SELECT *, CASE WHEN id > 0 THEN id + 1 END AS id_end FROM a;
      """
          .formatted(ROW_COUNT);

  @TempDir Path directory;

  private JobResult assertCount(
      String from, long expectedCount, Map<String, String> options, long memoryBytes) {
    JobResult job =
        LocalJobRunner.runScript(
            TABLES + "SELECT COUNT(*) FROM " + from,
            options,
            directory,
            new ClusterShape(2, 4, memoryBytes),
            0);
    assertThat(job.getRows()).as(job::describeStages).containsExactly(List.of(expectedCount));
    assertThat(job.statistics()).allMatch(exchange -> exchange.getRowCount() <= 3 * ROW_COUNT);
    return job;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          a JOIN b ON a.id >= b.id AND (b.id_end IS NULL OR a.id < b.id_end)                       | 599999
          a FULL JOIN b ON ABS(a.id - 2 * b.id) < 1                                               | 450000
          a RIGHT JOIN b ON a.id + 2 > b.id + 10 AND b.id + 12 > a.id                             | 899979
          "a LEFT JOIN b ON a.s LIKE b.s || '%'" | 300000
          a JOIN b ON a.k = b.k AND TIMESTAMPDIFF(SECOND, a.t, b.t) BETWEEN 1 AND 2               | 149999
          a ASOF JOIN b ON a.k = b.k AND a.t > b.t                                                | 149999
          a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.id * 3 BETWEEN a.id AND a.id + 1)           | 100000
          """)
  void partitionsLargeJoinByRanges(String from, long expectedCount) {
    JobResult job =
        assertCount(
            from,
            expectedCount,
            Map.of("batch.join.broadcast.max-rows", "1000", "batch.skew.min-rows", "1000"),
            64 << 20);

    assertThat(job.listNodes(KindCase.JOIN)).anyMatch(node -> node.getJoin().getHasRangeKey());
  }

  @Test
  void indexesHotKeyThatExceedsMemory() {
    JobResult job =
        assertCount(
            "a JOIN b ON a.k = b.k AND a.id BETWEEN b.id + 1 AND b.id + 2",
            ROW_COUNT / 2 - 1,
            Map.of("batch.shuffle.partitions", "1"),
            6 << 20);

    assertThat(job.listNodes(KindCase.RANGE_INDEX)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"(x.id + y.id) % 9000 = 0, 1", "x.id < y.id, 0", "x.id - y.id BETWEEN 0 AND 3, 0"})
  void warnsOfJoinThatRejectsMostPairs(String condition, int expectedWarningCount) {
    ReaderWarnings warnings = new ReaderWarnings();
    String script =
        """
        CREATE TABLE numbers (id BIGINT) WITH ('connector' = 'range', 'end' = '7000');
        SELECT COUNT(*) FROM numbers x JOIN numbers y ON
        """;

    warnings.runTask(() -> LocalJobRunner.runScript(script + condition, directory));

    assertThat(warnings.listMessages()).hasSize(expectedWarningCount);
  }

  @Test
  void broadcastsSmallPreservedInput() {
    JobResult job =
        assertCount(
            "(SELECT * FROM b WHERE id < 9 LIMIT 9) b LEFT JOIN a ON a.id % 100000 * 2 + b.id = 4",
            15, Map.of("batch.join.broadcast.max-rows", "1000"), 64 << 20);

    assertThat(job.listNodes(KindCase.JOIN))
        .noneMatch(node -> node.getJoin().getType() == JoinNode.Type.LEFT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a, LATERAL (SELECT id FROM b WHERE b.k = a.k AND b.t < a.t ORDER BY b.t DESC LIMIT 2) l       | 299997
          (SELECT 1 FROM a JOIN b ON b.id > a.id QUALIFY RANK() OVER (PARTITION BY a.id ORDER BY b.id) = 1) | 299999
          a WHERE (SELECT MAX(b.id) FROM b WHERE b.k = a.k AND b.id < a.id) = id - 2                    | 149999
          a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.id % 7 = a.id % 7 AND b.t > a.t)                  | 7
          a JOIN b ON a.id = b.id_end OR (a.id IS NULL AND b.id_end IS NULL)                            | 299998
          a JOIN b ON a.id % 2 = b.id % 2 AND a.id IN (b.id, b.id + 2)                                  | 599998
          a LEFT JOIN b ON ARRAY_CONTAINS(ARRAY[a.id, a.id, a.id + 1], b.id_end)                        | 599998
          """)
  void avoidsPairsThatCannotAffectResult(String from, long expectedCount) {
    var _ = assertCount(from, expectedCount, Map.of(), 64 << 20);
  }
}
