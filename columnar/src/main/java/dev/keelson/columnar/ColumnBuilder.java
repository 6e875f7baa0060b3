package dev.keelson.columnar;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Accumulates the rows of one column. {@link #build} resets the builder, so it can be reused. */
public abstract sealed class ColumnBuilder
    permits LongColumnBuilder, Int128ColumnBuilder, BytesColumnBuilder {
  private static final int MIN_CAPACITY = 16;

  int rowCount;
  private int capacity;
  private int initialCapacity;
  private boolean @Nullable [] nulls;

  ColumnBuilder(int expectedRowCount) {
    this.initialCapacity = expectedRowCount;
  }

  /** Creates a builder that allocates {@code expectedRowCount} rows at its first append. */
  public static ColumnBuilder create(ColumnLayout layout, int expectedRowCount) {
    return switch (layout) {
      case LONG -> new LongColumnBuilder(expectedRowCount);
      case INT128 -> new Int128ColumnBuilder(expectedRowCount);
      case BYTES -> new BytesColumnBuilder(expectedRowCount);
    };
  }

  public final int getRowCount() {
    return rowCount;
  }

  public abstract ColumnLayout getLayout();

  public abstract void appendNull();

  /** Appends {@code count} NULL rows. */
  final void appendNulls(int count) {
    if (count > 0) {
      reserveRows(count);
      Arrays.fill(getWritableNulls(), rowCount, rowCount + count, true);
      appendEmptyValues(count);
    }
  }

  /** Appends {@code count} zeros or empty strings. The rows are already reserved. */
  abstract void appendEmptyValues(int count);

  /** Appends row {@code rowIndex} of {@code source}, which has this builder's layout. */
  public abstract void appendRow(Column source, int rowIndex);

  /** Appends the rows {@code [offset, offset + count)} of {@code source}. */
  public abstract void appendRange(Column source, int offset, int count);

  /** Appends the rows of {@code source} at {@code rowIndexes[offset..offset + count)}. */
  public abstract void appendRows(Column source, int[] rowIndexes, int offset, int count);

  /** Returns the appended rows and makes this builder empty. */
  public abstract Column build();

  /** Returns the size of the arrays that this builder has allocated. */
  public abstract long getRetainedBytes();

  /** Replaces each per-row array by a copy of {@code newCapacity} rows. */
  abstract void resizeArrays(int newCapacity);

  /** Makes room for {@code count} more rows. */
  final void reserveRows(int count) {
    if (count > capacity - rowCount) {
      int preferredCapacity = Math.max(MIN_CAPACITY, Math.max(initialCapacity, 2 * capacity));
      reserveCapacity(Math.max(Math.addExact(rowCount, count), preferredCapacity));
    }
  }

  /** Makes room for {@code totalRowCount} rows and no more. The new rows are zero. */
  final void reserveCapacity(int totalRowCount) {
    if (totalRowCount > capacity) {
      capacity = totalRowCount;
      resizeArrays(capacity);
      if (nulls != null) {
        nulls = Arrays.copyOf(nulls, capacity);
      }
    }
  }

  /** Like {@link #reserveCapacity(int)}, but 64-bit values may come from {@code arena}, unset. */
  void reserveCapacity(int totalRowCount, ArrayArena arena) {
    reserveCapacity(totalRowCount);
  }

  /** Returns the NULL flags, which are valid until the next {@link #reserveRows}. */
  final boolean[] getWritableNulls() {
    if (nulls == null) {
      nulls = new boolean[capacity];
    }
    return nulls;
  }

  final void copyNulls(Column source, int offset, int count) {
    boolean[] sourceNulls = source.getNulls();
    if (sourceNulls != null) {
      System.arraycopy(sourceNulls, offset, getWritableNulls(), rowCount, count);
    }
  }

  final void gatherNulls(Column source, int[] rowIndexes, int offset, int count) {
    boolean[] sourceNulls = source.getNulls();
    if (sourceNulls != null) {
      boolean[] targetNulls = getWritableNulls();
      for (int index = 0; index < count; index++) {
        targetNulls[rowCount + index] = sourceNulls[rowIndexes[offset + index]];
      }
    }
  }

  final long getNullBytes() {
    return nulls == null ? 0 : nulls.length;
  }

  /** Returns the NULL flags of the finished column and resets the row count and the capacity. */
  final boolean @Nullable [] finishRows() {
    boolean[] result = nulls;
    nulls = null;
    if (rowCount > 0) {
      initialCapacity = Math.min(rowCount, Math.max(initialCapacity, RowBatch.TARGET_ROW_COUNT));
    }
    capacity = 0;
    rowCount = 0;
    return result;
  }
}
