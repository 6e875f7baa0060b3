package dev.keelson.cli.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.keelson.api.client.ClientException;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.node.JvmOptions;
import dev.keelson.cli.security.CredentialsDirectory;
import dev.keelson.cli.security.TlsCertificates;
import dev.keelson.master.membership.MembershipSettings;
import dev.keelson.protocol.transport.TlsFiles;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;

/** A cluster of separate processes on this machine, whose state is in one directory. */
public final class LocalCluster {
  private static final Duration DRAIN_RETRY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Twice the CPU time of a small worker's full garbage collection. */
  private static final long SUSPECT_MILLIS_PER_WORKER_AND_CORE = 500;

  /** Where Linux schedules sessions as groups, only the group's nice value counts between nodes. */
  private static final List<String> LOW_PRIORITY_PREFIX =
      List.of(
          "sh",
          "-c",
          "{ echo 15 >/proc/self/autogroup; } 2>/dev/null; exec nice -n 15 \"$@\"",
          "sh");

  /**
   * How nodes are launched.
   *
   * @param environment variables to add to this process's own
   * @param exitWithLauncher whether nodes exit when this process does
   */
  public record LaunchOptions(
      Map<String, String> environment, boolean exitWithLauncher, NodeNetwork network) {
    public static final LaunchOptions DETACHED =
        new LaunchOptions(Map.of(), false, NodeNetwork.DIRECT);
    public static final LaunchOptions ATTACHED =
        new LaunchOptions(Map.of(), true, NodeNetwork.DIRECT);
  }

  private final Path directory;
  private final ClusterDefinition definition;
  private final LaunchOptions launchOptions;
  private final CredentialsDirectory credentials;

  private LocalCluster(Path directory, ClusterDefinition definition, LaunchOptions launchOptions) {
    this.directory = directory.toAbsolutePath().normalize();
    this.definition = definition;
    this.launchOptions = launchOptions;
    this.credentials = new CredentialsDirectory(this.directory.resolve("credentials"));
  }

  /** Opens the cluster in {@code directory}, whether or not it is running. */
  public static LocalCluster open(Path directory) throws IOException {
    return find(directory)
        .orElseThrow(
            () ->
                CommandException.createUsageError(
                    "%1$s is not a cluster directory; create it with 'keelson cluster start --cluster %1$s'"
                        .formatted(directory)));
  }

  static Optional<LocalCluster> find(Path directory) throws IOException {
    return ClusterDefinition.read(directory)
        .map(definition -> new LocalCluster(directory, definition, LaunchOptions.DETACHED));
  }

  /**
   * Creates a cluster, or starts a stopped one with its data, and returns when the started nodes
   * are alive.
   */
  public static LocalCluster start(
      Path directory, ClusterSettings settings, LaunchOptions launchOptions) throws IOException {
    // Both refuse a memory size that is too small, before anything is created.
    JvmOptions.createMasterOptions(settings.masterMemory());
    JvmOptions.createWorkerOptions(settings.workerMemory(), settings.slotCount());
    Optional<LocalCluster> existing = find(directory);
    if (existing.isPresent()
        && existing.get().isAnyNodeRunning()
        && !existing.get().definition.settings().equals(settings)) {
      throw CommandException.createFailure(
          "The cluster in %1$s is running with other settings; first run 'keelson cluster stop --cluster %1$s'"
              .formatted(directory));
    }
    ClusterDefinition definition =
        existing
            .map(cluster -> cluster.definition.changeSettings(settings))
            .orElseGet(() -> ClusterDefinition.create(settings));
    LocalCluster cluster = new LocalCluster(directory, definition, launchOptions);
    if (existing.isPresent()) {
      existing.get().refuseCopyOfRunningCluster();
      cluster.requireFreeMasterPorts();
    }
    List<NodeDefinition> stoppedNodes =
        definition.nodes().stream()
            .filter(node -> cluster.getProcess(node.id()).findProcess().isEmpty())
            .toList();
    HostLimits.checkCapacity(settings, stoppedNodes.size());
    cluster.credentials.createMissingSecrets();
    if (settings.useTls() && cluster.credentials.findTlsFiles().isEmpty()) {
      TlsCertificates.createCertificates(cluster.credentials.path(), List.of());
    }
    boolean isNew =
        existing.isEmpty() && Files.notExists(directory.resolve(NodeProcess.DATA_DIRECTORY_NAME));
    definition.write(directory);
    try {
      cluster.startNodes(stoppedNodes);
      cluster.waitUntilAlive(stoppedNodes);
    } catch (IOException | RuntimeException e) {
      NodeProcess.killAll(cluster.getProcesses(stoppedNodes));
      // Settings that failed must not become the defaults of the next start. The logs stay.
      if (existing.isPresent()) {
        existing.get().definition.write(directory);
      } else if (isNew) {
        cluster.deleteDefinitionAndData();
      }
      throw e;
    }
    return cluster;
  }

  public Path getDirectory() {
    return directory;
  }

  public ClusterDefinition getDefinition() {
    return definition;
  }

  public CredentialsDirectory getCredentials() {
    return credentials;
  }

