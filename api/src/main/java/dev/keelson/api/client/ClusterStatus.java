package dev.keelson.api.client;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;

/**
 * The response to {@code GET /api/v1/cluster}: the leader's view of all masters and workers.
 *
 * @param leaderCpuSeconds the CPU time that the leader's process has used
 */
public record ClusterStatus(
    String clusterId, long epoch, double leaderCpuSeconds, List<NodeStatus> nodes) {
  @JsonIgnore
  public String getLeaderId() {
    return nodes.stream().filter(NodeStatus::leader).findFirst().orElseThrow().id();
  }
}
