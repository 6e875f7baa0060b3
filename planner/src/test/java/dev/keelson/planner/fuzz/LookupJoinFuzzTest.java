package dev.keelson.planner.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalJobRunner.JobResult;
import dev.keelson.planner.PlanSettings;
import dev.keelson.protocol.plan.PlanNode.KindCase;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Compares lookup joins with DuckDB, on keys that are hot, missing, repeated and NULL. */
final class LookupJoinFuzzTest {
  // The view is stored by `k`, because the counts need all its rows before it can be joined.
  private static final String VIEWS =
      """
      CREATE VIEW v AS SELECT *, SUM(id) OVER (PARTITION BY k) AS total FROM t;
      CREATE VIEW counts AS SELECT c, label, COUNT(*) AS n FROM v WHERE total % 5 > 0 GROUP BY c, label;
      CREATE VIEW totals AS SELECT c, SUM(total) AS n FROM v WHERE c % 7 > 0 OR c IS NULL GROUP BY c;
      """;

  private static final List<String> JOINS =
      List.of(
          "SELECT v.*, n FROM v JOIN totals b ON v.c = b.c",
          "SELECT v.*, n FROM totals b RIGHT JOIN v ON v.c = b.c",
          "SELECT v.*, n FROM v LEFT JOIN totals b ON v.c IS NOT DISTINCT FROM b.c AND n % 3 <> id % 3",
          "SELECT v.*, n FROM v JOIN counts b ON v.c = b.c AND v.label = b.label",
          "SELECT v.*, n FROM v JOIN (SELECT * FROM counts WHERE label < 'label-2') b ON v.c = b.c WHERE id % 9 > 0",
          "SELECT v.*, 1 AS n FROM v WHERE c IN (SELECT c FROM counts WHERE n > 1)",
          "SELECT v.*, 1 AS n FROM v WHERE NOT EXISTS (SELECT 1 FROM counts b WHERE v.c = b.c AND n > 1)",
          "SELECT v.*, (SELECT n FROM totals b WHERE v.c = b.c) AS n FROM v");

  private static final List<String> CONSUMERS =
      List.of(
          "SELECT id, c, label, total, SUM(n) OVER (PARTITION BY k) FROM j",
          "SELECT j.id, j.n, j.label, v.id FROM j JOIN v ON j.k = v.k AND v.id % 4 = 0",
          "SELECT id, k, n FROM j UNION ALL SELECT id, k, total FROM v");

  @TempDir Path parentDirectory;

  @TestFactory
  Stream<DynamicTest> givesRowsOfDuckDb() {
    return FuzzRuns.createTests(
        16,
        parentDirectory,
        (random, directory, description) -> {
          ExpressionFuzzer choices = new ExpressionFuzzer(random);
          PlanSettings settings =
              new PlanSettings(
                  createOptions("always", choices.chooseText("2", "3", "7")),
                  new ClusterShape(4, 8, choices.chooseElement(List.of(2L, 256L)) << 20),
                  random.nextBoolean(),
                  random.nextBoolean() ? OptionalDouble.empty() : OptionalDouble.of(6));
          String join = choices.chooseElement(JOINS);
          String consumer = choices.chooseElement(CONSUMERS);
          description.append(List.of(join, consumer, settings));

          JobResult job = compareWithDuckDb(join, consumer, settings, random, directory);

          // Other sizes or another join order may give a plan without a stored probe input.
          boolean mayDiffer =
              settings.minDistortedMagnitude().isPresent() || consumer.contains("JOIN");
          assertThat(mayDiffer || hasLookup(job)).as(job::describeStages).isTrue();
        });
  }

  @Test
  void isTheDefaultOnlyIfTheViewWouldBeShuffledBack() throws SQLException {
    PlanSettings settings =
        new PlanSettings(
            createOptions("auto", "4"),
            new ClusterShape(4, 4, 256 << 20, 15e-9),
            false,
            OptionalDouble.empty());
    for (String key : List.of("k", "c")) {
      Path directory = parentDirectory.resolve(key);
      assertThat(directory.toFile().mkdir()).isTrue();
      String consumer = CONSUMERS.getFirst().replace("BY k", "BY " + key);

      JobResult job =
          compareWithDuckDb(JOINS.getFirst(), consumer, settings, new Random(1), directory);

      assertThat(hasLookup(job)).isEqualTo(key.equals("k"));
    }
  }

  @Test
  void relaysTheMatchesOfManyTasks() throws SQLException {
    PlanSettings settings =
        new PlanSettings(
            createOptions("always", "2001"),
            new ClusterShape(40, 40, 256 << 20),
            false,
            OptionalDouble.empty());

    JobResult job =
        compareWithDuckDb(
            JOINS.getFirst(), CONSUMERS.getFirst(), settings, new Random(4), parentDirectory);

    assertThat(hasLookup(job)).isTrue();
    assertThat(job.stages().getLast().getTasksList())
        .hasSize(2001)
        .flatMap(task -> task.getSlicesList())
        .allMatch(slice -> slice.getMapEnd() == slice.getMapStart() + 1);
  }

  private static boolean hasLookup(JobResult job) {
    return job.listNodes(KindCase.JOIN).stream().anyMatch(node -> node.getJoin().getIsLookup());
  }

  private static Map<String, String> createOptions(String mode, String partitionCount) {
    return Map.of(
        "batch.join.lookup", mode,
        "batch.shuffle.partitions", partitionCount,
        "batch.join.broadcast.max-rows", "0");
  }

  private static JobResult compareWithDuckDb(
      String join, String consumer, PlanSettings settings, Random random, Path directory)
      throws SQLException {
    int rowCount = FuzzRuns.drawLogUniform(random, 1000, 4000);
    try (DuckDbOracle duckDb = new DuckDbOracle(directory)) {
      duckDb.execute(
          """
          CREATE TABLE t AS SELECT id, CASE WHEN id %% 301 > 0 THEN id * 7 %% %d END AS k,
            CASE WHEN id %% 17 = 0 THEN NULL WHEN id < %d THEN id %% 2 ELSE id %% 90 * 1000003 END AS c,
            CASE WHEN id %% 23 > 0 THEN 'label-' || (id %% 3) || REPEAT('x', CAST(id / 2500 * 30 AS INT)) END AS label
          FROM RANGE(%d) ids (id)\
          """
              .formatted(rowCount / 3, random.nextInt(rowCount), rowCount));
      duckDb.exportTables();
      String views = VIEWS + "CREATE VIEW j AS " + join + ";";
      duckDb.execute(views);
      JobResult job =
          LocalJobRunner.runScript(
              duckDb.getDeclarations() + views + consumer, directory, settings, random.nextLong());
      FuzzRuns.assertSameRows(job.describeStages(), job.getRows(), duckDb.queryRows(consumer));
      return job;
    }
  }
}
