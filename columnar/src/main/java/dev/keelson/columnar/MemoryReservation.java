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
   *
   * @throws KeelsonException with {@link ErrorCode#OUT_OF_MEMORY} if the worker cannot provide it
   */
  void resize(long byteCount);

  long getReservedBytes();

  @Override
  void close();
}
