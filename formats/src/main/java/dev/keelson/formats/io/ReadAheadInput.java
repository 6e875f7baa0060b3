package dev.keelson.formats.io;

import dev.keelson.columnar.MemoryBudget;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;

/**
 * Reads a remote object sequentially. Several blocks before {@code expectedEnd} are fetched at
 * once. Those after it start small and are fetched on demand, because they only complete a last
 * record.
 */
public final class ReadAheadInput extends InputStream {
  private static final int MIN_BLOCK_BYTES = 512 * 1024;
  private static final long MAX_BLOCK_BYTES =
      Math.clamp(
          MemoryBudget.getProcessBudget().getMaxFileBufferBytes() / 16, MIN_BLOCK_BYTES, 4 << 20);
  private static final int MAX_BLOCK_COUNT = 4;

  private final ObjectStore store;
  private final ObjectMetadata object;
  private final long expectedEnd;
  private final Deque<Future<RangeInput>> blocks = new ArrayDeque<>();
  private long fetchPosition;

  public ReadAheadInput(ObjectStore store, ObjectMetadata object, long start, long expectedEnd) {
    this.store = store;
    this.object = object;
    this.fetchPosition = start;
    this.expectedEnd = Math.min(expectedEnd, object.length());
  }

  @Override
  public int read() {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : value[0] & 0xFF;
  }

  @Override
  public int read(byte[] destination, int offset, int length) {
    while (fetchPosition < object.length()
        && (blocks.isEmpty() || (fetchPosition < expectedEnd && blocks.size() < MAX_BLOCK_COUNT))) {
      startBlock();
    }
    if (blocks.isEmpty()) {
      return length == 0 ? 0 : -1;
    }
    RangeInput block = ParallelRequests.getResult(blocks.element());
    int count = block.read(destination, offset, length);
    if (block.getRemainingBytes() == 0) {
      block.close();
      var _ = blocks.remove();
    }
    return count;
  }

  /** A gzip stream looks for a further member only if this is positive. */
  @Override
  public int available() {
    return fetchPosition < object.length() || !blocks.isEmpty() ? 1 : 0;
  }

  @Override
  public void close() {
    blocks.forEach(block -> block.cancel(true));
    blocks.clear();
    fetchPosition = object.length();
  }

  private void startBlock() {
    long length = Math.abs(expectedEnd - fetchPosition) + MIN_BLOCK_BYTES;
    long end =
        Math.min(
            object.length(),
            fetchPosition
                + (length < MAX_BLOCK_BYTES + MIN_BLOCK_BYTES ? length : MAX_BLOCK_BYTES));
    RangeInput block = new RangeInput(store, object, fetchPosition, end, Integer.MAX_VALUE);
    blocks.add(
        ParallelRequests.startRequest(
            () -> {
              block.prefetchBytes(1);
              return block;
            }));
    fetchPosition = end;
  }
}
