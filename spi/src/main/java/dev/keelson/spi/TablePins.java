package dev.keelson.spi;

import java.util.OptionalLong;

/** Tells a sink that deletes old table versions which of them unfinished jobs may still read. */
public interface TablePins {
  /** For a context in which no job is planned and no commit is published. */
  TablePins NONE =
      new TablePins() {
        @Override
        public void pinTable(String tableIdentity) {}

        @Override
        public OptionalLong findOldestPinMillis(String tableIdentity) {
          return OptionalLong.empty();
        }
      };

  /** A source calls this before it reads which version of the table is the latest. */
  void pinTable(String tableIdentity);

  /**
   * Pins a table of which the job may need only the schema. The pin ends with the planning, unless
   * {@link #pinTable} follows, which then counts from this call.
   */
  default void pinTableDuringPlanning(String tableIdentity) {
    pinTable(tableIdentity);
  }

  /** Pins a table as if at {@code timeMillis}, for a job that reads the version of that time. */
  default void pinTableSince(String tableIdentity, long timeMillis) {
    pinTable(tableIdentity);
  }

  /** Pins a table whose rows the job reads, after any publication to it has ended. */
  default void beginRead(String tableIdentity) {
    pinTable(tableIdentity);
  }

  /** As {@link #beginRead}, for a table that needs no pin because the job reads a copy of it. */
  default void beginCopiedRead(String tableIdentity) {
    beginRead(tableIdentity);
  }

  /**
   * Returns whether some job commits to the table together with another one that this job reads.
   */
  default boolean sharesWriterWithOtherInput(String tableIdentity) {
    return false;
  }

  /** Returns the earliest time at which an unfinished job pinned the table. */
  OptionalLong findOldestPinMillis(String tableIdentity);
}
