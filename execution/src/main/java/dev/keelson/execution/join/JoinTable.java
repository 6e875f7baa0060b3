package dev.keelson.execution.join;

import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.hash.GroupFinder;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.hash.PackedRows;
import dev.keelson.execution.hash.RowBounds;
import org.jspecify.annotations.Nullable;

/**
 * The build rows of a join, with the rows of each key adjacent. Immutable, so tasks can share it.
 * If the keys are unique, a key's group index is its row index.
 */
final class JoinTable {
  private final GroupTable keys;
  private final int rowCount;
  private final int @Nullable [] groupStarts;
  private final JoinPayload payload;

  private JoinTable(
      GroupTable keys, int rowCount, int @Nullable [] groupStarts, JoinPayload payload) {
    this.keys = keys;
    this.rowCount = rowCount;
    this.groupStarts = groupStarts;
    this.payload = payload;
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

  JoinPayload getPayload() {
    return payload;
  }

  long getRetainedBytes() {
    long startBytes = groupStarts == null ? 0 : (long) Integer.BYTES * groupStarts.length;
    return keys.getRetainedBytes() + payload.getRetainedBytes() + startBytes;
  }

  /** Receives the reduced build batches that its bounds have seen. */
  static final class Builder {
    private final JoinSchema schema;
    private final int totalRowCount;
    private final GroupTable keys;
    private final PackedRows fixedWidthRows;
    private final RowBatchBuilder byteStrings;
    private int[] batchGroups = new int[0];
    private int rowCount;

    /** The group of each row, from the first repeated key on. */
    private int @Nullable [] rowGroups;

    Builder(JoinSchema schema, RowBounds keyBounds, RowBounds fixedWidthBounds) {
      this.schema = schema;
      this.totalRowCount = keyBounds.getRowCount();
      this.keys = new GroupTable(keyBounds);
      this.fixedWidthRows = new PackedRows(fixedWidthBounds);
      this.byteStrings =
          RowBatchBuilder.forTypes(
              ColumnIndexes.selectTypes(schema.build.types, schema.bytesBuildColumns),
              totalRowCount + 1);
    }

    void addBatch(RowBatch batch) {
      int count = batch.getRowCount();
      batchGroups = ArrayGrowth.ensureLength(batchGroups, count);
      keys.findOrAddGroups(batch.selectColumns(schema.build.keyColumns), batchGroups);
      boolean needsEveryRow = !schema.isFilter() || schema.residualCondition != null;
      if (rowGroups == null && keys.getGroupCount() < rowCount + count && needsEveryRow) {
        rowGroups = GroupTable.createSequence(0, totalRowCount);
      }
      if (rowGroups != null) {
        System.arraycopy(batchGroups, 0, rowGroups, rowCount, count);
      }
      fixedWidthRows.addBatch(batch.selectColumns(schema.fixedWidthBuildColumns));
      byteStrings.appendBatch(batch.selectColumns(schema.bytesBuildColumns));
      rowCount += count;
    }

    JoinTable buildTable() {
      byteStrings.appendBatch(
          schema.build.createNullRows(1).selectColumns(schema.bytesBuildColumns));
      RowBatch strings = byteStrings.build();
      int[] groupStarts = null;
      if (rowGroups != null) {
        groupStarts = new int[keys.getGroupCount() + 1];
        int[] rowIndexes = sortRows(rowGroups, groupStarts);
        rowGroups = null;
        fixedWidthRows.reorderRows(rowIndexes);
        strings = strings.gather(rowIndexes, 0, rowIndexes.length);
      }
      return new JoinTable(
          keys, rowCount, groupStarts, new JoinPayload(rowCount, fixedWidthRows, strings));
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
  }
}
