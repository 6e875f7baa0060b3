package dev.keelson.formats.io;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Reads a range of a pinned object sequentially, through a pooled buffer. */
public final class RangeInput extends InputStream {
  private final ObjectStore store;
  private final ObjectMetadata object;
  private final int readAheadBytes;
  private final long endPosition;
  private long fetchPosition;
  private byte[] buffer = BufferPool.EMPTY_BUFFER;
  private boolean ownsBuffer = true;
  private int offset;
  private int limit;

  /** Reads {@code [start, end)} with requests of about {@code readAheadBytes}. */
  public RangeInput(
      ObjectStore store, ObjectMetadata object, long start, long end, int readAheadBytes) {
    this.store = store;
    this.object = object;
    this.readAheadBytes = readAheadBytes;
    this.fetchPosition = start;
    this.endPosition = end;
  }

  /** Reads bytes of {@code object} that were already fetched to a buffer, which the caller owns. */
  public RangeInput(
      ObjectStore store, ObjectMetadata object, byte[] buffer, int offset, int length) {
    this(store, object, 0, 0, 0);
    this.buffer = buffer;
    this.offset = offset;
    this.limit = offset + length;
    ownsBuffer = false;
  }

  /** Returns the size of the buffer, unless the caller owns it. */
  public int getRetainedBytes() {
    return ownsBuffer ? buffer.length : 0;
  }

  public long getRemainingBytes() {
    return endPosition - fetchPosition + (limit - offset);
  }

  /** Returns the array that the last result of {@link #consumeBytes} refers to. */
  public byte[] getBuffer() {
    return buffer;
  }

  /** Returns the offset of the next {@code count} bytes, which stay valid until the next read. */
  public int consumeBytes(int count) {
    prefetchBytes(count);
    offset += count;
    return offset - count;
  }

  /** Buffers at least {@code count} bytes. */
  public void prefetchBytes(int count) {
    if (count < 0 || count > getRemainingBytes()) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "length is %d bytes, but %d remain".formatted(count, getRemainingBytes()));
    }
    int bufferedCount = limit - offset;
    if (bufferedCount >= count) {
      return;
    }
    int size = (int) Math.min(getRemainingBytes(), Math.max(count, readAheadBytes));
    buffer = BufferPool.compactBuffer(buffer, offset, bufferedCount, size);
    offset = 0;
    limit = bufferedCount;
    store.readRange(object, fetchPosition, ByteBuffer.wrap(buffer, limit, size - limit));
    fetchPosition += size - limit;
    limit = size;
  }

  @Override
  public int read() {
    if (getRemainingBytes() == 0) {
      return -1;
    }
    int index = consumeBytes(1);
    return buffer[index] & 0xFF;
  }

  @Override
  public int read(byte[] destination, int destinationOffset, int length) {
    if (getRemainingBytes() == 0) {
      return length == 0 ? 0 : -1;
    }
    if (offset == limit && length > readAheadBytes / 2) {
      // The buffer would save few requests, and cost a copy.
      int count = (int) Math.min(length, getRemainingBytes());
      store.readRange(
          object, fetchPosition, ByteBuffer.wrap(destination, destinationOffset, count));
      fetchPosition += count;
      return count;
    }
    prefetchBytes(1);
    int count = Math.min(length, limit - offset);
    System.arraycopy(buffer, offset, destination, destinationOffset, count);
    offset += count;
    return count;
  }

  @Override
  public int available() {
    return (int) Math.min(Integer.MAX_VALUE, getRemainingBytes());
  }

  @Override
  public void close() {
    if (ownsBuffer) {
      BufferPool.releaseBuffer(buffer);
    }
    buffer = BufferPool.EMPTY_BUFFER;
    fetchPosition = endPosition;
    offset = 0;
    limit = 0;
  }
}
