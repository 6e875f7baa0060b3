package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each operator gets more bytes than a worker has memory: in large values, or under one key. */
@Timeout(300)
class LargeValueTest {
  /** {@code documents} has 400 values of 1 MiB, each of which starts with 1000 plus its id. */
  private static final String TABLES =
      """
      CREATE TABLE ids WITH ('connector' = 'range', 'end' = '400');
      CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '12000000');
      CREATE VIEW documents AS
      SELECT id, id / 1000 AS same_key, REPEAT(CAST(1000 + id AS VARCHAR) || MD5(CAST(id AS VARCHAR)) || '%s', 4096) AS body FROM ids;
      """
          .formatted("x".repeat(220));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static ProcessCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(1, 2).withWorkerSize(2, MemorySize.parse("330m")),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          group keys; 400; SELECT COUNT(*) FROM (SELECT body FROM documents GROUP BY body HAVING MIN(id) >= 0)
          distinct values of one group; 400; SELECT COUNT(DISTINCT body) FROM documents GROUP BY same_key
          extremum per group; 400; SELECT COUNT(DISTINCT LEFT(m, 4)) FROM (SELECT MAX(body) AS m FROM documents GROUP BY id)
          ordered aggregate of one group; 1000; SELECT LEFT(MODE(body), 4) FROM documents
          join keys; 400; SELECT COUNT(*) FROM documents a FULL JOIN documents b ON a.body = b.body
          one join key; 1200; SELECT COUNT(*) FROM documents a JOIN (SELECT id, id / 1000 AS k FROM ids WHERE id < 3) b ON a.same_key = b.k AND LEFT(a.body, CAST(b.id AS INTEGER) + 1) <> ''
          one value in many joined rows; 1000; SELECT MAX(LEFT(body, 4)) FROM (SELECT body, ROW_NUMBER() OVER (PARTITION BY i.id ORDER BY body) AS n FROM documents d JOIN ids i ON d.id = i.id / 1000) WHERE n = 1
          sort keys; 1398; SELECT LEFT(body, 4) FROM (SELECT body FROM documents ORDER BY body LIMIT 1 OFFSET 398)
          deduplication; 400; SELECT COUNT(*) FROM (SELECT ROW_NUMBER() OVER (PARTITION BY body ORDER BY id) AS n FROM documents) WHERE n = 1
          one window partition; 399; SELECT COUNT(*) FROM (SELECT body, LAG(body) OVER (PARTITION BY same_key ORDER BY id) AS previous FROM documents) WHERE previous < body
          one value in many window rows; 4000; SELECT COUNT(*) FROM (SELECT id, FIRST_VALUE(CASE WHEN id = 0 THEN REPEAT('x', 1000000) END) OVER (ORDER BY id) AS f FROM numbers WHERE id < 4000) WHERE LEFT(f, CAST(id AS INTEGER) + 1) <> ''
          growing window results; 8000; SELECT MAX(CARDINALITY(a)) FROM (SELECT ARRAY_AGG(MD5(CAST(id AS VARCHAR))) OVER (ORDER BY id ROWS 7999 PRECEDING) AS a FROM numbers WHERE id < 8000)
          sliding extremum of large values; 400; SELECT COUNT(*) FROM (SELECT body, MAX(body) OVER (ORDER BY id ROWS 2 PRECEDING) AS m FROM documents) WHERE m = body
          extremum queue of one partition; 12000000; SELECT COUNT(*) FROM (SELECT id, MIN(id) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS m FROM numbers) WHERE m = id
          """)
  void runsWithoutFailedAttempt(String description, String expectedValue, String query) {
    assertThat(cluster.getRunner().runQuery(SubmitJobRequest.forScript(TABLES + query)))
        .as(description)
        .containsExactly(List.of(expectedValue));
    assertThat(cluster.getClient().listJobs())
        .allMatch(job -> job.tasks().failedAttemptCount() == 0);
  }
}
