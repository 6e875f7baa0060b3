package dev.keelson.worker;

import dev.keelson.columnar.MemoryBudget;
import dev.keelson.protocol.transport.ClusterCredentials;
import dev.keelson.protocol.transport.NodeAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The settings of one worker process.
 *
 * @param directory holds all of this worker's local data
 * @param dataBindAddress where this worker listens for other workers; port 0 selects a free port
 * @param advertisedAddress where other workers reach it; by default the bound address
 * @param httpBindAddress where it serves metrics and health checks, if it does
 * @param masters the address at which this worker reaches each master
 * @param heapBytes the part of the Java heap that this worker divides among its uses, normally all
 *     of it
 * @param storageUri the cluster's directory in durable storage, {@code file://} or {@code s3://}
 * @param environment the variables that {@code ${env:NAME}} may read
 */
public record WorkerConfiguration(
    String nodeId,
    Path directory,
    String rack,
    NodeAddress dataBindAddress,
    Optional<NodeAddress> advertisedAddress,
    Optional<NodeAddress> httpBindAddress,
    List<NodeAddress> masters,
    ClusterCredentials credentials,
    int slotCount,
    long heapBytes,
    String storageUri,
    Map<String, String> environment) {
  private static final long MIN_HEAP_BYTES = 48L << 20;

  public WorkerConfiguration {
    if (masters.isEmpty()) {
      throw new IllegalArgumentException("masters is empty; expected at least one address");
    }
    if (slotCount < 1) {
      throw new IllegalArgumentException(
          "slot count is %d; expected at least 1".formatted(slotCount));
    }
    if (heapBytes < MIN_HEAP_BYTES) {
      throw new IllegalArgumentException(
          "heap size is %d bytes; expected at least %d".formatted(heapBytes, MIN_HEAP_BYTES));
    }
  }

  public MemoryBudget getMemoryBudget() {
    return new MemoryBudget(heapBytes);
  }

  @Override
  public String toString() {
    return "WorkerConfiguration[nodeId=%s, directory=%s, masters=%s]"
        .formatted(nodeId, directory, masters);
  }
}
