package dev.keelson.master.configuration;

import dev.keelson.master.raft.RaftMember;
import dev.keelson.protocol.transport.ClusterCredentials;
import dev.keelson.protocol.transport.NodeAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The settings of one master process.
 *
 * @param directory holds all of this master's local data
 * @param nodeBindAddress where this master listens for other masters and for workers
 * @param restBindAddress where it serves the REST API, the web UI, metrics and health checks
 * @param masters every master, including this one, with the address at which this one reaches it
 * @param encryptionKey the secret under which all masters store plans and table options
 * @param previousEncryptionKeys the secrets that rotations have replaced
 * @param storageUri the cluster's directory in durable storage, {@code file://} or {@code s3://}
 * @param environment the variables that {@code ${env:NAME}} may read
 * @param options the settings in docs/configuration.md, by key
 */
public record MasterConfiguration(
    String nodeId,
    Path directory,
    NodeAddress nodeBindAddress,
    NodeAddress restBindAddress,
    List<RaftMember> masters,
    ClusterCredentials credentials,
    String encryptionKey,
    List<String> previousEncryptionKeys,
    String storageUri,
    Map<String, String> environment,
    Map<String, String> options) {

  public MasterConfiguration {
    if (masters.stream().noneMatch(master -> master.nodeId().equals(nodeId))) {
      throw new IllegalArgumentException(
          "node id is '%s'; expected one of the masters %s".formatted(nodeId, masters));
    }
  }

  @Override
  public String toString() {
    return "MasterConfiguration[nodeId=%s, directory=%s, masters=%s]"
        .formatted(nodeId, directory, masters);
  }
}
