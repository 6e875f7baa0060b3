package dev.keelson.execution.hash;

import dev.keelson.columnar.LongRanges;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One 64-bit part of the keys of a batch: a value, half of a 128-bit value, the dictionary index of
 * a byte string, or a NULL flag.
 *
 * @param values one value per row, or null for a NULL flag that is zero in every row
 * @param nulls the rows whose value is ignored
 */
@SuppressWarnings("ArrayRecordComponent") // A view of arrays that is never compared.
record KeyComponent(long @Nullable [] values, boolean @Nullable [] nulls) {
  static final KeyComponent ZEROS = new KeyComponent(null, null);

  /** The smallest and the largest value; {@code min > max} if there is no value. */
  record Bounds(long min, long max) {}

  Bounds computeBounds(int rowCount) {
    long[] range = {Long.MAX_VALUE, Long.MIN_VALUE};
    if (values != null && nulls == null) {
      LongRanges.extendRange(values, 0, rowCount, range);
    }
    for (int row = 0; values != null && nulls != null && row < rowCount; row++) {
      if (!nulls[row]) {
        range[0] = Math.min(range[0], values[row]);
        range[1] = Math.max(range[1], values[row]);
      }
    }
    return new Bounds(range[0], range[1]);
  }

  /** Returns a copy of the rows {@code [start, start + count)}. */
  static KeyComponent[] sliceComponents(KeyComponent[] components, int start, int count) {
    KeyComponent[] slices = new KeyComponent[components.length];
    for (int index = 0; index < slices.length; index++) {
      long[] values = components[index].values;
      boolean[] nulls = components[index].nulls;
      slices[index] =
          new KeyComponent(
              values == null ? null : Arrays.copyOfRange(values, start, start + count),
              nulls == null ? null : Arrays.copyOfRange(nulls, start, start + count));
    }
    return slices;
  }

  /** Returns the values of a component that is not {@link #ZEROS}. */
  long[] getValues() {
    return Objects.requireNonNull(values);
  }
}
