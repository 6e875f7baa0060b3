package dev.keelson.execution.stream.body;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import java.util.ArrayList;
import java.util.List;

/** Rows that can be read repeatedly, and that may exceed memory. */
@FunctionalInterface
public interface RowSource {
  RowSource EMPTY = _ -> {};

  void emitRows(BatchConsumer output);

  static RowSource ofBatches(List<RowBatch> batches) {
    return output -> batches.forEach(output::addBatch);
  }

  default RowSource concatenateRows(RowSource other) {
    return output -> {
      emitRows(output);
      other.emitRows(output);
    };
  }

  /** Requires that the rows fit in memory. */
  default List<RowBatch> collectBatches() {
    List<RowBatch> batches = new ArrayList<>();
    emitRows(batches::add);
    return batches;
  }
}
