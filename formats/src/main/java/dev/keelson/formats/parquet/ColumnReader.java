package dev.keelson.formats.parquet;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.formats.parquet.encoding.Selection;
import dev.keelson.spi.read.RowFilter;
import org.jspecify.annotations.Nullable;

/** Reads one top-level column of a row group. */
interface ColumnReader {
  /** Consumes the total count of {@code rows}, and returns those that it selects. */
  Column readRows(Selection rows, ArrayArena arena);

  /**
   * Consumes {@code rowCount} rows, returns those that pass {@code selector}, and writes their
   * indexes to {@code rowIndexes}. Returns null and consumes nothing unless that is faster than
   * decoding all of them.
   */
  default @Nullable Column tryReadPassingRows(
      RowFilter.Selector selector, int rowCount, int[] rowIndexes, ArrayArena arena) {
    return null;
  }

  /**
   * Consumes {@code rowCount} rows, of which at most {@code batchRowCount} are in memory at once.
   */
  default void skipRows(long rowCount, int batchRowCount) {
    for (long remaining = rowCount; remaining > 0; remaining -= batchRowCount) {
      readRows(Selection.selectNone((int) Math.min(remaining, batchRowCount)), ArrayArena.NO_REUSE);
    }
  }
}
