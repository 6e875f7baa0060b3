package dev.keelson.columnar;

/** Receives batches on the calling thread. */
@FunctionalInterface
public interface BatchConsumer {
  void addBatch(RowBatch batch);

  /**
   * Returns whether the values of a batch's {@link LongColumn}s may be read after {@link #addBatch}
   * has returned, by this consumer or by one that it passes them to. If not, the producer may reuse
   * them through an {@link ArrayArena}. The result never changes.
   */
  default boolean retainsBatches() {
    return true;
  }

  /** Returns a consumer that calls {@code action}, which must not retain the batches. */
  static BatchConsumer createNonRetaining(BatchConsumer action) {
    return new BatchConsumer() {
      @Override
      public void addBatch(RowBatch batch) {
        action.addBatch(batch);
      }

      @Override
      public boolean retainsBatches() {
        return false;
      }
    };
  }
}
