package dev.keelson.formats.parquet.encoding;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import java.util.Arrays;

/**
 * Selects {@code count} of the next {@code totalCount} rows or values of a column.
 *
 * @param indexes their ascending indexes, counted from the first of them; unused if {@link #isAll}
 */
@SuppressWarnings("ArrayRecordComponent") // A view of a buffer, which is never compared.
public record Selection(int totalCount, int[] indexes, int count) {
  private static final int[] NO_INDEXES = {};

  public static Selection selectAll(int totalCount) {
    return new Selection(totalCount, NO_INDEXES, totalCount);
  }

  public static Selection selectNone(int totalCount) {
    return new Selection(totalCount, NO_INDEXES, 0);
  }

  public boolean isAll() {
    return count == totalCount;
  }

  public int getIndex(int position) {
    return isAll() ? position : indexes[position];
  }

  /** Returns the selected rows of {@code column}, which has {@code totalCount} rows. */
  public Column gatherRows(Column column, ArrayArena arena) {
    return isAll() ? column : column.gather(indexes, 0, count, arena);
  }

  /** Returns the selection among the {@code length} rows from index {@code start}. */
  public Selection sliceRange(int start, int length) {
    if (length == totalCount) {
      return this;
    }
    if (isAll()) {
      return selectAll(length);
    }
    int[] sliced = Arrays.copyOfRange(indexes, countBefore(start), countBefore(start + length));
    for (int position = 0; position < sliced.length; position++) {
      sliced[position] -= start;
    }
    return new Selection(length, sliced, sliced.length);
  }

  private int countBefore(int index) {
    int position = Arrays.binarySearch(indexes, 0, count, index);
    return position < 0 ? ~position : position;
  }
}
