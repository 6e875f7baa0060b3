package dev.keelson.columnar;

/** Receives batches on the calling thread. */
@FunctionalInterface
public interface BatchConsumer {
  void addBatch(RowBatch batch);
}
