package dev.keelson.columnar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A batch of packed rows, which is typically a quarter of the size of its columns. Its columns are
 * followed by the {@link PackedColumn.Outliers} of each predicted one.
 */
public final class PackedBatch {
  /** The size of the objects that describe one column. */
  private static final int COLUMN_OVERHEAD_BYTES = 64;

  private final int rowCount;
  private final RowWords rows;
  private final PackedColumn[] columns;

  /** Where the fields of each column start. Only {@link #selectColumns} leaves gaps. */
  private final int[] bitOffsets;

  /** Creates a batch whose fields are adjacent and in the order of their columns. */
  PackedBatch(int rowCount, RowWords rows, PackedColumn[] columns) {
    this(rowCount, rows, columns, new int[columns.length]);
    for (int index = 1; index < columns.length; index++) {
      bitOffsets[index] = bitOffsets[index - 1] + columns[index - 1].getBitCount();
    }
  }

  private PackedBatch(int rowCount, RowWords rows, PackedColumn[] columns, int[] bitOffsets) {
    this.rowCount = rowCount;
    this.rows = rows;
    this.columns = columns;
    this.bitOffsets = bitOffsets;
  }

  public int getRowCount() {
    return rowCount;
  }

  RowWords getRows() {
    return rows;
  }

  PackedColumn getColumn(int columnIndex) {
    return columns[columnIndex];
  }

  int getColumnCount() {
    return columns.length;
  }

  /** Returns the number of columns before the first {@link PackedColumn.Outliers}. */
  int getValueColumnCount() {
    int count = columns.length;
    while (count > 0 && columns[count - 1] instanceof PackedColumn.Outliers) {
      count--;
    }
    return count;
  }

  /** Returns the prediction and the outliers of a column, or null if it stores its values. */
  PackedColumn.@Nullable Outliers findOutliers(int columnIndex) {
    for (int index = columns.length - 1;
        index >= 0 && columns[index] instanceof PackedColumn.Outliers outliers;
        index--) {
      if (outliers.prediction().columnIndex() == columnIndex) {
        return outliers;
      }
    }
    return null;
  }

  /** Returns the end of the last field. */
  int getRowBitCount() {
    int bitCount = 0;
    for (int index = 0; index < columns.length; index++) {
      bitCount = Math.max(bitCount, bitOffsets[index] + columns[index].getBitCount());
    }
    return bitCount;
  }

  int getWordCount() {
    return Math.ceilDiv(getRowBitCount(), Long.SIZE);
  }

  int getBitOffset(int columnIndex) {
    return bitOffsets[columnIndex];
  }

  public long getRetainedBytes() {
    long byteCount = rows.getRetainedBytes();
    for (PackedColumn column : columns) {
      byteCount += COLUMN_OVERHEAD_BYTES + column.getRetainedBytes();
    }
    return byteCount;
  }

  /** Returns an upper bound on the total length of the byte strings in one row. */
  long computeMaxRowBytes() {
    long byteCount = 0;
    for (PackedColumn column : columns) {
      Column values =
          switch (column) {
            case PackedColumn.Inline inline -> inline.dictionary();
            case PackedColumn.Separate separate -> separate.values();
            case PackedColumn.Outliers _ -> null;
          };
      byteCount += values instanceof BytesColumn strings ? strings.getMaxLength() : 0;
    }
    return byteCount;
  }

  /**
   * Returns these rows as a batch that unpacks each column into {@code arena} when it is first
   * read. It is valid until that arena or this batch releases its arrays; see {@link
   * BatchConsumer#prefersPackedRows}.
   */
  public RowBatch createView(ArrayArena arena) {
    return new RowBatch(new PackedView(this, new Column[getValueColumnCount()], arena));
  }

  public RowBatch unpackRows(ArrayArena arena) {
    Column[] result = new Column[getValueColumnCount()];
    for (int index = 0; index < result.length; index++) {
      unpackColumn(index, result, arena);
    }
    return new RowBatch(rowCount, result);
  }

  /** Returns {@code cache[columnIndex]}, which it first sets if that is null. */
  Column unpackColumn(int columnIndex, @Nullable Column[] cache, ArrayArena arena) {
    Column column = cache[columnIndex];
    if (column == null) {
      column = unpackStoredColumn(columnIndex, arena);
      // A reference is never predicted, so the residuals in the cache are not read.
      cache[columnIndex] = column;
      PackedColumn.Outliers outliers = findOutliers(columnIndex);
      if (outliers != null) {
        Column reference = unpackColumn(outliers.prediction().referenceIndex(), cache, arena);
        long[] values = ((LongColumn) column).getValues();
        if (columns[columnIndex] instanceof PackedColumn.Dense) {
          long[] residuals = values;
          values = arena.allocateLongs(rowCount);
          System.arraycopy(residuals, 0, values, 0, rowCount);
        }
        outliers.restoreValues(values, column.getNulls(), (LongColumn) reference);
        column = new LongColumn(rowCount, values, column.getNulls());
        cache[columnIndex] = column;
      }
    }
    return column;
  }

  /** Returns the column as it is stored, which for a predicted column is its residuals. */
  Column unpackStoredColumn(int columnIndex, ArrayArena arena) {
    return columns[columnIndex].unpackColumn(rows, bitOffsets[columnIndex], rowCount, arena);
  }

