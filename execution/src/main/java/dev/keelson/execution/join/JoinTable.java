package dev.keelson.execution.join;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.hash.GroupFinder;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.memory.BatchSizes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The build rows of a join, with the rows of each key adjacent. Immutable, so tasks can share it.
 * If the keys are unique, a key's group index is its row index.
 */
final class JoinTable {
  private final GroupTable keys;
  private final int rowCount;
  private final int @Nullable [] groupStarts;
  private final RowBatch payload;
  private final RowBatch paddedPayload;
  private final long maxRowBytes;

  /** Creates a table of reduced build batches. */
  JoinTable(JoinSchema schema, List<RowBatch> batches) {
    JoinSchema.Side side = schema.build;
    rowCount = batches.stream().mapToInt(RowBatch::getRowCount).sum();
    RowBatchBuilder builder = RowBatchBuilder.forTypes(side.types, rowCount + 1);
    batches.forEach(builder::appendBatch);
    if (schema.keepsUnmatchedProbeRows()) {
      builder.appendBatch(side.createNullRows(1));
    }
    RowBatch rows = builder.build();
    keys =
        new GroupTable(
            ColumnIndexes.selectTypes(side.types, side.keyColumns),
            side.keyColumns.length == 0 ? 1 : rowCount);
    int[] groupIndexes = new int[rowCount];
    keys.findOrAddGroups(getPrefix(rows.selectColumns(side.keyColumns), rowCount), groupIndexes);

    rows = rows.selectColumns(GroupTable.createSequence(0, side.payloadColumnCount));
    boolean needsOneRowPerKey = schema.isFilter() && schema.residualCondition == null;
    if (keys.getGroupCount() == rowCount || needsOneRowPerKey) {
      groupStarts = null;
    } else {
      groupStarts = new int[keys.getGroupCount() + 1];
      rows = rows.gather(sortRows(groupIndexes, groupStarts), 0, rows.getRowCount());
    }
    paddedPayload = rows;
    payload = getPrefix(rows, rowCount);
    maxRowBytes = BatchSizes.computeMaxRowBytes(payload);
  }

  /** Returns the row indexes in group order, then the padding row, and fills {@code starts}. */
  private static int[] sortRows(int[] groupIndexes, int[] starts) {
    for (int groupIndex : groupIndexes) {
      starts[groupIndex]++;
    }
    for (int groupIndex = 1; groupIndex < starts.length; groupIndex++) {
      starts[groupIndex] += starts[groupIndex - 1];
    }
    int[] rowIndexes = new int[groupIndexes.length + 1];
    rowIndexes[groupIndexes.length] = groupIndexes.length;
    for (int row = groupIndexes.length - 1; row >= 0; row--) {
      rowIndexes[--starts[groupIndexes[row]]] = row;
    }
    return rowIndexes;
  }

  private static RowBatch getPrefix(RowBatch batch, int rowCount) {
    Column[] columns = new Column[batch.getColumnCount()];
    Arrays.setAll(columns, index -> getPrefix(batch.getColumn(index), rowCount));
    return new RowBatch(rowCount, columns);
  }

  /** Returns a view of the first rows of {@code column}, without NULL flags if none is set. */
  private static Column getPrefix(Column column, int rowCount) {
    boolean hasNull = false;
    for (int row = 0; column.getNulls() != null && row < rowCount && !hasNull; row++) {
      hasNull = column.isNull(row);
    }
    boolean[] nulls = hasNull ? column.getNulls() : null;
    return switch (column) {
      case LongColumn longs -> new LongColumn(rowCount, longs.getValues(), nulls);
      case Int128Column decimals ->
          new Int128Column(rowCount, decimals.getHighWords(), decimals.getLowWords(), nulls);
      case BytesColumn bytes ->
          new BytesColumn(
              rowCount,
              bytes.getData(),
              bytes.getOffsets(),
              bytes.getEntryCount(),
              bytes.getEntryIndexes(),
              nulls);
    };
  }

  GroupFinder createFinder() {
    return keys.createFinder();
  }

  int getRowCount() {
    return rowCount;
  }

  /**
   * Returns the index of each group's first row, followed by the row count, or null if each group
   * stands for the one row that has its index.
   */
  int @Nullable [] getGroupStarts() {
    return groupStarts;
  }

  RowBatch getPayload() {
    return payload;
  }

  /** Returns the payload followed by a NULL row, in a join that keeps unmatched probe rows. */
  RowBatch getPaddedPayload() {
    return paddedPayload;
  }

  long getMaxRowBytes() {
    return maxRowBytes;
  }

  long getRetainedBytes() {
    long startBytes = groupStarts == null ? 0 : (long) Integer.BYTES * groupStarts.length;
    return keys.getRetainedBytes() + paddedPayload.getRetainedBytes() + startBytes;
  }
}
