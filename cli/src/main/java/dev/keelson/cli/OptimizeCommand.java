package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.cli.node.JvmCommands;
import dev.keelson.cli.node.JvmOptions;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.cli.node.TrainedClasses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * {@code keelson optimize}: records which classes and methods a master, a worker and a client use
 * in a training run, and stores them in the JDK's AOT caches. journal/cold-start.md has the gains.
 */
@Command(
    name = "optimize",
    description =
        "Creates caches that shorten the start-up and warm-up of nodes and commands. Run it once per installation and JDK.")
public final class OptimizeCommand implements Callable<Integer> {
  private static final String CLIENT_ROLE = "client";
  private static final MemorySize NODE_MEMORY = MemorySize.parse("1g");
  private static final MemorySize SMALL_WORKER_MEMORY = MemorySize.parse("300m");

  /** The cache has profiles only of methods that were optimized, which takes more than one job. */
  private static final int LARGE_JOB_COUNT = 2;

  /** Most code of a master runs a few times per job, so only many jobs get it compiled. */
  private static final int SMALL_JOB_COUNT = 16;

  private static final int LARGE_ROW_COUNT = 3_000_000;
  private static final int SMALL_ROW_COUNT = 5_000;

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
    try (TrainingCluster cluster = new TrainingCluster(3, NODE_MEMORY)) {
      cluster.trainLog();
      cluster.runJobs(LARGE_ROW_COUNT, LARGE_JOB_COUNT);
      Path clientRecording = cluster.getDirectory().resolve("client.recording");
      runJvm(
          CLIENT_OPTIONS,
          List.of(TrainingCluster.RECORD_OPTION, "-XX:AOTConfiguration=" + clientRecording),
          List.of("sql", "--cluster", cluster.getDirectory().toString(), "-c", "SELECT 1"));
      runConcurrently(
          () -> createCache(CLIENT_ROLE, CLIENT_OPTIONS, clientRecording),
          () -> {
            Path recording = cluster.finishWorkerRecording();
            TrainedClasses.writeList(
                TrainingCluster.getClassLog(recording),
                JvmCommands.getAotCacheFile(NodeStatus.WORKER_ROLE));
            createWorkerCache(NodeStatus.WORKER_ROLE, NODE_MEMORY, recording);
          },
          () -> {
            cluster.runJobs(SMALL_ROW_COUNT, SMALL_JOB_COUNT);
            createCache(
                NodeStatus.MASTER_ROLE,
                JvmOptions.createMasterOptions(NODE_MEMORY),
                cluster.finishLeaderRecording());
          });
    }
  }

  private static void createSmallWorkerCache() throws IOException {
    try (TrainingCluster cluster = new TrainingCluster(1, SMALL_WORKER_MEMORY)) {
      cluster.runJobs(LARGE_ROW_COUNT / 4, 1);
      createWorkerCache(
          JvmOptions.SMALL_WORKER_CACHE_NAME, SMALL_WORKER_MEMORY, cluster.finishWorkerRecording());
    }
  }

  private static void createWorkerCache(String name, MemorySize memory, Path recording)
      throws IOException {
    createCache(
        name, JvmOptions.createWorkerOptions(memory, TrainingCluster.SLOT_COUNT), recording);
  }

  private interface Step {
    void runStep() throws IOException;
  }

  /** Waits for all {@code steps}, also after one has failed. */
  private static void runConcurrently(Step... steps) throws IOException {
    List<Future<?>> results = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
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
