package dev.keelson.execution.join;

import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.execution.BatchSource;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.hash.DenseKeySet;
import dev.keelson.execution.hash.GroupFinder;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.hash.KeyLookup;
import dev.keelson.execution.hash.PackedRows;
import dev.keelson.execution.hash.RowBounds;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link JoinTable} in passes over the reduced build batches: it indexes the keys, counts
 * the rows of each key if keys repeat, and stores each row's payload at its final position.
 */
final class JoinTableBuilder {
  private final JoinSchema schema;
  private final int rowCount;
  private final BatchSource batchSource;
  private final OperatorContext context;
  private final KeyLookup keys;
  private final @Nullable KeyBitmap bitmap;
  private final GroupFinder finder;
  private final PackedRows fixedWidthRows;
  private int[] batchGroups = new int[0];

  /** The index of the first row of the current batch. */
  private int firstRow;

  /**
   * The group of each row, once a key repeats in a hash table. It saves a second lookup, which
   * would miss the cache.
   */
  private int @Nullable [] rowGroups;

  /** Creates a builder whose {@code batchSource} emits the batches that the bounds have seen. */
  JoinTableBuilder(
      JoinSchema schema,
      RowBounds keyBounds,
      RowBounds fixedWidthBounds,
      BatchSource batchSource,
      OperatorContext context) {
    this.schema = schema;
    this.rowCount = keyBounds.getRowCount();
    this.context = context;
    this.batchSource = batchSource;
    this.bitmap =
        KeyBitmap.chooseLayout(schema, keyBounds)
            .map(layout -> new KeyBitmap(schema, layout))
            .orElse(null);
    this.keys =
        DenseKeySet.isSuitable(keyBounds) ? new DenseKeySet(keyBounds) : new GroupTable(keyBounds);
    this.finder = keys.createFinder();
    this.fixedWidthRows = new PackedRows(fixedWidthBounds);
  }

  JoinTable buildTable() {
    forEachBatch(this::addKeys);
    if (keys instanceof DenseKeySet set) {
      set.rankKeys();
    }
    int[] groupStarts =
        keys.getGroupCount() < rowCount && schema.needsEveryBuildRow()
            ? createGroupCursors()
            : null;
    return new JoinTable(
        keys::createFinder,
        bitmap,
        rowCount,
        groupStarts,
        buildPayload(groupStarts),
        keys.getRetainedBytes() + fixedWidthRows.getRetainedBytes());
  }

  private void forEachBatch(Consumer<RowBatch> action) {
    firstRow = 0;
    batchSource.emitBatches(
        batch -> {
          context.checkCancellation();
          batchGroups = ArrayGrowth.ensureLength(batchGroups, batch.getRowCount());
          action.accept(batch);
          firstRow += batch.getRowCount();
        });
  }

  private void addKeys(RowBatch batch) {
    switch (keys) {
      case DenseKeySet set -> set.addKeys(selectKeys(batch));
      case GroupTable table -> addGroups(table, batch);
    }
    if (bitmap != null) {
      bitmap.addKeys(batch);
    }
  }

  private RowBatch selectKeys(RowBatch batch) {
    return batch.selectColumns(schema.build.keyColumns);
  }

  private void addGroups(GroupTable table, RowBatch batch) {
    table.findOrAddGroups(selectKeys(batch), batchGroups);
    if (table.getGroupCount() < firstRow + batch.getRowCount() && schema.needsEveryBuildRow()) {
      if (rowGroups == null) {
        rowGroups = GroupTable.createSequence(0, rowCount);
      }
      System.arraycopy(batchGroups, 0, rowGroups, firstRow, batch.getRowCount());
    }
  }

  /** Sets {@link #batchGroups} to the groups of {@code batch}. */
  private void findGroups(RowBatch batch) {
    if (keys instanceof DenseKeySet) {
      finder.findGroups(selectKeys(batch), batchGroups);
    } else if (rowGroups != null) {
      System.arraycopy(rowGroups, firstRow, batchGroups, 0, batch.getRowCount());
    } else {
      for (int row = 0; row < batch.getRowCount(); row++) {
        batchGroups[row] = firstRow + row;
      }
    }
  }

  /**
   * Returns the first position of each group {@code g} at index {@code g + 1}. Once every row has
   * advanced its group's cursor, the array is that of {@link JoinTable#getGroupStarts}.
   */
  private int[] createGroupCursors() {
    int[] cursors = new int[keys.getGroupCount() + 1];
    forEachBatch(
        batch -> {
          findGroups(batch);
          advanceCursors(cursors, batchGroups, batch.getRowCount());
        });
    int position = 0;
    for (int index = 1; index < cursors.length; index++) {
      int groupRowCount = cursors[index];
      cursors[index] = position;
      position += groupRowCount;
    }
    return cursors;
  }

  /** Replaces each of {@code groups[0..count)} by its cursor, and increments that cursor. */
  private static void advanceCursors(int[] cursors, int[] groups, int count) {
    for (int row = 0; row < count; row++) {
      groups[row] = cursors[groups[row] + 1]++;
    }
  }

  private JoinPayload buildPayload(int @Nullable [] groupCursors) {
    RowBatchBuilder strings =
        RowBatchBuilder.forTypes(
            ColumnIndexes.selectTypes(schema.build.types, schema.bytesBuildColumns), rowCount + 1);
    boolean reordersStrings =
        schema.bytesBuildColumns.length > 0
            && (groupCursors != null || keys instanceof DenseKeySet);
    int[] rowsByPosition = new int[reordersStrings ? rowCount + 1 : 0];
    if (schema.build.payloadColumnCount > 0 || groupCursors != null) {
      forEachBatch(
          batch -> {
            findGroups(batch);
            int[] positions = batchGroups;
            if (groupCursors != null) {
              advanceCursors(groupCursors, positions, batch.getRowCount());
            }
            fixedWidthRows.setRows(batch.selectColumns(schema.fixedWidthBuildColumns), positions);
            strings.appendBatch(batch.selectColumns(schema.bytesBuildColumns));
            for (int row = 0; reordersStrings && row < batch.getRowCount(); row++) {
              rowsByPosition[positions[row]] = firstRow + row;
            }
          });
    }
    strings.appendBatch(schema.build.createNullRows(1).selectColumns(schema.bytesBuildColumns));
    if (!reordersStrings) {
      return new JoinPayload(rowCount, fixedWidthRows::gatherColumns, strings.build());
    }
    rowsByPosition[rowCount] = rowCount;
    return new JoinPayload(
        rowCount,
        fixedWidthRows::gatherColumns,
        strings.build().gather(rowsByPosition, 0, rowCount + 1));
  }
}
