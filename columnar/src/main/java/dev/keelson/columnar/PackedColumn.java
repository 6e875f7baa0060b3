package dev.keelson.columnar;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One column of packed rows: either fields of those rows, or values that are kept beside them. */
sealed interface PackedColumn {
  /** Returns the number of bits that this column takes of each row. */
  default int getBitCount() {
    return 0;
  }

  /** Returns the size of the values that are kept beside the rows. */
  long getRetainedBytes();

  /** Returns this column for the rows {@code [offset, offset + count)}. */
  default PackedColumn slice(int offset, int count) {
    return this;
  }

  /** Returns this column for the ascending rows {@code selectedRows[0..count)}. */
  default PackedColumn selectRows(int[] selectedRows, int count) {
    return this;
  }

  /** Returns this column without the ascending rows {@code removedRows[0..count)}. */
  default PackedColumn removeRows(int[] removedRows, int count) {
    return this;
  }

  /** Returns the values of all {@code rowCount} rows. The fields start at {@code bitOffset}. */
  Column unpackColumn(RowWords rows, int bitOffset, int rowCount, ArrayArena arena);

  /**
   * One field for a 64-bit value or for an index into {@code dictionary}, whose row 0 is the empty
   * string; two fields for the high and the low word of a 128-bit value.
   */
  record Inline(List<PackedField> fields, @Nullable BytesColumn dictionary)
      implements PackedColumn {
    @Override
    public int getBitCount() {
      return fields.getFirst().width() + (fields.size() > 1 ? fields.getLast().width() : 0);
    }

    @Override
    public long getRetainedBytes() {
      return 0;
    }

    ColumnLayout getLayout() {
      if (dictionary != null) {
        return ColumnLayout.BYTES;
      }
      return fields.size() > 1 ? ColumnLayout.INT128 : ColumnLayout.LONG;
    }

    boolean isNullable() {
      return fields.getFirst().isNullable() && fields.getLast().isNullable();
    }

    @Override
    public Column unpackColumn(RowWords rows, int bitOffset, int rowCount, ArrayArena arena) {
      boolean[] nulls = isNullable() ? new boolean[rowCount] : null;
      long[] values = arena.allocateLongs(rowCount);
      fields.getFirst().unpackValues(rows, bitOffset, 0, rowCount, values, nulls);
      if (fields.size() > 1) {
        long[] lowWords = arena.allocateLongs(rowCount);
        fields
            .getLast()
            .unpackValues(rows, bitOffset + fields.getFirst().width(), 0, rowCount, lowWords, null);
        return new Int128Column(rowCount, values, lowWords, nulls);
      }
      return dictionary == null
          ? new LongColumn(rowCount, values, nulls)
          : new BytesColumn(
              rowCount,
              dictionary.getData(),
              dictionary.getOffsets(),
              dictionary.getEntryCount(),
              narrowValues(values, rowCount),
              nulls);
    }

    private static int[] narrowValues(long[] values, int count) {
      int[] result = new int[count];
      for (int index = 0; index < count; index++) {
        result[index] = (int) values[index];
      }
      return result;
    }
  }

  /** Follows the columns of a batch, one of which has the residuals of {@code prediction}. */
  record Outliers(ColumnPrediction prediction, Sparse remainders) implements PackedColumn {
    @Override
    public long getRetainedBytes() {
      return remainders.getRetainedBytes();
    }

    @Override
    public Column unpackColumn(RowWords rows, int bitOffset, int rowCount, ArrayArena arena) {
      return remainders.unpackColumn(rows, bitOffset, rowCount, arena);
    }

    @Override
    public PackedColumn slice(int offset, int count) {
      return new Outliers(prediction, remainders.slice(offset, count));
    }

    @Override
    public PackedColumn selectRows(int[] selectedRows, int count) {
      return new Outliers(prediction, remainders.selectRows(selectedRows, count));
    }

    @Override
    public PackedColumn removeRows(int[] removedRows, int count) {
      return new Outliers(prediction, remainders.removeRows(removedRows, count));
    }

    /** Replaces the residuals in {@code values} by the values of the predicted column. */
    void restoreValues(long[] values, boolean @Nullable [] nulls, LongColumn reference) {
      int rowCount = reference.getRowCount();
      prediction.restoreValues(values, nulls, reference.getValues(), 0, rowCount);
      boolean[] referenceNulls = reference.getNulls();
      // A NULL reference counts as zero, whatever the producer of a dense column has left there.
      for (int row = 0; referenceNulls != null && row < rowCount; row++) {
        if (referenceNulls[row] && (nulls == null || !nulls[row])) {
          values[row] -= prediction.factor() * reference.getLong(row);
        }
      }
      remainders.addValuesTo(values, 0);
    }
  }

