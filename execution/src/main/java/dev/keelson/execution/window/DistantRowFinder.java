package dev.keelson.execution.window;

import dev.keelson.columnar.Column;
import dev.keelson.execution.sort.SortedRows;
import dev.keelson.protocol.plan.DistantRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;

/** Tracks the {@link DistantRows} of one partition while a boundary moves away from its edge. */
final class DistantRowFinder {
  private final DistantRows selection;
  private final SortedRows rows;

  /** In the order of their distance from the partition's edge. */
  private final Deque<Integer> selectedRows = new ArrayDeque<>();

  DistantRowFinder(DistantRows selection, SortedRows rows) {
    this.selection = selection;
    this.rows = rows;
  }

  /** Adds the rows {@code [start, end)} that the boundary has passed, and returns the selection. */
  Collection<Integer> addRows(int start, int end) {
    int maxCount = selection.getRowCount();
    if (selection.getIsAtEdge()) {
      selectedRows.addAll(
          findRows(start, end, maxCount - selectedRows.size(), selection.getIsPreceding()));
    } else {
      selectedRows.addAll(findRows(start, end, maxCount, !selection.getIsPreceding()).reversed());
      while (selectedRows.size() > maxCount) {
        selectedRows.removeFirst();
      }
    }
    return selectedRows;
  }

  /** Returns up to {@code maxCount} of the rows that count, from one end of the range. */
  private List<Integer> findRows(int start, int end, int maxCount, boolean isAscending) {
    List<Integer> foundRows = new ArrayList<>();
    for (int visitedCount = 0; visitedCount < end - start && foundRows.size() < maxCount; ) {
      int count = Math.min(rows.getChunkRowCount(), end - start - visitedCount);
      int offset = isAscending ? start + visitedCount : end - visitedCount - count;
      Column values =
          selection.hasNotNullColumn()
              ? rows.readRange(new int[] {selection.getNotNullColumn()}, offset, count).getColumn(0)
              : null;
      for (int step = 0; step < count && foundRows.size() < maxCount; step++) {
        int index = isAscending ? step : count - 1 - step;
        if (values == null || !values.isNull(index)) {
          foundRows.add(offset + index);
        }
      }
      visitedCount += count;
    }
    return foundRows;
  }
}
