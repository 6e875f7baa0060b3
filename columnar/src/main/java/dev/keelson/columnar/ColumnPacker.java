package dev.keelson.columnar;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Packs one column of the batches of a run, in a form that suits all of them so far. */
final class ColumnPacker {
  /** A column is sparse while it has at least this many rows per value. */
  private static final int MIN_SPARSE_RATIO = 32;

  /** This many NULLs are too few to estimate their share of the run. */
  private static final int IGNORED_NULL_COUNT = 32;

  /** Short runs keep the previous run's storage until they total this many rows. */
  private static final int STORAGE_REVIEW_ROW_COUNT = 32 << 10;

  /** The kinds of {@link PackedColumn}. Within a run, a column only moves to a later one. */
  private enum Storage {
    SPARSE,
    INLINE,
    DENSE
  }

  /** Arrays with an element per row, which the columns of a batch use in turn. */
  static final class Scratch {
    private int[] rowIndexes = {};
    private long[] values = {};

    int[] getRowIndexes() {
      return rowIndexes;
    }

    void reserveRows(int rowCount) {
      if (Math.min(rowIndexes.length, values.length) < rowCount) {
        releaseArrays();
        rowIndexes = ArrayPool.INTS.acquireArray(rowCount);
        values = ArrayPool.LONGS.acquireArray(rowCount);
      }
    }

    void releaseArrays() {
      ArrayPool.INTS.releaseArray(rowIndexes);
      ArrayPool.LONGS.releaseArray(values);
      rowIndexes = new int[0];
      values = new long[0];
    }
  }

  private final int maxWastedBitsPerRow;
  private final Scratch scratch;
  private final FieldStatistics[] statistics;
  private final @Nullable InlineDictionary dictionary;
  private Storage storage = Storage.SPARSE;
  private long rowCountSinceReview;
  private long rowCount;
  private long nullCount;

  /** Takes the mean number of bits per row that the fields of NULL rows may occupy. */
  ColumnPacker(ColumnLayout layout, int maxWastedBitsPerRow, Scratch scratch) {
    this.maxWastedBitsPerRow = maxWastedBitsPerRow;
    this.scratch = scratch;
    this.statistics = new FieldStatistics[layout == ColumnLayout.INT128 ? 2 : 1];
    Arrays.setAll(statistics, _ -> new FieldStatistics());
    this.dictionary = layout == ColumnLayout.BYTES ? new InlineDictionary() : null;
  }

  void startRun() {
    for (FieldStatistics field : statistics) {
      field.startRun(nullCount > 0);
    }
    rowCountSinceReview += rowCount;
    if (rowCountSinceReview >= STORAGE_REVIEW_ROW_COUNT) {
      rowCountSinceReview = 0;
      storage = Storage.SPARSE;
    }
    rowCount = 0;
    nullCount = 0;
  }

  /** Adds {@code column} to the run. Its fields, if any, start at {@code bitOffset} of each row. */
  PackedColumn addColumn(Column column, RowWords rows, int bitOffset) {
    int count = column.getRowCount();
    boolean[] nulls = column.getNulls();
    if (storage == Storage.SPARSE) {
      if (nulls != null) {
        int valueCount = FlagSearch.listRows(nulls, count, false, scratch.rowIndexes);
        if (tryAddSparse(valueCount, count)) {
          int[] rowIndexes = Arrays.copyOf(scratch.rowIndexes, valueCount);
          return new PackedColumn.Sparse(
              detachColumn(column.gather(rowIndexes, 0, valueCount)), rowIndexes);
        }
      }
      // The statistics lack the values of sparse batches.
      storage = rowCount == nullCount ? Storage.INLINE : Storage.DENSE;
    }
    rowCount += count;
    if (storage == Storage.INLINE) {
      int nullRowCount = listNullRows(column);
      nullCount += nullRowCount;
      PackedColumn unmeasured = tryPackUnmeasured(column, nullRowCount, rows, bitOffset);
      if (unmeasured != null) {
        return unmeasured;
      }
      long[][] fieldValues = loadFieldValues(column, nullRowCount);
      PackedColumn.Inline inline =
          fieldValues == null ? null : chooseFields(fieldValues, count, nullRowCount);
      if (fieldValues != null && inline != null) {
        packFields(inline, fieldValues, count, nullRowCount, rows, bitOffset);
        return inline;
      }
      storage = Storage.DENSE;
    }
    return new PackedColumn.Dense(detachColumn(column));
  }

