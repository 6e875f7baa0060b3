package dev.keelson.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.client.ClientSession;
import dev.keelson.cli.node.JvmCommands;
import dev.keelson.cli.node.JvmOptions;
import dev.keelson.cli.node.MemorySize;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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
  private static final int SLOT_COUNT = 2;

  /** A cache is valid only with the same module options, so these are as in {@code bin/keelson}. */
  private static final List<String> CLIENT_OPTIONS =
      List.of("-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED");

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    for (String role : List.of(NodeStatus.MASTER_ROLE, NodeStatus.WORKER_ROLE, CLIENT_ROLE)) {
      Files.deleteIfExists(JvmCommands.getAotCacheFile(role));
    }
    // Each node writes its recording to its working directory when it exits.
    Map<String, String> environment =
        Map.of("JDK_JAVA_OPTIONS", RECORD_OPTION + " -XX:AOTConfiguration=%p.recording");
    try (TemporaryCluster temporaryCluster =
            new TemporaryCluster(
                ClusterSettings.create(3, 2).withWorkerSize(SLOT_COUNT, NODE_MEMORY),
                new LocalCluster.LaunchOptions(environment, true, NodeNetwork.DIRECT));
        KeelsonClient client =
            temporaryCluster.getCluster().createClient(KeelsonClient.DEFAULT_RETRY_TIMEOUT);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      LocalCluster cluster = temporaryCluster.getCluster();
      runTrainingScript(client, "training-write.sql", cluster.getDirectory());
      runTrainingScript(client, "training-read.sql", cluster.getDirectory());
      Path clientRecording = cluster.getDirectory().resolve("client.recording");
      runJvm(
          CLIENT_OPTIONS,
          List.of(RECORD_OPTION, "-XX:AOTConfiguration=" + clientRecording),
          List.of("sql", "--cluster", cluster.getDirectory().toString(), "-c", "SELECT 1"));
      NodeProcess leader = cluster.getProcess(client.getCluster().getLeaderId());
      NodeProcess worker =
          cluster.getProcess(cluster.getDefinition().listWorkers().getFirst().id());
      CompletableFuture.allOf(
              CompletableFuture.runAsync(
                  () -> createCache(CLIENT_ROLE, CLIENT_OPTIONS, clientRecording), executor),
              CompletableFuture.runAsync(
                  () ->
                      createCache(
                          NodeStatus.MASTER_ROLE,
                          JvmOptions.createMasterOptions(NODE_MEMORY),
                          finishRecording(leader)),
                  executor),
              CompletableFuture.runAsync(
                  () ->
                      createCache(
                          NodeStatus.WORKER_ROLE,
                          JvmOptions.createWorkerOptions(NODE_MEMORY, SLOT_COUNT),
                          finishRecording(worker)),
                  executor))
          .join();
    }
    spec.commandLine()
        .getErr()
        .println(
            "Created the AOT caches in "
                + JvmCommands.getAotCacheFile(CLIENT_ROLE).getParent()
                + ".");
    return 0;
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

  private static void createCache(String role, List<String> jvmOptions, Path recording) {
    Path cacheFile = JvmCommands.getAotCacheFile(role);
    Path temporaryFile = cacheFile.resolveSibling(role + ".tmp");
    try {
      runJvm(
          jvmOptions,
          List.of(
              "-XX:AOTMode=create",
              "-XX:AOTConfiguration=" + recording,
              "-XX:AOTCache=" + temporaryFile),
          List.of());
      Files.move(temporaryFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
