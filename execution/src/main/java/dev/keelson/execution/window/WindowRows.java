package dev.keelson.execution.window;

import dev.keelson.execution.sort.RowSet;
import dev.keelson.execution.sort.SortedRows;
import org.jspecify.annotations.Nullable;

/** A sorted sequence of whole partitions, and where its partitions and peer groups start. */
final class WindowRows {
  private final SortedRows rows;
  private final int[] orderColumns;
  private final RowSet partitionStarts;
  private @Nullable RowSet peerStarts;

  WindowRows(SortedRows rows, int[] partitionColumns, int[] orderColumns) {
    this.rows = rows;
    this.orderColumns = orderColumns;
    this.partitionStarts = RowSet.findPartitionStarts(rows, partitionColumns);
  }

  SortedRows getRows() {
    return rows;
  }

  RowSet getPartitionStarts() {
    return partitionStarts;
  }

  RowSet getPeerStarts() {
    if (peerStarts == null) {
      peerStarts = partitionStarts.addChanges(rows, orderColumns);
    }
    return peerStarts;
  }
}
