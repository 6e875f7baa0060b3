package dev.keelson.systemtests.harness;

import java.io.IOException;
import java.util.List;

/** The faults of the night run's schedule. */
public interface FaultInjector {
  /** Freezes the nodes' processes. Their connections stay open. */
  void pauseNodes(List<String> nodeIds) throws IOException;

  void resumeNodes(List<String> nodeIds) throws IOException;

  /** Cuts a master off from the other masters only. */
  void isolateMaster(String nodeId) throws IOException;

  void reconnectMaster(String nodeId) throws IOException;

  /** Kills the nodes, which closes their connections, and deletes their local data. */
  void destroyNodes(List<String> nodeIds) throws IOException;

  /**
   * Makes the nodes and their local data unreachable for good, without closing their connections.
   */
  void silenceNodes(List<String> nodeIds) throws IOException;
}
