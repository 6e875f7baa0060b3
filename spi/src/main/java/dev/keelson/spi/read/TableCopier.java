package dev.keelson.spi.read;

import dev.keelson.columnar.MemoryReservation;

/** Copies one state of a table to storage. One thread calls it, except for {@link #cancel}. */
public interface TableCopier extends AutoCloseable {
  /** Fixes the state that {@link #copyRows} copies. Its time does not depend on the row count. */
  void openSnapshot();

  /** Returns once the splits of the copy can be read. */
  void copyRows(MemoryReservation memory);

  /** Makes a running or later call fail soon. Thread-safe; it may block on the network. */
  void cancel();

  @Override
  void close();
}
