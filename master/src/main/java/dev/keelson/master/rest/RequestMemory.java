package dev.keelson.master.rest;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Bounds the total size of the large request bodies that are being processed. Thread-safe. */
final class RequestMemory {
  static final int MAX_BODY_BYTES = 8 << 20;

  /** A smaller body never waits. The limit on connections bounds their total. */
  private static final int MIN_LARGE_BODY_BYTES = 32 << 10;

  private final Semaphore freeBytes;
  private final Duration timeout;

  /** Parsing a body takes about 8 times its size, so large bodies get an eighth of the heap. */
  RequestMemory(long heapBytes, Duration timeout) {
    this.freeBytes = new Semaphore(Math.clamp(heapBytes / 64, MAX_BODY_BYTES, 1 << 30), true);
    this.timeout = timeout;
  }

  Reservation createReservation() {
    return new Reservation();
  }

  /** The memory of one request. Not thread-safe. */
  final class Reservation implements AutoCloseable {
    private int reservedBytes;

    /** Reads a body of at most {@code maxLength} bytes, once the memory for it is free. */
    byte[] readBody(InputStream input, long maxLength) throws IOException {
      byte[] prefix = input.readNBytes(MIN_LARGE_BODY_BYTES);
      if (prefix.length < MIN_LARGE_BODY_BYTES) {
        return prefix;
      }
      if (!tryReserveBytes(Math.clamp(maxLength, 0, MAX_BODY_BYTES))) {
        // A client that is still sending would get a reset instead of the response.
        ByteStreams.exhaust(ByteStreams.limit(input, MAX_BODY_BYTES));
        throw new RequestRefusedException(
            Reason.TOO_MANY_JOBS,
            "Other large requests have held the master's memory for %d s; retry later, or give the masters more --memory"
                .formatted(timeout.toSeconds()));
      }
      byte[] body = Bytes.concat(prefix, input.readNBytes(MAX_BODY_BYTES + 1 - prefix.length));
      if (body.length > MAX_BODY_BYTES) {
        throw new RequestRefusedException(
            Reason.REQUEST_TOO_LARGE,
            "The request body has more than %d bytes".formatted(MAX_BODY_BYTES));
      }
      return body;
    }

    private boolean tryReserveBytes(int byteCount) throws InterruptedIOException {
      try {
        boolean isReserved =
            freeBytes.tryAcquire(byteCount, timeout.toMillis(), TimeUnit.MILLISECONDS);
        reservedBytes += isReserved ? byteCount : 0;
        return isReserved;
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("The server is closing");
      }
    }

    @Override
    public void close() {
      freeBytes.release(reservedBytes);
      reservedBytes = 0;
    }
  }
}
