package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.DuckDbOracle;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Jobs whose shuffle buffers or Parquet pages are large beside a small worker's memory. */
@Timeout(240)
class SmallWorkerTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @ParameterizedTest(name = "{0} slots in {1}, {2} partitions")
  @CsvSource({"4, 160m, 16000, 40000000", "64, 1500m, 2000, 40000000"})
  void shufflesWithoutFailedAttempt(int slotCount, String memory, int partitionCount, int rowCount)
      throws IOException {
    try (ProcessCluster cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(1, 2).withWorkerSize(slotCount, MemorySize.parse(memory)),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of())) {
      String script =
          """
          SET 'batch.shuffle.partitions' = '%d';
          CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '%d');
          SELECT SUM(n) FROM (SELECT id * 7, COUNT(*) AS n FROM numbers GROUP BY 1) t
          """
              .formatted(partitionCount, rowCount);

      assertThat(cluster.getRunner().runQuery(script))
          .containsExactly(List.of(String.valueOf(rowCount)));
      assertThat(cluster.getClient().listJobs())
          .allMatch(job -> job.tasks().failedAttemptCount() == 0);
    }
  }

  /** The first file has a page of 61 MB, and the last a dictionary of 1 MB for each column. */
  @ParameterizedTest(name = "{1} columns of {2} bytes in {0}")
  @CsvSource({
    "500m, 1, 2048, 30000",
    "512m, 1, 2048, 30000",
    "230m, 1, 900, 30000",
    "200m, 20, 30, 150000"
  })
  void copiesParquetStrings(String memory, int columnCount, int valueLength, int rowCount)
      throws IOException, SQLException {
    Path file = directory.resolve("input.parquet");
    String columns =
        IntStream.range(0, columnCount)
            .mapToObj(
                index ->
                    "lpad((range %% 30000)::VARCHAR, %d, '0') AS c%d".formatted(valueLength, index))
            .collect(Collectors.joining(", "));
    try (DuckDbOracle duckDb = new DuckDbOracle(directory.resolve("duckdb"))) {
      duckDb.execute(
          "COPY (SELECT %s FROM range(%d)) TO '%s' (DICTIONARY_SIZE_LIMIT %d)"
              .formatted(columns, rowCount, file, rowCount / 4));
    }
    try (ProcessCluster cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(1, 1).withWorkerSize(1, MemorySize.parse(memory)),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of())) {
      String copy =
          "CREATE TABLE copied WITH ('connector' = 'delta', 'path' = '%s')"
              .formatted(directory.resolve("copy"));
      String script =
          """
          CREATE TABLE original WITH ('connector' = 'filesystem', 'format' = 'parquet', 'path' = '%s');
          %s AS SELECT * FROM original
          """
              .formatted(file, copy);
      cluster.getRunner().runJob(SubmitJobRequest.forScript(script));

      assertThat(cluster.getRunner().runQuery(copy + "; SELECT SUM(CHAR_LENGTH(c0)) FROM copied"))
          .containsExactly(List.of(String.valueOf(rowCount * valueLength)));
      assertThat(cluster.getClient().listJobs())
          .allMatch(job -> job.tasks().failedAttemptCount() == 0);
    }
  }
}
