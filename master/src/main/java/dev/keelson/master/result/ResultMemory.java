package dev.keelson.master.result;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MonitoredOperation;
import java.util.concurrent.Semaphore;

/**
 * Bounds the heap of the result pages that are being built or sent. Ordinary reads share an eighth
 * of the heap. One read at a time may exceed the ordinary size, up to half of the heap; it waits
 * for nothing else, so reads cannot deadlock. Thread-safe.
 */
final class ResultMemory {
  private static final int ORDINARY_READ_BYTES = 12 << 20;

  private final Semaphore ordinaryBytes;
  private final Semaphore largeReadPermit = new Semaphore(1, true);
  private final long maxReadBytes;

  ResultMemory(long heapBytes) {
    ordinaryBytes = new Semaphore(Math.clamp(heapBytes / 8, ORDINARY_READ_BYTES, 1 << 30), true);
    maxReadBytes = Math.min(heapBytes / 2, 2000L << 20);
  }

  /** Blocks until the memory of an ordinary read is free. */
  Reservation reserveRead() {
    acquirePermits(ordinaryBytes, ORDINARY_READ_BYTES);
    return new Reservation();
  }

  private static void acquirePermits(Semaphore semaphore, int permitCount) {
    try (var _ = MonitoredOperation.awaitOtherOperation()) {
      semaphore.acquire(permitCount);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new KeelsonException(ErrorCode.CANCELLED, "The read of the result was interrupted", e);
    }
  }

  /** The memory of one read. Not thread-safe. */
  final class Reservation {
    private int reservedBytes = ORDINARY_READ_BYTES;
    private boolean isLarge;

    /** Blocks until the read may hold {@code byteCount} bytes in total, or throws. */
    void ensureCapacity(long byteCount) {
      if (byteCount > maxReadBytes) {
        throw new KeelsonException(
            ErrorCode.LIMIT_EXCEEDED,
            "Reading a row of the result needs at least %d MiB; the leader's --memory allows %d MiB. Select smaller values, write them to a table, or give the masters more --memory"
                .formatted(Math.ceilDiv(byteCount, 1 << 20), maxReadBytes >> 20));
      }
      if (byteCount > reservedBytes && !isLarge) {
        acquirePermits(largeReadPermit, 1);
        isLarge = true;
      }
    }

    /** Releases the memory beyond {@code byteCount} bytes. */
    void reduceCapacity(int byteCount) {
      if (byteCount <= reservedBytes) {
        ordinaryBytes.release(reservedBytes - byteCount);
        reservedBytes = byteCount;
        if (isLarge) {
          isLarge = false;
          largeReadPermit.release();
        }
      }
    }
  }
}
