package dev.keelson.connectors.kafka.network;

import java.nio.ByteBuffer;

/** Provides the buffers into which a client receives its responses. */
@FunctionalInterface
public interface ResponseAllocator {
  ResponseAllocator HEAP = (_, byteCount) -> ByteBuffer.allocate(byteCount);

  /** Returns a buffer of exactly {@code byteCount} bytes for the next response of a connection. */
  ByteBuffer allocateBuffer(String connectionId, int byteCount);
}