  /**
   * Like {@link #addColumn}, for a column as {@code view} stores it. It is not unpacked if a field
   * for it is known without measuring its values.
   *
   * @param adoptsRange whether the field may be as wide as the source's, whatever the values are
   */
  PackedColumn addStoredColumn(
      PackedView view, int columnIndex, boolean adoptsRange, BitCopier rows, int bitOffset) {
    PackedBatch source = view.getRows();
    int count = source.getRowCount();
    PackedColumn result =
        switch (source.getColumn(columnIndex)) {
          case PackedColumn.Sparse sparse when tryAddSparse(sparse.rowIndexes().length, count) ->
              new PackedColumn.Sparse(detachColumn(sparse.values()), sparse.rowIndexes());
          case PackedColumn.Inline inline when storage == Storage.INLINE ->
              tryRecode(inline, source.getBitOffset(columnIndex), adoptsRange, rows, bitOffset);
          default -> null;
        };
    return result != null
        ? result
        : addColumn(view.unpackStoredColumn(columnIndex), rows.flushTarget(), bitOffset);
  }

  /** Counts {@code count} rows, if the column stays sparse with their {@code valueCount} values. */
  private boolean tryAddSparse(int valueCount, int count) {
    boolean isSparse =
        storage == Storage.SPARSE
            && (rowCount - nullCount + valueCount) * MIN_SPARSE_RATIO <= rowCount + count;
    if (isSparse) {
      rowCount += count;
      nullCount += count - valueCount;
    }
    return isSparse;
  }

  private @Nullable PackedColumn tryRecode(
      PackedColumn.Inline source,
      int sourceOffset,
      boolean adoptsRange,
      BitCopier rows,
      int bitOffset) {
    int count = rows.getEnd();
    BytesColumn sourceEntries = source.dictionary();
    if (statistics.length > 1
        || !ColumnRecoder.isSupported(source)
        || (sourceEntries != null && !requireNonNull(dictionary).tryAddEntries(sourceEntries))) {
      return null;
    }
    PackedField sourceField = source.fields().getFirst();
    int nullRowCount =
        sourceField.countNulls(rows.getSource(), sourceOffset, count, scratch.values);
    boolean hasNulls = nullCount + nullRowCount > 0;
    PackedField field =
        adoptsRange ? adoptRange(sourceField, hasNulls) : statistics[0].findStableField(hasNulls);
    if (field == null) {
      return null;
    }
    rowCount += count;
    nullCount += nullRowCount;
    PackedColumn.Inline inline = createInline(field);
    if (inline != null
        && ColumnRecoder.isSupported(inline)
        && ColumnRecoder.recodeColumn(
            rows, source, sourceOffset, inline, bitOffset, scratch.values)) {
      if (!adoptsRange) {
        statistics[0].addUnmeasuredValues();
      }
      return inline;
    }
    rowCount -= count;
    nullCount -= nullRowCount;
    if (bitOffset % Long.SIZE != 0) {
      rows.flushTarget().clearHighBits(bitOffset, count);
    }
    return null;
  }

  /** Returns a field that also covers all values that {@code source} can have, or null. */
  private @Nullable PackedField adoptRange(PackedField source, boolean hasNulls) {
    if (dictionary != null) {
      statistics[0].addValues(new long[] {0, dictionary.getEntryCount() - 1}, 2);
    } else if (!statistics[0].tryAddRange(source)) {
      return null;
    }
    return statistics[0].chooseField(hasNulls);
  }

  /** Packs the values in the field of the previous batches, without first finding their range. */
  private @Nullable PackedColumn tryPackUnmeasured(
      Column column, int nullRowCount, RowWords rows, int bitOffset) {
    int count = column.getRowCount();
    PackedField field =
        statistics.length == 1 && nullRowCount < count
            ? statistics[0].findStableField(nullCount > 0)
            : null;
    long[][] fieldValues = field == null ? null : loadFieldValues(column, nullRowCount);
    PackedColumn.Inline inline = field == null || fieldValues == null ? null : createInline(field);
    if (inline == null || fieldValues == null) {
      return null;
    }
    if (packFields(inline, fieldValues, count, nullRowCount, rows, bitOffset)) {
      statistics[0].addUnmeasuredValues();
      return inline;
    }
    rows.clearHighBits(bitOffset, count);
    return null;
  }

  /** Packs a column of this run again, like {@code last}, the run's last and not sparse. */
  PackedColumn repackColumn(Column column, PackedColumn last, RowWords rows, int bitOffset) {
    if (!(last instanceof PackedColumn.Inline inline)) {
      return new PackedColumn.Dense(detachColumn(column));
    }
    int nullRowCount = listNullRows(column);
    long[][] fieldValues = requireNonNull(loadFieldValues(column, nullRowCount));
    packFields(inline, fieldValues, column.getRowCount(), nullRowCount, rows, bitOffset);
    return inline;
  }

