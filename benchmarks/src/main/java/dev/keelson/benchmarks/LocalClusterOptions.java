package dev.keelson.benchmarks;

import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.JvmOptions;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a benchmark's local cluster, which has three masters. */
final class LocalClusterOptions {
  private static final int MAX_RACK_COUNT = 15;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "The local cluster's worker count. It has a rack per worker, up to 15.")
  private int workerCount;

  @Option(names = "--slots", paramLabel = "N", description = "Slots per local worker.")
  private int slotCount = 2;

  @Option(names = "--memory", paramLabel = "SIZE", description = "Memory per local worker.")
  private MemorySize workerMemory = MemorySize.parse(JvmOptions.DEFAULT_MEMORY);

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description =
          "A new directory for the local cluster, which keeps its logs. Default: a temporary one.")
  private @Nullable Path directory;

  @Option(
      names = "--distribution",
      paramLabel = "DIR",
      description =
          "Run the local cluster from another build, such as distribution/target/keelson of another checkout.")
  private @Nullable Path distribution;

  LocalClusterOptions(int defaultWorkerCount) {
    workerCount = defaultWorkerCount;
  }

  String describeCluster() {
    return "3 masters and %d workers with %d slots and %s each"
        .formatted(workerCount, slotCount, workerMemory);
  }

  ProcessCluster startCluster(
      Path temporaryDirectory, ProxyNetwork.Scope proxiedLinks, Map<String, String> environment)
      throws IOException {
    if (distribution != null) {
      // The nodes inherit this property as their class path. This JVM has already read it.
      System.setProperty("java.class.path", findMainJar(distribution).toString());
    }
    return new ProcessCluster(
        Objects.requireNonNullElse(directory, temporaryDirectory.resolve("cluster")),
        ClusterSettings.create(3, workerCount)
            .withWorkerSize(slotCount, workerMemory)
            .withRackCount(Math.min(workerCount, MAX_RACK_COUNT)),
        proxiedLinks,
        environment);
  }

  private static Path findMainJar(Path distribution) throws IOException {
    try (DirectoryStream<Path> jars =
        Files.newDirectoryStream(distribution.resolve("lib"), "keelson-distribution-*.jar")) {
      return jars.iterator().next();
    }
  }
}