  /**
   * Returns the columns {@code columnIndexes}, which share this batch's words. A predicted column
   * whose reference is not among them is taken from {@code unpackedColumns}.
   */
  PackedBatch selectColumns(int[] columnIndexes, IntFunction<Column> unpackedColumns) {
    List<PackedColumn> result = new ArrayList<>();
    List<PackedColumn> resultOutliers = new ArrayList<>();
    int[] offsets = new int[2 * columnIndexes.length];
    for (int columnIndex : columnIndexes) {
      PackedColumn column = columns[columnIndex];
      PackedColumn.Outliers outliers = findOutliers(columnIndex);
      if (outliers != null) {
        int referenceIndex = findIndex(columnIndexes, outliers.prediction().referenceIndex());
        if (referenceIndex < 0) {
          column = new PackedColumn.Dense(unpackedColumns.apply(columnIndex));
        } else {
          resultOutliers.add(
              new PackedColumn.Outliers(
                  new ColumnPrediction(
                      result.size(), referenceIndex, outliers.prediction().factor()),
                  outliers.remainders()));
        }
      }
      offsets[result.size()] = column instanceof PackedColumn.Inline ? bitOffsets[columnIndex] : 0;
      result.add(column);
    }
    result.addAll(resultOutliers);
    return new PackedBatch(rowCount, rows, result.toArray(PackedColumn[]::new), offsets);
  }

  private static int findIndex(int[] values, int value) {
    for (int index = 0; index < values.length; index++) {
      if (values[index] == value) {
        return index;
      }
    }
    return -1;
  }

  /** Returns a batch that shares this one's words, and has {@code newColumns} beside them. */
  PackedBatch appendColumns(Column[] newColumns) {
    int valueColumnCount = getValueColumnCount();
    List<PackedColumn> result = new ArrayList<>(Arrays.asList(columns));
    for (int index = 0; index < newColumns.length; index++) {
      result.add(valueColumnCount + index, new PackedColumn.Dense(newColumns[index]));
    }
    int[] offsets = new int[result.size()];
    System.arraycopy(bitOffsets, 0, offsets, 0, valueColumnCount);
    return new PackedBatch(rowCount, rows, result.toArray(PackedColumn[]::new), offsets);
  }

  /** Returns a copy of the ascending rows {@code rowIndexes[0..count)}, in {@code arena}. */
  public PackedBatch selectRows(int[] rowIndexes, int count, ArrayArena arena) {
    RowRanges ranges = RowRanges.findRanges(rowIndexes, count);
    RowWords result = new RowWords(count, arena);
    for (int index = 0, wordCount = getWordCount(); index < wordCount; index++) {
      if (ranges == null) {
        Column.gatherLongs(rows.getWords(index), rowIndexes, 0, count, result.getWords(index));
      } else {
        ranges.copyValues(rows.getWords(index), result.getWords(index));
      }
    }
    return mapColumns(
        count,
        result,
        column ->
            column instanceof PackedColumn.Dense(Column values)
                ? new PackedColumn.Dense(
                    ranges == null
                        ? values.gather(rowIndexes, 0, count, arena)
                        : ranges.selectRows(values, arena))
                : column.selectRows(rowIndexes, count));
  }

  /**
   * Returns a copy of the rows {@code rowIndexes[offset..offset + count)}, in that order. A column
   * that has values beside the rows is taken from {@code gatheredColumns}.
   */
  PackedBatch gatherRows(
      int[] rowIndexes, int offset, int count, IntFunction<Column> gatheredColumns) {
    int valueColumnCount = getValueColumnCount();
    List<PackedColumn> result =
        new ArrayList<>(Arrays.asList(columns).subList(0, valueColumnCount));
    for (int index = 0; index < valueColumnCount; index++) {
      PackedColumn.Outliers outliers = findOutliers(index);
      if (!(columns[index] instanceof PackedColumn.Inline)
          || (outliers != null && outliers.remainders().rowIndexes().length > 0)) {
        result.set(index, new PackedColumn.Dense(gatheredColumns.apply(index)));
      } else if (outliers != null) {
        result.add(outliers);
      }
    }
    RowWords words = new RowWords(count);
    for (int index = 0, wordCount = getWordCount(); index < wordCount; index++) {
      Column.gatherLongs(rows.getWords(index), rowIndexes, offset, count, words.getWords(index));
    }
    return new PackedBatch(count, words, result.toArray(PackedColumn[]::new), bitOffsets);
  }

  /**
   * Returns the rows other than the ascending {@code rowIndexes[0..count)}. The result takes this
   * batch's arrays, so this batch must not be used again.
   */
  public PackedBatch removeRows(int[] rowIndexes, int count) {
    if (count == 0) {
      return this;
    }
    rows.removeRows(rowIndexes, count, rowCount);
    return mapColumns(rowCount - count, rows, column -> column.removeRows(rowIndexes, count));
  }

  /** Returns a copy of the rows {@code [offset, offset + count)} in {@code words}. */
  PackedBatch slice(int offset, int count, RowWords words) {
    for (int index = 0, wordCount = getWordCount(); index < wordCount; index++) {
      System.arraycopy(rows.getWords(index), offset, words.getWords(index), 0, count);
    }
    return mapColumns(count, words, column -> column.slice(offset, count));
  }

  private PackedBatch mapColumns(int count, RowWords words, UnaryOperator<PackedColumn> mapper) {
    PackedColumn[] result = new PackedColumn[columns.length];
    for (int index = 0; index < result.length; index++) {
      result[index] = mapper.apply(columns[index]);
    }
    return new PackedBatch(count, words, result, bitOffsets);
  }

  /** Passes the arrays to {@link ArrayPool}. This batch must not be used again. */
  public void releaseArrays() {
    rows.releaseArrays();
  }
}
