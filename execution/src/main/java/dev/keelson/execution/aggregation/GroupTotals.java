package dev.keelson.execution.aggregation;

import dev.keelson.execution.hash.ArrayGrowth;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The sums and the row count of each group within one batch, for a table of few groups. The calls
 * of an aggregation share them, so AVG costs nothing beside a SUM of its argument. Not thread-safe.
 */
public final class GroupTotals {
  static final int MAX_GROUP_COUNT = 64;
  static final int MIN_ROW_COUNT = 512;

  /**
   * Adjacent rows of a group use different cells, so that their additions do not wait for each
   * other.
   */
  private static final int CELLS_PER_GROUP = 4;

  private static final int CELL_COUNT = MAX_GROUP_COUNT * CELLS_PER_GROUP;

  private final IdentityHashMap<long[], long[]> sumsByValues = new IdentityHashMap<>();
  private int[] groupIndexes = {};
  private int groupCount;
  private int rowCount;

  /** Each row's cell, as an unsigned number. It is computed on its first use. */
  private byte[] cellIndexes = {};

  private boolean hasCellIndexes;
  private long @Nullable [] rowCounts;

  /**
   * Starts a batch whose row r belongs to {@code batchGroups[r]}, below {@code batchGroupCount}.
   */
  void startBatch(int[] batchGroups, int batchRowCount, int batchGroupCount) {
    groupIndexes = batchGroups;
    rowCount = batchRowCount;
    groupCount = batchGroupCount;
    hasCellIndexes = false;
    rowCounts = null;
    sumsByValues.clear();
  }

  int getGroupCount() {
    return groupCount;
  }

  int[] getGroupIndexes() {
    return groupIndexes;
  }

  /** Adds the wrapped sum of each group's {@code values} to its element of {@code target}. */
  void addSums(long[] values, long[] target) {
    addTotals(sumsByValues.computeIfAbsent(values, this::computeSums), target);
  }

  /** Adds each group's row count to its element of {@code target}. */
  void addRowCounts(long[] target) {
    if (rowCounts == null) {
      rowCounts =
          groupCount == 1
              ? new long[] {rowCount}
              : mergeCells(countRows(getCellIndexes(), rowCount));
    }
    addTotals(rowCounts, target);
  }

  private static void addTotals(long[] totals, long[] target) {
    for (int group = 0; group < totals.length; group++) {
      target[group] += totals[group];
    }
  }

  private long[] computeSums(long[] values) {
    return groupCount == 1
        ? new long[] {sumValues(values, rowCount)}
        : mergeCells(sumValuesByCell(values, getCellIndexes(), rowCount));
  }

  private byte[] getCellIndexes() {
    if (!hasCellIndexes) {
      cellIndexes = ArrayGrowth.ensureLength(cellIndexes, rowCount);
      assignCells(groupIndexes, rowCount, cellIndexes);
      hasCellIndexes = true;
    }
    return cellIndexes;
  }

  private static void assignCells(int[] groupIndexes, int rowCount, byte[] cellIndexes) {
    for (int row = 0; row < rowCount; row++) {
      cellIndexes[row] =
          (byte) (groupIndexes[row] * CELLS_PER_GROUP + (row & (CELLS_PER_GROUP - 1)));
    }
  }

  private static long sumValues(long[] values, int rowCount) {
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      sum += values[row];
    }
    return sum;
  }

  private static long[] sumValuesByCell(long[] values, byte[] cellIndexes, int rowCount) {
    long[] cells = new long[CELL_COUNT];
    for (int row = 0; row < rowCount; row++) {
      cells[cellIndexes[row] & (CELL_COUNT - 1)] += values[row];
    }
    return cells;
  }

  private static long[] countRows(byte[] cellIndexes, int rowCount) {
    long[] cells = new long[CELL_COUNT];
    for (int row = 0; row < rowCount; row++) {
      cells[cellIndexes[row] & (CELL_COUNT - 1)]++;
    }
    return cells;
  }

  private long[] mergeCells(long[] cells) {
    long[] totals = new long[groupCount];
    for (int cell = 0; cell < groupCount * CELLS_PER_GROUP; cell++) {
      totals[cell / CELLS_PER_GROUP] += cells[cell];
    }
    return totals;
  }
}
