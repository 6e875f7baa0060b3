package dev.keelson.columnar;

import java.util.List;

/** Receives batches on the calling thread. */
@FunctionalInterface
public interface BatchConsumer {
  void addBatch(RowBatch batch);

  /**
   * Returns whether the values of a batch's fixed-width columns may be read after {@link #addBatch}
   * has returned, by this consumer or by one that it passes them to. If not, the producer may reuse
   * them through an {@link ArrayArena}. The result never changes.
   */
  default boolean retainsBatches() {
    return true;
  }

  /**
   * Returns whether this consumer gains from batches whose rows are still packed, because it packs
   * them again. Such a batch unpacks each column when it is first read, so any consumer can read
   * it, but not after {@link #addBatch} has returned. It is therefore never passed to a consumer
   * that {@link #retainsBatches}. See journal/row-layouts.md.
   */
  default boolean prefersPackedRows() {
    return false;
  }

  /**
   * Returns the columns by which this consumer groups its rows, or none. It can finish its groups
   * early if {@link #finishGroups} names some of these.
   */
  default List<Integer> getGroupingColumns() {
    return List.of();
  }

  /**
   * Promises that no later row equals an earlier one in all of {@code columns}, where NULL equals
   * NULL. See journal/group-boundaries.md.
   */
  default void finishGroups(List<Integer> columns) {}

  /** Returns a consumer that calls {@code action}, which must not retain the batches. */
  static BatchConsumer createNonRetaining(BatchConsumer action) {
    return createNonRetaining(action, false);
  }

  /** Like {@link #createNonRetaining}, for an {@code action} that {@link #prefersPackedRows}. */
  static BatchConsumer createPacking(BatchConsumer action) {
    return createNonRetaining(action, true);
  }

  private static BatchConsumer createNonRetaining(BatchConsumer action, boolean prefersPackedRows) {
    return new BatchConsumer() {
      @Override
      public void addBatch(RowBatch batch) {
        action.addBatch(batch);
      }

      @Override
      public boolean retainsBatches() {
        return false;
      }

      @Override
      public boolean prefersPackedRows() {
        return prefersPackedRows;
      }
    };
  }
}
