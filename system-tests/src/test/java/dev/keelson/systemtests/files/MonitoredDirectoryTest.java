package dev.keelson.systemtests.files;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class MonitoredDirectoryTest {
  private static final int FILE_COUNT = 500;
  private static final String SINK =
      "CREATE TABLE fees (id INT, fee DECIMAL(10, 2)) WITH ('connector' = 'delta', 'path' = '${directory}/fees');";
  private static final String STREAM_SCRIPT =
      """
      SET 'execution.checkpointing.interval' = '200 ms';
      CREATE TABLE events (id INT, fee DECIMAL(10, 2)) WITH ('connector' = 'filesystem', 'path' = '${directory}/events',
        'format' = 'json', 'source.monitor-interval' = '50 ms', 'source.on-repeated-text' = '%s');
      INSERT INTO fees SELECT * FROM events;
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void stopsAtCopyAndResumesFromPositionsInStorage() throws Exception {
    try (ProcessCluster cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(1, 1).withWorkerSize(2, MemorySize.parse("768m")),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of())) {
      KeelsonClient client = cluster.getClient();
      Files.createDirectory(directory.resolve("events"));
      for (int id = 0; id < FILE_COUNT; id++) {
        writeEvent(id + ".json", id);
      }
      String jobId = client.submitJob(createRequest(STREAM_SCRIPT.formatted("fail")));
      waitUntil(
          "the files are read", () -> client.getJob(jobId).stream().eventCount() == FILE_COUNT);
      assertThat(client.getJob(jobId).stream().stateBytes()).isPositive();

      writeEvent("copy.json", 0);
      waitUntil("the job fails", () -> client.getJob(jobId).state() == JobState.FAILED);
      assertThat(client.getJob(jobId).error().message())
          .contains("copy.json repeats text that was read from 0.json");
      assertThat(client.getJob(jobId).warnings())
          .singleElement()
          .asString()
          .contains("Column fee", "rounded");

      writeEvent("new.json", FILE_COUNT);
      String resumedJobId =
          client.submitJob(createRequest(STREAM_SCRIPT.formatted("skip")).withResumeJobId(jobId));
      waitUntil(
          "the new file is read",
          () -> client.getJob(resumedJobId).stream().eventCount() > FILE_COUNT);
      client.stopJob(resumedJobId);
      assertThat(client.waitForJob(resumedJobId, _ -> {}).state()).isEqualTo(JobState.STOPPED);
      assertThat(
              cluster
                  .getRunner()
                  .runQuery(createRequest("SELECT COUNT(*), COUNT(DISTINCT id) FROM fees")))
          .containsExactly(List.of("501", "501"));
    }
  }

  private SubmitJobRequest createRequest(String script) {
    return SubmitJobRequest.forScript(SINK + script)
        .withOptions(Map.of("directory", directory.toString()));
  }

  private void writeEvent(String name, int id) throws IOException {
    Files.move(
        Files.writeString(
            directory.resolve("event.tmp"), "{\"id\": %d, \"fee\": 0.005}\n".formatted(id)),
        directory.resolve("events").resolve(name));
  }
}
