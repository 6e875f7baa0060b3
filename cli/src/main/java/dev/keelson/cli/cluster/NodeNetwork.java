package dev.keelson.cli.cluster;

import java.util.List;

/** Chooses the loopback ports through which nodes reach each other. Tests insert proxies here. */
public interface NodeNetwork {
  NodeNetwork DIRECT = new NodeNetwork() {};

  /** Returns the port to which {@code source} connects to reach {@code master}. */
  default int getMasterPort(NodeDefinition source, NodeDefinition master) {
    return master.port();
  }

  /** Returns the address options of the {@code worker} command for {@code worker}. */
  default List<String> getWorkerArguments(NodeDefinition worker) {
    return List.of();
  }
}
