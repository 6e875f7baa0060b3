package dev.keelson.worker.shuffle;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The buffers through which tasks write their outputs. They are direct while they fit the pool's
 * capacity, and on the heap beyond it, so direct memory does not grow with the task count.
 * Thread-safe.
 */
final class WriteBufferPool {
  /** A buffer of this size stays in the processor's cache. */
  static final int MIN_BUFFER_BYTES = 256 << 10;

  private static final int MAX_BUFFER_BYTES = 2 << 20;

  private final int bufferBytes;
  private final Deque<ByteBuffer> idleBuffers = new ArrayDeque<>();
  private long unallocatedBytes;

  WriteBufferPool(long capacityBytes, int slotCount) {
    // Tiny tasks double the number of running tasks.
    bufferBytes = Math.clamp(capacityBytes / (2L * slotCount), MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
    unallocatedBytes = capacityBytes;
  }

  synchronized ByteBuffer acquireBuffer() {
    if (!idleBuffers.isEmpty()) {
      return idleBuffers.pop().clear();
    }
    if (unallocatedBytes < bufferBytes) {
      return ByteBuffer.allocate(MIN_BUFFER_BYTES);
    }
    unallocatedBytes -= bufferBytes;
    return ByteBuffer.allocateDirect(bufferBytes);
  }

  synchronized void releaseBuffer(ByteBuffer buffer) {
    if (buffer.isDirect()) {
      idleBuffers.push(buffer);
    }
  }
}
