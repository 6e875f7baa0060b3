package dev.keelson.execution;

import dev.keelson.columnar.BatchConsumer;

/** Supplies the rows of a batch task's scan and exchange-read nodes. */
@FunctionalInterface
public interface LeafReader {
  /**
   * Pushes all the task's rows of node {@code nodeIndex} to {@code output}, on this thread. An
   * exchange can be read several times, and must have the same order each time within one attempt.
   */
  void readLeaf(int nodeIndex, BatchConsumer output);
}
