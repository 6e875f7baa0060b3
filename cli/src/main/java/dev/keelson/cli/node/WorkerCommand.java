package dev.keelson.cli.node;

import dev.keelson.cli.error.CommandException;
import dev.keelson.columnar.MemoryBudget;
import dev.keelson.master.raft.RaftMember;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.worker.WorkerConfiguration;
import dev.keelson.worker.WorkerNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keelson worker}. */
@Command(name = "worker", description = "Runs one worker in the foreground.", sortOptions = false)
public final class WorkerCommand extends NodeLauncher {
  @Option(
      names = "--rack",
      paramLabel = "NAME",
      description = "The worker's failure domain (default: ${DEFAULT-VALUE}).")
  private String rack = "default";

  @Option(
      names = "--slots",
      paramLabel = "N",
      description = "The number of concurrent batch tasks (default: the number of cores).")
  private int slotCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "The address for other workers (default: a free loopback port).")
  private NodeAddress bindAddress = NodeAddress.createLoopback(0);

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description =
          "The address at which other workers reach this one (default: that of --listen).")
  private @Nullable NodeAddress advertisedAddress;

  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT",
      description = "The address of the metrics and health endpoints (default: none).")
  private @Nullable NodeAddress httpAddress;

  @Option(
      names = "--drain-timeout",
      paramLabel = "SECONDS",
      description =
          "How long SIGTERM may move tasks and outputs to other workers before this one stops (default: ${DEFAULT-VALUE}).")
  private int drainTimeoutSeconds = 25;

  @Override
  List<String> createJvmOptions() {
    return JvmOptions.createWorkerOptions(memory, Math.max(1, slotCount));
  }

  @Override
  AutoCloseable startNode() throws IOException {
    if (drainTimeoutSeconds < 0) {
      throw CommandException.createUsageError(
          "--drain-timeout is %d; expected at least 0".formatted(drainTimeoutSeconds));
    }
    if (advertisedAddress == null) {
      checkBindAddress(bindAddress, parseMasters().stream().map(RaftMember::address).toList());
    }
    NativeCodecs.avoidFullDisk();
    WorkerNode node =
        WorkerNode.start(
            new WorkerConfiguration(
                nodeId,
                directory.toAbsolutePath(),
                rack,
                bindAddress,
                Optional.ofNullable(advertisedAddress),
                Optional.ofNullable(httpAddress),
                parseMasters().stream().map(RaftMember::address).toList(),
                readCredentials(bindAddress, Objects.requireNonNullElse(httpAddress, bindAddress)),
                slotCount,
                MemoryBudget.getProcessBudget().heapBytes(),
                resolveStorageUri(),
                readAllowedEnvironment()));
    exitAfterFailure(node.getTermination());
    NativeCodecs.startLoading();
    return () -> {
      try (node) {
        node.drainWorker(Duration.ofSeconds(drainTimeoutSeconds));
      }
    };
  }

  /** Other hosts would connect to themselves at an advertised wildcard address. */
  static void checkBindAddress(NodeAddress bindAddress, List<NodeAddress> masterAddresses)
      throws IOException {
    InetAddress boundHost = bindAddress.toSocketAddress().getAddress();
    if (boundHost == null || !boundHost.isAnyLocalAddress()) {
      return;
    }
    for (NodeAddress master : masterAddresses) {
      InetAddress host = master.toSocketAddress().getAddress();
      if (host != null
          && !host.isLoopbackAddress()
          && NetworkInterface.getByInetAddress(host) == null) {
        throw CommandException.createUsageError(
            "--listen is %s, at which workers on other hosts cannot reach this one; pass --advertise HOST:PORT"
                .formatted(bindAddress));
      }
    }
  }
}
