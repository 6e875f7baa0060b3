package dev.keelson.columnar;

import org.jspecify.annotations.Nullable;

/**
 * Stores a column as its residuals: the differences, modulo 2^64, between its values and {@code
 * factor} times those of a reference column. A NULL reference counts as zero. This suits the
 * timestamps of one event, and an id that is derived from its parent's. See
 * journal/correlated-columns.md.
 */
record ColumnPrediction(int columnIndex, int referenceIndex, long factor) {
  static ColumnPrediction readHeader(ByteReader input, int columnCount) {
    return new ColumnPrediction(
        input.readCount(columnCount - 1),
        input.readCount(columnCount - 1),
        input.readSignedVarint());
  }

  void writeHeader(ByteWriter output) {
    output.writeVarint(columnIndex);
    output.writeVarint(referenceIndex);
    output.writeSignedVarint(factor);
  }

  /** Replaces the residuals in {@code values[start..end)} by the values. NULL rows stay zero. */
  void restoreValues(
      long[] values, boolean @Nullable [] nulls, long[] references, int start, int end) {
    if (nulls == null) {
      for (int row = start; row < end; row++) {
        values[row] += factor * references[row];
      }
    } else {
      for (int row = start; row < end; row++) {
        values[row] += nulls[row] ? 0 : factor * references[row];
      }
    }
  }
}
