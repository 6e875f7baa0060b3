package dev.keelson.execution.sort;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.memory.BatchSizes;

/** Prepares batches for operators that keep them without copying. */
final class RetainedBatches {
  /** Byte strings are copied if their arrays are this many times larger than their values. */
  private static final int MAX_RETENTION_RATIO = 3;

  private RetainedBatches() {}

  /** Copies the columns that keep far more memory reachable than their rows need. */
  static RowBatch compactIfSparse(RowBatch batch) {
    Column[] columns = new Column[batch.getColumnCount()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = batch.getColumn(index);
      long retainedBytes = columns[index].getRetainedBytes();
      if (retainedBytes > (long) MAX_RETENTION_RATIO * Long.BYTES * batch.getRowCount()) {
        RowBatch single = new RowBatch(batch.getRowCount(), columns[index]);
        if (retainedBytes > MAX_RETENTION_RATIO * BatchSizes.computeCopyBytes(single)) {
          columns[index] = RowBatches.compact(single).getColumn(0);
        }
      }
    }
    return new RowBatch(batch.getRowCount(), columns);
  }
}
