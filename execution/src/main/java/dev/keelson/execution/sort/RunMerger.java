package dev.keelson.execution.sort;

import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.execution.SpillFile;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Merges sorted runs a block at a time. Each round takes from every run the rows up to the smallest
 * last row of the runs' current batches, and radix-sorts them, which avoids a heap operation per
 * row.
 */
final class RunMerger {
  private static final class Cursor {
    final Iterator<RowBatch> batches;
    RowBatch batch;
    int position;

    Cursor(SpillFile run) {
      batches = run.readBatches();
      batch = batches.next();
    }

    int getLastRow() {
      return batch.getRowCount() - 1;
    }

    /** Returns false if the run has ended. */
    boolean advanceTo(int newPosition) {
      position = newPosition;
      if (position == batch.getRowCount() && batches.hasNext()) {
        batch = batches.next();
        position = 0;
      }
      return position < batch.getRowCount();
    }
  }

  private final SortOrder order;
  private final RowSorter sorter;
  private final List<Cursor> cursors = new ArrayList<>();

  /** Takes runs that are not empty. */
  RunMerger(List<SpillFile> runs, SortOrder order) {
    this.order = order;
    this.sorter = new RowSorter(order);
    for (SpillFile run : runs) {
      cursors.add(new Cursor(run));
    }
  }

  boolean hasNextBlock() {
    return !cursors.isEmpty();
  }

  /** Returns the next rows. The result is valid until the next call. */
  PermutedRows readBlock() {
    Cursor smallest = cursors.getFirst();
    for (Cursor cursor : cursors) {
      if (order.compareRows(
              cursor.batch, cursor.getLastRow(), smallest.batch, smallest.getLastRow())
          < 0) {
        smallest = cursor;
      }
    }
    RowBatch bound = smallest.batch;
    RowBatchBuilder builder = RowBatchBuilder.forBatch(bound, 2 * bound.getRowCount());
    for (Iterator<Cursor> iterator = cursors.iterator(); iterator.hasNext(); ) {
      Cursor cursor = iterator.next();
      int end = order.findUpperBound(cursor.batch, cursor.position, bound, bound.getRowCount() - 1);
      builder.appendRange(cursor.batch, cursor.position, end - cursor.position);
      if (!cursor.advanceTo(end)) {
        iterator.remove();
      }
    }
    return sorter.sortRows(builder.build());
  }
}
