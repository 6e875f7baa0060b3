package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.io.Resources;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.client.ClientSession;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.cli.cluster.NodeNetwork;
import dev.keelson.cli.cluster.NodeProcess;
import dev.keelson.cli.cluster.TemporaryCluster;
import dev.keelson.cli.node.JvmCommands;
import dev.keelson.cli.node.JvmOptions;
import dev.keelson.cli.node.MemorySize;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * {@code keelson optimize}: records which classes and methods a master, a worker and a client use
 * in a training run, and stores them in the JDK's AOT caches. journal/jvm-settings.md has the
 * gains.
 */
@Command(
    name = "optimize",
    description =
        "Creates caches that shorten the start-up and warm-up of nodes and commands. Run it once per installation and JDK.")
public final class OptimizeCommand implements Callable<Integer> {
  private static final String CLIENT_ROLE = "client";
  private static final String RECORD_OPTION = "-XX:AOTMode=record";
  private static final MemorySize NODE_MEMORY = MemorySize.parse("1g");
  private static final MemorySize SMALL_WORKER_MEMORY = MemorySize.parse("300m");
  private static final int SLOT_COUNT = 2;
  private static final int TRAINING_APPEND_COUNT = 600;

  /** A cache is valid only with the same module options, so these are as in {@code bin/keelson}. */
  private static final List<String> CLIENT_OPTIONS =
      List.of("-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED");

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    for (String name :
        List.of(
            NodeStatus.MASTER_ROLE,
            NodeStatus.WORKER_ROLE,
            JvmOptions.SMALL_WORKER_CACHE_NAME,
            CLIENT_ROLE)) {
      Files.deleteIfExists(JvmCommands.getAotCacheFile(name));
    }
    runConcurrently(OptimizeCommand::createRegularCaches, OptimizeCommand::createSmallWorkerCache);
    spec.commandLine()
        .getErr()
        .println(
            "Created the AOT caches in "
                + JvmCommands.getAotCacheFile(CLIENT_ROLE).getParent()
                + ".");
    return 0;
  }

  private static void createRegularCaches() throws IOException {
    try (TemporaryCluster temporaryCluster = startRecordingCluster(3, NODE_MEMORY)) {
      LocalCluster cluster = temporaryCluster.getCluster();
      trainLog(cluster);
      NodeProcess leader = runTraining(cluster);
      Path clientRecording = cluster.getDirectory().resolve("client.recording");
      runJvm(
          CLIENT_OPTIONS,
          List.of(RECORD_OPTION, "-XX:AOTConfiguration=" + clientRecording),
          List.of("sql", "--cluster", cluster.getDirectory().toString(), "-c", "SELECT 1"));
      runConcurrently(
          () -> createCache(CLIENT_ROLE, CLIENT_OPTIONS, clientRecording),
          () ->
              createCache(
                  NodeStatus.MASTER_ROLE,
                  JvmOptions.createMasterOptions(NODE_MEMORY),
                  finishRecording(leader)),
          () -> createWorkerCache(NodeStatus.WORKER_ROLE, cluster, NODE_MEMORY));
    }
  }

  private static void createSmallWorkerCache() throws IOException {
    try (TemporaryCluster temporaryCluster = startRecordingCluster(1, SMALL_WORKER_MEMORY)) {
      runTraining(temporaryCluster.getCluster());
      createWorkerCache(
          JvmOptions.SMALL_WORKER_CACHE_NAME, temporaryCluster.getCluster(), SMALL_WORKER_MEMORY);
    }
  }

  private static TemporaryCluster startRecordingCluster(int masterCount, MemorySize workerMemory)
      throws IOException {
    // Each node writes its recording to its working directory when it exits.
    Map<String, String> environment =
        Map.of("JDK_JAVA_OPTIONS", RECORD_OPTION + " -XX:AOTConfiguration=%p.recording");
    return new TemporaryCluster(
        ClusterSettings.create(masterCount, 2).withWorkerSize(SLOT_COUNT, workerMemory),
        new LocalCluster.LaunchOptions(environment, true, NodeNetwork.DIRECT));
  }

  /** Makes the next leader run the log's code often, first as a follower and then as the leader. */
  private static void trainLog(LocalCluster cluster) throws IOException {
    try (KeelsonClient client = cluster.createClient(KeelsonClient.DEFAULT_RETRY_TIMEOUT)) {
      for (int appendIndex = 0; appendIndex < TRAINING_APPEND_COUNT; appendIndex++) {
        if (appendIndex == TRAINING_APPEND_COUNT / 2) {
          NodeProcess.killAll(List.of(cluster.getProcess(client.getCluster().getLeaderId())));
        }
        var _ = client.listJobs(); // Appends an empty entry to confirm the leadership.
      }
    }
  }

  /** Runs the training scripts and returns the leader's process. */
  private static NodeProcess runTraining(LocalCluster cluster) throws IOException {
    try (KeelsonClient client = cluster.createClient(KeelsonClient.DEFAULT_RETRY_TIMEOUT)) {
      runTrainingScript(client, "training-write.sql", cluster.getDirectory());
      runTrainingScript(client, "training-read.sql", cluster.getDirectory());
      return cluster.getProcess(client.getCluster().getLeaderId());
    }
  }

  private static void createWorkerCache(String name, LocalCluster cluster, MemorySize memory)
      throws IOException {
    NodeProcess worker = cluster.getProcess(cluster.getDefinition().listWorkers().getFirst().id());
    createCache(name, JvmOptions.createWorkerOptions(memory, SLOT_COUNT), finishRecording(worker));
  }

  private interface Step {
    void runStep() throws IOException;
  }

  /** Waits for all {@code steps}, also after one has failed. */
  private static void runConcurrently(Step... steps) throws IOException {
    List<Future<?>> results = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Step step : steps) {
        results.add(
            executor.submit(
                () -> {
                  step.runStep();
                  return null;
                }));
      }
    }
    for (Future<?> result : results) {
      if (result.state() == Future.State.FAILED) {
        Throwables.throwIfUnchecked(result.exceptionNow());
        throw new IOException(result.exceptionNow().getMessage(), result.exceptionNow());
      }
    }
  }

  private static void runTrainingScript(KeelsonClient client, String scriptName, Path directory)
      throws IOException {
    String script =
        Resources.toString(Resources.getResource(OptimizeCommand.class, scriptName), UTF_8);
    ClientSession.requireSuccess(
        client.waitForJob(
            client.submitJob(
                SubmitJobRequest.forScript(script)
                    .withOptions(Map.of("directory", directory.toString()))),
            _ -> {}));
  }

  private static Path finishRecording(NodeProcess node) {
    ProcessHandle process = node.findProcess().orElseThrow();
    process.destroy();
    process.onExit().orTimeout(2, TimeUnit.MINUTES).join();
    return node.getLogFile().resolveSibling("pid" + process.pid() + ".recording");
  }

  private static void createCache(String name, List<String> jvmOptions, Path recording)
      throws IOException {
    Path cacheFile = JvmCommands.getAotCacheFile(name);
    Path temporaryFile = cacheFile.resolveSibling(name + ".tmp");
    runJvm(
        jvmOptions,
        List.of(
            "-XX:AOTMode=create",
            "-XX:AOTConfiguration=" + recording,
            "-XX:AOTCache=" + temporaryFile),
        List.of());
    Files.move(temporaryFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
  }

  private static void runJvm(
      List<String> jvmOptions, List<String> aotOptions, List<String> arguments) throws IOException {
    Process process =
        JvmCommands.createKeelsonProcess(
                List.of(),
                Stream.concat(jvmOptions.stream(), aotOptions.stream()).toList(),
                arguments)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(
          "A JVM with the options %s failed: %s".formatted(aotOptions, output.strip()));
    }
  }
}
