package dev.keelson.columnar;

/** One owner's share of a worker's memory. Only the owner's thread calls it. */
public interface MemoryReservation extends AutoCloseable {
  /**
   * Sets the reserved size. Shrinking always succeeds.
   *
   * @return false, with the reservation unchanged, if the owner must spill instead of growing
   */
  boolean tryResize(long byteCount);

  /**
   * Sets the reserved size for memory that cannot be spilled, beyond the owner's share if needed.
   * It may wait while other owners spill or finish.
   *
   * @throws KeelsonException with {@link ErrorCode#OUT_OF_MEMORY} if the worker cannot provide it
   */
  void resize(long byteCount);

  long getReservedBytes();

  /** Returns the limit on one array whose size comes from an input file. */
  default long getMaxAllocationBytes() {
    return MemoryBudget.getProcessBudget().getMaxReservedAllocationBytes();
  }

  /** Returns how much the owner's stream task should hold at most without a reservation. */
  default long getUnreservedLimitBytes() {
    return Long.MAX_VALUE;
  }

  /**
   * Makes this memory revocable: when another owner needs it, {@code handler} must spill or flush
   * what it can and shrink the reservation. The handler runs on the owner's thread, and only
   * between calls to the operator or sink writer that owns the reservation.
   */
  default void setRevocationHandler(Runnable handler) {}

  @Override
  void close();
}
