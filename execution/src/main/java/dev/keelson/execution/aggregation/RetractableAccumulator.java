package dev.keelson.execution.aggregation;

import dev.keelson.columnar.RowBatch;

/** An accumulator that can undo {@link #addRows} exactly, for sliding frames and changelogs. */
public interface RetractableAccumulator extends Accumulator {
  /** Removes rows. A state may receive a removal before, or without, the matching addition. */
  void removeRows(int[] groupIndexes, RowBatch arguments);
}
