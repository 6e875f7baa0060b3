package dev.keelson.columnar;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sequence of values. Columns expose their arrays so that kernels can loop over them;
 * nobody writes to an array after it is in a column, until its {@link ArrayArena} releases it, and
 * an array may be longer than the row count.
 *
 * <p>Invariant: a NULL row holds zero or an empty byte string, so hashing and comparing need no
 * branch per row.
 */
public abstract sealed class Column permits LongColumn, Int128Column, BytesColumn {
  private final int rowCount;
  private final boolean @Nullable [] nulls;

  Column(int rowCount, boolean @Nullable [] nulls) {
    this.rowCount = rowCount;
    this.nulls = nulls;
  }

  public final int getRowCount() {
    return rowCount;
  }

  /** Returns one flag per row, true for NULL, or null if the column is known to have no NULL. */
  public final boolean @Nullable [] getNulls() {
    return nulls;
  }

  public final boolean isNull(int rowIndex) {
    return nulls != null && nulls[rowIndex];
  }

  public abstract ColumnLayout getLayout();

  /** Returns the rows at {@code rowIndexes[offset..offset + count)}, in that order. */
  public abstract Column gather(int[] rowIndexes, int offset, int count);

  /** Like {@link #gather(int[], int, int)}; a fixed-width column allocates in {@code arena}. */
  public Column gather(int[] rowIndexes, int offset, int count, ArrayArena arena) {
    return gather(rowIndexes, offset, count);
  }

  /** Returns the rows {@code [offset, offset + count)}. */
  public abstract Column slice(int offset, int count);

  /** Returns the size of the arrays that this column keeps reachable. */
  public abstract long getRetainedBytes();

  final long getNullBytes() {
    return nulls == null ? 0 : nulls.length;
  }

  final boolean @Nullable [] gatherNulls(int[] rowIndexes, int offset, int count) {
    if (nulls == null) {
      return null;
    }
    boolean[] result = new boolean[count];
    boolean hasNull = false;
    for (int index = 0; index < count; index++) {
      result[index] = nulls[rowIndexes[offset + index]];
      hasNull |= result[index];
    }
    return hasNull ? result : null;
  }

  final boolean @Nullable [] sliceNulls(int offset, int count) {
    return nulls == null ? null : Arrays.copyOfRange(nulls, offset, offset + count);
  }

  static long[] gatherLongs(long[] values, int[] rowIndexes, int offset, int count, long[] result) {
    for (int index = 0; index < count; index++) {
      result[index] = values[rowIndexes[offset + index]];
    }
    return result;
  }
}
