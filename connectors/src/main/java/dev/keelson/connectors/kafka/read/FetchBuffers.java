package dev.keelson.connectors.kafka.read;

import dev.keelson.columnar.MemoryBudget;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.network.ResponseAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Receives one fetcher's large responses in direct buffers, which all fetchers of the process
 * reuse. A heap buffer would be zeroed, and then filled from a temporary direct buffer. Not
 * thread-safe.
 */
final class FetchBuffers implements ResponseAllocator, AutoCloseable {
  private static final int MIN_POOLED_BYTES = 128 << 10;

  /** A response has the headers of its partitions in addition to their records. */
  private static final int BUFFER_BYTES = KafkaTable.DEFAULT_MAX_FETCH_BYTES + (32 << 10);

  private static final long MAX_BUFFER_COUNT =
      MemoryBudget.getProcessBudget().getSourceReceiveBufferBytes() / BUFFER_BYTES;

  // Guarded by the class's monitor.
  private static final Deque<ByteBuffer> FREE_BUFFERS = new ArrayDeque<>();
  private static int bufferCount;

  private record Lease(ByteBuffer buffer, FetchedBatches lastBatches) {}

  /** By connection id, the buffer of the latest response, unless it has a lease. */
  private final Map<String, ByteBuffer> latestBuffers = new HashMap<>();

  private final List<Lease> leases = new ArrayList<>();

  /** Invalidates the connection's previous response, unless {@link #retainResponse} followed it. */
  @Override
  public ByteBuffer allocateBuffer(String connectionId, int byteCount) {
    releaseBuffer(latestBuffers.remove(connectionId));
    ByteBuffer buffer =
        byteCount < MIN_POOLED_BYTES || byteCount > BUFFER_BYTES ? null : tryAcquireBuffer();
    if (buffer == null) {
      return ByteBuffer.allocate(byteCount);
    }
    latestBuffers.put(connectionId, buffer);
    return buffer.slice(0, byteCount);
  }

  /** Keeps a connection's latest response valid while {@code lastBatches} is unread. */
  void retainResponse(String connectionId, FetchedBatches lastBatches) {
    ByteBuffer buffer = latestBuffers.remove(connectionId);
    if (buffer != null) {
      leases.add(new Lease(buffer, lastBatches));
    }
  }

  /** Releases the retained responses whose last batches are not in {@code unreadBatches}. */
  void releaseResponses(Collection<FetchedBatches> unreadBatches) {
    while (!leases.isEmpty() && !unreadBatches.contains(leases.getFirst().lastBatches())) {
      releaseBuffer(leases.removeFirst().buffer());
    }
  }

  /** Follows the closing of all connections. */
  @Override
  public void close() {
    releaseResponses(List.of());
    latestBuffers.values().forEach(FetchBuffers::releaseBuffer);
    latestBuffers.clear();
  }

  private static synchronized @Nullable ByteBuffer tryAcquireBuffer() {
    if (FREE_BUFFERS.isEmpty() && bufferCount < MAX_BUFFER_COUNT) {
      FREE_BUFFERS.add(ByteBuffer.allocateDirect(BUFFER_BYTES));
      bufferCount++;
    }
    return FREE_BUFFERS.pollLast();
  }

  private static synchronized void releaseBuffer(@Nullable ByteBuffer buffer) {
    if (buffer != null) {
      FREE_BUFFERS.add(buffer);
    }
  }
}
