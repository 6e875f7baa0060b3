package dev.keelson.columnar;

/** A constant budget, for reads and writes outside a task, which have no memory manager. */
public final class FixedReservation implements MemoryReservation {
  private static final long LIMIT_BYTES = MemoryBudget.getProcessBudget().getMaxFileBufferBytes();

  private long reservedBytes;

  @Override
  public boolean tryResize(long byteCount) {
    if (byteCount > Math.max(reservedBytes, LIMIT_BYTES)) {
      return false;
    }
    resize(byteCount);
    return true;
  }

  @Override
  public void resize(long byteCount) {
    reservedBytes = byteCount;
  }

  @Override
  public long getReservedBytes() {
    return reservedBytes;
  }

  @Override
  public long getMaxAllocationBytes() {
    return MemoryBudget.getProcessBudget().getMaxUnreservedAllocationBytes();
  }

  @Override
  public void close() {
    resize(0);
  }
}
