package dev.keelson.execution;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.protocol.plan.JobSettings;
import java.util.List;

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

  SpillFile createSpillFile(List<DataType> types);

  /** Throws {@code CANCELLED} if the task is cancelled. Long loops call it once per batch. */
  void checkCancellation();
}
