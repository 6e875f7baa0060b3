package dev.keelson.execution.aggregation;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import java.util.List;

/** Processes all of an aggregation's input for some of its calls, ahead of their accumulators. */
interface CallStage extends AutoCloseable {
  /** Receives a batch whose groups are selected in {@code table}. */
  void addBatch(RowBatch input, AggregationTable table);

  /** Drops every group index of {@code table}, which is about to be spilled. */
  default void detachTable(AggregationTable table) {}

  /** At the end of the input, passes the arguments that it holds by group index to the calls. */
  default void finishTable(AggregationTable table, List<Integer> callIndexes) {}

  /** Emits the key columns, followed by the remaining arguments for the calls' accumulators. */
  void emitArguments(BatchConsumer output);

  /** After {@link #emitArguments}, prepares for further groups, or returns false if it cannot. */
  default boolean tryRestart() {
    return false;
  }

  @Override
  void close();
}