  /** A column whose values are kept beside the rows. */
  sealed interface Separate extends PackedColumn {
    Column values();
  }

  /** A value or NULL for every row. */
  record Dense(Column values) implements Separate {
    @Override
    public long getRetainedBytes() {
      return values.getRetainedBytes();
    }

    @Override
    public PackedColumn slice(int offset, int count) {
      return new Dense(values.slice(offset, count));
    }

    @Override
    public PackedColumn selectRows(int[] selectedRows, int count) {
      return new Dense(values.gather(selectedRows, 0, count));
    }

    @Override
    public PackedColumn removeRows(int[] removedRows, int count) {
      int[] keptRows = new int[values.getRowCount() - count];
      int position = 0;
      for (int index = 0; index <= count; index++) {
        for (int end = index < count ? removedRows[index] - index : keptRows.length;
            position < end;
            position++) {
          keptRows[position] = position + index;
        }
      }
      return selectRows(keptRows, keptRows.length);
    }

    @Override
    public Column unpackColumn(RowWords rows, int bitOffset, int rowCount, ArrayArena arena) {
      return values;
    }
  }

  /** The values of the ascending {@code rowIndexes}. All other rows are NULL. */
  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  record Sparse(Column values, int[] rowIndexes) implements Separate {
    @Override
    public long getRetainedBytes() {
      return values.getRetainedBytes() + (long) Integer.BYTES * rowIndexes.length;
    }

    /** Returns the number of values in the rows before {@code rowIndex}. */
    int countValuesBefore(int rowIndex) {
      int index = Arrays.binarySearch(rowIndexes, rowIndex);
      return index < 0 ? ~index : index;
    }

    @Override
    public Sparse slice(int offset, int count) {
      if (rowIndexes.length == 0) {
        return this;
      }
      int start = countValuesBefore(offset);
      int[] slicedIndexes =
          Arrays.copyOfRange(rowIndexes, start, countValuesBefore(offset + count));
      for (int index = 0; index < slicedIndexes.length; index++) {
        slicedIndexes[index] -= offset;
      }
      return new Sparse(values.slice(start, slicedIndexes.length), slicedIndexes);
    }

    @Override
    public Sparse selectRows(int[] selectedRows, int count) {
      return filterRows(selectedRows, count, true);
    }

    @Override
    public Sparse removeRows(int[] removedRows, int count) {
      return filterRows(removedRows, count, false);
    }

    private Sparse filterRows(int[] listedRows, int count, boolean keepsListedRows) {
      if (rowIndexes.length == 0) {
        return this;
      }
      int unlistedCount = count == 0 ? 0 : listedRows[count - 1] + 1 - count;
      int[] valueIndexes = new int[rowIndexes.length];
      int[] newRowIndexes = new int[rowIndexes.length];
      int valueCount = 0;
      int precedingCount = 0;
      for (int index = 0; index < rowIndexes.length; index++) {
        int row = rowIndexes[index];
        // At most unlistedCount of the rows before this one are not listed.
        precedingCount = Math.max(precedingCount, Math.min(count, row - unlistedCount));
        while (precedingCount < count && listedRows[precedingCount] < row) {
          precedingCount++;
        }
        boolean isListed = precedingCount < count && listedRows[precedingCount] == row;
        if (isListed == keepsListedRows) {
          valueIndexes[valueCount] = index;
          newRowIndexes[valueCount++] = isListed ? precedingCount : row - precedingCount;
        }
      }
      return new Sparse(
          values.gather(valueIndexes, 0, valueCount), Arrays.copyOf(newRowIndexes, valueCount));
    }

    @Override
    public Column unpackColumn(RowWords rows, int bitOffset, int rowCount, ArrayArena arena) {
      ColumnBuilder builder = ColumnBuilder.create(values.getLayout(), rowCount);
      builder.reserveCapacity(rowCount, arena);
      appendTo(builder, rowCount);
      return builder.build();
    }

    /** Adds each 64-bit value to its row of {@code target}, where row 0 is at {@code offset}. */
    void addValuesTo(long[] target, int offset) {
      for (int index = 0; index < rowIndexes.length; index++) {
        target[offset + rowIndexes[index]] += ((LongColumn) values).getLong(index);
      }
    }

    /** Appends all {@code rowCount} rows to {@code builder}. */
    void appendTo(ColumnBuilder builder, int rowCount) {
      int nextRow = 0;
      for (int index = 0; index < rowIndexes.length; index++) {
        builder.appendNulls(rowIndexes[index] - nextRow);
        builder.appendRow(values, index);
        nextRow = rowIndexes[index] + 1;
      }
      builder.appendNulls(rowCount - nextRow);
    }
  }
}
