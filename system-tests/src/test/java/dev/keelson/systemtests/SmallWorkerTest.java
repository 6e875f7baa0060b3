package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shuffles whose indexes or write buffers together exceed a small worker's memory. */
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
}
