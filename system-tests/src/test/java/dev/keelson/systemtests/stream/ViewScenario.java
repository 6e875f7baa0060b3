package dev.keelson.systemtests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import dev.keelson.api.client.JobStatus;
import dev.keelson.systemtests.harness.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Compares materialized views and a stream job over random Delta histories with their queries as
 * batch jobs.
 */
final class ViewScenario {
  private static final String TOTALS =
      "SELECT k, COUNT(*) AS n, SUM(v) AS total, MAX(v) AS largest FROM a GROUP BY k";

  private static final Map<String, String> QUERIES_BY_NAME =
      ImmutableMap.of(
          "totals", TOTALS,
          "duplicates", "SELECT a.s, b.v FROM a LEFT JOIN b ON a.id = b.id WHERE a.v > 1",
          "ranking", "SELECT * FROM totals ORDER BY total DESC, k LIMIT 2");

  private static final String CONTINUOUS_QUERY =
      "SELECT COUNT(*) AS n, COUNT(DISTINCT v) AS d, SUM(id) AS total FROM b";

  private final TestCluster cluster;
  private final Random random;
  private final String schemaName;
  private final DeltaHistory first;
  private final DeltaHistory second;

  ViewScenario(TestCluster cluster, long seed) {
    this.cluster = cluster;
    random = new Random(seed);
    schemaName = "views" + seed;
    cluster.runJob("CREATE SCHEMA " + schemaName);
    first = new DeltaHistory(cluster, random, schemaName + ".a", seed % 2 == 0);
    second = new DeltaHistory(cluster, random, schemaName + ".b", seed % 2 != 0);
  }

  void runRounds(int roundCount) throws Exception {
    QUERIES_BY_NAME.forEach(
        (name, query) -> runJob("CREATE MATERIALIZED VIEW %s AS %s".formatted(name, query)));
    runJob(
        "SET 'parallelism.default' = '2'; CREATE MATERIALIZED VIEW continuous WITH ('freshness' = '400 ms') AS "
            + CONTINUOUS_QUERY);
    List<List<String>> versions = new ArrayList<>(List.of(runQuery(CONTINUOUS_QUERY)));
    for (int round = 0; round < roundCount; round++) {
      List<String> totalsBefore = runQuery("SELECT * FROM totals");
      for (int commit = 0; commit < 3; commit++) {
        first.commitRandomChange();
        second.commitRandomChange();
        versions.add(runQuery(CONTINUOUS_QUERY));
        readContinuousView(versions);
      }
      assertThat(runQuery("SELECT * FROM totals"))
          .as("a view before its refresh")
          .isEqualTo(totalsBefore);
      String faultyName =
          List.copyOf(QUERIES_BY_NAME.keySet()).get(random.nextInt(QUERIES_BY_NAME.size()));
      for (Map.Entry<String, String> view : QUERIES_BY_NAME.entrySet()) {
        String refresh =
            "SET 'parallelism.default' = '%d'; REFRESH MATERIALIZED VIEW %s"
                .formatted(1 + random.nextInt(3), view.getKey());
        var _ =
            round % 2 == 1 && view.getKey().equals(faultyName)
                ? cluster.callWithFault(random, () -> runJob(refresh))
                : runJob(refresh);
        assertThat(runQuery("SELECT * FROM " + view.getKey()))
            .as("%s.%s in round %d", schemaName, view.getKey(), round)
            .isEqualTo(runQuery(view.getValue()));
      }
      Conditions.waitUntil(
          "the continuous view has caught up",
          () -> readContinuousView(versions).equals(versions.getLast()));
    }
    cluster.runJob("DROP SCHEMA %s CASCADE".formatted(schemaName));
    cluster.waitUntilIdle();
  }

  /** Checks that the view shows one of {@code versions}, and removes the earlier ones. */
  private List<String> readContinuousView(List<List<String>> versions) {
    List<String> rows = runQuery("SELECT * FROM continuous");
    assertThat(versions).contains(rows);
    versions.subList(0, versions.indexOf(rows)).clear();
    return rows;
  }

  private JobStatus runJob(String script) {
    return cluster.runJob("USE %s; %s".formatted(schemaName, script));
  }

  private List<String> runQuery(String query) {
    return cluster.runQuery("USE %s; %s".formatted(schemaName, query));
  }
}
