package dev.keelson.execution.hash;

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
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    long[] source = values == null ? new long[0] : values;
    for (int row = 0; row < Math.min(rowCount, source.length); row++) {
      if (nulls == null || !nulls[row]) {
        min = Math.min(min, source[row]);
        max = Math.max(max, source[row]);
      }
    }
    return new Bounds(min, max);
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