  public NodeDefinition getNode(String nodeId) {
    return definition.nodes().stream()
        .filter(node -> node.id().equals(nodeId))
        .findFirst()
        .orElseThrow(
            () ->
                CommandException.createUsageError(
                    "The cluster in %s has no node '%s'; 'keelson cluster status' lists its nodes"
                        .formatted(directory, nodeId)));
  }

  public NodeProcess getProcess(String nodeId) {
    return new NodeProcess(directory, nodeId);
  }

  public List<URI> getServerUrls() {
    String scheme = credentials.findTlsFiles().isPresent() ? "https" : "http";
    return definition.listMasters().stream()
        .map(master -> URI.create(scheme + "://127.0.0.1:" + master.restPort()))
        .toList();
  }

  /** Creates a client that has all permissions. */
  public KeelsonClient createClient(Duration retryTimeout) throws IOException {
    return createClient(credentials.readNodeToken(), retryTimeout);
  }

  public KeelsonClient createClient(String token, Duration retryTimeout) throws IOException {
    Optional<TlsFiles> tlsFiles = credentials.findTlsFiles();
    SSLContext sslContext =
        tlsFiles.isPresent()
            ? TlsCertificates.createClientContext(tlsFiles.get().authorityCertificateFile())
            : null;
    return new KeelsonClient(getServerUrls(), token, retryTimeout, sslContext);
  }

  /** Makes the status list the workers that only {@code previous} has as REMOVED, not LOST. */
  void drainRemovedWorkers(ClusterDefinition previous) throws IOException {
    List<String> currentIds = definition.nodes().stream().map(NodeDefinition::id).toList();
    List<String> removedIds =
        previous.nodes().stream()
            .map(NodeDefinition::id)
            .filter(id -> !currentIds.contains(id))
            .toList();
    if (removedIds.isEmpty()) {
      return;
    }
    try (KeelsonClient client = createClient(credentials.readNodeToken(), DRAIN_RETRY_TIMEOUT)) {
      for (NodeStatus node : client.getCluster().nodes()) {
        if (removedIds.contains(node.id())) {
          client.drainWorker(node.id());
        }
      }
    }
  }

  boolean isAnyNodeStopped() {
    long runningCount =
        definition.nodes().stream()
            .filter(node -> getProcess(node.id()).findProcess().isPresent())
            .count();
    return runningCount < definition.settings().masterCount() + definition.settings().workerCount();
  }

  public boolean isAnyMasterRunning() {
    return getProcesses(definition.listMasters()).stream()
        .anyMatch(process -> process.findProcess().isPresent());
  }

  /** Stops the node if it is running, and starts it. It may not have joined the cluster yet. */
  public void restartNode(String nodeId) throws IOException {
    NodeDefinition node = getNode(nodeId);
    refuseCopyOfRunningCluster();
    NodeProcess.stopAll(List.of(getProcess(nodeId)));
    startNodes(List.of(node));
  }

  /** Stops all nodes and keeps their data. Masters stop first, so that they see no worker fail. */
  public void stop() {
    NodeProcess.stopAll(getProcesses(definition.listMasters()));
    NodeProcess.stopAll(getProcesses(definition.listWorkers()));
  }

  public void kill() {
    NodeProcess.killAll(getProcesses(definition.nodes()));
  }

