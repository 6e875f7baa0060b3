package dev.keelson.execution.join;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.hash.DenseKeySet;
import dev.keelson.execution.hash.GroupFinder;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.hash.KeyLookup;
import dev.keelson.execution.hash.PackedRows;
import dev.keelson.execution.hash.RowBounds;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link JoinTable} in passes over the reduced build batches: it indexes the keys, counts
 * the rows of each key if keys repeat, and stores each row's payload at its final position. Several
 * threads can share each pass, except insertion into a hash table and counting.
 */
final class JoinTableBuilder {
  private final JoinSchema schema;
  private final int rowCount;
  private final BuildBatches batches;
  private final KeyLookup keys;
  private final @Nullable KeyBitmap bitmap;
  private final PackedRows fixedWidthRows;

  /**
   * The group of each row, if keys repeat. It saves a second lookup, which would miss the cache.
   */
  private int @Nullable [] rowGroups;

  /** The position of each row, which replaces {@link #rowGroups}. */
  private int @Nullable [] rowPositions;

  /** Creates a builder for the {@code batches} that the bounds have seen. */
  JoinTableBuilder(
      JoinSchema schema, RowBounds keyBounds, RowBounds fixedWidthBounds, BuildBatches batches) {
    this.schema = schema;
    this.rowCount = keyBounds.getRowCount();
    this.batches = batches;
    this.bitmap =
        KeyBitmap.chooseLayout(schema, keyBounds)
            .map(layout -> new KeyBitmap(schema, layout))
            .orElse(null);
    this.keys =
        DenseKeySet.isSuitable(keyBounds) ? new DenseKeySet(keyBounds) : new GroupTable(keyBounds);
    this.fixedWidthRows = new PackedRows(fixedWidthBounds);
  }