  /** Stores the indexes of the NULL rows in the scratch array, and returns their number. */
  private int listNullRows(Column column) {
    boolean[] nulls = column.getNulls();
    return nulls == null
        ? 0
        : FlagSearch.listRows(nulls, column.getRowCount(), true, scratch.rowIndexes);
  }

  /** Returns the values of each field, or null if the column has too many distinct strings. */
  private long @Nullable [][] loadFieldValues(Column column, int nullRowCount) {
    int count = column.getRowCount();
    long[][] fieldValues =
        switch (column) {
          case LongColumn longs -> new long[][] {longs.getValues()};
          case Int128Column decimals ->
              new long[][] {decimals.getHighWords(), decimals.getLowWords()};
          case BytesColumn strings ->
              nullRowCount == count
                      || requireNonNull(dictionary).encodeRows(strings, scratch.values)
                  ? new long[][] {scratch.values}
                  : null;
        };
    if (fieldValues != null && nullRowCount > 0 && nullRowCount < count) {
      for (int index = 0; index < fieldValues.length; index++) {
        long[] copy = index == 0 ? scratch.values : new long[count];
        System.arraycopy(fieldValues[index], 0, copy, 0, count);
        replaceNulls(copy, scratch.rowIndexes, nullRowCount);
        fieldValues[index] = copy;
      }
    }
    return fieldValues;
  }

  /** Gives the NULL rows the value of another row, since their zeros would widen the range. */
  private static void replaceNulls(long[] values, int[] nullRows, int nullRowCount) {
    int valueRow = 0;
    while (valueRow < nullRowCount && nullRows[valueRow] == valueRow) {
      valueRow++;
    }
    long value = values[valueRow];
    for (int index = 0; index < nullRowCount; index++) {
      values[nullRows[index]] = value;
    }
  }

  /** Adds the values to the statistics. Returns null if the NULLs make fields unsuitable. */
  private PackedColumn.@Nullable Inline chooseFields(
      long[][] fieldValues, int count, int nullRowCount) {
    PackedField[] fields = new PackedField[statistics.length];
    for (int index = 0; index < fields.length; index++) {
      if (nullRowCount < count) {
        statistics[index].addValues(fieldValues[index], count);
      }
      fields[index] = statistics[index].chooseField(nullCount > 0);
    }
    return createInline(fields);
  }

  /** Copies the dictionary, so {@link #loadFieldValues} must have added the batch's strings. */
  private PackedColumn.@Nullable Inline createInline(PackedField... fields) {
    PackedColumn.Inline inline =
        new PackedColumn.Inline(
            List.of(fields), dictionary == null ? null : dictionary.getEntries());
    boolean lacksNullCode = nullCount > 0 && !inline.isNullable();
    long wastedBitCount = (nullCount - IGNORED_NULL_COUNT) * inline.getBitCount();
    return lacksNullCode || wastedBitCount > rowCount * maxWastedBitsPerRow ? null : inline;
  }

  /** Returns whether the fields cover the values, as they do if the statistics include these. */
  private boolean packFields(
      PackedColumn.Inline inline,
      long[][] fieldValues,
      int count,
      int nullRowCount,
      RowWords rows,
      int bitOffset) {
    boolean isCovered = true;
    int fieldOffset = bitOffset;
    for (int index = 0; index < fieldValues.length; index++) {
      PackedField field = inline.fields().get(index);
      long[] values = fieldValues[index];
      if (nullRowCount == count) {
        values = scratch.values;
        Arrays.fill(values, 0, count, field.base());
      }
      isCovered &=
          field.width() == 0 || field.packValues(values, count, rows, fieldOffset, scratch.values);
      if (nullRowCount > 0) {
        field.packNulls(scratch.rowIndexes, nullRowCount, rows, fieldOffset);
      }
      fieldOffset += field.width();
    }
    return isCovered;
  }

  /** Copies {@code column} if its producer may reuse it, or if it has many unreferenced bytes. */
  private static Column detachColumn(Column column) {
    int count = column.getRowCount();
    return switch (column) {
      case LongColumn _, Int128Column _ -> column.slice(0, count);
      case BytesColumn strings
          when strings.getRetainedBytes()
              > 2 * (strings.computeValueBytes() + (long) Long.BYTES * count) ->
          RowBatches.compact(new RowBatch(count, strings)).getColumn(0);
      default -> column;
    };
  }
}
