package dev.keelson.connectors.file.monitor;

import dev.keelson.connectors.file.fingerprint.RecordHashes;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.formats.text.TextInput;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Whole lines in {@code bytes[0..length)}, which start at {@code fileOffset} of a file's text. */
@SuppressWarnings("ArrayRecordComponent") // Chunks are never compared.
record TextChunk(byte[] bytes, int length, long fileOffset, Future<RecordHashes> hashes) {
  private static final long HEAP_BYTES_PER_BACKGROUND_CHUNK = 128 << 20;

  /**
   * A directory has one reader, so other threads of its worker hash this many chunks ahead of the
   * scanner, and decode as many ahead of the task. See journal/monitored-file-identity.md.
   */
  static final int BACKGROUND_CHUNK_COUNT =
      Math.min(
          4 * (Runtime.getRuntime().availableProcessors() - 1),
          Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_BACKGROUND_CHUNK, 0, 8));

  /** Consumes the buffered text of {@code input} before the index {@code end}. */
  static TextChunk takeText(TextInput input, int end, boolean hashesInBackground) {
    int length = end - input.getOffset();
    long fileOffset = input.getPosition();
    byte[] bytes = BufferPool.acquireBuffer(length);
    System.arraycopy(input.getBuffer(), input.getOffset(), bytes, 0, length);
    input.setOffset(end);
    return new TextChunk(
        bytes,
        length,
        fileOffset,
        hashesInBackground
            ? ParallelRequests.startRequest(() -> RecordHashes.hashLines(bytes, length, fileOffset))
            : CompletableFuture.completedFuture(RecordHashes.hashLines(bytes, length, fileOffset)));
  }
}
