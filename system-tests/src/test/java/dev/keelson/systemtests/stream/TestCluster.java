package dev.keelson.systemtests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.StreamStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.KeelsonCommand;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.Conditions;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A cluster of real processes, with the client calls and random faults that the scenarios of this
 * package share.
 */
final class TestCluster implements AutoCloseable {
  record CommandResult(int exitStatus, String output, String errorOutput) {
    String getOutput() {
      assertThat(exitStatus).as(errorOutput).isZero();
      return output.strip();
    }
  }

  private final Path directory;
  private final ProcessCluster processes;

  TestCluster(Path directory) throws IOException {
    this.directory = directory;
    processes =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(3, 2).withWorkerSize(4, MemorySize.parse("768m")),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of());
  }

  Path getDirectory() {
    return directory;
  }

  ProcessCluster getProcesses() {
    return processes;
  }

  KeelsonClient getClient() {
    return processes.getClient();
  }

  JobStatus runJob(String script) {
    return processes.getRunner().runJob(SubmitJobRequest.forScript(script));
  }

  /** Returns the sorted rows of the query that ends {@code script}. */
  List<String> runQuery(String script) {
    return processes.getRunner().runQuery(script).stream()
        .map(row -> String.join(",", row))
        .sorted()
        .toList();
  }

  /** Executes {@code keelson run}. */
  CommandResult runCommand(String script, String... options) throws IOException {
    Path path = Files.writeString(Files.createTempFile(directory, "job", ".sql"), script);
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitStatus =
        KeelsonCommand.execute(
            new PrintWriter(output),
            new PrintWriter(errorOutput),
            Stream.concat(
                    Stream.of(
                        "run",
                        path.toString(),
                        "--cluster",
                        directory.resolve("cluster").toString()),
                    Stream.of(options))
                .toArray(String[]::new));
    return new CommandResult(exitStatus, output.toString(), errorOutput.toString());
  }

  /** Waits until {@code condition} holds, and fails at once if the stream job has failed. */
  void waitUntil(String jobId, String description, Predicate<StreamStatus> condition)
      throws InterruptedException {
    Conditions.waitUntil(
        description,
        () -> {
          JobStatus job = getClient().getJob(jobId);
          assertThat(job.error()).isNull();
          return job.stream() != null && condition.test(job.stream());
        });
  }

  /**
   * Calls {@code action}, and meanwhile kills and restarts the leader or a worker after a random
   * delay.
   */
  <T> T callWithFault(Random random, Callable<T> action) throws Exception {
    String nodeId =
        random.nextInt(3) == 0 ? processes.getLeaderId() : "worker-" + (1 + random.nextInt(2));
    FutureTask<T> result = new FutureTask<>(action);
    Thread.ofPlatform().start(result);
    Thread.sleep(random.nextInt(600));
    processes.killNodes(List.of(nodeId));
    processes.restoreAllNodes();
    return result.get();
  }

  /** Rotates encryption.key as the manual says, and then deletes the previous key. */
  void rotateEncryptionKey() throws IOException, InterruptedException {
    Path root = directory.resolve("cluster");
    Path previousKeys = root.resolve("credentials/previous-encryption.keys");
    List<String> nodeIds =
        processes.getLocalCluster().getDefinition().nodes().stream()
            .map(node -> node.id())
            .toList();
    processes.killNodes(nodeIds);
    Files.move(root.resolve("credentials/encryption.key"), previousKeys);
    PrintWriter output = new PrintWriter(new StringWriter());
    assertThat(
            KeelsonCommand.execute(
                output, output, "credentials", root.resolve("credentials").toString()))
        .isZero();
    MoreFiles.deleteDirectoryContents(
        root.resolve("storage/key-digests"), RecursiveDeleteOption.ALLOW_INSECURE);
    processes.restoreAllNodes();
    Conditions.waitUntil(
        "the leader has encrypted the catalog again",
        () ->
            nodeIds.stream()
                .anyMatch(id -> readLog(id).contains("under the current encryption.key")));
    processes.killNodes(nodeIds);
    Files.delete(previousKeys);
    processes.restoreAllNodes();
  }

  private String readLog(String nodeId) {
    try {
      return Files.readString(processes.getLocalCluster().getProcess(nodeId).getLogFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void waitUntilIdle() throws InterruptedException {
    Conditions.waitUntil(
        "all jobs have ended",
        () -> getClient().listJobs().stream().allMatch(job -> job.state().isTerminal()));
  }

  void waitForRows(String query, String... expectedRows) throws InterruptedException {
    Conditions.waitUntil(
        query + " gives " + List.of(expectedRows),
        () -> runQuery(query).equals(List.of(expectedRows)));
  }

  @Override
  public void close() throws IOException {
    processes.close();
  }
}
