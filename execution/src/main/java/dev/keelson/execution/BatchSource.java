package dev.keelson.execution;

import dev.keelson.columnar.BatchConsumer;

/** Rows that can be read any number of times, always in the same order. */
@FunctionalInterface
public interface BatchSource {
  void emitBatches(BatchConsumer output);
}
