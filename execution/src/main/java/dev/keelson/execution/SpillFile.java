package dev.keelson.execution;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import java.util.Iterator;

/** Checksummed batches on the worker's local disk. Closing the file deletes it. */
public interface SpillFile extends BatchConsumer, AutoCloseable {
  long getRowCount();

  /** Returns the batches added so far, in order. Several iterators may be in use at once. */
  Iterator<RowBatch> readBatches();

  /** Returns one of the batches added so far, not counting empty ones. */
  RowBatch readBatch(int batchIndex);

  @Override
  void close();
}
