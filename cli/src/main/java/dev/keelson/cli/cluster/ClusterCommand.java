package dev.keelson.cli.cluster;

import dev.keelson.api.client.ApiJson;
import dev.keelson.api.client.ClientException;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.cli.output.TextTable;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code keelson cluster}. */
@Command(name = "cluster", description = "Manages a cluster of processes on this machine.")
public final class ClusterCommand {
  private static final Duration STATUS_RETRY_TIMEOUT = Duration.ofSeconds(3);

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  static final class DirectoryOption {
    @Option(
        names = "--cluster",
        required = true,
        paramLabel = "DIR",
        description = "The cluster's directory.")
    Path directory = Path.of("");
  }

  /** An option that is not given keeps the value from the previous start, if there was one. */
  static final class StartOptions {
    @Option(names = "--masters", paramLabel = "N", description = "1, 3 or 5 masters (default: 3).")
    @Nullable Integer masterCount;

    @Option(
        names = "--workers",
        paramLabel = "N",
        description =
            "The number of workers (default: 4 with --racks, --slots or --memory, and otherwise one with all cores and a quarter of the memory).")
    @Nullable Integer workerCount;

    @Option(
        names = "--racks",
        paramLabel = "N",
        description = "The number of racks that share the workers (default: 2).")
    @Nullable Integer rackCount;

    @Option(
        names = "--slots",
        paramLabel = "N",
        description = "Concurrent batch tasks per worker (default: cores / workers).")
    @Nullable Integer slotCount;

    @Option(
        names = "--memory",
        paramLabel = "SIZE",
        description = "The memory limit of each worker process (default: 2g).")
    @Nullable MemorySize workerMemory;

    @Option(
        names = "--master-memory",
        paramLabel = "SIZE",
        description = "The memory limit of each master process (default: 2g).")
    @Nullable MemorySize masterMemory;

    @Option(
        names = "--storage",
        paramLabel = "URI",
        description =
            "Durable storage for checkpoints: a path or s3://BUCKET/PREFIX (default: DIR/storage).")
    @Nullable String storage;

    @Option(names = "--tls", description = "Encrypt all connections.")
    boolean useTls;

    @Option(
        names = "--allow-env",
        split = ",",
        paramLabel = "NAME",
        description = "An environment variable that $${env:NAME} in a script may read.")
    @Nullable List<String> allowedVariableNames;

    @Option(
        names = "-D",
        paramLabel = "KEY=VALUE",
        description = "A setting of docs/configuration.md.")
    @Nullable Map<String, String> options;

    /** A size or a rack count without {@code --workers} describes each of four workers. */
    ClusterSettings createDefaultSettings() {
      return workerCount == null && slotCount == null && workerMemory == null && rackCount == null
          ? ClusterSettings.createWithOneWorker(3)
          : ClusterSettings.create(3, 4);
    }

    ClusterSettings applyTo(ClusterSettings base) {
      int defaultSlotCount =
          workerCount == null || workerCount == base.workerCount()
              ? base.slotCount()
              : ClusterSettings.computeDefaultSlotCount(workerCount);
      return new ClusterSettings(
          Objects.requireNonNullElse(masterCount, base.masterCount()),
          Objects.requireNonNullElse(workerCount, base.workerCount()),
          Objects.requireNonNullElse(rackCount, base.rackCount()),
          Objects.requireNonNullElse(slotCount, defaultSlotCount),
          Objects.requireNonNullElse(workerMemory, base.workerMemory()),
          Objects.requireNonNullElse(masterMemory, base.masterMemory()),
          storage == null ? base.storageUri() : ObjectUris.resolveUri(storage, Path.of("")),
          useTls || base.useTls(),
          Objects.requireNonNullElse(allowedVariableNames, base.allowedVariableNames()),
          Objects.requireNonNullElse(options, base.options()));
    }
  }

  /**
   * One element of {@code cluster status --json}.
   *
   * @param pid null if the process is not running
   * @param state the leader's view; {@code STOPPED} without a process, {@code UNKNOWN} without a
   *     leader
   */
  record LocalNodeStatus(
      String id,
      String role,
      @Nullable String rack,
      @Nullable Long pid,
      String directory,
      String state,
      boolean leader) {}

  record LocalClusterStatus(List<LocalNodeStatus> nodes, List<URI> servers) {}

