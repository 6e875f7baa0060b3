package dev.keelson.execution.join;

import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.hash.DenseKeySet;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.hash.KeyLookup;
import dev.keelson.execution.hash.PackedRows;
import dev.keelson.execution.hash.RowBounds;
import org.jspecify.annotations.Nullable;

/** Builds a {@link JoinTable} from the reduced build batches that its bounds have seen. */
final class JoinTableBuilder {
  private final JoinSchema schema;
  private final int totalRowCount;
  private final KeyLookup keys;
  private final PackedRows fixedWidthRows;
  private final RowBatchBuilder byteStrings;
  private int[] batchGroups = new int[0];
  private int rowCount;

  /** The group of each row, or null while each row's group is its index. */
  private int @Nullable [] rowGroups;

  JoinTableBuilder(JoinSchema schema, RowBounds keyBounds, RowBounds fixedWidthBounds) {
    this.schema = schema;
    this.totalRowCount = keyBounds.getRowCount();
    this.keys =
        DenseKeySet.isSuitable(keyBounds) ? new DenseKeySet(keyBounds) : new GroupTable(keyBounds);
    this.fixedWidthRows = new PackedRows(fixedWidthBounds);
    this.byteStrings =
        RowBatchBuilder.forTypes(
            ColumnIndexes.selectTypes(schema.build.types, schema.bytesBuildColumns),
            totalRowCount + 1);
  }

  void addBatch(RowBatch batch) {
    RowBatch keyColumns = batch.selectColumns(schema.build.keyColumns);
    switch (keys) {
      case DenseKeySet set -> set.addKeys(keyColumns, getOrCreateRowGroups(), rowCount);
      case GroupTable table -> addGroups(table, keyColumns);
    }
    fixedWidthRows.addBatch(batch.selectColumns(schema.fixedWidthBuildColumns));
    byteStrings.appendBatch(batch.selectColumns(schema.bytesBuildColumns));
    rowCount += batch.getRowCount();
  }

  private void addGroups(GroupTable table, RowBatch keyColumns) {
    int count = keyColumns.getRowCount();
    batchGroups = ArrayGrowth.ensureLength(batchGroups, count);
    table.findOrAddGroups(keyColumns, batchGroups);
    if (table.getGroupCount() < rowCount + count && needsEveryRow()) {
      System.arraycopy(batchGroups, 0, getOrCreateRowGroups(), rowCount, count);
    }
  }

  private boolean needsEveryRow() {
    return !schema.isFilter() || schema.residualCondition != null;
  }

  private int[] getOrCreateRowGroups() {
    if (rowGroups == null) {
      rowGroups = GroupTable.createSequence(0, totalRowCount);
    }
    return rowGroups;
  }

  JoinTable buildTable() {
    byteStrings.appendBatch(schema.build.createNullRows(1).selectColumns(schema.bytesBuildColumns));
    RowBatch strings = byteStrings.build();
    int[] groupStarts = null;
    if (keys instanceof DenseKeySet set) {
      set.rankKeys(getOrCreateRowGroups());
    }
    if (rowGroups != null && needsEveryRow()) {
      if (keys.getGroupCount() < rowCount) {
        groupStarts = convertGroupsToPositions(rowGroups, keys.getGroupCount());
      }
      fixedWidthRows.permuteRows(rowGroups);
      if (strings.getColumnCount() > 0) {
        strings = strings.gather(invertPermutation(rowGroups), 0, rowCount + 1);
      }
    }
    return new JoinTable(
        keys, rowCount, groupStarts, new JoinPayload(rowCount, fixedWidthRows, strings));
  }

  /** Returns the row at each position, then the padding row. */
  private static int[] invertPermutation(int[] positions) {
    int[] rowIndexes = new int[positions.length + 1];
    for (int row = 0; row < positions.length; row++) {
      rowIndexes[positions[row]] = row;
    }
    rowIndexes[positions.length] = positions.length;
    return rowIndexes;
  }

  /**
   * Replaces each row's group by its position in group order. Returns the first position of each
   * group, followed by the row count.
   */
  private static int[] convertGroupsToPositions(int[] rowGroups, int groupCount) {
    int[] starts = new int[groupCount + 1];
    for (int groupIndex : rowGroups) {
      starts[groupIndex]++;
    }
    for (int groupIndex = 1; groupIndex < starts.length; groupIndex++) {
      starts[groupIndex] += starts[groupIndex - 1];
    }
    for (int row = rowGroups.length - 1; row >= 0; row--) {
      rowGroups[row] = --starts[rowGroups[row]];
    }
    return starts;
  }
}
