package dev.keelson.spi.read;

import dev.keelson.columnar.MemoryReservation;

/** Copies one state of a table to storage. One thread calls it, except for {@link #cancel}. */
public interface TableCopier extends AutoCloseable {
  /** Fixes the state that {@link #copyRows} copies. Its time does not depend on the row count. */
  void openSnapshot();

  /** Returns the name of the open snapshot, which is valid until {@link #copyRows} returns. */
  default String exportSnapshot() {
    throw new UnsupportedOperationException("The snapshot group has only one copy");
  }

  /** Replaces {@link #openSnapshot} for all copies of a snapshot group but the first. */
  default void importSnapshot(String snapshotName) {
    throw new UnsupportedOperationException("The snapshot group has only one copy");
  }

  /**
   * Returns once the splits of the copy can be read. Throws {@code INPUT_CHANGED} if only a new
   * snapshot can read the table.
   */
  void copyRows(MemoryReservation memory);

  /** Makes a running or later call fail soon. Thread-safe; it may block on the network. */
  void cancel();

  @Override
  void close();
}
