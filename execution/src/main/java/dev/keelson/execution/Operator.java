package dev.keelson.execution;

import dev.keelson.columnar.RowBatch;
import dev.keelson.spi.read.RowFilter;
import java.util.List;

/**
 * One node of a running fragment. It pushes its output to the {@code BatchConsumer} that it was
 * constructed with, on the task's thread. Batches of different inputs arrive in any interleaving.
 *
 * <p>Invariant: the multiset of output rows depends only on the input multisets, not on their order
 * or batching, or on spilling.
 */
public interface Operator extends AutoCloseable {
  /** Receives a batch with at least one row. */
  void addBatch(int inputIndex, RowBatch batch);

  /** Returns false for an input that is never read or ended, such as a join build that exists. */
  default boolean isInputNeeded(int inputIndex) {
    return true;
  }

  /** Returns {@code BatchConsumer.retainsBatches} for the batches of input {@code inputIndex}. */
  default boolean retainsInput(int inputIndex) {
    return true;
  }

  /** Returns {@code BatchConsumer.prefersPackedRows} for the batches of input 0. */
  default boolean prefersPackedRows() {
    return false;
  }

  /**
   * Tells the operator, before the first batch of an input, that it can read all of that input
   * again from {@code source}. It then need not buffer the batches.
   */
  default void offerInputSource(int inputIndex, BatchSource source) {}

  /** Returns {@code BatchConsumer.getGroupingColumns} for input 0. */
  default List<Integer> getGroupingColumns() {
    return List.of();
  }

  /** Receives {@code BatchConsumer.finishGroups} for input 0. */
  default void finishGroups(List<Integer> columns) {}

  /** Returns false once no further input row can change the output. */
  default boolean needsMoreRows() {
    return true;
  }

  /** Returns filters that each row of input 0 passes unless it has no effect on the output. */
  default List<KeyFilter> getKeyFilters() {
    return List.of();
  }

  /** Returns parts of the operator's own condition on input 0, which a scan may apply early. */
  default List<RowFilter> createRowFilters() {
    return List.of();
  }

  /** Ends one input. When the last input ends, the operator emits everything that it holds. */
  default void finishInput(int inputIndex) {}

  /** Tells an operator that stays open between the passes of a batch task that one has ended. */
  default void finishPass() {}

  /** In a stream task, emits what the operator has deferred, before a checkpoint barrier. */
  default void flushOutput() {}

  /** Releases memory and spill files, whether or not the inputs have ended. */
  @Override
  default void close() {}
}
