package dev.keelson.formats;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatches;
import org.jspecify.annotations.Nullable;

/**
 * What is known about the values of a column in a part of a table.
 *
 * @param bounds two rows: a lower and an upper bound of the values that are not NULL
 * @param constant one row: the value of every row, as of a partition column
 */
public record ValueRange(
    boolean mayHaveNulls,
    boolean mayHaveValues,
    @Nullable Column bounds,
    @Nullable Column constant) {
  public static final ValueRange UNKNOWN = new ValueRange(true, true, null);

  public ValueRange(boolean mayHaveNulls, boolean mayHaveValues, @Nullable Column bounds) {
    this(mayHaveNulls, mayHaveValues, bounds, null);
  }

  /** Returns the range of a column whose every row equals the first row of {@code value}. */
  public static ValueRange ofConstant(Column value) {
    return new ValueRange(
        value.isNull(0), !value.isNull(0), RowBatches.repeatRow(value, 0, 2), value);
  }
}