  JoinTable buildTable() {
    if (keys instanceof GroupTable table) {
      addGroups(table);
    }
    if (keys instanceof DenseKeySet || (bitmap != null && batches.isParallel())) {
      batches.visitConcurrently(this::createBitSetter);
    }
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

  private RowBatch selectKeys(RowBatch batch) {
    return batch.selectColumns(schema.build.keyColumns);
  }

  /**
   * Returns a visitor that adds the keys to the dense key set and the bitmap, where these exist.
   */
  private BuildBatches.Visitor createBitSetter() {
    Consumer<RowBatch> keyAdder =
        keys instanceof DenseKeySet set ? set.createKeyAdder(batches.isParallel()) : _ -> {};
    Consumer<RowBatch> bitmapAdder =
        bitmap == null ? _ -> {} : bitmap.createKeyAdder(batches.isParallel());
    return (batch, _) -> {
      keyAdder.accept(selectKeys(batch));
      bitmapAdder.accept(batch);
    };
  }

  private void addGroups(GroupTable table) {
    GroupReader reader = new GroupReader();
    BuildBatches.Visitor bitSetter = createBitSetter();
    batches.visitInOrder(
        (batch, firstRow) -> {
          int[] groups = reader.getBuffer(batch);
          table.findOrAddGroups(selectKeys(batch), groups);
          if (table.getGroupCount() < firstRow + batch.getRowCount()
              && schema.needsEveryBuildRow()) {
            if (rowGroups == null) {
              rowGroups = GroupTable.createSequence(0, rowCount);
            }
            System.arraycopy(groups, 0, rowGroups, firstRow, batch.getRowCount());
          }
          if (!batches.isParallel()) {
            bitSetter.visitBatch(batch, firstRow);
          }
        });
  }

  /**
   * Returns the first position of each group {@code g} at index {@code g + 1}. Once every row has
   * advanced its group's cursor, the array is that of {@link JoinTable#getGroupStarts}.
   */
  private int[] createGroupCursors() {
    if (rowGroups == null && batches.isParallel()) {
      int[] groups = new int[rowCount];
      batches.visitConcurrently(
          () -> {
            GroupReader reader = new GroupReader();
            return (batch, firstRow) ->
                System.arraycopy(
                    reader.readGroups(batch, firstRow), 0, groups, firstRow, batch.getRowCount());
          });
      rowGroups = groups;
    }
    int[] cursors = new int[keys.getGroupCount() + 1];
    if (rowGroups != null) {
      for (int start = 0; start < rowCount; start += RowBatch.TARGET_ROW_COUNT) {
        countRows(cursors, rowGroups, start, Math.min(rowCount, start + RowBatch.TARGET_ROW_COUNT));
      }
    } else {
      GroupReader reader = new GroupReader();
      batches.visitInOrder(
          (batch, firstRow) ->
              countRows(cursors, reader.readGroups(batch, firstRow), 0, batch.getRowCount()));
    }
    convertCountsToCursors(cursors);
    return cursors;
  }

  private static void countRows(int[] counts, int[] groups, int start, int end) {
    for (int row = start; row < end; row++) {
      counts[groups[row] + 1]++;
    }
  }

  private static void convertCountsToCursors(int[] counts) {
    int position = 0;
    for (int index = 1; index < counts.length; index++) {
      int groupRowCount = counts[index];
      counts[index] = position;
      position += groupRowCount;
    }
  }

  /** Replaces each of {@code groups[start..end)} by its cursor, and increments that cursor. */
  private static void advanceCursors(int[] cursors, int[] groups, int start, int end) {
    for (int row = start; row < end; row++) {
      groups[row] = cursors[groups[row] + 1]++;
    }
  }

  private JoinPayload buildPayload(int @Nullable [] groupCursors) {
    if (groupCursors != null && rowGroups != null) {
      rowPositions = rowGroups;
      rowGroups = null;
      for (int start = 0; start < rowCount; start += RowBatch.TARGET_ROW_COUNT) {
        advanceCursors(
            groupCursors,
            rowPositions,
            start,
            Math.min(rowCount, start + RowBatch.TARGET_ROW_COUNT));
      }
    }
    ColumnBuilder[] strings = new ColumnBuilder[schema.bytesBuildColumns.length];
    Arrays.setAll(strings, _ -> new BytesColumnBuilder(rowCount + 1));
    boolean reordersStrings =
        strings.length > 0 && (groupCursors != null || keys instanceof DenseKeySet);
    int[] rowsByPosition = new int[reordersStrings ? rowCount + 1 : 0];
    if (reordersStrings) {
      rowsByPosition[rowCount] = rowCount;
    }
    if (schema.build.payloadColumnCount > 0 || (groupCursors != null && rowPositions == null)) {
      batches.visitConcurrently(() -> createRowWriter(groupCursors, rowsByPosition, strings));
    }
    Column[] columns = new Column[strings.length];
    batches.runLoop(
        columns.length,
        () -> index -> columns[index] = finishStrings(strings[index], index, rowsByPosition));
    return new JoinPayload(
        rowCount, fixedWidthRows::gatherColumns, new RowBatch(rowCount + 1, columns));
  }

  private BuildBatches.Visitor createRowWriter(
      int @Nullable [] groupCursors, int[] rowsByPosition, ColumnBuilder[] strings) {
    GroupReader reader = new GroupReader();
    PackedRows.Writer writer = fixedWidthRows.createWriter();
    return (batch, firstRow) -> {
      int[] positions = reader.readPositions(batch, firstRow, groupCursors);
      writer.setRows(batch.selectColumns(schema.fixedWidthBuildColumns), positions);
      if (rowsByPosition.length > 0) {
        storeRowIndexes(positions, batch.getRowCount(), firstRow, rowsByPosition);
      }
      for (int index = 0; !batches.isParallel() && index < strings.length; index++) {
        appendStrings(strings[index], index, batch);
      }
    };
  }

  private static void storeRowIndexes(
      int[] positions, int count, int firstRow, int[] rowsByPosition) {
    for (int row = 0; row < count; row++) {
      rowsByPosition[positions[row]] = firstRow + row;
    }
  }

  private void appendStrings(ColumnBuilder builder, int index, RowBatch batch) {
    builder.appendRange(batch.getColumn(schema.bytesBuildColumns[index]), 0, batch.getRowCount());
  }

  /** Returns a string column of the payload, with its padding row. */
  private Column finishStrings(ColumnBuilder builder, int index, int[] rowsByPosition) {
    if (batches.isParallel()) {
      batches.visitInOrder((batch, _) -> appendStrings(builder, index, batch));
    }
    builder.appendNull();
    BytesColumn column = (BytesColumn) builder.build();
    // A gathered column inherits the cached length.
    var _ = column.getMaxLength();
    return rowsByPosition.length == 0 ? column : column.gather(rowsByPosition, 0, rowCount + 1);
  }

  /** One thread's lookup of the rows' groups. Each result is valid until the next call. */
  private final class GroupReader {
    private final GroupFinder finder = keys.createFinder();
    private int[] buffer = {};

    int[] getBuffer(RowBatch batch) {
      buffer = ArrayGrowth.ensureLength(buffer, batch.getRowCount());
      return buffer;
    }

    int[] readGroups(RowBatch batch, int firstRow) {
      int[] groups = getBuffer(batch);
      if (rowGroups != null) {
        System.arraycopy(rowGroups, firstRow, groups, 0, batch.getRowCount());
      } else if (keys instanceof DenseKeySet) {
        finder.findGroups(selectKeys(batch), groups);
      } else {
        for (int row = 0; row < batch.getRowCount(); row++) {
          groups[row] = firstRow + row;
        }
      }
      return groups;
    }

    int[] readPositions(RowBatch batch, int firstRow, int @Nullable [] groupCursors) {
      if (rowPositions != null) {
        System.arraycopy(rowPositions, firstRow, getBuffer(batch), 0, batch.getRowCount());
        return buffer;
      }
      int[] groups = readGroups(batch, firstRow);
      if (groupCursors != null) {
        advanceCursors(groupCursors, groups, 0, batch.getRowCount());
      }
      return groups;
    }
  }
}
