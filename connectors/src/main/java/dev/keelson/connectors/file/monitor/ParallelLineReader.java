package dev.keelson.connectors.file.monitor;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.connectors.file.fingerprint.ListedFile;
import dev.keelson.connectors.file.fingerprint.RecordHashes;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.formats.text.TextInput;
import dev.keelson.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.Future;

/**
 * Reads and hashes consecutive blocks of a local plain-text file on other threads. A block yields
 * the lines that start in it. Each read requires the listed version of the file, so the order of
 * the reads does not matter. Not thread-safe.
 */
final class ParallelLineReader {
  static final int BLOCK_BYTES = 480 << 10;

  /** A block's last line must end within this many bytes after the block. */
  static final int OVERLAP_BYTES = 32 << 10;

  private static final int READ_BYTES = BLOCK_BYTES + OVERLAP_BYTES;

  /** Whole lines in {@code bytes[0..length)}, which end at {@code endOffset} in the file. */
  @SuppressWarnings("ArrayRecordComponent") // Blocks are never compared.
  record Block(byte[] bytes, int length, int[] lineEnds, long endOffset, RecordHashes hashes) {}

  private final ObjectStore store;
  private final ListedFile file;
  private final long startOffset;
  private final Deque<Future<Optional<Block>>> pendingBlocks = new ArrayDeque<>();
  private long nextOffset;

  /** A line starts at {@code offset}. */
  ParallelLineReader(ObjectStore store, ListedFile file, long offset) {
    this.store = store;
    this.file = file;
    try (TextInput input = file.openText(offset, offset)) {
      input.skipByteOrderMark();
      startOffset = input.getPosition();
    }
    nextOffset = startOffset;
  }

  static boolean isApplicable(ListedFile file, long startOffset) {
    return ChunkQueue.BACKGROUND_CHUNK_COUNT > 0
        && file.allowsAppends()
        && file.metadata().length() - startOffset > 2 * READ_BYTES;
  }

  /**
   * Returns nothing near the end of the file, at a long line, or if the file has changed. The
   * caller must then read the remaining text sequentially.
   */
  Optional<Block> readNextBlock() {
    while (pendingBlocks.size() < ChunkQueue.BACKGROUND_CHUNK_COUNT
        && nextOffset + READ_BYTES < file.metadata().length()) {
      long offset = nextOffset;
      pendingBlocks.add(ParallelRequests.startRequest(() -> readBlock(offset)));
      nextOffset += BLOCK_BYTES;
    }
    return Optional.ofNullable(pendingBlocks.poll()).flatMap(ParallelRequests::getResult);
  }

  /** Two blocks meet after the first line feed at or after the second one's offset. */
  private Optional<Block> readBlock(long offset) {
    byte[] bytes = BufferPool.acquireBuffer(READ_BYTES);
    try {
      store.readRange(file.metadata(), offset, ByteBuffer.wrap(bytes, 0, READ_BYTES));
      GrowthVerifier.verifyIdentity(file);
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.INPUT_CHANGED) {
        throw e;
      }
      return Optional.empty();
    }
    int start = offset == startOffset ? 0 : findNextLine(bytes, 0);
    int end = findNextLine(bytes, BLOCK_BYTES);
    if (end > READ_BYTES) {
      return Optional.empty();
    }
    int length = end - start;
    System.arraycopy(bytes, start, bytes, 0, length);
    int[] lineEnds = ByteSearch.findLineEnds(bytes, length);
    RecordHashes hashes = RecordHashes.hashLines(bytes, lineEnds, offset + start);
    return Optional.of(new Block(bytes, length, lineEnds, offset + end, hashes));
  }

  private static int findNextLine(byte[] bytes, int startIndex) {
    return ByteSearch.findByte(bytes, startIndex, READ_BYTES, (byte) '\n') + 1;
  }
}
