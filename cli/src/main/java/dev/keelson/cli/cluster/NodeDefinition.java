package dev.keelson.cli.cluster;

import dev.keelson.api.client.NodeStatus;
import org.jspecify.annotations.Nullable;

/**
 * One node of a local cluster.
 *
 * @param rack null for a master
 * @param port where the node listens for other nodes; 0 lets a worker choose
 * @param restPort 0 for a worker
 */
public record NodeDefinition(
    String id, String role, @Nullable String rack, int port, int restPort) {
  public boolean hasMasterRole() {
    return role.equals(NodeStatus.MASTER_ROLE);
  }
}
