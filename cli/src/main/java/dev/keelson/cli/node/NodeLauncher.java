package dev.keelson.cli.node;

import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.security.CredentialsDirectory;
import dev.keelson.master.raft.RaftMember;
import dev.keelson.protocol.transport.ClusterCredentials;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.TlsFiles;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The options and the life cycle that the {@code master} and {@code worker} commands share. */
abstract class NodeLauncher implements Callable<Integer> {
  @Option(
      names = "--id",
      required = true,
      paramLabel = "NODE_ID",
      description = "The node's unique name.")
  String nodeId = "";

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIR",
      description = "The directory for all of the node's local data.")
  Path directory = Path.of("");

  @Option(
      names = "--masters",
      required = true,
      split = ",",
      paramLabel = "NODE_ID=HOST:PORT",
      description = "Every master, with the address at which this node reaches it.")
  private List<String> masters = new ArrayList<>();

  @Option(
      names = "--storage",
      required = true,
      paramLabel = "URI",
      description =
          "The cluster's directory in durable storage: a shared path or s3://BUCKET/PREFIX.")
  private String storage = "";

  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "DIR",
      description = "The directory that 'keelson credentials' created.")
  private Path credentialsDirectory = Path.of("");

  @Option(
      names = "--memory",
      defaultValue = JvmOptions.DEFAULT_MEMORY,
      paramLabel = "SIZE",
      description = "The memory limit of the whole process (default: ${DEFAULT-VALUE}).")
  MemorySize memory = MemorySize.parse(JvmOptions.DEFAULT_MEMORY);

  @Option(names = "--trusted-network", description = "Allow non-loopback addresses without TLS.")
  private boolean trustedNetwork;

  @Option(
      names = "--allow-env",
      split = ",",
      paramLabel = "NAME",
      description = "An environment variable that $${env:NAME} in a script may read.")
  private List<String> allowedVariableNames = new ArrayList<>();

  @Option(
      names = "--ready-file",
      hidden = true,
      description = "A file to create once the node has started.")
  private @Nullable Path readyFile;

  @Option(names = "--owner-pid", hidden = true, description = "Exit when this process exits.")
  private @Nullable Long ownerPid;

  private final CompletableFuture<Integer> exitStatus = new CompletableFuture<>();

  abstract List<String> createJvmOptions();

  abstract AutoCloseable startNode() throws IOException;

  /** Runs the node until it fails or a signal ends the process. */
  @Override
  public Integer call() throws IOException {
    if (!nodeId.matches("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}")) {
      throw CommandException.createUsageError(
          "--id is '%s'; expected 1 to 63 letters, digits, '_', '.' or '-'".formatted(nodeId));
    }
    Files.createDirectories(directory);
    List<Path> earlierFiles = new JvmTemporaryDirectory(directory).listContents();
    AutoCloseable node = startNode();
    // Only a successful start proves that no running node uses these files, such as its jobs' JARs.
    JvmTemporaryDirectory.deleteFiles(earlierFiles);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> closeNode(node), "node-shutdown"));
    if (readyFile != null) {
      Files.writeString(readyFile, "");
    }
    TrainedClasses.startInitialization();
    if (ownerPid != null) {
      ProcessHandle.of(ownerPid)
          .ifPresentOrElse(
              owner -> {
                var _ = owner.onExit().thenRun(() -> exitStatus.complete(0));
              },
              () -> exitStatus.complete(0));
    }
    return exitStatus.join();
  }

  /** Makes the command fail if {@code termination} does. */
  void exitAfterFailure(CompletableFuture<Void> termination) {
    var _ =
        termination.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                exitStatus.completeExceptionally(failure);
              }
            });
  }

  List<RaftMember> parseMasters() {
    return masters.stream().map(RaftMember::parse).toList();
  }

  String resolveStorageUri() {
    return ObjectUris.resolveUri(storage, Path.of(""));
  }

  CredentialsDirectory getCredentialsDirectory() {
    return new CredentialsDirectory(credentialsDirectory);
  }

  /** Reads the credentials, and refuses to expose {@code bindAddresses} without TLS. */
  ClusterCredentials readCredentials(NodeAddress... bindAddresses) throws IOException {
    CredentialsDirectory credentials = getCredentialsDirectory();
    Optional<TlsFiles> tlsFiles = credentials.findTlsFiles();
    for (NodeAddress address : bindAddresses) {
      if (!address.isLoopback() && tlsFiles.isEmpty() && !trustedNetwork) {
        throw CommandException.createUsageError(
            "The address %s is not loopback and %s has no TLS certificate; create one with 'keelson credentials --tls-host', or pass --trusted-network"
                .formatted(address, credentialsDirectory));
      }
    }
    return new ClusterCredentials(
        credentials.readClusterId(),
        credentials.readNodeToken(),
        tlsFiles,
        new ClusterCredentials.ClientTokens(
            credentials.findSubmitterToken(), credentials.findViewerToken()));
  }

  Map<String, String> readAllowedEnvironment() {
    Map<String, String> environment = new HashMap<>(System.getenv());
    environment.keySet().retainAll(allowedVariableNames);
    return environment;
  }

  private static void closeNode(AutoCloseable node) {
    try {
      node.close();
    } catch (Exception e) {
      LoggerFactory.getLogger(NodeLauncher.class).warn("The node did not shut down cleanly", e);
    }
  }
}
