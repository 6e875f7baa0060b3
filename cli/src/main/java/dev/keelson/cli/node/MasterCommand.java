package dev.keelson.cli.node;

import dev.keelson.master.MasterNode;
import dev.keelson.master.configuration.MasterConfiguration;
import dev.keelson.protocol.transport.NodeAddress;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keelson master}. */
@Command(name = "master", description = "Runs one master in the foreground.", sortOptions = false)
public final class MasterCommand extends NodeLauncher {
  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "The address for masters and workers (default: ${DEFAULT-VALUE}).")
  private NodeAddress nodeAddress = NodeAddress.createLoopback(7401);

  @Option(
      names = "--rest-listen",
      paramLabel = "HOST:PORT",
      description = "The address of the REST API and the web UI (default: ${DEFAULT-VALUE}).")
  private NodeAddress restAddress = NodeAddress.createLoopback(7400);

  @Option(
      names = "-D",
      paramLabel = "KEY=VALUE",
      description = "A setting of docs/configuration.md.")
  private Map<String, String> options = new LinkedHashMap<>();

  @Override
  List<String> createJvmOptions() {
    return JvmOptions.createMasterOptions(memory);
  }

  @Override
  AutoCloseable startNode() throws IOException {

    MasterNode node =
        MasterNode.start(
            new MasterConfiguration(
                nodeId,
                directory.toAbsolutePath(),
                nodeAddress,
                restAddress,
                parseMasters(),
                readCredentials(nodeAddress, restAddress),
                getCredentialsDirectory().readEncryptionKey(),
                getCredentialsDirectory().readPreviousEncryptionKeys(),
                resolveStorageUri(),
                readAllowedEnvironment(),
                options));
    exitAfterFailure(node.getTermination());
    return node;
  }
}
