package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.client.ClientSession;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.cli.cluster.NodeNetwork;
import dev.keelson.cli.cluster.NodeProcess;
import dev.keelson.cli.cluster.TemporaryCluster;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.cli.node.TrainedClasses;
import dev.keelson.columnar.VectorModule;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A temporary cluster of two workers whose nodes record the input of the AOT caches. */
final class TrainingCluster implements AutoCloseable {
  static final String RECORD_OPTION = "-XX:AOTMode=record";
  static final int SLOT_COUNT = 2;

  private static final int APPEND_COUNT = 600;

  /** This code loads classes from jars, so it is hot only in a process that has no cache. */
  private static final List<String> CLASS_LOADING_PREFIXES =
      List.of(
          "java.lang.classfile.",
          "java.lang.constant.",
          "java.util.jar.",
          "java.util.zip.Zip",
          "jdk.internal.classfile.",
          "jdk.internal.constant.",
          "jdk.internal.loader.",
          "jdk.internal.module.",
          "picocli.",
          "sun.net.www.");

  private final TemporaryCluster temporaryCluster;
  private final LocalCluster cluster;
  private final KeelsonClient client;

  TrainingCluster(int masterCount, MemorySize workerMemory) throws IOException {
    // The options in this variable override those of the command line, which disable logging.
    Map<String, String> environment =
        Map.of("_JAVA_OPTIONS", String.join(" ", createRecordingOptions()));
    temporaryCluster =
        new TemporaryCluster(
            ClusterSettings.create(masterCount, 2).withWorkerSize(SLOT_COUNT, workerMemory),
            new LocalCluster.LaunchOptions(environment, true, NodeNetwork.DIRECT));
    cluster = temporaryCluster.getCluster();
    client = cluster.createClient(KeelsonClient.DEFAULT_RETRY_TIMEOUT);
  }

  /** Each node writes its recording to its working directory when it exits. */
  private static List<String> createRecordingOptions() {
    List<String> options =
        new ArrayList<>(
            List.of(
                RECORD_OPTION,
                "-XX:AOTConfiguration=%p.recording",
                TrainedClasses.createLogOption("pid%p.recording.log"),
                "-D" + VectorModule.DISABLING_PROPERTY + "=true",
                // Nodes repeat each compilation of the training run, so only hot methods are
                // optimized.
                "-XX:Tier4InvocationThreshold=60000",
                "-XX:Tier4CompileThreshold=200000",
                "-XX:Tier4BackEdgeThreshold=1500000",
                "-XX:CompileCommand=quiet"));
    CLASS_LOADING_PREFIXES.forEach(
        prefix -> options.add("-XX:CompileCommand=exclude," + prefix + "*::*"));
    return options;
  }

  /** Returns the class initialization log of the node that wrote {@code recording}. */
  static Path getClassLog(Path recording) {
    return Path.of(recording + ".log");
  }

  Path getDirectory() {
    return cluster.getDirectory();
  }

  /** Makes the next leader run the log's code often, first as a follower and then as the leader. */
  void trainLog() {
    for (int appendIndex = 0; appendIndex < APPEND_COUNT; appendIndex++) {
      if (appendIndex == APPEND_COUNT / 2) {
        NodeProcess.killAll(List.of(cluster.getProcess(client.getCluster().getLeaderId())));
      }
      var _ = client.listJobs(); // Appends an empty entry to confirm the leadership.
    }
  }

  /** Writes tables of up to {@code rowCount} rows, and runs {@code readJobCount} jobs on them. */
  void runJobs(int rowCount, int readJobCount) throws IOException {
    Map<String, String> options =
        Map.of(
            "directory",
            getDirectory().resolve("tables-" + rowCount).toString(),
            "row_count",
            Integer.toString(rowCount));
    runScript("training-write.sql", options);
    for (int jobIndex = 0; jobIndex < readJobCount; jobIndex++) {
      runScript("training-read.sql", options);
    }
  }

  private void runScript(String scriptName, Map<String, String> options) throws IOException {
    String script =
        Resources.toString(Resources.getResource(TrainingCluster.class, scriptName), UTF_8);
    String jobId = client.submitJob(SubmitJobRequest.forScript(script).withOptions(options));
    ClientSession.requireSuccess(client.waitForJob(jobId, _ -> {}));
  }

  /** Stops the first worker and returns its recording. The other worker can still run jobs. */
  Path finishWorkerRecording() {
    return finishRecording(cluster.getDefinition().listWorkers().getFirst().id());
  }

  /** Stops the leader and returns its recording. */
  Path finishLeaderRecording() {
    return finishRecording(client.getCluster().getLeaderId());
  }

  private Path finishRecording(String nodeId) {
    NodeProcess node = cluster.getProcess(nodeId);
    ProcessHandle process = node.findProcess().orElseThrow();
    process.destroy();
    process.onExit().orTimeout(2, TimeUnit.MINUTES).join();
    return node.getLogFile().resolveSibling("pid" + process.pid() + ".recording");
  }

  @Override
  public void close() {
    client.close();
    temporaryCluster.close();
  }
}
