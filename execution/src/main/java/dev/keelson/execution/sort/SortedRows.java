package dev.keelson.execution.sort;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.RowBatch;
import java.util.OptionalInt;

/** Random access to sorted rows, which may be on disk. Nearby accesses are cheap. */
public interface SortedRows {
  int getRowCount();

  /** Returns a further column that changes exactly where the partition does, if there is one. */
  default OptionalInt findPartitionIndexColumn() {
    return OptionalInt.empty();
  }

  /** Returns how many rows one read should ask for. */
  int getChunkRowCount();

  /** Returns the given columns of the rows {@code [offset, offset + count)}. */
  RowBatch readRange(int[] columnIndexes, int offset, int count);

  /** Like {@link #readRange(int[], int, int)}, but the values may be in {@code arena}. */
  default RowBatch readRange(int[] columnIndexes, int offset, int count, ArrayArena arena) {
    return readRange(columnIndexes, offset, count);
  }

  /** Returns the given columns of the rows {@code rowIndexes[0..count)}. */
  RowBatch gatherRows(int[] columnIndexes, int[] rowIndexes, int count);
}