  @Command(
      name = "start",
      description = "Creates a cluster, or starts the stopped nodes of an existing one.",
      sortOptions = false)
  void startCluster(@Mixin DirectoryOption location, @Mixin StartOptions options)
      throws IOException {
    Optional<LocalCluster> existingCluster = LocalCluster.find(location.directory);
    ClusterSettings settings =
        options.applyTo(
            existingCluster
                .map(cluster -> cluster.getDefinition().settings())
                .orElseGet(options::createDefaultSettings));
    // Only the variables that an earlier command allowed can be missing unnoticed.
    if (options.allowedVariableNames == null
        && existingCluster.filter(LocalCluster::isAnyNodeStopped).isPresent()) {
      requireAllowedVariables(settings);
    }
    LocalCluster cluster =
        LocalCluster.start(location.directory, settings, LocalCluster.LaunchOptions.DETACHED);
    if (existingCluster.isPresent()) {
      cluster.drainRemovedWorkers(existingCluster.get().getDefinition());
    }
    getOutput()
        .printf(
            "Running: masters %d, workers %d (slots %d and memory %s each).%nWeb UI and REST API: %s%nTokens: %s%n",
            settings.masterCount(),
            settings.workerCount(),
            settings.slotCount(),
            settings.workerMemory(),
            cluster.getServerUrls().stream().map(URI::toString).collect(Collectors.joining(",")),
            cluster.getCredentials().path());
  }

  @Command(name = "status", description = "Shows each node's process and state.")
  void showStatus(
      @Mixin DirectoryOption location,
      @Option(names = "--json", description = "Print JSON.") boolean json)
      throws IOException {
    LocalCluster cluster = LocalCluster.open(location.directory);
    Map<String, NodeStatus> leaderView = fetchLeaderView(cluster);
    List<LocalNodeStatus> nodes = new ArrayList<>();
    for (NodeDefinition node : cluster.getDefinition().nodes()) {
      NodeProcess process = cluster.getProcess(node.id());
      Long pid = process.findProcess().map(ProcessHandle::pid).orElse(null);
      NodeStatus reported = leaderView.get(node.id());
      String reportedState = reported == null ? "UNKNOWN" : reported.state();
      nodes.add(
          new LocalNodeStatus(
              node.id(),
              node.role(),
              node.rack(),
              pid,
              process.getDataDirectory().toString(),
              pid == null ? "STOPPED" : reportedState,
              pid != null && reported != null && reported.leader()));
    }
    if (json) {
      getOutput().println(ApiJson.format(new LocalClusterStatus(nodes, cluster.getServerUrls())));
      return;
    }
    TextTable table = new TextTable("id", "role", "rack", "pid", "state", "directory");
    for (LocalNodeStatus node : nodes) {
      table.addRow(
          node.id(),
          node.leader() ? "leader" : node.role(),
          Objects.toString(node.rack(), ""),
          Objects.toString(node.pid(), ""),
          node.state(),
          node.directory());
    }
    table.print(getOutput());
  }

  @Command(
      name = "restart",
      description = "Stops one node if it is running, and starts it with its data.")
  void restartNode(
      @Mixin DirectoryOption location, @Parameters(paramLabel = "NODE_ID") String nodeId)
      throws IOException {
    LocalCluster cluster = LocalCluster.open(location.directory);
    requireAllowedVariables(cluster.getDefinition().settings());
    cluster.restartNode(nodeId);
    getOutput().println("Restarted " + nodeId + ".");
  }

  @Command(name = "stop", description = "Stops all nodes and keeps their data.")
  void stopCluster(@Mixin DirectoryOption location) throws IOException {
    LocalCluster.open(location.directory).stop();
    getOutput().println("Stopped the cluster in " + location.directory + ".");
  }

  private static void requireAllowedVariables(ClusterSettings settings) {
    for (String name : settings.allowedVariableNames()) {
      if (!name.isEmpty() && System.getenv(name) == null) {
        throw CommandException.createUsageError(
            "A node would start without the variable %s of --allow-env, which fails the jobs that read it; export it first, or repeat --allow-env with 'keelson cluster start' to start without it"
                .formatted(name));
      }
    }
  }

  private Map<String, NodeStatus> fetchLeaderView(LocalCluster cluster) throws IOException {
    if (!cluster.isAnyMasterRunning()) {
      return Map.of();
    }
    try (KeelsonClient client = cluster.createClient(STATUS_RETRY_TIMEOUT)) {
      return client.getCluster().nodes().stream()
          .collect(Collectors.toMap(NodeStatus::id, node -> node));
    } catch (ClientException e) {
      spec.commandLine().getErr().println("warning: " + e.getMessage());
      return Map.of();
    }
  }

  private PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }
}
