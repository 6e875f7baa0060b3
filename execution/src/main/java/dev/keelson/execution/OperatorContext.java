package dev.keelson.execution;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.protocol.plan.JobSettings;
import java.util.List;
import java.util.function.BooleanSupplier;

/** What a task provides to its operators. Whatever it creates is released when the task ends. */
public interface OperatorContext {
  JobSettings getJobSettings();

  /** Returns the loader of the job's user-defined functions. */
  ClassLoader getUserClassLoader();

  /**
   * Creates an empty reservation.
   *
   * @param ownerName names the operator in out-of-memory errors
   */
  MemoryReservation createReservation(String ownerName);

  /** Returns the spillable memory that the task may hold at present. */
  default long getMemoryShareBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns how much a stream task should hold at most in buffers that no reservation covers. */
  default long getUnreservedLimitBytes() {
    return Long.MAX_VALUE;
  }

  /** Makes idle operators spill or flush, until the task holds at most {@code maxBytes}. */
  default void revokeIdleMemory(long maxBytes) {}

  SpillFile createSpillFile(List<DataType> types);

  /**
   * Returns the context for one operator. Its reservations can be revoked while {@code isIdle},
   * which must be false during every call to the operator.
   */
  default OperatorContext createOperatorContext(BooleanSupplier isIdle) {
    return this;
  }

  /**
   * Throws {@code CANCELLED} if the task is cancelled. Long loops call it once per batch, and hold
   * no lock then: this is also where a task yields its slot, and where idle operators spill for
   * others.
   */
  void checkCancellation();
}
