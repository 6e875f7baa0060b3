package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import java.util.function.Consumer;

/** Sorts rows within their partitions, leaving the order of the partitions unspecified. */
public interface BucketSorter extends BatchConsumer, AutoCloseable {
  /** Passes each sorted bucket of whole partitions to {@code reader}, which must not keep it. */
  void drainBuckets(Consumer<SortedRows> reader);

  @Override
  default boolean retainsBatches() {
    return false;
  }

  @Override
  void close();
}
