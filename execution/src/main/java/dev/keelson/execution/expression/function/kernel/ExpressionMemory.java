package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for the large values of one operator's expressions. A kernel reserves memory before it
 * allocates it, so an expression that is too large fails its task and not the worker. Only the
 * operator's thread uses an instance.
 */
public final class ExpressionMemory {
  /** Ordinary batches stay below this size, which needs no reservation. */
  private static final long UNRESERVED_BYTES = 16 << 20;

  private static final long RESERVATION_STEP_BYTES = 4 << 20;

  /** A single value or buffer below this size is not worth a lookup of the current instance. */
  private static final int MIN_ACCOUNTED_BYTES = 2 << 10;

  /** A buffer that grows by doubling briefly holds three times its content. */
  private static final int GROWTH_FACTOR = 3;

  private static final ScopedValue<ExpressionMemory> CURRENT = ScopedValue.newInstance();

  private final Supplier<MemoryReservation> reservationFactory;
  private @Nullable MemoryReservation reservation;
  private long reservedBytes;
  private long constantBytes;

  /** The results of the calls for the current batch. */
  private long resultBytes;

  /** What the running kernel has allocated, without its row buffer. */
  private long kernelBytes;

  private long rowBufferBytes;

  /** Calls {@code reservationFactory} when the first large value occurs. */
  public ExpressionMemory(Supplier<MemoryReservation> reservationFactory) {
    this.reservationFactory = reservationFactory;
  }

  /** Returns an instance for use outside a task, which refuses large values. */
  public static ExpressionMemory createUnreserved() {
    return new ExpressionMemory(
        () -> {
          throw new KeelsonException(
              ErrorCode.LIMIT_EXCEEDED,
              "An expression needs over %d bytes outside a task".formatted(UNRESERVED_BYTES));
        });
  }

  /** Returns an instance with a reservation of its own in the same task. */
  public ExpressionMemory createSibling() {
    return new ExpressionMemory(reservationFactory);
  }

  /** Runs {@code kernel}. Its result counts until {@link #releaseResults}. */
  public Column applyKernel(Kernel kernel, Column[] arguments, int rowCount) {
    try {
      Column result =
          ScopedValue.where(CURRENT, this).call(() -> kernel.computeColumn(arguments, rowCount));
      resultBytes += result.getRetainedBytes();
      return result;
    } finally {
      kernelBytes = 0;
      rowBufferBytes = 0;
      updateReservation();
    }
  }

  /** Counts the current results, which are constants, for the lifetime of the operator. */
  public void retainResults() {
    constantBytes += resultBytes;
    resultBytes = 0;
  }

  public void releaseResults() {
    resultBytes = 0;
    updateReservation();
  }

  /** Reserves {@code byteCount} more bytes until the running kernel returns. */
  public static void reserveBytes(long byteCount) {
    if (byteCount >= MIN_ACCOUNTED_BYTES && CURRENT.isBound()) {
      ExpressionMemory memory = CURRENT.get();
      memory.kernelBytes += byteCount;
      memory.updateReservation();
    }
  }

  /** Reserves a growing buffer of {@code byteCount} bytes that the kernel reuses for each row. */
  public static void reserveRowBuffer(long byteCount) {
    if (byteCount >= MIN_ACCOUNTED_BYTES && CURRENT.isBound()) {
      ExpressionMemory memory = CURRENT.get();
      memory.rowBufferBytes = Math.max(memory.rowBufferBytes, GROWTH_FACTOR * byteCount);
      memory.updateReservation();
    }
  }

  private void updateReservation() {
    long excessBytes =
        Math.max(0, constantBytes + resultBytes + kernelBytes + rowBufferBytes - UNRESERVED_BYTES);
    long targetBytes = Math.ceilDiv(excessBytes, RESERVATION_STEP_BYTES) * RESERVATION_STEP_BYTES;
    if (targetBytes != reservedBytes) {
      if (reservation == null) {
        reservation = reservationFactory.get();
      }
      reservation.resize(targetBytes);
      reservedBytes = targetBytes;
    }
  }
}