  /** Returns when the cluster has a leader that reports all of {@code nodes} as alive. */
  public void waitUntilAlive(List<NodeDefinition> nodes) throws IOException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    try (KeelsonClient client = createClient(Duration.ZERO)) {
      while (true) {
        String cause;
        try {
          Set<String> missingIds =
              nodes.stream().map(NodeDefinition::id).collect(Collectors.toCollection(TreeSet::new));
          client.getCluster().nodes().stream()
              .filter(node -> node.state().equals(NodeStatus.ALIVE_STATE))
              .forEach(node -> missingIds.remove(node.id()));
          if (missingIds.isEmpty()) {
            return;
          }
          cause =
              "%d nodes are not alive, such as %s"
                  .formatted(missingIds.size(), missingIds.iterator().next());
        } catch (ClientException e) {
          cause = String.valueOf(e.getMessage());
        }
        for (NodeProcess process : getProcesses(nodes)) {
          process.checkReady();
        }
        waitBeforeRetry(deadlineNanos, cause);
      }
    }
  }

  /** A copy has the ports, ids and tokens of its original, so its commands would reach that one. */
  public void refuseCopyOfRunningCluster() {
    if (getProcesses(definition.nodes()).stream()
        .anyMatch(NodeProcess::isRunningInOtherDirectory)) {
      throw CommandException.createFailure(
          "%s is a copy of a running cluster and has the same ports; first stop the original"
              .formatted(directory));
    }
  }

  /** Workers would otherwise register with the masters of a copy of this cluster. */
  private void requireFreeMasterPorts() throws IOException {
    for (NodeDefinition master : definition.listMasters()) {
      if (getProcess(master.id()).findProcess().isEmpty()) {
        try {
          new ServerSocket(master.port(), 1, InetAddress.getLoopbackAddress()).close();
        } catch (BindException e) {
          throw CommandException.createFailure(
              "Port %d of %s is in use; stop the process that has it, which may belong to a copy of the cluster in %s"
                  .formatted(master.port(), master.id(), directory));
        }
      }
    }
  }

  private void deleteDefinitionAndData() throws IOException {
    Files.delete(directory.resolve(ClusterDefinition.FILE_NAME));
    Path dataDirectory = directory.resolve(NodeProcess.DATA_DIRECTORY_NAME);
    if (Files.exists(dataDirectory)) {
      MoreFiles.deleteRecursively(dataDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private boolean isAnyNodeRunning() {
    return getProcesses(definition.nodes()).stream()
        .anyMatch(process -> process.findProcess().isPresent());
  }

  private List<NodeProcess> getProcesses(List<NodeDefinition> nodes) {
    return nodes.stream().map(node -> getProcess(node.id())).toList();
  }

  /**
   * Limits the number of JVMs that start at once, so that running nodes keep sending heartbeats.
   */
  private void startNodes(List<NodeDefinition> nodes) throws IOException {
    int maxStartingCount = Math.max(8, Runtime.getRuntime().availableProcessors());
    Deque<NodeDefinition> startingNodes = new ArrayDeque<>();
    for (NodeDefinition node : nodes) {
      if (startingNodes.size() == maxStartingCount) {
        waitUntilReady(startingNodes.remove());
      }
      launchNode(node);
      startingNodes.add(node);
    }
    for (NodeDefinition node : startingNodes) {
      waitUntilReady(node);
    }
  }

  private void waitUntilReady(NodeDefinition node) throws IOException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!getProcess(node.id()).checkReady()) {
      waitBeforeRetry(deadlineNanos, node.id() + " is still starting");
    }
  }

  private void waitBeforeRetry(long deadlineNanos, String cause) {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw CommandException.createFailure(
          "The cluster is not ready after %d s: %s. The logs are in %s"
              .formatted(START_TIMEOUT.toSeconds(), cause, directory.resolve("logs")));
    }
    LockSupport.parkNanos(POLL_INTERVAL.toNanos());
  }

  /**
   * Returns the options in {@code settings}, with a longer default suspect timeout if many workers
   * share each core: a garbage collection then stops a worker for that many times as long.
   */
  static Map<String, String> createMasterOptions(ClusterSettings settings, int coreCount) {
    Map<String, String> options = new TreeMap<>(settings.options());
    long timeoutMillis = SUSPECT_MILLIS_PER_WORKER_AND_CORE * settings.workerCount() / coreCount;
    MembershipSettings defaults = MembershipSettings.DEFAULT;
    if (timeoutMillis > defaults.suspectTimeoutMillis()) {
      options.putIfAbsent(
          "membership.suspect-timeout-millis",
          Long.toString(Math.min(timeoutMillis, defaults.lostTimeoutMillis() / 2)));
    }
    return options;
  }

  private void launchNode(NodeDefinition node) throws IOException {
    ClusterSettings settings = definition.settings();
    String masters =
        definition.listMasters().stream()
            .map(
                master ->
                    master.id()
                        + "=127.0.0.1:"
                        + launchOptions.network().getMasterPort(node, master))
            .collect(Collectors.joining(","));
    List<String> arguments =
        new ArrayList<>(
            List.of(
                node.role(),
                "--masters",
                masters,
                "--credentials",
                credentials.path().toString(),
                "--storage",
                Objects.requireNonNullElse(
                    settings.storageUri(), ObjectUris.toUri(directory.resolve("storage")))));
    settings.allowedVariableNames().forEach(name -> arguments.add("--allow-env=" + name));

    if (launchOptions.exitWithLauncher()) {
      arguments.add("--owner-pid=" + ProcessHandle.current().pid());
    }
    List<String> jvmOptions;
    if (node.hasMasterRole()) {
      arguments.addAll(
          List.of(
              "--listen=127.0.0.1:" + node.port(),
              "--rest-listen=127.0.0.1:" + node.restPort(),
              "--memory=" + settings.masterMemory()));
      createMasterOptions(settings, Runtime.getRuntime().availableProcessors())
          .forEach((key, value) -> arguments.add("-D" + key + "=" + value));
      jvmOptions = JvmOptions.createMasterOptions(settings.masterMemory());
    } else {
      arguments.addAll(
          List.of(
              "--rack=" + node.rack(),
              "--slots=" + settings.slotCount(),
              "--drain-timeout=" + NodeProcess.DRAIN_TIMEOUT.toSeconds(),
              "--memory=" + settings.workerMemory()));
      arguments.addAll(launchOptions.network().getWorkerArguments(node));
      jvmOptions = JvmOptions.createWorkerOptions(settings.workerMemory(), settings.slotCount());
    }
    // With more workers than cores, busy workers would otherwise starve the masters into elections.
    boolean lowersPriority =
        !node.hasMasterRole()
            && settings.workerCount() > Runtime.getRuntime().availableProcessors();
    getProcess(node.id())
        .launch(
            lowersPriority ? LOW_PRIORITY_PREFIX : List.of(),
            jvmOptions,
            arguments,
            launchOptions.environment());
  }
}
