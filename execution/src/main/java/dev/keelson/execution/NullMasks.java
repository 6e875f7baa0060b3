package dev.keelson.execution;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BitPacking;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import java.util.Arrays;

/** Replaces selected values of a column by NULL. */
public final class NullMasks {
  private NullMasks() {}

  /** Returns {@code column} with NULL in the rows whose condition is 0 and not 1. */
  public static Column maskRows(Column column, long[] conditions) {
    return maskRows(column, conditions, ArrayArena.NO_REUSE);
  }

  /** Like {@link #maskRows(Column, long[])}; a fixed-width column allocates in {@code arena}. */
  public static Column maskRows(Column column, long[] conditions, ArrayArena arena) {
    int rowCount = column.getRowCount();
    if (column instanceof LongColumn longs) {
      long[] values = arena.allocateLongs(rowCount);
      maskValues(longs.getValues(), conditions, rowCount, values);
      return new LongColumn(rowCount, values, computeNulls(column, conditions));
    }
    if (column instanceof Int128Column wide) {
      long[] highWords = arena.allocateLongs(rowCount);
      long[] lowWords = arena.allocateLongs(rowCount);
      maskValues(wide.getHighWords(), conditions, rowCount, highWords);
      maskValues(wide.getLowWords(), conditions, rowCount, lowWords);
      return new Int128Column(rowCount, highWords, lowWords, computeNulls(column, conditions));
    }
    if (column instanceof BytesColumn strings && strings.getEntryCount() / 4 <= rowCount) {
      return maskEntries(strings, conditions);
    }
    ColumnBuilder builder = ColumnBuilder.create(column.getLayout(), rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (conditions[row] == 0) {
        builder.appendNull();
      } else {
        builder.appendRow(column, row);
      }
    }
    return builder.build();
  }

  /** Refers the masked rows to a further, empty entry, which copies the offsets but no bytes. */
  private static Column maskEntries(BytesColumn column, long[] conditions) {
    int emptyEntry = column.getEntryCount();
    int[] offsets = Arrays.copyOf(column.getOffsets(), emptyEntry + 2);
    offsets[emptyEntry + 1] = offsets[emptyEntry];
    int[] entries = new int[column.getRowCount()];
    for (int row = 0; row < entries.length; row++) {
      entries[row] =
          emptyEntry + ((column.getEntryIndex(row) - emptyEntry) & -(int) conditions[row]);
    }
    return new BytesColumn(
        entries.length,
        column.getData(),
        offsets,
        emptyEntry + 1,
        entries,
        computeNulls(column, conditions));
  }

  private static void maskValues(long[] values, long[] conditions, int rowCount, long[] result) {
    for (int row = 0; row < rowCount; row++) {
      result[row] = values[row] & -conditions[row];
    }
  }

  private static void addFlags(boolean[] source, boolean[] target) {
    for (int row = 0; row < target.length; row++) {
      target[row] |= source[row];
    }
  }

  private static boolean[] computeNulls(Column column, long[] conditions) {
    boolean[] nulls = new boolean[column.getRowCount()];
    BitPacking.flagEqualValues(conditions, 0, 0, nulls.length, nulls);
    boolean[] columnNulls = column.getNulls();
    if (columnNulls != null) {
      addFlags(columnNulls, nulls);
    }
    return nulls;
  }
}
