package dev.keelson.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultFileRegion;
import io.netty.util.ReferenceCounted;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Turns chunks into the parts of a frame. Large file ranges are sent without a copy. */
final class ResponsePayload {
  /** Below this size, one copy into a shared buffer costs less than a separate call and packet. */
  private static final int MIN_ZERO_COPY_BYTES = 256 << 10;

  private ResponsePayload() {}

  /** Returns buffers and file regions that the caller owns. */
  static List<ReferenceCounted> createParts(List<Chunk> chunks, ByteBufAllocator allocator)
      throws IOException {
    Chunk.prefetchChunks(chunks);
    List<ReferenceCounted> parts = new ArrayList<>();
    try {
      int start = 0;
      for (int index = 0; index < chunks.size(); index++) {
        if (chunks.get(index) instanceof Chunk.InFile(SharedFile file, long position, long length)
            && length >= MIN_ZERO_COPY_BYTES) {
          copyChunks(chunks.subList(start, index), allocator, parts);
          parts.add(new DefaultFileRegion(file.getPath().toFile(), position, length));
          start = index + 1;
        }
      }
      copyChunks(chunks.subList(start, chunks.size()), allocator, parts);
      return parts;
    } catch (IOException | RuntimeException e) {
      parts.forEach(ReferenceCounted::release);
      throw e;
    }
  }

  private static void copyChunks(
      List<Chunk> chunks, ByteBufAllocator allocator, List<ReferenceCounted> parts)
      throws IOException {
    if (chunks.isEmpty()) {
      return;
    }
    int byteCount = (int) chunks.stream().mapToLong(Chunk::length).sum();
    ByteBuf buffer = allocator.directBuffer(byteCount, byteCount).writerIndex(byteCount);
    parts.add(buffer);
    ByteBuffer target = buffer.nioBuffer().slice();
    for (Chunk chunk : chunks) {
      target.limit(target.position() + (int) chunk.length());
      switch (chunk) {
        case Chunk.InMemory(ByteBuffer bytes) -> target.put(bytes.duplicate());
        case Chunk.InPeerFile _ -> throw new IllegalArgumentException("Cannot relay " + chunk);
        case Chunk.InFile(SharedFile file, long position, long _) ->
            file.readFully(position, target);
      }
    }
  }
}
