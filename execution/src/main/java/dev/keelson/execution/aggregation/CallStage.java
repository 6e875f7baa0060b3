package dev.keelson.execution.aggregation;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;

/** Processes all of an aggregation's input for some of its calls, ahead of their accumulators. */
interface CallStage extends AutoCloseable {
  void addBatch(RowBatch input);

  /** Emits the key columns, followed by the arguments for the calls' accumulators. */
  void emitArguments(BatchConsumer output);

  @Override
  void close();
}
