package dev.keelson.planner.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.stage.StagePlanner;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Mutates valid scripts. Each result must be planned, or refused as the user's error. */
class ScriptFuzzTest {
  private static final int ITERATION_COUNT = Integer.getInteger("keelson.fuzz.iterations", 1000);
  private static final long SEED = Long.getLong("keelson.fuzz.seed", 1);
  private static final Pattern TOKEN = Pattern.compile("'[^']*'|\\w+|\\S");
  private static final List<String> ODD_TOKENS =
      List.of(
          "'",
          "\"",
          "`",
          "/*",
          "--",
          "''",
          "'${'",
          "'${env:}'",
          "'${absent}'",
          "\0",
          "\uD800",
          "NULL",
          "*",
          "?",
          "-1",
          "0",
          "2147483648",
          "1e999",
          "9".repeat(50),
          "'0 s'",
          "'99999999999999999999 d'");
  private static final List<String> SCRIPTS =
      List.of(
          """
      SET 'batch.shuffle.partitions' = '3';
      SET 'batch.task.timeout' = '10 min';
      CREATE TABLE IF NOT EXISTS t (id INT NOT NULL, name VARCHAR(9), amount DECIMAL(10, 2), seen TIMESTAMP(3))
      WITH ('connector' = 'filesystem', 'path' = 'input', 'format' = 'csv', 'csv.field-delimiter' = ';');
      CREATE OR REPLACE TABLE sink PARTITIONED BY (name) WITH ('connector' = 'delta', 'path' = '${output}') AS
      SELECT name, SUM(amount) AS total FROM t WHERE seen > TIMESTAMP '2020-01-01 00:00:00' GROUP BY name
      """,
          """
      SET 'execution.checkpointing.interval' = '2 s';
      CREATE TABLE t (id INT, seen TIMESTAMP(3), WATERMARK FOR seen AS seen - INTERVAL '5' SECOND)
      WITH ('connector' = 'filesystem', 'path' = 'input', 'format' = 'json', 'source.monitor-interval' = '1 s');
      CREATE TABLE sink (id INT, row_count BIGINT, PRIMARY KEY (id) NOT ENFORCED) WITH ('connector' = 'delta', 'path' = 'sink');
      INSERT INTO sink (id, row_count) SELECT id, COUNT(*) FROM t GROUP BY id
      """,
          """
      CREATE VIEW v (id, name) AS VALUES (1, 'a'), (2, NULL);
      EXPLAIN SELECT a.id, CAST(b.id AS DECIMAL(5, 1)), ROW_NUMBER() OVER (PARTITION BY a.name ORDER BY b.id DESC)
      FROM v a LEFT JOIN v b ON a.id = b.id + 1 WHERE a.id IN (SELECT id FROM v) ORDER BY 1 LIMIT 5 OFFSET 1
      """,
          """
      WITH w AS (SELECT 1 AS id, DATE '2020-01-31' + INTERVAL '1' MONTH AS due)
      SELECT CASE WHEN id BETWEEN 1 AND 2 THEN SUBSTRING('abc' FROM 2 FOR 1) END, EXTRACT(YEAR FROM MAX(due))
      FROM w GROUP BY ROLLUP (id) HAVING COUNT(DISTINCT id) > 0 UNION ALL SELECT 'x' || 'y', ROUND(1.5, 0)
      """);

  @TempDir Path directory;

  @Test
  void plansOrRefusesEveryMutatedScript() throws IOException {
    Files.createFile(Files.createDirectory(directory.resolve("input")).resolve("_SUCCESS"));
    SCRIPTS.forEach(this::planScript);
    List<String> vocabulary =
        Stream.concat(SCRIPTS.stream().flatMap(ScriptFuzzTest::splitTokens), ODD_TOKENS.stream())
            .distinct()
            .toList();
    Random random = new Random(SEED);
    Map<String, String> scriptsByInternalError = new TreeMap<>();

    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      String script = mutateScript(SCRIPTS.get(iteration % SCRIPTS.size()), vocabulary, random);
      try {
        planScript(script);
      } catch (RuntimeException | AssertionError e) {
        if (!(e instanceof KeelsonException known)
            || known.getErrorCode() == ErrorCode.INTERNAL_ERROR) {
          scriptsByInternalError.putIfAbsent(e.toString(), script);
        }
      }
    }

    assertThat(scriptsByInternalError).isEmpty();
  }

  private static String mutateScript(String script, List<String> vocabulary, Random random) {
    List<String> tokens = new ArrayList<>(splitTokens(script).toList());
    for (int remainingCount = 1 + random.nextInt(2); remainingCount > 0; remainingCount--) {
      int index = random.nextInt(tokens.size());
      List<String> candidates = random.nextBoolean() ? vocabulary : ODD_TOKENS;
      String token = candidates.get(random.nextInt(candidates.size()));
      switch (random.nextInt(5)) {
        case 0 -> tokens.remove(index);
        case 1 -> tokens.add(index, token);
        case 2 -> Collections.swap(tokens, index, random.nextInt(tokens.size()));
        default -> tokens.set(index, token);
      }
    }
    return String.join(" ", tokens).replace("| |", "||").replace(" . ", ".");
  }

  private static Stream<String> splitTokens(String script) {
    return TOKEN.matcher(script).results().map(MatchResult::group);
  }

  private void planScript(String script) {
    JobPlan plan =
        ScriptPlanner.planScript(
            new ScriptRequest(
                "job",
                script,
                script.contains("${output}") ? Map.of("output", "sink") : Map.of(),
                directory.toString(),
                0),
            new ConnectorContext(
                new ObjectStores(Map.of()), ObjectUris.toUri(directory), Map.of()));
    if (!plan.hasStream()) {
      var _ =
          StagePlanner.planNextStep(
              plan.getBatchPlannerState(), List.of(), new ClusterShape(2, 4, 1 << 30));
    }
  }
}
