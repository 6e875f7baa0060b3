package dev.keelson.worker.shuffle;

import java.util.List;
import java.util.function.Consumer;

/** Divides a list of chunks at arbitrary byte positions. */
final class ChunkCursor {
  private final List<Chunk> chunks;
  private int chunkIndex;
  private long chunkOffset;

  ChunkCursor(List<Chunk> chunks) {
    this.chunks = chunks;
  }

  boolean hasRemaining() {
    return chunkIndex < chunks.size();
  }

  void skipBytes(long byteCount) {
    chunkOffset += byteCount;
    while (hasRemaining() && chunkOffset >= chunks.get(chunkIndex).length()) {
      chunkOffset -= chunks.get(chunkIndex++).length();
    }
  }

  /**
   * Passes the next bytes, at most {@code maxBytes}, to {@code consumer} and returns their count.
   */
  long takeBytes(long maxBytes, Consumer<Chunk> consumer) {
    long takenBytes = 0;
    while (takenBytes < maxBytes && hasRemaining()) {
      Chunk chunk = chunks.get(chunkIndex);
      long length = Math.min(maxBytes - takenBytes, chunk.length() - chunkOffset);
      consumer.accept(length == chunk.length() ? chunk : chunk.slice(chunkOffset, length));
      takenBytes += length;
      chunkOffset += length;
      if (chunkOffset == chunk.length()) {
        chunkIndex++;
        chunkOffset = 0;
      }
    }
    return takenBytes;
  }
}
