package dev.keelson.worker;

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
 * @param heapBytes the part of the Java heap that this worker divides among its uses, normally
 *     {@code Runtime.maxMemory()}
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

  /** The heap that the runtime needs whatever its size: classes, connections, plans. */
  private static final long RESERVED_HEAP_BYTES = 24L << 20;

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

  /** Returns the memory for operators, over all slots. */
  public long getTaskMemoryBytes() {
    return (heapBytes - RESERVED_HEAP_BYTES) / 2;
  }

  /**
   * Returns the memory for fetched shuffle input, beyond which it is stored on disk. A third as
   * much again caches merged partitions.
   */
  public long getFetchMemoryBytes() {
    return (heapBytes - RESERVED_HEAP_BYTES) / 6;
  }

  @Override
  public String toString() {
    return "WorkerConfiguration[nodeId=%s, directory=%s, masters=%s]"
        .formatted(nodeId, directory, masters);
  }
}
