package dev.keelson.execution.hash;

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

  /** Returns the values of a component that is not {@link #ZEROS}. */
  long[] getValues() {
    return Objects.requireNonNull(values);
  }
}
