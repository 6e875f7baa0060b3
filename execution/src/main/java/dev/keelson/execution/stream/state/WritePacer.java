package dev.keelson.execution.stream.state;

import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;

/**
 * Is told the size of each piece of one write or upload, and delays its thread to keep it at a
 * rate.
 */
final class WritePacer implements IntConsumer {
  /** The first bytes are not delayed, because small files load neither the cores nor storage. */
  private static final long BURST_BYTES = 8 << 20;

  private final double nanosPerByte;
  private final Runnable cancellationCheck;
  private final long startNanos = System.nanoTime();
  private long byteCount;

  /** A {@code nanosPerByte} of 0 means no delay. {@code cancellationCheck} runs for each piece. */
  WritePacer(double nanosPerByte, Runnable cancellationCheck) {
    this.nanosPerByte = nanosPerByte;
    this.cancellationCheck = cancellationCheck;
  }

  @Override
  public void accept(int pieceBytes) {
    cancellationCheck.run();
    byteCount += pieceBytes;
    LockSupport.parkNanos(
        (long) ((byteCount - BURST_BYTES) * nanosPerByte) - (System.nanoTime() - startNanos));
  }
}
