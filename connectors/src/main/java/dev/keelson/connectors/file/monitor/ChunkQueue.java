package dev.keelson.connectors.file.monitor;

import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.connectors.file.fingerprint.RecordHashes;
import dev.keelson.connectors.file.fingerprint.TextPrefix;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.formats.text.TextInput;
import dev.keelson.protocol.connector.FilePosition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Verifies and hashes consecutive chunks of one file in the background, while the scanner reads the
 * next ones. It emits them in order on the scanner's thread, and none after a failed verification.
 */
final class ChunkQueue {
  private static final long HEAP_BYTES_PER_BACKGROUND_CHUNK = 128 << 20;

  /**
   * A directory has one reader, so other threads of its worker hash this many chunks ahead of the
   * scanner, and decode as many ahead of the task. See journal/monitored-file-identity.md.
   */
  static final int BACKGROUND_CHUNK_COUNT =
      Math.min(
          4 * (Runtime.getRuntime().availableProcessors() - 1),
          Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_BACKGROUND_CHUNK, 0, 8));

  /** Whole lines in {@code bytes[0..length)}, and the file's text up to their end. */
  @SuppressWarnings("ArrayRecordComponent") // Chunks are never compared.
  record Chunk(byte[] bytes, int length, int[] lineEnds, TextPrefix end, RecordHashes hashes) {}

  private final UnreadFile unread;
  private final FilePosition startPosition;
  private final GrowthVerifier verifier;
  private final Consumer<Chunk> output;
  private final Deque<Future<Chunk>> pendingChunks = new ArrayDeque<>();

  // The bounds of the latest chunk.
  private @Nullable TextPrefix start;
  private TextPrefix end;

  ChunkQueue(
      UnreadFile unread,
      FilePosition startPosition,
      GrowthVerifier verifier,
      Consumer<Chunk> output) {
    this.unread = unread;
    this.startPosition = startPosition;
    this.verifier = verifier;
    this.output = output;
    end = new TextPrefix(startPosition.getOffset(), startPosition.getContentChecksum(), true);
  }

  /** Consumes the buffered text of {@code input} before {@code endIndex}. */
  void addChunk(TextInput input, int endIndex) {
    Supplier<Chunk> chunk = takeText(input, endIndex);
    if (BACKGROUND_CHUNK_COUNT == 0) {
      output.accept(chunk.get());
      return;
    }
    pendingChunks.add(ParallelRequests.startRequest(chunk::get));
    emitChunks(BACKGROUND_CHUNK_COUNT);
  }

  void flushChunks() {
    emitChunks(0);
  }

  /** Emits the remaining text of {@code input}. It follows {@link #flushChunks}. */
  void emitLastChunk(TextInput input) {
    output.accept(takeText(input, input.getLimit()).get());
  }

  private void emitChunks(int maxPendingCount) {
    while (pendingChunks.size() > maxPendingCount
        || (!pendingChunks.isEmpty() && pendingChunks.element().isDone())) {
      output.accept(ParallelRequests.getResult(pendingChunks.remove()));
    }
  }

  /** Any thread may call the result. */
  private Supplier<Chunk> takeText(TextInput input, int endIndex) {
    int length = endIndex - input.getOffset();
    byte[] bytes = input.takeBytes(endIndex);
    TextPrefix previousStart = start;
    TextPrefix previousEnd = end;
    TextPrefix chunkEnd =
        new TextPrefix(
            input.getPosition(), TextPrefix.extendChecksum(end.checksum(), bytes, length), true);
    start = previousEnd;
    end = chunkEnd;
    if (previousStart == null) {
      verifier.verifyFirstChunk(unread.key(), unread.file(), startPosition);
    }
    return () -> {
      if (previousStart != null) {
        verifier.verifyLaterChunk(unread.file(), previousStart, previousEnd);
      }
      int[] lineEnds = ByteSearch.findLineEnds(bytes, length);
      RecordHashes hashes = RecordHashes.hashLines(bytes, lineEnds, chunkEnd.offset() - length);
      return new Chunk(bytes, length, lineEnds, chunkEnd, hashes);
    };
  }
}
