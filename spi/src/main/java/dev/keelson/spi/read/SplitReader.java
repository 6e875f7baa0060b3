package dev.keelson.spi.read;

import dev.keelson.columnar.BatchConsumer;

/** Reads a list of splits in order, and may start their I/O early. One thread calls it. */
@FunctionalInterface
public interface SplitReader extends AutoCloseable {
  /** Emits the rows of the next split, as {@code TableSource.Bounded.readSplit} does. */
  void readNextSplit(BatchConsumer output);

  @Override
  default void close() {}
}
