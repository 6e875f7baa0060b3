package dev.keelson.planner.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalJobRunner.JobResult;
import dev.keelson.planner.PlanSettings;
import dev.keelson.protocol.plan.PlanNode.KindCase;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares deduplications by fingerprints with DuckDB. The share of duplicates, the ranges, the
 * NULLs and the string lengths change within the table, and copies differ in their other columns.
 */
final class FingerprintFuzzTest {
  private static final List<String> INPUTS =
      List.of(
          "t",
          "(SELECT * FROM t WHERE id % 3 <> 1 UNION ALL SELECT * FROM t WHERE id % 50 = 0)",
          "(SELECT t.* FROM t JOIN (VALUES (0), (1), (1), (2), (3)) v (r) ON id % 4 = r)");

  private static final List<String> KEYS = List.of("k", "k", "label", "k, amount", "k / 2");

  private static final List<String> CONSUMERS =
      List.of(
          "SELECT id, k, g, LAG(label) OVER (PARTITION BY g ORDER BY id, k) FROM u WHERE g <> 0",
          "SELECT g, divisor, SUM(amount) OVER (PARTITION BY g) FROM u",
          "SELECT g, COUNT(*) OVER (PARTITION BY g % 100, label) FROM u",
          "SELECT * FROM u WHERE g = 0 OR label = 'label-3'",
          "SELECT COUNT(*) FROM u",
          "SELECT r, COUNT(*), COUNT(DISTINCT label), SUM(id) FROM u GROUP BY r",
          "SELECT g, COUNT(*), MIN(label), SUM(amount) FROM u GROUP BY g",
          "SELECT id, g FROM u QUALIFY RANK() OVER (PARTITION BY g ORDER BY id DESC) = 1",
          "SELECT u.id, u.label, t.k FROM u LEFT JOIN t ON u.g = t.id",
          "SELECT a.id, b.id FROM u a JOIN u b ON a.g = b.id",
          "SELECT id FROM u ORDER BY id DESC LIMIT 10");

  @TempDir Path parentDirectory;

  @TestFactory
  Stream<DynamicTest> givesRowsOfDuckDb() {
    return FuzzRuns.createTests(
        12,
        parentDirectory,
        (random, directory, description) -> {
          try (DuckDbOracle duckDb = new DuckDbOracle(directory)) {
            ExpressionFuzzer choices = new ExpressionFuzzer(random);
            String table = generateTable(random);
            String view =
                "CREATE VIEW u AS SELECT *, %s() OVER (PARTITION BY %s ORDER BY id %s) AS r FROM %s q QUALIFY r = 1;"
                    .formatted(
                        choices.chooseText("ROW_NUMBER", "ROW_NUMBER", "RANK", "DENSE_RANK"),
                        choices.chooseElement(KEYS),
                        choices.chooseText("", "DESC"),
                        choices.chooseElement(INPUTS));
            List<String> queries = new ArrayList<>(CONSUMERS);
            Collections.shuffle(queries, random);
            queries = queries.subList(0, 1 + random.nextInt(3));
            PlanSettings settings = generateSettings(random);
            description.append(List.of(table, view, queries, settings));
            duckDb.execute(table);
            duckDb.exportTables();
            duckDb.execute(view);

            JobResult job =
                LocalJobRunner.runScript(
                    duckDb.getDeclarations() + view + String.join(";\n", queries),
                    directory,
                    settings,
                    random.nextLong());

            description.append(job.describeStages());
            // The rule does not apply after a join that is shuffled, or runs in a single task.
            assertThat(view.contains("JOIN") || !job.listNodes(KindCase.SUBTRACT).isEmpty())
                .isTrue();
            for (int index = 0; index < queries.size(); index++) {
              FuzzRuns.assertSameRows(
                  queries.get(index),
                  job.results().getOrDefault(index, List.of()),
                  duckDb.queryRows(queries.get(index)));
            }
          }
        });
  }

  private static String generateTable(Random random) {
    int rowCount = FuzzRuns.drawLogUniform(random, 200, 20_000);
    return """
    CREATE TABLE t AS SELECT id,
      CASE WHEN id %% %d = 0 THEN NULL WHEN id < %d THEN id - (id %% 50) / 49
           WHEN id < %d THEN id %% (%d / 10) ELSE id * 1000003 * 7919 END AS k,
      CASE WHEN id > %d AND id %% 2 = 0 THEN %d WHEN id %% 89 = 0 THEN NULL ELSE id * 31 %% %d END AS g,
      CASE WHEN id < %d THEN 'label-' || (id %% 7) WHEN id %% 13 = 0 THEN NULL
           ELSE REPEAT('x', CAST(id %% 40 AS INT)) || (id / 2) END AS label,
      CAST(CASE WHEN id %% 5 > 0 THEN id / 100 * 1.25 END AS DECIMAL(30, 2)) AS amount,
      CAST(id %% 3 AS DOUBLE) AS divisor
    FROM RANGE(%d) ids (id)\
    """
        .formatted(
            FuzzRuns.drawLogUniform(random, 3, 100_000),
            random.nextInt(rowCount),
            random.nextInt(rowCount),
            rowCount,
            random.nextInt(2 * rowCount),
            random.nextInt(2),
            rowCount / 8,
            random.nextInt(rowCount),
            rowCount);
  }

  private static PlanSettings generateSettings(Random random) {
    ExpressionFuzzer choices = new ExpressionFuzzer(random);
    Map<String, String> options = new TreeMap<>();
    options.put("batch.deduplication.fingerprints", "always");
    options.put("batch.shuffle.partitions", choices.chooseText("", "1", "2", "7"));
    options.put("batch.skew.min-rows", choices.chooseText("", "1"));
    options.put("batch.scan.max-task-rows", choices.chooseText("", "1"));
    options.values().removeIf(String::isEmpty);
    int workerCount = choices.chooseElement(List.of(1, 2, 4, 40));
    return new PlanSettings(
        options,
        new ClusterShape(
            workerCount, workerCount, choices.chooseElement(List.of(2L, 16L, 256L)) << 20),
        random.nextBoolean(),
        random.nextBoolean()
            ? OptionalDouble.empty()
            : OptionalDouble.of(choices.chooseElement(List.of(0.0, 3.5, 6.0))));
  }
}
