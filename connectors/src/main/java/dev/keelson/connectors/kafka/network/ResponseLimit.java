package dev.keelson.connectors.kafka.network;

import dev.keelson.columnar.MemoryBudget;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.InvalidReceiveException;
import org.apache.kafka.common.utils.Utils;

/**
 * Checks the length that each response of one connection states, before it is allocated. Another
 * service's reply, read as a length, is usually hundreds of megabytes. A refusal closes the
 * connection.
 */
final class ResponseLimit implements MemoryPool {
  /** The first response lists the broker's API versions. */
  private static final int MAX_FIRST_RESPONSE_BYTES = 64 << 10;

  /** Longer responses share one budget in the process. */
  private static final int MAX_ORDINARY_RESPONSE_BYTES = 4 << 20;

  /** The open connections whose latest response is longer. Its monitor guards it. */
  private static final Map<SelectionKey, Integer> LONG_RESPONSE_BYTES = new WeakHashMap<>();

  private final SelectionKey connection;
  private final long maxResponseBytes;
  private final Consumer<String> refusalListener;
  private final IntFunction<ByteBuffer> allocator;
  private int previousBytes = -1;

  ResponseLimit(
      SelectionKey connection,
      long maxResponseBytes,
      Consumer<String> refusalListener,
      IntFunction<ByteBuffer> allocator) {
    this.allocator = allocator;
    this.connection = connection;
    this.maxResponseBytes = maxResponseBytes;
    this.refusalListener = refusalListener;
  }

  void checkLength(int byteCount) {
    if (previousBytes < 0 && byteCount > MAX_FIRST_RESPONSE_BYTES) {
      throw refuseResponse(
          "does not answer in Kafka's protocol; check the broker's advertised.listeners and 'properties.security.protocol'");
    }
    if (Math.max(previousBytes, byteCount) > MAX_ORDINARY_RESPONSE_BYTES
        && !tryReserve(byteCount)) {
      throw refuseResponse(
          "sent a response of %d bytes, for which this node has too little memory"
              .formatted(byteCount));
    }
    previousBytes = byteCount;
  }

  private boolean tryReserve(int byteCount) {
    synchronized (LONG_RESPONSE_BYTES) {
      LONG_RESPONSE_BYTES.keySet().removeIf(key -> key.equals(connection) || !key.isValid());
      if (byteCount <= MAX_ORDINARY_RESPONSE_BYTES) {
        return true;
      }
      long reservedBytes =
          LONG_RESPONSE_BYTES.values().stream().mapToLong(Integer::longValue).sum();
      if (byteCount
          > Math.min(
              maxResponseBytes,
              MemoryBudget.getProcessBudget().getMaxUnreservedAllocationBytes() - reservedBytes)) {
        return false;
      }
      LONG_RESPONSE_BYTES.put(connection, byteCount);
      return true;
    }
  }

  private InvalidReceiveException refuseResponse(String reason) {
    Socket socket = ((SocketChannel) connection.channel()).socket();
    String message =
        Utils.formatAddress(socket.getInetAddress().getHostAddress(), socket.getPort())
            + " "
            + reason;
    refusalListener.accept(message);
    return new InvalidReceiveException(message);
  }

  @Override
  public ByteBuffer tryAllocate(int byteCount) {
    checkLength(byteCount);
    return allocator.apply(byteCount);
  }

  @Override
  public void release(ByteBuffer buffer) {}

  @Override
  public long size() {
    return Long.MAX_VALUE;
  }

  @Override
  public long availableMemory() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isOutOfMemory() {
    return false;
  }
}
