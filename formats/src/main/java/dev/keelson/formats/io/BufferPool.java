package dev.keelson.formats.io;

import dev.keelson.columnar.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recycles the large scratch arrays of file readers. A page buffer is often a humongous object for
 * the collector, and a new one would have to be zeroed and faulted in for every column chunk.
 */
public final class BufferPool {
  /** Every buffer has this many bytes beyond the requested size, so that word reads may overrun. */
  public static final int PADDING_BYTES = 64;

  @SuppressWarnings("MutablePublicArray") // It has only padding, whose content is undefined.
  public static final byte[] EMPTY_BUFFER = new byte[PADDING_BYTES];

  private static final int MIN_POOLED_BYTES = 16 * 1024;
  private static final long CAPACITY_BYTES =
      MemoryBudget.getProcessBudget().getFileBufferPoolBytes();

  // Ordered from the least to the most recently released. Guarded by the class's monitor.
  private static final List<byte[]> FREE_BUFFERS = new ArrayList<>();
  private static long freeByteCount;
  private static boolean wasRecentlyUsed;

  private BufferPool() {}

  /** Returns a buffer with undefined content and at least {@code size} bytes plus the padding. */
  public static byte[] acquireBuffer(int size) {
    int length = Math.addExact(size, PADDING_BYTES);
    if (length < MIN_POOLED_BYTES) {
      return new byte[length];
    }
    byte[] buffer = removeBuffer(length);
    return buffer != null ? buffer : new byte[Math.addExact(length, length / 32)];
  }

  /** Returns {@code buffer} if it can hold {@code size} bytes; otherwise replaces it. */
  public static byte[] ensureCapacity(byte[] buffer, int size) {
    return compactBuffer(buffer, 0, 0, size);
  }

  /** Like {@link #ensureCapacity}, and moves {@code count} bytes from {@code offset} to index 0. */
  public static byte[] compactBuffer(byte[] buffer, int offset, int count, int size) {
    if (buffer.length - PADDING_BYTES >= size) {
      System.arraycopy(buffer, offset, buffer, 0, count);
      return buffer;
    }
    byte[] replacement = acquireBuffer(size);
    System.arraycopy(buffer, offset, replacement, 0, count);
    releaseBuffer(buffer);
    return replacement;
  }

  /** Takes ownership of {@code buffer}, which the caller must not access again. */
  public static synchronized void releaseBuffer(byte[] buffer) {
    if (buffer.length < MIN_POOLED_BYTES || buffer.length > CAPACITY_BYTES) {
      return;
    }
    FREE_BUFFERS.add(buffer);
    freeByteCount += buffer.length;
    while (freeByteCount > CAPACITY_BYTES) {
      freeByteCount -= FREE_BUFFERS.removeFirst().length;
    }
  }

  /** Frees all buffers if none has been requested since the previous call. */
  public static synchronized void evictIdleBuffers() {
    if (!wasRecentlyUsed) {
      FREE_BUFFERS.clear();
      freeByteCount = 0;
    }
    wasRecentlyUsed = false;
  }

  private static synchronized byte @Nullable [] removeBuffer(int minLength) {
    wasRecentlyUsed = true;
    for (int index = FREE_BUFFERS.size() - 1; index >= 0; index--) {
      int length = FREE_BUFFERS.get(index).length;
      if (length >= minLength && length / 2 <= minLength) {
        freeByteCount -= length;
        return FREE_BUFFERS.remove(index);
      }
    }
    return null;
  }
}
